#include <mutex>

#include "integration/monitor/monitor_fixture.h"
#include "monitor/peer_protocol.h"
#include "monitor/storage/encoding.h"
#include "seqlink/messenger.h"

namespace seqlink::test {
namespace {

using monitor::PeerMessageKind;

// One chunk at once and then one every 16 s, so a store of 6 MiB stays half-copied for the whole test.
constexpr double kHoldingRate = 0.0625;

class MonitorSyncTest : public MonitorTest {
 protected:
  void wait_for_partial_copy(const std::string& name) {
    wait_until(name + " has copied a chunk",
               [&] { return get_monitor_status(name).sync_received_bytes > 0; });
  }

  // Takes the place of the stopped monitor `requester`, and asks `provider` for a manifest. Returns the
  // reason of the refusal, or "manifest".
  std::string request_sync(const std::string& requester, const std::string& provider) {
    ProcessConfig config = unwrap_result(load_process_config(get_layout().get_config_path(requester)));
    config.messenger.data_directory = get_temporary_directory() / "requester";
    std::mutex mutex;
    std::string answer;
    const auto record_answer = [&](Delivery& delivery) {
      const auto kind = monitor::decode_peer_header(config.cluster_id, delivery.message);
      const std::lock_guard lock(mutex);
      if (kind == PeerMessageKind::sync_manifest) answer = "manifest";
      if (kind != PeerMessageKind::sync_refusal) return;
      answer = monitor::parse_proto<monitor::proto::SyncEnd>(delivery.message.payload.get_text())->reason();
    };
    const auto messenger = unwrap_result(Messenger::create(config.messenger, {.on_message = record_answer}));
    const Message request = monitor::make_peer_message(config.cluster_id, PeerMessageKind::sync_request,
                                                       monitor::proto::SyncRequest());
    wait_until(provider + " answers the sync request", [&] {
      std::ignore = unwrap_result(messenger->open_session(provider)).send(request);
      const std::lock_guard lock(mutex);
      return !answer.empty();
    });
    messenger->shutdown();
    return answer;
  }
};

TEST_F(MonitorSyncTest, HalfFilledMonitorRefusesToProvideAlsoAfterRestart) {
  start_monitors(5);
  write_past_retained_log();
  const std::vector<std::string> followers = list_followers();
  const std::string& half_filled = followers[0];
  const std::string& second = followers[1];
  wipe_disk(half_filled);
  set_sync_rate_limit(half_filled, kHoldingRate);
  start_process(half_filled);
  wait_for_partial_copy(half_filled);

  wipe_disk(second);
  EXPECT_EQ(request_sync(second, followers[2]), "manifest");
  EXPECT_THAT(request_sync(second, half_filled), HasSubstr("incomplete"));
  kill_process(half_filled);
  EXPECT_THAT(dump_store(half_filled).standard_error, HasSubstr("incomplete"));
  start_process(half_filled);
  EXPECT_THAT(request_sync(second, half_filled), HasSubstr("incomplete"));

  start_process(second);
  wait_until("the second monitor follows", [&] { return get_monitor_status(second).state == "follower"; });
  EXPECT_EQ(get_monitor_status(second).completed_sync_count, 1);
  wait_for_partial_copy(half_filled);
  kill_process(half_filled);
  verify_cluster();
}

TEST_F(MonitorSyncTest, EmptyMonitorSyncsTinyKeysAndLargestValueWithoutElection) {
  start_monitors(3);
  write_keys(20'000, 1);
  write_keys(1, kMaxValueBytes);
  write_past_retained_log();
  const std::string requester = list_followers()[0];
  const std::uint64_t term = get_monitor_status(requester).term;
  start_background_writes();
  wipe_disk(requester);
  start_process(requester);
  wait_for_voters();
  EXPECT_EQ(get_monitor_status(requester).completed_sync_count, 1);
  EXPECT_EQ(get_monitor_status(requester).term, term);
  verify_cluster();
}

// Each step of a sync begins with one of these lines in the requester's log.
struct SyncStep {
  const char* name;
  const char* log_text;

  friend void PrintTo(const SyncStep& step, std::ostream* output) { *output << step.name; }
};
constexpr std::array kSyncSteps = {SyncStep{"Request", "sync: starting"},
                                   SyncStep{"Manifest", "sync: copying"},
                                   SyncStep{"Transfer", "not serving: copying the store"},
                                   SyncStep{"Verification", "sync: received the last chunk"},
                                   SyncStep{"Switch", "sync: verified"},
                                   SyncStep{"LogCopy", "sync: installed"}};

class MonitorSyncStepTest : public MonitorSyncTest, public testing::WithParamInterface<SyncStep> {
 protected:
  // Starts a sync of `requester`, from an old disk or an empty one, and pauses it at the step.
  void pause_sync_at_step(bool is_disk_empty) {
    start_monitors(5);
    write_keys(4);
    requester = list_followers()[0];
    stop_process(requester);
    if (is_disk_empty) wipe_disk(requester);
    write_past_retained_log();
    start_background_writes();
    if (std::string_view(GetParam().name) == "Transfer") set_sync_rate_limit(requester, 1);
    const std::size_t log_offset = read_log(requester).size();
    start_process(requester);
    wait_for_log(requester, GetParam().log_text, log_offset);
    pause_process(requester);
  }

  std::string requester;
};
INSTANTIATE_TEST_SUITE_P(Steps, MonitorSyncStepTest, testing::ValuesIn(kSyncSteps),
                         testing::PrintToStringParamName());

TEST_P(MonitorSyncStepTest, KilledRequesterKeepsCompleteStoreAndRecovers) {
  pause_sync_at_step(/*is_disk_empty=*/false);
  kill_process(requester);
  const deploy::ProgramResult dump = dump_store(requester);
  EXPECT_EQ(dump.exit_status, 0) << dump.standard_error;
  set_sync_rate_limit(requester, 0);
  start_process(requester);
  verify_cluster();
}

TEST_P(MonitorSyncStepTest, KilledProviderIsReplaced) {
  pause_sync_at_step(/*is_disk_empty=*/true);
  // Before the manifest the provider is unknown, so the test takes a follower that could become it.
  std::vector<std::string> candidates = list_followers();
  std::erase(candidates, requester);
  std::string provider = candidates.front();
  for (const std::string& name : get_layout().list_names("monitor")) {
    if (read_log(name).find("providing the store") != std::string::npos) provider = name;
  }
  kill_process(provider);
  resume_process(requester);
  wait_for_voters();
  start_process(provider);
  verify_cluster();
}

}  // namespace
}  // namespace seqlink::test
