#include "check/recorder.h"

#include <absl/container/inlined_vector.h>
#include <absl/hash/hash.h>
#include <sys/resource.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <deque>
#include <fstream>
#include <map>
#include <set>
#include <unordered_map>

#include "check/record_file.h"
#include "common/assert.h"
#include "common/result.h"

namespace seqlink::check {

struct HandleState {
  std::array<OutboundRecord*, kChannelCount> streams{};  // Each is created by its first make_stamp.
  std::array<ReplyRunRecord*, kChannelCount> reply_runs{};
  std::array<CallStreamRecord*, kChannelCount> call_streams{};  // Each is created by its first call.
  std::uint16_t peer = 0;
  std::uint32_t handle = 0;
  // Guarded by the recorder's mutex.
  std::optional<TimePoint> pending_since;
  EventRecord* stall = nullptr;
  std::map<Channel, std::set<std::uint64_t>> withdrawn_counters;
  // The calls that the reset ended unsent, until its notice shows which of them it returns.
  std::vector<std::pair<Channel, std::uint64_t>> unsent_calls;
  std::optional<ChannelCounters> notice_end_counters;  // The first counter after those in the notice.
};

namespace {

using std::chrono::duration_cast;
using std::chrono::microseconds;
using CurrentRuns = std::array<RunRecord*, kChannelCount>;

constexpr Duration kStallThreshold = std::chrono::seconds(5);
constexpr Duration kRefusedLatency = std::chrono::seconds(60);
// The checker adds up records with equal keys, so an index may forget them. That bounds its size in a long
// run.
constexpr std::size_t kMaxIndexedRecordCount = 1024;

bool is_same_handle(const RunRecord* run, const Stamp& stamp) {
  return run != nullptr && run->process == stamp.process && run->handle == stamp.handle;
}

// ru_maxrss is not used, because it includes the parent's memory from before exec.
std::uint64_t read_peak_resident_bytes() {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("VmHWM:")) return std::stoull(line.substr(6)) << 10;
  }
  return 0;
}

std::uint64_t read_cpu_microseconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1'000'000 + usage.ru_utime.tv_usec +
         usage.ru_stime.tv_usec;
}

// Returns the counter of the message with that sequence number.
std::uint64_t get_counter(const HandleState& handle, Channel channel, std::uint64_t sequence) {
  const auto withdrawn = handle.withdrawn_counters.find(channel);
  if (withdrawn == handle.withdrawn_counters.end()) return sequence;
  std::uint64_t counter = sequence;
  for (const std::uint64_t withdrawn_counter : withdrawn->second)
    counter += withdrawn_counter <= counter ? 1 : 0;
  return counter;
}

// Includes the withdrawn calls that directly follow the last confirmed message.
std::uint64_t get_confirmed_counter(const HandleState& handle, Channel channel, std::uint64_t sequence) {
  return get_counter(handle, channel, sequence + 1) - 1;
}

// Returns the first counter after those that the notice confirms or returns. Appends the later ones that it
// does not return to `gaps`.
std::uint64_t store_channel_notice(const HandleState& handle, OutboundRecord& stream,
                                   const ResetNotice::ChannelNotice& notice,
                                   std::vector<std::uint64_t>& gaps) {
  const auto channel = static_cast<Channel>(stream.channel);
  stream.notice_confirmed = get_confirmed_counter(handle, channel, notice.last_confirmed.value);
  std::uint64_t expected_counter = stream.notice_confirmed + 1;
  for (const UnconfirmedMessage& returned : notice.unconfirmed) {
    const auto stamp = parse_stamp(returned.message.header.get_bytes());
    if (!stamp || stamp->receiver != stream.peer || stamp->handle != stream.handle ||
        stamp->channel != stream.channel || stamp->counter < expected_counter ||
        stamp->counter != get_counter(handle, channel, returned.sequence.value) ||
        stamp->payload_checksum != compute_payload_checksum(returned.message.payload.get_bytes())) {
      ++stream.invalid_returned_count;
      continue;
    }
    while (expected_counter < stamp->counter) gaps.push_back(expected_counter++);
    ++expected_counter;
    ++stream.returned_count;
    if (returned.state == DeliveryState::never_sent && stream.first_never_sent == 0) {
      stream.first_never_sent = stamp->counter;
    }
  }
  for (std::uint64_t counter = expected_counter; counter <= stream.accepted; ++counter)
    gaps.push_back(counter);
  return expected_counter;
}

