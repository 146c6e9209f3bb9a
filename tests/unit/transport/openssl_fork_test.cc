#include <atomic>
#include <thread>

#include "support/messenger/forked_child.h"
#include "transport/openssl.h"

namespace seqlink::transport {
namespace {

using namespace std::chrono_literals;

// A thread in a scope may hold one of OpenSSL's locks, which nothing would release in the child.
TEST(OpenSslForkTest, NoThreadIsInAScopeDuringAForkAndTheChildCanUseOpenSsl) {
  std::atomic<int> scope_count = 0;
  std::vector<std::jthread> threads;
  for (const Duration scope_duration : {2ms, 3ms, 5ms}) {
    threads.emplace_back([&, scope_duration](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        const OpenSslScope scope;
        ++scope_count;
        std::this_thread::sleep_for(scope_duration);
        --scope_count;
      }
    });
  }
  for (int fork_count = 0; fork_count < 5; ++fork_count) {
    ASSERT_TRUE(test::wait_until([&] { return scope_count > 0; }));
    test::run_in_forked_child([&] {
      EXPECT_EQ(scope_count, 0);
      EXPECT_TRUE(create_certificate_authority("cluster"));
    });
  }
}

TEST(OpenSslForkTest, ThreadInAScopeCanFork) {
  const OpenSslScope scope;
  test::run_in_forked_child([] { EXPECT_TRUE(create_certificate_authority("cluster")); });
}

}  // namespace
}  // namespace seqlink::transport
