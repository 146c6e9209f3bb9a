#include "withdrawal_holds.h"

#include <algorithm>
#include <ranges>

namespace seqlink::python {
namespace {

// Another receiver that is waiting takes a queued result within this time.
constexpr Duration kReceiverWakeupTime = std::chrono::milliseconds(50);
// The receiver may be waiting for the sending thread, which no ticket shows.
constexpr Duration kMaxForeignHoldWait = std::chrono::seconds(5);

}  // namespace

void WithdrawalHolds::add_hold(std::uint64_t call_id, const Session& session, Channel channel,
                               std::shared_ptr<const void> hold) {
  const std::lock_guard lock(mutex_);
  queued_entries_.emplace(call_id, Entry{session, channel, std::move(hold), Clock::now()});
}

void WithdrawalHolds::assign_hold(std::uint64_t call_id, const ReceiveTicket& ticket) {
  const std::lock_guard lock(mutex_);
  auto node = queued_entries_.extract(call_id);
  if (!node) return;
  node.mapped().ticket = ticket;
  node.mapped().change_time = last_assignment_time_ = Clock::now();
  assigned_entries_.insert(std::move(node));
}

void WithdrawalHolds::unassign_hold(std::uint64_t call_id) {
  const std::lock_guard lock(mutex_);
  queued_entries_.insert(assigned_entries_.extract(call_id));
}

bool WithdrawalHolds::is_hold_assigned(std::uint64_t call_id) {
  const std::lock_guard lock(mutex_);
  return assigned_entries_.contains(call_id);
}

void WithdrawalHolds::record_receive(const ReceiveTicket& ticket) {
  const std::lock_guard lock(mutex_);
  latest_ticket_ = ticket;
}

void WithdrawalHolds::release_holds_if(const ReceiveTicket& ticket, const auto& predicate) {
  Entries released_entries;  // Destroyed after the lock.
  const std::lock_guard lock(mutex_);
  for (auto next = assigned_entries_.begin(); next != assigned_entries_.end();) {
    const auto entry = next++;
    const ReceiveTicket owner = entry->second.ticket.lock();
    if ((!owner || owner == ticket) && predicate(entry->second))
      released_entries.insert(assigned_entries_.extract(entry));
  }
}

void WithdrawalHolds::release_holds(const ReceiveTicket& ticket) {
  release_holds_if(ticket, [](const Entry&) { return true; });
}

void WithdrawalHolds::release_read_holds(const ReceiveTicket& ticket, const Session* session,
                                         const ReadMarks& read_marks) {
  release_holds_if(ticket, [&](const Entry& entry) {
    const auto mark = entry.read_mark.lock();
    if (mark && entry.ticket.expired() && std::ranges::count(read_marks | std::views::values, mark) == 0)
      return false;
    return (entry.is_read || !entry.is_detached) && (session == nullptr || entry.session == *session);
  });
}

void WithdrawalHolds::update_assigned_entry(std::uint64_t call_id, const auto& update) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = assigned_entries_.find(call_id); entry != assigned_entries_.end())
    update(entry->second);
}

void WithdrawalHolds::mark_detached(std::uint64_t call_id) {
  update_assigned_entry(call_id, [](Entry& entry) { entry.is_detached = true; });
}

void WithdrawalHolds::mark_read(std::uint64_t call_id, const ReceiveTicket& reader_ticket,
                                const std::shared_ptr<const void>& mark) {
  update_assigned_entry(call_id, [&](Entry& entry) {
    entry.is_read = true;
    entry.reader_ticket = reader_ticket;
    entry.read_mark = mark;
  });
}

void WithdrawalHolds::end_owner(std::uint64_t call_id, const ReceiveTicket& ticket, bool has_handled_result) {
  Entries::node_type released_entry;  // Destroyed after the lock.
  update_assigned_entry(call_id, [&](Entry& entry) {
    if (entry.ticket.lock() != ticket) return;  // The result was restored, and went to another caller.
    entry.ticket.reset();
    if (ticket && entry.reader_ticket.lock() == ticket) entry.read_mark.reset();
    entry.is_detached = true;
    if (has_handled_result) released_entry = assigned_entries_.extract(call_id);
  });
}

std::vector<Session> WithdrawalHolds::list_blocked_sessions(const ReceiveTicket& ticket,
                                                            std::optional<Channel> channel) {
  std::vector<Session> sessions;
  const auto add_if_blocked = [&](const Entry& entry, TimePoint start_time, const ReceiveTicket& receiver) {
    const Duration max_wait = ticket && ticket == receiver ? kReceiverWakeupTime : kMaxForeignHoldWait;
    if (entry.channel == channel.value_or(entry.channel) && Clock::now() - start_time >= max_wait &&
        std::ranges::find(sessions, entry.session) == sessions.end()) {
      sessions.push_back(entry.session);
    }
  };
  const std::lock_guard lock(mutex_);
  for (const Entry& entry : queued_entries_ | std::views::values)
    add_if_blocked(entry, std::max(entry.change_time, last_assignment_time_), latest_ticket_.lock());
  for (const Entry& entry : assigned_entries_ | std::views::values)
    add_if_blocked(entry, entry.change_time, entry.ticket.lock());
  return sessions;
}

}  // namespace seqlink::python