// Not linear, so that no two errors cancel each other in a sum.
std::uint64_t hash_counter(std::uint64_t counter) { return absl::HashOf(counter); }

// Requires the recorder's mutex.
CallStreamRecord& count_call_result(const RecordedCall& call) {
  CallStreamRecord& stream = *load_field(call.handle->call_streams[call.stamp.channel]);
  ++stream.reported_count;
  stream.reported_digest += hash_counter(call.stamp.counter);
  return stream;
}

// The reply's own stamp decides, and not the session that the library names.
bool is_reply_to_call(const CountedReply& reply) {
  const Stamp& call = reply.call.stamp;
  const auto get_request_id = [](const Stamp& stamp) {
    return std::span(stamp.application_data).subspan(kRequestIdOffset, kRequestIdBytes);
  };
  const std::optional<Stamp> stamp = parse_stamp(reply.header);
  return stamp && stamp->sender == call.receiver && stamp->receiver == call.sender &&
         std::ranges::equal(get_request_id(*stamp), get_request_id(call));
}

}  // namespace

struct Recorder::State {
  std::unique_ptr<RecordFile> file;
  std::uint16_t daemon_index = 0;
  std::uint16_t process = 0;
  // Indexed by peer. calloc leaves the pages of unused indexes untouched.
  std::unique_ptr<CurrentRuns[], decltype(&std::free)> current_runs{
      static_cast<CurrentRuns*>(std::calloc(kMaxDaemonCount, sizeof(CurrentRuns))), &std::free};
  std::atomic<std::uint64_t> message_count = 0;
  std::atomic<std::uint64_t> payload_bytes = 0;

  std::mutex mutex;  // Guards the members below, and the ProcessRecord.
  std::unordered_map<std::uint64_t, LatencyRecord*> latency_records;
  std::map<std::tuple<std::int32_t, std::uint16_t, bool, bool, std::uint32_t>, CallGroupRecord*>
      group_records;
  std::unordered_map<std::uint32_t, std::uint32_t> handle_counts;
  std::deque<HandleState> handles;

  EventRecord& append_event(EventKind kind, TimePoint time, std::uint32_t peer = 0, std::int64_t value = 0) {
    return file->append_record(
        EventRecord{.time_us = to_unix_microseconds(time), .value = value, .peer = peer, .kind = kind});
  }

  void append_call_event(EventKind kind, const HandleState& handle, Channel channel, std::uint64_t counter) {
    SEQLINK_ASSERT(counter >> 32 == 0, "counter {}", counter);
    file->append_record(
        EventRecord{.time_us = to_unix_microseconds(Clock::now()),
                    .value = static_cast<std::int64_t>(std::uint64_t{handle.handle} << 32 | counter),
                    .peer = handle.peer,
                    .kind = kind,
                    .channel = channel});
  }

  void add_withdrawal(HandleState& handle, Channel channel, std::uint64_t counter) {
    handle.withdrawn_counters[channel].insert(counter);
    append_call_event(EventKind::withdrawal, handle, channel, counter);
  }

  // A call on a session that was already reset has a counter but no sequence number, like a withdrawn one.
  void withdraw_calls_after_notice(HandleState& handle) {
    if (!handle.notice_end_counters) return;
    for (const auto& [channel, counter] : std::exchange(handle.unsent_calls, {})) {
      if (counter >= (*handle.notice_end_counters)[channel]) add_withdrawal(handle, channel, counter);
    }
  }

