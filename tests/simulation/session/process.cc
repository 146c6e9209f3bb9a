#include "simulation/session/process.h"

#include <fmt/ranges.h>

#include "common/connect_schedule.h"

namespace seqlink::session::simulation {
namespace {

template <typename Field>
std::string format_field(const Field& field) {
  if constexpr (requires { field.value; }) {
    return std::to_string(field.value);
  } else if constexpr (std::is_same_v<Field, wire::Bytes>) {
    return fmt::format("{}B", field.size());
  } else if constexpr (std::is_same_v<Field, Identity>) {
    return fmt::format("{}/{:x}", field.incarnation.value, field.nonce % 0x1000);
  } else if constexpr (std::is_enum_v<Field>) {
    return std::to_string(static_cast<int>(field));
  } else if constexpr (std::is_same_v<Field, decltype(wire::Resume::channels)>) {
    std::string text;
    for (const auto& [received, delivered, partial_bytes, credit_bytes] : field)
      text += fmt::format("[{} {} {} {}]", received.value, delivered.value, partial_bytes, credit_bytes);
    return text;
  } else {
    return fmt::format("{}", field);
  }
}

std::string format_frames(wire::Bytes frames) {
  static constexpr std::array<std::string_view, std::variant_size_v<wire::Frame>> kNames = {
      "Identify",
      "HelloRequest",
      "Hello",
      "Accept",
      "Reject",
      "RecordGone",
      "Restart",
      "Resume",
      "Data",
      "Continuation",
      "Ack",
      "AckRequest",
      "CreditRequest",
      "CreditReturn",
      "Keepalive",
      "Idle",
      "Ping",
      "Pong",
      "Close",
      "CallData",
      "SelectiveAck",
      "Observe",
      "DispatchRequest",
      "DispatchReport",
      "EpochData",
      "QueueReport",
      "ShortAck",
      "PlainCreditRequest",
      "ForwardData"};
  std::string text;
  while (!frames.empty()) {
    wire::Frame frame = wire::decode_frame(frames).value();
    text += fmt::format(" {}", kNames[frame.index()]);
    const auto append_fields = [&](const auto&... fields) { ((text += " " + format_field(fields)), ...); };
    std::visit([&](auto& typed_frame) { typed_frame.visit_fields(append_fields); }, frame);
  }
  return text;
}

std::size_t get_max_message_bytes(const Options& options, std::size_t node_index) {
  return options.max_message_bytes / (options.has_smaller_receiver && node_index == 0 ? 2 : 1);
}

// Does what a record's decryption does, and overwrites the bytes that it leaves undefined.
void handle_frames_with_placement(Peer& peer, ConnectionId connection, wire::Bytes frames, TimePoint now) {
  const wire::FragmentPlacement placement = peer.predict_placement(connection);
  const wire::MutableBytes destination = placement.get_destination(frames.size());
  if (destination.empty()) return peer.handle_frames(connection, frames, now);
  std::vector<std::byte> record(frames.begin(), frames.end());
  std::copy_n(&record[wire::FragmentPlacement::kOffset], destination.size(), destination.data());
  std::fill_n(&record[wire::FragmentPlacement::kOffset], destination.size(), std::byte{0});
  peer.handle_frames(connection, record, now, placement.confirm_or_undo(record));
}

// It is often exhausted.
BufferPool create_small_pool() {
  constexpr std::size_t kBufferBytes = 16 << 10;
  const auto memory = std::make_shared<PayloadBuffer>(3 * kBufferBytes, kMaxPayloadAlignmentBytes);
  return BufferPool::create({{memory->get_bytes(), kBufferBytes}}, [memory] {}).value();
}

}  // namespace

Link::Link(Process& host_process, const std::string& name)
    : LinkRecord{.process = &host_process,
                 .peer_name = name,
                 .peer_max_message_bytes = get_max_message_bytes(
                     host_process.world.options, name == host_process.world.daemon_names[0] ? 0 : 1)},
      owner(host_process),
      peer(owner.settings, *this, name, owner.identity, owner.world.scheduler.draw_number()),
      max_share_bytes_(flow::MemoryBudget(owner.world.options.limit_bytes, 0).get_standing_bytes(0)) {}

void Link::fetch_map_epoch(MapEpoch /*known_epoch*/, MapEpoch /*awaited_epoch*/) {
  owner.world.fencing.fetch_map_epoch(*this);
}

void Link::begin_step() {
  if (owner.is_memory_short()) owner.memory_short_at = get_time();
  eviction_state_ = {};
  if (current_session == nullptr || get_certificate_name(peer_name) == peer_name) return;
  eviction_state_.is_disconnected =
      current_session->connection.state == ConnectionState::disconnected || is_resuming();
  update_eviction_state();
}

void Link::update_eviction_state() {
  const auto holds_requests = [](const ChannelState& channel) {
    const flow::MemoryAccount& account = channel.receiver.get_account();
    return account.get_used_bytes() > account.get_standing_bytes();
  };
  eviction_state_.is_send_memory_short |= owner.send_budget.is_short();
  // The library learns that a thread has stopped waiting only when the deferral gate opens. The
  // eviction follows that wait after kStuckTimeout and the rounding of one tick.
  eviction_state_.has_send_waiter |=
      owner.application.get_calls().get_worker_wait_time(*current_session) >= get_time() - 800ms ||
      owner.send_budget.has_other_waiter(*this);
  eviction_state_.is_blocking_inbox |= owner.inbox_budget.get_pressure()->blocked_count > 0 &&
                                       current_session->channels.has_channel(holds_requests);
}

// P3's conditions. The times allow for the rounding of one tick.
void Link::check_eviction() {
  if (current_session == nullptr || current_session->reset_reason != ResetReason::evicted) return;
  update_eviction_state();
  // The reset has returned what this step granted to the client. A negative exclusion adds that again.
  eviction_state_.is_send_memory_short |=
      owner.send_budget.is_short(-flow::get_message_cost(owner.max_message_bytes));
  const EvictionState& state = eviction_state_;
  const TimePoint now = get_time();
  const bool is_gone = state.is_disconnected || now - last_record_at >= 450ms;
  // The same step may have closed a connection for its stall, after one missed probe.
  const bool may_be_gone = is_gone || now - last_record_at >= 250ms;
  bool has_cause = false;
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    const SessionRecord::Stream& stream = current_session->streams[channel];
    const bool is_stuck = now - std::max(current_session->created_at, stream.confirmed_at) >= 700ms;
    const bool holds_memory =
        stream.queued_bytes + stream.get_deferred_bytes() > owner.send_budget.get_standing_bytes(channel);
    has_cause |= state.is_blocking_inbox && is_stuck && !stream.deferred.empty();
    has_cause |= state.is_send_memory_short && holds_memory &&
                 (state.has_send_waiter ? is_stuck || is_gone : is_stuck && may_be_gone);
  }
  check_that(has_cause,
             "cause: {} evicts {} with is_send_memory_short {}, has_send_waiter {}, is_blocking_inbox {} and "
             "is_gone {}",
             owner.label, peer_name, state.is_send_memory_short, state.has_send_waiter,
             state.is_blocking_inbox, is_gone);
}

