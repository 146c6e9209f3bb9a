// Two messengers go through their whole life while allocations fail. Every accepted message is delivered once
// and in order, or returned by a reset notice, and every call ends once.
#include <future>
#include <numeric>

#include "integration/allocation/failure_injection.h"
#include "integration/messenger/fixture.h"
#include "support/messenger/shared_list.h"

namespace seqlink::test {
namespace {

using Indexes = std::vector<std::uint64_t>;
using testing::ElementsAre;

constexpr Channel kCallChannel = 1;
constexpr Channel kReplyChannel = 2;
constexpr std::uint64_t kRejectedIndex = 1000;

Indexes make_indexes(std::uint64_t first_index, std::uint64_t end_index) {
  Indexes indexes(end_index - first_index);
  std::iota(indexes.begin(), indexes.end(), first_index);
  return indexes;
}

class Scenario {
 public:
  Scenario(const MessengerConfig& sender_config, const MessengerConfig& receiver_config) {
    const auto record_notice = [this](const Session&, ResetNotice& notice) {
      Indexes indexes;
      for (const UnconfirmedMessage& unconfirmed : notice.channels[0].unconfirmed)
        indexes.push_back(get_message_index(unconfirmed.message));
      notices_.append_value(indexes);
    };
    sender_ = *call_until_accepted(&Messenger::create, sender_config,
                                   Handlers{.on_reset = make_handler(record_notice)});
    receiver_ = *call_until_accepted(
        &Messenger::create, receiver_config,
        Handlers{.on_message = make_handler([this](Delivery& delivery) { handle_message(delivery); })});
    const Address address{"localhost", receiver_->get_listen_address().port};
    call_library(&Messenger::update_peer, sender_.get(), "daemon.2", PeerInfo{.address = address});
    session_ = *call_until_accepted(&Messenger::open_session, sender_.get(), "daemon.2");
  }

  ~Scenario() {
    call_library([this] {
      receiver_.reset();
      sender_.reset();
    });
  }

  void send_across_reconnects(const Credentials& receiver_credentials) {
    send_messages(12);
    expect_deliveries();
    send_messages(6);
    call_library(&Session::abort_connection, session_);
    send_messages(6);
    expect_deliveries();
    call_until_accepted(&Messenger::replace_credentials, receiver_.get(), receiver_credentials);
    const Address address = *call_until_accepted(&Messenger::rebind, receiver_.get(), 0);
    send_messages(3);
    call_library(&Messenger::update_peer, sender_.get(), "daemon.2", PeerInfo{.address = address});
    expect_deliveries();
    EXPECT_EQ(call_library(&Messenger::list_sessions, sender_.get(), true).size(), 1U);
    EXPECT_EQ(call_library(&Messenger::list_certificates, sender_.get()).size(), 2U);
    EXPECT_EQ(call_library(&Messenger::get_metrics, sender_.get()).messages_accepted, accepted_count_);
    EXPECT_EQ(notices_.get_count(), 0U);
  }

  void end_calls_in_each_way() {
    for (const std::uint64_t index : {std::uint64_t{1}, std::uint64_t{2}, kRejectedIndex})
      start_call(index, 1h);
    EXPECT_THAT(call_results_.take_values(3), testing::UnorderedElementsAre("1", "2", "not_found"));
    call_library(&Session::pause_delivery, open_receiver_session(), kCallChannel);
    start_call(3, 1ms);
    EXPECT_THAT(call_results_.take_values(1), ElementsAre("timed_out"));
    EXPECT_TRUE(call_library(&CallHandle::cancel, start_call(4, 1h)));
    EXPECT_THAT(call_results_.take_values(1), ElementsAre("cancelled"));
    start_call(5, 1h);  // The reset ends it.
  }

  // The standby thread and I/O threads then do the sender's work.
  void send_while_a_task_blocks(std::uint64_t message_count) {
    const auto gate = std::make_shared<Gate>();
    call_library(&Session::request_confirmation, session_);
    call_library([this](auto task) { return sender_->post_task(std::move(task)); },
                 std::function<void()>(make_handler([gate] { gate->wait_for_open(); })));
    ASSERT_TRUE(gate->wait_for_arrival());
    send_messages(message_count);
    call_library(&Session::abort_connection, session_);
    send_messages(1);
    expect_deliveries();
    gate->open();
  }

  // Enough dials for the handshake threads. They fail, because the receiver has another name.
  void dial_many_peers() {
    constexpr int kPeerCount = 200;
    const PeerInfo info{.address = receiver_->get_listen_address()};
    const auto messenger = *call_until_accepted(&Messenger::create, extra_config, Handlers());
    for (int index = 0; index < kPeerCount; ++index) {
      const std::string name = "daemon." + std::to_string(100 + index);
      call_library(&Messenger::update_peer, messenger.get(), name, info);
      call_until_accepted(&Session::send,
                          *call_until_accepted(&Messenger::open_session, messenger.get(), name),
                          make_message(0));
    }
    EXPECT_TRUE(wait_until([&] { return messenger->get_metrics().failed_handshakes >= kPeerCount; }));
  }

