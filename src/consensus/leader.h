// The leader of one term: pipelined replication, confirmed commits, read index, check-quorum and changes
// of the member list.
//
// Appends leave before the leader's own write completes; the leader counts only its durable entries toward a
// quorum. Owned by the replica's thread.
//
// Two commands of one history never have the same index, so a forced recovery need not know which entries
// were committed. With W = Config::window_entries, a leader appends a command only after its first commit,
// and at most W above its commit index. Every later leader holds that commit, and first appends W empty
// entries.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "consensus/confirmation.h"

namespace seqlink::consensus {

class Leader {
 public:
  // Appends the term's first entries: the ID of an empty log, or else the padding.
  explicit Leader(State& state);

  // The entry waits in a queue until its index is within the window.
  Position append_entry(Payload data);
  [[nodiscard]] std::uint64_t get_queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] bool has_committed_entry() const { return state_.get_commit_index() >= first_index_; }
  // Whether the member list and an entry of this term are committed. Only then do the majorities of every two
  // lists that can be in use intersect.
  [[nodiscard]] bool can_change_membership() const;
  // Preconditions: can_change_membership, and `membership` keeps this monitor and changes at most one voter.
  Position append_membership(Membership membership);
  void add_read(ReadId id) { last_read_id_ = id; }
  void handle_append_reply(MonitorId sender, const PeerMessage& reply);
  void handle_confirm_reply(MonitorId sender, const PeerMessage& answer);
  // Sends appends and heartbeats, and starts at most one round. Call once after each batch of inputs.
  void advance_replication();

  // Whether a majority has answered as voters within `timeout`.
  [[nodiscard]] bool has_quorum_contact(Duration timeout) const;
  // An isolated leader sends only rounds, which do not count as contact. Followers that still receive them
  // therefore replace it as soon as a silent one, but followers that were merely paused answer in time.
  [[nodiscard]] bool is_isolated() const {
    return !has_quorum_contact(state_.config.get_isolation_timeout());
  }
  [[nodiscard]] std::vector<FollowerStatus> get_followers() const;
  // The lowest match index of an active follower, or else the last index.
  [[nodiscard]] LogIndex get_lowest_active_match() const;

 private:
  struct InflightAppend {
    LogIndex last_index;
    std::size_t byte_count;
  };

  // Invariant: next_index is above the match index, which acknowledgements_ holds.
  struct Follower {
    LogIndex next_index;
    // The follower's log is not known to contain next_index - 1, so only empty appends are sent.
    bool is_probing = false;
    bool is_probe_due = false;
    std::deque<InflightAppend> inflight;
    std::size_t inflight_bytes = 0;
    LogIndex sent_commit_index;
    TimePoint contact_time;
    // The follower has acknowledged everything that was committed at caught_up_time. Acknowledging
    // sampled_commit_index advances that to sample_time.
    std::optional<TimePoint> caught_up_time;
    LogIndex sampled_commit_index;
    TimePoint sample_time;

    void restart_at(LogIndex index, bool should_probe);
  };

  [[nodiscard]] bool is_active(MonitorId peer) const;
  [[nodiscard]] bool has_lag_below(MonitorId peer, Duration max_lag) const;
  [[nodiscard]] LogIndex get_next_index() const {
    return {state_.log.get_last_index().value + queued_entries_.size() + 1};
  }
  [[nodiscard]] bool is_within_window(LogIndex index) const;
  void put_entry(const Entry& entry);
  void put_queued_entries();
  // Makes followers_ and acknowledgements_ agree with the member list.
  void update_followers();
  void promote_learner();
  [[nodiscard]] LogIndex get_match_index(MonitorId peer) const;
  // The highest index of this term that a majority in `replies` holds, or else 0.
  [[nodiscard]] LogIndex get_quorum_index(const Replies& replies) const;
  void handle_acknowledgement(MonitorId sender, LogIndex index);
  void handle_rejection(MonitorId sender, const PeerMessage& reply);
  void replicate_to(MonitorId peer, bool is_heartbeat);
  void send_append(MonitorId peer, std::vector<Entry> entries, bool is_reply_requested);
  void start_round(bool is_heartbeat);
  void evaluate_round(const Round& round);

  State& state_;
  LogIndex first_index_;                     // Of this term.
  std::map<MonitorId, Follower> followers_;  // Every other member.
  std::deque<Entry> queued_entries_;         // They follow the log, and end with this role.
  std::uint64_t queued_bytes_ = 0;
  LogIndex membership_index_;  // Of the last list that this leader has appended, queued or not.
  Replies acknowledgements_;
  Confirmation confirmation_;
  TimePoint heartbeat_time_;
  LogIndex round_index_;  // The highest quorum index for which a round has started.
  ReadId last_read_id_;
  ReadId round_read_id_;  // The last read for which a round has started.
  ReadId confirmed_read_id_;
};

}  // namespace seqlink::consensus
