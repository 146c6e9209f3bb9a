// The grant, the renewals and the revocation of one lease. Safe from any thread.
#pragma once

#include <condition_variable>

#include "client/monitor_client_state.h"

namespace seqlink {

class Lease::State : public std::enable_shared_from_this<State> {
 public:
  enum class Purpose { general, lock };  // The lease of a lock counts as ended once it has no key.

  // Draws the ID. Errors: invalid_argument (`ttl` is out of range).
  [[nodiscard]] static Result<std::shared_ptr<State>> create(std::shared_ptr<client::RequestRouter> router,
                                                             Duration ttl, Purpose purpose);
  State(std::shared_ptr<client::RequestRouter> router, Duration ttl, Purpose purpose);

  // Commits `transaction` together with the grant, and starts the renewals if it is applied. Blocks.
  [[nodiscard]] Result<TransactionResult> commit_grant(Transaction transaction);
  // Returns whether the lease may exist, and was neither revoked nor detached before.
  bool stop_renewals();
  void start_revocation();
  [[nodiscard]] Result<void> revoke_lease();

  [[nodiscard]] LeaseId get_id() const { return id_; }
  [[nodiscard]] bool is_valid();
  [[nodiscard]] bool has_ended();
  [[nodiscard]] Result<bool> wait_until_invalid(Duration timeout);
  void add_waiter(std::function<void(bool)> callback);
  void finish_waiters(bool is_invalid);

 private:
  // A child process must not lock mutex_, which a thread of its parent may have held.
  [[nodiscard]] bool is_in_child() const { return router_->get_fork_detector().is_in_child(); }
  // Returns false if the renewals have stopped.
  bool schedule_renewal(TimePoint last_send_time);
  void send_renewal();
  void handle_renewal(TimePoint send_time, const Result<client::proto::Response>& response);
  void mark_ended();
  void check_expiry();

  const std::shared_ptr<client::RequestRouter> router_;
  const LeaseId id_;
  const Duration ttl_;
  const Purpose purpose_;

  std::mutex mutex_;  // Guards everything below.
  std::condition_variable has_changed_;
  TimePoint expiry_time_;  // One TTL after the last confirmed grant or renewal was sent.
  bool is_active_ = false;
  bool has_ended_ = false;
  TaskHandle renewal_task_;
  std::vector<std::function<void(bool)>> waiters_;
  TaskHandle expiry_task_;  // Scheduled while there are waiters.
};

}  // namespace seqlink
