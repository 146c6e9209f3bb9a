// What one channel of one session holds of a MemoryBudget, and how long that has gone without progress.
// Guarded like its Peer.
//
// Invariant: exempt bytes <= used bytes <= capacity.
#pragma once

#include "flow/memory_budget.h"
#include "flow/peer_condition.h"

namespace seqlink::flow {

class MemoryAccount {
 public:
  enum class WaitResult { queued, granted, dismissed };

  MemoryAccount(MemoryBudget& budget, Channel channel) : budget_(budget), channel_(channel) {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  // An account that is closed and empty may outlive its budget.
  ~MemoryAccount();

  // Before any other call. The tenant must outlive the account.
  void set_tenant(Tenant* tenant) { tenant_ = tenant; }
  [[nodiscard]] Tenant* get_tenant() const { return tenant_; }
  // Before any bytes are in use.
  void set_shard_index(std::size_t shard_index) { usage_part_ = budget_.usage_.use_part(shard_index); }

  void add_used_bytes(std::size_t bytes);
  // `is_oldest` is false for a message that is released while an earlier one is not.
  void remove_used_bytes(std::size_t bytes, bool is_oldest = true);
  // The messages that are older than a released one. Unless stalled messages make memory short, they do not
  // fill the window.
  void set_overtaken_bytes(std::size_t bytes) { overtaken_bytes_ = bytes; }
  // A message waits for a stalled peer, so it counts as stalled at once.
  void add_stalled_bytes(std::size_t bytes);
  // No message is on its way to the unused capacity. Takes effect with the next change of the capacity.
  void clear_needed_bytes() { needed_bytes_ = used_bytes_; }
  // Deferred messages count toward the budget, and need no capacity. Only the replies to calls can make a
  // backlog oversized: a forward pauses the source that adds to it, so it need not stop other sessions.
  void add_deferred_bytes(std::size_t bytes, bool is_call_reply = false);
  void remove_deferred_bytes(std::size_t bytes);
  // Whether another deferred message of `bytes` would take memory that the other sessions need.
  [[nodiscard]] bool is_backlog_full(std::size_t bytes) const;

  // Raises the capacity to `bytes` above the used bytes, or only to the guaranteed share and returns false.
  // `is_ready` is false if the message might not move: its peer is unresponsive, or its channel paused.
  [[nodiscard]] bool try_grow_by(std::size_t bytes, bool is_ready);
  // Meanwhile only the watermark limits try_grow_by. The deferred messages use their memory already.
  void set_flushing_backlog(bool is_flushing) { is_flushing_backlog_ = is_flushing; }
  // For an inbox: whether the sender had several messages when it last asked for credit.
  void set_stream(bool is_stream) { is_stream_ = is_stream; }
  // Raises the capacity to the standing bytes, and toward `capacity`, with memory that no message needs.
  void grow_partially(std::size_t capacity);
  // Lowers the capacity to `capacity`. Until it is closed, the account keeps its guaranteed share.
  void shrink_to(std::size_t capacity);
  // After a release. Returns false if the account must return the freed capacity instead of reusing it.
  [[nodiscard]] bool try_keep_capacity();

  // Whether a refused message of `bytes` should wait in the queue, and not for this account's own messages.
  [[nodiscard]] bool should_queue(std::size_t bytes) const;
  // Joins the queue for room for a message of `bytes`, updates that request, or takes its result. If
  // abandoned accounts leave no room for it, the grant is for `min_bytes`. An account that is not ready keeps
  // its position and is passed over.
  [[nodiscard]] WaitResult wait_for_capacity(std::size_t bytes, std::size_t min_bytes, bool is_ready,
                                             WakeupHandler& handler, Answer last_answer = Answer::none);
  void cancel_wait();
  // Dismisses the other waiters of this channel. One that waits again regains its position.
  void dismiss_waiters();

  void record_progress() {
    has_progress_ = true;
    if (stall_time_ != Duration::zero() || activity_ != Activity::active) [[unlikely]]
      end_stall();
  }
  // `is_blocked`: a message waits for this account. With `may_exempt`, later messages can be released before
  // the present ones, so once those have stalled they stop counting toward the window.
  void handle_tick(const PeerCondition& peer, bool is_blocked, bool may_exempt, Duration elapsed,
                   TimePoint now);
  // For an inbox, at each tick: a sender that is ready waits for `bytes`, or none does if that is 0.
  void update_blocked(std::size_t bytes);
  // Times the messages for the DelayLimiter. Called soon after the used bytes change.
  void sample_delay(TimePoint now) {
    if (sample_.is_running() ? sample_.is_complete() : is_borrowing()) update_sample(now);
  }
  // A request of this session is rejected. The time until then says nothing about a queue.
  void record_rejection();
  // The session has ended, so the account gets no more ticks and only shrinks.
  void close_account();

  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_; }
  [[nodiscard]] std::size_t get_deferred_bytes() const { return backlog_.bytes; }
  [[nodiscard]] const Backlog& get_backlog() const { return backlog_; }
  [[nodiscard]] std::size_t get_capacity() const { return share_bytes_ + loan_.pool_bytes; }
  [[nodiscard]] std::size_t get_standing_bytes() const { return budget_.get_standing_bytes(channel_); }
  [[nodiscard]] bool uses_pool() const { return loan_.pool_bytes > 0; }
  // Whether the capacity exceeds the standing bytes.
  [[nodiscard]] bool is_borrowing() const { return loan_.borrowed_bytes > 0; }
  // Whether it holds more than an account that is not ready would get while memory is short.
  [[nodiscard]] bool exceeds_small_window() const {
    return used_bytes_ > std::max(get_standing_bytes(), budget_.get_small_window());
  }
  [[nodiscard]] bool is_waiting() const { return is_waiting_; }
  [[nodiscard]] bool is_blocked() const { return is_blocked_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  // Whether the last tick saw a message or borrowed memory, and no progress.
  [[nodiscard]] bool is_stalling() const { return stall_time_ != Duration::zero(); }
  [[nodiscard]] Duration get_stall_time() const { return stall_time_; }
  // Whether other accounts depend on the liveness of this account's peer.
  [[nodiscard]] bool is_needed() const {
    return is_borrowing() && (budget_.is_contended(channel_) || budget_.is_short());
  }
  [[nodiscard]] Channel get_channel() const { return channel_; }
  [[nodiscard]] const MemoryBudget& get_budget() const { return budget_; }

 private:
  // The bytes that were in use at one time, and how many have been released since.
  struct DelaySample {
    std::size_t bytes = 0;
    std::size_t released_bytes = 0;
    TimePoint started_at;

    [[nodiscard]] bool is_running() const { return bytes > 0; }
    [[nodiscard]] bool is_complete() const { return released_bytes >= bytes; }
  };

  void take_share() ABSL_EXCLUSIVE_LOCKS_REQUIRED(budget_.mutex_);
  // Also updates the budget's counters after a change of activity_ or the exempt bytes.
  void set_pool_bytes(std::size_t bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(budget_.mutex_);
  // The oldest messages, if they wait for something that later ones need not wait for.
  [[nodiscard]] std::size_t get_exempt_bytes() const {
    return std::min(used_bytes_, std::max(stalled_bytes_, overtaken_bytes_));
  }
  // The used bytes that count toward the window.
  [[nodiscard]] std::size_t get_window_bytes() const;
  [[nodiscard]] bool fits_window(std::size_t bytes, bool is_ready) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(budget_.mutex_);
  [[nodiscard]] std::size_t get_unexempt_bytes() const {
    return subtract_saturating(loan_.borrowed_bytes, get_exempt_bytes());
  }
  // The window for credit that no message needs yet.
  [[nodiscard]] std::size_t get_credit_window() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(budget_.mutex_);
  // The same for all accounts of the tenant on this channel. Credit admits messages of any kind, so they can
  // pass its limits.
  [[nodiscard]] std::size_t get_tenant_credit_room(std::size_t stream_factor) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(budget_.mutex_);
  void set_activity(Activity activity);
  void set_backlog(std::size_t bytes, Backlog::State state, bool adds_call_reply = false);
  void update_backlog_state(const PeerCondition& peer, Duration elapsed);
  void end_stall();
  void update_sample(TimePoint now);

  MemoryBudget& budget_;
  std::size_t used_bytes_ = 0;
  std::size_t share_bytes_ = 0;
  MemoryBudget::Loan loan_;
  const Channel channel_;
  std::uint8_t usage_part_ = 0;
  Activity activity_ = Activity::active;
  bool has_progress_ = true;     // Since the last tick, or that tick saw nothing to wait for.
  bool is_peer_silent_ = false;  // At the last tick, it had missed a probe or was stuck without a connection.
  bool is_waiting_ = false;
  bool is_blocked_ = false;  // It counts in the budget's InboxPressure.
  bool had_waiting_sender_ = false;
  bool is_flushing_backlog_ = false;
  bool is_stream_ = false;
  bool is_closed_ = false;
  Duration stall_time_{};
  std::size_t needed_bytes_ = 0;   // The capacity that present and announced messages need.
  std::size_t stalled_bytes_ = 0;  // What remains of the messages that the last stall exempted.
  std::size_t overtaken_bytes_ = 0;
  // A message with a pass does not count as queued while it is timely, or passes could starve other waiters.
  std::size_t passed_bytes_ = 0;
  DelaySample sample_;
  // Of the last two samples. The lower one counts, so that one delay by another cause costs no pass.
  std::array<Duration, 2> last_delays_{Duration::max(), Duration::max()};
  Backlog backlog_;
  Duration backlog_lag_{};  // By how much it is behind the rate at which it would drain in kMaxDrainTime.
  MemoryBudget::Ticket ticket_;
  Tenant* tenant_ = nullptr;  // Null unless the peer is a client.
};

}  // namespace seqlink::flow
