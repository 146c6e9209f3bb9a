#include "flow/request_scheduler.h"

#include <algorithm>
#include <bit>

namespace seqlink::flow {

// Both terms are upper bounds. The first includes the requests that have ended in their handlers, and the
// second those that a worker has passed over.
std::uint64_t RequestScheduler::Counters::count_requests() const {
  const std::uint64_t released = released_ticket;  // First, so that it cannot exceed last_ticket.
  return std::min(last_ticket - released, held_count.load());
}

std::uint64_t RequestScheduler::Counters::issue_ticket() {
  ++held_count;
  return ++last_ticket;
}

std::uint64_t RequestScheduler::Counters::issue_ticket(TenantQueues::Queue& queue) {
  const std::uint64_t ticket = issue_ticket();
  queue.last_ticket.store(ticket, std::memory_order_relaxed);
  return ticket;
}

// No wakeup is lost: a release changes the counters and then reads waiting_channels_, and a new waiter does
// the opposite. All of these accesses are sequentially consistent.
bool RequestScheduler::record_worker_release(Channel channel, std::uint64_t ticket) {
  Counters& counters = counters_[channel];
  if (!counters.has_worker) counters.has_worker = true;
  if (ticket != 0) {
    std::uint64_t released = counters.released_ticket;
    while (released < ticket && !counters.released_ticket.compare_exchange_weak(released, ticket)) {
    }
    --counters.held_count;
  }
  count_other_release(waiting_channels_ & ~(1U << channel));
  return has_waiter(channel) || counters.has_sample ||
         counters.count_requests() > 2 * ConcurrencyLimit::kMinLimit;
}

void RequestScheduler::count_other_release(unsigned channels) {
  for (; channels != 0; channels &= channels - 1)
    counters_[std::countr_zero(channels)].other_release_count.fetch_add(1, std::memory_order_relaxed);
}

void RequestScheduler::update_limit(Channel channel, TimePoint now) {
  const Counters& counters = counters_[channel];
  const MutexLock lock(mutex_);
  queues_[channel].limit.record_release(
      {counters.last_ticket, counters.released_ticket, counters.count_requests(), has_waiter(channel),
       counters.other_release_count},
      now);
  serve_waiters(channel);
}

void RequestScheduler::return_ticket(Channel channel) {
  --counters_[channel].held_count;
  if (!has_waiter(channel)) return;
  const MutexLock lock(mutex_);
  serve_waiters(channel);
}

void RequestScheduler::serve_first_waiter(Channel channel, const Client* caller) {
  ChannelQueue& queue = queues_[channel];
  auto node = queue.tenants.extract(queue.tenants.begin());
  TenantQueues::Queue& tenant_queue = node.mapped()->queues[channel];
  Client& client = *tenant_queue.clients.front();
  tenant_queue.clients.pop_front();
  queue.virtual_time = std::max(queue.virtual_time, node.key());
  tenant_queue.virtual_time = node.key() += client.turn_durations_[channel];
  if (!tenant_queue.clients.empty()) tenant_queue.position = queue.tenants.insert(std::move(node));
  client.granted_tickets_[channel] = counters_[channel].issue_ticket(tenant_queue);
  client.queued_channels_ &= ~(1U << channel);
  if (&client != caller) client.handler_.schedule_wakeup();
}

void RequestScheduler::serve_waiters(Channel channel, const Client* caller) {
  ChannelQueue& queue = queues_[channel];
  Counters& counters = counters_[channel];
  const std::uint64_t limit = queue.limit.get_limit();
  counters.limit = limit;
  counters.has_sample = queue.limit.has_sample();
  while (!queue.tenants.empty()) {
    const bool has_missed_turn = queue.tenants.begin()->first < queue.virtual_time;
    if (counters.count_requests() >= (has_missed_turn ? 2 * limit : limit)) break;
    serve_first_waiter(channel, caller);
  }
  if (queue.tenants.empty() && has_waiter(channel)) waiting_channels_ &= ~(1U << channel);
}

RequestScheduler::Client::Client(RequestScheduler& scheduler, const Tenant& tenant, WakeupHandler& handler)
    : scheduler_(scheduler), handler_(handler) {
  const MutexLock lock(scheduler_.mutex_);
  tenant_ = scheduler_.tenants_.try_emplace(&tenant).first;
  ++tenant_->second.client_count;
  ++scheduler_.client_count_;
}

RequestScheduler::Client::~Client() {
  const MutexLock lock(scheduler_.mutex_);
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    if (granted_tickets_[channel] != 0) {
      --scheduler_.counters_[channel].held_count;
    } else if ((queued_channels_ >> channel & 1U) != 0) {
      TenantQueues::Queue& queue = tenant_->second.queues[channel];
      queue.clients.erase(positions_[channel]);
      if (queue.clients.empty()) scheduler_.queues_[channel].tenants.erase(queue.position);
    } else {
      continue;
    }
    scheduler_.serve_waiters(channel);
  }
  --scheduler_.client_count_;
  if (--tenant_->second.client_count == 0) scheduler_.tenants_.erase(tenant_);
}

