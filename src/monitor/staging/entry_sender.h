// Stages large log entries: the leader copies each into its followers' memory beside the log, in paced
// fragments, and the append then carries only its ID. Sans-I/O, and owned by the node's thread.
//
// A client's large write enters the log only once a majority has it, so other writes pass it meanwhile. An
// append for a follower that lacks one of its entries waits here, with the later ones.
//
// Raft sees only delayed and lost appends. An ID is random, and stands for one sequence of bytes. A follower
// that lacks an ID drops the append, and Raft's repetition stages the entry again.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "consensus/replica.h"
#include "monitor/feature_gate.h"
#include "monitor/peer_protocol.h"
#include "monitor/staging/burst_sizer.h"

namespace seqlink::monitor {

class EntrySender {
 public:
  using MessageSender = std::function<void(consensus::MonitorId, Message)>;

  // Larger commands of clients are staged, once `feature_gate` allows it.
  EntrySender(std::string cluster_id, std::size_t max_inline_bytes, const FeatureGate& feature_gate,
              Environment& environment, MessageSender send_message)
      : cluster_id_(std::move(cluster_id)),
        max_inline_bytes_(max_inline_bytes),
        feature_gate_(feature_gate),
        environment_(environment),
        send_message_(std::move(send_message)) {}

  [[nodiscard]] bool needs_staging(const Payload& data) const;

  // These three take a command that is not in the log yet, and identify it by its address.
  void start_staging(const Payload& data) { unlogged_commands_.push_back(data); }
  [[nodiscard]] bool is_staged_on_majority(const Payload& data,
                                           const consensus::Membership& membership) const;
  void finish_staging(const Payload& data);

  // Takes every message of the replica.
  void send_consensus_message(consensus::MonitorId recipient, consensus::PeerMessage message);
  void handle_reply(consensus::MonitorId sender, const proto::StagingRound& reply);
  // Call for each consensus message. A follower that has restarted has lost its staged entries.
  void record_run_id(consensus::MonitorId sender, const consensus::RunId& run_id);
  // Call after the messages of each Ready.
  void advance_transfers(const consensus::Replica& replica);
  void handle_tick();

  // Whether it has had a transfer since the last call.
  [[nodiscard]] bool take_activity() { return std::exchange(has_activity_, false); }

 private:
  struct Transfer {
    Payload data;
    std::uint64_t id = 0;
    std::size_t received_bytes = 0;
    TimePoint use_time;

    [[nodiscard]] std::size_t get_missing_bytes() const { return data.size() - received_bytes; }
  };

  // A burst of fragments, and the question that follows it.
  struct Round {
    proto::StagingRound query;
    std::size_t sent_bytes = 0;
    TimePoint repeat_time;
  };

  struct Follower {
    std::map<const std::byte*, Transfer> transfers;  // By the address of their data.
    std::deque<consensus::PeerMessage> held_appends;
    std::optional<Round> round;
    std::optional<consensus::RunId> run_id;
    BurstSizer burst_sizer;
    // Until then, it has bytes in flight, or needs the link free for an empty burst.
    TimePoint link_use_deadline;
  };

  [[nodiscard]] std::uint64_t allocate_id();
  [[nodiscard]] Transfer& get_transfer(Follower& follower, const Payload& data);
  [[nodiscard]] static bool has_entry(const Follower& follower, const Payload& data);
  void release_appends(consensus::MonitorId id, Follower& follower);
  [[nodiscard]] bool acquire_link(Follower& follower);
  void start_round(consensus::MonitorId id, Follower& follower, bool takes_unlogged_commands);
  void send_burst(consensus::MonitorId id, const std::vector<Transfer*>& transfers, std::size_t limit_bytes,
                  Round& round);
  void send_query(consensus::MonitorId id, Round& round);
  void discard_unused_transfers(Follower& follower) const;

  const std::string cluster_id_;
  const std::size_t max_inline_bytes_;
  const FeatureGate& feature_gate_;
  Environment& environment_;
  const MessageSender send_message_;
  bool has_activity_ = false;
  std::optional<std::uint64_t> last_id_;
  std::vector<Payload> unlogged_commands_;  // Oldest first.
  std::map<consensus::MonitorId, Follower> followers_;
};

}  // namespace seqlink::monitor
