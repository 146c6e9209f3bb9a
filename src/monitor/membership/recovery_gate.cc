#include "monitor/membership/recovery_gate.h"

#include <fmt/core.h>

namespace seqlink::monitor {

void RecoveryGate::check_client(const std::string& client_name, const ClientKeys& client_keys,
                                std::function<void(Result<void>)> done) {
  std::erase_if(answer_expiry_times_,
                [now = environment_.get_time()](const auto& item) { return now >= item.second; });
  if (answer_expiry_times_.contains(client_name)) return done(revocations_.check_keys(client_keys));
  if (next_requests_.size() == kMaxWaitingRequests)
    return done(make_error(ErrorCode::would_block, "earlier recovery requests are pending"));
  next_requests_.push_back({client_name, client_keys, std::move(done)});
  if (queried_requests_.empty()) query_members();
}

void RecoveryGate::query_members() {
  queried_requests_ = std::exchange(next_requests_, {});
  directory_.publish_changes();
  MemberDirectory::Addresses addresses;
  for (const std::string& name : directory_.list_contacts()) {
    if (directory_.is_member(name)) addresses[name] = directory_.get_address(name);
  }
  environment_.fetch_revoked_keys(addresses, std::bind_front(&RecoveryGate::handle_answers, this));
}

void RecoveryGate::handle_answers(const std::vector<MemberAnswer>& answers) {
  for (const MemberAnswer& answer : answers) {
    if (const Result<void> added = revocations_.add_member_answer(answer); !added) {
      environment_.write_log(LogLevel::warning, fmt::format("ignored the revoked keys from {}: {}",
                                                            answer.name, added.error().message));
    }
  }
  for (const WaitingRequest& request : std::exchange(queried_requests_, {})) {
    answer_expiry_times_[request.client_name] = environment_.get_time() + kAnswerLifetime;
    request.done(revocations_.check_keys(request.client_keys));
  }
  if (queried_requests_.empty() && !next_requests_.empty()) query_members();
}

}  // namespace seqlink::monitor
