#include "simulation/session/options.h"

#include "flow/memory_budget.h"

namespace seqlink::session::simulation {

namespace {

void draw_overload(Random& random, Options& options) {
  options.limit_bytes = random.draw_from({64 << 10, 256 << 10});
  options.payload_bytes = options.max_message_bytes = options.limit_bytes / random.draw_from({16, 16, 32});
  options.has_fixed_size = random.draw_percent(50);
  options.burst_count = 12;
}

void draw_overloaded_cycles(Random& random, Options& options, Forwarding forwarding) {
  draw_overload(random, options);
  options.forwarding = forwarding;
  options.daemon_count = random.draw_from({2, 3, 6});
  options.channel_count = random.draw_from<Channel>({2, 4, kChannelCount});
  options.forward_percent = 100;
  options.max_hop_count = options.is_ring() ? options.daemon_count - 1 : 4;
  if (options.is_ring()) options.client_count = 0;
}

// Any channel can be large, and the limit is the lowest that Messenger::create accepts.
void draw_channel_maxima(Random& random, Options& options) {
  options.has_smaller_receiver = false;
  options.channel_max_message_bytes.resize(1 + random.draw_below(kChannelCount));
  for (std::size_t& max_bytes : options.channel_max_message_bytes)
    max_bytes = random.draw_from<std::size_t>({0, options.max_message_bytes / 8, options.max_message_bytes});
  options.limit_bytes =
      flow::get_sufficient_limit(64 << 10, options.max_message_bytes, options.channel_max_message_bytes);
}

// Without other faults, so that any gap in delivery is due to the stuck daemons.
void draw_stuck_daemons(Random& random, Options& options) {
  draw_overload(random, options);
  options.daemon_count = random.draw_from({3, 5, 8});
  options.stuck_daemon_count = 1 + random.draw_below(options.daemon_count - 2);
  options.stop_kind = random.draw_from({StopKind::pause, StopKind::partition, StopKind::pause_delivery});
  options.first_connection_timeout = random.draw_from<Duration>({6s, 30s});
  options.session_timeout = 300s;
  options.latency = random.draw_from<Duration>({100us, 2ms});
  options.fault_phase = 20 * options.latency + random.draw_duration(100 * options.latency);
  options.send_interval = options.fault_phase / 15;
  options.client_count = 0;
  options.has_smaller_receiver = false;
  options.faults.clear();
  options.delayed_record_percent = options.faulty_connection_percent = options.lost_secret_percent = 0;
  options.forward_percent = options.token_percent = options.blocked_handler_percent =
      options.give_up_percent = 0;
}

void draw_calls(Random& random, Options& options) {
  if (random.draw_percent(70)) draw_overload(random, options);
  options.has_calls = true;
  if (options.burst_count > 3 && random.draw_percent(15)) options.client_count = 16;
  options.call_failure_percent = random.draw_from({0, 30, 100});
  options.worker_percent = random.draw_from({0, 50, 100});
  options.worker_time = random.draw_from<Duration>({100us, 20ms});
  options.max_requests_in_progress = random.draw_from({1U, 4U, 64U});
}

// Has the proportions of the default limits, and no other faults.
Options draw_primary_scenario(Random& random, std::initializer_list<PrimaryTrouble> troubles) {
  Options options{.limit_bytes = 1 << 20, .max_message_bytes = 64 << 10};
  options.primary_trouble = random.draw_from(troubles);
  if (options.primary_trouble == PrimaryTrouble::stuck_replicas ||
      options.primary_trouble == PrimaryTrouble::mixed_writes)
    options.stuck_daemon_count = 1 + random.draw_below(3);
  options.daemon_count = 2 + options.stuck_daemon_count;
  options.stop_kind = random.draw_from({StopKind::pause, StopKind::partition, StopKind::pause_delivery});
  options.client_count = random.draw_from({4, 12, 24});
  options.burst_count = random.draw_from({1, 2, 4});
  options.payload_bytes = options.max_message_bytes / random.draw_from({1, 4, 16});
  options.has_fixed_size = options.has_calls = true;
  options.latency = random.draw_from<Duration>({100us, 2ms});
  options.record_bytes = wire::kMaxRecordFrameBytes;
  options.send_interval = 1'000'000h;
  options.worker_percent = random.draw_from({0, 100});
  options.worker_time = 100us;
  if (options.primary_trouble == PrimaryTrouble::overload) {
    options.payload_bytes = options.max_message_bytes / 16;
    options.worker_percent = 100;
    options.worker_time = 50ms;
  } else if (options.primary_trouble == PrimaryTrouble::unread_replies) {
    options.burst_count = random.draw_from({1, 8, 24});
  }
  return options;
}

Options draw_workload_and_faults(Random& random) {
  Options options;
  options.daemon_count = random.draw_from({2, 2, 2, 3, 3, 5});
  options.client_count = random.draw_from({0, 0, 0, 1, 2});
  options.session_timeout = random.draw_from<Duration>({2s, 8s, 300s, 300s});
  options.limit_bytes = random.draw_from({64 << 10, 256 << 10, 1 << 20, 8 << 20, 32 << 20});
  options.max_message_bytes =
      std::min<std::size_t>(512 << 10, options.limit_bytes / random.draw_from({16, 32, 128}));
  options.absent_peer_count = random.draw_from({0, 0, 0, 0, 0, 0, 1, 4});
  options.has_smaller_receiver = random.draw_percent(5);

  options.latency = random.draw_from<Duration>({100us, 2ms, 40ms});
  options.record_bytes = random.draw_from({1024, 4096, 66048});
  options.socket_buffer_bytes = random.draw_from({2 << 10, 32 << 10, 1 << 20});
  options.delayed_record_percent = random.draw_from({0, 0, 2, 20});
  options.faulty_connection_percent = random.draw_from({0, 0, 20, 60});

  options.fault_phase = random.draw_from<Duration>({300ms, 3s, 3s, 15s});
  options.fault_interval = options.fault_phase / random.draw_from({2, 8, 30});
  options.send_interval = options.fault_phase / random.draw_from({3, 10, 25});
  options.burst_count = random.draw_from({1, 3, 12});
  options.payload_bytes =
      std::min(options.max_message_bytes, random.draw_from<std::size_t>({64, 4 << 10, 64 << 10}));
  options.channel_count = random.draw_from<Channel>({1, 2, 4, kChannelCount});
  options.forward_percent = random.draw_from({0, 30, 100});
  options.token_percent = random.draw_from({0, 0, 30});
  options.blocked_handler_percent = random.draw_from({0, 0, 5});

  options.has_unreliable_disks = random.draw_percent(50);
  const unsigned enabled_percent = random.draw_from({15, 40, 80});
  for (std::size_t fault = 0; fault < kFaultCount; ++fault) {
    if (random.draw_percent(enabled_percent)) options.faults.push_back(static_cast<Fault>(fault));
  }
  options.peer_percent = random.draw_from({30, 100});
  options.first_connection_timeout = random.draw_from<Duration>({6s, 6s, 6s, 1500ms});
  options.lost_secret_percent = random.draw_from({0, 20});
  options.max_join_delay = random.draw_from<Duration>({0s, 8s});
  options.metadata_percent = random.draw_from({0, 50});
  options.give_up_percent = random.draw_from({0, 0, 50});
  options.await_forward_percent = random.draw_from({0, 50});
  if (random.draw_percent(30)) {
    for (std::uint32_t& weight : options.channel_weights)
      weight = random.draw_from({1U, 3U, kMaxChannelWeight});
  }
  if (random.draw_percent(15)) {
    draw_overloaded_cycles(random, options, random.draw_from({Forwarding::any_peer, Forwarding::ring}));
  } else if (random.draw_percent(5)) {
    draw_stuck_daemons(random, options);
  } else if (random.draw_percent(20)) {
    draw_calls(random, options);
  }
  if (random.draw_percent(20)) draw_channel_maxima(random, options);
  std::ignore = random.draw_percent(15);  // Keeps the later options of the regression seeds.
  options.observed_percent = random.draw_from({0, 30});
  if (random.draw_percent(50)) options.dial_window_per_peer = DialSpread::kMaxWindow;
  options.instant_dial_percent = random.draw_from({0, 80});
  using enum PrimaryTrouble;
  if (random.draw_percent(2))
    return draw_primary_scenario(random,
                                 {stuck_replicas, stuck_replicas, dying_readers, dying_writers, overload});
  return random.draw_percent(1) ? draw_primary_scenario(random, {mixed_writes, unread_replies}) : options;
}

}  // namespace

Options draw_options(std::uint64_t seed) {
  Random random(~seed);
  Options options = draw_workload_and_faults(random);
  if (seed % 8 == 7) options.send_limit_factor = random.draw_from({2, 4, 8});
  options.has_probes = seed % 3 == 0;
  if (seed % 11 < 4 && !options.faults.empty())
    options.faults.insert(options.faults.end(), {Fault::bad_path, Fault::bad_path, Fault::firewall_flush});
  if (seed % 13 == 0 && !options.faults.empty()) options.slow_ack_node_count = 1;
  options.has_fencing = seed >= kFirstFencingSeed && options.stuck_daemon_count == 0 &&
                        options.primary_trouble == PrimaryTrouble::none;
  if (options.has_fencing && !options.is_ring())
    options.client_count = std::max<std::size_t>(options.client_count, 1);
  if (seed % 5 == 0) options.target_queueing_delay = 10ms;
  if (seed % 7 == 3 && options.primary_trouble == PrimaryTrouble::none) {
    options.tenant_limits = {.max_requests = random.draw_from<std::uint64_t>({1, 3, 20}),
                             .max_request_bytes = random.draw_from<std::uint64_t>({1, 8 << 10, 1 << 30})};
  }
  return options;
}

std::string to_string(const Options& options) {
  return fmt::format(
      "daemon_count {} client_count {} absent_peer_count {} stuck_daemon_count {} stop_kind {} "
      "primary_trouble {} "
      "session_timeout {} s limit_bytes {} send_limit_factor {} "
      "max_message_bytes {} payload_bytes {} channel_count {} forward_percent {} forwarding {}",
      options.daemon_count, options.client_count, options.absent_peer_count, options.stuck_daemon_count,
      static_cast<int>(options.stop_kind), static_cast<int>(options.primary_trouble),
      options.session_timeout / 1s, options.limit_bytes, options.send_limit_factor, options.max_message_bytes,
      options.payload_bytes, options.channel_count, options.forward_percent,
      static_cast<int>(options.forwarding));
}

}  // namespace seqlink::session::simulation
