// A ClusterTest whose daemons are ClusterMembers in this process.
#pragma once

#include <algorithm>
#include <atomic>
#include <future>

#include "seqlink/cluster.h"
#include "support/cluster/test_cluster.h"

namespace seqlink::test {

inline std::string make_name(std::size_t index) { return "daemon." + std::to_string(index); }

class ClusterMemberTest : public ClusterTest {
 protected:
  struct Observer {
    std::atomic<int> message_count = 0;
    std::atomic<int> reset_count = 0;
    std::atomic<int> mark_down_count = 0;
    std::atomic<int> retirement_count = 0;
    std::atomic<std::uint64_t> reported_epoch = 0;
    std::atomic<bool> is_reported_up = false;  // According to the last handler call about this daemon.
    std::unique_ptr<ClusterMember> member;
  };

  ~ClusterMemberTest() override {
    release_handlers.set_value();
    observers.clear();
  }

  ClusterConfig load_config(std::size_t index) {
    return unwrap_result(load_cluster_config(get_layout().get_config_path(make_name(index))));
  }

  Observer& start_member(ClusterConfig config) {
    Observer& observer = *observers.emplace_back(std::make_unique<Observer>());
    config.stall_threshold = std::chrono::seconds(1);
    const auto record_map_change = [&observer, name = config.messenger.name](const DaemonList& changes) {
      const auto own_entry = std::ranges::find(changes.daemons, name, &DaemonInfo::name);
      if (own_entry != changes.daemons.end()) observer.is_reported_up = own_entry->state == DaemonState::up;
      observer.reported_epoch = changes.epoch.value;
    };
    observer.member = unwrap_result(ClusterMember::create(
        std::move(config),
        {.on_message = [&observer](Delivery&) { ++observer.message_count; },
         .on_reset = [&observer](const Session&, ResetNotice&) { ++observer.reset_count; }},
        {.on_map_change = record_map_change,
         .on_marked_down =
             [&observer](StateCause) {
               observer.is_reported_up = false;
               ++observer.mark_down_count;
             },
         .on_retired = [&observer](const RetirementNotice&) { ++observer.retirement_count; }}));
    return observer;
  }

  // Starts daemons 0 to member_count - 1, each with a connected session to daemons 0 to peer_count - 1.
  void start_mesh(std::size_t member_count, std::size_t peer_count) {
    for (std::size_t index = 0; index < member_count; ++index) start_member(load_config(index));
    for (std::size_t index = 0; index < member_count; ++index) {
      for (std::size_t peer = 0; peer < peer_count; ++peer) {
        if (peer == index) continue;
        const Session session = unwrap_result(get_messenger(index).open_session(make_name(peer)));
        wait_until("a connection", [&] { return session.get_status().connection.connection_count > 0; });
      }
    }
  }

  Messenger& get_messenger(std::size_t index) { return observers[index]->member->get_messenger(); }

  DaemonInfo get_daemon(std::size_t index) {
    return unwrap_result(get_client().list_daemons({make_name(index)})).daemons.at(0);
  }

  void wait_until_state(std::size_t index, std::string_view state) {
    wait_until(state, [&] { return get_display_state(get_daemon(index)) == state; });
  }

  void send_and_confirm(std::size_t from, std::size_t to) {
    const Session session = unwrap_result(get_messenger(from).open_session(make_name(to)));
    ASSERT_TRUE(session.send({.payload = Payload::copy_from("hello")}));
    ASSERT_TRUE(session.flush(kTimeout));
  }

  std::promise<void> release_handlers;
  std::shared_future<void> handlers_released = release_handlers.get_future();
  std::vector<std::unique_ptr<Observer>> observers;
};

}  // namespace seqlink::test
