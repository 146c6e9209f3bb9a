#include "unit/monitor/node_cluster.h"

#include <algorithm>

#include "monitor/offline/offline.h"

namespace seqlink::monitor {

class NodeCluster::Machine final : public Environment {
 public:
  Machine(NodeCluster& cluster, std::size_t id) : cluster_(cluster), id_(id) {}

  TimePoint get_time() override { return cluster_.now_; }
  consensus::WallTime get_wall_time() override { return cluster_.wall_times[id_]; }
  std::uint64_t draw_random() override { return cluster_.generator_(); }
  void check_monitor_address(const std::string& /*monitor_name*/, const std::string& address,
                             std::function<void(Result<void>)> done) override {
    Result<void> result;
    if (cluster_.refusing_addresses.contains(address))
      result = make_error(ErrorCode::connection_refused, address);
    run_task(Lane::address_check, [result] { return result; }, std::move(done));
  }
  void fetch_revoked_keys(const std::map<std::string, std::string>& addresses,
                          const std::function<void(const std::vector<MemberAnswer>&)>& done) override {
    std::vector<MemberAnswer> answers;
    for (std::size_t id = 0; id < cluster_.machines_.size(); ++id) {
      if (!addresses.contains(get_name(id)) || !cluster_.machines_[id]->node) continue;
      const std::set<std::string>& keys = cluster_.machines_[id]->saved_revoked_keys;
      answers.push_back({get_name(id), {get_key(id)}, {keys.begin(), keys.end()}});
    }
    run_task(Lane::address_check, [answers] { return answers; }, done);
  }
  void announce_members(const MemberAddresses& members) override {
    cluster_.announced_members[id_] = members;
  }
  std::vector<std::string> get_sender_keys() override { return {get_key(cluster_.sender_id_)}; }
  void close_monitor_session(const std::string& monitor_name) override {
    cluster_.closed_session_names.insert(monitor_name);
  }
  void send_to_monitor(const std::string& monitor_name, Message message) override {
    cluster_.packets.push_back(
        {id_, static_cast<std::size_t>(monitor_name.back() - '0'), std::move(message)});
  }
  void send_to_client(const std::string& /*client_name*/, Message message) override {
    if (map::is_map_message(message)) return cluster_.client_map_messages.push_back(std::move(message));
    if (client::get_message_type(message) == client::MessageType::watch_events) {
      return require_value(client::decode_message(message, client::MessageType::watch_events,
                                                  cluster_.watch_events_messages.emplace_back()));
    }
    if (client::get_message_type(message) == client::MessageType::watch_progress) {
      return require_value(client::decode_message(message, client::MessageType::watch_progress,
                                                  cluster_.watch_progress_messages.emplace_back()));
    }
    require_value(
        client::decode_message(message, client::MessageType::response, cluster_.responses_.emplace_back()));
  }
  // One queue for all lanes. `work` and `done` are separate steps, so that a crash can fall between them.
  void run_in_background(Lane lane, std::function<void()> work, std::function<void()> done) override {
    tasks.emplace_back(lane, std::move(work));
    tasks.emplace_back(lane, std::move(done));
  }
  void start_disk_verification(VerificationPriority /*priority*/, const VerificationWork& work,
                               const std::function<void(Result<void>)>& done) override {
    run_task(Lane::address_check, [work] { return work([] { return Result<void>{}; }); }, done);
  }
  void write_log(LogLevel /*level*/, std::string_view text) override { log.append(text).push_back('\n'); }

  MemoryDisk disk;
  std::unique_ptr<Node> node;
  std::deque<std::pair<Lane, std::function<void()>>> tasks;
  std::string log;
  std::set<std::string> saved_revoked_keys;

