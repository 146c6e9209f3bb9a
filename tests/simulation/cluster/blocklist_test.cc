// Clients that fence each other, with requests that are lost, repeated and delayed while monitors fail. Each
// daemon also compares its blocklist with the committed one after every update.
#include <gtest/gtest.h>

#include "common/client_id.h"
#include "map/blocklist_operations.h"
#include "simulation/cluster/world.h"

namespace seqlink::cluster::simulation {
namespace {

using map::proto::AdminReply;
using map::proto::AdminRequest;

constexpr std::string_view kClientName = "client.0";
constexpr std::size_t kClientCount = 12;

class BlocklistRun {
 public:
  explicit BlocklistRun(std::uint64_t seed)
      : world_(seed, {.monitor_count = 3, .host_count = 3, .daemons_per_host = 1}) {}

  std::optional<std::string> find_violation() {
    world_.start_all_daemons();
    world_.require_convergence();
    world_.get_monitors().set_refusal_percent(5);
    for (int round = 0; round < 60; ++round) {
      if (environment_.draw_index(10) == 0) inject_fault();
      if (environment_.draw_boolean()) start_call();
      world_.run_for(environment_.draw_duration({}, 300ms));
    }
    world_.get_monitors().set_refusal_percent(0);
    world_.run_for(15s);
    world_.require_convergence();
    environment_.require_invariant(world_.get_map().get_blocklist().get_entries().empty(),
                                   "an entry has not expired");
    check_history();
    return environment_.get_violation();
  }

  int expiry_count = 0;
  int refusal_count = 0;

 private:
  // No two additions have the same duration.
  struct Call {
    std::uint64_t caller_number = 0;
    AdminRequest request;
    std::optional<MapEpoch> epoch;  // Of its reply.
    bool is_answered = false;
  };

  void inject_fault() {
    const Machine monitor = environment_.draw_index(3);
    const Duration duration = environment_.draw_duration(200ms, 2s);
    const std::size_t kind = environment_.draw_index(3);
    if (kind == 0) world_.restart_monitor(monitor, duration, environment_.draw_boolean());
    if (kind == 1) world_.pause_monitor(monitor, duration);
    if (kind == 2) world_.cut_host(environment_.draw_index(3), Scope::monitors, 2 * duration);
  }

  void start_call() {
    Call& call = calls_.emplace_back(Call{.caller_number = 1 + environment_.draw_index(kClientCount)});
    call.request.set_operation(AdminRequest::CHANGE_BLOCKLIST);
    call.request.set_request_id(calls_.size());
    call.request.set_key(make_client_id(kClientName, 1 + environment_.draw_index(kClientCount)));
    if (environment_.draw_index(5) != 0) call.request.set_duration_ms(1000 + 20 * calls_.size());
    if (call.request.duration_ms() != 0 && environment_.draw_index(3) == 0) {
      call.request.set_operation(AdminRequest::TAKE_OVER);
      call.request.add_client_ids(std::exchange(*call.request.mutable_key(), {}));
      call.request.add_client_ids(make_client_id(kClientName, 1 + environment_.draw_index(kClientCount)));
    }
    send_copies(call);
  }

  void send_copies(Call& call) {
    const auto handle_reply =
        [this, &call, was_prepared = call.request.has_prepared_epoch()](const Result<AdminReply>& reply) {
          refusal_count += !reply && reply.error().code == ErrorCode::fenced ? 1 : 0;
          if (!reply || call.is_answered || call.request.has_prepared_epoch() != was_prepared ||
              environment_.draw_index(4) == 0)
            return;
          if (reply->is_prepared()) {
            call.request.set_prepared_epoch(reply->epoch());
            return send_copies(call);
          }
          call.is_answered = true;
          if (was_prepared) call.epoch = MapEpoch{reply->epoch()};
        };
    for (const Duration max_delay : {40ms, 400ms, 2500ms}) {
      world_.schedule_action(
          environment_.draw_duration({}, max_delay), [=, this, &call, request = call.request] {
            // A deposed leader gets it too.
            for (Machine index = 0; index < world_.get_monitors().get_count(); ++index) {
              SimulatedMonitor& monitor = world_.get_monitors().get_monitor(index);
              if (!monitor.is_running()) continue;
              monitor.service->handle_admin_request(make_client_peer_name(kClientName, call.caller_number, 1),
                                                    request, environment_.get_time(), handle_reply);
            }
          });
    }
  }

