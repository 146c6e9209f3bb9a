// Restart rules 3 to 8: how a monitor whose disk may be empty or stale becomes a voter again.
//
// The confirmed probe replies include a majority of undamaged monitors, which intersects every majority that
// committed an entry or elected a leader. So a log at their highest position holds every committed entry, and
// abstaining in their highest term keeps every forgotten vote. docs/internals/consensus.md has the argument.
//
// A forced recovery replaces that quorum. Once its command has fenced a majority, the old history can commit
// nothing more. The source then appends the fork and installs, and the other fenced monitors copy its log.
//
// Committed entries of a copy go straight to the log, since every log may hold them. The uncommitted rest is
// staged in memory until the install. Owned by the replica's thread.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "consensus/recovery_quorum.h"

namespace seqlink::consensus {

// Every role answers these two requests.
void answer_probe(State& state, MonitorId sender, const PeerMessage& request);
void answer_copy(State& state, MonitorId sender, const PeerMessage& request, bool can_provide_copy);

class Recovery {
 public:
  // Sends the first probe after `delay`.
  Recovery(State& state, Duration delay);

  // Also probes `peer`, which every list that this monitor knows may lack.
  void add_contact(MonitorId peer) { contacts_.insert(peer); }
  void handle_probe_reply(MonitorId sender, const PeerMessage& reply);
  void handle_confirm_reply(MonitorId sender, const PeerMessage& answer);
  void handle_copy_reply(MonitorId sender, const PeerMessage& reply);
  // Abandons any copy and probes again after heartbeat_interval.
  void restart_probing();
  void confirm_member_list() { is_list_confirmed_ = true; }
  // Whether the messages of a peer with this log count. Precondition: the own log's ID is not committed.
  [[nodiscard]] bool accepts_log(const LogIdentity& peer) const {
    if (copy_ && !peer.differs_from(copy_->log_id)) return true;
    const std::optional<LogId> adopted_id = state_.get_adopted_log_id();
    return adopted_id ? !peer.differs_from(*adopted_id) : !peer.is_committed();
  }
  // Sends what is due. Call once after each batch of inputs.
  void advance_recovery();

  // Whether the install is durable.
  [[nodiscard]] bool is_complete() const {
    return install_write_ && state_.is_write_completed(*install_write_);
  }
  [[nodiscard]] std::optional<MonitorId> get_copy_provider() const;
  [[nodiscard]] std::vector<MonitorId> get_awaited_monitors() const;
  // Precondition: `monitors` includes this one.
  [[nodiscard]] RecoveryOutlook get_outlook(const std::set<MonitorId>& monitors) const;
  [[nodiscard]] bool needs_list_confirmation() const {
    return !has_omitted_monitor_ && is_adoption_blocked(replies_);
  }

 private:
  struct Copy {
    MonitorId provider = 0;
    Position target;
    Term term;     // The highest in the counted replies.
    LogId log_id;  // The provider's.
    std::optional<MonitorId> first_candidate;
    std::vector<Entry> staged_entries;
    std::optional<std::uint64_t> request;  // The round number of the unanswered request.
    bool is_request_lost = false;          // The provider has answered a probe that followed the request.
    TimePoint deadline;
    // Other monitors with entries of the target's term. Any log that reaches the target will do.
    std::deque<MonitorId> untried_providers;
    bool has_changed_provider = false;
  };

  [[nodiscard]] bool is_probing() const { return !copy_ && !install_write_; }
  // The other monitors of the configured list, of the stored list and of the lists in the replies, and
  // contacts_.
  [[nodiscard]] std::vector<MonitorId> list_peers() const;
  // Whether no disk in `replies` stores a member list, and the configured one may omit a member.
  [[nodiscard]] bool is_adoption_blocked(const Replies& replies) const;
  // A list of one or two voters tolerates no stale disk, but the cluster may have grown since. If `replies`
  // show such a list with an unproven voter, returns the learners and configured monitors that are silent
  // or more recent than `replies`.
  [[nodiscard]] std::vector<MonitorId> list_possible_voters(const Replies& replies) const;
  [[nodiscard]] bool is_safe(const Replies& replies) const;
  [[nodiscard]] bool is_forced(const Replies& replies) const;
  [[nodiscard]] bool is_sufficient(const Replies& replies) const;
  // The committed ID with the most replies, if they suffice, or else the adopted one.
  [[nodiscard]] std::optional<LogId> select_log_id() const;
  // Takes the initial member list and the log ID from the replies, where this disk lacks them, and drops the
  // replies of other logs. Returns whether recovery can continue with the rest.
  [[nodiscard]] bool adopt_cluster();
  void broadcast_request();
  void evaluate_replies();
  [[nodiscard]] Position get_copy_end() const;
  void evaluate_round(const Round& round);
  void start_history();
  void start_copy(const Replies& counted);
  // Avoids a sync if the provider's log is trimmed, and another is not. Ends with the first provider again.
  [[nodiscard]] bool try_next_provider();
  void handle_failed_copy();
  void advance_copy();
  // Moves the staged entries up to `index` to the log. Returns false if one contradicts a committed entry.
  [[nodiscard]] bool merge_staged_entries(LogIndex index);
  void adopt_settled_indexes();
  void install_copy(Term term, std::optional<MonitorId> first_candidate = {});

  State& state_;
  TimePoint broadcast_time_;
  // Until then, a command that has fenced this monitor may be on its way to the others.
  TimePoint withdrawal_time_ = state_.now + state_.config.get_silence_timeout();
  bool has_forced_claim_ = false;
  bool is_list_confirmed_ = false;

  std::set<MonitorId> contacts_;
  // A monitor outside the configured list has replied from an initialized disk without a member list. It
  // stays set, because the operator may stop that monitor first.
  bool has_omitted_monitor_ = false;
  Replies replies_;
  std::map<MonitorId, TimePoint> reply_times_;
  bool has_new_reply_ = false;
  Confirmation confirmation_;
  std::optional<Copy> copy_;
  std::optional<std::uint64_t> install_write_;
};

}  // namespace seqlink::consensus
