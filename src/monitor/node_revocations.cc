// The node's part in keeping a revocation that its log has lost, by a forced recovery or a restore.
#include <fmt/core.h>

#include "monitor/node.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr Duration kCommitRetryInterval = std::chrono::seconds(1);
constexpr std::size_t kMaxCommitsPerInterval = 64;
// No session has this name, so the host discards the responses.
constexpr const char* kInternalClientName = "admin.recovery#internal";

}  // namespace

void Node::handle_revocation_report(const std::string& client_name, const ClientKeys& client_keys,
                                    const Message& message) {
  client::proto::Directory report;
  Result<void> result = make_error(ErrorCode::permission_denied, "it is no administrator");
  if (get_peer_role(client_name) == PeerRole::admin)
    result = client::decode_message(message, client::MessageType::directory, report);
  if (result) result = revocations_.add_report(client_keys, report);
  if (result) return;
  environment_.write_log(LogLevel::warning, fmt::format("ignored the revoked keys from {}: {}", client_name,
                                                        result.error().message));
}

// They pass through the client service, which orders them with all other decisions about access.
void Node::commit_lost_revocations_if_due() {
  if (!is_leader() || store_state_.applied.term != handled_status_.term ||
      environment_.get_time() < next_revocation_commit_time_)
    return;
  for (const auto& [key, reporter] :
       revocations_.list_missing_keys(client_service_->get_access_policy(), kMaxCommitsPerInterval)) {
    next_revocation_commit_time_ = environment_.get_time() + kCommitRetryInterval;
    client::proto::Request request;
    request.set_client_id(encode_integer(environment_.draw_random()) +
                          encode_integer(handled_status_.term.value));
    request.set_request_number(1);
    request.set_first_seen_index(store_state_.get_version());
    request.mutable_change_access()->mutable_revoke_certificate()->set_key_fingerprint(key);
    client_service_->handle_message(kInternalClientName, reporter,
                                    client::encode_message(client::MessageType::request, request));
  }
}

}  // namespace seqlink::monitor
