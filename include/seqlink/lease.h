// Leases, and the locks that are built on them. MonitorClient creates both. See docs/guides/leases.md.
//
// The const functions are safe from any thread. An object may outlive its client, which ends its renewals.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "seqlink/cluster_map.h"
#include "seqlink/types.h"

namespace seqlink {

namespace detail {
class LeaseAccess;
}

inline constexpr std::chrono::seconds kMinLeaseTtl{1};
inline constexpr std::chrono::seconds kMaxLeaseTtl{86400};
inline constexpr std::size_t kMaxKeysPerLease = 1000;
inline constexpr std::size_t kMaxLeasedValueBytes = std::size_t{64} << 10;
inline constexpr std::size_t kMaxLeasesPerName = 16384;  // Of one certificate name, unless it has a Quota.
// Of the cluster. Its second half is for the names that have fewer than kReservedLeasesPerName.
inline constexpr std::size_t kMaxLeaseCount = 262144;
inline constexpr std::size_t kReservedLeasesPerName = 32;

using LeaseId = Counter<struct LeaseIdTag>;  // Random. 0 means no lease.

// 16 hexadecimal digits.
[[nodiscard]] std::string to_string(LeaseId id);

struct LeaseInfo {
  LeaseId id;
  std::string owner_name;  // The certificate name that it was granted to.
  Duration ttl{};
  Duration remaining_ttl{};
  std::size_t key_count = 0;
};

// Renews a lease in the background, three times in each TTL.
class Lease {
 public:
  Lease(Lease&&) noexcept = default;
  Lease& operator=(Lease&& other) noexcept;
  // Starts a revocation, and does not wait for it. The shutdown of its client does.
  ~Lease();

  [[nodiscard]] LeaseId get_id() const;
  // Whether the monitors have confirmed a renewal that was sent within the last TTL, which includes the time
  // of a suspend. It can become true again after an outage. It is only a hint, because the process can pause
  // right after the call.
  [[nodiscard]] bool is_valid() const;
  // Whether the lease is known to have expired or been revoked, or a fence has stopped its renewals. That is
  // permanent.
  [[nodiscard]] bool has_ended() const;
  // Returns true once is_valid is false, or false after `timeout`. Errors: called_in_handler,
  // used_after_fork.
  [[nodiscard]] Result<bool> wait_until_invalid(Duration timeout) const;
  // The same for an event loop. `callback` runs exactly once: with true when is_valid becomes false, or with
  // false when revoke or the destructor comes first. It runs on the client's thread or on the caller's, and
  // must not block. After the client's shutdown, only those two run it.
  void wait_until_invalid_async(std::function<void(bool is_invalid)> callback) const;

  // Stops the renewals, and waits until the lease and its keys are deleted. Succeeds if it has already ended.
  // After an error, the lease expires.
  [[nodiscard]] Result<void> revoke() const;
  // Stops the renewals, and keeps the destructor from revoking. MonitorClient::renew_lease can continue them.
  void detach() const;

 private:
  friend class Lock;
  friend class MonitorClient;
  friend class detail::LeaseAccess;
  class State;
  explicit Lease(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

struct LockOptions {
  Duration ttl = std::chrono::seconds(10);  // How long the lock outlives a holder that has stopped.
  // How long to wait for other holders. May be 0. While the lock is free, the call continues for up to 1 s
  // more.
  Duration timeout = Duration::max();
  // Runs on the calling thread at least every 100 ms while the call waits. Returning false cancels it.
  std::function<bool()> should_continue;
};

// A held lock: a key with a lease. Destroying it starts the release.
class Lock {
 public:
  [[nodiscard]] const std::string& get_key() const { return key_; }
  // The version of the key, which exceeds the token of every earlier holder. A transaction with the condition
  // KeyVersionEquals{get_key(), get_fencing_token()} applies only while this lock is held.
  [[nodiscard]] std::uint64_t get_fencing_token() const { return fencing_token_; }
  // A hint, as Lease::is_valid is. For a lock of acquire_lock, it is also false once a renewal has found the
  // key deleted or overwritten.
  [[nodiscard]] bool is_held() const { return lease_.is_valid(); }
  [[nodiscard]] Result<bool> wait_until_lost(Duration timeout) const {
    return lease_.wait_until_invalid(timeout);
  }
  void wait_until_lost_async(std::function<void(bool is_lost)> callback) const {
    lease_.wait_until_invalid_async(std::move(callback));
  }
  // Never affects a later holder, or another lock.
  [[nodiscard]] Result<void> release() const { return lease_.revoke(); }
  // Releases a lock of take_over_locks, so that its next take-over does not fence this process. Precondition:
  // every write under this lock has been answered. Errors: not_found (it was lost or released), and those of
  // a write. The lock can still be held after an error, but never after outcome_unknown.
  [[nodiscard]] Result<void> hand_over() const;

 private:
  friend class MonitorClient;
  Lock(Lease lease, std::string key, std::uint64_t fencing_token)
      : lease_(std::move(lease)), key_(std::move(key)), fencing_token_(fencing_token) {}

  Lease lease_;
  std::string key_;
  std::uint64_t fencing_token_;
};

inline constexpr std::size_t kMaxTakeOverLockCount = 10 * kMaxKeysPerLease;

struct TakeOverOptions {
  // Its timeout limits the waits for holders, and the retries during an outage. A cancellation can wait for
  // one request to the map.
  LockOptions lock;
  // How long the previous holders stay on the blocklist. It must exceed any pause of theirs.
  Duration fence_duration = kDefaultBlocklistDuration;
};

struct TakeOver {
  std::vector<Lock> locks;  // In the order of the keys that the caller has passed.
  MapEpoch fence_epoch;     // Send it as the min_map_epoch of every request under these locks.
};

struct ElectedLeader {
  std::string name;
  std::uint64_t fencing_token = 0;
};

}  // namespace seqlink
