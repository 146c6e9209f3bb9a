// Orders the turns of clients' sessions on one dispatch thread, so that tenants share the time of its
// handlers by weight, whatever their session counts. See docs/internals/sessions.md#tenants. Not thread-safe.
//
// A tenant is *new* from the turn that finds none of its others queued until the end of that turn. If it then
// has further ones, it is *busy*. New tenants are served in FIFO order, and busy ones by start-time fair
// queuing. The new ones go first, but only for their weight's part of the time, or half if that is more. So a
// light tenant waits for about one turn, and many of them cannot starve a busy one.
//
// A tenant below its share saves up to kMaxSavedTime, so its further sessions wait for no round of the
// others. Within a tenant, the sessions without a backlog go first, for up to half of the time. They need not
// wait for their tenant's next turn either.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <unordered_map>
#include <utility>

#include "common/ring_queue.h"
#include "seqlink/types.h"

namespace seqlink::flow {

struct Tenant;

struct TenantShare {
  const Tenant* tenant = nullptr;  // Only a key. It may have been destroyed.
  std::uint32_t weight = 1;
};

template <typename Session>
class TenantTurnQueue {
 public:
  // A longer turn has probably met a stall. Its tenant would wait that long for each other busy tenant.
  static constexpr Duration kMaxChargedTime = std::chrono::milliseconds(10);
  static constexpr Duration kMaxSavedTime = std::chrono::milliseconds(20);

  struct Turn {
    Session session;
    bool is_backlog = false;  // The session's events have outlasted an earlier turn.
  };

  [[nodiscard]] bool is_empty() const { return new_weight_ + busy_weight_ == 0; }
  [[nodiscard]] bool has_backlog() const { return backlog_count_ > 0; }

  void push_turn(TenantShare share, Turn turn) {
    TenantTurns& tenant = find_or_add_tenant(share.tenant);
    const bool had_regular_turn = !tenant.regular.empty();
    (turn.is_backlog ? tenant.backlogged : tenant.regular).push_back(std::move(turn.session));
    backlog_count_ += turn.is_backlog ? 1 : 0;
    tenant.weight = share.weight;
    if (tenant.queued_weight == 0) {
      new_weight_ += tenant.queued_weight = share.weight;
      new_tenants_.push_back(&tenant);
    } else if (tenant.position && !turn.is_backlog && !had_regular_turn) {
      busy_tenants_.erase(*tenant.position);
      tenant.position = busy_tenants_.emplace(get_due_time(tenant), &tenant);
    }
  }

  // Calls run_turn(Turn), which returns the turn's duration, and may call push_turn.
  // Precondition: !is_empty().
  template <typename RunTurn>
  void run_next_turn(RunTurn run_turn) {
    const bool is_new = balance_.is_first_due(!new_tenants_.empty(), !busy_tenants_.empty());
    TenantTurns& tenant = is_new ? take_new_tenant() : take_busy_tenant();
    const bool is_regular = tenant.is_regular_due();
    backlog_count_ -= is_regular ? 0 : 1;
    const Duration duration =
        std::clamp(run_turn(Turn{(is_regular ? tenant.regular : tenant.backlogged).pop_front(), !is_regular}),
                   Duration(1), kMaxChargedTime);
    tenant.balance.charge_turn(is_regular, duration);
    balance_.charge_turn(is_new,
                         is_new ? duration * busy_weight_ / std::max(new_weight_, busy_weight_) : duration);
    tenant.virtual_time += tenant.to_virtual_time(duration);
    if (!is_regular) tenant.backlog_turn_time = tenant.to_virtual_time(duration);
    (is_new ? new_weight_ : busy_weight_) -= std::exchange(tenant.queued_weight, 0);
    if (!tenant.regular.empty() || !tenant.backlogged.empty()) {
      busy_weight_ += tenant.queued_weight = tenant.weight;
      tenant.position = busy_tenants_.emplace(get_due_time(tenant), &tenant);
    }
    if (busy_tenants_.empty()) ++period_number_;
  }

 private:
  using VirtualTime = Duration::rep;
  struct TenantTurns;
  using TenantOrder = std::multimap<VirtualTime, TenantTurns*>;

