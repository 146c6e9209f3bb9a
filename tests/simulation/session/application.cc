#include "simulation/session/application.h"

#include "simulation/session/process.h"

namespace seqlink::session::simulation {
namespace {

constexpr std::uint64_t kRaisedLimitFactor = 2;

Link& get_link(const SessionRecord& session) { return static_cast<Link&>(*session.link); }

}  // namespace

void Application::start_workload() {
  World& world = process_.world;
  for (std::size_t offset = 1; offset <= world.daemon_names.size(); ++offset) {
    const std::string& name =
        world.daemon_names[(process_.get_node_index() + offset) % world.daemon_names.size()];
    if (name == process_.name) continue;
    if (offset == 1 || world.options.peer_percent == 100 ||
        world.scheduler.draw_percent(world.options.peer_percent))
      peer_names_.push_back(name);
  }
  std::ranges::sort(peer_names_, {}, [](const std::string& name) { return std::pair(name.size(), name); });
  process_.schedule_step(world.scheduler.draw_duration(world.options.send_interval, 8),
                         [this] { send_burst(); });
  if (world.options.tenant_limits && world.options.client_count > 0) change_tenant_limits();
  if (world.options.absent_peer_count == 0) return;
  process_.schedule_step(world.scheduler.draw_duration(world.options.send_interval),
                         [this] { fill_absent_peer_queues(); });
}

void Application::change_tenant_limits() {
  World& world = process_.world;
  TenantLimits limits = *world.options.tenant_limits;
  limits.weight = world.scheduler.draw_from({1U, 7U, kMaxTenantWeight});
  limits.max_requests *= world.scheduler.draw_percent(50) ? kRaisedLimitFactor : 1;
  process_.settings.tenants->set_limits(std::make_shared<TenantLimitTable>(TenantLimitTable{{"*", limits}}));
  if (!world.has_faults) return;
  process_.schedule_step(world.scheduler.draw_duration(world.options.fault_phase),
                         [this] { change_tenant_limits(); });
}

void Application::hold_tenant_charge(SessionRecord& session, Event& event) {
  const std::optional<TenantLimits>& limits = process_.world.options.tenant_limits;
  const flow::Tenant* tenant = session.channels.get_tenant();
  // The messages that wait at a reset are dispatched without a charge.
  if (!limits || tenant == nullptr || session.reset_reason || is_reply_tag(event.message.call_tag) ||
      event.tenant_verdict.reached_limit != flow::TenantQuota::Limit::none)
    return;
  auto& charges = tenant_charges_[{tenant->name, event.message.channel}];
  charges.emplace(std::pair(session.id, event.sequence.value), std::move(event.tenant_verdict.charge));
  check_that(charges.size() <= kRaisedLimitFactor * limits->max_requests,
             "tenants: {} has {} requests in progress on channel {}", tenant->name, charges.size(),
             event.message.channel);
}

void Application::send_burst() {
  World& world = process_.world;
  if (!world.is_workload_running) return;
  Scheduler& scheduler = world.scheduler;
  process_.schedule_step(scheduler.draw_duration(2 * world.options.send_interval), [this] { send_burst(); });
  SessionRecord* session = open_session(draw_link());
  if (session == nullptr) return;
  if (world.options.has_calls) return calls_.send_burst(*session);
  for (std::size_t count = 1 + scheduler.draw_below(world.options.burst_count); count > 0; --count) {
    const auto channel = static_cast<Channel>(scheduler.draw_below(world.options.channel_count));

    if (world.options.is_ring() && channel > 1) {
      send_beside_ring(channel);
      continue;
    }
    const bool is_forwarded = scheduler.draw_percent(world.options.forward_percent);

    start_send({session, channel, draw_payload_bytes(),
                static_cast<std::uint32_t>(
                    is_forwarded ? 1 + scheduler.draw_below(world.options.max_hop_count) : 0)});
  }
  if (scheduler.draw_percent(30))
    get_link(*session).update_peer([&](Peer& peer) {
      Peer::request_confirmation(*session);
      peer.update_dial();
    });
}

void Application::send_beside_ring(Channel channel) {
  const std::string name = process_.world.scheduler.draw_from(process_.world.daemon_names);
  if (name != process_.name) send_message(process_.get_link(name), channel, draw_payload_bytes());
}

void Application::send_message(Link& link, Channel channel, std::size_t payload_bytes) {
  if (SessionRecord* session = open_session(link)) start_send({session, channel, payload_bytes, 0});
}

void Application::send_largest_messages() {
  const std::vector<std::string>& names = process_.world.daemon_names;
  for (std::size_t index = names.size(); index-- > 0;) {
    for (Channel channel = 0; channel < kChannelCount && names[index] != process_.name; ++channel)
      send_message(process_.get_link(names[index]), channel, process_.max_message_bytes);
  }
}

std::size_t Application::draw_payload_bytes() {
  const Options& options = process_.world.options;
  return options.has_fixed_size ? options.payload_bytes
                                : process_.world.scheduler.draw_scaled(options.payload_bytes, 6);
}

void Application::send_to_all_daemons() {
  World& world = process_.world;
  for (const std::string& name : world.daemon_names) {
    SessionRecord* session = name == process_.name ? nullptr : open_session(process_.get_link(name));
    if (session == nullptr) continue;
    const std::size_t max_bytes =
        world.options.max_message_bytes / (world.options.has_smaller_receiver ? 2 : 1);
    const bool is_largest = world.scheduler.draw_percent(max_bytes > world.options.payload_bytes ? 3 : 30);
    start_send({session, 0, is_largest ? max_bytes : 0, 0});
  }
}

// Halving the size after each refusal takes as much of the pool as the budget allows.
void Application::fill_absent_peer_queues() {
  if (!process_.world.has_faults) return;
  std::size_t first_payload_bytes = process_.max_message_bytes;
  for (std::size_t index = 0; index < process_.world.options.absent_peer_count; ++index) {
    SessionRecord* session = open_session(process_.get_link(fmt::format("absent.{}", index)));
    if (session == nullptr || session->reset_reason) return;
    for (Channel channel = 0; channel < flow::kFirstSmallChannel; ++channel) {
      first_payload_bytes =
          std::min<std::size_t>(first_payload_bytes, process_.settings.limits.payload_bytes[channel]);
      while (first_payload_bytes > 0 && !try_send({session, channel, first_payload_bytes, 0}))
        first_payload_bytes /= 2;
      while (first_payload_bytes > 0 && try_send({session, channel, first_payload_bytes, 0})) {
      }
    }
  }
}

// Returns the link to another daemon or to a known client instance.
Link& Application::draw_link() {
  World& world = process_.world;
  if (world.options.is_ring()) {
    return process_.get_link(world.daemon_names[(process_.get_node_index() + 1) % world.daemon_names.size()]);
  }
  std::vector<Link*> links = process_.list_links();
  std::erase_if(links,
                [](const Link* link) { return get_certificate_name(link->peer_name) == link->peer_name; });
  for (const std::string& name : peer_names_) links.push_back(&process_.get_link(name));
  return *world.scheduler.draw_from(links);
}

SessionRecord* Application::open_session(Link& link) {
  SessionRecord* session = nullptr;
  link.update_peer([&](Peer& peer) {
    session = static_cast<SessionRecord*>(peer.open_session(process_.world.scheduler.get_time()).get());
  });
  if (session != nullptr) Checker::record_handle(*session);
  return session;
}

void Application::close_session(Link& link, ResetReason reason) {
  if (SessionRecord* session = open_session(link)) close_session(*session, reason);
}

void Application::close_session(SessionRecord& session, ResetReason reason) {
  if (!session.requested_reason) session.requested_reason = reason;
  get_link(session).update_peer(
      [&](Peer& peer) { peer.close_session(session, reason, process_.world.scheduler.get_time()); });
}

void Application::pause_delivery(Link& link, Duration duration) {
  SessionRecord* session = open_session(link);
  if (session == nullptr) return;
  const auto channel =
      static_cast<Channel>(process_.world.scheduler.draw_below(process_.world.options.channel_count));
  pause_channel(*session, channel, duration);
}

void Application::pause_delivery(Link& link, Channel channel, Duration duration) {
  if (SessionRecord* session = open_session(link)) pause_channel(*session, channel, duration);
}

void Application::pause_all_deliveries() {
  for (const std::string& name : process_.world.daemon_names) {
    SessionRecord* session = name == process_.name ? nullptr : open_session(process_.get_link(name));
    for (Channel channel = 0; channel < kChannelCount && session != nullptr; ++channel)
      pause_channel(*session, channel, 1h);
  }
}

void Application::block_handler(Duration duration) {
  handler_blocked_at_ = process_.world.scheduler.get_time();
  defer_action(duration, [this] {
    handler_blocked_at_.reset();
    schedule_dispatch();
  });
}

void Application::pause_channel(SessionRecord& session, Channel channel, Duration duration) {
  change_pause_count(session, channel, 1);
  defer_action(duration, [this, &session, channel] { change_pause_count(session, channel, -1); });
}

void Application::change_pause_count(SessionRecord& session, Channel channel, int change) {
  const int count = pause_counts_[{session.id, channel}] += change;
  process_.world.scheduler.write_trace("{} has {} pauses on channel {} of session {}", process_.label, count,
                                       channel, session.id);
  get_link(session).update_peer([&](Peer& peer) { peer.set_paused(session, channel, count > 0); });
}

bool Application::try_send(const Send& send) {
  World& world = process_.world;
  Message message = Checker::make_message(*send.session, send.channel, send.payload_bytes,
                                          send.metadata_bytes, send.remaining_hops);
  if (world.options.has_calls || world.options.tenant_limits) message.call_tag = {};
  message.min_map_epoch = world.fencing.draw_min_map_epoch();
  message.origin = world.fencing.make_origin(message);
  SendResult result;
  get_link(*send.session).update_peer([&](Peer& peer) {
    // A quarter of the sizes take the path of another shard.
    const bool is_reserved =
        send.payload_bytes % 4 == 1 &&
        flow::get_message_cost(message) <= peer.reserve_send_capacity(*send.session, send.channel);
    if (is_reserved) peer.record_new_message(message.channel);
    result = peer.send_message(*send.session, message, is_reserved ? Retry::unneeded : Retry::when_writable);
    check_that(result || !is_reserved, "session {} has refused a message within its reserved capacity",
               send.session->id);
    if (!result && peer.is_overloaded(*send.session, message.channel))
      ++world.checker.statistics.overload_refusals;
    world.checker.record_send(*send.session, message, result, process_.send_budget);
    check_that(result || result.error() != ErrorCode::unavailable || process_.is_memory_short(),
               "P4: session {} is unavailable although memory is not short", send.session->id);
  });
  if (!result && flow::is_refusal(result.error())) return false;
  if (send.cause && result && world.scheduler.draw_percent(world.options.await_forward_percent)) {
    get_link(*send.session).update_peer([&](Peer&) { Peer::request_confirmation(*send.session); });
    release_after_confirmation(send, *result, 4 * world.options.latency);
  } else if (send.cause) {
    release_token(*send.cause);
  }
  return true;
}

void Application::release_after_confirmation(const Send& forward, SequenceNumber sequence,
                                             Duration poll_interval) {
  if (forward.session->reset_reason || forward.session->get_confirmed(forward.channel) >= sequence)
    return release_token(forward.cause.value());
  process_.schedule_step(poll_interval, [=, this] {
    release_after_confirmation(forward, sequence, std::min<Duration>(2 * poll_interval, 500ms));
  });
}

void Application::start_send(Send send) {
  World& world = process_.world;
  const wire::MessageLimits& limits = process_.settings.limits;
  send.payload_bytes = std::min<std::size_t>(send.payload_bytes, limits.payload_bytes[send.channel]);
  if (world.scheduler.draw_percent(world.options.metadata_percent))
    send.metadata_bytes = std::min<std::size_t>(
        limits.metadata_bytes, world.scheduler.draw_scaled(std::size_t{2} * limits.metadata_bytes, 6));
  if (try_send(send)) return;
  const auto is_same_stream = [&](const Send& other) {
    return other.session == send.session && other.channel == send.channel && !other.cause;
  };
  if (send.cause) {
    change_pause_count(*send.cause->session, send.cause->channel, 1);
  } else if (std::ranges::any_of(refused_sends_, is_same_stream) ||
             world.scheduler.draw_percent(world.options.give_up_percent)) {
    return;
  }
  refused_sends_.push_back(send);
}

std::size_t Application::get_refused_bytes(const SessionRecord& session, Channel channel) const {
  std::size_t bytes = 0;
  for (const Send& send : refused_sends_) {
    const std::size_t cost = flow::get_message_cost(send.payload_bytes + send.metadata_bytes);
    if (send.session == &session && send.channel == channel && (bytes == 0 || cost < bytes)) bytes = cost;
  }
  return bytes;
}

void Application::retry_refused_sends(const SessionRecord& session) {
  refused_sends_.remove_if([&](const Send& send) {
    if (send.session != &session || !try_send(send)) return false;
    if (send.cause) change_pause_count(*send.cause->session, send.cause->channel, -1);
    return true;
  });
}

void Application::schedule_dispatch() {
  if (std::exchange(is_dispatch_scheduled_, true)) return;
  World& world = process_.world;
  process_.schedule_step(world.scheduler.draw_duration(2 * world.options.latency, 6),
                         [this] { dispatch_events(); });
}

void Application::dispatch_events() {
  is_dispatch_scheduled_ = false;
  for (std::size_t count = 1 + process_.world.scheduler.draw_below(8); count > 0; --count) {
    if (handler_blocked_at_ || !dispatch_event()) return;
  }
  schedule_dispatch();
}

void Application::dispatch_remaining_events() {
  while (dispatch_event()) {
  }
}

bool Application::dispatch_event() {
  World& world = process_.world;
  std::vector<Link*> links = process_.list_links();
  std::erase_if(links, [](const Link* link) { return !link->peer.has_event(); });
  if (links.empty()) return false;
  Event event;
  world.scheduler.draw_from(links)->update_peer([&](Peer& peer) {
    event = peer.take_event();
    auto& session = static_cast<SessionRecord&>(*event.session);
    Checker::record_handle(session);
    if (event.kind == Event::Kind::message) world.fencing.check_dispatch(get_link(session), event);
    if (event.kind == Event::Kind::reset) world.checker.record_notice(session, *event.notice);
  });
  auto& session = static_cast<SessionRecord&>(*event.session);
  if (event.kind == Event::Kind::message) hold_tenant_charge(session, event);
  if (event.kind == Event::Kind::message &&
      (!world.options.has_calls || is_plain_tag(event.message.call_tag))) {
    handle_message(session, event);
  } else {
    calls_.handle_event(session, event);
  }
  if (event.kind == Event::Kind::writable || event.kind == Event::Kind::reset) retry_refused_sends(session);
  if (event.kind == Event::Kind::reset) try_send({&session, 0, 0, 0});
  return true;
}

void Application::handle_message(SessionRecord& session, const Event& event) {
  World& world = process_.world;
  const Token token{&session, event.message.channel,
                    world.checker.record_delivery(session, event.sequence, event.message)};
  const std::size_t higher_channel_count = kChannelCount - 1 - token.channel;
  if (token.tag.remaining_hops > 0 && higher_channel_count > 0) {
    const bool is_reply = !world.options.is_ring() && world.scheduler.draw_percent(50);
    SessionRecord* target = is_reply ? &session : open_session(draw_link());
    if (target == nullptr) return release_token(token);
    const bool is_last_daemon = process_.get_node_index() + 1 == world.options.daemon_count;
    const std::size_t channel_step = world.options.is_ring()
                                         ? static_cast<std::size_t>(is_last_daemon)
                                         : 1 + world.scheduler.draw_scaled(higher_channel_count - 1, 6);
    start_send({target, static_cast<Channel>(token.channel + channel_step), draw_payload_bytes(),
                token.tag.remaining_hops - 1, token});
  } else if (world.has_faults && world.scheduler.draw_percent(world.options.blocked_handler_percent)) {
    handler_blocked_at_ = world.scheduler.get_time();
    defer_action(world.scheduler.draw_duration(20s, 10), [this, token] {
      handler_blocked_at_.reset();
      release_token(token);
      schedule_dispatch();
    });
  } else if (world.has_faults && world.scheduler.draw_percent(world.options.token_percent)) {
    defer_action(world.scheduler.draw_duration(10s, 10), [this, token] { release_token(token); });
  } else {
    release_token(token);
  }
}

void Application::release_token(const Token& token, ReleasedBy released_by) {
  process_.world.checker.record_release(token.tag, token.channel);
  if (const flow::Tenant* tenant = token.session->channels.get_tenant())
    tenant_charges_[{tenant->name, token.channel}].erase({token.session->id, token.tag.index + 1});
  get_link(*token.session).update_peer([&](Peer& peer) {
    peer.release_message(*token.session, token.channel, {token.tag.index + 1}, released_by);
  });
}

void Application::defer_action(Duration delay, std::function<void()> action) {
  process_.schedule_step(delay, [this, index = deferred_actions_.size()] {
    if (deferred_actions_[index]) std::exchange(deferred_actions_[index], nullptr)();
  });
  deferred_actions_.push_back(std::move(action));
}

void Application::stop_faults() {
  for (auto& action : deferred_actions_) {
    if (action) std::exchange(action, nullptr)();
  }
}

Duration Application::get_dispatch_stall() const {
  return handler_blocked_at_ ? process_.world.scheduler.get_time() - *handler_blocked_at_ : Duration::zero();
}

}  // namespace seqlink::session::simulation