void Link::finish_step() {
  World& world = owner.world;
  check_eviction();
  if (owner.is_memory_short()) owner.memory_short_at = get_time();
  world.checker.check_link(*this);
  world.checker.check_committed(peer_name, peer.get_known_incarnation());
  check_urgency();
  check_probe();
  owner.record_stall(*this);
  healthy_connection_ = {};
  sequence_numbers_before_switch_.reset();
  owner.check_budgets();
  owner.schedule_tick();
  if (peer.has_event()) owner.application.schedule_dispatch();
  if (peer.is_removable()) owner.remove_link(*this);
  schedule_timed_wakeup();
  if (is_write_scheduled_ || !peer.has_output()) return;
  // A handler's sends are written when it returns, so other steps can come first.
  if (world.scheduler.draw_percent(70)) return write_output();
  is_write_scheduled_ = true;
  owner.schedule_step(world.scheduler.draw_duration(world.options.latency, 4), [this] {
    is_write_scheduled_ = false;
    write_output();
  });
}

void Link::write_output() {
  World& world = owner.world;
  std::array<std::byte, wire::kMaxRecordFrameBytes> buffer;
  while (peer.has_output() &&
         world.network.is_writable(world.network.get_socket(peer.get_active_connection()))) {
    wire::FrameWriter writer({buffer.data(), world.options.record_bytes});
    peer.write_frames(writer, world.scheduler.get_time());
    const Socket& socket = world.network.get_socket(peer.get_active_connection());
    const std::uint64_t offset = socket.written_bytes;
    send_frames(socket.id, writer.get_written_bytes());
    peer.record_write(socket.id, {offset, socket.written_bytes}, world.scheduler.get_time());
  }
  schedule_timed_wakeup();
  if (peer.has_event()) owner.application.schedule_dispatch();
}

ProbeTimers* Link::get_probe_timers() { return &owner.probe_timers; }

void Link::check_probe() {
  if (!owner.world.options.has_probes || get_certificate_name(peer_name) != peer_name) return;
  const bool was_unanswered =
      std::exchange(is_unanswered_, owner.probe_results.get_unanswered_peers().contains(peer_name));
  if (!is_unanswered_) return;
  check_that(peer.get_current_session() != nullptr, "probe: {} lists {} without a session", owner.label,
             peer_name);
  const bool is_connected = peer.is_established(active_connection_);
  check_that(is_connected ? get_time() - last_prompt_record_at >= ProbeTimeout::kMinTimeout : was_unanswered,
             "probe: {} lists {} as unanswered, with is_connected {} and a record {} ms ago", owner.label,
             peer_name, is_connected, (get_time() - last_prompt_record_at) / 1ms);
}

void Link::schedule_timed_wakeup() {
  owner.schedule_probe_scan();
  const std::optional<TimePoint> time = peer.take_wakeup_time();
  if (!time) return;
  owner.schedule_step(std::max(*time, get_time()) - get_time(), [this] {
    peer.update_replay_budget(get_time());
    write_output();
  });
}

void Link::check_unused_credit(Duration elapsed) {
  std::size_t credit_bytes = 0;  // Above the shares.
  if (current_session != nullptr &&
      peer.get_status(*current_session, owner.world.scheduler.get_time()).send_credit_bytes > 0) {
    for (const ChannelState& channel : current_session->channels) {
      const std::size_t share_bytes = flow::get_channel_share(max_share_bytes_, channel.index);
      credit_bytes += std::max(channel.sender.get_credit_bytes(), share_bytes) - share_bytes;
    }
  }
  const bool is_unchanged = std::exchange(credit_bytes_, credit_bytes) == credit_bytes;
  unused_credit_time_ = is_unchanged && credit_bytes > 0 ? unused_credit_time_ + elapsed : Duration::zero();
  check_that(unused_credit_time_ < 20 * get_tick_interval(owner.settings),
             "P4: {} keeps {} bytes of unused credit from {} for 20 ticks", owner.label, credit_bytes,
             peer_name);
}