  RunRecord& start_run(const Stamp& stamp, std::uint32_t payload_checksum) {
    CurrentRuns& runs = current_runs[stamp.sender];
    // Ends the runs of any other handle, so that the order of the records shows each change of handle.
    for (RunRecord*& run : runs) {
      if (!is_same_handle(run, stamp)) run = nullptr;
    }
    const std::uint32_t chain = stamp.counter == 1 ? extend_chain(0, stamp, payload_checksum) : stamp.chain;
    return *(runs[stamp.channel] = &file->append_record(RunRecord{.sender = stamp.sender,
                                                                  .process = stamp.process,
                                                                  .handle = stamp.handle,
                                                                  .first = stamp.counter,
                                                                  .last = stamp.counter,
                                                                  .chain = chain,
                                                                  .channel = stamp.channel}));
  }
};

Recorder::Recorder(std::unique_ptr<State> state) : state_(std::move(state)) {}
Recorder::~Recorder() = default;

Result<std::unique_ptr<Recorder>> Recorder::create(const std::filesystem::path& history_directory,
                                                   std::uint32_t daemon_index) {
  if (daemon_index >= kMaxDaemonCount) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("daemon_index {} is not below {}", daemon_index, kMaxDaemonCount));
  }
  auto file = RecordFile::create(history_directory, daemon_index);
  SEQLINK_RETURN_IF_ERROR(file);
  auto state = std::make_unique<State>();
  state->daemon_index = static_cast<std::uint16_t>(daemon_index);
  state->process = static_cast<std::uint16_t>((*file)->get_process_record().process);
  state->file = *std::move(file);
  return std::unique_ptr<Recorder>(new Recorder(std::move(state)));
}

HandleState* Recorder::open_handle(std::uint32_t peer_index) {
  SEQLINK_ASSERT(peer_index < kMaxDaemonCount, "peer_index {}", peer_index);
  const std::lock_guard lock(state_->mutex);
  return &state_->handles.emplace_back(HandleState{.peer = static_cast<std::uint16_t>(peer_index),
                                                   .handle = ++state_->handle_counts[peer_index]});
}

Stamp Recorder::make_stamp(HandleState* handle, Channel channel, std::uint32_t payload_checksum,
                           const ApplicationData& application_data) {
  OutboundRecord* stream = handle->streams.at(channel);
  if (stream == nullptr) [[unlikely]] {
    stream = &state_->file->append_record(
        OutboundRecord{.peer = handle->peer, .channel = channel, .handle = handle->handle});
    store_field(handle->streams[channel], stream);
  }
  Stamp stamp{.sender = state_->daemon_index,
              .receiver = handle->peer,
              .process = state_->process,
              .channel = channel,
              .counter = stream->accepted + 1,
              .handle = handle->handle,
              .payload_checksum = payload_checksum,
              .application_data = application_data};
  stamp.chain = extend_chain(stream->chain, stamp, payload_checksum);
  stamp.header_checksum = compute_header_checksum(stamp);
  return stamp;
}

void Recorder::record_accepted(HandleState* handle, const Stamp& stamp) {
  OutboundRecord& stream = *handle->streams[stamp.channel];
  stream.chain = stamp.chain;
  store_field(stream.accepted, stamp.counter);
}

void Recorder::record_withdrawal(HandleState* handle, Channel channel, std::uint64_t counter) {
  const std::lock_guard lock(state_->mutex);
  state_->add_withdrawal(*handle, channel, counter);
}

void Recorder::record_abandonment(HandleState* handle, Channel channel, std::uint64_t counter) {
  state_->append_call_event(EventKind::abandonment, *handle, channel, counter);
}

void Recorder::record_reply(HandleState* handle, const Stamp& call, const Stamp& reply) {
  ReplyRunRecord*& run = handle->reply_runs.at(reply.channel);
  if (run == nullptr || run->call_channel != call.channel || run->first_call + run->count != call.counter ||
      run->first_reply + run->count != reply.counter) {
    run = &state_->file->append_record(ReplyRunRecord{.peer = handle->peer,
                                                      .call_process = call.process,
                                                      .call_handle = call.handle,
                                                      .call_channel = call.channel,
                                                      .reply_channel = reply.channel,
                                                      .reply_handle = handle->handle,
                                                      .first_call = call.counter,
                                                      .first_reply = reply.counter});
  }
  ++run->count;
}

