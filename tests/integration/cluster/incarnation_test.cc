// A member that must store a new incarnation, with a disk that hangs or a clock that is behind.
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "integration/cluster/member_fixture.h"

namespace {

std::atomic<bool> is_disk_hung = false;

}  // namespace

extern "C" int fsync(int fd) {
  is_disk_hung.wait(true);
  return static_cast<int>(::syscall(SYS_fsync, fd));
}

namespace seqlink::test {
namespace {

class MemberIncarnationTest : public ClusterMemberTest {
 protected:
  ~MemberIncarnationTest() override { set_disk_hung(false); }

  static void set_disk_hung(bool is_hung) {
    is_disk_hung = is_hung;
    is_disk_hung.notify_all();
  }
};

TEST_F(MemberIncarnationTest, RetirementTakesEffectWhileTheDiskHangsAndTheNextBootFollowsItsRecovery) {
  start_cluster({.monitor_count = 1, .daemon_count = 2});
  start_mesh(2, 2);
  const Observer& observer = *observers[0];
  const Incarnation incarnation = get_daemon(0).incarnation;
  set_disk_hung(true);
  unwrap_result(get_client().retire_daemons({"daemon.0"}));
  wait_until("the notices", [&] { return observer.retirement_count == 1 && observer.reset_count == 1; });
  EXPECT_EQ(observer.member->get_state(), MemberState::retired);
  const Session session = unwrap_result(get_messenger(0).open_session("daemon.1"));
  ASSERT_TRUE(session.send({.payload = Payload::copy_from("hello")}));
  const MapEpoch epoch = unwrap_result(get_client().mark_daemons_down({"daemon.1"}));
  wait_until("the next map", [&] { return observer.member->get_map_epoch() >= epoch; });

  EXPECT_EQ(session.get_status().connection.connection_count, 0);

  observer.member->boot_again();
  set_disk_hung(false);
  unwrap_result(observer.member->wait_until_joined(kTimeout));
  EXPECT_GT(get_daemon(0).incarnation, incarnation);
  EXPECT_TRUE(session.flush(kTimeout));
  EXPECT_EQ(observers[1]->message_count, 1);
}

TEST_F(MemberIncarnationTest, ShutdownEndsWhileTheDiskHangsAndTheDirectoryStaysLocked) {
  start_cluster({.monitor_count = 1, .daemon_count = 1});
  const Observer& observer = start_member(load_config(0));
  unwrap_result(observer.member->wait_until_joined(kTimeout));
  set_disk_hung(true);
  unwrap_result(get_client().retire_daemons({"daemon.0"}));
  wait_until("the notice", [&] { return observer.retirement_count == 1; });
  const auto destruction = std::async(std::launch::async, [&] { observers.clear(); });
  const bool has_ended = destruction.wait_for(kTimeout) == std::future_status::ready;
  EXPECT_TRUE(has_ended);
  if (has_ended) {
    EXPECT_EQ(Messenger::create(load_config(0).messenger, {}).error().code, ErrorCode::already_exists);
  }
  set_disk_hung(false);
  wait_until("the directory's lock",
             [&] { return Messenger::create(load_config(0).messenger, {}).has_value(); });
}

TEST_F(MemberIncarnationTest, DestructorEndsWhileTheSaveOfTheMemberListHangs) {
  create_cluster({.monitor_count = 1, .daemon_count = 1});
  const Observer& observer = start_member(load_config(0));
  set_disk_hung(true);
  start_process("monitor.0");
  unwrap_result(observer.member->wait_until_joined(kTimeout));
  const auto destruction = std::async(std::launch::async, [&] { observers.clear(); });
  EXPECT_EQ(destruction.wait_for(kTimeout), std::future_status::ready);
  set_disk_hung(false);
}

TEST_F(MemberIncarnationTest, MessageThatWaitsForTheBootIsDeliveredAlthoughTheMapHasAHigherIncarnation) {
  start_cluster({.monitor_count = 1, .daemon_count = 2});
  ClusterConfig config = load_config(0);
  // The stored incarnation is far ahead of the clock.
  unwrap_result(
      unwrap_result(Messenger::create(config.messenger, {}))->advance_incarnation({std::uint64_t{1} << 60}));
  unwrap_result(start_member(config).member->wait_until_joined(kTimeout));
  observers.clear();
  std::filesystem::remove_all(config.messenger.data_directory);

  // on_start runs before the boot can begin.
  std::optional<Session> session;
  const auto send_message = [&](Messenger& messenger) {
    session = unwrap_result(messenger.open_session("daemon.1"));
    EXPECT_TRUE(session->send({.payload = Payload::copy_from("hello")}));
  };
  const auto member = unwrap_result(ClusterMember::create(config, {.on_start = send_message}, {}));
  const Observer& receiver = start_member(load_config(1));
  EXPECT_TRUE(session.value().flush(kTimeout));
  EXPECT_EQ(receiver.message_count, 1);
  EXPECT_GT(member->get_messenger().get_incarnation().value, std::uint64_t{1} << 60);
}

}  // namespace
}  // namespace seqlink::test