std::shared_ptr<SessionState> Link::create_session() { return owner.world.checker.create_session(*this); }

// A message that is unsent or lost waits for no timer, except for the backoff after a failure.
void Link::check_urgency() {
  if (current_session == nullptr || !owner.may_connect || get_certificate_name(peer_name) != peer_name)
    return;
  const auto has_unsent_message = [](const SessionRecord::Stream& stream) {
    return stream.written_count < stream.messages.size();
  };
  if (session_with_lost_message_ != current_session &&
      std::ranges::none_of(current_session->streams, has_unsent_message))
    return;
  if (connections.empty()) {
    check_that(has_dial_begun_ || dial_due_at_ <= get_time() + (may_back_off_ ? 1s : 0s),
               "P3: a message of {} waits for an idle dial of {}", owner.label, peer_name);
  } else if (activated_session_ != current_session) {
    check_that(!std::ranges::all_of(connections,
                                    [this](ConnectionId id) { return spare_connections_.contains(id); }),
               "P3: a message of {} waits beside a spare connection with {}", owner.label, peer_name);
  }
}

// A grant can make memory short, and the withdrawals that this causes can end that within the same step. Each
// withdrawal reads the clock before it releases its memory.
TimePoint Link::get_time() const {
  const TimePoint now = owner.world.scheduler.get_time();
  if (owner.is_memory_short()) owner.memory_short_at = now;
  return now;
}

Duration Link::get_round_trip_time() {
  if (active_connection_.value == 0) return {};
  return owner.world.network.get_round_trip_time(owner.world.network.get_socket(active_connection_));
}

Duration Link::get_max_ack_delay(ConnectionId /*connection*/) {
  return owner.world.network.get_max_ack_delay(owner.get_node_index());
}

TcpSample Link::sample_tcp() {
  ++sample_count;
  Socket& socket = owner.world.network.get_socket(active_connection_);
  sampled_ack_stall_ = owner.world.network.get_ack_stall(socket);
  return owner.world.network.sample_tcp(socket);
}

std::optional<DialedConnection> Link::dial_now() {
  World& world = owner.world;
  if (peer.is_established(active_connection_)) {
    const Socket& socket = world.network.get_socket(active_connection_);
    check_that(
        sampled_ack_stall_ > world.network.get_max_ack_delay(socket.remote->owner->get_node_index()) +
                                 kMinRetransmissionTimeout,
        "path: {} replaces connection {} at once, whose oldest write was unacknowledged for only {} ms",
        owner.label, socket.id.value, sampled_ack_stall_ / 1ms);
  }
  Process* target = draw_target();
  if (target == nullptr || !is_answering(*target) ||
      !world.scheduler.draw_percent(world.options.instant_dial_percent))
    return Dialer::dial_now();
  const std::optional<std::uint64_t> source_port = world.network.try_connect();
  return source_port ? DialedConnection{create_connection(*target, *source_port), 1} : Dialer::dial_now();
}

void Link::start_dial(Duration delay, bool is_urgent) {
  // An idle session that has never connected may leave the dial to a restarted peer.
  const bool may_wait_for_peer = !is_urgent && peer.get_current_session()->connection.connection_count == 0;
  const Duration max_delay = may_wait_for_peer ? 4250ms : 2s;
  check_that(delay <= max_delay, "P3: a dial's delay of {} ms exceeds {} ms", delay / 1ms, max_delay / 1ms);
  if (has_dial_begun_) {
    is_dial_repeated_ = owner.world.scheduler.draw_percent(50);
    return;
  }
  ++dial_generation_;
  dial_due_at_ = get_time() + delay;
  schedule_dial_step(delay, [this] { begin_dial(); });
}

void Link::cancel_dial() {
  ++dial_generation_;
  dial_due_at_ = TimePoint::max();
  has_dial_begun_ = is_dial_repeated_ = false;
}

void Link::schedule_dial_step(Duration delay, std::function<void()> action) {
  owner.schedule_step(delay, [this, generation = dial_generation_, action = std::move(action)] {
    if (generation == dial_generation_) action();
  });
}

Process* Link::draw_target() {
  // While an old process is alive, the address may lead to either.
  std::vector<Process*> targets;
  for (Process& candidate : owner.world.processes) {
    if (candidate.is_alive && candidate.name == peer_name) targets.push_back(&candidate);
  }
  return targets.empty() ? nullptr : owner.world.scheduler.draw_from(targets);
}

bool Link::is_reachable(const Process& target) const {
  const Network& network = owner.world.network;
  return network.is_reachable(owner.get_node_index(), target.get_node_index()) &&
         network.is_reachable(target.get_node_index(), owner.get_node_index());
}

bool Link::is_answering(const Process& target) const {
  return !target.is_paused() && owner.world.dial_fault != DialFault::unanswered && is_reachable(target);
}

ConnectionId Link::create_connection(Process& target, std::uint64_t source_port) {
  World& world = owner.world;
  Socket& socket = world.network.create_connection(owner, target, source_port);
  const bool is_secret_lost =
      world.has_faults && world.scheduler.draw_percent(world.options.lost_secret_percent);
  socket.is_severed = socket.remote->is_severed =
      is_secret_lost || world.dial_fault == DialFault::stalled_handshake;
  if (is_secret_lost) {
    owner.schedule_step(2 * world.options.latency, [this, id = socket.id] {
      peer.handle_connection_error(id, {ErrorCode::unavailable, "unknown secret"},
                                   owner.world.scheduler.get_time());
      finish_step();
    });
  }
  world.scheduler.write_trace("{} dials {}: connection {}/{}", owner.label, target.label, socket.id.value,
                              socket.remote->id.value);
  connections.push_back(socket.id);
  owner.socket_links[socket.id] = this;
  return socket.id;
}