  // Whether a call for `client_id` may have applied in `epoch`, from a caller that was not fenced then.
  // `entry` is null for a removal.
  [[nodiscard]] bool has_matching_call(const ClientId& client_id, MapEpoch epoch,
                                       const BlocklistEntry* entry) {
    const map::Blocklist& previous = world_.get_monitors().get_history().at(epoch.value - 1).get_blocklist();
    const BlocklistEntry* previous_entry = previous.find_entry(client_id);
    const auto matches = [&](const Call& call) {
      const Duration duration = std::chrono::milliseconds(call.request.duration_ms());
      const bool has_effect =
          entry == nullptr
              ? duration == Duration::zero()
              : duration != Duration::zero() &&
                    entry->duration == std::max(duration, previous_entry ? previous_entry->duration : 0s);
      return has_effect && std::ranges::count(map::list_client_ids(call.request), client_id) > 0 &&
             call.request.has_prepared_epoch() && call.request.prepared_epoch() < epoch.value &&
             call.epoch.value_or(epoch) == epoch &&
             previous.find_entry(make_client_id(kClientName, call.caller_number)) == nullptr;
    };
    return std::ranges::any_of(calls_, matches);
  }

  void check_history() {
    const MonitorGroup& monitors = world_.get_monitors();
    const auto& history = monitors.get_history();
    for (MapEpoch epoch{1}; epoch.value < history.size(); epoch = epoch.get_next()) {
      const map::Blocklist& blocklist = history[epoch.value].get_blocklist();
      for (const auto& [id, entry] : blocklist.get_entries()) {
        environment_.require_invariant(entry.epoch != epoch || has_matching_call(id, epoch, &entry),
                                       "epoch {} adds {} again, or for a fenced client", epoch.value, id);
      }
      for (const auto& [id, entry] : history[epoch.value - 1].get_blocklist().get_entries()) {
        if (blocklist.find_entry(id) != nullptr || has_matching_call(id, epoch, nullptr)) continue;
        ++expiry_count;
        environment_.require_invariant(
            monitors.get_proposal_time(epoch) - monitors.get_proposal_time(entry.epoch) >= entry.duration,
            "epoch {} removes {} early", epoch.value, id);
      }
    }
    for (const Call& call : calls_) {
      if (!call.epoch || call.request.duration_ms() == 0) continue;
      for (const std::string_view id : map::list_client_ids(call.request)) {
        const BlocklistEntry* entry = history.at(call.epoch->value).get_blocklist().find_entry(id);
        environment_.require_invariant(
            entry != nullptr && entry->epoch == *call.epoch &&
                entry->duration >= std::chrono::milliseconds(call.request.duration_ms()),
            "epoch {} lacks the entry that its reply has promised", call.epoch->value);
      }
    }
  }

  std::deque<Call> calls_;
  World world_;
  Environment& environment_ = world_.get_environment();
};

TEST(BlocklistSimulationTest, EntriesApplyOnceLastTheirDurationAndExpire) {
  int expiry_count = 0;
  int refusal_count = 0;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    BlocklistRun run(seed);
    ASSERT_EQ(run.find_violation(), std::nullopt) << "seed " << seed;
    expiry_count += run.expiry_count;
    refusal_count += run.refusal_count;
  }
  EXPECT_GT(expiry_count, 1000);
  EXPECT_GT(refusal_count, 1000);
}

}  // namespace
}  // namespace seqlink::cluster::simulation
