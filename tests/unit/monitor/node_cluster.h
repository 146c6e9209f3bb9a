// Nodes on memory disks, stepped one message or background task at a time, for scripted tests of sync.
// Messages arrive in order, and time advances only when nothing else is left to do.
#pragma once

#include <random>
#include <set>

#include "monitor/node.h"
#include "support/monitor/memory_disk.h"
#include "unit/monitor/test_helpers.h"

namespace seqlink::monitor {

inline constexpr const char* kClusterId = "test-cluster";

class NodeCluster {
 public:
  struct Packet {
    std::size_t sender = 0;
    std::size_t recipient = 0;
    Message message;

    [[nodiscard]] bool has_kind(PeerMessageKind kind) const {
      return decode_peer_header(kClusterId, message) == kind;
    }
  };

  // Starts the monitors and waits for a leader. The log and the chunks are small, so that a few hundred
  // writes lead to a sync of many chunks.
  explicit NodeCluster(std::size_t monitor_count = 3, const std::function<void(NodeConfig&)>& configure = {});
  ~NodeCluster();

  [[nodiscard]] static std::string get_name(std::size_t id) { return "monitor." + std::to_string(id); }
  // The fingerprint of the monitor's key.
  [[nodiscard]] static std::string get_key(std::size_t id) {
    return std::string(63, '0') + std::to_string(id);
  }
  [[nodiscard]] Node& get_node(std::size_t id);
  [[nodiscard]] MemoryDisk& get_disk(std::size_t id);
  [[nodiscard]] const std::string& get_log(std::size_t id) const;
  [[nodiscard]] TimePoint get_time() const { return now_; }

  // A power loss.
  void stop_monitor(std::size_t id);
  // Stops the monitor first. With `image`, replaces its disk.
  void start_monitor(std::size_t id, const std::optional<MemoryDiskImage>& image = std::nullopt);
  // Adds `key` to the monitor's files, which its next start reads.
  void save_revoked_key(std::size_t id, const std::string& key);

  void run_step();
  // Throws after 10 minutes of virtual time.
  void run_until(const std::function<bool()>& condition);
  void run_for(Duration duration);
  std::size_t wait_for_leader();
  // Until every running monitor follows or leads, with the leader's store, and that matches its records.
  void wait_for_convergence();

  void submit_request(std::size_t id, const client::proto::Request& request,
                      const std::string& client_name = "admin.0#1", const ClientKeys& client_keys = {});
  client::proto::Response wait_for_response();
  client::proto::Response execute_request(std::size_t id, const client::proto::Request& request);
  // Commits `count` new keys.
  void write_keys(int count);

  // Returns whether to deliver the packet, which it may change.
  std::function<bool(Packet&)> filter_packet;
  std::deque<Packet> packets;
  std::set<std::pair<std::size_t, Lane>> stalled_lanes;  // The tasks of such a monitor and lane wait.
  std::vector<Message> client_map_messages;
  std::vector<client::proto::WatchProgress> watch_progress_messages;
  std::vector<client::proto::WatchEvents> watch_events_messages;
  std::map<std::size_t, consensus::WallTime> wall_times;  // By monitor. They do not advance.
  std::set<std::string> closed_session_names;
  std::set<std::string> refusing_addresses;  // check_monitor_address fails for these.
  std::map<std::size_t, MemberAddresses> announced_members;

 private:
  class Machine;

  bool run_background_task();

  NodeConfig config_;
  TimePoint now_{std::chrono::hours(1)};
  std::mt19937_64 generator_{1};
  std::vector<std::unique_ptr<Machine>> machines_;
  std::deque<client::proto::Response> responses_;
  std::uint64_t write_count_ = 0;
  std::size_t sender_id_ = 0;  // Of the last delivered packet.
};

}  // namespace seqlink::monitor
