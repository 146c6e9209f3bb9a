// The messenger in its host process: fork, exit, resource limits and resident memory.
#include <future>

#include "build_paths.h"
#include "integration/messenger/fixture.h"
#include "support/messenger/forked_child.h"
#include "support/messenger/has_thread.h"

namespace seqlink::test {
namespace {

using ForkTest = MessengerTest;

TEST_F(ForkTest, ChildHoldsNoDescriptorAndCannotAffectTheParent) {
  const auto initial_descriptors = list_descriptor_targets();
  std::promise<DeferredConfirmation> first_confirmation;
  std::optional<TestNode> sender(make_config(1));
  std::optional<TestNode> receiver(std::in_place, make_config(2),
                                   Handlers{.on_message = [&](Delivery& delivery) {
                                     if (delivery.sequence.value == 1)
                                       first_confirmation.set_value(delivery.defer_confirmation());
                                   }});
  Session session = sender->connect_to(*receiver);
  send_messages(session, 0, 1);
  DeferredConfirmation confirmation = first_confirmation.get_future().get();
  const TaskHandle task = (*sender)->schedule_task(TimePoint::max(), [] {});
  const auto check_child = [&] {
    EXPECT_EQ(list_descriptor_targets(), initial_descriptors);
    const Message message = make_message(0, kMiB, 1);
    EXPECT_THAT(
        (std::array{get_error_code(session.send(message)), get_error_code(session.send_wait(message, 1h)),
                    get_error_code(session.call(message, 1h, [](CallResult&) {})),
                    get_error_code(session.flush(1h)), get_error_code(confirmation.reply(message)),
                    get_error_code(confirmation.send_or_defer(session, message)),
                    get_error_code((*sender)->open_session("daemon.2")), get_error_code((*sender)->rebind()),
                    get_error_code((*sender)->replace_credentials({})),
                    get_error_code((*sender)->advance_incarnation())}),
        testing::Each(ErrorCode::used_after_fork));
    EXPECT_TRUE(session.is_reset());
    EXPECT_FALSE(task.cancel());
    EXPECT_THAT((*sender)->list_sessions(), testing::IsEmpty());
    session.request_confirmation();
    session.abort_connection();
    session.close();
    session = {};
    confirmation = {};
    sender.reset();
    receiver.reset();
  };

  // A child inherits the descriptors of a file write in progress, which hold no lock and no connection.
  for (const int index : {1, 2}) {
    ASSERT_TRUE(wait_until([&] { return exists(make_config(index).data_directory / "peer-incarnations"); }));
  }
  ASSERT_TRUE(wait_until([] { return !has_thread("seqlink-store") && !has_thread("seqlink-peers"); }));

  // Other threads hold the library's mutexes during some of the forks.
  BackgroundSender background_sender(session, 1);
  for (int fork_count = 0; fork_count < 20 && !HasFailure(); ++fork_count) run_in_forked_child(check_child);
  confirmation.confirm();
  expect_clean_delivery(*sender, session, *receiver, background_sender.stop_sending());
  EXPECT_EQ(get_connection_count(session), 1U);
}

class ProcessTest : public testing::TestWithParam<const char*> {
 protected:
  static void run_scenario() {
    const TemporaryDirectory directory;
    run_in_forked_child([&] {
      const char* program = SEQLINK_BINARY_DIRECTORY "/messenger_process_scenarios";
      ::execl(program, program, directory.get_path().c_str(), GetParam(), nullptr);
      ADD_FAILURE() << "cannot execute " << program;
    });
  }
};

std::string get_scenario_name(const testing::TestParamInfo<const char*>& test) { return test.param; }

TEST_P(ProcessTest, Succeeds) { run_scenario(); }

INSTANTIATE_TEST_SUITE_P(Exit, ProcessTest,
                         testing::Values("GlobalDestructorCanSend", "TaskCanCallExit",
                                         "ExitsDuringReconnects", "ExitsAfterIdleThreadsHaveEnded"),
                         get_scenario_name);

using ProcessMemoryTest = ProcessTest;

TEST_P(ProcessMemoryTest, Succeeds) {
  if (!std::string_view(SEQLINK_SANITIZERS).empty()) GTEST_SKIP() << "a sanitizer replaces the allocator";
  run_scenario();
}

INSTANTIATE_TEST_SUITE_P(Limits, ProcessMemoryTest,
                         testing::Values("CreateFailsAtTheThreadLimit",
                                         "CreateFailsIfTheQueueLimitsExceedTheMemoryLimit",
                                         "HostHeapIsNotTrimmed", "MessageSurvivesTheReceiversMemoryLimit",
                                         "LargePayloadsStayWithinTheLimitsAndAreReturned",
                                         "SmallPayloadsStayWithinTheLimitsAndAreReturned"),
                         get_scenario_name);

}  // namespace
}  // namespace seqlink::test
