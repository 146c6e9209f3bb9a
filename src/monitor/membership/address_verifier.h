// Decides whether a learner's address works. A learner reaches the others by dialing them, so it can catch up
// at a wrong address, and would then lead where no client finds it. Owned by the node's thread.
#pragma once

#include <vector>

#include "consensus/replica.h"
#include "monitor/environment.h"

namespace seqlink::monitor {

class AddressVerifier {
 public:
  static constexpr Duration kRetryInterval = std::chrono::milliseconds(500);

  explicit AddressVerifier(Environment& environment) : environment_(environment) {}

  // Call on each tick. On the leader, it checks the learners that answer, until their checks succeed.
  void check_learners(const consensus::Replica& replica);
  [[nodiscard]] bool is_address_reached(const consensus::Member& learner) const;
  // Why the latest check of `learner` failed, or "".
  [[nodiscard]] std::string get_error(const consensus::Member& learner) const;

 private:
  struct Check {
    consensus::Member learner;
    Result<void> result;
    TimePoint retry_time;
  };

  [[nodiscard]] const Check* find_check(const consensus::Member& learner) const;

  Environment& environment_;
  std::vector<Check> checks_;  // The latest of each learner in the member list.
  bool is_checking_ = false;
};

}  // namespace seqlink::monitor
