// Client IDs, the blocklist and min_map_epoch, against real monitors.
#include <gmock/gmock.h>

#include <deque>

#include "integration/cluster/member_fixture.h"
#include "messenger/map_access.h"
#include "seqlink/cluster_client.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class FencingTest : public ClusterMemberTest {
 protected:
  // A daemon that holds each request with the payload "hold", and answers the other calls.
  struct Daemon {
    std::mutex mutex;
    std::vector<std::string> payloads;
    std::vector<Session> sessions;  // One for each payload.
    std::vector<DeferredConfirmation> held_requests;
    std::vector<ResetReason> reset_reasons;
    std::atomic<MapEpoch> reported_epoch;
    std::unique_ptr<ClusterMember> member;

    template <typename T>
    std::vector<T> copy_list(std::vector<T> Daemon::* list) {
      const std::lock_guard lock(mutex);
      return this->*list;
    }
  };

  FencingTest() {
    start_cluster({.daemon_count = 2});
    std::ignore = create_client("client.0");  // Issues the certificate.
  }

  Daemon& start_daemon(std::size_t index) { return start_daemon(load_config(index)); }

  Daemon& start_daemon(const ClusterConfig& config) {
    Daemon& daemon = daemons.emplace_back();
    const auto handle_message = [&daemon](Delivery& delivery) {
      EXPECT_GE(daemon.reported_epoch.load(), delivery.message.min_map_epoch);
      const std::lock_guard lock(daemon.mutex);
      daemon.payloads.emplace_back(delivery.message.payload.get_text());
      daemon.sessions.push_back(delivery.session);
      if (daemon.payloads.back() == "hold") {
        daemon.held_requests.push_back(delivery.defer_confirmation());
      } else if (delivery.is_call()) {
        const std::string epoch = std::to_string(delivery.message.min_map_epoch.value);
        std::ignore = delivery.reply({.payload = Payload::copy_from(epoch), .channel = 7});
      }
    };
    const auto handle_reset = [&daemon](const Session&, ResetNotice& notice) {
      const std::lock_guard lock(daemon.mutex);
      daemon.reset_reasons.push_back(notice.reason);
    };
    daemon.member = unwrap_result(ClusterMember::create(
        config, {.on_message = handle_message, .on_reset = handle_reset},
        {.on_map_change = [&daemon](const DaemonList& changes) { daemon.reported_epoch = changes.epoch; }}));
    unwrap_result(daemon.member->wait_until_joined(kTimeout));
    return daemon;
  }

  ProcessConfig load_client_config(std::uint64_t client_index = 0) {
    ProcessConfig config = unwrap_result(load_process_config(get_layout().get_config_path("client.0")));
    config.messenger.client_index = client_index;
    return config;
  }

  std::unique_ptr<ClusterClient> start_client(std::uint64_t client_index = 0) {
    return unwrap_result(ClusterClient::create(load_client_config(client_index)));
  }

  // Waits until the previous session has had its notice.
  Session open_session(Messenger& messenger, std::size_t daemon_index = 0) {
    Session session;
    wait_until("a session", [&] {
      session = unwrap_result(messenger.open_session(make_name(daemon_index)));
      return session != std::exchange(last_session, session) || !session.is_reset();
    });
    return session;
  }

  // The result is the reply's payload, or the name of the error.
  static std::future<std::string> start_call(const Session& session, std::string_view payload,
                                             MapEpoch min_map_epoch = {}, Channel channel = 0) {
    const auto promise = std::make_shared<std::promise<std::string>>();
    const CallHandle call = session.call(
        {.payload = Payload::copy_from(payload), .channel = channel, .min_map_epoch = min_map_epoch},
        kTimeout, [promise](CallResult& reply) {
          promise->set_value(
              std::string(reply ? reply->message.payload.get_text() : to_string(reply.error())));
        });
    if (!call) promise->set_value(std::string(to_string(call.error())));
    return promise->get_future();
  }

  std::deque<Daemon> daemons;
  Session last_session;
};

