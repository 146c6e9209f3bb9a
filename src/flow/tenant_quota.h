// Counts one tenant's requests in progress against max_requests and max_request_bytes of its TenantLimits.
//
// Each channel has its own count. So a request that waits for a higher channel cannot use up what the
// messages of that channel need, and the channel rule still excludes a deadlock.
//
// Thread-safe. Its mutex is held during WakeupHandler::schedule_wakeup.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>
#include <utility>
#include <vector>

#include "common/mutex.h"
#include "flow/wakeup_handler.h"
#include "seqlink/tenant.h"
#include "seqlink/types.h"

namespace seqlink::flow {

class TenantQuota {
 public:
  class Charge;

  // Only a request with a waiter can get `earlier_waiter`.
  enum class Limit : std::uint8_t { none, max_requests, max_request_bytes, earlier_waiter };

  void set_limits(const TenantLimits& limits);
  [[nodiscard]] TenantLimits get_limits() const;
  // A request that arrives while this is false is never counted.
  [[nodiscard]] bool is_limited() const { return is_limited_.load(std::memory_order_relaxed); }
  [[nodiscard]] std::uint64_t get_max_request_bytes() const {
    return max_request_bytes_.load(std::memory_order_relaxed);
  }

  // Sets `charge`, or returns the limit that is reached. A `waiter` then gets a wakeup when it should retry.
  // The last room is reserved for the oldest waiter, so waiters take turns. A waiter whose loop is blocked
  // may not retry for long, so it reserves no more than that. Waiters must also retry at their ticks, because
  // the wakeup for further room can go to such a one.
  [[nodiscard]] Limit try_charge_request(Channel channel, std::size_t bytes, WakeupHandler* waiter,
                                         Charge& charge);
  // Whatever the limits.
  [[nodiscard]] Charge charge_request(Channel channel, std::size_t bytes);
  // Called at the ticks of each waiter. If the reserved room has stayed unused, the waiters that do not retry
  // lose their reservations until they do.
  void handle_tick(Channel channel, TimePoint now);
  void cancel_wait(Channel channel, WakeupHandler& waiter);
  // Such as "max_requests (16)". Precondition: `limit` names a field of TenantLimits.
  [[nodiscard]] std::string describe_limit(Limit limit) const;

 private:
  struct Waiter {
    WakeupHandler* handler = nullptr;
    std::size_t bytes = 0;        // Of its request.
    bool is_woken = false;        // Since its last attempt.
    bool is_passed_over = false;  // Likewise.
    std::uint8_t missed_turn_count = 0;
  };

  struct Usage {
    std::uint64_t request_count = 0;
    std::uint64_t request_bytes = 0;
    std::vector<Waiter> waiters;                // The oldest is first.
    TimePoint unused_since = TimePoint::max();  // A tick has then found room, and no charge has followed.

    // The one for which the last room is reserved.
    [[nodiscard]] auto find_first_waiter() {
      return std::ranges::find(waiters, false, &Waiter::is_passed_over);
    }
  };

  [[nodiscard]] Limit find_reached_limit(const Usage& usage) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Whether room remains after a request of `bytes`. Precondition: no limit is reached.
  [[nodiscard]] bool has_spare_room(const Usage& usage, std::size_t bytes) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Wakes at most one, whose retry wakes the next if room remains.
  void wake_waiter(Usage& usage) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void add_request(Channel channel, std::size_t bytes, Charge& charge) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void release_request(Channel channel, std::size_t bytes);

  std::atomic<bool> is_limited_ = false;
  std::atomic<std::uint64_t> max_request_bytes_ = TenantLimits::kUnlimited;
  mutable Mutex mutex_;
  TenantLimits limits_ ABSL_GUARDED_BY(mutex_);
  std::array<Usage, kChannelCount> usages_ ABSL_GUARDED_BY(mutex_);
};

// One counted request, or none. The quota must outlive it.
class TenantQuota::Charge {
 public:
  Charge() = default;
  Charge(Charge&& other) noexcept
      : quota_(std::exchange(other.quota_, nullptr)), bytes_(other.bytes_), channel_(other.channel_) {}
  Charge& operator=(Charge&& other) noexcept {
    release_request();
    quota_ = std::exchange(other.quota_, nullptr);
    bytes_ = other.bytes_;
    channel_ = other.channel_;
    return *this;
  }
  ~Charge() { release_request(); }

  [[nodiscard]] bool is_counted() const { return quota_ != nullptr; }
  // Several threads may call this at once. Only the first call has an effect.
  void release_request() {
    const std::atomic_ref quota(quota_);
    if (quota.load(std::memory_order_relaxed) == nullptr) [[likely]]
      return;
    if (TenantQuota* owner = quota.exchange(nullptr)) owner->release_request(channel_, bytes_);
  }

 private:
  friend class TenantQuota;

  TenantQuota* quota_ = nullptr;
  std::uint32_t bytes_ = 0;
  Channel channel_ = 0;
};

}  // namespace seqlink::flow
