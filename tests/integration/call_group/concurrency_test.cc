// Groups of several threads and shards, beside resets, verdicts, cancellations and a shutdown.
#include <random>

#include "integration/call_group/fixture.h"

namespace seqlink::test {
namespace {

constexpr std::size_t kReplicaCount = 5;

// What one group has reported.
struct GroupRecord {
  void record_call(std::size_t call_index) { ++report_counts.at(call_index); }

  std::array<std::atomic<int>, 16> report_counts{};
  std::atomic<std::size_t> call_count = 0;
  std::atomic<int> callback_count = 0;
  std::atomic<bool> is_choosing_spare = false;
  bool is_started = false;
};

class ConcurrentGroupTest : public CallGroupTest, public testing::WithParamInterface<bool> {
 protected:
  std::optional<CallTarget> open_target(std::size_t replica_index, std::size_t payload_bytes) {
    const Result<Session> session =
        (*caller)->open_session(fmt::format("daemon.{}", 2 + replica_index % kReplicaCount));
    if (!session) return std::nullopt;
    return CallTarget{*session, make_message(0, payload_bytes, kRequestChannel)};
  }

  GroupRecord& add_record() {
    const std::lock_guard lock(mutex);
    return records.emplace_back();
  }

  void start_random_group(std::uint32_t seed) {
    std::minstd_rand random(seed + 1);
    random.discard(2);
    const std::size_t first_index = random();
    const std::size_t payload_bytes = random() % 4 == 0 ? 64 * kKiB : 16;
    std::vector<CallTarget> targets;
    for (std::size_t count = 1 + random() % 3; count > 0; --count) {
      if (const auto target = open_target(first_index + count, payload_bytes)) targets.push_back(*target);
    }
    if (targets.empty()) return;
    GroupRecord& record = add_record();
    record.call_count = targets.size();
    const std::size_t required_count = 1 + random() % targets.size();
    CallGroupOptions options{.required_count = required_count, .timeout = random() % 8 == 0 ? 1ms : 1h};
    options.on_other_result = [&](std::size_t call_index, const Session&, CallResult&) {
      record.record_call(call_index);
    };
    if (random() % 4 != 0) {
      options.choose_spare = [=, this, &record](const SpareRequest& request) {
        EXPECT_FALSE(record.is_choosing_spare.exchange(true));
        EXPECT_EQ(request.used_sessions.size(), record.call_count);
        std::optional<CallTarget> spare;
        if (record.call_count < record.report_counts.size())
          spare = open_target(first_index + 1 + record.call_count, payload_bytes);
        if (spare) ++record.call_count;
        record.is_choosing_spare = false;
        return spare;
      };
    }
    const auto group = call_group(targets, std::move(options), [=, this, &record](CallGroupResult& result) {
      std::set<std::string> peer_names;
      for (const CallGroupReply& reply : result.replies) {
        record.record_call(reply.call_index);
        EXPECT_TRUE(peer_names.insert(reply.session.get_peer_name()).second);
      }
      EXPECT_EQ(result.has_value(), peer_names.size() == required_count);
      ++record.callback_count;
      if (result) ++won_count;
    });
    record.is_started = group.has_value();
    if (group && random() % 8 == 0) group->cancel();
  }

  void inject_random_fault(std::minstd_rand& random) {
    const std::size_t index = random() % kReplicaCount;
    const Session session = replicas[index].node.open_session("daemon.1");
    switch (random() % 8) {
      case 0:
        return caller->open_session(replicas[index].node->get_name()).close();
      case 1:
      case 2:
        return (*caller)->set_peer_available(replicas[index].node->get_name(), random() % 4 != 0);
      case 3:
        return session.pause_delivery(kRequestChannel);
      default:
        return session.resume_delivery(kRequestChannel);
    }
  }

  std::mutex mutex;
  std::deque<GroupRecord> records;
  std::atomic<std::uint32_t> next_seed = 0;
  std::atomic<std::size_t> won_count = 0;
};

TEST_P(ConcurrentGroupTest, ReportsEachCallAndEachOutcomeOnce) {
  MessengerConfig config = make_limited_config(1, 4 * kMiB);
  config.dispatch_threads = 3;
  config.separate_handler_thread = GetParam();
  start_nodes(kReplicaCount, config, {.on_message = [&](Delivery&) { start_random_group(next_seed++); }});
  const TestNode client(make_config(9));
  const Session client_session = client.connect_to(*caller);
  {
    const auto run_until_stopped = [](auto step) {
      return std::jthread([step](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) {
          step();
          std::this_thread::sleep_for(200us);
        }
      });
    };
    const auto start_group = [&] { start_random_group(next_seed++); };
    const std::array threads{run_until_stopped(start_group), run_until_stopped(start_group),
                             run_until_stopped([&] { std::ignore = client_session.send(make_message(0)); })};
    std::minstd_rand random;
    EXPECT_TRUE(wait_until([&] {
      inject_random_fault(random);
      return won_count > 1000 && (*caller)->get_metrics().failovers_started > 20;
    }));
    (*caller)->shutdown();
  }
  for (const GroupRecord& record : records) {
    ASSERT_EQ(record.callback_count, record.is_started ? 1 : 0);
    for (std::size_t index = 0; index < record.report_counts.size(); ++index)
      ASSERT_EQ(record.report_counts[index], record.is_started && index < record.call_count ? 1 : 0);
  }
}

INSTANTIATE_TEST_SUITE_P(HandlerThreads, ConcurrentGroupTest, testing::Bool());

}  // namespace
}  // namespace seqlink::test