void Link::begin_dial() {
  World& world = owner.world;
  check_that(std::ranges::all_of(connections,
                                 [this](ConnectionId id) {
                                   return id == peer.get_active_connection() ||
                                          spare_connections_.contains(id);
                                 }),
             "P3: {} dials {} during a handshake", owner.label, peer_name);
  has_dial_begun_ = true;
  connect_to_target(draw_target(), world.scheduler.get_time());
}

void Link::connect_to_target(Process* target, TimePoint started_at) {
  World& world = owner.world;
  const Duration age = world.scheduler.get_time() - started_at;
  const Duration remaining_time = std::max(Duration::zero(), owner.settings.handshake_timeout - age);
  const std::optional<std::uint64_t> source_port = world.network.try_connect();
  const bool is_lost = target != nullptr && (!source_port || !is_reachable(*target));
  if (is_lost && remaining_time > 0s) {
    return schedule_dial_step(
        std::min(get_connect_interval(age, peer.get_dial_round_trip_time()), remaining_time),
        [=, this] { connect_to_target(target, started_at); });
  }
  dial_source_port_ = source_port.value_or(0);
  is_connecting_ = true;
  if (target != nullptr) repeat_delayed_connect(*target, started_at);
  constexpr int kFlightCount = 4;
  schedule_dial_step(std::min(world.network.draw_connect_time(), remaining_time),
                     [=, this] { continue_dial(target, started_at, kFlightCount); });
}

void Link::repeat_delayed_connect(const Process& target, TimePoint started_at) {
  const Duration age = owner.world.scheduler.get_time() - started_at;
  schedule_dial_step(get_connect_interval(age, peer.get_dial_round_trip_time()), [this, &target, started_at] {
    if (!is_connecting_) return;
    Network& network = owner.world.network;
    std::ignore = network.enqueue_on_link(owner.get_node_index(), target.get_node_index(), 0);
    std::ignore = network.enqueue_on_link(target.get_node_index(), owner.get_node_index(), 0);
    repeat_delayed_connect(target, started_at);
  });
}

void Link::continue_dial(Process* target, TimePoint started_at, int flight_count) {
  World& world = owner.world;
  const TimePoint now = world.scheduler.get_time();
  const bool has_failed =
      (target != nullptr && !target->is_alive) || now - started_at >= owner.settings.handshake_timeout;
  if (!has_failed && (target == nullptr || !is_answering(*target))) {
    is_connecting_ = false;
    return schedule_dial_step(1s, [=, this] { continue_dial(target, started_at, flight_count); });
  }
  while (!has_failed && flight_count-- > 0) {
    constexpr std::size_t kFlightBytes = 150;
    if (flight_count < 2) is_connecting_ = false;
    std::array path{owner.get_node_index(), target->get_node_index()};
    if (flight_count % 2 == 0) std::ranges::reverse(path);
    const Duration delay = world.network.enqueue_on_link(path[0], path[1], kFlightBytes);
    if (delay == Duration::zero()) continue;
    return schedule_dial_step(std::min(delay, started_at + owner.settings.handshake_timeout - now),
                              [=, this] { continue_dial(target, started_at, flight_count); });
  }
  const bool is_repeated = is_dial_repeated_;
  cancel_dial();
  if (is_repeated && !has_failed) start_dial({}, true);
  if (has_failed) {
    const bool is_refused = target == nullptr || !target->is_alive;
    may_back_off_ = true;
    peer.handle_dial_failure(
        {is_refused ? ErrorCode::connection_refused : ErrorCode::timed_out, "the dial failed"});
  } else {
    peer.add_dialed_connection(create_connection(*target, dial_source_port_), 1, started_at, now);
  }
  finish_step();
}

void Link::send_frames(ConnectionId connection, wire::Bytes frames) {
  for (wire::Bytes rest = frames; !rest.empty();) {
    const wire::Frame frame = wire::decode_frame(rest).value();
    if (std::holds_alternative<wire::Ping>(frame)) ++owner.world.checker.statistics.pings;
    check_that(wire::get_data(frame) == nullptr || connection == peer.get_active_connection(),
               "path: {} writes a message to connection {}, which is not active", owner.label,
               connection.value);
  }
  const auto first_type =
      frames.empty() ? wire::kFrameType<wire::Idle> : static_cast<std::uint8_t>(frames[0]);
  if (first_type != wire::kFrameType<wire::Restart>) {
    spare_connections_.erase(connection);
  } else {
    wire::Bytes input = frames;
    owner.world.checker.check_committed(
        owner.name, std::get<wire::Restart>(wire::decode_frame(input).value()).sender.incarnation);
  }
  if (current_session != nullptr && Checker::record_written_frames(*current_session, frames)) {
    unused_credit_time_ = {};
    if (first_type == wire::kFrameType<wire::Identify>) ++owner.world.checker.statistics.early_messages;
  }
  owner.world.network.send_record(owner.world.network.get_socket(connection), frames);
}

