#include "simulation/session/simulation.h"

#include "seqlink/log.h"
#include "simulation/session/primary_scenario.h"

namespace seqlink::session::simulation {
namespace {

constexpr Duration kReconnectBound = 10s;
constexpr Duration kIdleInterval = 6s;

}  // namespace

Simulation::Simulation(std::uint64_t seed, Options options, bool is_tracing)
    : world_(seed, std::move(options), is_tracing),
      nodes_(world_.options.daemon_count + world_.options.client_count) {
  set_log_level(LogLevel::off);
  world_.scheduler.write_trace("{}", to_string(world_.options));
  for (std::size_t index = 0; index < world_.options.daemon_count; ++index) {
    world_.daemon_names.push_back(fmt::format("daemon.{}", index));
  }
  for (std::size_t index = 0; index < nodes_.size(); ++index) start_process(index);
  if (!world_.options.faults.empty()) inject_fault();
  world_.fencing.inject_fault();
}

void Simulation::start_process(std::size_t node_index) {
  Scheduler& scheduler = world_.scheduler;
  // Clients are controllers under the first name, and followers under the second.
  const std::string name = node_index < world_.options.daemon_count
                               ? world_.daemon_names[node_index]
                               : scheduler.draw_from({"admin.ops", "zone.ops"});
  const Process* previous = nodes_[node_index];
  // A correct wall clock is ahead of every earlier incarnation.
  Incarnation incarnation = std::max(world_.checker.get_highest_incarnation(name),
                                     previous == nullptr ? Incarnation{10} : previous->stored_incarnation);
  incarnation.value += 1 + scheduler.draw_below(2);
  if (world_.options.has_unreliable_disks && world_.has_faults && scheduler.draw_percent(50)) {
    incarnation.value =
        std::max<std::int64_t>(1, static_cast<std::int64_t>(incarnation.value - scheduler.draw_below(5)));
  }
  nodes_[node_index] = &world_.processes.emplace_back(world_, node_index, name, incarnation);
}

std::vector<Process*> Simulation::list_live_processes() {
  std::vector<Process*> processes;
  for (Process& process : world_.processes) {
    if (process.is_alive) processes.push_back(&process);
  }
  return processes;
}

std::vector<Link*> Simulation::list_links_with_sessions() {
  std::vector<Link*> links;
  for (const Process* process : list_live_processes()) {
    std::ranges::copy_if(process->list_links(), std::back_inserter(links),
                         [](const Link* link) { return link->current_session != nullptr; });
  }
  return links;
}

void Simulation::set_isolated(std::size_t node_index, bool is_isolated) {
  for (std::size_t other_index = 0; other_index < nodes_.size(); ++other_index) {
    world_.network.set_partitioned(node_index, other_index, is_isolated);
    world_.network.set_partitioned(other_index, node_index, is_isolated);
  }
}

void Simulation::cut_all_connections() {
  for (Socket* socket : world_.network.list_open_sockets()) world_.network.cut_connection(*socket, false);
}

void Simulation::inject_fault() {
  if (!world_.has_faults) return;
  Scheduler& scheduler = world_.scheduler;
  // Some faults come in quick succession, so that one lands inside the handshake that the previous one
  // caused.
  const Duration interval =
      scheduler.draw_percent(40) ? 4 * world_.options.latency : 2 * world_.options.fault_interval;
  scheduler.schedule_step(scheduler.draw_duration(interval), [this] { inject_fault(); });

  const Fault fault = scheduler.draw_from(world_.options.faults);
  if (fault == Fault::cut || fault == Fault::blackhole) {
    const std::vector<Socket*> sockets = world_.network.list_open_sockets();
    if (!sockets.empty())
      world_.network.cut_connection(*scheduler.draw_from(sockets), fault == Fault::blackhole);
  } else if (fault == Fault::bad_path) {
    world_.network.set_bad_path(
        {scheduler.draw_from({2U, 4U, 16U}), scheduler.draw_from({0U, 5U, 30U, 100U})});
  } else if (fault == Fault::firewall_flush) {
    world_.network.flush_firewall();
  } else if (fault == Fault::partition) {
    const std::size_t source_index = scheduler.draw_below(nodes_.size());
    const std::size_t target_index =
        (source_index + 1 + scheduler.draw_below(nodes_.size() - 1)) % nodes_.size();
    world_.network.set_partitioned(source_index, target_index, true);
    scheduler.schedule_step(scheduler.draw_duration(30s, 10), [this, source_index, target_index] {
      world_.network.set_partitioned(source_index, target_index, false);
    });
  } else if (const std::vector<Process*> processes = list_live_processes(); !processes.empty()) {
    Process& process = *scheduler.draw_from(processes);
    if (!process.is_paused() || fault == Fault::crash || fault == Fault::second_process ||
        fault == Fault::retirement) {
      inject_process_fault(fault, process);
    }
  }
}

void Simulation::inject_process_fault(Fault fault, Process& process) {
  Scheduler& scheduler = world_.scheduler;
  const std::size_t node_index = process.get_node_index();
  const std::vector<Link*> links = process.list_links();
  Link* link = links.empty() ? nullptr : scheduler.draw_from(links);
  if (fault == Fault::pause) {
    process.pause_process();
    scheduler.schedule_step(scheduler.draw_duration(30s, 10), [&process] { process.resume_process(); });
  } else if (fault == Fault::crash || fault == Fault::shutdown) {
    fault == Fault::crash ? process.crash_process(scheduler.draw_percent(50)) : process.shut_down();
    scheduler.schedule_step(scheduler.draw_duration(2s, 12), [this, node_index] {
      if (!nodes_[node_index]->is_alive) start_process(node_index);
    });
  } else if (fault == Fault::second_process && list_live_processes().size() < nodes_.size() + 2) {
    start_process(node_index);
  } else if (fault == Fault::advance_incarnation && !process.is_client) {
    process.advance_incarnation({});
  } else if ((fault == Fault::retirement || fault == Fault::map_update) && !process.is_client) {
    publish_incarnation(process, fault == Fault::retirement);
  } else if (fault == Fault::rebind && !process.is_client) {
    scheduler.write_trace("{} rebinds", process.label);
    for (Link* each_link : links) each_link->update_peer([](Peer& peer) { peer.replace_connection(); });
  } else if (fault == Fault::abort_connection && link != nullptr &&
             link->peer.get_active_connection().value != 0) {
    link->update_peer([&](Peer& peer) {
      peer.handle_connection_error(peer.get_active_connection(), {ErrorCode::io_error, "aborted"},
                                   scheduler.get_time());
    });
  } else if (fault == Fault::close_session && link != nullptr) {
    process.application.close_session(*link);
  } else if (fault == Fault::abandon_delivery && link != nullptr) {
    process.application.close_session(*link, ResetReason::delivery_abandoned);
  } else if (fault == Fault::pause_delivery && link != nullptr) {
    process.application.pause_delivery(*link, scheduler.draw_duration(20s, 8));
  }
}

// The cluster map reaches each process after its own delay.
void Simulation::publish_incarnation(const Process& subject, bool is_retired) {
  const Incarnation incarnation = subject.identity.incarnation;
  world_.checker.record_commit(subject);
  for (Process* process : list_live_processes()) {
    if (process->name == subject.name) continue;
    process->schedule_step(
        world_.scheduler.draw_duration(2s, 12), [this, process, &subject, incarnation, is_retired] {
          if (!world_.has_faults) return;
          world_.scheduler.write_trace("{} learns incarnation {} of {}, is_retired {}", process->label,
                                       incarnation.value, subject.name, is_retired);
          Link& link = process->get_link(subject.name);
          if (is_retired)
            world_.checker.record_retirement(link, incarnation, link.peer.get_known_incarnation());
          link.update_peer([&](Peer& peer) {
            peer.observe_incarnation(incarnation, is_retired, world_.scheduler.get_time());
            link.update_dial_enabled();
          });
        });
  }
}

void Simulation::stop_process(std::size_t node_index, StopKind kind) {
  Process& process = *nodes_[node_index];
  if (kind == StopKind::pause) process.pause_process();
  if (kind == StopKind::partition) set_isolated(node_index, true);
  if (kind == StopKind::pause_delivery) process.application.pause_all_deliveries();
}

void Simulation::stop_daemons(std::size_t count, StopKind kind) {
  for (std::size_t index = world_.options.daemon_count - count; index < world_.options.daemon_count; ++index)
    stop_process(index, kind);
}

// The one exception of P3: their accepted messages hold three quarters of the send limit.
bool Simulation::is_filled_by_stuck_daemons(const Process& sender) const {
  const Options& options = world_.options;
  std::size_t bytes = 0;
  const auto healthy_names =
      std::span(world_.daemon_names).first(options.daemon_count - options.stuck_daemon_count);
  for (const Link* link : sender.list_links()) {
    if (std::ranges::count(healthy_names, link->peer_name) > 0) continue;
    for (const std::size_t queued_bytes : link->queued_bytes) bytes += queued_bytes;
  }
  return 4 * bytes >= 3 * options.get_send_limit_bytes();
}

// The daemons with the first `daemon_count` indexes have to deliver everything that they offer each other.
void Simulation::wait_for_deliveries(std::size_t daemon_count, Duration max_gap, bool may_fill_send_limit) {
  struct Progress {
    std::size_t delivery_count = 0;
    TimePoint time;
  };

  std::vector<Progress> progress(kChannelCount, {0, world_.scheduler.get_time()});
  for (bool is_waiting = true; std::exchange(is_waiting, false); run_for(50ms)) {
    for (Channel channel = 0; channel < kChannelCount; ++channel) {
      std::size_t delivery_count = 0;
      bool has_work = false;
      for (std::size_t pair = 0; pair < daemon_count * daemon_count; ++pair) {
        Process& sender = *nodes_[pair / daemon_count];
        const std::string& name = world_.daemon_names[pair % daemon_count];
        const SessionRecord* session = name == sender.name ? nullptr : sender.get_link(name).current_session;
        if (session == nullptr) continue;
        const SessionRecord::Stream& stream = session->streams[channel];
        delivery_count += stream.dispatched_count;
        const std::size_t refused_bytes = sender.application.get_refused_bytes(*session, channel);
        has_work |= stream.dispatched_count < stream.messages.size() ||
                    (refused_bytes > 0 && !(may_fill_send_limit && is_filled_by_stuck_daemons(sender)));
      }
      const TimePoint now = world_.scheduler.get_time();
      if (!has_work || delivery_count != progress[channel].delivery_count)
        progress[channel] = {delivery_count, now};
      check_that(now - progress[channel].time <= max_gap,
                 "P3: stuck daemons stop channel {} between the others for {} ms", channel, max_gap / 1ms);
      is_waiting |= has_work;
    }
  }
}

void Simulation::check_isolation(bool may_fill_send_limit) {
  const Options& options = world_.options;
  const std::size_t healthy_count = options.daemon_count - options.stuck_daemon_count;
  const Duration max_gap = 1s;
  stop_daemons(options.stuck_daemon_count, options.stop_kind);
  run_for(options.fault_phase);
  world_.is_workload_running = false;
  wait_for_deliveries(healthy_count, max_gap, may_fill_send_limit);
  for (std::size_t index = 0; index < healthy_count; ++index)
    nodes_[index]->application.send_largest_messages();
  wait_for_deliveries(healthy_count, max_gap, may_fill_send_limit);
}

void Simulation::stop_faults() {
  world_.scheduler.write_trace("faults stop");
  world_.has_faults = world_.is_workload_running = false;
  for (Process* process : list_live_processes()) {
    if (nodes_[process->get_node_index()] != process)
      process->crash_process(world_.scheduler.draw_percent(50));
  }
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    if (!nodes_[index]->is_alive) start_process(index);
  }
  for (Process* process : nodes_) process->resume_process();
  world_.network.stop_faults();
  for (Process* process : nodes_) {
    if (process->is_stopped) process->advance_incarnation({});
    process->allow_connections();
    process->application.stop_faults();
  }
}