TEST_F(FencingTest, ClientHasOneIdAtEveryDaemonAndInEverySession) {
  const auto client = start_client();
  ASSERT_TRUE(validate_client_id(client->get_client_id()));
  for (const std::size_t index : {0, 1}) {
    Daemon& daemon = start_daemon(index);
    for (int count = 0; count < 2; ++count) {
      const Session session = open_session(client->get_messenger(), index);
      EXPECT_EQ(start_call(session, "write").get(), "0");
      EXPECT_EQ(daemon.copy_list(&Daemon::sessions).back().get_peer_client_id(), client->get_client_id());
      EXPECT_EQ(session.get_peer_client_id(), "");
      session.close();
    }
  }
  EXPECT_EQ(create_client("client.0")->get_client_id(), client->get_client_id());
  EXPECT_NE(start_client(1)->get_client_id(), client->get_client_id());
}

TEST_F(FencingTest, FenceDiscardsQueuedMessagesMarksHeldOnesAndRefusesNewSessions) {
  Daemon& daemon = start_daemon(0);
  const auto client = start_client();
  const Session closed_session = open_session(client->get_messenger());
  ASSERT_TRUE(closed_session.send({.payload = Payload::copy_from("hold")}));
  wait_until("the request", [&] { return daemon.copy_list(&Daemon::held_requests).size() == 1; });
  closed_session.close();
  const Session session = open_session(client->get_messenger());
  std::future<std::string> held_call = start_call(session, "hold");
  wait_until("the request", [&] { return daemon.copy_list(&Daemon::held_requests).size() == 2; });
  const Session accepted_session = daemon.copy_list(&Daemon::sessions).back();
  accepted_session.pause_delivery(0);
  const std::size_t held_bytes = accepted_session.get_status().inbox_bytes;
  ASSERT_TRUE(session.send({.payload = Payload::copy_from("queued")}));
  wait_until("the queued message", [&] { return accepted_session.get_status().inbox_bytes > held_bytes; });
  EXPECT_FALSE(accepted_session.is_fenced());

  const MapEpoch epoch = unwrap_result(get_client().blocklist_client(client->get_client_id()));
  const auto successor = start_client(1);
  EXPECT_EQ(start_call(open_session(successor->get_messenger()), "next", epoch).get(),
            std::to_string(epoch.value));
  for (const DeferredConfirmation& request : daemon.copy_list(&Daemon::held_requests))
    EXPECT_TRUE(request.is_fenced());
  EXPECT_TRUE(daemon.member->is_blocklisted(client->get_client_id()));
  accepted_session.resume_delivery(0);
  EXPECT_EQ(held_call.get(), "fenced");
  EXPECT_EQ(session.send({}).error(), ErrorCode::fenced);
  const Session refused_session = open_session(client->get_messenger());
  EXPECT_EQ(start_call(refused_session, "refused").get(), "fenced");
  EXPECT_EQ(refused_session.get_status().last_connection_error_code, ErrorCode::fenced);
  // A daemon that boots later has the entry before its first session.
  Daemon& later_daemon = start_daemon(1);
  EXPECT_EQ(start_call(open_session(client->get_messenger(), 1), "refused").get(), "fenced");
  EXPECT_TRUE(later_daemon.copy_list(&Daemon::payloads).empty());

  const MapEpoch removal_epoch = unwrap_result(get_client().unblocklist_client(client->get_client_id()));
  unwrap_result(daemon.member->wait_for_map_epoch(removal_epoch, kTimeout));
  EXPECT_EQ(start_call(open_session(client->get_messenger()), "again").get(), "0");
  EXPECT_TRUE(accepted_session.is_fenced());
  EXPECT_THAT(daemon.copy_list(&Daemon::payloads), ElementsAre("hold", "hold", "next", "again"));
  EXPECT_THAT(daemon.copy_list(&Daemon::reset_reasons),
              ElementsAre(ResetReason::peer_closed, ResetReason::peer_fenced));
}

// The daemon's next ClusterMember can serve a later holder while a worker still has the request.
TEST_F(FencingTest, ShutdownFencesTheRequestsThatWorkersStillHold) {
  Daemon& daemon = start_daemon(0);
  const auto client = start_client();
  ASSERT_TRUE(open_session(client->get_messenger()).send({.payload = Payload::copy_from("hold")}));
  wait_until("the request", [&] { return !daemon.copy_list(&Daemon::held_requests).empty(); });
  const DeferredConfirmation request = daemon.copy_list(&Daemon::held_requests).front();
  EXPECT_FALSE(request.is_fenced());
  daemon.member.reset();
  EXPECT_TRUE(request.is_fenced());
}