// A connection stays open until the peer has moved to its replacement.
void Link::check_replacement(const Socket& closed) const {
  if (active_connection_.value == 0 || !spare_connections_.contains(closed.id) || closed.is_severed ||
      current_session == nullptr)
    return;
  const SessionRecord* counterpart = current_session->connection_counterpart;
  if (counterpart == nullptr || counterpart->reset_reason || !counterpart->link->process->is_alive) return;
  check_that(counterpart->connection.state == ConnectionState::disconnected ||
                 static_cast<const Link*>(counterpart->link)->active_connection_ != closed.remote->id,
             "P3: {} closes connection {}, which {} still uses", owner.label, closed.id.value, peer_name);
}

void Link::close_connection(ConnectionId connection) {
  owner.world.scheduler.write_trace("{} closes connection {}", owner.label, connection.value);
  // An eviction closes the connection before it returns the memory that this step may have granted.
  if (current_session != nullptr && get_certificate_name(peer_name) != peer_name) update_eviction_state();
  std::erase(connections, connection);
  if (connection == deactivated_connection_) sequence_numbers_before_switch_.reset();
  may_back_off_ = connection != healthy_connection_;
  check_replacement(owner.world.network.get_socket(connection));
  owner.world.network.close_socket(owner.world.network.get_socket(connection));
}

std::vector<SequenceNumber> Link::list_sequence_numbers() const {
  std::vector<SequenceNumber> numbers;
  for (const ChannelState& channel : std::as_const(current_session->channels)) {
    numbers.insert(numbers.end(), {channel.sender.get_last_accepted(), channel.sender.get_confirmed(),
                                   channel.receiver.get_received()});
  }
  return numbers;
}

// `socket` becomes active, and the session's previous connection may still be open.
void Link::check_switch(const Socket& socket) {
  const auto previous_numbers = std::exchange(sequence_numbers_before_switch_, std::nullopt);
  if (!previous_numbers || activated_session_ != current_session) return;
  check_that(socket.inbound_bytes < socket.remote->written_bytes,
             "path: {} switches to connection {}, on which it has read nothing", owner.label,
             socket.id.value);
  check_that(list_sequence_numbers() == *previous_numbers,
             "path: the switch of {} to connection {} changes a sequence number", owner.label,
             socket.id.value);
}

void Link::handle_connection_activated() {
  const Socket& socket = owner.world.network.get_socket(peer.get_active_connection());
  check_switch(socket);
  owner.world.checker.record_activation(*this, socket.id, socket.remote->id);
  owner.has_joined = true;
  active_connection_ = socket.id;
  activated_at_ = get_time();
  activation_fragment_count_ = current_session->received_fragment_count;
  activated_session_ = current_session;
  session_with_lost_message_ = nullptr;
  check_that(owner.may_connect && !owner.is_stopped, "P2: {} opens a session although it may not connect",
             owner.label);
  if (first_sessions_.try_emplace(socket.id, current_session).first->second != current_session)
    ++owner.world.checker.statistics.reused_connections;
  unused_credit_time_ = {};  // Credit belongs to a connection.
}

void Link::handle_connection_deactivated() {
  const ConnectionChange& change = current_session->connection;
  const bool is_streaming = active_connection_.value != 0 && change.state != ConnectionState::disconnected &&
                            change.established_at > activated_at_;
  const bool has_received = current_session->received_fragment_count > activation_fragment_count_;
  if (is_streaming && (has_received || get_time() - change.established_at > 100ms))
    healthy_connection_ = active_connection_;
  if (is_streaming && current_session->has_data_in_flight() &&
      owner.world.network.get_ack_stall(owner.world.network.get_socket(active_connection_)) > 0s)
    session_with_lost_message_ = current_session;
  if (is_streaming) sequence_numbers_before_switch_ = list_sequence_numbers();
  deactivated_connection_ = active_connection_;
  spare_connections_.insert(std::exchange(active_connection_, {}));
}

bool Link::may_connect() const { return owner.may_connect; }

void Link::update_dial_enabled() {
  peer.set_dial_enabled(owner.may_connect && get_certificate_name(peer_name) == peer_name,
                        owner.world.scheduler.get_time());
}

void Link::schedule_wakeup() {
  World& world = owner.world;
  owner.schedule_step(world.scheduler.draw_duration(world.options.latency, 4), [this] {
    if (peer.is_probe_timer_expired()) read_silent_record();
    update_peer([this](Peer&) { peer.handle_wakeup(owner.world.scheduler.get_time()); });
  });
}

void Link::read_silent_record() {
  const auto record = std::exchange(silent_record, std::nullopt);
  if (!record) return;
  Socket& socket = owner.world.network.get_socket(record->first);
  if (!socket.is_closed) owner.read_record(socket, {&record->second, 1});
}

void Link::handle_superseded(Incarnation own, Incarnation reported, std::optional<TimePoint> /*start_time*/) {
  World& world = owner.world;
  world.checker.check_superseded(owner, reported);
  owner.schedule_step(world.scheduler.draw_duration(world.options.latency, 4),
                      [this, own, reported] { owner.handle_superseded(own, reported); });
}

