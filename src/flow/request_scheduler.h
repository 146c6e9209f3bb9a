// Shares each channel's requests in progress among the clients of one peer group: first among tenants, by
// weight, and then among a tenant's sessions. So the queue forms in the inboxes, where it is
// fair, and not before the application's worker. See docs/internals/sessions.md#tenants.
//
// Each request gets a ticket. It stops counting once it, or a later one, is released by a worker. So a
// request that waits for something else, such as a lock or a stalled replica, uses up nothing. A tenant none
// of whose requests count never waits. Such requests pass the limit, so a tenant that is behind them in the
// fair order passes it too, as does one whose session has missed turns between a grant and its dispatch.
//
// Thread-safe. While few requests are in progress it takes no lock, and it does nothing on a channel whose
// requests all end in their handlers. Its mutex is held during WakeupHandler::schedule_wakeup.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <map>

#include "common/mutex.h"
#include "flow/concurrency_limit.h"
#include "flow/tenant.h"

namespace seqlink::flow {

class RequestScheduler {
 public:
  class Client;

  // Each ticket other than 0 is passed to one of these two, once. `get_time` returns the current time.
  template <typename GetTime>
  void release_by_worker(Channel channel, std::uint64_t ticket, GetTime get_time) {
    if (record_worker_release(channel, ticket)) update_limit(channel, get_time());
  }
  void return_ticket(Channel channel);
  // A worker has released a daemon's request, which has no ticket.
  void record_daemon_release() {
    if (const unsigned channels = waiting_channels_; channels != 0) count_other_release(channels);
  }

  [[nodiscard]] bool has_waiter() const { return waiting_channels_ != 0; }

  // An ended session has no Client, so it cannot wait. It gets only the room that no client waits for.
  [[nodiscard]] bool has_room_for_ended_session(Channel channel) const {
    return !is_scheduled(channel, /*ended_count=*/1) || has_room(channel);
  }
  // Returns 0 if the request needs no ticket.
  [[nodiscard]] std::uint64_t take_ticket_for_ended_session(Channel channel) {
    return is_scheduled(channel, /*ended_count=*/1) ? counters_[channel].issue_ticket() : 0;
  }

 private:
  struct TenantQueues;
  // By the virtual time of each tenant's next request, as in start-time fair queuing.
  using TenantOrder = std::multimap<std::uint64_t, TenantQueues*>;

  struct TenantQueues {
    struct Queue {
      std::list<Client*> clients;
      std::atomic<std::uint64_t> last_ticket = 0;
      std::uint64_t virtual_time = 0;
      TenantOrder::iterator position;  // Valid while a client waits.
    };

    std::size_t client_count = 0;
    std::array<Queue, kChannelCount> queues;
  };
  using Tenants = std::map<const Tenant*, TenantQueues>;

  struct alignas(64) Counters {
    std::atomic<std::uint64_t> last_ticket = 0;
    std::atomic<std::uint64_t> released_ticket = 0;  // The highest that a worker has released.
    std::atomic<std::uint64_t> held_count = 0;
    std::atomic<std::uint64_t> other_release_count = 0;  // While requests wait.
    std::atomic<std::uint64_t> limit = ConcurrencyLimit::kInitialLimit;
    std::atomic<bool> has_worker = false;
    std::atomic<bool> has_sample = false;

    [[nodiscard]] std::uint64_t count_requests() const;
    [[nodiscard]] std::uint64_t issue_ticket();
    [[nodiscard]] std::uint64_t issue_ticket(TenantQueues::Queue& queue);
    [[nodiscard]] bool is_idle(const TenantQueues::Queue& queue) const {
      return queue.last_ticket <= released_ticket;
    }
  };

  struct ChannelQueue {
    ConcurrencyLimit limit;
    TenantOrder tenants;
    std::uint64_t virtual_time = 0;
  };

  [[nodiscard]] bool has_waiter(Channel channel) const { return (waiting_channels_ >> channel & 1U) != 0; }
  // One session alone is bounded by max_requests_in_progress.
  [[nodiscard]] bool is_scheduled(Channel channel, std::size_t ended_count = 0) const {
    return counters_[channel].has_worker && client_count_ + ended_count > 1;
  }
  [[nodiscard]] bool has_room(Channel channel) const {
    return !has_waiter(channel) && counters_[channel].count_requests() < counters_[channel].limit;
  }
  // Returns whether update_limit must follow.
  [[nodiscard]] bool record_worker_release(Channel channel, std::uint64_t ticket);
  void count_other_release(unsigned channels);
  void update_limit(Channel channel, TimePoint now);
  // Precondition: a client waits.
  void serve_first_waiter(Channel channel, const Client* caller) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void serve_waiters(Channel channel, const Client* caller = nullptr) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::array<Counters, kChannelCount> counters_;
  // These two change only with mutex_ held.
  std::atomic<unsigned> waiting_channels_ = 0;
  std::atomic<std::size_t> client_count_ = 0;

  Mutex mutex_;
  Tenants tenants_ ABSL_GUARDED_BY(mutex_);
  std::array<ChannelQueue, kChannelCount> queues_ ABSL_GUARDED_BY(mutex_);
};

// One session of a tenant. Guarded like its Peer. Its destructor returns the tickets that it has not taken.
class RequestScheduler::Client {
 public:
  Client(RequestScheduler& scheduler, const Tenant& tenant, WakeupHandler& handler);
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client();

  // Whether the channel's next request may be dispatched. If not, a wakeup follows.
  [[nodiscard]] bool try_acquire_turn(Channel channel, std::size_t request_bytes);
  // At that dispatch. Returns 0 if the request needs no ticket.
  [[nodiscard]] std::uint64_t take_ticket(Channel channel);

  [[nodiscard]] bool is_waiting() const { return queued_channels_ != 0; }
  void handle_tick(TimePoint now);

 private:
  friend class RequestScheduler;

  // For a tenant none of whose requests count.
  void take_idle_turn(Channel channel, std::uint64_t duration)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(scheduler_.mutex_);

  RequestScheduler& scheduler_;
  WakeupHandler& handler_;
  Tenants::iterator tenant_;
  // A grant sets its ticket before it clears its bit.
  std::atomic<unsigned> queued_channels_ = 0;
  std::array<std::atomic<std::uint64_t>, kChannelCount> granted_tickets_{};
  // These two are valid while queued.
  std::array<std::list<Client*>::iterator, kChannelCount> positions_;
  std::array<std::uint32_t, kChannelCount> turn_durations_{};
};

}  // namespace seqlink::flow