void Recorder::record_call_start(const RecordedCall& call) {
  if (call.handle == nullptr) return;
  record_accepted(call.handle, call.stamp);
  CallStreamRecord*& stream = call.handle->call_streams[call.stamp.channel];
  if (stream == nullptr) {
    store_field(stream, &state_->file->append_record(CallStreamRecord{.peer = call.handle->peer,
                                                                      .channel = call.stamp.channel,
                                                                      .handle = call.handle->handle}));
  }
  ++stream->started_count;
  stream->started_digest += hash_counter(call.stamp.counter);
}

void Recorder::record_other_result(const RecordedCall& call, bool is_ended_unsent) {
  if (call.handle == nullptr) return;
  const std::lock_guard lock(state_->mutex);
  count_call_result(call);
  if (!is_ended_unsent) return;
  call.handle->unsent_calls.emplace_back(static_cast<Channel>(call.stamp.channel), call.stamp.counter);
  state_->withdraw_calls_after_notice(*call.handle);
}

void Recorder::record_call_group(const FinishedCallGroup& group) {
  absl::InlinedVector<std::uint16_t, 4> repliers;
  const std::lock_guard lock(state_->mutex);
  for (const CountedReply& reply : group.replies) {
    if (reply.call.handle == nullptr) continue;
    CallStreamRecord& stream = count_call_result(reply.call);
    stream.last_counted_call = std::max(stream.last_counted_call, reply.call.stamp.counter);
    if (is_reply_to_call(reply) && std::ranges::count(repliers, stream.peer) == 0)
      repliers.push_back(stream.peer);
  }
  const CallGroupRecord key{.second = static_cast<std::int32_t>(
                                std::chrono::floor<std::chrono::seconds>(group.scheduled_time).count()),
                            .traffic_index = static_cast<std::uint16_t>(group.traffic_index),
                            .is_to_primary = group.is_to_primary,
                            .has_succeeded = group.has_succeeded,
                            .replier_count = static_cast<std::uint32_t>(repliers.size())};
  if (state_->group_records.size() >= kMaxIndexedRecordCount) state_->group_records.clear();
  CallGroupRecord*& record = state_->group_records[{key.second, key.traffic_index, group.is_to_primary,
                                                    group.has_succeeded, key.replier_count}];
  if (record == nullptr) record = &state_->file->append_record(key);
  ++record->group_count;
  record->target_count += group.target_count;
  record->hedge_count += group.hedge_count;
  record->failover_count += group.failover_count;
}

std::optional<Stamp> Recorder::record_delivery(std::uint32_t peer_index, Channel channel,
                                               std::span<const std::byte> header,
                                               std::span<const std::byte> payload) {
  State& state = *state_;
  const auto stamp = parse_stamp(header);
  if (!stamp || stamp->sender != peer_index || stamp->receiver != state.daemon_index ||
      stamp->channel != channel || peer_index >= kMaxDaemonCount || channel >= kChannelCount) [[unlikely]] {
    const std::lock_guard lock(state.mutex);
    ++state.file->get_process_record().invalid_stamp_count;
    return std::nullopt;
  }
  const std::uint32_t payload_checksum = compute_payload_checksum(payload);
  RunRecord* run = state.current_runs[peer_index][channel];
  if (is_same_handle(run, *stamp) && run->last + 1 == stamp->counter) [[likely]] {
    run->chain = extend_chain(run->chain, *stamp, payload_checksum);
    store_field(run->last, stamp->counter);
  } else {
    run = &state.start_run(*stamp, payload_checksum);
  }
  // Equality at every message is what makes the replica's chain a prefix of the primary's.
  if (run->chain != stamp->chain) [[unlikely]]
    run->has_diverged = 1;
  if ((stamp->application_data[0] & kUncountedFlag) == std::byte{0}) {
    state.message_count.fetch_add(1, std::memory_order_relaxed);
    state.payload_bytes.fetch_add(payload.size(), std::memory_order_relaxed);
  }
  if (payload_checksum == stamp->payload_checksum) [[likely]]
    return stamp;
  ++run->corrupted_count;
  return std::nullopt;
}

