// The decisions of one call group: its outcome, which call needs a spare, and which deferred calls hold the
// source. See include/seqlink/call_group.h for the contract. Sans-I/O, and not thread-safe.
//
// Invariants:
// - take_outcome returns the outcome once. No spare is requested after that.
// - A peer has at most one call that is outstanding or has a counted reply.
// - A pending group has an outstanding call, or find_spare_need returns a call. So it cannot hang.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "common/recycling_allocator.h"
#include "seqlink/call_group.h"

namespace seqlink::session {

enum class GroupOutcome : std::uint8_t { pending, won, lost };

// `possible_count` is the number of further replies that the group can still get.
[[nodiscard]] constexpr GroupOutcome decide_outcome(std::size_t required_count, std::size_t reply_count,
                                                    std::size_t possible_count) {
  if (reply_count >= required_count) return GroupOutcome::won;
  return reply_count + possible_count < required_count ? GroupOutcome::lost : GroupOutcome::pending;
}

// The cause of a spare for a call that has failed with `error`, or nothing if a spare would fail likewise.
[[nodiscard]] std::optional<SpareCause> classify_failure(ErrorCode error, bool is_rejected);

class CallGroupState {
 public:
  struct SpareNeed {
    std::size_t call_index = 0;
    SpareCause cause = SpareCause::late;

    [[nodiscard]] bool needs_budget() const { return cause != SpareCause::peer_failed; }
  };

  // Precondition: 0 < required_count <= target_count. add_call follows for each target.
  CallGroupState(std::size_t required_count, std::size_t target_count, bool has_spares);

  // Calls. A peer's name must outlive the state.

  [[nodiscard]] bool can_call_peer(std::string_view peer_name) const;
  // Returns the call's index. Precondition: can_call_peer, or the name is empty and the call is never sent.
  std::size_t add_call(std::string_view peer_name);
  // Returns whether the reply counts. These two end a call, which must be outstanding.
  [[nodiscard]] bool record_reply(std::size_t index);
  void record_failure(std::size_t index, ErrorCode error, std::optional<SpareCause> cause);
  // An outstanding call is late, or its peer has failed.
  void record_suspicion(std::size_t index, SpareCause cause);
  // Returns true if the group was pending. It is then lost as soon as one of its calls ends.
  bool cancel_group();

  // Spares. The host answers each need by add_spare or decline_spare.

  [[nodiscard]] std::optional<SpareNeed> find_spare_need() const;
  std::size_t add_spare(const SpareNeed& need, std::string_view peer_name);
  void decline_spare(const SpareNeed& need);
  // Whether renew_spare_needs would give find_spare_need a result.
  [[nodiscard]] bool has_declined_need() const;
  void renew_spare_needs();

  // The source.

  // The call's session has taken it into its send queue. Has no effect on a call whose hold was released.
  void record_acceptance(std::size_t index);
  // For a call that is about to be deferred. Returns whether it holds the source.
  [[nodiscard]] bool try_hold_source(std::size_t index);
  // Returns a deferred call that need not hold the source any longer, and ends its hold.
  [[nodiscard]] std::optional<std::size_t> take_released_call();

  // The outcome.

  // Returns `pending`, except for the first call after the group is decided.
  [[nodiscard]] GroupOutcome take_outcome();
  [[nodiscard]] bool is_pending() const { return !is_reported_ && !is_cancelled_ && !has_quorum(); }
  // Of a lost group.
  [[nodiscard]] ErrorCode get_error() const { return error_; }
  [[nodiscard]] bool is_outstanding(std::size_t index) const {
    return calls_[index].phase == Phase::outstanding;
  }
  [[nodiscard]] std::size_t get_outstanding_count() const { return outstanding_count_; }
  [[nodiscard]] std::size_t get_spare_count() const { return spare_count_; }
  [[nodiscard]] std::size_t get_hedge_count() const { return hedge_count_; }

 private:
  enum class Phase : std::uint8_t { outstanding, replied, failed };
  enum class Queueing : std::uint8_t { starting, accepted, holding, released };
  enum class Spare : std::uint8_t { none, declined, started };

  struct Call {
    std::string_view peer_name;
    Phase phase = Phase::outstanding;
    Queueing queueing = Queueing::starting;
    Spare spare = Spare::none;
    std::optional<SpareCause> cause{};  // Empty if it is on time, has replied, or must not get a spare.
  };

  [[nodiscard]] bool has_quorum() const { return reply_count_ >= required_count_; }
  // Whether too few calls have replied or are on time, and a spare can help.
  [[nodiscard]] bool needs_spare() const;
  [[nodiscard]] bool needs_source() const;
  void end_call(Call& call, Phase phase);

  const std::size_t required_count_;
  const bool has_spares_;
  bool is_cancelled_ = false;
  bool is_reported_ = false;
  ErrorCode error_ = ErrorCode::cancelled;
  std::uint32_t reply_count_ = 0;
  std::uint32_t outstanding_count_ = 0;
  std::uint32_t holding_count_ = 0;
  std::uint32_t spare_count_ = 0;
  std::uint32_t hedge_count_ = 0;
  std::vector<Call, RecyclingAllocator<Call>> calls_;
};

}  // namespace seqlink::session
