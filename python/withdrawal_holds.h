// The holds of withdrawn calls. Each stops the later messages of its channel until the program has received
// the CallResult, and the thread or task that received it continues. Safe from any thread.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "seqlink/messenger.h"

namespace seqlink::python {

// Identifies one call of receive. The caller keeps it until its next call, or until it ends.
using ReceiveTicket = std::shared_ptr<const void>;
// By call_id: the results that a thread or task has read. Tasks that never receive share their parent's
// ticket.
using ReadMarks = std::map<std::uint64_t, std::shared_ptr<const void>>;

class WithdrawalHolds {
 public:
  void add_hold(std::uint64_t call_id, const Session& session, Channel channel,
                std::shared_ptr<const void> hold);
  // The call with `ticket` returns the result of `call_id`.
  void assign_hold(std::uint64_t call_id, const ReceiveTicket& ticket);
  // Undoes assign_hold.
  void unassign_hold(std::uint64_t call_id);
  [[nodiscard]] bool is_hold_assigned(std::uint64_t call_id);

  // Makes `ticket` that of the latest call of receive.
  void record_receive(const ReceiveTicket& ticket);
  // Ends the holds that are assigned to `ticket`, or to one that nobody keeps.
  void release_holds(const ReceiveTicket& ticket);
  // The same for a caller that is about to wait on `session` (by default, on any), and is not receiving. It
  // keeps the holds of detached results that are unread, because the caller may not have them yet, and
  // those that an ended job has returned to another reader.
  void release_read_holds(const ReceiveTicket& ticket, const Session* session,
                          const ReadMarks& read_marks = {});
  // The result of `call_id` goes to another task than the caller's, which gets it from there.
  void mark_detached(std::uint64_t call_id);
  void mark_read(std::uint64_t call_id, const ReceiveTicket& reader_ticket,
                 const std::shared_ptr<const void>& mark);
  // The task or job that received the result has ended. If it returned nothing, it has handled the result.
  void end_owner(std::uint64_t call_id, const ReceiveTicket& ticket, bool has_handled_result);

  // The sessions that a hold stops on `channel` (by default, any), and that would not continue while the
  // owner of `ticket` waits: it is itself the receiver, or the program has left the hold for 5 s.
  [[nodiscard]] std::vector<Session> list_blocked_sessions(const ReceiveTicket& ticket,
                                                           std::optional<Channel> channel);

 private:
  struct Entry {
    Session session;
    Channel channel = 0;
    std::shared_ptr<const void> hold;
    TimePoint change_time;  // When it was added or assigned.
    std::weak_ptr<const void> ticket;
    std::weak_ptr<const void> reader_ticket;  // Of the thread or task that read the result last.
    std::weak_ptr<const void> read_mark;      // Lives as long as that reader.
    bool is_detached = false;
    bool is_read = false;
  };
  using Entries = std::map<std::uint64_t, Entry>;  // By call_id.

  void update_assigned_entry(std::uint64_t call_id, const auto& update);
  void release_holds_if(const ReceiveTicket& ticket, const auto& predicate);

  std::mutex mutex_;  // Guards every member below.
  Entries queued_entries_;
  Entries assigned_entries_;
  std::weak_ptr<const void> latest_ticket_;
  TimePoint last_assignment_time_;
};

}  // namespace seqlink::python