Process::Process(World& shared_world, std::size_t node_index, const std::string& process_name,
                 Incarnation incarnation)
    : ProcessRecord{.name = process_name,
                    .label = fmt::format("{}/{}", process_name, shared_world.processes.size()),
                    .identity = {incarnation, shared_world.scheduler.draw_number()},
                    .is_client = node_index >= shared_world.options.daemon_count,
                    .max_message_bytes = get_max_message_bytes(shared_world.options, node_index)},
      world(shared_world),
      send_budget(world.options.get_send_limit_bytes(), max_message_bytes,
                  world.options.channel_max_message_bytes, flow::BudgetKind::send),
      inbox_budget(world.options.limit_bytes, max_message_bytes, world.options.channel_max_message_bytes,
                   flow::BudgetKind::inbox, world.options.payload_alignment_bytes),
      settings{.local_name = name,
               .is_client = is_client,
               .handshake_timeout = MessengerConfig().handshake_timeout,
               .connection_timeout = node_index == 0 ? world.options.first_connection_timeout
                                                     : MessengerConfig().connection_timeout,
               .session_timeout = world.options.session_timeout,
               .send_budget = &send_budget,
               .inbox_budget = &inbox_budget,
               .channel_weights = world.options.channel_weights,
               .max_requests_in_progress = world.options.max_requests_in_progress,
               .receive_buffers = node_index % 2 == 0 ? create_small_pool() : BufferPool(),
               .target_queueing_delay = world.options.target_queueing_delay,
               .client_number = world.options.has_fencing ? identity.nonce | 1U : 0},
      stored_incarnation(incarnation),
      node_index_(node_index) {
  settings.dial_spread->window_per_peer = world.options.dial_window_per_peer;
  if (world.options.has_probes) probe_results.enable_probes([] {});
  world.checker.record_identity(*this);
  world.checker.record_commit(*this);
  ticked_at_ = world.scheduler.get_time() - world.scheduler.draw_duration(get_tick_interval(settings));
  schedule_tick();
  application.start_workload();
}

void Process::schedule_step(Duration delay, std::function<void()> action) {
  world.scheduler.schedule_step(delay, [this, action = std::move(action)]() mutable {
    if (!is_alive) return;
    if (is_paused()) return deferred_steps_.push_back(std::move(action));
    action();
  });
}

Link& Process::get_link(const std::string& peer_name) {
  Link*& link = links_[peer_name];
  if (link != nullptr) return *link;
  link = &link_storage_.emplace_back(*this, peer_name);
  if (is_stopped)
    link->peer.change_identity(std::nullopt, ResetReason::superseded, world.scheduler.get_time());
  link->peer.set_closely_observed(world.scheduler.draw_percent(world.options.observed_percent));
  link->update_dial_enabled();
  return *link;
}

std::vector<Link*> Process::list_links() const {
  std::vector<Link*> links;
  links.reserve(links_.size());
  for (const auto& [peer_name, link] : links_) links.push_back(link);
  return links;
}

void Process::remove_link(const Link& link) {
  std::erase_if(links_, [&](const auto& entry) { return entry.second == &link; });
}

// The messages of a channel and those below it leave room for one message of each higher channel.
std::size_t Process::get_required_send_limit() const {
  std::size_t bytes = queued_bytes;
  std::size_t required_bytes = bytes;
  for (Channel channel = kChannelCount - 1; channel > 0; --channel) {
    for (const auto& [peer_name, link] : links_) bytes -= link->queued_bytes[channel];
    bytes += flow::get_max_message_cost(send_budget.get_limits(), channel);
    required_bytes = std::max(required_bytes, bytes);
  }
  return required_bytes;
}

// An excess begins only beside a stuck peer that holds what a healthy one needs below three quarters.
void Process::check_watermarks() {
  const std::size_t limit_bytes = world.options.get_send_limit_bytes();
  const std::size_t required_bytes = queued_bytes > limit_bytes / 2 ? get_required_send_limit() : 0;
  const bool had_excess = std::exchange(has_excess_, required_bytes > limit_bytes);
  if (!has_excess_) return;
  check_that(had_excess || stuck_peer_grace_ > Duration::zero(),
             "P4: {} has no stuck peer, and its send queues need {} bytes with the room of higher channels",
             label, required_bytes);
  std::size_t max_bytes = limit_bytes - limit_bytes / 4 + limit_bytes / 32;
  for (Channel channel = 0; channel < kChannelCount; ++channel)
    max_bytes += flow::get_max_message_cost(send_budget.get_limits(), channel);
  check_that(required_bytes <= max_bytes,
             "P4: the send queues of {} need {} bytes with the room of higher channels, above {}", label,
             required_bytes, max_bytes);
}

void Process::record_stall(Link& link) {
  // Memory that was granted beside a stuck peer is held for the sender's retry.
  constexpr Duration kGraceDuration = 500ms;
  constexpr Duration kMinStuckDuration = 700ms;
  const TimePoint now = world.scheduler.get_time();
  const SessionRecord* session = link.current_session;
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    const ChannelState* state = session != nullptr ? session->channels.find_channel(channel) : nullptr;
    if (state != nullptr && inbox_budget.get_pressure()->blocked_count > 0) {
      // A peer that answers and takes messages is stuck only after 1.5 s, less the rounding of its ticks.
      const bool has_stopped = session->connection.state == ConnectionState::disconnected ||
                               link.is_resuming() ||
                               link.peer.get_status(*session, now).silence >= kMinStuckDuration ||
                               (link.ready_channels >> channel & 1U) == 0;
      if (now - std::max(link.first_session_at, session->streams[channel].confirmed_at) >=
          (has_stopped ? kMinStuckDuration : 1250ms)) {
        link.blocked_inbox_at[channel] = now;
        if (has_stopped) link.stopped_inbox_at[channel] = now;
      }
    }
    if (state != nullptr &&
        state->sender.get_account().get_deferred_bytes() > send_budget.get_limit_bytes() / 32)
      link.large_backlog_at[channel] = now;
    TimePoint& waiting_since = link.waiting_since[channel];
    if (state == nullptr || (state->sender.get_queued_count() == 0 && !state->sender.has_refusal())) {
      waiting_since = {};
      continue;
    }
    if (waiting_since == TimePoint()) waiting_since = now;
    if (now - std::max(waiting_since, session->streams[channel].confirmed_at) >= kMinStuckDuration)
      stuck_peer_grace_ = kGraceDuration;
  }
}

