// Probes of a listener that never answers, on real sockets and virtual time.
#include "cluster/address_prober.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <deque>
#include <thread>

#include "seqlink/credentials.h"
#include "transport/socket.h"

namespace seqlink::cluster {
namespace {

using namespace std::chrono_literals;

class AddressProberTest : public testing::Test {
 protected:
  // Returns once the listener has acknowledged one query for each peer.
  void start_probes(int peer_count) {
    std::vector<AddressChecker::ObservedPeer> peers;
    for (int index = 0; index < peer_count; ++index) {
      entries_.push_back({{.name = fmt::format("daemon.{}", index),
                           .address = transport::get_local_address(listener_.get()).value()}});
      peers.push_back({.entry = &entries_.back(), .is_heard = true, .is_queried = true});
    }
    checker_.set_peers(peers, start_time_);
    while (std::ssize(sockets_) < peer_count) {
      prober_.run_probes(checker_, *messenger_, start_time_);
      if (FileDescriptor socket{::accept(listener_.get(), nullptr, nullptr)})
        sockets_.push_back(std::move(socket));
    }
    for (const FileDescriptor& socket : sockets_) {
      for (pollfd request{socket.get(), POLLIN, 0}; ::poll(&request, 1, 10) == 0;)
        prober_.run_probes(checker_, *messenger_, start_time_);
    }
    std::this_thread::sleep_for(500ms);  // Linux delays an ACK by at most 200 ms.
  }

  [[nodiscard]] Address get_address() const { return transport::get_local_address(listener_.get()).value(); }

  // The listener then drops each SYN until complete_connect.
  void fill_backlog() {
    ASSERT_EQ(::listen(listener_.get(), 0), 0);
    sockets_.push_back(transport::start_connect("0.0.0.0", get_address()).value());
    pollfd request{listener_.get(), POLLIN, 0};
    ASSERT_EQ(::poll(&request, 1, 60'000), 1);
  }

  // The leader asks for a timeout of `timeout`. Returns the time until the failure, in steps of 100 ms.
  Duration measure_inquiry(Duration timeout) {
    checker_.add_probes({{.peer_name = "daemon.0",
                          .address = get_address(),
                          .purpose = ProbePurpose::inquiry,
                          .timeout = timeout}});
    for (Duration elapsed{};; elapsed += 100ms) {
      prober_.run_probes(checker_, *messenger_, start_time_ + elapsed);
      if (!checker_.take_inquiry_results().empty() || elapsed >= 10s) return elapsed;
    }
  }

  void start_delayed_probe() {
    fill_backlog();
    entries_.push_back({{.name = "daemon.0", .address = get_address()}});
    checker_.set_peers({{.entry = &entries_.back(), .is_heard = true}}, start_time_);
    prober_.run_probes(checker_, *messenger_, start_time_);
  }

  // Returns whether the probe's retransmitted SYN has led to a connection.
  bool complete_connect() {
    sockets_.emplace_back(::accept(listener_.get(), nullptr, nullptr));
    pollfd request{listener_.get(), POLLIN, 0};
    return ::poll(&request, 1, 20'000) == 1;
  }

  bool is_unreachable_after(Duration elapsed) {
    prober_.run_probes(checker_, *messenger_, start_time_ + elapsed);
    return (checker_.get_flags("daemon.0", start_time_ + elapsed) & map::kUnreachable) != 0;
  }

  std::vector<SessionStatus> sessions;

 private:
  const TimePoint start_time_ = TimePoint() + 1h;
  const FileDescriptor listener_ = transport::open_listener({"127.0.0.1", 0}).value();
  const std::unique_ptr<Messenger> messenger_ =
      Messenger::create(
          {.name = "client.0",
           .credentials = issue_credentials(create_certificate_authority("test").value(), "client.0").value(),
           .is_client = true},
          {})
          .value();
  std::deque<map::MapEntry> entries_;
  std::vector<FileDescriptor> sockets_;
  AddressChecker checker_;
  const std::set<std::string> revoked_keys_;
  AddressProber prober_{"0.0.0.0", revoked_keys_, [this](const std::string& peer_name) {
                          const auto session =
                              std::ranges::find(sessions, peer_name, &SessionStatus::peer_name);
                          return session == sessions.end() ? std::nullopt : std::optional(*session);
                        }};
};

TEST_F(AddressProberTest, OneUnansweredQueryFailsAtTheProbeTimeout) {
  start_probes(1);
  EXPECT_FALSE(is_unreachable_after(kProbeTimeout - 1ms));
  EXPECT_TRUE(is_unreachable_after(kProbeTimeout));
}

TEST_F(AddressProberTest, TimeoutFollowsTheRoundTripTimeOfTheSession) {
  sessions = {{.peer_name = "daemon.0", .round_trip_time = 500ms}};
  start_probes(1);
  EXPECT_FALSE(is_unreachable_after(kProbeTimeout));
  sessions[0].round_trip_time = 1s;
  EXPECT_FALSE(is_unreachable_after(4s - 1ms));
  EXPECT_TRUE(is_unreachable_after(4s));
}

TEST_F(AddressProberTest, ConnectThatSucceedsAfterItsTimeoutWithdrawsTheFailure) {
  start_delayed_probe();
  EXPECT_TRUE(is_unreachable_after(kProbeTimeout));
  ASSERT_TRUE(complete_connect());
  EXPECT_FALSE(is_unreachable_after(3s));
}

TEST_F(AddressProberTest, SlowPathToAnotherPeerDoesNotExtendTheTimeout) {
  sessions = {{.peer_name = "daemon.1", .round_trip_time = 2s},
              {.peer_name = "daemon.0", .round_trip_time = 1ms}};
  start_probes(1);
  EXPECT_TRUE(is_unreachable_after(kProbeTimeout));
}

TEST_F(AddressProberTest, InquiryOverAnUnmeasuredPathGetsTheFullTimeout) {
  fill_backlog();
  EXPECT_EQ(measure_inquiry(100ms), kProbeTimeout);
}

TEST_F(AddressProberTest, InquiryFollowsTheRoundTripTimeOfTheSession) {
  sessions = {{.peer_name = "daemon.0", .round_trip_time = 150ms}};
  fill_backlog();
  EXPECT_EQ(measure_inquiry(100ms), 600ms);
}

TEST_F(AddressProberTest, InquiryKeepsItsTimeoutIfAnEarlierProbeHasMeasuredAShortPath) {
  start_probes(1);
  fill_backlog();
  EXPECT_EQ(measure_inquiry(1s), 1s);
}

TEST_F(AddressProberTest, UnansweredQueriesOfSeveralPeersWaitLonger) {
  start_probes(2);
  EXPECT_FALSE(is_unreachable_after(7s));
  EXPECT_TRUE(is_unreachable_after(8s));
}

}  // namespace
}  // namespace seqlink::cluster
