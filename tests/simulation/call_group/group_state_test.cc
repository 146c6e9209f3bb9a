// Drives a CallGroupState with random events in every order that its host allows, and checks the contract
// after each one against a model that has seen only the events.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>
#include <set>

#include "session/call_group_state.h"

namespace seqlink::session {
namespace {

constexpr std::array<std::string_view, 7> kPeerNames{"a", "b", "c", "d", "e", "f", "g"};

struct Coverage {
  std::size_t won_count = 0;
  std::size_t lost_count = 0;
  std::size_t spare_count = 0;
  std::size_t release_count = 0;
};

class GroupSimulation {
 public:
  GroupSimulation(std::uint32_t seed, Coverage& coverage) : random_(seed), coverage_(coverage) {
    for (std::size_t index = 0; index < target_count_; ++index) {
      state_.add_call(kPeerNames[index]);
      calls_.push_back({kPeerNames[index]});
    }
  }

  // Faults end after 40 steps, and then every call ends.
  void run_steps() {
    for (int step = 0; step < 40 || state_.get_outstanding_count() > 0 || need_ || state_.find_spare_need();
         ++step) {
      ASSERT_LT(step, 5000) << "the group does not end";
      run_step(step < 40);
      ASSERT_NO_FATAL_FAILURE(check_invariants());
    }
    ASSERT_NE(outcome_, GroupOutcome::pending);
    ++(outcome_ == GroupOutcome::won ? coverage_.won_count : coverage_.lost_count);
  }

 private:
  enum class Queueing { starting, accepted, holding, released };

  struct Call {
    std::string_view peer_name;
    Queueing queueing = Queueing::starting;
    bool has_replied = false;
    bool has_failed = false;
    bool is_suspect = false;
    bool has_spare = false;

    [[nodiscard]] bool is_outstanding() const { return !has_replied && !has_failed; }
  };

  std::size_t draw_index(std::size_t count) { return random_() % count; }
  template <typename Predicate>
  [[nodiscard]] std::size_t count_calls(Predicate predicate) const {
    return std::ranges::count_if(calls_, predicate);
  }
  [[nodiscard]] std::size_t count_accepted_calls() const {
    return count_calls([](const Call& call) {
      return call.has_replied ||
             (call.is_outstanding() && call.queueing == Queueing::accepted && !call.has_spare);
    });
  }

  void run_step(bool has_faults) {
    const std::size_t index = draw_index(calls_.size());
    switch (draw_index(has_faults ? 8 : 4)) {
      case 0:
        return advance_queueing(index);
      case 1:
        return deliver_reply(index);
      case 2:
      case 3:
        return advance_spare(has_faults);
      case 4:
        return fail_call(index);
      case 5:
        calls_[index].is_suspect |= calls_[index].is_outstanding();
        return state_.record_suspicion(index,
                                       draw_index(2) == 0 ? SpareCause::late : SpareCause::peer_failed);
      case 6:
        return state_.renew_spare_needs();
      default:
        if (draw_index(20) != 0) return;
        EXPECT_EQ(state_.cancel_group(), outcome_ == GroupOutcome::pending && !is_cancelled_);
        is_cancelled_ = true;
    }
  }

  void advance_queueing(std::size_t index) {
    Call& call = calls_[index];
    if (!call.is_outstanding()) return;
    if (call.queueing == Queueing::starting && draw_index(2) == 0) {
      const bool is_needed = outcome_ == GroupOutcome::pending && count_accepted_calls() < required_count_;
      EXPECT_EQ(state_.try_hold_source(index), is_needed);
      call.queueing = is_needed ? Queueing::holding : Queueing::released;
      return;
    }
    state_.record_acceptance(index);
    if (call.queueing != Queueing::released) call.queueing = Queueing::accepted;
  }

  void deliver_reply(std::size_t index) {
    Call& call = calls_[index];
    if (!call.is_outstanding() || call.peer_name.empty()) return fail_call(index);
    call.has_replied = true;
    const bool is_counted = state_.record_reply(index);
    EXPECT_EQ(is_counted, outcome_ == GroupOutcome::pending && !is_cancelled_);
    if (is_counted) {
      EXPECT_TRUE(replied_peers_.insert(call.peer_name).second) << "a peer counts twice";
    }
    take_outcome();
  }

  void fail_call(std::size_t index) {
    if (!calls_[index].is_outstanding()) return;
    calls_[index].has_failed = true;
    const ErrorCode error =
        std::array{ErrorCode::session_reset, ErrorCode::unavailable, ErrorCode::timed_out}[draw_index(3)];
    state_.record_failure(index, error, classify_failure(error, /*is_rejected=*/false));
    take_outcome();
  }

