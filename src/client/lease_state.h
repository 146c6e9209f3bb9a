// The grant, the renewals and the revocation of one lease. Safe from any thread.
#pragma once

#include <condition_variable>

#include "client/monitor_client_state.h"
#include "common/boot_clock.h"

namespace seqlink {

class Lease::State : public std::enable_shared_from_this<State> {
 public:
  enum class Purpose {
    general,
    lock,    // It counts as ended once it has no key.
    adopted  // Another object has granted it, so this one does not revoke it.
  };

  // Draws the ID unless `id` is set. Errors: invalid_argument (`ttl` is out of range), used_after_fork.
  [[nodiscard]] static Result<std::shared_ptr<State>> create(std::shared_ptr<client::RequestRouter> router,
                                                             Duration ttl, Purpose purpose, LeaseId id = {});
  State(std::shared_ptr<client::RequestRouter> router, Duration ttl, Purpose purpose, LeaseId id);
  // Stands for one lock among the keys of `parent`, which renews it. Its revocation deletes only that key.
  State(std::shared_ptr<const Lease> parent, const KeyVersionEquals& lock);

  // Commits `transaction` together with the grant, and starts the renewals if it is applied.
  void start_grant(Transaction transaction, MonitorClient::Callback<TransactionResult> callback);
  // Starts the renewals of an existing lease, whose last confirmed one was sent at `send_time`.
  void resume_renewals(BootClock::time_point send_time);
  // Sends one renewal, and updates the validity before `callback` runs.
  void start_renewal(MonitorClient::Callback<LeaseInfo> callback);
  // Returns whether the lease may exist, and was neither revoked nor detached before.
  bool stop_renewals();
  void start_revocation();
  [[nodiscard]] Result<void> revoke_lease();

  [[nodiscard]] LeaseId get_id() const { return id_; }
  [[nodiscard]] client::RequestRouter& get_router() const { return *router_; }
  [[nodiscard]] bool is_valid();
  // Once the lease has ended, the error says why: fenced, or not_found.
  [[nodiscard]] Result<void> check_not_ended();
  [[nodiscard]] Result<bool> wait_until_invalid(Duration timeout);
  void add_waiter(std::function<void(bool)> callback);
  void finish_waiters(bool is_invalid);

 private:
  // A child process must not lock mutex_, which a thread of its parent may have held.
  [[nodiscard]] bool is_in_child() const { return router_->get_fork_detector().is_in_child(); }
  // These two need mutex_.
  [[nodiscard]] Duration get_remaining_validity() const;
  void schedule_renewal(BootClock::time_point last_send_time);

  // Repeats the deletion of one of this lease's keys until it succeeds, because the key would not expire.
  void start_lock_deletion(const KeyVersionEquals& lock);
  void send_periodic_renewal();
  void send_renewal(Duration timeout, MonitorClient::Callback<LeaseInfo> callback);
  void handle_renewal(BootClock::time_point send_time, const Result<LeaseInfo>& info);
  void mark_ended(Error cause);
  void check_expiry();

  const std::shared_ptr<client::RequestRouter> router_;
  const LeaseId id_;
  const Duration ttl_;
  const Purpose purpose_;
  const std::shared_ptr<const Lease> parent_;          // Its mutex_ is taken after this object's.
  const std::optional<KeyVersionEquals> shared_lock_;  // Set with parent_.

  std::mutex mutex_;  // Guards everything below.
  std::condition_variable has_changed_;
  BootClock::time_point expiry_time_;  // One TTL after the last confirmed grant or renewal was sent.
  bool is_active_ = false;
  std::optional<Error> end_cause_;
  TaskHandle renewal_task_;
  std::vector<std::function<void(bool)>> waiters_;
  TaskHandle expiry_task_;  // Scheduled while there are waiters.
};

}  // namespace seqlink
