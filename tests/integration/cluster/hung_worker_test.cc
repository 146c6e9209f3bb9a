// The flag for a daemon that answers probes and no calls, against real monitors.
#include <mutex>

#include "integration/cluster/member_fixture.h"

namespace seqlink::test {
namespace {

class HungWorkerTest : public ClusterMemberTest {
 protected:
  HungWorkerTest() { start_cluster({.daemon_count = 3}); }
  ~HungWorkerTest() override {
    observers.clear();
    replica.reset();
  }

  void handle_call(Delivery& delivery) {
    const std::lock_guard lock(mutex);
    if (is_worker_hung) return held_calls.push_back(delivery.defer_confirmation());
    std::ignore = delivery.reply({.channel = 1});
  }

  void set_worker_hung(bool is_hung) {
    const std::lock_guard lock(mutex);
    is_worker_hung = is_hung;
    for (const DeferredConfirmation& call : std::exchange(held_calls, {})) {
      std::ignore = call.reply({.channel = 1});
      call.confirm();
    }
  }

  // Both other daemons call the replica meanwhile. Admission may refuse some of those calls.
  void call_until(std::string_view description, const std::function<bool()>& condition) {
    wait_until(description, [&] {
      for (std::size_t index = 0; index < 8; ++index) {
        const Session session = unwrap_result(get_messenger(index % 2).open_session("daemon.0"));
        std::ignore =
            session.call({}, kTimeout, [this](CallResult& result) { reply_count += result ? 1 : 0; });
      }
      return condition();
    });
  }

  std::mutex mutex;
  bool is_worker_hung = false;
  std::vector<DeferredConfirmation> held_calls;
  std::atomic<int> reply_count = 0;
  std::unique_ptr<ClusterMember> replica;
};

// Bug 924.
TEST_F(HungWorkerTest, DaemonIsUnavailableUntilItsWorkerReplies) {
  replica = unwrap_result(ClusterMember::create(
      load_config(0), {.on_message = [this](Delivery& delivery) { handle_call(delivery); }}));
  start_member(load_config(1));
  start_member(load_config(2));
  call_until("replies", [&] { return reply_count >= 400 && is_available(get_daemon(0)); });

  set_worker_hung(true);
  call_until("the flag", [&] { return get_daemon(0).is_unresponsive; });
  EXPECT_EQ(get_daemon(0).state, DaemonState::up);

  set_worker_hung(false);
  wait_until("the end of the flag", [&] { return is_available(get_daemon(0)); });
}

}  // namespace
}  // namespace seqlink::test