void Process::check_budgets() {
  check_watermarks();
  check_that(send_budget.get_used_bytes() - send_budget.get_deferred_bytes() == queued_bytes,
             "P4: {} counts {} bytes in send queues, expected {}", label, send_budget.get_used_bytes(),
             queued_bytes);
  // The handler that reaches the limit still defers its two forwards, and each channel can send one message.
  std::size_t max_bytes =
      world.options.get_send_limit_bytes() + 2 * flow::get_message_cost(max_message_bytes);
  for (Channel channel = 0; channel < kChannelCount; ++channel)
    max_bytes += flow::get_max_message_cost(settings.limits, channel);
  check_that(send_budget.get_used_bytes() <= max_bytes,
             "P4: {} exceeds limit_bytes with {} queued and {} deferred bytes", label, queued_bytes,
             send_budget.get_deferred_bytes());
  check_that(inbox_budget.get_peak_bytes() <= world.options.limit_bytes,
             "P4: {} exceeds limit_bytes with {} bytes in inboxes", label, inbox_budget.get_peak_bytes());
}

void Process::schedule_tick() {
  const TimePoint time = ticked_at_ + get_current_tick_interval(settings);
  if (time >= next_tick_at_) return;
  next_tick_at_ = time;
  schedule_step(std::max(Duration::zero(), time - world.scheduler.get_time()), [this, time] {
    if (time == next_tick_at_) handle_tick();
  });
}

void Process::schedule_probe_scan() {
  const TimePoint time = probe_timers.get_next_deadline();
  if (time == TimePoint::max() || std::exchange(is_probe_scan_scheduled_, true)) return;
  schedule_step(std::max(time, world.scheduler.get_time()) - world.scheduler.get_time(), [this] {
    is_probe_scan_scheduled_ = false;
    probe_timers.expire_timers(world.scheduler.get_time());
    schedule_probe_scan();
  });
}

void Process::handle_tick() {
  probe_timers.expire_timers(world.scheduler.get_time());
  const Duration stall = application.get_dispatch_stall();
  const Duration elapsed = next_tick_at_ - ticked_at_;  // Without a pause of the process.
  stuck_peer_grace_ -= std::min(stuck_peer_grace_, elapsed);
  for (Link* link : list_links()) {
    link->check_unused_credit(elapsed);
    if (link->peer.get_next_deadline() <= world.scheduler.get_time() || should_probe_idle_peers(settings)) {
      ++world.checker.statistics.link_ticks;
      if (link->silent_record && link->peer.is_keepalive_expected(world.scheduler.get_time()))
        link->read_silent_record();
      record_stall(*link);  // The tick may end the session.
      link->update_peer([&](Peer& peer) { peer.handle_tick(world.scheduler.get_time(), stall); });
    }
    link->check_unused_credit(Duration::zero());
  }
  ticked_at_ = world.scheduler.get_time();
  next_tick_at_ = TimePoint::max();
  schedule_tick();
}

void Process::pause_process() {
  world.scheduler.write_trace("{} pauses", label);
  if (!paused_at_) paused_at_ = world.scheduler.get_time();
}

void Process::resume_process() {
  if (!paused_at_) return;
  world.scheduler.write_trace("{} resumes", label);
  const TimePoint now = world.scheduler.get_time();
  const Duration duration = now - *std::exchange(paused_at_, std::nullopt);
  for (Link* link : list_links()) {
    if (duration > 1s) link->peer.handle_local_pause(duration, now);
  }
  world.network.deliver_all_records();
  for (auto& step : std::exchange(deferred_steps_, {})) schedule_step({}, std::move(step));
}

void Process::crash_process(bool is_silent) {
  world.scheduler.write_trace("{} ends", label);
  is_alive = false;
  paused_at_.reset();
  for (Socket* socket : world.network.list_open_sockets()) {
    if (socket->owner != this) continue;
    if (is_silent) socket->remote->is_severed = true;
    world.network.close_socket(*socket);
  }
}

void Process::shut_down() {
  change_identity(std::nullopt, ResetReason::shutdown);
  application.dispatch_remaining_events();
  world.checker.check_notices(*this);
  check_that(queued_bytes == 0, "P1: {} shuts down with {} unreported bytes", label, queued_bytes);
  crash_process(false);
}

void Process::advance_incarnation(Incarnation floor) {
  stored_incarnation = std::max(stored_incarnation, floor).get_next();
  change_identity(stored_incarnation, ResetReason::incarnation_changed);
}

void Process::handle_superseded(Incarnation own, Incarnation reported) {
  if (own != identity.incarnation || is_stopped) return;
  world.scheduler.write_trace("{} is superseded by incarnation {}", label, reported.value);
  stored_incarnation = std::max(stored_incarnation, reported);
  // Once faults have stopped, the application rejoins at once.
  if (!has_joined || !world.has_faults) return advance_incarnation(reported);
  change_identity(std::nullopt, ResetReason::superseded);
}

