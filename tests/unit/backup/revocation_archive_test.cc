// A full list of revoked certificates, and the replacement of their authority.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "monitor/state/access_policy.h"
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using Names = std::vector<std::string>;

std::string make_key(std::size_t number) { return fmt::format("{:064x}", 1000 + number); }

class RevocationArchiveTest : public testing::Test {
 protected:
  // The policy is unchanged after an error, as in the store.
  Result<bool> revoke_key(const std::string& key, const Names& authority_keys) {
    client::proto::Revocation revocation;
    revocation.set_key_fingerprint(key);
    client::proto::AccessPolicy changed_policy = policy;
    auto has_changed =
        add_revocation(changed_policy, revocation, {authority_keys.begin(), authority_keys.end()});
    if (has_changed) policy = std::move(changed_policy);
    return has_changed;
  }
  Result<bool> revoke_next_key(const Names& authority_keys) {
    return revoke_key(make_key(count_revoked_keys(policy)), authority_keys);
  }

  // Only the last entry is logged with `authority_keys`, which is much faster.
  void fill_list(const Names& authority_keys) {
    constexpr int kCapacity = kMaxRevocationListBytes / 66;
    while (policy.revocations_size() < kCapacity - 1) {
      const std::string key = make_key(count_revoked_keys(policy));
      policy.add_revocations()->set_key_fingerprint(key);
    }
    ASSERT_EQ(revoke_next_key(authority_keys), true);
  }

  [[nodiscard]] std::set<std::string> list_published_keys() const {
    return omit_archived_keys(list_revoked_keys(policy), policy);
  }

  client::proto::AccessPolicy policy;
};

TEST_F(RevocationArchiveTest, EachNewAuthorityFreesAFullList) {
  for (const char* authority : {"first", "second", "third"}) {
    const std::string key = make_key(count_revoked_keys(policy));
    ASSERT_EQ(revoke_key(key, {authority}), true);
    EXPECT_THAT(list_published_keys(), ElementsAre(key));
    fill_list({authority});
    EXPECT_THAT(revoke_next_key({authority}).error().message, testing::HasSubstr("replace-authority"));
  }
}

TEST_F(RevocationArchiveTest, EntryStaysPublishedWhileOneOfItsAuthoritiesIsTrusted) {
  const std::string overlap_key(64, 'a');
  ASSERT_EQ(revoke_next_key({"old"}), true);
  ASSERT_EQ(revoke_key(overlap_key, {"new", "old"}), true);
  fill_list({"old"});
  EXPECT_FALSE(revoke_next_key({"new", "old"}));
  EXPECT_FALSE(revoke_next_key({}));  // As from a leader below the feature version.
  const std::string new_key(64, 'b');
  ASSERT_EQ(revoke_key(new_key, {"new"}), true);
  EXPECT_THAT(list_published_keys(), ElementsAre(overlap_key, new_key));
}

TEST_F(RevocationArchiveTest, ListWithSpaceArchivesNothing) {
  ASSERT_EQ(revoke_next_key({"old"}), true);
  ASSERT_EQ(revoke_next_key({"new"}), true);
  EXPECT_EQ(list_published_keys().size(), 2U);
}

TEST_F(RevocationArchiveTest, FullListOfAnEarlierReleaseIsFreedByTheNextAuthority) {
  fill_list({});
  EXPECT_FALSE(revoke_next_key({}));
  ASSERT_EQ(revoke_next_key({"old"}), true);
  EXPECT_EQ(list_published_keys(), list_revoked_keys(policy));
  EXPECT_FALSE(revoke_next_key({"old"}));
  ASSERT_EQ(revoke_next_key({"new"}), true);
  EXPECT_EQ(list_published_keys().size(), 1U);
}

TEST_F(RevocationArchiveTest, ArchivedKeyStaysRefusedAndIsNotCommittedAgain) {
  fill_list({"old"});
  const std::set<std::string> old_keys = list_revoked_keys(policy);
  ASSERT_EQ(revoke_next_key({"new"}), true);
  EXPECT_EQ(count_revoked_keys(policy), old_keys.size() + 1);
  EXPECT_TRUE(GrantTable(policy).is_key_revoked(make_key(0)));
  EXPECT_EQ(revoke_key(make_key(0), {"new"}), false);

  NodeCluster cluster(1);
  std::set<std::string> saved_keys = old_keys;
  const std::string lost_key(64, 'c');
  saved_keys.insert(lost_key);
  RevocationExchange exchange(kClusterId, saved_keys, cluster.get_environment(0));
  EXPECT_THAT(exchange.list_missing_keys(std::make_shared<client::proto::AccessPolicy>(policy), 100),
              ElementsAre(testing::Key(lost_key)));
  EXPECT_TRUE(exchange.get_keys().contains(make_key(0)));
}

TEST(RevocationGroupTest, EveryMonitorStoresTheLeadersAuthorities) {
  NodeCluster cluster;
  const std::size_t leader = cluster.wait_for_leader();
  cluster.run_for(5s);  // The feature version is enabled.
  cluster.authority_keys = {"old", "new"};
  client::proto::Request request = make_write(1, "key", "value");
  request.mutable_change_access()->mutable_revoke_certificate()->set_key_fingerprint(make_key(0));
  ASSERT_TRUE(cluster.execute_request(leader, request).is_applied());
  cluster.authority_keys.clear();
  cluster.wait_for_convergence();
  for (const std::size_t id : {0, 1, 2}) {
    const auto& groups = cluster.get_node(id).get_client_service().get_access_policy()->revocation_groups();
    ASSERT_EQ(groups.size(), 1);
    EXPECT_THAT(groups[0].authority_keys(), ElementsAre("new", "old"));
  }
}

}  // namespace
}  // namespace seqlink::monitor
