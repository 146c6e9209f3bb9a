// The host takes all memory below a real limit, while two of its messengers exchange messages.
#include <gtest/gtest-spi.h>
#include <malloc.h>
#include <sys/resource.h>

#include <fstream>

#include "common/allocation.h"
#include "common/file.h"
#include "integration/messenger/fixture.h"
#include "seqlink/log.h"
#include "support/messenger/forked_child.h"

namespace seqlink::test {
namespace {

// A list that is stored in its own blocks.
class MemoryConsumer {
 public:
  MemoryConsumer() = default;
  MemoryConsumer(const MemoryConsumer&) = delete;
  MemoryConsumer& operator=(const MemoryConsumer&) = delete;
  ~MemoryConsumer() { free_memory(); }

  void take_free_memory() {
    // malloc caches small blocks by their exact size.
    for (std::size_t size = kMiB; size >= sizeof(void*);
         size = size > kKiB ? size / 2 : size - sizeof(void*)) {
      while (void* block = std::malloc(size))
        *static_cast<void**>(block) = std::exchange(first_block_, block);
    }
  }

  void free_memory() {
    while (first_block_ != nullptr)
      std::free(std::exchange(first_block_, *static_cast<void**>(first_block_)));
  }

 private:
  void* first_block_ = nullptr;
};

class MemoryLimitTest : public MessengerTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    if (!std::string_view(SEQLINK_SANITIZERS).empty())
      GTEST_SKIP() << "a sanitizer cannot run under the limit";
  }

  void start_messengers() {
    ::mallopt(M_ARENA_MAX, 1);  // Otherwise each thread keeps memory that the host cannot take.
    ASSERT_NE(std::freopen(log_path.c_str(), "we", stderr), nullptr);
    const Handlers handlers{.on_message =
                                [this](Delivery& delivery) {
                                  if (get_message_index(delivery.message) != delivered_count++) ++error_count;
                                },
                            .on_reset = [this](const Session&, ResetNotice&) { ++error_count; }};
    MessengerConfig receiver_config = make_limited_config(2, 16 * kMiB);
    receiver_config.listen_address.ip = "127.0.0.1";
    receiver = unwrap_result(Messenger::create(receiver_config, handlers));
    sender = unwrap_result(Messenger::create(make_limited_config(1, 16 * kMiB), handlers));
    session = unwrap_result(sender->open_session("daemon.2"));
  }

  static void set_limit(std::size_t free_bytes = 64 * kMiB) {
    std::array<std::size_t, 6> page_counts{};
    std::ifstream statm("/proc/self/statm");
    for (std::size_t& page_count : page_counts) statm >> page_count;
    const std::size_t page_count = GetParam() == RLIMIT_AS ? page_counts.front() : page_counts.back();
    const rlimit limit{page_count * ::getpagesize() + free_bytes, RLIM_INFINITY};
    ASSERT_EQ(::setrlimit(GetParam(), &limit), 0);
  }

  // Allocates nothing itself. Returns false if the send is refused for lack of memory.
  bool send_message() {
    const SendResult result =
        session.send({payloads[accepted_count % 2], MessageHeader::copy_from(accepted_count)});
    if (result) ++accepted_count;
    return result || result.error() != ErrorCode::resource_exhausted;
  }

  void expect_recovery() {
    const std::uint64_t previous_count = accepted_count;
    EXPECT_TRUE(wait_until([&] { return send_message() && accepted_count > previous_count; }));
    EXPECT_TRUE(session.flush(kTestTimeout));
    EXPECT_EQ(delivered_count, accepted_count);
    EXPECT_EQ(error_count, 0);
    EXPECT_GT(get_allocation_failure_count(), 0U);
    EXPECT_TRUE(wait_until([&] {
      return read_file(log_path).value().find("the process ran out of memory") != std::string::npos;
    }));
  }

