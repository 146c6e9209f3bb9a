// A delay of the loop between its poll and its read. The linker redirects recv here.
#include <sys/socket.h>

#include <future>

#include "integration/messenger/fixture.h"

namespace {

thread_local std::function<void()>* before_next_read = nullptr;

}  // namespace

ssize_t receive_now(int socket, void* buffer, size_t size, int flags) asm("__real_recv");
ssize_t receive_after_hook(int socket, void* buffer, size_t size, int flags) asm("__wrap_recv");
ssize_t receive_after_hook(int socket, void* buffer, size_t size, int flags) {
  if (const auto* hook = std::exchange(before_next_read, nullptr)) (*hook)();
  return receive_now(socket, buffer, size, flags);
}

namespace seqlink::test {
namespace {

using DelayedReadTest = MessengerTest;

TEST_F(DelayedReadTest, DeadlineOfACallThatArrivesDuringTheDelayIsNotEarly) {
  Gate gate;
  std::function<void()> hook = [&] { gate.wait_for_open(); };
  std::promise<TimePoint> deadline;
  const TestNode server(make_config(1), {.on_message = [&](Delivery& delivery) {
                          if (delivery.sequence.value == 1) before_next_read = &hook;
                          if (delivery.sequence.value == 3) deadline.set_value(delivery.get_deadline());
                        }});
  const TestNode caller(make_config(2));
  const Session session = establish_session(caller, server);
  send_messages(session, 1, 1);
  ASSERT_TRUE(gate.wait_for_arrival());
  std::this_thread::sleep_for(300ms);
  const TimePoint caller_deadline = Clock::now() + 1h;
  ASSERT_TRUE(session.call(make_message(2), 1h, [](CallResult&) {}));
  std::this_thread::sleep_for(10ms);
  gate.open();
  EXPECT_GE(deadline.get_future().get(), caller_deadline);
}

}  // namespace
}  // namespace seqlink::test
