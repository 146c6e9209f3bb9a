// Drives monitor 0 of 5 by hand: a test plays the four peers, the disk and the clock.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "consensus/replica.h"
#include "unit/consensus/memory_log.h"

namespace seqlink::consensus {

using namespace std::chrono_literals;
using Peers = std::initializer_list<MonitorId>;

inline Position make_position(std::uint64_t term, std::uint64_t index) { return {{term}, {index}}; }

// One entry for each of `terms`, after index `previous`.
inline std::vector<Entry> make_entries(std::uint64_t previous, const std::vector<std::uint64_t>& terms) {
  std::vector<Entry> entries;
  entries.reserve(terms.size());
  for (const std::uint64_t term : terms)
    entries.push_back({{term}, {++previous}, Payload::copy_from("data")});
  return entries;
}

inline Membership make_membership(MonitorId voter_count) {
  Membership membership;
  for (MonitorId id = 0; id < voter_count; ++id)
    membership.members[id] = {"monitor." + std::to_string(id), "192.0.2.1:7100"};
  return membership;
}

class ReplicaFixture : public testing::Test {
 protected:
  static constexpr std::size_t kEntryBytes = kEntryOverheadBytes + 4;

  ReplicaFixture() {
    disk.metadata.is_initialized = true;
    for (MonitorId peer = 0; peer < kMaxMonitors; ++peer) peer_run_ids[peer] = {peer, 1};
  }

  void write_log(const std::vector<std::uint64_t>& terms) {
    disk.apply_write({.entries = make_entries(0, terms),
                      .metadata = {.is_initialized = true,
                                   .term = {terms.back()},
                                   .last_index = {terms.size()},
                                   .initial_membership = config.configured_membership}});
  }

  Result<std::unique_ptr<Replica>> create_replica(Position applied = {}) {
    return Replica::create(
        config, disk.metadata, {applied}, write_marker, disk, [this] { return generator(); }, now);
  }

  // A start after a reboot.
  void start_replica(Position applied = {}) {
    write_marker = 0;
    restart_process(applied);
  }

  void restart_process(Position applied = {}) {
    replica = create_replica(applied).value();
    held_write.reset();
    probe_replies.clear();
    sent.clear();
    process_output();
  }

  void process_output() {
    do {
      if (held_write && !is_disk_stalled) {
        disk.apply_write(*std::exchange(held_write, std::nullopt));
        ++write_count;
        replica->handle_write_completed(now);
      }
      Ready ready = replica->take_ready(now).value();
      write_marker = ready.write_marker.value_or(write_marker);
      sent.insert(sent.end(), ready.messages.begin(), ready.messages.end());
      committed.insert(committed.end(), ready.committed_entries.begin(), ready.committed_entries.end());
      if (!ready.committed_entries.empty() && !is_apply_stalled)
        replica->handle_applied(committed.back().index);
      if (ready.confirmed_reads) confirmed_reads = ready.confirmed_reads;
      if (ready.sync_request) sync_request = ready.sync_request;
      if (ready.write) held_write = std::move(ready.write);
    } while (held_write && !is_disk_stalled);
  }

  void resume_disk() {
    is_disk_stalled = false;
    process_output();
  }

  void advance_time(Duration duration) {
    for (const TimePoint end = now + duration; now < end;) {
      now += 10ms;
      replica->handle_tick(now);
      process_output();
    }
  }

  void receive_message(MonitorId sender, PeerMessage message) {
    message.run_id = peer_run_ids[sender];
    replica->handle_message(sender, message, now);
    process_output();
  }

  [[nodiscard]] std::vector<PeerMessage> list_sent(MonitorId recipient, MessageType type) const {
    std::vector<PeerMessage> messages;
    for (const OutgoingMessage& outgoing : sent) {
      if (outgoing.recipient == recipient && outgoing.message.type == type)
        messages.push_back(outgoing.message);
    }
    return messages;
  }

  // Throws, which fails the test, if there is none.
  [[nodiscard]] PeerMessage get_last_sent(MonitorId recipient, MessageType type) const {
    const std::vector<PeerMessage> messages = list_sent(recipient, type);
    return messages.at(messages.size() - 1);
  }

  // Answers the last request of the type that precedes reply.type.
  void answer_request(Peers senders, PeerMessage reply) {
    const auto request_type = static_cast<MessageType>(static_cast<int>(reply.type) - 1);
    for (const MonitorId sender : senders) {
      const PeerMessage request = get_last_sent(sender, request_type);
      reply.echoed_run_id = request.run_id;
      reply.round = request.round;
      receive_message(sender, reply);
    }
  }

