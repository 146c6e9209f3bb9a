// Orders the turns of clients' sessions on one dispatch thread, so that tenants share the time of its
// handlers by weight, whatever their session counts. See docs/internals/sessions.md#tenants. Not thread-safe.
//
// A tenant is *new* from the turn that finds none of its others queued until the end of that turn. If it then
// has further ones, it is *busy*. New tenants are served in FIFO order, and busy ones by start-time fair
// queuing. The new ones go first, but only for their weight's part of the time, or half if that is more. So a
// light tenant waits for about one turn, and many of them cannot starve a busy one.
//
// Within a tenant, the sessions with a backlog and the others each get half of the time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <queue>
#include <unordered_map>
#include <utility>
#include <vector>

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

  struct Turn {
    Session session;
    bool is_backlog = false;  // The session's events have outlasted an earlier turn.
  };

  [[nodiscard]] bool is_empty() const { return tenants_.empty(); }
  [[nodiscard]] bool has_backlog() const { return backlog_count_ > 0; }

  void push_turn(TenantShare share, Turn turn) {
    const auto [entry, is_new] = tenants_.try_emplace(share.tenant);
    TenantTurns& tenant = entry->second;
    (turn.is_backlog ? tenant.backlogged : tenant.regular).push_back(std::move(turn.session));
    backlog_count_ += turn.is_backlog ? 1 : 0;
    tenant.share = share;
    if (!is_new) return;
    new_weight_ += tenant.queued_weight = share.weight;
    new_tenants_.push_back(&tenant);
  }

  // Calls run_turn(Turn), which returns the turn's duration, and may call push_turn.
  // Precondition: !is_empty().
  template <typename RunTurn>
  void run_next_turn(RunTurn run_turn) {
    const bool is_new = balance_.is_first_due(!new_tenants_.empty(), !busy_tenants_.empty());
    TenantTurns& tenant = is_new ? *new_tenants_.pop_front() : take_busy_tenant();
    const bool is_regular = tenant.balance.is_first_due(!tenant.regular.empty(), !tenant.backlogged.empty());
    backlog_count_ -= is_regular ? 0 : 1;
    const Duration duration =
        std::clamp(run_turn(Turn{(is_regular ? tenant.regular : tenant.backlogged).pop_front(), !is_regular}),
                   Duration(1), kMaxChargedTime);
    tenant.balance.charge_turn(is_regular, duration);
    balance_.charge_turn(is_new,
                         is_new ? duration * busy_weight_ / std::max(new_weight_, busy_weight_) : duration);
    (is_new ? new_weight_ : busy_weight_) -= tenant.queued_weight;
    if (tenant.regular.empty() && tenant.backlogged.empty()) {
      tenants_.erase(tenants_.find(tenant.share.tenant));
      return;
    }
    busy_weight_ += tenant.queued_weight = tenant.share.weight;
    busy_tenants_.push({virtual_time_ + duration.count() * kVirtualTimeScale / tenant.share.weight, &tenant});
  }

 private:
  static constexpr Duration::rep kVirtualTimeScale = 8;  // It overflows after 36 years of turns.

  // Gives two queues equal charges while both have turns. Neither saves up more than the other's last turn.
  class Balance {
   public:
    [[nodiscard]] bool is_first_due(bool has_first, bool has_second) const {
      return has_first && (!has_second || first_lead_ <= Duration::zero());
    }
    void charge_turn(bool is_first, Duration charge) {
      first_lead_ = is_first ? std::min(first_lead_, Duration::zero()) + charge
                             : std::max(first_lead_, Duration::zero()) - charge;
    }

   private:
    Duration first_lead_{};
  };

  struct TenantTurns {
    TenantShare share;
    std::uint32_t queued_weight = 0;  // What it adds to new_weight_ or busy_weight_.
    Balance balance;
    RingQueue<Session> regular;
    RingQueue<Session> backlogged;
  };

  struct BusyTenant {
    Duration::rep virtual_time = 0;  // Of its next turn.
    TenantTurns* turns = nullptr;

    bool operator>(const BusyTenant& other) const { return virtual_time > other.virtual_time; }
  };

  [[nodiscard]] TenantTurns& take_busy_tenant() {
    const BusyTenant tenant = busy_tenants_.top();
    busy_tenants_.pop();
    virtual_time_ = tenant.virtual_time;
    return *tenant.turns;
  }

  std::unordered_map<const Tenant*, TenantTurns> tenants_;  // Those with a queued or a running turn.
  RingQueue<TenantTurns*> new_tenants_;
  std::priority_queue<BusyTenant, std::vector<BusyTenant>, std::greater<>> busy_tenants_;
  Duration::rep new_weight_ = 0;
  Duration::rep busy_weight_ = 0;
  Duration::rep virtual_time_ = 0;
  Balance balance_;
  std::size_t backlog_count_ = 0;
};

}  // namespace seqlink::flow
