#include "simulation/monitor/node_workload.h"

#include <fmt/core.h>

#include "common/assert.h"
#include "map/map_message.h"
#include "monitor/storage/encoding.h"
#include "simulation/monitor/version_model.h"

namespace seqlink::monitor_simulation {
namespace {

using namespace std::chrono_literals;
using client::proto::Request;
using client::proto::Response;
using client::proto::Transaction;

constexpr Duration kRetryInterval = 80ms;
constexpr std::size_t kMaxUnansweredCount = 12;
constexpr std::size_t kKeyCount = 6;
constexpr std::size_t kDaemonCount = 3;
constexpr std::string_view kClientPrefix = "admin.client";
constexpr std::string_view kTenantPrefix = "key";

// Such an operation has a client of its own. After its first response, which counts as lost, the client is
// suspended until its retry record has expired, and then it retries.
bool has_suspended_client(std::size_t index) { return index % 16 == 15; }

std::string make_suspended_client_id(std::size_t index) {
  return fmt::format("{:0{}}", index, client::kClientIdBytes);
}

// Pairs of keys share a prefix, which is that of a tenant.
std::string draw_key(Scheduler& random) {
  const std::uint32_t number = random.draw_below(kKeyCount);
  return fmt::format("key{}/{}", number / 2, number % 2);
}

bool has_put(const Request& request, const std::string& key, const std::string& value) {
  const auto is_match = [&](const auto& write) { return write.key() == key && write.value() == value; };
  const auto& operations = request.transaction().operations();
  return is_match(request.write()) || std::any_of(operations.begin(), operations.end(), is_match);
}

VersionModel make_version_model(const Cluster& cluster) {
  return VersionModel(cluster.checker.get_committed_forks());
}

std::uint64_t get_commit_version(const Cluster& cluster) {
  return cluster.checker.get_commit_index().value + make_version_model(cluster).get_offset();
}

}  // namespace

std::unique_ptr<Process> NodeWorkload::create_process(Cluster& cluster, MonitorId id) {
  auto process = std::make_unique<NodeProcess>(
      cluster, id, history_, rolling_upgrade,
      [this, &cluster, id](const std::string& client_name, const Message& message) {
        if ((client_name.starts_with(kClientPrefix) || client_name.starts_with(kTenantPrefix)) &&
            !cluster.has_old_disk(id))
          handle_response(cluster, message);
        if (client_name.starts_with(FenceWorkload::kClientPrefix) && !cluster.has_old_disk(id)) {
          // The checker learns of a commit only after the step that makes it.
          cluster.scheduler.schedule_after({}, [this, &cluster, message] {
            fences->handle_response(cluster, get_commit_version(cluster), message);
          });
        }
        if (client_name == kStreamClientName && !cluster.has_old_disk(id))
          handle_watch_events(cluster, id, message);
        if (client_name == "admin.backup" && !cluster.has_old_disk(id))
          handle_backup_response(cluster, message);
      });
  processes_.push_back(process.get());
  return process;
}

void NodeWorkload::send_to_monitor(Cluster& cluster, MonitorId id, const std::string& client_name,
                                   const Message& message) {
  // A client's directory excludes a separately formed cluster.
  if (cluster.is_foreign(id) && !cluster.is_leading(id)) return;
  cluster.deliver_input(id, [this, id, client_name, message] {
    processes_[id]->get_node().handle_client_message(client_name, message);
  });
}

// A deposed leader is as likely a recipient as the current one.
void NodeWorkload::send_to_any_leader(Cluster& cluster, const std::string& client_name,
                                      const Message& message) {
  const MonitorId first = cluster.scheduler.draw_below(cluster.get_machine_count());
  for (MonitorId offset = 0; offset < cluster.get_machine_count(); ++offset) {
    const MonitorId id = (first + offset) % cluster.get_machine_count();
    if (cluster.is_leading(id)) return send_to_monitor(cluster, id, client_name, message);
  }
}

void NodeWorkload::send_request(Cluster& cluster, std::size_t index) {
  const std::size_t client = index % kClientCount;
  send_times_[index] = cluster.scheduler.get_time();
  const auto first_pending = std::ranges::find_if(
      send_times_, [client](const auto& item) { return item.first % kClientCount == client; });
  Request request = history_.operations[index].request;
  request.set_client_id(std::string(client::kClientIdBytes, static_cast<char>('a' + client)));
  request.set_request_number(index + 1);
  request.set_first_pending_number(first_pending->first + 1);
  if (has_suspended_client(index)) request.set_client_id(make_suspended_client_id(index));
  request.set_attempt(request.has_watch() ? request.watch().after_version() : request.first_seen_index());
  const std::string& key = request.write().key();
  const bool is_tenant =
      index % 2 == 0 && key.starts_with(kTenantPrefix) && key.find('/') != std::string::npos;
  const std::string client_name =
      is_tenant ? key.substr(0, key.find('/')) : fmt::format("{}{}", kClientPrefix, client);
  if (!client::has_side_effect(request) && !request.has_renew_lease() && cluster.scheduler.draw_chance(400)) {
    request.mutable_local_read();
    return send_to_monitor(cluster, cluster.scheduler.draw_below(cluster.get_machine_count()), client_name,
                           client::encode_message(client::MessageType::request, request));
  }
  // A client repeats an unanswered attempt only on a new session, which has a new name.
  if (is_client_cut_from_leader && client == kClientCount - 1)
    return send_through_any_follower(cluster, fmt::format("{}#{}", client_name, ++session_count_),
                                     std::move(request));
  send_to_any_leader(cluster, client_name, client::encode_message(client::MessageType::request, request));
}

void NodeWorkload::send_through_any_follower(Cluster& cluster, const std::string& client_name,
                                             Request request) {
  const MonitorId first = cluster.scheduler.draw_below(cluster.get_machine_count());
  for (MonitorId offset = 0; offset < cluster.get_machine_count(); ++offset) {
    const MonitorId id = (first + offset) % cluster.get_machine_count();
    if (!cluster.is_running(id) || cluster.get_status(id).role == consensus::Role::leader ||
        !cluster.get_status(id).leader)
      continue;
    request.set_unreachable_leader(Cluster::make_member(*cluster.get_status(id).leader).name);
    return cluster.deliver_input(
        id, [this, id, client_name, message = client::encode_message(client::MessageType::request, request)] {
          processes_[id]->get_node().handle_client_message(client_name, message);
        });
  }
  send_to_any_leader(cluster, client_name, client::encode_message(client::MessageType::request, request));
}

// The checker treats it as a response without changes.
void NodeWorkload::handle_watch_progress(const Message& message) {
  client::proto::WatchProgress progress;
  SEQLINK_ASSERT(client::decode_message(message, client::MessageType::watch_progress, progress).has_value());
  for (const std::uint64_t number : progress.request_numbers()) {
    Operation operation = history_.operations.at(number - 1);
    operation.response.emplace().set_index(progress.index());
    history_.operations.push_back(std::move(operation));
  }
}

void NodeWorkload::submit_request(Cluster& cluster, Request request) {
  request.set_first_seen_index(get_commit_version(cluster));
  history_.operations.push_back({.request = std::move(request),
                                 .commit_index_at_start = get_commit_version(cluster),
                                 .start_time = cluster.scheduler.get_time()});
  send_request(cluster, history_.operations.size() - 1);
}

void NodeWorkload::retry_requests(Cluster& cluster) {
  for (const std::size_t index : std::exchange(suspended_indexes_, {})) expire_retry_record(cluster, index);
  for (const auto& [index, send_time] : std::map(send_times_)) {
    const bool is_due = cluster.scheduler.get_time() - send_time >= kRetryInterval;
    if (is_due && send_times_.contains(index)) send_request(cluster, index);
  }
}

// The leader does the same after retry_record_lifetime, which is longer than a run.
void NodeWorkload::expire_retry_record(Cluster& cluster, std::size_t index) {
  const Payload command = monitor::encode_command(
      monitor::CommandKind::expire, monitor::encode_integer(history_.operations[index].response->index()) +
                                        make_suspended_client_id(index));
  for (MonitorId id = 0; id < cluster.get_machine_count(); ++id) {
    if (!cluster.is_running(id)) continue;
    cluster.deliver_input(id, [this, id, command] {
      std::ignore =
          const_cast<consensus::Replica&>(processes_[id]->get_node().get_replica()).propose_entry(command);
    });
  }
}

// Neither refusal had an effect, so the operation starts again from the present.
void NodeWorkload::handle_outdated_request(Cluster& cluster, const Response& response) {
  const std::size_t index = response.request_number() - 1;
  Operation& operation = history_.operations.at(index);
  const std::uint64_t commit_index = get_commit_version(cluster);
  if (operation.response || operation.request.has_renew_lease()) {
    send_times_.erase(index);
  } else if (operation.request.has_watch()) {
    operation.request.mutable_watch()->set_after_version(commit_index);
  } else if (response.attempt() == operation.request.first_seen_index()) {
    operation.request.set_first_seen_index(commit_index);
  }
}

// These properties also hold if the operator has given up entries.
void NodeWorkload::check_versions(Cluster& cluster, std::size_t index, const Response& response) {
  const Request& request = history_.operations[index].request;
  if (client::is_key_write(request) &&
      version_owners_.try_emplace(response.index(), index).first->second != index)
    cluster.scheduler.report_violation(
        fmt::format("reused_version: two writes have version {}", response.index()));
  const std::uint64_t first_version = make_version_model(cluster).get_first_version();
  if (request.has_watch() && request.watch().after_version() < first_version &&
      response.index() >= first_version) {
    cluster.scheduler.report_violation(
        fmt::format("wrong_changes: a watch continues from version {} into a new history",
                    request.watch().after_version()));
  }
}

// The stores of the last history must show no version that a client got for another write.
void NodeWorkload::check_sampled_versions(Cluster& cluster) {
  const auto& samples = history_.store_samples;
  for (auto sample = samples.lower_bound(make_version_model(cluster).get_first_version());
       sample != samples.end(); ++sample) {
    for (const auto& [key, entry] : sample->second) {
      const auto owner = version_owners_.find(entry.version);
      if (owner == version_owners_.end()) continue;
      if (!has_put(history_.operations[owner->second].request, key, entry.value))
        cluster.scheduler.report_violation(
            fmt::format("reused_version: {} has version {} of another write", key, entry.version));
    }
  }
}

// The map must show no epoch that a given-up command had too.
void NodeWorkload::check_map_epochs(Cluster& cluster, MonitorId id) {
  const auto check_record = [&](std::string_view, std::string_view record) {
    const map::MapEntry entry = map::decode_record(record).value();
    if (history_.epoch_commands[entry.changed_epoch.value].size() > 1 ||
        history_.epoch_commands[entry.state_epoch.value].size() > 1)
      cluster.scheduler.report_violation(
          fmt::format("reused_epoch: {} has an epoch that was given up", entry.name));
    return true;
  };
  SEQLINK_ASSERT(monitor::scan_prefix(*processes_[id]->get_node().get_store()->create_snapshot(),
                                      monitor::Family::map, "daemon/", "", check_record)
                     .has_value());
}

void NodeWorkload::forget_history() {
  history_ = {};
  send_times_.clear();
  suspended_indexes_.clear();
  disabled_indexes_.clear();
  version_owners_.clear();
  streams_.clear();
}

void NodeWorkload::handle_response(Cluster& cluster, const Message& message) {
  if (client::get_message_type(message) == client::MessageType::watch_progress)
    return handle_watch_progress(message);
  Response response;
  SEQLINK_ASSERT(client::decode_message(message, client::MessageType::response, response).has_value());
  if (intercept_response) return intercept_response(response);
  if (cluster.scheduler.trace)
    cluster.scheduler.trace(fmt::format("request {} gets code {} {}", response.request_number(),
                                        static_cast<int>(response.code()), response.error_message()));
  disabled_indexes_.erase(response.request_number() - 1);
  if (response.code() == client::proto::FEATURE_DISABLED &&
      send_times_.contains(response.request_number() - 1))
    disabled_indexes_.insert(response.request_number() - 1);
  response.clear_position();  // It differs between the responses to one write.
  if (response.code() == client::proto::RECORD_EXPIRED || response.code() == client::proto::NOT_FOUND)
    return handle_outdated_request(cluster, response);
  if (response.code() != client::proto::OK || cluster.scheduler.draw_chance(response_loss_per_mille)) return;
  const std::size_t index = response.request_number() - 1;
  Operation& operation = history_.operations.at(index);
  const bool is_write = client::is_key_write(operation.request);
  if (operation.request.has_watch() && response.attempt() != operation.request.watch().after_version())
    return;
  response.clear_attempt();  // A delayed earlier attempt gets the result of the one that was applied.
  check_versions(cluster, index, response);
  if (operation.response) {
    send_times_.erase(index);
    if (!is_write || cluster.checker.has_given_up_entries() ||
        make_version_model(cluster).renumber_response(*operation.response).SerializeAsString() ==
            make_version_model(cluster).renumber_response(response).SerializeAsString())
      return;
    return cluster.scheduler.report_violation(fmt::format("applied_twice: request {} got indexes {} and {}",
                                                          index + 1, operation.response->index(),
                                                          response.index()));
  }
  if (is_write && response.is_applied()) known_versions_[operation.request.write().key()] = response.index();
  for (const client::proto::Entry& entry : response.transaction_result().entries())
    known_versions_[entry.key()] = entry.version();
  if (!is_write) ++cluster.checker.coverage.read_count;
  operation.response = std::move(response);
  operation.commit_index_at_end = get_commit_version(cluster);
  if (is_write && has_suspended_client(index)) {
    send_times_[index] = cluster.scheduler.get_time();
    suspended_indexes_.push_back(index);
  } else {
    send_times_.erase(index);
  }
}

void NodeWorkload::submit_put(Cluster& cluster, const std::string& key, const std::string& value) {
  Request request;
  request.mutable_write()->set_key(key);
  request.mutable_write()->set_value(value);
  submit_request(cluster, std::move(request));
}

void NodeWorkload::submit_boot(Cluster& cluster) {
  map::proto::MapMessage body;
  map::proto::DaemonStatus& status = *body.mutable_status();
  status.set_name(fmt::format("daemon.{}", ++boot_count_ % kDaemonCount));
  status.set_incarnation(boot_count_);
  status.set_boot_nonce(boot_count_);
  status.set_request(map::proto::DaemonStatus::BOOT);
  status.set_host("host");
  // A daemon gets the map before its boot. With an epoch that a leader lacks, it would be retired instead.
  std::optional<MapEpoch> map_epoch;
  for (MonitorId id = 0; id < cluster.get_machine_count(); ++id) {
    if (!cluster.is_leading(id)) continue;
    const MapEpoch epoch = processes_[id]->get_node().get_map_summary().epoch;
    map_epoch = std::min(epoch, map_epoch.value_or(epoch));
  }
  status.set_map_epoch(map_epoch.value_or(MapEpoch{}).value);
  status.set_ip("192.0.2.1");
  status.set_port(7000);
  send_to_any_leader(cluster, status.name() + "#1", map::encode_map_message(body));
}

Transaction NodeWorkload::draw_transaction(Scheduler& random) {
  Transaction transaction;
  for (int count = random.draw_choice({0, 0, 1, 2}); count > 0; --count) {
    Transaction::Condition& condition = *transaction.add_conditions();
    condition.set_key(draw_key(random));
    condition.set_kind(
        random.draw_choice({Transaction::Condition::KEY_VERSION, Transaction::Condition::KEY_VALUE}));
    condition.set_number(random.draw_chance(700) ? known_versions_[condition.key()] : 0);
  }
  for (std::uint32_t count = 1 + random.draw_below(5); count > 0; --count) {
    Transaction::Operation& operation = *transaction.add_operations();
    operation.set_kind(random.draw_choice({Transaction::Operation::GET, Transaction::Operation::PUT,
                                           Transaction::Operation::PUT, Transaction::Operation::DELETE,
                                           Transaction::Operation::DELETE_PREFIX}));
    operation.set_key(draw_key(random));
    if (operation.kind() == Transaction::Operation::DELETE_PREFIX) operation.mutable_key()->pop_back();
    // The conditions on values expect an empty one.
    if (operation.kind() == Transaction::Operation::PUT && random.draw_chance(700))
      operation.set_value(fmt::format("{}.{}", history_.operations.size(), count));
  }
  add_lease_operations(random, transaction);
  return transaction;
}

void NodeWorkload::submit_operation(Cluster& cluster) {
  Scheduler& random = cluster.scheduler;
  retry_requests(cluster);
  // A sync request that goes straight to a monitor that is catching up.
  const MonitorId id = random.draw_below(cluster.get_machine_count());
  if (cluster.is_running(id) && !processes_[id]->is_complete()) {
    const MonitorId requester = (id + 1) % cluster.get_name_count();
    cluster.deliver_input(id, [this, id, requester] { processes_[id]->request_transfer(requester); });
  }
  if (random.draw_chance(200))
    toggle_subscription(cluster, id, random.draw_choice({"key", "key0", "key1/1"}));
  if (fences) {
    fences->submit_requests(
        cluster, get_commit_version(cluster),
        [&](const std::string& name, const Message& request) { send_to_any_leader(cluster, name, request); });
  }
  // A real client fails a disabled transaction at once, so that delays none of its other requests.
  if (send_times_.size() >= kMaxUnansweredCount + disabled_indexes_.size()) return;

  const std::uint32_t choice = random.draw_below(100);
  if (choice < 10) return submit_boot(cluster);
  if (choice >= 33 && choice < 40 && lease_count_ > 0)
    return submit_renewal(cluster, draw_recent_lease_id(random));
  const std::string key = draw_key(random);
  Request request;
  if (choice < 15) {
    request.mutable_list();
  } else if (choice < 23) {
    const std::uint64_t commit_index = get_commit_version(cluster);
    client::proto::Watch& watch = *request.mutable_watch();
    watch.set_prefix(random.draw_chance(500) ? key : "key");
    watch.set_after_version(commit_index -
                            std::min<std::uint64_t>(commit_index, random.draw_choice({0, 0, 20})));
    watch.set_max_wait_ms(random.draw_choice({0, 50}));
  } else if (choice < 40) {
    request.mutable_get()->set_key(key);
  } else if (disabled_indexes_.empty() && random.draw_chance(400)) {
    *request.mutable_transaction() = draw_transaction(random);
  } else {
    client::proto::Write& write = *request.mutable_write();
    write.set_key(key);
    if (choice >= 48) write.set_value(std::to_string(history_.operations.size()));
    if (choice >= 80) write.set_expected_version(random.draw_chance(800) ? known_versions_[key] : 0);
  }
  submit_request(cluster, std::move(request));
}

// A member that stays down may never report its upgrade, and then the refusal of a transaction is final.
bool NodeWorkload::has_all_responses(const Cluster& cluster) const {
  MonitorSet down_members = cluster.checker.get_members().all;
  for (MonitorId id = 0; id < cluster.get_machine_count(); ++id) {
    if (cluster.is_running(id)) down_members.reset(cluster.get_monitor_id(id));
  }
  return std::ranges::all_of(send_times_, [&](const auto& item) {
    return down_members.any() && disabled_indexes_.contains(item.first);
  });
}

bool NodeWorkload::wait_for_responses(Cluster& cluster, Duration timeout) {
  const TimePoint deadline = cluster.scheduler.get_time() + timeout;
  while (!cluster.scheduler.run_until([&] { return has_all_responses(cluster); }, kRetryInterval)) {
    if (cluster.scheduler.get_time() >= deadline || !cluster.scheduler.get_violation().empty()) return false;
    retry_requests(cluster);
  }
  return true;
}

void NodeWorkload::verify_history(Cluster& cluster) {
  Scheduler& scheduler = cluster.scheduler;
  const int loss_per_mille = std::exchange(response_loss_per_mille, 0);
  if (!wait_for_responses(cluster)) return scheduler.report_violation("no_progress: a request got no answer");
  response_loss_per_mille = loss_per_mille;
  const auto has_new_epoch = [&] {
    const std::optional<MonitorId> leader = cluster.find_leader();
    return leader && processes_[*leader]->get_node().get_map_summary().epoch.value >=
                         make_version_model(cluster).get_first_version();
  };
  if (!scheduler.run_until(has_new_epoch, 10s))
    return scheduler.report_violation("reused_epoch: the map continues the old history");
  if (!wait_until_leases_end(cluster))
    return scheduler.report_violation("no_progress: a lease does not expire");
  // The map in memory runs ahead of the store, so compare the monitors when none has anything to apply.
  if (!scheduler.run_until([&] { return cluster.has_converged(cluster.checker.get_commit_index()); }, 10s)) {
    return scheduler.report_violation("no_progress: the stores did not converge");
  }
  std::set<MapEpoch> epochs;
  for (MonitorId id = 0; id < cluster.get_machine_count(); ++id) {
    if (!cluster.is_running(id) || !cluster.checker.get_members().all[cluster.get_monitor_id(id)]) continue;
    processes_[id]->sample_store();
    check_map_epochs(cluster, id);
    epochs.insert(processes_[id]->get_node().get_map_summary().epoch);
  }
  if (epochs.size() > 1)
    scheduler.report_violation("diverged_map: equal stores have maps at different epochs");
  check_sampled_versions(cluster);
  History answered = history_;
  std::erase_if(answered.operations, [](const Operation& operation) { return !operation.response; });
  if (!cluster.checker.has_given_up_entries())
    scheduler.report_violation(
        find_violation(make_version_model(cluster).renumber_history(std::move(answered))));
}

}  // namespace seqlink::monitor_simulation