bool Recorder::has_unconfirmed_messages(const HandleState* handle) {
  return std::ranges::any_of(const_cast<HandleState*>(handle)->streams, [](OutboundRecord*& field) {
    OutboundRecord* stream = load_field(field);
    return stream != nullptr && load_field(stream->accepted) > load_field(stream->confirmed);
  });
}

void Recorder::record_confirmed(HandleState* handle, const ChannelCounters& confirmed, TimePoint now) {
  const std::lock_guard lock(state_->mutex);
  bool has_progress = false;
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    OutboundRecord* stream = load_field(handle->streams[channel]);
    const std::uint64_t counter = get_confirmed_counter(*handle, channel, confirmed[channel]);
    if (stream == nullptr || counter <= stream->confirmed) continue;
    store_field(stream->confirmed, counter);
    has_progress = true;
  }
  if (has_progress || !handle->pending_since) {
    handle->pending_since = has_unconfirmed_messages(handle) ? std::optional(now) : std::nullopt;
    handle->stall = nullptr;
  } else if (const Duration pending = now - *handle->pending_since; pending >= kStallThreshold) {
    if (handle->stall == nullptr) {
      handle->stall = &state_->append_event(EventKind::stall, *handle->pending_since, handle->peer);
    }
    handle->stall->value = duration_cast<microseconds>(pending).count();
  }
}

void Recorder::record_reset(HandleState* handle, const ResetNotice& notice, bool is_final_close) {
  const std::lock_guard lock(state_->mutex);
  ChannelCounters& end_counters = handle->notice_end_counters.emplace();
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    OutboundRecord* stream = load_field(handle->streams[channel]);
    if (stream == nullptr) continue;
    std::vector<std::uint64_t> gaps;
    end_counters[channel] = store_channel_notice(*handle, *stream, notice.channels[channel], gaps);
    if (handle->call_streams[channel] == nullptr && handle->reply_runs[channel] == nullptr) gaps.clear();
    for (const std::uint64_t counter : gaps)
      state_->append_call_event(EventKind::notice_gap, *handle, channel, counter);
    stream->is_final_close = is_final_close;
    store_field(stream->has_notice, 1);
  }
  state_->withdraw_calls_after_notice(*handle);
  if (!is_final_close) {
    state_->append_event(EventKind::reset, Clock::now(), handle->peer,
                         static_cast<std::int64_t>(notice.reason));
  } else if (auto& final_close_us = state_->file->get_process_record().final_close_us; final_close_us == 0) {
    final_close_us = to_unix_microseconds(Clock::now());
  }
}

void Recorder::record_connection_change(std::uint32_t peer_index, const ConnectionChange& change) {
  const std::lock_guard lock(state_->mutex);
  if (change.state != ConnectionState::disconnected) {
    const auto kind =
        change.state == ConnectionState::connected ? EventKind::connected : EventKind::replaying;
    state_->append_event(kind, change.changed_at, peer_index,
                         duration_cast<microseconds>(change.changed_at - change.established_at).count());
  } else if (change.connection_count > 0 && state_->file->get_process_record().final_close_us == 0) {
    state_->append_event(EventKind::disconnected, change.changed_at, peer_index);
  }
}

void Recorder::record_map_state(bool is_up, TimePoint now) {
  state_->append_event(is_up ? EventKind::marked_up : EventKind::marked_down, now);
}

void Recorder::record_peer_down(std::uint32_t peer_index, TimePoint now) {
  state_->append_event(EventKind::peer_down, now, peer_index);
}

void Recorder::record_peer_unresponsive(std::uint32_t peer_index, TimePoint now, bool is_first_state) {
  state_->append_event(EventKind::peer_unresponsive, now, peer_index, is_first_state ? 1 : 0);
}

