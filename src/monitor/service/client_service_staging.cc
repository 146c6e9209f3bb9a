// The part of ClientService that keeps a large write out of the log until a majority has its bytes.
#include <fmt/core.h>

#include "monitor/service/client_service.h"

namespace seqlink::monitor {
namespace {

// A small write waits behind at most this much and one more large write, in the log's write and in the apply.
constexpr std::size_t kMaxLoggedLargeWriteBytes = std::size_t{4} << 20;

}  // namespace

void ClientService::stage_write(StagedWrite staged) {
  if (!staging_quota_.try_admit_request(staged.write.client_name, staged.write.size_bytes)) {
    return send_error(staged.write.client_name, staged.write.identity,
                      {ErrorCode::would_block,
                       fmt::format("{} large writes are pending", staging_quota_.get_request_count())});
  }
  entry_sender_.start_staging(staged.command);
  staged_writes_.push_back(std::move(staged));
}

void ClientService::finish_staging(const StagedWrite& staged) {
  staging_quota_.release_request(staged.write.client_name, staged.write.size_bytes);
  entry_sender_.finish_staging(staged.command);
}

// Access is decided in log order, so the policy that precedes the entry must lead to the same command.
bool ClientService::is_staged_write_allowed(StagedWrite& staged) {
  const std::string_view name = get_certificate_name(staged.write.client_name);
  const std::string proposal = staged.summary.proposal().SerializeAsString();
  staged.summary.clear_proposal();
  fill_proposal(name, staged.summary);
  return check_keys(staged.client_keys) && map_service_.check_not_fenced(staged.write.client_name) &&
         grants_.check_access(name, staged.summary) &&
         staged.summary.proposal().SerializeAsString() == proposal;
}

void ClientService::propose_staged_writes() {
  for (auto next = staged_writes_.begin(); next != staged_writes_.end() && has_applied_policy() &&
                                           write_quota_.get_byte_count() < kMaxLoggedLargeWriteBytes;) {
    if (!entry_sender_.is_staged_on_majority(next->command, replica_.get_membership())) {
      ++next;
      continue;
    }
    StagedWrite staged = std::move(*next);
    next = staged_writes_.erase(next);
    finish_staging(staged);
    if (is_staged_write_allowed(staged)) {
      append_write(std::move(staged.write), std::move(staged.command));
    } else {
      send_error(staged.write.client_name, staged.write.identity,
                 {ErrorCode::would_block, "the access policy has changed during the request"});
    }
  }
}

}  // namespace seqlink::monitor