void Process::change_identity(std::optional<Incarnation> incarnation, ResetReason reason) {
  identity = {incarnation.value_or(identity.incarnation), world.scheduler.draw_number()};
  identity_changed_at = world.scheduler.get_time();
  is_stopped = !incarnation;
  has_joined = false;
  if (incarnation) world.checker.record_identity(*this);
  const TimePoint now = world.scheduler.get_time();
  for (Link* link : list_links())
    link->update_peer([&](Peer& peer) { peer.change_identity(std::nullopt, reason, now); });
  if (!incarnation) return;
  may_connect = !world.has_faults || world.options.max_join_delay == 0s;
  if (may_connect) world.checker.record_commit(*this);
  for (Link* link : list_links()) {
    link->update_dial_enabled();
    link->update_peer([&](Peer& peer) { peer.change_identity(identity, reason, now); });
  }
  if (may_connect) return;
  schedule_step(world.scheduler.draw_duration(world.options.max_join_delay, 12),
                [this] { allow_connections(); });
}

void Process::allow_connections() {
  if (std::exchange(may_connect, true)) return;
  world.checker.record_commit(*this);
  for (Link* link : list_links()) link->update_peer([&](Peer&) { link->update_dial_enabled(); });
}

void Process::handle_record(Socket& socket, wire::Bytes frames) {
  if (!is_alive) return;
  if (const auto entry = socket_links.find(socket.id); entry != socket_links.end()) {
    Link& link = *entry->second;
    if (frames.size() == wire::kIdleFrameBytes && link.peer.is_established(socket.id) &&
        (!link.silent_record || link.silent_record->first != socket.id)) {
      link.silent_record = {socket.id, frames[0]};
      return;
    }
    ++link.wakeup_count;
  }
  read_silent_record(socket);
  read_record(socket, frames);
}

void Process::read_silent_record(const Socket& socket) {
  const auto entry = socket_links.find(socket.id);
  if (entry != socket_links.end() && entry->second->silent_record &&
      entry->second->silent_record->first == socket.id)
    entry->second->read_silent_record();
}

void Process::read_record(Socket& socket, wire::Bytes frames) {
  if (world.scheduler.is_tracing()) {
    world.scheduler.write_trace("{} reads connection {}:{}", label, socket.id.value, format_frames(frames));
  }
  const auto entry = socket_links.find(socket.id);
  if (entry == socket_links.end()) return accept_connection(socket, frames);
  // The Peer ignores a Pong on a connection that it has replaced.
  const bool reads_pongs =
      world.options.has_calls && socket.id == entry->second->peer.get_active_connection();
  for (wire::Bytes rest = frames; reads_pongs && !rest.empty();) {
    const wire::Frame frame = wire::decode_frame(rest).value();
    if (const auto* pong = std::get_if<wire::Pong>(&frame))
      entry->second->ready_channels = pong->ready_channels;
  }
  for (wire::Bytes rest = frames;
       socket.id == entry->second->peer.get_active_connection() && !rest.empty();) {
    if (std::holds_alternative<wire::Pong>(wire::decode_frame(rest).value()))
      entry->second->current_session->pong_at = world.scheduler.get_time();
  }
  if (socket.id == entry->second->peer.get_active_connection())
    entry->second->last_record_at = world.scheduler.get_time();
  if (entry->second->peer.is_established(socket.id) && frames.size() != wire::kIdleFrameBytes)
    entry->second->last_prompt_record_at = world.scheduler.get_time();
  Checker::record_read_frames(*entry->second, frames);
  entry->second->update_peer(
      [&](Peer& peer) { handle_frames_with_placement(peer, socket.id, frames, world.scheduler.get_time()); });
}

void Process::handle_partial_record(Socket& socket) {
  read_silent_record(socket);
  const auto entry = socket_links.find(socket.id);
  if (entry == socket_links.end()) return;
  entry->second->update_peer(
      [&](Peer& peer) { peer.handle_partial_record(socket.id, world.scheduler.get_time()); });
}

void Process::accept_connection(Socket& socket, wire::Bytes frames) {
  if (socket.is_closed || !may_connect) return world.network.close_socket(socket);
  const auto identify = std::get<wire::Identify>(wire::decode_frame(frames).value());
  const TimePoint now = world.scheduler.get_time();
  if (world.fencing.is_blocklisted(*this, identify.name)) {
    std::array<std::byte, 2> buffer{};
    wire::FrameWriter writer(buffer);
    writer.write_frame(wire::Close{wire::Close::Cause::fenced});
    world.network.send_record(socket, writer.get_written_bytes());
    return world.network.close_socket(socket);
  }
  Link& link = get_link(std::string(identify.name));
  socket_links[socket.id] = &link;
  link.connections.push_back(socket.id);
  Checker::record_read_frames(link, frames);
  link.update_peer([&](Peer& peer) {
    peer.add_accepted_connection(socket.id, identify, now);
    peer.handle_frames(socket.id, frames, now);
  });
}

void Process::handle_remote_close(Socket& socket) {
  read_silent_record(socket);
  if (socket.is_closed) return;
  const auto entry = socket_links.find(socket.id);
  if (entry == socket_links.end()) return world.network.close_socket(socket);
  entry->second->update_peer([&](Peer& peer) {
    peer.handle_connection_error(socket.id, {ErrorCode::io_error, "closed by the peer"},
                                 world.scheduler.get_time());
  });
}

void Process::handle_writable(Socket& socket) {
  if (socket.is_closed) return;
  schedule_step({}, [link = socket_links.at(socket.id)] { link->write_output(); });
}

}  // namespace seqlink::session::simulation
