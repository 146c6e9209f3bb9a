// The calls of one session that wait for a reply. Guarded like its Peer.
//
// A callback leaves the table exactly once. No function destroys one, because its destructor is application
// code and the owner holds a lock.
#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "flow/message_source.h"
#include "seqlink/messenger.h"
#include "session/call_tag.h"

namespace seqlink::session {

class CallTable {
 public:
  [[nodiscard]] CallId allocate_id() { return last_id_ = last_id_.get_next(); }

  // Moves from `callback`.
  void add_call(CallId id, TimePoint deadline, CallCallback& callback) {
    if (!spare_call_) spare_call_ = calls_.extract(calls_.emplace_hint(calls_.end(), id, Call()));
    if (!spare_deadline_) spare_deadline_ = deadlines_.extract(deadlines_.emplace(deadline, id).first);
    spare_call_.key() = id;
    spare_call_.mapped().deadline = deadline;
    spare_call_.mapped().callback = std::move(callback);
    spare_deadline_.value() = {deadline, id};
    calls_.insert(calls_.end(), std::move(spare_call_));
    deadlines_.insert(deadlines_.end(), std::move(spare_deadline_));
  }

  // The call is on `channel`, and `source` waits for its result. Has no effect if the call has ended.
  void set_source(CallId id, Channel channel, const std::weak_ptr<const flow::MessageSource>& source) {
    const auto entry = calls_.find(id);
    if (entry == calls_.end()) return;
    entry->second.channel = channel;
    entry->second.source = source;
    source_inboxes_.add_source(source);
    source_channels_.set(channel);
  }

  // These two can also count the sources of calls that have ended.
  [[nodiscard]] bool has_sources() const { return source_channels_.any(); }
  [[nodiscard]] bool is_source_under_pressure(Channel channel) const {
    return source_channels_[channel] && source_inboxes_.is_under_pressure();
  }

  // Returns the calls on `channel` whose sources block an inbox. The caller ends them.
  [[nodiscard]] std::vector<CallId> take_blocking_calls(Channel channel) {
    std::vector<CallId> ids;
    if (!source_channels_[channel] || !source_inboxes_.is_blocked()) return ids;
    source_channels_.reset(channel);
    for (const auto& [id, call] : calls_) {
      if (call.channel != channel || call.source.expired()) continue;
      if (flow::is_blocking_inbox(call.source)) {
        ids.push_back(id);
      } else {
        source_channels_.set(channel);
      }
    }
    return ids;
  }

  [[nodiscard]] std::size_t get_call_count() const { return calls_.size(); }
  [[nodiscard]] bool has_call(CallId id) const { return calls_.contains(id); }

  // The maximum if the call has ended.
  [[nodiscard]] TimePoint get_deadline(CallId id) const {
    const auto entry = calls_.find(id);
    return entry != calls_.end() ? entry->second.deadline : TimePoint::max();
  }

  // Removes the call. Returns an empty function if it has already ended.
  [[nodiscard]] CallCallback take_callback(CallId id) {
    auto node = calls_.extract(id);
    if (!node) return nullptr;
    spare_deadline_ = deadlines_.extract({node.mapped().deadline, id});
    spare_call_ = std::move(node);
    spare_call_.mapped().source.reset();
    if (calls_.empty()) source_channels_.reset();
    return std::exchange(spare_call_.mapped().callback, nullptr);
  }

  // Removes the earliest deadline, if it is at most `now`. Its call stays in the table.
  [[nodiscard]] std::optional<CallId> take_expired_call(TimePoint now) {
    if (deadlines_.empty() || get_next_deadline() > now) return std::nullopt;
    return deadlines_.extract(deadlines_.begin()).value().second;
  }

  [[nodiscard]] std::optional<CallId> get_oldest_call() const {
    return calls_.empty() ? std::nullopt : std::optional(calls_.begin()->first);
  }

  [[nodiscard]] TimePoint get_next_deadline() const {
    return deadlines_.empty() ? TimePoint::max() : deadlines_.begin()->first;
  }

 private:
  struct Call {
    TimePoint deadline;
    CallCallback callback;
    Channel channel = 0;  // Set with the source.
    std::weak_ptr<const flow::MessageSource> source;
  };

  std::map<CallId, Call> calls_;
  std::set<std::pair<TimePoint, CallId>> deadlines_;
  // The nodes of the last call that ended, so that the next one allocates nothing.
  decltype(calls_)::node_type spare_call_;
  decltype(deadlines_)::node_type spare_deadline_;
  CallId last_id_;
  flow::SourceInboxes source_inboxes_;
  std::bitset<kChannelCount> source_channels_;
};

}  // namespace seqlink::session