bool Simulation::has_live_peer(const Link& link) {
  if (get_certificate_name(link.peer_name) == link.peer_name) return !link.peer_name.starts_with("absent.");
  const SessionRecord* client_session = link.current_session->connection_counterpart;
  return client_session != nullptr && client_session->link->process->is_alive &&
         !client_session->reset_reason;
}

bool Simulation::is_connected(const Link& link) {
  if (link.current_session->connection.state == ConnectionState::disconnected) return false;
  check_that(link.peer.get_active_connection().value != 0,
             "P3: session {} is reported as connected without a connection", link.current_session->id);
  const Socket& socket = world_.network.get_socket(link.peer.get_active_connection());
  return !socket.is_severed && !socket.remote->is_severed && !socket.remote->is_closed;
}

bool Simulation::is_idle(const Link& link) {
  const SessionStatus status = link.peer.get_status(*link.current_session, world_.scheduler.get_time());
  return world_.options.session_timeout > kIdleInterval &&
         status.connection.state != ConnectionState::disconnected && status.queued_messages == 0 &&
         !status.is_closely_observed && status.silence < kIdleInterval;
}

// Returns when every session that can connect has done so.
void Simulation::wait_for_connections(bool includes_idle_sessions) {
  const TimePoint start = world_.scheduler.get_time();
  // Only a working connection restarts the bound, and no new session or incarnation.
  std::map<const Link*, TimePoint> due_times;
  for (bool is_waiting = true; is_waiting; run_for(250ms)) {
    is_waiting = false;
    const TimePoint now = world_.scheduler.get_time();
    const std::map<const Link*, TimePoint> previous_times = std::exchange(due_times, {});
    for (const Link* link : list_links_with_sessions()) {
      if (!has_live_peer(*link) || is_connected(*link)) continue;
      const auto previous = previous_times.find(link);
      // It may have become due just after the last check.
      const TimePoint due_since =
          previous != previous_times.end() ? previous->second : std::max(start, now - 250ms);
      due_times.emplace(link, due_since);
      is_waiting |= includes_idle_sessions || !is_idle(*link);
      check_that(now - due_since < kReconnectBound && now - start < 3 * kReconnectBound,
                 "P3: session {} of {} with {} has no working connection after 10 s",
                 link->current_session->id, link->owner.label, link->peer_name);
    }
  }
}