 private:
  NodeCluster& cluster_;
  std::size_t id_;
};

NodeCluster::NodeCluster(std::size_t monitor_count, const std::function<void(NodeConfig&)>& configure) {
  config_.cluster_id = kClusterId;
  config_.consensus.retained_log_bytes = 4096;
  config_.consensus.max_retained_log_bytes = 256 << 10;
  config_.consensus.window_entries =
      4;  // As with the defaults, the padding is a fraction of the retained log.
  config_.sync.chunk_bytes = 512;
  config_.sync.window_chunks = 2;
  // Tests leave a disk no space for a checkpoint, and still write.
  config_.space = {.log_floor_bytes = 0, .copy_count = 0};
  if (configure) configure(config_);
  for (std::size_t id = 0; id < monitor_count; ++id) {
    config_.monitor_addresses[get_name(id)] = "192.0.2.1:710" + std::to_string(id);
    machines_.push_back(std::make_unique<Machine>(*this, id));
    require_value(initialize_disk(get_disk(id), {kClusterId, get_name(id)}));
  }
  for (std::size_t id = 0; id < monitor_count; ++id) start_monitor(id);
  wait_for_convergence();
}

NodeCluster::~NodeCluster() {
  if (!testing::Test::HasFailure() && std::uncaught_exceptions() == 0) return;
  for (const auto& machine : machines_) std::cerr << "----\n" << machine->log;
}

Node& NodeCluster::get_node(std::size_t id) { return *machines_[id]->node; }
MemoryDisk& NodeCluster::get_disk(std::size_t id) { return machines_[id]->disk; }
const std::string& NodeCluster::get_log(std::size_t id) const { return machines_[id]->log; }

void NodeCluster::stop_monitor(std::size_t id) {
  machines_[id]->tasks.clear();
  machines_[id]->node.reset();
  get_disk(id).crash();
}

void NodeCluster::start_monitor(std::size_t id, const std::optional<MemoryDiskImage>& image) {
  stop_monitor(id);
  if (image) get_disk(id) = MemoryDisk(*image);
  config_.name = get_name(id);
  NodeConfig config = config_;
  config.revoked_keys.insert(machines_[id]->saved_revoked_keys.begin(),
                             machines_[id]->saved_revoked_keys.end());
  machines_[id]->node = require_value(Node::create(config, get_disk(id), *machines_[id]));
}

void NodeCluster::save_revoked_key(std::size_t id, const std::string& key) {
  machines_[id]->saved_revoked_keys.insert(key);
}

bool NodeCluster::run_background_task() {
  for (std::size_t id = 0; id < machines_.size(); ++id) {
    auto& tasks = machines_[id]->tasks;
    const auto next = std::ranges::find_if(
        tasks, [&](const auto& task) { return !stalled_lanes.contains({id, task.first}); });
    if (next == tasks.end()) continue;
    const std::function<void()> task = std::move(next->second);
    tasks.erase(next);
    task();
    get_node(id).flush();
    return true;
  }
  return false;
}

void NodeCluster::run_step() {
  if (run_background_task()) return;
  if (!packets.empty()) {
    Packet packet = std::move(packets.front());
    packets.pop_front();
    if ((filter_packet && !filter_packet(packet)) || !machines_[packet.recipient]->node) return;
    sender_id_ = packet.sender;
    get_node(packet.recipient).handle_monitor_message(get_name(packet.sender), packet.message);
    return get_node(packet.recipient).flush();
  }
  now_ += std::chrono::milliseconds(10);
  for (const auto& machine : machines_) {
    if (!machine->node) continue;
    machine->node->handle_tick();
    machine->node->flush();
  }
}

void NodeCluster::run_until(const std::function<bool()>& condition) {
  const TimePoint deadline = now_ + std::chrono::minutes(10);
  while (!condition()) {
    if (now_ > deadline) throw std::runtime_error("run_until timed out");
    run_step();
  }
}

void NodeCluster::run_for(Duration duration) {
  for (const TimePoint deadline = now_ + duration; now_ < deadline;) run_step();
}

std::size_t NodeCluster::wait_for_leader() {
  const auto find_leader = [&] {
    return std::ranges::find_if(machines_,
                                [](const auto& each) { return each->node && each->node->is_leader(); });
  };
  run_until([&] { return find_leader() != machines_.end(); });
  return find_leader() - machines_.begin();
}

void NodeCluster::wait_for_convergence() {
  run_until([&] {
    const Node& leader = get_node(wait_for_leader());
    return std::ranges::all_of(machines_, [&](const auto& machine) {
      return !machine->node ||
             (machine->node->get_replica().get_status().leader &&
              machine->node->get_store_state() == leader.get_store_state() &&
              leader.get_store_state().applied == leader.get_replica().get_status().last_position);
    });
  });
  for (const auto& machine : machines_) {
    if (!machine->node) continue;
    EXPECT_EQ(require_value(compute_digest(*machine->node->get_store()->create_snapshot())),
              machine->node->get_store_state().digest);
  }
}

void NodeCluster::submit_request(std::size_t id, const client::proto::Request& request,
                                 const std::string& client_name, const ClientKeys& client_keys) {
  get_node(id).handle_client_message(
      client_name, client::encode_message(client::MessageType::request, request), client_keys);
  get_node(id).flush();
}

client::proto::Response NodeCluster::wait_for_response() {
  run_until([&] { return !responses_.empty(); });
  client::proto::Response response = std::move(responses_.front());
  responses_.pop_front();
  return response;
}

client::proto::Response NodeCluster::execute_request(std::size_t id, const client::proto::Request& request) {
  submit_request(id, request);
  return wait_for_response();
}

void NodeCluster::write_keys(int count) {
  for (int index = 0; index < count; ++index) {
    ++write_count_;
    const auto request =
        make_write(write_count_, "key" + std::to_string(write_count_), std::string(40, 'v'), 'w');
    const client::proto::Response response = execute_request(wait_for_leader(), request);
    if (!response.is_applied()) throw std::runtime_error("write failed: " + response.error_message());
  }
}

}  // namespace seqlink::monitor
