// Map values, the map's history and the removal of daemons, against real monitors.
#include <gmock/gmock.h>

#include "integration/cluster/member_fixture.h"
#include "seqlink/cluster_client.h"
#include "seqlink/daemon_admin.h"

namespace seqlink::test {
namespace {

using testing::HasSubstr;

class MapValuesTest : public ClusterMemberTest {
 protected:
  MapValuesTest() { start_cluster({.daemon_count = 1}); }

  MapEpoch set_value(const std::string& key, std::optional<std::string> value) {
    return unwrap_result(get_client().set_map_value(key, std::move(value))).epoch;
  }

  ClusterMember& join_member() {
    ClusterMember& member = *start_member(load_config(0)).member;
    unwrap_result(member.wait_until_joined(kTimeout));
    return member;
  }

  // Its changes go to reported_changes.
  std::unique_ptr<ClusterClient> create_cluster_client() {
    std::ignore = create_client("client.0");  // Issues the certificate.
    auto client = unwrap_result(
        ClusterClient::create(unwrap_result(load_process_config(get_layout().get_config_path("client.0"))),
                              {}, [this](const DaemonList& changes) {
                                const std::lock_guard lock(mutex);
                                reported_changes.push_back(changes);
                              }));
    return client;
  }

  // The first report that includes `epoch`.
  DaemonList wait_for_report(MapEpoch epoch) {
    std::optional<DaemonList> report;
    wait_until("on_map_change", [&] {
      const std::lock_guard lock(mutex);
      const auto found = std::ranges::lower_bound(reported_changes, epoch, {}, &DaemonList::epoch);
      if (found != reported_changes.end()) report = *found;
      return report.has_value();
    });
    return *report;
  }

  std::mutex mutex;
  std::vector<DaemonList> reported_changes;
};

TEST_F(MapValuesTest, SubscribersGetValuesInOrderWithTheStatesAndCanReadEveryEpoch) {
  ClusterMember& member = join_member();
  const auto client = create_cluster_client();
  const MapEpoch hold_epoch = unwrap_result(DaemonAdmin(get_client()).hold_daemons({"daemon.0"}));
  // Together they fill two pages of the history.
  std::vector<MapValue> values;
  for (const char character : {'a', 'b', 'c'}) {
    const std::string value(kMaxMapValueBytes / 2, character);
    values.push_back({"placement", value, set_value("placement", value)});
  }
  ASSERT_TRUE(member.wait_for_map_epoch(values.back().epoch, kTimeout));
  EXPECT_EQ(member.find_map_value("placement"), values.back());
  EXPECT_TRUE(member.find_daemon("daemon.0")->is_held);
  EXPECT_EQ(wait_for_report(values.back().epoch).values, std::vector{values.back()});
  EXPECT_EQ(client->list_daemons().values, std::vector{values.back()});

  values.push_back({"placement", std::nullopt, set_value("placement", std::nullopt)});
  EXPECT_EQ(wait_for_report(values.back().epoch).values.at(0).value, std::nullopt);
  EXPECT_EQ(client->find_map_value("placement"), std::nullopt);

  ASSERT_TRUE(member.wait_for_map_epoch(values.back().epoch, kTimeout));
  kill_process(wait_for_leader());
  const MapEpoch after_epoch{hold_epoch.value - 1};
  for (const auto& changes : {unwrap_result(get_client().list_map_changes(after_epoch)),
                              unwrap_result(member.list_map_changes(after_epoch, kTimeout)),
                              unwrap_result(client->list_map_changes(after_epoch, kTimeout))}) {
    EXPECT_TRUE(changes.at(0).daemons.at(0).is_held);
    std::vector<MapValue> listed_values;
    for (const MapChange& change : changes)
      std::ranges::copy(change.values, std::back_inserter(listed_values));
    EXPECT_EQ(listed_values, values);
  }
  EXPECT_EQ(get_client().list_map_changes(MapEpoch{~std::uint64_t{0}}).error().code,
            ErrorCode::invalid_argument);
  EXPECT_EQ(client->wait_for_map_epoch({~std::uint64_t{0}}, {}).error().code, ErrorCode::timed_out);
  member.shutdown();
  EXPECT_EQ(member.list_map_changes(after_epoch, kTimeout).error().code, ErrorCode::shutting_down);
}

TEST_F(MapValuesTest, ChangeNeedsAGrantItsConditionsAndSpace) {
  const auto tenant = create_client("client.0");
  const Error error = tenant->set_map_value("placement", "x").error();
  EXPECT_EQ(error.code, ErrorCode::permission_denied);
  EXPECT_THAT(error.message, HasSubstr("map:placement"));
  unwrap_result(get_client().add_grant({"client.0", "map:placement", true}));
  const MapValueResult first =
      unwrap_result(tenant->set_map_value("placement", "x", {.value_epoch = MapEpoch{}}));
  EXPECT_TRUE(first.is_applied);
  EXPECT_EQ(tenant->set_map_value("other", "x").error().code, ErrorCode::permission_denied);
  EXPECT_FALSE(
      unwrap_result(tenant->set_map_value("placement", "y", {.value_epoch = MapEpoch{}})).is_applied);

  const MapEpoch epoch = set_value("other", std::string(kMaxMapValueBytes - 1, 'x'));
  EXPECT_FALSE(unwrap_result(tenant->set_map_value("placement", "y", {.map_epoch = first.epoch})).is_applied);
  EXPECT_THAT(tenant->set_map_value("placement", "yy").error().message,
              HasSubstr("2 values of 262145 bytes"));
  EXPECT_TRUE(unwrap_result(tenant->set_map_value("placement", "z", {epoch, first.epoch})).is_applied);
  EXPECT_EQ(unwrap_result(tenant->get_map_value("placement")),
            (MapValue{"placement", "z", epoch.get_next()}));
  EXPECT_EQ(tenant->set_map_value("a/b", "").error().code, ErrorCode::invalid_argument);
}

TEST_F(MapValuesTest, RemovedDaemonLeavesEveryListAndCanBootAgain) {
  ClusterMember& member = join_member();
  const Incarnation incarnation = get_daemon(0).incarnation;
  const auto client = create_cluster_client();
  std::ignore = wait_for_report(member.get_map_epoch());
  DaemonAdmin admin(get_client());
  EXPECT_THAT(admin.remove_daemons({"daemon.0"}).error().message,
              HasSubstr("seqlink daemon retire daemon.0"));
  unwrap_result(get_client().retire_daemons({"daemon.0"}));
  const MapEpoch epoch = unwrap_result(admin.remove_daemons({"daemon.0"}));

  EXPECT_THAT(wait_for_report(epoch).removed_daemons, testing::ElementsAre("daemon.0"));
  EXPECT_EQ(client->find_daemon("daemon.0"), std::nullopt);
  EXPECT_TRUE(client->list_daemons().daemons.empty());
  EXPECT_TRUE(unwrap_result(get_client().list_daemons()).daemons.empty());
  EXPECT_EQ(admin.hold_daemons({"daemon.0"}).error().code, ErrorCode::not_found);

  wait_until("the retirement", [&] { return member.get_state() == MemberState::retired; });
  member.boot_again();
  unwrap_result(member.wait_until_joined(kTimeout));
  EXPECT_GT(get_daemon(0).incarnation, incarnation.get_next());
}

}  // namespace
}  // namespace seqlink::test
