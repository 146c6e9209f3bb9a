#include "unreported_sends.h"

#include <algorithm>

namespace seqlink::python {

void UnreportedSends::record_send(const Session& session, Channel channel, SequenceNumber sequence) {
  const std::lock_guard lock(mutex_);
  Record& record = records_[session.get_id()];
  record.last_sequences[channel] = std::max(record.last_sequences[channel], sequence);
  ++record.send_count;
}

std::uint64_t UnreportedSends::get_send_count(const Session& session) {
  const std::lock_guard lock(mutex_);
  const auto entry = records_.find(session.get_id());
  return entry != records_.end() ? entry->second.send_count : 0;
}

void UnreportedSends::record_outcome(const Session& session, std::uint64_t send_count) {
  const std::lock_guard lock(mutex_);
  const auto entry = records_.find(session.get_id());
  if (entry != records_.end() && entry->second.send_count == send_count) entry->second.last_sequences = {};
}

void UnreportedSends::record_reset_error(const Session& session) {
  const std::lock_guard lock(mutex_);
  records_.erase(session.get_id());
}

void UnreportedSends::erase_session(const Session& session) {
  const std::lock_guard lock(mutex_);
  records_.erase(session.get_id());
}

bool UnreportedSends::may_have_unconfirmed(const Session& session) {
  std::unique_lock lock(mutex_);
  const auto entry = records_.find(session.get_id());
  if (entry == records_.end()) return false;
  const Record record = entry->second;
  lock.unlock();
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    if (session.get_confirmed_sequence(channel) < record.last_sequences[channel]) return true;
  }
  return false;
}

}  // namespace seqlink::python