  const std::filesystem::path log_path = environment.directory / "log";
  const std::array<Payload, 2> payloads{make_message(0, 100).payload, make_message(0, 200 * kKiB).payload};
  std::uint64_t accepted_count = 0;
  std::atomic<std::uint64_t> delivered_count = 0;
  std::atomic<int> error_count = 0;
  std::unique_ptr<Messenger> receiver;
  std::unique_ptr<Messenger> sender;
  Session session;
};

// No other thread frees memory, so a function that waited for it would never return.
TEST_P(MemoryLimitTest, FunctionsReturnToTheThreadThatHoldsTheMemory) {
  run_in_forked_child([&] {
    start_messengers();
    MessengerConfig config = make_limited_config(3, 16 * kMiB);
    const PeerInfo info{.address = Address{"localhost", receiver->get_listen_address().port}};
    set_limit();
    MemoryConsumer consumer;
    consumer.take_free_memory();

    sender->update_peer("daemon.2", info);  // The resolver cannot start a thread.
    int send_count = 0;
    while (send_count < 1000 && send_message()) ++send_count;
    const std::size_t session_count = sender->list_sessions().size();
    const bool is_opened = sender->open_session("daemon.4").has_value();
    const std::optional<ErrorCode> creation_error = get_error_code(Messenger::create(std::move(config), {}));
    const Result<Credentials> credentials = issue_credentials(environment.authority, "daemon.1");
    const bool is_replaced = credentials && sender->replace_credentials(*credentials);
    consumer.free_memory();

    EXPECT_TRUE(is_replaced);
    EXPECT_LT(send_count, 1000);
    EXPECT_EQ(session_count, 1U);
    EXPECT_TRUE(is_opened);
    EXPECT_EQ(creation_error, ErrorCode::resource_exhausted);
    expect_recovery();
  });
}

// The queue's next block is larger than the reserve.
TEST_P(MemoryLimitTest, SendIsRefusedIfItsQueueCannotGrow) {
  run_in_forked_child([&] {
    ::mallopt(M_ARENA_MAX, 1);
    sender = unwrap_result(Messenger::create(make_limited_config(1, 1024 * kMiB), {}));
    session = unwrap_result(sender->open_session("daemon.2"));
    set_limit(16 * kMiB);
    SendResult result = session.send({});
    while (result) result = session.send({});
    EXPECT_EQ(result.error(), ErrorCode::resource_exhausted);
    const rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
    ASSERT_EQ(::setrlimit(GetParam(), &limit), 0);
    EXPECT_TRUE(session.send({}));
  });
}

TEST_P(MemoryLimitTest, ShutdownReturnsToTheThreadThatHoldsTheMemory) {
  run_in_forked_child([&] {
    start_messengers();
    for (int count = 0; count < 100; ++count) ASSERT_TRUE(send_message());
    set_limit();
    MemoryConsumer consumer;
    consumer.take_free_memory();
    sender.reset();
    receiver.reset();
    consumer.free_memory();
    EXPECT_EQ(error_count, 1) << "the reset notice";
  });
}

// The thread's arena does not fit below RLIMIT_AS, so each malloc sets errno to ENOMEM, and succeeds.
TEST_P(MemoryLimitTest, OpenSslCallsReturnOnAThreadWithoutAnArena) {
  run_in_forked_child([&] {
    set_limit();
    std::thread([&] {
      EXPECT_TRUE(issue_credentials(environment.authority, "daemon.1"));
      EXPECT_FALSE(describe_certificates("no certificate"));
    }).join();
  });
}

// The library has instances of the same templates, which wait for memory.
TEST_P(MemoryLimitTest, HostAllocationsStillThrow) {
  run_in_forked_child([&] {
    start_messengers();
    set_limit();
    EXPECT_EQ(std::get_new_handler(), nullptr);
    std::string text;
    std::vector<std::byte> bytes;
    EXPECT_THROW(text.append(256 * kMiB, 'x'), std::bad_alloc);
    EXPECT_THROW(bytes.resize(256 * kMiB), std::bad_alloc);
    EXPECT_THROW(std::ignore = PayloadBuffer(256 * kMiB), std::bad_alloc);
  });
}