bool RequestScheduler::Client::try_acquire_turn(Channel channel, std::size_t request_bytes) {
  if ((queued_channels_ >> channel & 1U) != 0) return false;
  if (granted_tickets_[channel] != 0 || !scheduler_.is_scheduled(channel) || scheduler_.has_room(channel))
    return true;
  const MutexLock lock(scheduler_.mutex_);
  ChannelQueue& queue = scheduler_.queues_[channel];
  TenantQueues::Queue& tenant_queue = tenant_->second.queues[channel];
  const std::uint64_t duration = tenant_->first->get_turn_duration(request_bytes);
  if (tenant_queue.clients.empty()) {
    if (scheduler_.counters_[channel].is_idle(tenant_queue)) {
      take_idle_turn(channel, duration);
      return true;
    }
    // A session is not queued between a grant and its dispatch. A tenant with few keeps the turns that it has
    // missed then.
    constexpr std::uint64_t kMaxLag = 64 * kVirtualTimePerTurn;
    const std::uint64_t min_time = queue.virtual_time - std::min(queue.virtual_time, kMaxLag);
    tenant_queue.position =
        queue.tenants.emplace(std::max(tenant_queue.virtual_time, min_time), &tenant_->second);
  }
  turn_durations_[channel] = static_cast<std::uint32_t>(duration);
  positions_[channel] = tenant_queue.clients.insert(tenant_queue.clients.end(), this);
  queued_channels_ |= 1U << channel;
  scheduler_.waiting_channels_ |= 1U << channel;
  scheduler_.serve_waiters(channel, this);
  return granted_tickets_[channel] != 0;
}

// Many such tenants can keep the count above the limit, so each lets one waiter pass that is not ahead of it.
void RequestScheduler::Client::take_idle_turn(Channel channel, std::uint64_t duration) {
  ChannelQueue& queue = scheduler_.queues_[channel];
  TenantQueues::Queue& tenant_queue = tenant_->second.queues[channel];
  granted_tickets_[channel] = scheduler_.counters_[channel].issue_ticket(tenant_queue);
  if (!queue.tenants.empty() && queue.tenants.begin()->first <= tenant_queue.virtual_time)
    scheduler_.serve_first_waiter(channel, this);
  tenant_queue.virtual_time = queue.virtual_time + duration;  // It has saved nothing up, and owes nothing.
  scheduler_.serve_waiters(channel, this);
}

std::uint64_t RequestScheduler::Client::take_ticket(Channel channel) {
  if (granted_tickets_[channel] != 0) return granted_tickets_[channel].exchange(0);
  return scheduler_.is_scheduled(channel)
             ? scheduler_.counters_[channel].issue_ticket(tenant_->second.queues[channel])
             : 0;
}

void RequestScheduler::Client::handle_tick(TimePoint now) {
  if (!is_waiting()) return;
  const MutexLock lock(scheduler_.mutex_);
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    if ((queued_channels_ >> channel & 1U) == 0) continue;
    scheduler_.queues_[channel].limit.handle_tick(now);
    scheduler_.serve_waiters(channel);
  }
}

}  // namespace seqlink::flow
