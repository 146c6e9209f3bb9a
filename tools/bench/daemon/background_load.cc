#include "bench/daemon/background_load.h"

#include <csignal>
#include <mutex>
#include <set>

#include "bench/daemon/signals.h"
#include "bench/workload/random.h"
#include "bench/workload/workload.h"
#include "common/result.h"
#include "seqlink/cluster.h"

namespace seqlink::bench {
namespace {

constexpr std::size_t kWriteBytes = 4096;
constexpr std::size_t kReplicaCount = 2;

// The up daemons that follow this one in name order, cyclically. Safe from any thread.
class PeerSet {
 public:
  PeerSet(std::string own_name, std::uint32_t max_count)
      : own_name_(std::move(own_name)), max_count_(max_count) {}

  void apply_map_change(const DaemonList& changes) {
    const std::lock_guard lock(mutex_);
    for (const DaemonInfo& daemon : changes.daemons) {
      if (daemon.state == DaemonState::up && daemon.name != own_name_) {
        up_names_.insert(daemon.name);
      } else {
        up_names_.erase(daemon.name);
      }
    }
    peer_names_.clear();
    for (auto name = up_names_.upper_bound(own_name_);
         peer_names_.size() < std::min(max_count_, up_names_.size()); ++name) {
      if (name == up_names_.end()) name = up_names_.begin();
      peer_names_.push_back(*name);
    }
  }

  std::vector<std::string> draw_replicas(Random& random) {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> replicas;
    if (peer_names_.empty()) return replicas;
    const std::size_t first_index = random.draw_index(peer_names_.size());
    for (std::size_t offset = 0; offset < std::min(kReplicaCount, peer_names_.size()); ++offset) {
      replicas.push_back(peer_names_[(first_index + offset) % peer_names_.size()]);
    }
    return replicas;
  }

 private:
  const std::string own_name_;
  const std::size_t max_count_;
  std::mutex mutex_;
  std::set<std::string> up_names_;
  std::vector<std::string> peer_names_;
};

}  // namespace

Result<void> run_background_load(const BackgroundLoadOptions& options) {
  block_signals({SIGINT, SIGTERM});
  auto config = load_cluster_config(options.config_path);
  SEQLINK_RETURN_IF_ERROR(config);
  PeerSet peers(config->messenger.name, options.max_peer_count);
  Random random(std::hash<std::string>{}(config->messenger.name), SeedDomain::arrivals);

  // A write has a payload and a reply has none. Nothing waits for a reply, so refused sends are not retried.
  Handlers handlers{.on_message = [](Delivery& delivery) {
    if (!delivery.message.payload.empty()) (void)delivery.session.send({});
  }};
  auto member = ClusterMember::create(
      std::move(*config), std::move(handlers),
      {.on_map_change = [&](const DaemonList& changes) { peers.apply_map_change(changes); }});
  SEQLINK_RETURN_IF_ERROR(member);

  const Message write{.payload = Payload::adopt_string(std::string(kWriteBytes, 'w'))};
  const auto draw_next_time = [&] {
    if (options.operations_per_second == 0) return TimePoint::max();
    return Clock::now() + to_duration(random.draw_exponential() / options.operations_per_second);
  };
  while (!wait_for_signal({SIGINT, SIGTERM}, draw_next_time())) {
    for (const std::string& name : peers.draw_replicas(random)) {
      if (const auto session = (*member)->get_messenger().open_session(name)) (void)session->send(write);
    }
  }
  return {};
}

}  // namespace seqlink::bench