  // Gives two queues equal charges while both have turns. The first may lead by `max_lead`, and saves up no
  // more than that and the other's last turn.
  class Balance {
   public:
    explicit Balance(Duration max_lead) : max_lead_(max_lead) {}

    [[nodiscard]] bool is_first_due(bool has_first, bool has_second) const {
      return has_first && (!has_second || first_lead_ <= max_lead_);
    }
    void charge_turn(bool is_first, Duration charge) {
      first_lead_ = is_first ? std::min(first_lead_, max_lead_) + charge
                             : std::max(first_lead_, Duration::zero()) - charge;
    }

   private:
    Duration max_lead_;
    Duration first_lead_{};
  };

  struct TenantTurns {
    [[nodiscard]] bool is_regular_due() const {
      return balance.is_first_due(!regular.empty(), !backlogged.empty());
    }
    [[nodiscard]] VirtualTime to_virtual_time(Duration duration) const {
      constexpr VirtualTime kScale = 8;  // It overflows after 36 years of turns.
      return duration.count() * kScale / weight;
    }

    std::uint32_t weight = 1;
    std::uint32_t queued_weight = 0;  // What it adds to new_weight_ or busy_weight_. 0 while it has no turn.
    VirtualTime virtual_time = 0;     // At the end of its last turn.
    VirtualTime backlog_turn_time = 0;  // Of the last one.
    std::uint64_t period_number = 0;    // Of virtual_time.
    std::optional<typename TenantOrder::iterator> position;
    Balance balance{kMaxSavedTime};
    RingQueue<Session> regular;
    RingQueue<Session> backlogged;
  };

  [[nodiscard]] static VirtualTime get_due_time(const TenantTurns& tenant) {
    return tenant.virtual_time - (tenant.is_regular_due() ? 2 * tenant.backlog_turn_time : 0);
  }
  [[nodiscard]] VirtualTime get_min_time(const TenantTurns& tenant) const {
    return virtual_time_ - tenant.to_virtual_time(kMaxSavedTime);
  }
  [[nodiscard]] bool has_full_savings(const TenantTurns& tenant) const {
    return tenant.period_number != period_number_ || tenant.virtual_time <= get_min_time(tenant);
  }

  [[nodiscard]] TenantTurns& find_or_add_tenant(const Tenant* key) {
    constexpr std::size_t kMinSweptCount = 64;
    if (tenants_.size() > 2 * swept_count_ + kMinSweptCount) {
      std::erase_if(tenants_, [this](const auto& entry) {
        return entry.second.queued_weight == 0 && has_full_savings(entry.second);
      });
      swept_count_ = tenants_.size();
    }
    return tenants_[key];
  }

  // The turns of new tenants wait for no virtual time, so such a tenant must not come to owe any.
  [[nodiscard]] TenantTurns& take_new_tenant() {
    TenantTurns& tenant = *new_tenants_.pop_front();
    tenant.virtual_time =
        has_full_savings(tenant) ? get_min_time(tenant) : std::min(tenant.virtual_time, virtual_time_);
    tenant.balance = Balance(kMaxSavedTime);
    tenant.period_number = period_number_;
    return tenant;
  }

  [[nodiscard]] TenantTurns& take_busy_tenant() {
    const auto [due_time, tenant] = *busy_tenants_.begin();
    busy_tenants_.erase(busy_tenants_.begin());
    tenant->position.reset();
    virtual_time_ = std::max(virtual_time_, due_time);
    return *tenant;
  }

  // Those with a queued or a running turn, those without full savings, and others until the next sweep.
  std::unordered_map<const Tenant*, TenantTurns> tenants_;
  std::size_t swept_count_ = 0;  // The size after the last one.
  RingQueue<TenantTurns*> new_tenants_;
  TenantOrder busy_tenants_;  // By get_due_time.
  Duration::rep new_weight_ = 0;
  Duration::rep busy_weight_ = 0;
  VirtualTime virtual_time_ = 0;     // The highest due time of a turn so far.
  std::uint64_t period_number_ = 1;  // A period ends when no tenant is busy, and all savings are then full.
  Balance balance_{Duration::zero()};
  std::size_t backlog_count_ = 0;
};

}  // namespace seqlink::flow