TEST_P(MemoryLimitTest, LargeMessageUsesTheFreeMemoryThatMallocKeeps) {
  run_in_forked_child([&] {
    start_messengers();
    sender->update_peer("daemon.2", {.address = receiver->get_listen_address()});
    ::mallopt(M_MMAP_MAX, 0);
    ::mallopt(M_TRIM_THRESHOLD, -1);
    const Message message = make_message(0, 512 * kKiB);
    set_limit();
    MemoryConsumer().take_free_memory();
    ASSERT_TRUE(session.send(message));
    EXPECT_TRUE(session.flush(kTestTimeout));
    EXPECT_EQ(delivered_count, 1U);
    EXPECT_EQ(error_count, 0);
  });
}

TEST_P(MemoryLimitTest, DeliveryContinuesAfterTheHostHasTakenTheReserveToo) {
  run_in_forked_child([&] {
    start_messengers();
    sender->update_peer("daemon.2", {.address = receiver->get_listen_address()});
    std::atomic<bool> is_memory_taken = false;
    std::jthread sending_thread([&](const std::stop_token& stop_token) {
      for (int count = 0; !stop_token.stop_requested(); ++count) {
        send_message();
        if (count % 20 == 0) session.abort_connection();
        // This always needs more memory. Between the rounds, it would fill the limit permanently.
        if (is_memory_taken) std::ignore = sender->open_session("idle." + std::to_string(count));
        std::this_thread::sleep_for(1ms);
      }
    });
    set_limit();
    for (int round = 0; round < 3; ++round) {
      const std::uint64_t previous_count = delivered_count;
      ASSERT_TRUE(wait_until([&] { return delivered_count > previous_count + 20; }));
      MemoryConsumer consumer;
      const std::uint64_t failure_count = get_allocation_failure_count() + 300;  // The reserve has 64 parts.
      is_memory_taken = true;
      const bool has_failed = wait_until([&] {
        consumer.take_free_memory();
        return get_allocation_failure_count() >= failure_count;
      });
      is_memory_taken = false;
      consumer.free_memory();
      ASSERT_TRUE(has_failed);
    }
    sending_thread = {};
    expect_recovery();
  });
}

INSTANTIATE_TEST_SUITE_P(, MemoryLimitTest, testing::Values(RLIMIT_AS, RLIMIT_DATA),
                         [](const auto& parameter) {
                           return parameter.param == RLIMIT_AS ? "AddressSpace" : "Data";
                         });

using MemoryLimitKnownIssueTest = MemoryLimitTest;

TEST_P(MemoryLimitKnownIssueTest, ResetNoticeThatExceedsTheReserveWaitsForMemory) {
  run_in_forked_child([&] {
    constexpr std::size_t kMessageCount = 16 * kMiB / sizeof(UnconfirmedMessage);
    ::mallopt(M_ARENA_MAX, 1);
    std::atomic<std::size_t> returned_count = 0;
    const Handlers handlers{.on_reset = [&](const Session&, ResetNotice& notice) {
      returned_count = notice.channels[0].unconfirmed.size();
    }};
    sender = unwrap_result(Messenger::create(make_limited_config(1, 1024 * kMiB), handlers));
    session = unwrap_result(sender->open_session("daemon.2"));
    for (std::size_t count = 0; count < kMessageCount; ++count) ASSERT_TRUE(session.send({}));
    set_limit();
    MemoryConsumer consumer;
    consumer.take_free_memory();
    const std::uint64_t failure_count = get_allocation_failure_count() + 300;  // The reserve has 64 parts.
    session.close();
    const bool has_ended =
        wait_until([&] { return returned_count > 0 || get_allocation_failure_count() >= failure_count; });
    const bool has_notice = returned_count > 0;
    consumer.free_memory();

    ASSERT_TRUE(has_ended);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_notice) << "the notice waits", "the notice waits");
    EXPECT_TRUE(wait_until([&] { return returned_count == kMessageCount; }));
  });
}

INSTANTIATE_TEST_SUITE_P(AddressSpace, MemoryLimitKnownIssueTest, testing::Values(RLIMIT_AS));

}  // namespace
}  // namespace seqlink::test