  // If the replies make the replica adopt a list or claim a generation, every peer that has answered records
  // it and answers again.
  void answer_probe_with(Peers senders, PeerMessage reply) {
    reply.type = MessageType::probe_reply;
    if (!reply.lists)
      reply.lists = std::make_shared<MemberLists>(MemberLists{make_membership(5), make_membership(5)});
    if (reply.position != Position{}) reply.origin = reply.lists->initial.compute_fingerprint();
    for (const MonitorId sender : senders) probe_replies[sender] = reply;
    for (int pass = 0; pass < 3; ++pass) {
      for (auto& [sender, saved] : probe_replies) {
        if (is_generation_recorded)
          saved.registrations[0] = {get_last_sent(sender, MessageType::probe).generation};
        answer_request({sender}, saved);
      }
    }
  }
  void answer_probe(Peers senders, Term term = {}, Position position = {}) {
    answer_probe_with(senders,
                      {.is_initialized = true, .is_disk_current = true, .term = term, .position = position});
  }
  void answer_confirm(Peers senders) {
    answer_request(senders, {.type = MessageType::confirm_reply, .term = get_status().term});
  }
  void grant_request(Peers senders, MessageType type, std::uint64_t index = 0) {
    answer_request(senders, {.type = type, .is_accepted = true, .term = get_status().term, .index = {index}});
  }
  void acknowledge_index(Peers senders, std::uint64_t index) {
    grant_request(senders, MessageType::append_reply, index);
  }

  void receive_append(MonitorId leader, std::uint64_t term, Position previous,
                      const std::vector<std::uint64_t>& terms = {}, std::uint64_t commit_index = 0) {
    receive_message(leader, {.type = MessageType::append,
                             .is_reply_requested = true,
                             .term = {term},
                             .position = previous,
                             .index = {commit_index},
                             .entries = make_entries(previous.index.value, terms)});
  }

  bool request_vote(MonitorId candidate, std::uint64_t term, Position position,
                    MessageType type = MessageType::vote) {
    receive_message(candidate, {.type = type, .term = {term}, .position = position});
    return get_last_sent(candidate, static_cast<MessageType>(static_cast<int>(type) + 1)).is_accepted;
  }

  void start_follower(Position applied = {}) {
    start_replica(applied);
    answer_probe({1, 2, 3, 4});
    answer_confirm({1, 2, 3, 4});
    ASSERT_EQ(get_status().role, Role::follower);
    sent.clear();
  }

  void start_candidate() {
    start_follower();
    while (get_status().role == Role::follower) advance_time(10ms);
    grant_request({1, 2}, MessageType::pre_vote_reply);
    ASSERT_EQ(get_status().role, Role::candidate);
  }

  void start_leader() {
    start_candidate();
    grant_request({1, 2}, MessageType::vote_reply);
    answer_confirm({1, 2});
    ASSERT_EQ(get_status().role, Role::leader);
  }

  void propose_entries(int entry_count) {
    for (int count = 0; count < entry_count; ++count)
      ASSERT_TRUE(replica->propose_entry(Payload::copy_from("data")));
    process_output();
  }

  void commit_log() {
    acknowledge_index({1, 2}, get_status().last_position.index.value);
    answer_confirm({1, 2});
    ASSERT_EQ(get_commit_index(), get_status().last_position.index.value);
  }

  [[nodiscard]] ReplicaStatus get_status() const { return replica->get_status(); }
  [[nodiscard]] std::uint64_t get_commit_index() const { return get_status().commit_index.value; }

  // Without padding, a term starts with one entry. PaddingTest sets a window.
  Config config{.configured_membership = make_membership(5), .window_entries = 0};
  std::uint64_t write_marker = 0;
  std::map<MonitorId, PeerMessage> probe_replies;
  bool is_generation_recorded = true;
  MemoryLog disk;
  TimePoint now;
  std::mt19937_64 generator{1};
  std::array<RunId, kMaxMonitors> peer_run_ids{};
  std::unique_ptr<Replica> replica;
  bool is_disk_stalled = false;
  bool is_apply_stalled = false;
  std::optional<LogWrite> held_write;
  int write_count = 0;
  std::vector<OutgoingMessage> sent;
  std::vector<Entry> committed;
  std::optional<ConfirmedReads> confirmed_reads;
  std::optional<SyncRequest> sync_request;
};

}  // namespace seqlink::consensus
