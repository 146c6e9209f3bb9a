// One call group: it starts the calls, and carries out the decisions of its CallGroupState. Thread-safe. The
// mutex of its scheduler guards it, and is never held while a link's mutex is taken or application code runs.
//
// Each call ends by one handle_result. A call that its session refuses for good ends in the same way, as a
// withdrawn one, so that its channel waits for the report.
#pragma once

#include "messenger/call_group_scheduler.h"
#include "messenger/session_handle.h"
#include "seqlink/call_group.h"
#include "session/call_group_state.h"

namespace seqlink::detail {

class Runtime;

class CallGroup : public std::enable_shared_from_this<CallGroup> {
 public:
  // call_group_start.cc: the public call_group. Without `context`, the source is the running delivery, if
  // any.
  [[nodiscard]] static Result<CallGroupHandle> start_group(const DeliveryContext* context,
                                                           std::span<const CallTarget> targets,
                                                           CallGroupOptions&& options,
                                                           CallGroupCallback&& callback);
  // Precondition: the options are valid, and required_count is not 0.
  CallGroup(CallGroupScheduler& scheduler, std::size_t target_count, CallGroupOptions&& options,
            CallGroupCallback&& callback, PendingDelivery* source);

  bool cancel_group();

  // For the scheduler. These two need its mutex, and return true if advance_group must follow.
  [[nodiscard]] bool record_late_call(std::size_t index);
  [[nodiscard]] bool record_verdicts();
  // On a dispatch thread: starts the spares that the group needs, and reports its outcome.
  void advance_group();
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }

  std::size_t scheduler_index = 0;

 private:
  class AcceptanceHold;

  struct Call {
    Session session;
    session::CallId id{};                              // 0 until its session has it.
    CallGroupScheduler::Detector* detector = nullptr;  // Null if the call is not timed.
    CallGroupScheduler::Detector::Ticket ticket{};
    Channel channel = 0;
    bool is_late = false;
    bool is_sample = true;     // False if its session was not connected at its start.
    bool is_released = false;  // It does not hold the source. This can precede `id`.
  };

  // call_group_start.cc
  [[nodiscard]] static SessionHandle& get_handle(const Session& session) { return *session.handle_; }
  // Returns the cause, if `target` cannot be a call of a group of `runtime`.
  [[nodiscard]] static Result<void> check_target(const CallTarget& target, const Runtime* runtime,
                                                 const PendingDelivery* source);
  [[nodiscard]] static Result<void> check_targets(std::span<const CallTarget> targets,
                                                  const PendingDelivery* source);
  // Whether enough targets have room for a group without a source.
  [[nodiscard]] static bool try_admit_group(std::span<const CallTarget> targets,
                                            const CallGroupOptions& options);
  // Returns false if the messenger has shut down.
  [[nodiscard]] bool start_targets(std::span<const CallTarget> targets, PendingDelivery* source);
  // Follows the call's addition to state_.
  void add_timed_call(const CallTarget& target, TimePoint now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex);
  // These four release the mutex meanwhile. The calls of `targets` have consecutive indexes.
  void start_calls(std::size_t first_index, std::span<const CallTarget> targets, PendingDelivery* source,
                   TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex);
  void defer_call(std::size_t index, const CallTarget& target, PendingDelivery* source, TimePoint now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex);
  void start_spare(const session::CallGroupState::SpareNeed& need, const CallTarget& spare)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex);
  // Ends a call that its session does not have as never sent.
  void refuse_call(std::size_t index, Channel channel, ErrorCode error)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex);
  void post_refusal(std::size_t index, ErrorCode error) ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex);
  [[nodiscard]] CallCallback make_call_callback(std::size_t index);

  // call_group.cc
  void handle_result(std::size_t index, CallResult& result);
  void report_other_result(std::size_t index, CallResult& result)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex);
  // `reply_channel` is empty for a failure.
  void end_timing(Call& call, std::optional<Channel> reply_channel, TimePoint now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex);
  void handle_acceptance(std::size_t index);
  // The scheduler keeps the group from the first of these two until the end of the second.
  void lock_for_advance() ABSL_EXCLUSIVE_LOCK_FUNCTION(scheduler_.mutex);
  // The functions from here on can release the mutex meanwhile, except for
  // schedule_advance.
  void advance_and_unlock() ABSL_UNLOCK_FUNCTION(scheduler_.mutex);
  void start_spares() ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex);
  // Returns false if the application has none.
  [[nodiscard]] bool ask_for_spare(const session::CallGroupState::SpareNeed& need)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex);
  void schedule_advance(TimePoint time) ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex);
  void run_callback(session::GroupOutcome outcome) ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex);
  void release_source() ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex);
  // Applies a cancellation or a release to the call's session.
  void update_call(std::size_t index) ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex);

  CallGroupScheduler& scheduler_;
  const ForkDetector fork_detector_;
  const TimePoint start_time_ = Clock::now();
  const TimePoint deadline_;
  MessageOrigin origin_;  // Of each call that has none, also of a spare. Constant from the first call on.
  // Only the thread that has set is_choosing_spare_ uses source_ and the two functions for spares. The other
  // options are constant.
  CallGroupOptions options_;
  std::shared_ptr<PendingDelivery> source_;  // For the spares.

  session::CallGroupState state_;
  CallGroupCallback callback_;
  std::vector<Call, RecyclingAllocator<Call>> calls_;
  std::vector<CallGroupReply, RecyclingAllocator<CallGroupReply>> replies_;
  int advancing_count_ = 0;
  bool is_choosing_spare_ = false;
  bool is_advance_scheduled_ = false;
  bool is_cancelled_ = false;  // Also after the group has ended.
  bool is_removed_ = false;    // From the scheduler.
};

}  // namespace seqlink::detail
