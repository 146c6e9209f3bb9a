// Library threads beside the host's signals, threads and system call filter.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <future>

#include "integration/loop/thread_list.h"
#include "support/messenger/test_node.h"
#include "transport/poller.h"

namespace seqlink::test {
namespace {

TEST(HostThreadTest, LibraryThreadsBlockAsynchronousSignals) {
  const TestEnvironment environment;
  const TestNode node(environment.make_config("daemon.0"));
  ASSERT_TRUE(wait_until([] { return list_thread_statuses("seqlink-").size() >= 3; }));
  for (const std::string& status : list_thread_statuses("seqlink-")) {
    const std::uint64_t mask = std::stoull(status.substr(status.find("SigBlk:") + 7), nullptr, 16);
    for (const int signal : {SIGTERM, SIGINT, SIGHUP, SIGPROF, SIGPIPE, SIGRTMIN})
      EXPECT_EQ(mask >> (signal - 1) & 1, 1) << "signal " << signal << " in " << status.substr(0, 22);
  }
}

TEST(HostThreadTest, RepeatedSignalsDoNotRestartAPollTimeout) {
  const auto previous_handler = std::signal(SIGUSR1, [](int) {});
  transport::Poller poller = transport::Poller::create().value();
  std::atomic<bool> has_returned = false;
  std::jthread waiter([&] {
    EXPECT_TRUE(poller.wait_for_events(300ms).empty());
    has_returned = true;
  });
  EXPECT_TRUE(wait_until([&] { return has_returned || pthread_kill(waiter.native_handle(), SIGUSR1) != 0; }));
  waiter.join();
  std::ignore = std::signal(SIGUSR1, previous_handler);
}

TEST(HostThreadTest, ThreadOfAHandlerHasTheHostsSchedulingPolicy) {
  const TestEnvironment environment;
  std::promise<int> policy;
  const TestNode node(environment.make_config("daemon.0"));
  for (int index = 1; index <= 40; ++index) node.open_session("daemon." + std::to_string(index));
  node->schedule_task(Clock::now() + 100ms,
                      [&] { std::thread([&] { policy.set_value(::sched_getscheduler(0)); }).join(); });
  EXPECT_EQ(policy.get_future().get(), ::sched_getscheduler(0));
}

TEST(HostThreadTest, BatchSchedulingAppliesToTheDispatchThread) {
  if (::sched_getscheduler(0) != SCHED_OTHER) GTEST_SKIP() << "the library keeps another policy of its host";
  const TestEnvironment environment;
  MessengerConfig config = environment.make_config("daemon.0");
  config.batch_scheduling = true;
  std::promise<int> policy;
  const TestNode node(config);
  node->post_task([&] { policy.set_value(::sched_getscheduler(0)); });
  EXPECT_EQ(policy.get_future().get(), SCHED_BATCH);
}

bool deliver_without_epoll_pwait2() {
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_epoll_pwait2, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  });
  const sock_fprog program{instructions.size(), instructions.data()};
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0)
    return false;
  const TestEnvironment environment;
  const TestNode sender(environment.make_config("daemon.0"));
  const TestNode receiver(environment.make_config("daemon.1"));
  send_messages(sender.connect_to(receiver), 0, 10);
  return receiver.wait_for_deliveries(10);
}

TEST(HostThreadDeathTest, DeliversWithoutEpollPwait2) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(std::_Exit(deliver_without_epoll_pwait2() ? 0 : 1), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace seqlink::test
