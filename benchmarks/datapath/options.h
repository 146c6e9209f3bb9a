// The parameters of one trial: a closed loop of writes between one measured daemon and its peers, on
// loopback.
#pragma once

#include <cstdint>
#include <string>

namespace CLI {
class App;
}

namespace seqlink::datapath {

enum class Backend { seqlink, tcp, zeromq, grpc };

enum class Pattern {
  send,       // The daemon writes to random peers.
  receive,    // The peers write to the daemon.
  replicate,  // The peers write to the daemon, which forwards each write to two peers before it replies.
};

inline constexpr std::uint32_t kMaxPeerCount = 1000;
inline constexpr std::uint32_t kMaxThreadCount = 16;
inline constexpr std::uint32_t kMaxReplicatedBytes = 64 << 10;

// add_trial_options describes each member.
struct Options {
  Backend backend = Backend::seqlink;
  Pattern pattern = Pattern::send;
  std::uint32_t peer_count = 200;
  std::uint32_t thread_count = 1;
  std::uint32_t window = 256;
  std::uint32_t write_bytes = 4096;
  std::uint32_t source_mib = 0;
  bool is_encrypted = true;
  bool checks_payloads = true;
  bool polls_peers = true;
  bool polls_daemon = false;
  std::uint32_t warmup_ms = 200;
  std::uint32_t duration_ms = 600;

  std::string congestion_control;
  std::uint32_t max_flush_count = kMaxPeerCount;

  std::uint32_t sender_count = 0;
  bool batches_sends = true;
  bool uses_call_groups = false;
  std::uint32_t busy_poll_us = 0;
  std::uint32_t alignment_bytes = 1;
  std::uint32_t echo_interval_us = 0;

  // The writes that a peer keeps outstanding.
  [[nodiscard]] std::uint32_t get_peer_window(std::uint32_t peer_index) const {
    const std::uint32_t total = pattern == Pattern::send ? 0 : window * thread_count;
    return total / peer_count + (peer_index < total % peer_count ? 1 : 0);
  }
};

// Parsing `command` then fills and validates `options`.
void add_trial_options(CLI::App& command, Options& options);
// Of a repeated option, the last value applies. Throws CLI::ParseError.
[[nodiscard]] Options parse_trial_options(const std::string& arguments);

}  // namespace seqlink::datapath