void Simulation::wait_for_drained_queues() {
  const auto is_drained = [](const Process* process) {
    return process->queued_bytes == 0 && !process->application.has_work();
  };
  TimePoint progress_time = world_.scheduler.get_time();
  while (!std::ranges::all_of(nodes_, is_drained)) {
    for (Link* link : list_links_with_sessions()) {
      if (!has_live_peer(*link)) link->owner.application.close_session(*link);
    }
    const std::uint64_t deliveries = get_statistics().deliveries;
    run_for(250ms);
    if (get_statistics().deliveries != deliveries) progress_time = world_.scheduler.get_time();
    check_that(world_.scheduler.get_time() - progress_time < kReconnectBound,
               "P3: messages are waiting, and none was delivered for 10 s");
  }
}

void Simulation::check_idle_state() {
  for (const Process* process : nodes_) {
    world_.checker.check_notices(*process);
    // A dead peer's part of one message stays until memory is short or the session ends.
    std::size_t partial_bytes = 0;
    for (const Link* link : process->list_links()) {
      if (link->current_session == nullptr || has_live_peer(*link)) continue;
      for (const ChannelState& channel : link->current_session->channels) {
        if (channel.receiver.has_partial_message() && channel.receiver.get_oldest_held().value == 0)
          partial_bytes += channel.receiver.get_account().get_used_bytes();
      }
    }
    check_that(process->inbox_budget.get_used_bytes() == partial_bytes &&
                   process->inbox_budget.get_borrowed_bytes() <= partial_bytes &&
                   process->send_budget.get_borrowed_bytes() == 0,
               "P4: the idle {} has {} inbox bytes, and borrows {} inbox bytes and {} send queue bytes",
               process->label, process->inbox_budget.get_used_bytes(),
               process->inbox_budget.get_borrowed_bytes(), process->send_budget.get_borrowed_bytes());
    for (const Link* link : process->list_links()) {
      const bool has_session = link->current_session != nullptr && has_live_peer(*link);
      check_that(link->connections.size() == (has_session ? 1 : 0),
                 "P3: the idle {} has {} connections with {}", process->label, link->connections.size(),
                 link->peer_name);
    }
  }
}