void Recorder::record_peer_responsive(std::uint32_t peer_index, TimePoint now) {
  state_->append_event(EventKind::peer_responsive, now, peer_index);
}

void Recorder::record_replica_wait(std::uint32_t client_index, std::uint32_t replica_index,
                                   TimePoint start_time, TimePoint now) {
  state_->file->append_record(EventRecord{.time_us = to_unix_microseconds(start_time),
                                          .value = duration_cast<microseconds>(now - start_time).count(),
                                          .peer = client_index,
                                          .kind = EventKind::replica_wait,
                                          .channel = static_cast<std::uint16_t>(replica_index)});
}

void Recorder::record_refusals(std::uint32_t peer_index, std::uint32_t operation_count,
                               TimePoint scheduled_time) {
  state_->append_event(EventKind::refusal, scheduled_time, peer_index, operation_count);
}

void Recorder::record_backlog_end(TimePoint now) { state_->append_event(EventKind::backlog_end, now); }

void Recorder::record_operation(const FinishedOperation& operation) {
  if (operation.scheduled_time < Duration::zero()) return;
  const OperationOutcome outcome = operation.outcome;
  const Duration latency = outcome == OperationOutcome::refused ? kRefusedLatency : operation.latency;
  const auto latency_ns = static_cast<std::uint64_t>(
      std::clamp<std::int64_t>(std::chrono::nanoseconds(latency).count(), 1LL << LatencyRecord::kMinOctave,
                               1LL << LatencyRecord::kMaxOctave));
  const LatencyRecord empty_record{
      .second = static_cast<std::uint32_t>(operation.scheduled_time / std::chrono::seconds(1)),
      .traffic_index = static_cast<std::uint16_t>(operation.traffic_index),
      .is_healthy = operation.is_healthy,
      .octave = static_cast<std::uint8_t>(std::bit_width(latency_ns) - 1),
      .source = operation.source};

  const std::lock_guard lock(state_->mutex);
  if (state_->latency_records.size() >= kMaxIndexedRecordCount) state_->latency_records.clear();
  LatencyRecord*& record = state_->latency_records[empty_record.get_key()];
  if (record == nullptr) record = &state_->file->append_record(empty_record);
  record->max_ns = std::max(record->max_ns, latency_ns);
  ++record->counts[(latency_ns >> (record->octave - LatencyRecord::kBucketBits)) % record->counts.size()];
  if (outcome == OperationOutcome::refused) ++record->refused_count;
  if (outcome == OperationOutcome::reset) ++record->reset_count;
  if (operation.is_retried) ++record->retried_count;
}

void Recorder::record_sample(const MessengerMetrics& metrics, TimePoint now) {
  const std::uint64_t max_rss_bytes = read_peak_resident_bytes();
  const std::lock_guard lock(state_->mutex);
  state_->file->append_record(SampleRecord{.time_us = to_unix_microseconds(now),
                                           .message_count = state_->message_count,
                                           .payload_bytes = state_->payload_bytes,
                                           .cpu_us = read_cpu_microseconds()});
  ProcessRecord& process = state_->file->get_process_record();
  const auto raise_to = [](std::uint64_t& field, std::uint64_t value) { field = std::max(field, value); };
  raise_to(process.max_rss_bytes, max_rss_bytes);
  raise_to(process.peak_send_queue_bytes, metrics.peak_send_queue_bytes);
  raise_to(process.peak_inbox_bytes, metrics.peak_inbox_bytes);
  raise_to(process.handshakes, metrics.handshakes);
  raise_to(process.handshakes_during_handler_stall, metrics.handshakes_during_handler_stall);
  raise_to(process.would_block_count, metrics.would_block_count);
  raise_to(process.max_handshake_us, duration_cast<microseconds>(metrics.max_handshake_duration).count());
}

void Recorder::mark_clean_exit() {
  const std::lock_guard lock(state_->mutex);
  store_field(state_->file->get_process_record().has_clean_exit, 1);
}

}  // namespace seqlink::check
