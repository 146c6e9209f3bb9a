// The calls of one session that wait for a reply. Not thread-safe.
//
// A callback leaves the table exactly once. No function destroys one, because its destructor is application
// code and the owner holds a lock.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "seqlink/messenger.h"
#include "session/call_tag.h"

namespace seqlink::detail {

using session::CallId;

class CallTable {
 public:
  [[nodiscard]] CallId allocate_id() { return last_id_ = last_id_.get_next(); }

  void add_call(CallId id, TimePoint deadline, CallCallback callback) {
    calls_.emplace_hint(calls_.end(), id, Call{deadline, std::move(callback)});
    deadlines_.emplace_hint(deadlines_.end(), deadline, id);
  }

  // Returns an empty function if the call has already ended.
  [[nodiscard]] CallCallback take_callback(CallId id) {
    auto node = calls_.extract(id);
    if (!node) return nullptr;
    deadlines_.erase({node.mapped().deadline, id});
    return std::move(node.mapped().callback);
  }

  // Returns the callbacks whose deadline is at most `now`, in deadline order.
  [[nodiscard]] std::vector<CallCallback> take_expired_callbacks(TimePoint now) {
    std::vector<CallCallback> callbacks;
    while (!deadlines_.empty() && get_next_deadline() <= now)
      callbacks.push_back(take_callback(deadlines_.begin()->second));
    return callbacks;
  }

  [[nodiscard]] TimePoint get_next_deadline() const {
    return deadlines_.empty() ? TimePoint::max() : deadlines_.begin()->first;
  }

 private:
  struct Call {
    TimePoint deadline;
    CallCallback callback;
  };

  std::map<CallId, Call> calls_;
  std::set<std::pair<TimePoint, CallId>> deadlines_;
  CallId last_id_;
};

}  // namespace seqlink::detail