Statistics Simulation::finish_run() {
  stop_faults();
  const TimePoint handshake_deadline = world_.scheduler.get_time() + kReconnectBound;
  // In the other runs, the messages below are sent into the idle connections that are dead.
  wait_for_connections(/*includes_idle_sessions=*/world_.scheduler.draw_percent(50));
  wait_for_drained_queues();
  // Every pair has to be able to start or continue a session, whatever the faults have left in its records.
  for (Process* process : nodes_) process->application.send_to_all_daemons();
  wait_for_connections();
  wait_for_drained_queues();
  wait_for_connections();
  // The replacement that a rebind asked for can be waiting behind a half-open handshake.
  run_for(std::max(Duration::zero(), handshake_deadline - world_.scheduler.get_time()));

  // An idle cluster keeps its connections for longer than connection_timeout, and returns what it borrowed.
  const std::uint64_t activations = get_statistics().activations;
  run_for(7s);
  if (world_.scheduler.draw_percent(20)) {
    const std::uint64_t pings = get_statistics().pings;
    run_for(kIdleInterval);
    check_that(get_statistics().pings == pings,
               "P3: a keepalive is overdue in an idle cluster without faults");
  }
  check_that(get_statistics().activations == activations,
             "P3: an idle cluster without faults replaces a connection");
  check_idle_state();

  Statistics statistics = get_statistics();
  MessengerMetrics metrics;
  for (const Process& process : world_.processes) {
    for (const Link* link : process.list_links()) link->peer.add_metrics(metrics);
  }
  check_that(metrics.protocol_errors == 0, "protocol: correct peers caused {} protocol errors",
             metrics.protocol_errors);
  statistics.replays = metrics.messages_replayed;
  statistics.steps = world_.scheduler.get_step_count();
  return statistics;
}

Statistics run_seed(std::uint64_t seed, bool is_tracing, std::size_t payload_alignment_bytes) {
  Options options = draw_options(seed);
  options.payload_alignment_bytes = payload_alignment_bytes;
  Simulation simulation(seed, options, is_tracing);
  simulation.run_for(options.fault_phase);
  if (options.primary_trouble != PrimaryTrouble::none) {
    PrimaryScenario(simulation).run_scenario();
  } else if (options.stuck_daemon_count > 0) {
    simulation.check_isolation(/*may_fill_send_limit=*/true);
  }
  return simulation.finish_run();
}

}  // namespace seqlink::session::simulation
