// Conditional changes of map values, whose requests are lost, repeated and delayed while monitors fail. Each
// daemon also compares its values with the committed ones after every update.
#include <gtest/gtest.h>

#include "map/map_history.h"
#include "simulation/cluster/world.h"

namespace seqlink::cluster::simulation {
namespace {

using map::proto::AdminReply;
using map::proto::AdminRequest;

class ValueRun {
 public:
  // One call of a client. The value is its request_id, so the history shows where it has applied.
  struct Call {
    AdminRequest request;
    std::optional<AdminReply> reply;
  };

  explicit ValueRun(std::uint64_t seed)
      : world_(seed, {.monitor_count = 3, .host_count = 3, .daemons_per_host = 1}) {}

  std::optional<std::string> find_violation() {
    world_.start_all_daemons();
    world_.require_convergence();
    world_.get_monitors().set_refusal_percent(5);
    for (int round = 0; round < 60; ++round) {
      if (environment_.draw_index(12) == 0) inject_fault();
      for (std::size_t count = environment_.draw_index(3); count > 0; --count) start_call();
      world_.run_for(environment_.draw_duration({}, 300ms));
    }
    world_.get_monitors().set_refusal_percent(0);
    world_.run_for(6s);
    world_.require_convergence();
    check_calls();
    return environment_.get_violation();
  }

  [[nodiscard]] const std::deque<Call>& get_calls() const { return calls_; }

 private:
  static std::uint64_t get_value_epoch(const map::DaemonMap& map, std::string_view key) {
    const MapValue* value = map.get_values().find_value(key);
    return value == nullptr ? 0 : value->epoch.value;
  }

  void inject_fault() {
    const Machine monitor = environment_.draw_index(3);
    const Duration duration = environment_.draw_duration(200ms, 2s);
    const std::size_t kind = environment_.draw_index(4);
    if (kind == 0) world_.restart_monitor(monitor, duration, environment_.draw_boolean());
    if (kind == 1) world_.pause_monitor(monitor, duration);
    if (kind == 2) world_.cut_host(environment_.draw_index(3), Scope::monitors, duration);
    if (kind == 3) world_.send_admin_request(AdminRequest::MARK_DOWN, {environment_.draw_index(3)});
  }

  void start_call() {
    Call& call = calls_.emplace_back();
    AdminRequest& request = call.request;
    request.set_operation(AdminRequest::CHANGE_VALUE);
    request.set_request_id(calls_.size());
    request.set_key(environment_.draw_index(4) == 0 ? "other" : "table");
    if (environment_.draw_index(3) != 0) request.set_value(std::to_string(calls_.size()));
    if (environment_.draw_index(4) == 0) request.set_expected_map_epoch(world_.get_map().get_epoch().value);
    if (environment_.draw_boolean())
      request.set_expected_value_epoch(get_value_epoch(world_.get_map(), request.key()));
    send_copies(call);
  }

  void send_copies(Call& call) {
    const auto handle_reply =
        [this, &call, was_prepared = call.request.has_prepared_epoch()](const Result<AdminReply>& reply) {
          if (!reply || call.reply || call.request.has_prepared_epoch() != was_prepared ||
              environment_.draw_index(4) == 0)
            return;
          if (reply->is_prepared()) {
            call.request.set_prepared_epoch(reply->epoch());
            send_copies(call);
          } else {
            call.reply = *reply;
          }
        };
    for (const Duration max_delay : {40ms, 400ms, 2500ms}) {
      world_.schedule_action(environment_.draw_duration({}, max_delay),
                             [=, this, request = call.request] { send_request(request, handle_reply); });
    }
  }

  // A deposed leader gets it too.
  void send_request(const AdminRequest& request, const map::AdminCallback& callback) {
    for (Machine index = 0; index < world_.get_monitors().get_count(); ++index) {
      if (SimulatedMonitor& monitor = world_.get_monitors().get_monitor(index); monitor.is_running())
        monitor.service->handle_admin_request("client.0#1", request, environment_.get_time(), callback);
    }
  }

  std::vector<MapChange> read_history() {
    const auto read_page = [this](std::optional<MapEpoch> after_epoch) {
      AdminRequest request;
      request.set_operation(AdminRequest::READ_HISTORY);
      request.set_after_epoch(after_epoch->value);
      Result<map::proto::HistoryPage> page;
      send_request(request, [&](const Result<AdminReply>& reply) { page = reply.value().history_page(); });
      return page;
    };
    return map::list_map_changes(MapEpoch{}, read_page).value();
  }

  // A call that changes nothing has an epoch too.
  void check_epoch_of_reply(const AdminRequest& request, const AdminReply& reply) {
    const std::uint64_t value_epoch =
        get_value_epoch(world_.get_monitors().get_history().at(reply.epoch()), request.key());
    if (!reply.has_failed_condition()) {
      environment_.require_invariant(request.has_value() || value_epoch == 0,
                                     "deletion {} returned epoch {}, which has the value",
                                     request.request_id(), reply.epoch());
    } else if (!request.has_expected_map_epoch() && !request.has_prepared_epoch()) {
      environment_.require_invariant(value_epoch != request.expected_value_epoch(),
                                     "call {} failed in epoch {}, which meets its condition",
                                     request.request_id(), reply.epoch());
    }
  }

  void check_calls() {
    const std::vector<MapChange> changes = read_history();
    environment_.require_invariant(changes.size() == world_.get_map().get_epoch().value,
                                   "the history lacks an epoch");
    std::map<std::string, std::uint64_t> epochs_by_value;
    for (const MapChange& change : changes) {
      for (const MapValue& value : change.values) {
        environment_.require_invariant(
            !value.value || epochs_by_value.emplace(*value.value, change.epoch.value).second,
            "a call applied again in epoch {}", change.epoch.value);
      }
    }
    for (const auto& [request, reply] : calls_) {
      if (reply) check_epoch_of_reply(request, *reply);
      if (!request.has_value()) continue;
      const std::uint64_t epoch = epochs_by_value[request.value()];
      environment_.require_invariant(!reply || epoch == (reply->has_failed_condition() ? 0 : reply->epoch()),
                                     "call {} applied in epoch {}, unlike its reply", request.value(), epoch);
      if (epoch == 0) continue;
      const map::DaemonMap& previous = world_.get_monitors().get_history().at(epoch - 1);
      environment_.require_invariant(
          (!request.has_expected_map_epoch() || request.expected_map_epoch() == epoch - 1) &&
              (!request.has_expected_value_epoch() ||
               request.expected_value_epoch() == get_value_epoch(previous, request.key())),
          "call {} applied in epoch {} against its condition", request.value(), epoch);
    }
  }

  std::deque<Call> calls_;
  World world_;
  Environment& environment_ = world_.get_environment();
};

TEST(MapValuesSimulationTest, EachChangeAppliesAtMostOnceAndAsItsReplySays) {
  int applied_count = 0;
  int late_failure_count = 0;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    ValueRun run(seed);
    ASSERT_EQ(run.find_violation(), std::nullopt) << "seed " << seed;
    for (const auto& [request, reply] : run.get_calls()) {
      if (reply && request.has_prepared_epoch())
        ++(reply->has_failed_condition() ? late_failure_count : applied_count);
    }
  }
  EXPECT_GT(applied_count, 1000);
  EXPECT_GT(late_failure_count, 100);
}

}  // namespace
}  // namespace seqlink::cluster::simulation
