// A messenger whose shards run in the application's loop.
#include <gtest/gtest-spi.h>

#include <thread>

#include "integration/loop/attached_loops.h"
#include "integration/loop/thread_list.h"

namespace seqlink::test {
namespace {

class ApplicationLoopTest : public testing::Test {
 protected:
  void expect_test_thread() const { EXPECT_EQ(std::this_thread::get_id(), test_thread); }

  const std::thread::id test_thread = std::this_thread::get_id();
  const TestEnvironment environment;
  const TestNode node{make_application_config(environment, 1),
                      {.on_message = [this](Delivery&) { expect_test_thread(); },
                       .on_reset = [this](const Session&, ResetNotice&) { expect_test_thread(); }}};
  std::optional<AttachedLoops> loops{std::in_place, node, 1};
};

TEST_F(ApplicationLoopTest, DescriptorReportsMessagesTasksAndTimers) {
  EXPECT_THAT(list_thread_statuses("seqlink-loop"), testing::IsEmpty());
  const TestNode peer(environment.make_config("daemon.1"));
  const Session session = peer.connect_to(node);
  for (std::uint64_t index = 0; index < 100; ++index) ASSERT_TRUE(session.send(make_message(index)));
  ASSERT_TRUE(loops->run_until([&] { return node.get_delivery_count() == 100; }));

  int task_count = 0;
  const auto run_task = [&] {
    expect_test_thread();
    EXPECT_EQ(get_error_code((*loops)[0].process_events()), ErrorCode::called_in_handler);
    ++task_count;
  };
  node->schedule_task(Clock::now() + 20ms, run_task);
  std::jthread([&] { node->post_task(run_task); }).join();
  EXPECT_TRUE(loops->run_until([&] { return task_count == 2; }));
  pollfd descriptor{.fd = (*loops)[0].get_descriptor(), .events = POLLIN, .revents = 0};
  EXPECT_TRUE(loops->run_until([&] { return ::poll(&descriptor, 1, 0) == 0; }));
}

TEST_F(ApplicationLoopTest, AttachedThreadCannotWaitForItsOwnShard) {
  const Session session = node.open_session("daemon.1");
  EXPECT_EQ(get_error_code(session.send_wait(make_message(0), 60s)), ErrorCode::called_in_handler);
  EXPECT_EQ(get_error_code(session.flush(60s)), ErrorCode::called_in_handler);
  loops.reset();
  EXPECT_TRUE(session.send_wait(make_message(0), 60s));
}

// With its own threads, a messenger sends keepalives while a handler blocks.
TEST(ApplicationLoopKnownIssueTest, ConnectionSurvivesABlockedHandler) {
  const TestEnvironment environment;
  MessengerConfig config = make_application_config(environment, 1);
  MessengerConfig peer_config = environment.make_config("daemon.1");
  config.connection_timeout = peer_config.connection_timeout = 1s;
  const TestNode node(config);
  AttachedLoops loops(node, 1);
  const TestNode peer(peer_config);
  const Session session = peer.connect_to(node);
  ASSERT_TRUE(session.send(make_message(0)));
  ASSERT_TRUE(loops.run_until([&] { return node.get_delivery_count() == 1; }));
  std::optional<bool> is_connection_lost;
  node->post_task([&] {
    const std::uint64_t connection_count = session.get_status().connection.connection_count;
    is_connection_lost = wait_until([&] {
      const auto connection = session.get_status().connection;
      return connection.state == ConnectionState::disconnected ||
             connection.connection_count > connection_count;
    });
  });
  ASSERT_TRUE(loops.run_until([&] { return is_connection_lost.has_value(); }));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(is_connection_lost, false), "is_connection_lost");
}

TEST_F(ApplicationLoopTest, InvalidAttachmentsAndOptionsAreRefused) {
  Messenger& messenger = *node.operator->();
  EXPECT_EQ(get_error_code(ApplicationLoop::attach_thread(messenger, 0)), ErrorCode::already_exists);
  EXPECT_EQ(get_error_code(ApplicationLoop::attach_thread(messenger, 1)), ErrorCode::invalid_argument);
  const TestNode peer(environment.make_config("daemon.1"));
  EXPECT_EQ(get_error_code(ApplicationLoop::attach_thread(*peer.operator->())), ErrorCode::invalid_argument);
  MessengerConfig config = environment.make_config("daemon.2");
  config.application_loops = config.separate_handler_thread = true;
  EXPECT_EQ(get_error_code(Messenger::create(config, {})), ErrorCode::invalid_argument);
}

TEST_F(ApplicationLoopTest, ShutdownOnTheAttachedThreadReturnsUnconfirmedMessages) {
  ASSERT_TRUE(node.open_session("daemon.1").send(make_message(0)));
  node->shutdown();
  ASSERT_EQ(node.get_resets().size(), 1U);
  EXPECT_EQ(node.get_resets()[0].notice.channels[0].unconfirmed.size(), 1U);
  EXPECT_EQ(get_error_code((*loops)[0].process_events()), ErrorCode::shutting_down);
}

TEST_F(ApplicationLoopTest, ShutdownOnAnotherThreadLeavesTheLastHandlersToTheLoop) {
  std::ignore = node.open_session("daemon.1");
  const std::jthread thread([&] {
    node->shutdown();
    EXPECT_EQ(node.get_resets().size(), 1U);
  });
  EXPECT_TRUE(
      loops->run_until([&] { return get_error_code(loops->last_result) == ErrorCode::shutting_down; }));
}

TEST_F(ApplicationLoopTest, ShutdownWithoutALoopRunsTheLastHandlers) {
  std::ignore = node.open_session("daemon.1");
  loops.reset();
  node->shutdown();
  EXPECT_EQ(node.get_resets().size(), 1U);
}

TEST_F(ApplicationLoopTest, HandlerSurvivesAShutdownByTheMessengerThatItShutsDown) {
  for (const bool has_application_loop : {true, false}) {
    const auto make_config = [&](const std::string& name) {
      MessengerConfig config = environment.make_config(name);
      config.application_loops = has_application_loop;
      return config;
    };
    std::unique_ptr<Messenger> first;
    std::unique_ptr<Messenger> second;
    auto capture = std::make_shared<int>();
    const std::weak_ptr<int> weak_capture = capture;
    std::atomic<bool> is_handler_intact = false;
    std::atomic<bool> has_task_ended = false;
    const auto shut_down_first = [&](const Session&, ResetNotice&) { first->shutdown(); };
    first = unwrap_result(Messenger::create(make_config("daemon.1"),
                                            {.on_message = [capture = std::move(capture)](Delivery&) {}}));
    second = unwrap_result(Messenger::create(make_config("daemon.2"), {.on_reset = shut_down_first}));
    ASSERT_TRUE(second->open_session("absent"));
    first->post_task([&] {
      second->shutdown();
      is_handler_intact = !weak_capture.expired();
      has_task_ended = true;
    });
    if (has_application_loop) {
      const auto loop = unwrap_result(ApplicationLoop::attach_thread(*first));
      EXPECT_TRUE(wait_until([&] { return !loop->process_events(); }));
    }
    ASSERT_TRUE(wait_until([&] { return has_task_ended.load(); }));
    EXPECT_TRUE(is_handler_intact);
    first->shutdown();
    EXPECT_TRUE(weak_capture.expired());
  }
}

TEST_F(ApplicationLoopTest, ReleaseCallbackRunsAsAHandlerOfTheAttachedThread) {
  const TestNode peer(environment.make_config("daemon.1"));
  const Session session = node.connect_to(peer);
  Message message = make_message(0, 100'000);
  const Payload source = message.payload;
  std::atomic<int> release_count = 0;
  message.payload = Payload::wrap_buffer(source.get_bytes(), [&] {
    expect_test_thread();
    EXPECT_EQ(peer.get_delivery_count(), 1U);
    EXPECT_TRUE(session.send(make_message(1)));
    ++release_count;
  });
  ASSERT_TRUE(session.send(std::exchange(message, {})));
  session.request_confirmation();
  EXPECT_TRUE(loops->run_until([&] { return peer.get_delivery_count() == 2; }));
  node->shutdown();
  EXPECT_EQ(release_count, 1);
}

// These two exit with 0 if the application can catch the exception.
void throw_from_message_handler(const TestEnvironment& environment) {
  const TestNode node(make_application_config(environment, 1),
                      {.on_message = [](Delivery&) { throw std::runtime_error("handler failed"); }});
  AttachedLoops loops(node, 1);
  const TestNode peer(environment.make_config("daemon.1"));
  const Session session = peer.connect_to(node);
  ASSERT_TRUE(session.send(make_message(0)));
  EXPECT_THROW(std::ignore = loops.run_until([] { return false; }), std::runtime_error);
  std::_Exit(0);
}

void throw_from_last_handler(const TestEnvironment& environment) {
  const TestNode node(make_application_config(environment, 1), {.on_reset = [](const Session&, ResetNotice&) {
                        throw std::runtime_error("handler failed");
                      }});
  std::ignore = node.open_session("daemon.1");
  EXPECT_THROW(node->shutdown(), std::runtime_error);
  std::_Exit(0);
}

// The children are plain forks, so that the parent removes the environment's directory.
TEST(ApplicationLoopDeathTest, ExceptionFromAHandlerEndsTheProcess) {
  const TestEnvironment environment;
  EXPECT_DEATH(throw_from_message_handler(environment), "handler failed");
  EXPECT_DEATH(throw_from_last_handler(environment), "handler failed");
}

TEST(ApplicationLoopsTest, ThreadsOfTwoShardsCanBothShutDown) {
  const TestEnvironment environment;
  const TestNode node(make_application_config(environment, 2));
  std::atomic<int> attached_count = 0;
  const auto run_shard = [&](std::size_t index) {
    const auto loop = unwrap_result(ApplicationLoop::attach_thread(*node.operator->(), index));
    EXPECT_EQ(node.open_session("daemon." + std::to_string(2 + index)).get_shard_index(), index);
    ++attached_count;
    EXPECT_TRUE(wait_until([&] { return attached_count == 2; }));
    node->shutdown();
    EXPECT_EQ(node.get_resets().size(), 2U);
  };
  const std::jthread first(run_shard, 0);
  const std::jthread second(run_shard, 1);
}

}  // namespace
}  // namespace seqlink::test
