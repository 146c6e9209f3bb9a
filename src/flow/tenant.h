// What the clients with one certificate name share in one peer group. Each of their sessions keeps it alive.
// See docs/internals/sessions.md#tenants.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "flow/tenant_quota.h"

namespace seqlink::flow {

// Waiting tenants are served by start-time fair queuing. A turn advances a tenant's virtual time by at least
// this much, divided by its weight.
inline constexpr std::uint64_t kVirtualTimePerTurn = 4096;

// How this process has answered a peer's latest request. A new session may be the retry of a rejected one.
enum class Answer : std::uint8_t { reply, none, none_in_new_session, rejection };
inline constexpr std::size_t kAnswerCount = 4;

// A tenant's part of one MemoryBudget, whose mutex guards it.
struct TenantMemory {
  std::size_t borrowed_bytes = 0;
  std::array<std::size_t, kChannelCount> channel_borrowed_bytes{};
  // For each channel's queue of each Answer: the virtual time at which the tenant's next turn starts.
  std::array<std::array<std::uint64_t, kAnswerCount>, kChannelCount> virtual_times{};
};

struct Tenant {
  explicit Tenant(std::string_view tenant_name) : name(tenant_name) {}

  // The virtual time of a turn with a message of `bytes`. Each 64 KiB count as one more small message.
  [[nodiscard]] std::uint64_t get_turn_duration(std::size_t bytes) const {
    constexpr std::size_t kBytesPerTurn = std::size_t{64} << 10;
    return (kBytesPerTurn + bytes) * kVirtualTimePerTurn / kBytesPerTurn / weight;
  }

  const std::string name;
  std::atomic<std::uint32_t> weight = 1;
  TenantQuota quota;
  // The limits for the announced plain messages, from their credit until `quota` counts them. With one
  // count for both, a message that waits for memory could hold what the messages in that memory wait for.
  TenantQuota credit_quota;
  std::array<TenantMemory, 2> memory;  // For each BudgetKind.
  std::atomic<std::uint64_t> message_count = 0;
  std::atomic<std::uint64_t> payload_bytes = 0;
  std::atomic<std::uint64_t> refusal_count = 0;
};

// The tenants of one peer group, and the limits of each name. Thread-safe.
class TenantRegistry {
 public:
  // Returns the existing tenant, if a session still has it.
  [[nodiscard]] std::shared_ptr<Tenant> acquire_tenant(std::string_view name);
  // Applies them to the existing tenants too.
  void set_limits(std::shared_ptr<const TenantLimitTable> table);
  [[nodiscard]] TenantLimits get_limits(std::string_view name) const;

  void record_refusal(Tenant& tenant) {
    ++tenant.refusal_count;
    ++refusal_count_;
  }
  // Of all tenants that have ever existed.
  [[nodiscard]] std::uint64_t get_refusal_count() const { return refusal_count_; }

 private:
  [[nodiscard]] TenantLimits find_limits(std::string_view name) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void apply_limits(Tenant& tenant) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::atomic<std::uint64_t> refusal_count_ = 0;
  mutable Mutex mutex_;  // Before that of a TenantQuota.
  std::shared_ptr<const TenantLimitTable> table_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, std::weak_ptr<Tenant>, std::less<>> tenants_ ABSL_GUARDED_BY(mutex_);
  std::size_t swept_count_ ABSL_GUARDED_BY(mutex_) = 0;  // The size after the last removal of expired ones.
};

}  // namespace seqlink::flow