  void return_messages_in_notices() {
    expect_notice([this] { session_.close(); });
    EXPECT_THAT(call_results_.take_values(1), ElementsAre("session_reset"));
    reopen_session();
    expect_notice([this] { EXPECT_TRUE(sender_->advance_incarnation()); });
    reopen_session();
    expect_notice([this] { sender_->shutdown(); });
    call_library(&Messenger::shutdown, receiver_.get());
    EXPECT_EQ(deliveries_.get_count() + notices_.get_count() + call_results_.get_count(), 0U);
  }

  MessengerConfig extra_config;

 private:
  static std::size_t get_payload_bytes(std::uint64_t index) {
    return index % 12 == 5 ? 200 * kKiB : index % 3 * 500;
  }

  void handle_message(Delivery& delivery) {
    const std::uint64_t index = get_message_index(delivery.message);
    if (!delivery.is_call()) {
      EXPECT_TRUE(delivery.message.payload.get_text() ==
                  make_message(index, get_payload_bytes(index)).payload.get_text());
      deliveries_.append_value(index);
    } else if (index == kRejectedIndex) {
      call_until_accepted([&] { return delivery.reject(ErrorCode::not_found); });
    } else {
      const Message reply = make_message(index, 16, kReplyChannel);
      call_until_accepted([&] { return delivery.reply(reply); });
    }
  }

  Session open_receiver_session() {
    return *call_until_accepted(&Messenger::open_session, receiver_.get(), "daemon.1");
  }

  void send_messages(std::uint64_t count) {
    for (; count > 0; --count, ++accepted_count_) {
      Message message = make_message(accepted_count_, get_payload_bytes(accepted_count_));
      if (accepted_count_ % 4 == 0) message.metadata = Payload::copy_from("metadata");
      call_until_accepted(&Session::send_wait, session_, message, kTestTimeout);
    }
  }

  // Returns the indexes that were accepted since the previous call.
  Indexes take_accepted_indexes() {
    return make_indexes(std::exchange(checked_count_, accepted_count_), accepted_count_);
  }

  void expect_deliveries() {
    const Indexes expected = take_accepted_indexes();
    EXPECT_EQ(deliveries_.take_values(expected.size()), expected);
  }

  CallHandle start_call(std::uint64_t index, Duration timeout) {
    const CallCallback callback = make_handler([this](CallResult& result) {
      call_results_.append_value(result ? std::to_string(get_message_index(result->message))
                                        : describe_error(result.error()));
    });
    return call_until_accepted(&Session::call, session_, make_message(index, 16, kCallChannel), timeout,
                               callback);
  }

  void expect_notice(const std::function<void()>& reset_session) {
    call_library(&Session::request_confirmation, session_);
    ASSERT_TRUE(wait_until(
        [&] { return session_.get_confirmed_sequence().value == accepted_count_ - first_index_; }));
    call_library(&Session::pause_delivery, open_receiver_session(), 0);
    send_messages(6);
    call_library(reset_session);
    const Indexes returned = take_accepted_indexes();
    EXPECT_THAT(notices_.take_values(1), ElementsAre(returned));
  }

  void reopen_session() {
    first_index_ = accepted_count_;
    session_ = *call_until_accepted(&Messenger::open_session, sender_.get(), "daemon.2");
    send_messages(2);
    expect_deliveries();
  }

  SharedList<std::uint64_t> deliveries_;
  SharedList<Indexes> notices_;
  SharedList<std::string> call_results_;
  std::uint64_t accepted_count_ = 0;
  std::uint64_t checked_count_ = 0;
  std::uint64_t first_index_ = 0;  // Of session_.
  std::unique_ptr<Messenger> sender_;
  std::unique_ptr<Messenger> receiver_;
  Session session_;
};

class MessengerAllocationTest : public MessengerTest {
 protected:
  MessengerAllocationTest() { receiver_config.listen_address.ip = "127.0.0.1"; }

  void run_scenario(bool uses_all_threads) {
    Scenario scenario(sender_config, receiver_config);
    scenario.send_across_reconnects(receiver_config.credentials);
    if (uses_all_threads) {
      scenario.send_while_a_task_blocks(1000);
      scenario.extra_config = make_config(3);
      scenario.dial_many_peers();
    }
    scenario.end_calls_in_each_way();
    scenario.return_messages_in_notices();
  }

  const MessengerConfig sender_config = make_config(1);
  MessengerConfig receiver_config = make_config(2);
  const std::function<void()> short_scenario = [this] { run_scenario(false); };
};

TEST_F(MessengerAllocationTest, SurvivesAFailureAtEachCallStack) {
  EXPECT_THAT(
      fail_once_at_each_call_stack([this] { run_scenario(true); }),
      testing::IsSupersetOf({"seqlink-connect", "seqlink-loop", "seqlink-resolve", "seqlink-standby"}));
}

TEST_F(MessengerAllocationTest, SurvivesOneFailure) {
  fail_at_each_index(Allocator::operator_new, {}, 30, short_scenario);
}

TEST_F(MessengerAllocationTest, SurvivesOneFailureInOpenSsl) {
  fail_at_each_index(Allocator::openssl, {}, 30, short_scenario);
}

TEST_F(MessengerAllocationTest, SurvivesAnIntervalWithoutMemory) {
  fail_at_each_index(Allocator::operator_new, 30ms, 30, short_scenario);
}

}  // namespace
}  // namespace seqlink::test
