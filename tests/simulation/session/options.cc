#include "simulation/session/options.h"

#include "seqlink/message.h"

namespace seqlink::session::simulation {

namespace {

// The largest messages for which docs/concepts/guarantees.md promises a ring without a deadlock.
void draw_ring(Random& random, Options& options) {
  options.forwarding = random.draw_from({Forwarding::mixed_size_ring, Forwarding::equal_size_ring});
  options.daemon_count = random.draw_from({2, 3, 6});
  options.client_count = options.absent_peer_count = 0;
  options.has_smaller_receiver = false;
  options.forward_percent = 100;
  options.burst_count = 12;
  options.max_hop_count = 6;
  // Forwarding a message of an ended session frees no space at its sender, so the bounds exclude resets.
  options.session_timeout = 300s;
  std::erase_if(options.faults, [](Fault fault) {
    return (fault >= Fault::crash && fault <= Fault::retirement) || fault == Fault::close_session;
  });
  const std::size_t divisor = options.forwarding == Forwarding::mixed_size_ring ? options.daemon_count : 1;
  options.payload_bytes =
      std::min(options.max_message_bytes, options.limit_bytes * 3 / 8 / divisor - kMessageOverheadBytes);
}

// Cycles that often need more memory than exists.
void draw_overloaded_mesh(Random& random, Options& options) {
  options.limit_bytes = random.draw_from({8 << 10, 32 << 10});
  options.payload_bytes = options.max_message_bytes = options.limit_bytes / random.draw_from({2, 4});
  options.forward_percent = 100;
  options.burst_count = 12;
  options.max_hop_count = 4;
}

}  // namespace

Options draw_options(std::uint64_t seed) {
  Random random(~seed);
  Options options;
  options.daemon_count = random.draw_from({2, 2, 2, 3, 3, 4});
  options.client_count = random.draw_from({0, 0, 0, 1, 2});
  options.session_timeout = random.draw_from<Duration>({2s, 8s, 300s, 300s});
  options.limit_bytes = random.draw_from({8 << 10, 32 << 10, 128 << 10, 1 << 20});
  options.max_message_bytes = options.limit_bytes / random.draw_from({2, 4, 16});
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
  options.channel_count = random.draw_from<Channel>({1, 1, 2, kChannelCount});
  options.forward_percent = random.draw_from({0, 30, 100});
  options.token_percent = random.draw_from({0, 0, 30});
  options.blocked_handler_percent = random.draw_from({0, 0, 5});

  options.has_unreliable_disks = random.draw_percent(50);
  const unsigned enabled_percent = random.draw_from({15, 40, 80});
  for (std::size_t fault = 0; fault < kFaultCount; ++fault) {
    if (random.draw_percent(enabled_percent)) options.faults.push_back(static_cast<Fault>(fault));
  }
  if (random.draw_percent(25)) options.forwarding = Forwarding::any_size;
  if (random.draw_percent(10)) {
    draw_ring(random, options);
  } else if (random.draw_percent(5)) {
    draw_overloaded_mesh(random, options);
  }
  return options;
}

std::string to_string(const Options& options) {
  return fmt::format(
      "daemon_count {} client_count {} absent_peer_count {} session_timeout {} s limit_bytes {} "
      "max_message_bytes {} payload_bytes {} channel_count {} forward_percent {} forwarding {}",
      options.daemon_count, options.client_count, options.absent_peer_count, options.session_timeout / 1s,
      options.limit_bytes, options.max_message_bytes, options.payload_bytes, options.channel_count,
      options.forward_percent, static_cast<int>(options.forwarding));
}

}  // namespace seqlink::session::simulation
