// What the parts of one load daemon share. It is immutable once loaded, except for the control block's and
// the recorder's contents, which are safe from any thread.
#pragma once

#include <filesystem>
#include <memory>

#include "bench/daemon/control_block.h"
#include "bench/daemon/transport.h"
#include "bench/workload/topology.h"
#include "bench/workload/workload.h"
#include "check/recorder.h"

namespace CLI {
class App;
}  // namespace CLI

namespace seqlink::bench {

struct DaemonArguments {
  std::filesystem::path run_directory;
  std::filesystem::path history_directory;
  std::filesystem::path authority_directory;
  std::filesystem::path data_directory;
  std::uint32_t daemon_index = 0;
};

void add_daemon_options(CLI::App& app, DaemonArguments& arguments);

struct DaemonContext {
  DaemonArguments arguments;
  Workload workload;
  Topology topology;
  ControlBlock control;
  TransportConfig transport_config;
  std::unique_ptr<check::Recorder> recorder;

  [[nodiscard]] std::uint32_t get_peer_count() const {
    return static_cast<std::uint32_t>(transport_config.peers.size());
  }
  [[nodiscard]] std::uint32_t get_peer_daemon_index(std::uint32_t peer_index) const {
    return transport_config.peers[peer_index].daemon_index;
  }
  [[nodiscard]] DaemonSlot& get_own_slot() const { return control.get_slots()[arguments.daemon_index]; }
  [[nodiscard]] DaemonSlot& get_peer_slot(std::uint32_t peer_index) const {
    return control.get_slots()[get_peer_daemon_index(peer_index)];
  }
  [[nodiscard]] Phase get_phase() const { return control.get_header().phase; }
  [[nodiscard]] TimePoint get_start_time() const { return control.get_header().start_time; }
  // The time since the start of the measured interval.
  [[nodiscard]] Duration get_run_time() const { return Clock::now() - get_start_time(); }
};

[[nodiscard]] Result<DaemonContext> load_daemon_context(const DaemonArguments& arguments);

}  // namespace seqlink::bench
