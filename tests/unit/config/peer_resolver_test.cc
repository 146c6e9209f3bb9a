#include "messenger/peer_resolver.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <map>
#include <mutex>

#include "support/messenger/wait_until.h"

namespace seqlink::detail {
namespace {

using namespace std::chrono_literals;

class PeerResolverTest : public testing::Test {
 protected:
  // Shared with lookups that outlive the test.
  struct NameServer {
    std::mutex mutex;
    std::map<std::string, std::vector<std::string>> records;
    int lookup_count = 0;
    std::atomic<bool> should_hang = false;
    std::atomic<std::size_t> hung_count = 0;
  };

  ~PeerResolverTest() override {
    resolver.reset();
    hung_lookup_end.set_value();
  }

  void start_resolver(Duration refresh_interval, Duration retry_interval = 1ms) {
    const auto resolve = [server = name_server, end = hung_lookup_end.get_future().share()](
                             const std::string& host) -> Result<std::vector<std::string>> {
      if (host == "hung") end.wait();
      if (host.starts_with("failing") && server->should_hang) {
        ++server->hung_count;
        end.wait();
      }
      const std::lock_guard lock(server->mutex);
      ++server->lookup_count;
      if (server->records[host].empty()) return make_error(ErrorCode::unavailable, "no record");
      return server->records[host];
    };
    resolver.emplace(
        [this](const std::string& name, const Address& address) {
          const std::lock_guard lock(name_server->mutex);
          addresses[name] = to_string(address);
        },
        PeerResolverOptions{refresh_interval, retry_interval, resolve});
  }

  // Returns the number of lookups so far.
  int set_records(const std::string& host, std::vector<std::string> ips) {
    const std::lock_guard lock(name_server->mutex);
    name_server->records[host] = std::move(ips);
    return name_server->lookup_count;
  }

  std::string get_address(const std::string& name) {
    const std::lock_guard lock(name_server->mutex);
    return addresses[name];
  }

  bool wait_for_address(const std::string& name, const std::string& expected) {
    return test::wait_until([&] { return get_address(name) == expected; });
  }

  std::shared_ptr<NameServer> name_server = std::make_shared<NameServer>();
  std::promise<void> hung_lookup_end;
  std::map<std::string, std::string> addresses;
  std::optional<PeerResolver> resolver;
};

TEST_F(PeerResolverTest, HungLookupDelaysNeitherOtherNamesNorDestruction) {
  start_resolver(1h);
  EXPECT_FALSE(resolver->set_peer_address("literal", {"127.0.0.1", 1}));
  EXPECT_TRUE(resolver->set_peer_address("first", {"hung", 1}));
  EXPECT_TRUE(resolver->set_peer_address("second", {"late", 2}));
  ASSERT_TRUE(test::wait_until([&] { return set_records("late", {}) > 0; }));
  set_records("late", {"127.0.0.2"});
  EXPECT_TRUE(wait_for_address("second", "127.0.0.2:2"));
}

TEST_F(PeerResolverTest, ManyFailingNamesTakeHalfOfTheThreads) {
  constexpr int kHostCount = 300;
  start_resolver(1h);
  for (int index = 0; index < kHostCount; ++index)
    ASSERT_TRUE(resolver->set_peer_address(std::to_string(index), {"failing" + std::to_string(index), 1}));
  ASSERT_TRUE(test::wait_until([&] {
    const std::lock_guard lock(name_server->mutex);
    return name_server->records.size() == kHostCount;
  }));
  name_server->should_hang = true;
  ASSERT_TRUE(test::wait_until([&] { return name_server->hung_count >= PeerResolver::kMaxThreadCount / 2; }));
  set_records("second", {"127.0.0.3"});
  ASSERT_TRUE(resolver->set_peer_address("peer", {"second", 1}));
  EXPECT_TRUE(wait_for_address("peer", "127.0.0.3:1"));
  EXPECT_EQ(name_server->hung_count, PeerResolver::kMaxThreadCount / 2);
}

TEST_F(PeerResolverTest, KeepsTheAddressThroughFailedLookupsAndFollowsAChangedRecord) {
  set_records("host", {"127.0.0.2"});
  start_resolver(2ms);
  ASSERT_TRUE(resolver->set_peer_address("peer", {"host", 1}));
  ASSERT_TRUE(wait_for_address("peer", "127.0.0.2:1"));
  const int lookup_count = set_records("host", {});
  ASSERT_TRUE(test::wait_until([&] { return set_records("host", {}) > lookup_count + 1; }));
  EXPECT_EQ(get_address("peer"), "127.0.0.2:1");
  set_records("host", {"127.0.0.3"});
  EXPECT_TRUE(wait_for_address("peer", "127.0.0.3:1"));
}

TEST_F(PeerResolverTest, DialFailureSelectsTheNextRecordAndResolvesAgain) {
  set_records("host", {"::1", "127.0.0.2"});
  start_resolver(1h);
  ASSERT_TRUE(resolver->set_peer_address("peer", {"host", 1}));
  ASSERT_TRUE(wait_for_address("peer", "[::1]:1"));
  resolver->handle_dial_failure("peer");
  EXPECT_EQ(get_address("peer"), "127.0.0.2:1");
  set_records("host", {"127.0.0.3"});
  EXPECT_TRUE(test::wait_until([&] {
    resolver->handle_dial_failure("peer");
    return get_address("peer") == "127.0.0.3:1";
  }));
}

TEST_F(PeerResolverTest, PeerReturnsToItsAddressAfterEachRecordHasFailed) {
  set_records("host", {"::1", "127.0.0.2"});
  start_resolver(1h, 1h);
  ASSERT_TRUE(resolver->set_peer_address("peer", {"host", 1}));
  ASSERT_TRUE(wait_for_address("peer", "[::1]:1"));
  for (const char* expected_address : {"127.0.0.2:1", "[::1]:1", "[::1]:1"}) {
    resolver->handle_dial_failure("peer");
    EXPECT_EQ(get_address("peer"), expected_address);
  }
}

}  // namespace
}  // namespace seqlink::detail
