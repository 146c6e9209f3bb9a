// Restart rules 3 to 8: how a monitor whose disk may be empty or stale becomes a voter again.
//
// The confirmed probe replies include a majority of undamaged monitors, which intersects every majority that
// committed an entry or elected a leader. So a log at their highest position holds every committed entry, and
// abstaining in their highest term keeps every forgotten vote. docs/internals/consensus.md has the argument.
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

// The fork that gave up uncommitted entries of this log which a client may have seen confirmed, or nullptr. A
// monitor stores its commit index late or never, so those entries can be the last copy of a confirmed write.
[[nodiscard]] const Fork* find_discarding_fork(const State& state, const Forks& forks);

// The same for a log that is less recent than the kept one. A lost leader of a still later term may have
// committed the entries that `message` would replace, unless the kept log had committed their replacements.
[[nodiscard]] const Fork* find_replacing_fork(const State& state, const PeerMessage& message,
                                              const Forks& forks);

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
  void force_recovery(RecoveryCommand command);
  // `host_time` includes pauses of this process, unlike State::now.
  void expire_command(TimePoint host_time) {
    if (host_time >= command_.deadline) command_ = {};
  }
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
  [[nodiscard]] const std::vector<MonitorId>& get_reinitialized_voters() const {
    return reinitialized_voters_;
  }
  // Set if the log to copy has a fork that conflicts with this one. The replica must then stop.
  [[nodiscard]] const std::optional<Fork>& get_excluding_fork() const { return excluding_fork_; }
  [[nodiscard]] bool needs_list_confirmation() const {
    return !has_omitted_monitor_ && is_adoption_blocked(replies_);
  }

 private:
  struct Copy {
    MonitorId provider = 0;
    Position target;
    Term term;     // The highest in the counted replies.
    LogId log_id;  // The provider's.
    Forks forks;   // The provider's, committed or not. A copy reply has only the committed ones.
    // `term` is of a history without a leader so far. The last of `forks` is what the provider would append.
    bool is_fork_pending = false;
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
  // A term of the history that command_ starts, and not below any in `replies`.
  [[nodiscard]] Term select_forced_term(const Replies& replies) const;
  // Avoids a sync if the provider's log is trimmed, and another is not. Ends with the first provider again.
  [[nodiscard]] bool try_next_provider();
  void handle_failed_copy();
  // The copy would replace data of this log that `fork` gives up.
  void handle_replacing_fork(const Fork& fork);
  void advance_copy();
  // Moves the staged entries up to `index` to the log. Returns false if one contradicts a committed entry.
  [[nodiscard]] bool merge_staged_entries(LogIndex index);
  void install_copy(Term term);

  State& state_;
  RecoveryCommand command_;  // Without one, `monitors` is empty.
  TimePoint broadcast_time_;
  bool has_forced_claim_ = false;
  bool has_forced_copy_ = false;
  std::optional<std::uint64_t> forced_history_id_;  // That of the last forced copy.

  std::set<MonitorId> contacts_;
  // A monitor outside the configured list has replied from an initialized disk without a member list. It
  // stays set, because the operator may stop that monitor first.
  bool has_omitted_monitor_ = false;
  Replies replies_;
  std::map<MonitorId, TimePoint> reply_times_;
  std::vector<MonitorId> reinitialized_voters_;
  std::optional<Fork> excluding_fork_;
  std::optional<TimePoint> pending_fork_deadline_;
  bool has_new_reply_ = false;
  Confirmation confirmation_;
  std::optional<Copy> copy_;
  std::optional<std::uint64_t> install_write_;
};

}  // namespace seqlink::consensus