TEST_F(FencingTest, ShutdownInAHandlerFencesTheRequestsOfClientsAtOnce) {
  Daemon& daemon = start_daemon(0);
  const auto client = start_client();
  const Session session = open_session(client->get_messenger());
  ASSERT_TRUE(session.send({.payload = Payload::copy_from("hold")}));
  wait_until("the request", [&] { return !daemon.copy_list(&Daemon::held_requests).empty(); });
  EXPECT_EQ(start_call(open_session(start_daemon(1).member->get_messenger()), "write").get(), "0");
  std::promise<bool> is_fenced;
  daemon.member->get_messenger().post_task([&] {
    daemon.member->shutdown();
    const DeferredConfirmation request = daemon.copy_list(&Daemon::held_requests).front();
    is_fenced.set_value(request.is_fenced());
    request.confirm();
  });
  EXPECT_TRUE(is_fenced.get_future().get());
  EXPECT_EQ(session.flush(kTimeout), tl::unexpected(ErrorCode::session_reset));
  daemon.member->shutdown();
  EXPECT_FALSE(daemon.copy_list(&Daemon::sessions).back().is_fenced());
  EXPECT_THAT(daemon.copy_list(&Daemon::reset_reasons), testing::Each(ResetReason::shutdown));
}

TEST_F(FencingTest, FencedClientOnlyReadsAtTheMonitorsAndLosesItsLock) {
  const auto tenant = create_client("client.0");
  const ClientId other_id = start_client(1)->get_client_id();
  const Error error = tenant->blocklist_client(other_id).error();
  EXPECT_EQ(error.code, ErrorCode::permission_denied);
  EXPECT_THAT(error.message, HasSubstr("blocklist:" + other_id));
  unwrap_result(get_client().add_grant({"client.0", "blocklist:client.0@", true}));
  EXPECT_EQ(tenant->blocklist_client("client.1@0123456789abcdef").error().code, ErrorCode::permission_denied);
  EXPECT_EQ(tenant->blocklist_client("client.0").error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(tenant->blocklist_client(other_id, 0s).error().code, ErrorCode::invalid_argument);
  const Lock lock = unwrap_result(tenant->acquire_lock("client.0/lock", "", {.ttl = 1s}));

  const auto successor = unwrap_result(MonitorClient::create(load_client_config(1), {kTimeout}));
  const MapEpoch epoch = unwrap_result(successor->blocklist_client(tenant->get_client_id(), 1h));
  EXPECT_EQ(tenant->put_value("client.0/key", "stale").error().code, ErrorCode::fenced);
  EXPECT_EQ(tenant->blocklist_client(other_id).error().code, ErrorCode::fenced);
  EXPECT_EQ(tenant->unblocklist_client(tenant->get_client_id()).error().code, ErrorCode::fenced);
  EXPECT_FALSE(unwrap_result(tenant->get_value("client.0/key")).entry);
  EXPECT_TRUE(successor->acquire_lock("client.0/lock", "", {.timeout = kTimeout}));

  // A shorter entry does not end a longer one, and a new leader keeps it.
  EXPECT_GT(unwrap_result(successor->blocklist_client(tenant->get_client_id(), 1s)), epoch);
  kill_process(wait_for_leader());
  const std::vector<BlocklistEntry> entries = unwrap_result(tenant->list_blocklist());
  ASSERT_EQ(entries.size(), 1U);
  EXPECT_EQ(entries[0].duration, 1h);
  EXPECT_GT(entries[0].remaining_time, 30min);
}

TEST_F(FencingTest, DaemonUsesTheStoreUntilItsShutdownEndsAWait) {
  ClusterMember& member = *start_daemon(0).member;
  MonitorClient* const monitors = unwrap_result(member.get_monitor_client());
  EXPECT_EQ(unwrap_result(member.get_monitor_client()), monitors);
  const MapEpoch known_epoch = member.get_map_epoch();
  EXPECT_GE(unwrap_result(monitors->get_map_epoch()), known_epoch);
  unwrap_result(monitors->put_value("daemon.0/lock", "held"));
  std::promise<void> is_waiting;
  std::promise<ErrorCode> error;
  member.get_messenger().post_task([&] {
    is_waiting.set_value();
    error.set_value(monitors->acquire_lock("daemon.0/lock").error().code);
  });
  is_waiting.get_future().wait();
  member.shutdown();
  // Its request may have been in flight.
  EXPECT_THAT(error.get_future().get(), testing::AnyOf(ErrorCode::shutting_down, ErrorCode::outcome_unknown));
  EXPECT_EQ(monitors->get_value("daemon.0/lock").error().code, ErrorCode::shutting_down);
}

TEST_F(FencingTest, EntryExpiresInAnEpochOfItsOwn) {
  Daemon& daemon = start_daemon(0);
  const auto client = start_client();
  const TimePoint start_time = Clock::now();
  const MapEpoch epoch = unwrap_result(get_client().blocklist_client(client->get_client_id(), 1s));
  unwrap_result(daemon.member->wait_for_map_epoch(epoch, kTimeout));
  wait_until("the expiry", [&] { return !daemon.member->is_blocklisted(client->get_client_id()); });
  EXPECT_GE(Clock::now() - start_time, 1s);
  EXPECT_EQ(start_call(open_session(client->get_messenger()), "write").get(), "0");
  std::vector<Duration> durations;
  for (const MapChange& change : unwrap_result(get_client().list_map_changes())) {
    for (const BlocklistEntry& entry : change.blocklist) durations.push_back(entry.duration);
  }
  EXPECT_THAT(durations, ElementsAre(1s, 0s));
}

TEST_F(FencingTest, DaemonThatMissesAWholeEntryStillFencesTheSessionsOfThatClient) {
  ClusterConfig config = load_config(0);
  const std::string follower_name = wait_for_leader() == "monitor.0" ? "monitor.1" : "monitor.0";
  config.monitors = {{follower_name, config.monitors.at(follower_name)}};
  Daemon& daemon = start_daemon(config);
  const auto client = start_client();
  const auto other_client = start_client(1);
  const Session other_session = open_session(other_client->get_messenger());
  EXPECT_EQ(start_call(other_session, "write").get(), "0");
  std::future<std::string> held_call = start_call(open_session(client->get_messenger()), "hold");
  wait_until("the request", [&] { return daemon.copy_list(&Daemon::held_requests).size() == 1; });

  pause_process(follower_name);
  unwrap_result(get_client().blocklist_client(client->get_client_id()));
  const MapEpoch epoch = unwrap_result(get_client().unblocklist_client(client->get_client_id()));
  kill_process(follower_name);
  unwrap_result(daemon.member->wait_for_map_epoch(epoch, kTimeout));
  ASSERT_TRUE(daemon.copy_list(&Daemon::held_requests)[0].is_fenced());
  EXPECT_EQ(held_call.get(), "fenced");
  EXPECT_EQ(start_call(open_session(client->get_messenger()), "again").get(), "0");
  EXPECT_EQ(start_call(other_session, "write").get(), "0");
}

TEST_F(FencingTest, MissedEntryOfAnUnknownClientResetsEveryClientWithoutTheErrorFenced) {
  Daemon& daemon = start_daemon(0);
  const Session daemon_session = open_session(start_daemon(1).member->get_messenger());
  EXPECT_EQ(start_call(daemon_session, "write").get(), "0");
  const auto client = start_client();
  std::future<std::string> held_call = start_call(open_session(client->get_messenger()), "hold");
  wait_until("the request", [&] { return daemon.copy_list(&Daemon::held_requests).size() == 1; });

  detail::MapAccess::fence_all_clients(daemon.member->get_messenger());
  EXPECT_TRUE(daemon.copy_list(&Daemon::held_requests)[0].is_fenced());
  EXPECT_EQ(held_call.get(), "session_reset");
  EXPECT_EQ(start_call(open_session(client->get_messenger()), "again").get(), "0");
  EXPECT_EQ(start_call(daemon_session, "write").get(), "0");
  wait_until("the notice", [&] { return !daemon.copy_list(&Daemon::reset_reasons).empty(); });
  EXPECT_THAT(daemon.copy_list(&Daemon::reset_reasons), ElementsAre(ResetReason::fence_missed));
}

TEST_F(FencingTest, MissingEpochHoldsOneChannelThenRejectsACallOrResetsTheSession) {
  Daemon& daemon = start_daemon(0);
  const auto client = start_client();
  const auto other_client = start_client(1);
  const Session session = open_session(client->get_messenger());
  const Session other_session = open_session(other_client->get_messenger());
  const MapEpoch missing_epoch{1'000'000};
  ASSERT_TRUE(other_session.send({.payload = Payload::copy_from("early"), .min_map_epoch = missing_epoch}));
  ASSERT_TRUE(other_session.send({.payload = Payload::copy_from("behind the gap")}));
  std::future<std::string> early_call = start_call(session, "early", missing_epoch);
  std::future<std::string> later_call = start_call(session, "later");
  EXPECT_EQ(start_call(session, "other channel", {}, 1).get(), "0");

  EXPECT_EQ(early_call.get(), "unavailable");
  EXPECT_EQ(later_call.get(), "0");
  EXPECT_EQ(other_session.flush(kTimeout).error(), ErrorCode::session_reset);
  EXPECT_EQ(other_session.get_status().last_reset_reason, ResetReason::map_epoch_timeout);
  EXPECT_THAT(daemon.copy_list(&Daemon::payloads), ElementsAre("other channel", "later"));
}

TEST_F(FencingTest, HandlerRunsAfterTheEpochThatAMessageHasWaitedFor) {
  Daemon& daemon = start_daemon(0);
  const auto client = start_client();
  const Session session = open_session(client->get_messenger());
  for (int count = 0; count < 20; ++count) {
    const MapEpoch epoch = unwrap_result(get_client().list_daemons()).epoch.get_next();
    std::future<std::string> call = start_call(session, "write", epoch);
    unwrap_result(get_client().set_map_value("placement", std::to_string(count)));
    // On a saturated machine, the change can take longer than kMapEpochTimeout.
    EXPECT_THAT(call.get(), testing::AnyOf(std::to_string(epoch.value), "unavailable"));
  }
  EXPECT_FALSE(daemon.copy_list(&Daemon::payloads).empty());
}

TEST_F(FencingTest, PeerWithoutAMapRefusesTheEpoch) {
  MessengerConfig config = load_config(0).messenger;
  config.join_policy = JoinPolicy::first_session;
  const auto server = unwrap_result(Messenger::create(config, {.on_message = [](Delivery& delivery) {
                                                        EXPECT_EQ(delivery.message.min_map_epoch, MapEpoch{});
                                                      }}));
  MessengerConfig client_config = load_client_config().messenger;
  client_config.peer_addresses.clear();
  const auto client = unwrap_result(Messenger::create(client_config, {}));
  std::future<std::string> call = start_call(open_session(*client), "before the handshake", {1});
  client->update_peer(make_name(0), {.address = server->get_listen_address()});
  EXPECT_EQ(call.get(), "protocol_error");

  const Session session = open_session(*client);
  ASSERT_TRUE(session.send({}));
  ASSERT_TRUE(session.flush(kTimeout));
  EXPECT_EQ(session.send({.min_map_epoch = {1}}).error(), ErrorCode::protocol_error);
  EXPECT_FALSE(session.is_reset());
}

TEST_F(FencingTest, RevocationStopsQueuedMessagesUntilThePeerHasANewKey) {
  Daemon& daemon = start_daemon(0);
  const auto client = start_client();
  const Session session = open_session(client->get_messenger());
  ASSERT_TRUE(session.send({.payload = Payload::copy_from("first")}));
  ASSERT_TRUE(session.flush(kTimeout));
  const Session accepted_session = daemon.copy_list(&Daemon::sessions).back();
  accepted_session.pause_delivery(0);
  ASSERT_TRUE(session.send({.payload = Payload::copy_from("queued")}));
  wait_until("the queued message", [&] { return accepted_session.get_status().inbox_bytes > 0; });

  unwrap_result(
      get_client().revoke_certificate({client->get_messenger().list_certificates()[0].key_fingerprint}));
  wait_until("the revocation", [&] { return accepted_session.get_status().inbox_bytes == 0; });
  accepted_session.resume_delivery(0);
  EXPECT_THAT(daemon.copy_list(&Daemon::payloads), ElementsAre("first"));

  const CertificateAuthority authority =
      unwrap_result(load_certificate_authority(get_layout().get_authority_directory()));
  unwrap_result(client->replace_credentials(unwrap_result(issue_credentials(authority, "client.0"))));
  ASSERT_TRUE(session.flush(kTimeout));
  EXPECT_FALSE(accepted_session.is_fenced());
  EXPECT_THAT(daemon.copy_list(&Daemon::payloads), ElementsAre("first", "queued"));
}

TEST_F(FencingTest, SessionIsFencedAndHasNoQueuedMessageAfterARevocation) {
  Daemon& daemon = start_daemon(0);
  const auto client = start_client();
  const Session session = open_session(client->get_messenger());
  ASSERT_TRUE(session.send({.payload = Payload::copy_from("first")}));
  ASSERT_TRUE(session.flush(kTimeout));
  const Session accepted_session = daemon.copy_list(&Daemon::sessions).back();
  accepted_session.pause_delivery(0);
  ASSERT_TRUE(session.send({.payload = Payload::copy_from("queued")}));
  wait_until("the queued message", [&] { return accepted_session.get_status().inbox_bytes > 0; });
  ASSERT_FALSE(accepted_session.is_fenced());

  unwrap_result(
      get_client().revoke_certificate({client->get_messenger().list_certificates()[0].key_fingerprint}));
  wait_until("the revocation", [&] { return accepted_session.is_fenced(); });
  accepted_session.resume_delivery(0);
  EXPECT_EQ(accepted_session.get_status().inbox_bytes, 0U);
  EXPECT_THAT(daemon.copy_list(&Daemon::payloads), ElementsAre("first"));
  EXPECT_TRUE(accepted_session.is_fenced());
}

TEST_F(FencingTest, MessageThatAWorkerDropsAfterARevocationIsNeverConfirmed) {
  Daemon& daemon = start_daemon(0);
  const auto client = start_client();
  const Session session = open_session(client->get_messenger());
  ASSERT_TRUE(session.send({.payload = Payload::copy_from("hold")}));
  wait_until("the request", [&] { return !daemon.copy_list(&Daemon::held_requests).empty(); });
  const DeferredConfirmation request = daemon.copy_list(&Daemon::held_requests).front();

  unwrap_result(
      get_client().revoke_certificate({client->get_messenger().list_certificates()[0].key_fingerprint}));
  wait_until("the revocation", [&] { return request.is_fenced(); });
  request.confirm();
  const CertificateAuthority authority =
      unwrap_result(load_certificate_authority(get_layout().get_authority_directory()));
  unwrap_result(client->replace_credentials(unwrap_result(issue_credentials(authority, "client.0"))));
  EXPECT_EQ(session.flush(kTimeout), tl::unexpected(ErrorCode::session_reset));
  EXPECT_TRUE(request.is_fenced());
}

// On a saturated machine, the removal can take longer than the call waits for it. The test repeats such an
// attempt.
TEST_F(FencingTest, DaemonThatLacksTheRemovalOfAnEntryDoesNotFenceACallWithItsEpoch) {
  Daemon& daemon = start_daemon(0);
  std::uint64_t client_index = 0;
  wait_until("a timely removal", [&] {
    const auto client = start_client(++client_index);
    const MapEpoch epoch = unwrap_result(get_client().blocklist_client(client->get_client_id()));
    unwrap_result(daemon.member->wait_for_map_epoch(epoch, kTimeout));
    EXPECT_EQ(start_call(open_session(client->get_messenger()), "refused", epoch).get(), "fenced");

    // No dial precedes the call, because the address comes later.
    MessengerConfig config = load_client_config(client_index).messenger;
    config.peer_addresses.clear();
    const auto messenger = unwrap_result(Messenger::create(config, {}));
    const Session session = open_session(*messenger);
    const TimePoint start_time = Clock::now();
    const MapEpoch awaited_epoch{epoch.value + 3};  // The daemon's boot creates one more epoch.
    std::future<std::string> call = start_call(session, "write", awaited_epoch);
    messenger->update_peer(make_name(0), {.address = daemon.member->get_messenger().get_listen_address()});
    wait_until("a refusal", [&] { return session.get_status().last_connection_error_code.has_value(); });
    unwrap_result(get_client().unblocklist_client(client->get_client_id()));
    for (const char* value : {"1", "2"}) unwrap_result(get_client().set_map_value("placement", value));
    const std::string result = call.get();
    const std::string expected_result = std::to_string(awaited_epoch.value);
    if (result != expected_result && Clock::now() - start_time >= kMapEpochTimeout / 2) return false;
    EXPECT_EQ(result, expected_result);
    return true;
  });
}

TEST_F(FencingTest, BlocklistedClientThatNamesAMissingEpochIsFencedAfterTheTimeout) {
  Daemon& daemon = start_daemon(0);
  const auto client = start_client();
  const MapEpoch epoch = unwrap_result(get_client().blocklist_client(client->get_client_id()));
  unwrap_result(daemon.member->wait_for_map_epoch(epoch, kTimeout));
  EXPECT_EQ(start_call(open_session(client->get_messenger()), "refused", {1'000'000}).get(), "fenced");
}

}  // namespace
}  // namespace seqlink::test
