#include "monitor/membership/address_verifier.h"

#include <fmt/core.h>

#include <algorithm>

namespace seqlink::monitor {

void AddressVerifier::check_learners(const consensus::Replica& replica) {
  const auto& members = replica.get_membership().members;
  std::erase_if(checks_, [&](const Check& check) {
    return std::ranges::none_of(members, [&](const auto& item) { return item.second == check.learner; });
  });
  if (is_checking_ || members.size() == replica.get_membership().count_voters()) return;
  // The one that has waited longest, so that a learner with a wrong address does not block another.
  const consensus::Member* next = nullptr;
  TimePoint next_time = environment_.get_time();
  for (const consensus::FollowerStatus& follower : replica.get_followers(environment_.get_time())) {
    const consensus::Member& member = members.at(follower.id);
    if (member.is_voter || !follower.is_caught_up || is_address_reached(member)) continue;
    const Check* check = find_check(member);
    if (const TimePoint time = check != nullptr ? check->retry_time : TimePoint::min(); time <= next_time) {
      next = &member;
      next_time = time;
    }
  }
  if (next == nullptr) return;
  is_checking_ = true;
  environment_.check_monitor_address(next->name, next->address, [this, learner = *next](Result<void> result) {
    is_checking_ = false;
    if (!result && result.error().message != get_error(learner)) {
      environment_.write_log(LogLevel::warning,
                             fmt::format("{} does not vote until it is reached at its address: {}",
                                         learner.name, result.error().message));
    }
    std::erase_if(checks_, [&](const Check& check) { return check.learner == learner; });
    checks_.push_back({learner, std::move(result), environment_.get_time() + kRetryInterval});
  });
}

const AddressVerifier::Check* AddressVerifier::find_check(const consensus::Member& learner) const {
  const auto check = std::ranges::find(checks_, learner, &Check::learner);
  return check != checks_.end() ? &*check : nullptr;
}

bool AddressVerifier::is_address_reached(const consensus::Member& learner) const {
  const Check* check = find_check(learner);
  return check != nullptr && check->result.has_value();
}

std::string AddressVerifier::get_error(const consensus::Member& learner) const {
  const Check* check = find_check(learner);
  return check != nullptr && !check->result ? check->result.error().message : "";
}

}  // namespace seqlink::monitor
