#include "monitor/service/watch_streams.h"

#include "common/assert.h"
#include "monitor/service/prefix_search.h"
#include "monitor/state/transaction.h"

namespace seqlink::monitor {

using client::proto::StreamControl;
using client::proto::WatchEvents;

void WatchStreams::set_store_state(const StoreState& state, WritePosition position) {
  while (!streams_.empty()) end_stream(std::shared_ptr(streams_.begin()->second));
  applied_index_ = state.applied.index;
  version_ = state.get_version();
  first_version_ = state.first_version;
  position_ = position;
}

void WatchStreams::handle_request(const std::string& client_name, const ClientKeys& client_keys,
                                  const StreamControl& request) {
  if (request.kind() == StreamControl::OPEN) {
    remove_stream(client_name);
    streams_[client_name] = std::make_shared<Stream>(Stream{client_name, client_keys, request.stream_id()});
  }
  const auto found = streams_.find(client_name);
  if (found == streams_.end() || found->second->id != request.stream_id()) return;
  const std::shared_ptr<Stream> stream = found->second;
  if (request.kind() == StreamControl::SUBSCRIBE) add_subscription(stream, request);
  if (request.kind() == StreamControl::UNSUBSCRIBE) remove_subscription(*stream, request.prefix());
  if (request.kind() == StreamControl::ACKNOWLEDGE)
    stream->acknowledged_bytes = std::min(request.received_bytes(), stream->sent_bytes);
  if (request.kind() == StreamControl::CLOSE) remove_stream(client_name);
}

void WatchStreams::add_subscription(const std::shared_ptr<Stream>& stream, const StreamControl& request) {
  const std::string& prefix = request.prefix();
  // The limit on output_ concerns a client that repeats a subscription faster than it is answered.
  if (stream->prefixes.contains(prefix) || !may_read_prefix(*stream, prefix) ||
      output_.size() >= 4 * kMaxSubscriptionCount ||
      !quota_.try_admit_watch(stream->client_name, prefix.size()))
    return end_stream(stream);
  auto& [stored_prefix, topic] = *topics_.try_emplace(prefix, Topic{.resume_version = version_}).first;
  topic.streams[stream->client_name] = stream;
  stream->prefixes.insert(stored_prefix);
  WatchEvents events;
  events.set_subscription_id(request.subscription_id());
  events.set_resume_version(topic.resume_version);
  output_.push_back({stream, encode_events(WatchEvents::SUBSCRIBED, std::move(events))});
}

void WatchStreams::remove_subscription(Stream& stream, std::string_view prefix) {
  if (stream.prefixes.erase(prefix) == 0) return;
  quota_.release_watch(stream.client_name, prefix.size());
  const auto topic = topics_.find(prefix);
  topic->second.streams.erase(stream.client_name);
  if (!topic->second.streams.empty()) return;
  collected_.erase(prefix);
  topics_.erase(topic);
}

void WatchStreams::remove_stream(const std::string& client_name) {
  const auto removed = streams_.extract(client_name);
  if (!removed) return;
  Stream& stream = *removed.mapped();
  stream.has_ended = true;
  while (!stream.prefixes.empty()) remove_subscription(stream, *stream.prefixes.begin());
}

void WatchStreams::end_stream(const std::shared_ptr<Stream>& stream) {
  remove_stream(stream->client_name);
  WatchEvents events;
  events.set_kind(WatchEvents::END);
  events.set_stream_id(stream->id);
  environment_.send_to_client(stream->client_name,
                              client::encode_message(client::MessageType::watch_events, events));
}

bool WatchStreams::may_read_prefix(const Stream& stream, std::string_view prefix) const {
  client::proto::Request request;
  request.mutable_watch()->mutable_prefix()->assign(prefix);
  return grants_.check_keys(stream.client_keys) &&
         grants_.check_access(get_certificate_name(stream.client_name), request);
}

void WatchStreams::handle_applied_entry(const AppliedEntry& entry, WritePosition position) {
  // No watch continues into the history that a forced recovery has started.
  if (streams_.empty() || entry.state.first_version != first_version_)
    return set_store_state(entry.state, position);
  applied_index_ = entry.state.applied.index;
  version_ = entry.state.get_version();
  position_ = position;
  log_bytes_since_progress_ += entry.log_bytes;
  bool is_decoded = false;
  for (const std::string& key : entry.changed_keys) {
    const auto topics = find_prefixes(topics_, key);
    if (topics.empty()) continue;
    // The state machine has decoded the same bytes.
    if (!std::exchange(is_decoded, true))
      SEQLINK_ASSERT(decode_client_command({.data = entry.command}, command_).value_or(false));
    const std::string* value = find_written_value(command_.transaction, key);
    for (const auto& topic : topics) collect_change(collected_[topic->first], key, value);
  }
}

void WatchStreams::collect_change(CollectedChanges& changes, const std::string& key,
                                  const std::string* value) {
  if (changes.first_omitted_version) return;
  auto& entries = *changes.events.mutable_entries();
  const std::size_t size_bytes =
      sizeof(client::proto::Entry) + key.size() + (value != nullptr ? value->size() : 0);
  if (changes.byte_count + size_bytes > client::kMaxStreamedChangeBytes ||
      collected_bytes_ + size_bytes > kMaxCollectedBytes) {
    changes.first_omitted_version = version_;
    while (!entries.empty() && entries.rbegin()->version() == version_) entries.RemoveLast();
    return;
  }
  changes.byte_count += size_bytes;
  collected_bytes_ += size_bytes;
  client::proto::Entry& entry = *entries.Add();
  entry.set_key(key);
  entry.set_version(version_);
  entry.set_is_deleted(value == nullptr);
  if (value != nullptr) entry.set_value(*value);
}

Message WatchStreams::encode_events(WatchEvents::Kind kind, WatchEvents events) const {
  events.set_kind(kind);
  position_.copy_to(events);
  return client::encode_message(client::MessageType::watch_events, events, client::kReadChannel);
}

void WatchStreams::queue_collected_changes() {
  collected_bytes_ = 0;
  for (auto& [prefix, changes] : std::exchange(collected_, {})) {
    Topic& topic = topics_.find(prefix)->second;
    WatchEvents& events = changes.events;
    events.mutable_prefix()->assign(prefix);
    events.set_after_version(std::exchange(topic.resume_version, version_));
    events.set_index(changes.first_omitted_version.value_or(version_ + 1) - 1);
    events.set_resume_version(version_);
    const Message message = encode_events(WatchEvents::CHANGES, std::move(events));
    for (const auto& [name, stream] : topic.streams)
      output_.push_back({stream, message, /*needs_acknowledgement=*/true});
  }
}

// Precondition: no change is collected.
void WatchStreams::queue_progress(WatchEvents::Kind kind) {
  log_bytes_since_progress_ = 0;
  WatchEvents events;
  events.set_index(version_);
  if (kind == WatchEvents::HEARTBEAT) {
    constexpr std::size_t kReportsPerMillisecond = 4;  // From each monitor's clients, to a new leader.
    events.set_count_generation(count_generation_);
    events.set_report_window_ms(static_cast<std::uint32_t>(streams_.size() / kReportsPerMillisecond));
  }
  const Message message = encode_events(kind, std::move(events));
  for (const auto& [name, stream] : streams_) {
    if (!stream->prefixes.empty()) output_.push_back({stream, message});
  }
}

void WatchStreams::handle_leader_change() {
  heartbeat_.reset();
  next_heartbeat_time_ = {};
  ++count_generation_;
}

void WatchStreams::handle_confirmed_reads(const consensus::ConfirmedReads& confirmed) {
  if (heartbeat_ && !heartbeat_->read_index && heartbeat_->read_id <= confirmed.last_id)
    heartbeat_->read_index = confirmed.index;
}

// A heartbeat follows a read index, so a monitor that is cut off or lags sends none, and its clients leave.
bool WatchStreams::poll_heartbeat() {
  if (!heartbeat_ && environment_.get_time() >= next_heartbeat_time_) {
    if (const Result<consensus::ReadId> id = read_indexes_.request_read()) heartbeat_ = {.read_id = *id};
  }
  if (!heartbeat_ || !heartbeat_->read_index || *heartbeat_->read_index > applied_index_) return false;
  heartbeat_.reset();
  next_heartbeat_time_ = environment_.get_time() + client::kStreamHeartbeatInterval;
  return true;
}

void WatchStreams::send_messages() {
  if (is_continuation_scheduled_ || (streams_.empty() && output_.empty())) return;
  if (output_.empty()) {
    queue_collected_changes();
    if (poll_heartbeat()) queue_progress(WatchEvents::HEARTBEAT);
    if (log_bytes_since_progress_ > progress_bytes_) queue_progress(WatchEvents::PROGRESS);
  }
  for (std::size_t count = 0, byte_count = 0;
       !output_.empty() && count < kMaxBatchMessageCount && byte_count < kMaxBatchBytes; ++count) {
    byte_count += output_.front().message.payload.size();
    send_next_output();
  }
  if (output_.empty() && collected_.empty()) return;
  // The node handles its other inputs, and the end of the empty task then causes the next call.
  is_continuation_scheduled_ = true;
  environment_.run_in_background(kReadLanes.back(), [] {}, [this] { is_continuation_scheduled_ = false; });
}

void WatchStreams::send_next_output() {
  auto [stream, message, needs_acknowledgement] = std::move(output_.front());
  output_.pop_front();
  if (stream->has_ended) return;
  // The applied policy is at least as recent as the message.
  const bool has_access =
      std::exchange(stream->checked_policy_number, policy_number_) == policy_number_ ||
      std::ranges::all_of(stream->prefixes,
                          std::bind_front(&WatchStreams::may_read_prefix, this, std::cref(*stream)));
  if (needs_acknowledgement) stream->sent_bytes += message.payload.size();
  if (!has_access || stream->sent_bytes - stream->acknowledged_bytes > client::kStreamWindowBytes ||
      !environment_.try_send_to_client(stream->client_name, std::move(message)))
    end_stream(stream);
}

std::vector<std::string> WatchStreams::flush_streams() {
  queue_collected_changes();
  queue_progress(WatchEvents::PROGRESS);
  while (!output_.empty()) send_next_output();
  std::vector<std::string> client_names;
  client_names.reserve(streams_.size());
  for (const auto& [name, stream] : streams_) client_names.push_back(name);
  return client_names;
}

}  // namespace seqlink::monitor