  // Other events can occur while the application chooses.
  void advance_spare(bool may_add_spare) {
    if (!need_) {
      need_ = state_.find_spare_need();
      if (need_) check_need(*need_);
      return;
    }
    const CallGroupState::SpareNeed need = *std::exchange(need_, std::nullopt);
    if (may_add_spare && draw_index(4) != 0) {
      std::string_view peer_name = kPeerNames[draw_index(kPeerNames.size())];
      if (!state_.can_call_peer(peer_name)) peer_name = {};
      EXPECT_EQ(state_.add_spare(need, peer_name), calls_.size());
      calls_[need.call_index].has_spare = true;
      calls_.push_back({peer_name});
      ++coverage_.spare_count;
    } else {
      state_.decline_spare(need);
    }
    take_outcome();
  }

  void check_need(const CallGroupState::SpareNeed& need) const {
    const Call& call = calls_[need.call_index];
    EXPECT_TRUE(has_spares_ && !is_cancelled_ && outcome_ == GroupOutcome::pending);
    EXPECT_TRUE(call.has_failed || (call.is_suspect && !call.has_replied));
    EXPECT_FALSE(call.has_spare);
    EXPECT_LT(count_calls([](const Call& other) {
                return other.has_replied || (other.is_outstanding() && !other.is_suspect);
              }),
              required_count_);
  }

  void take_outcome() {
    const GroupOutcome outcome = state_.take_outcome();
    if (outcome == GroupOutcome::pending) return;
    EXPECT_EQ(std::exchange(outcome_, outcome), GroupOutcome::pending) << "a second outcome";
    if (outcome == GroupOutcome::won) return;
    if (is_cancelled_) {
      EXPECT_EQ(state_.get_error(), ErrorCode::cancelled);
    } else {
      EXPECT_LT(count_calls([](const Call& call) { return !call.has_failed; }), required_count_);
    }
  }

  void check_invariants() {
    while (const std::optional<std::size_t> index = state_.take_released_call()) {
      ASSERT_EQ(std::exchange(calls_[*index].queueing, Queueing::released), Queueing::holding);
      ASSERT_TRUE(outcome_ != GroupOutcome::pending || count_accepted_calls() >= required_count_);
      ++coverage_.release_count;
    }
    if (count_calls([](const Call& call) {
          return call.is_outstanding() && call.queueing == Queueing::holding;
        }) > 0) {
      ASSERT_TRUE(outcome_ == GroupOutcome::pending && count_accepted_calls() < required_count_);
    }
    ASSERT_EQ(outcome_ == GroupOutcome::won, replied_peers_.size() == required_count_);
    ASSERT_EQ(state_.get_outstanding_count(), count_calls(std::mem_fn(&Call::is_outstanding)));
    ASSERT_TRUE(outcome_ != GroupOutcome::pending || state_.get_outstanding_count() > 0 || need_ ||
                state_.find_spare_need() || is_cancelled_)
        << "no event can end the group";
    // The host's thread that would have found the need reports the cancellation.
    if (is_cancelled_ && state_.get_outstanding_count() == 0) take_outcome();
    ASSERT_FALSE(testing::Test::HasFailure());
  }

  std::mt19937 random_;
  Coverage& coverage_;
  const std::size_t target_count_ = 1 + draw_index(5);
  const std::size_t required_count_ = 1 + draw_index(target_count_);
  const bool has_spares_ = draw_index(4) != 0;
  CallGroupState state_{required_count_, target_count_, has_spares_};
  std::deque<Call> calls_;
  std::set<std::string_view> replied_peers_;
  std::optional<CallGroupState::SpareNeed> need_;
  GroupOutcome outcome_ = GroupOutcome::pending;
  bool is_cancelled_ = false;
};

TEST(CallGroupStateTest, KeepsItsContractForRandomEvents) {
  Coverage coverage;
  for (std::uint32_t seed = 0; seed < 20'000; ++seed)
    ASSERT_NO_FATAL_FAILURE(GroupSimulation(seed, coverage).run_steps()) << "seed " << seed;
  EXPECT_GT(std::min({coverage.won_count, coverage.lost_count, coverage.spare_count, coverage.release_count}),
            500U);
}

static_assert(decide_outcome(2, 2, 0) == GroupOutcome::won);
static_assert(decide_outcome(2, 1, 1) == GroupOutcome::pending);
static_assert(decide_outcome(2, 1, 0) == GroupOutcome::lost);

}  // namespace
}  // namespace seqlink::session
