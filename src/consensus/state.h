// What all roles of a replica share: the term and vote, the log, the commit index, the member list, the run
// ID, the generations and the output. Owned by the replica's thread.
//
// Invariants: log base <= commit index <= last log index; no entry has a term above the current term; a
// message sent with send_when_durable leaves only after every earlier change is durable.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <span>

#include "consensus/log.h"
#include "consensus/replica.h"

namespace seqlink::consensus {

class State {
 public:
  State(const Config& initial_config, const LogMetadata& metadata, Log initial_log,
        std::function<std::uint64_t()> draw_random);

  const Config config;
  Log log;
  // Advances with the host's clock, less any pause of this process.
  TimePoint now;
  Ready ready;
  // See LogMetadata. The next write stores it, and no message waits for that.
  bool may_apply_ahead;
  // From its fence until the install. It is not stored: an earlier copy of the disk must not obey it again.
  std::optional<RecoveryCommand> recovery_command;

  [[nodiscard]] const LogMetadata& get_metadata() const { return metadata_; }
  [[nodiscard]] Term get_term() const { return metadata_.term; }
  // Does nothing unless `term` is above the current term. Clears the vote.
  void raise_term(Term term);
  void set_vote(MonitorId candidate) { update_metadata(metadata_.voted_for, candidate); }
  // Also ends an abstention.
  void set_initialized();
  void set_abstaining() { update_metadata(metadata_.is_abstaining, true); }
  void set_promised_term(Term term) { update_metadata(metadata_.promised_term, term); }
  void set_first_candidate(std::optional<MonitorId> id) { update_metadata(metadata_.first_candidate, id); }
  void set_padded_term(Term term);
  // See Ready::apply_limit.
  [[nodiscard]] LogIndex get_apply_limit() const;
  // Whether a fork of this log would keep every version.
  [[nodiscard]] bool has_unique_indexes() const {
    return consensus::has_unique_indexes(get_membership_at(log.get_last_index()).forks,
                                         log.get_last_position(), metadata_.padded_term);
  }

  // The last list in the log, committed or not, or a later one that the log has lost. While the disk stores
  // none, the configured list.
  [[nodiscard]] const Membership& get_membership() const;
  [[nodiscard]] const Membership& get_committed_membership() const;
  // Ignores the lost lists. Precondition: `index` is not below the commit index.
  [[nodiscard]] const Membership& get_membership_at(LogIndex index) const;
  [[nodiscard]] const Membership& get_initial_membership() const;
  void set_initial_membership(const Membership& membership);
  [[nodiscard]] std::uint64_t get_origin() const { return origin_; }

  [[nodiscard]] LogIdentity get_log_identity() const;
  // Recovery has found a quorum with this committed ID. Discards a log with another.
  // Precondition: the own log's ID is not committed.
  void adopt_log_id(LogId id);
  [[nodiscard]] std::optional<LogId> get_adopted_log_id() const { return adopted_log_id_; }
  // The first entry of an empty log.
  [[nodiscard]] Payload draw_first_entry();
  // Appends the first entry of history `id`, in the current term. Precondition: no other monitor appends an
  // entry of that term.
  void append_fork(HistoryId id);

  // Records the generations that a message from `sender` reports.
  void merge_registrations(MonitorId sender, const PeerMessage& message);
  [[nodiscard]] Registration get_registration(MonitorId id) const;
  [[nodiscard]] bool is_superseded(MonitorId id, Generation generation) const {
    return generation < get_registration(id).generation;
  }
  // Takes a generation above every known one of any monitor. A forced claim also exceeds those that only
  // missing monitors know, and so does every claim that follows it.
  void claim_generation(bool is_forced);
  void confirm_generation();
  // Gives up the generation and the proof that the disk is current, and voids the replies that relied on
  // them.
  void release_generation();
  // Whether another process has replaced this one after this one's generation was confirmed.
  [[nodiscard]] bool is_fenced() const;

  // Whether the disk holds everything that this generation has acknowledged.
  [[nodiscard]] bool is_disk_current() const { return is_disk_current_; }
  void set_disk_current(bool is_current);

  [[nodiscard]] const RunId& get_run_id() const { return run_id_; }
  void draw_run_id();
  [[nodiscard]] HistoryId draw_history_id() { return {draw_random_() | 1}; }
  // Uniform in [0, limit].
  [[nodiscard]] Duration draw_duration(Duration limit);
  // Never returns the same number twice.
  [[nodiscard]] std::uint64_t allocate_round() { return ++last_round_; }

  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  void raise_commit_index(LogIndex index);
  // The entries through it are committed, and no fork that this log lacks has renumbered them. The commit
  // index has only the first property: it can stop among the kept entries of a fork that has yet to arrive.
  // Each write stores it, and probe_disk_if_idle causes one for it.
  [[nodiscard]] LogIndex get_settled_index() const { return settled_index_; }
  void raise_settled_index(LogIndex index);
  // Whether adopt_store would keep this log in its history, for a store that no SyncRequest has selected.
  [[nodiscard]] bool can_adopt_store(const AppliedState& store) const;
  // Makes the log and the commit index agree with `store`.
  void adopt_store(const AppliedState& store);
  // adopt_store at a start. It also settles the entries that earlier processes have applied.
  void load_store(const AppliedState& store);
  // Puts each entry that the log lacks. Returns false, and changes nothing, if one of them contradicts a
  // committed entry. Precondition: the entry before the first one is in the log or is trimmed.
  [[nodiscard]] bool merge_entries(std::span<const Entry> entries);
  // Entries above `previous`, for one message. Returns none, and records the error, if the read fails.
  [[nodiscard]] std::vector<Entry> read_message_entries(LogIndex previous);
  [[nodiscard]] const std::optional<Error>& get_read_error() const { return read_error_; }

  [[nodiscard]] bool is_syncing() const { return is_syncing_; }
  // `message` shows that the log of `provider` starts after message.position.
  void request_sync(MonitorId provider, const PeerMessage& message);
  void start_sync() { is_syncing_ = true; }
  void end_sync() {
    is_syncing_ = false;
    ready.sync_request.reset();
  }

  // For messages that make no promise about the disk. Sets the fields that describe the sender.
  void send_now(MonitorId recipient, PeerMessage message);
  // Also sets the term.
  void send_when_durable(MonitorId recipient, PeerMessage message);
  template <typename Function>
  void for_each_peer(Function function) const {
    for (const auto& [peer, member] : get_membership().members) {
      if (peer != config.id) function(peer);
    }
  }

  // The number of the write that makes every change so far durable.
  [[nodiscard]] std::uint64_t get_covering_write() const;
  [[nodiscard]] bool is_write_completed(std::uint64_t number) const {
    return number <= completed_write_count_;
  }
  // How long the outstanding write has taken so far, if there is one.
  [[nodiscard]] std::optional<Duration> get_write_age() const;
  // Causes a write if none has started for disk_probe_interval, or soon after the settled index or
  // may_apply_ahead has changed.
  void probe_disk_if_idle();
  // Sets ready.write, if something has changed and no write is outstanding.
  void start_write();
  void complete_write();

 private:
  struct HeldMessage {
    std::uint64_t write_number;
    OutgoingMessage outgoing;
  };

  // `field` is a part of metadata_. Outside start_write, every change of metadata_ must use this function.
  template <typename Field>
  void update_metadata(Field& field, const Field& value) {
    if (field == value) return;
    field = value;
    has_unwritten_metadata_ = true;
  }

  [[nodiscard]] bool has_unwritten_changes() const;
  [[nodiscard]] bool has_deferred_metadata() const;
  void describe_sender(PeerMessage& message) const;
  void merge_registration(MonitorId id, Registration registration);
  [[nodiscard]] const Membership& select_later_list(LogIndex index,
                                                    Membership RecordedLists::* recorded) const;

  std::function<std::uint64_t()> draw_random_;
  RunId run_id_{};
  std::uint64_t last_round_ = 0;
  LogMetadata metadata_;  // Its base and last_index are those of the latest write.
  bool has_unwritten_metadata_ = false;
  std::uint64_t origin_;                        // The fingerprint of metadata_.initial_membership.
  std::optional<Membership> store_membership_;  // At the last adopt_store.
  // Config::recorded_lists, from a start on an incomplete disk until the install.
  std::optional<RecordedLists> lost_lists_;
  RecordedLists lost_lists_without_forks_;
  Generation confirmed_generation_;  // The last one that this process has confirmed.
  bool is_disk_current_ = false;
  bool is_disk_probe_due_ = false;
  std::uint64_t next_write_id_;
  std::uint64_t durable_write_id_;
  std::optional<LogId> adopted_log_id_;
  LogIndex settled_index_;
  LogIndex commit_index_;
  bool is_syncing_ = false;
  std::optional<Error> read_error_;
  std::uint64_t started_write_count_ = 0;
  std::uint64_t completed_write_count_ = 0;
  bool is_apply_ahead_durable_ = false;
  TimePoint write_start_time_;
  TimePoint write_end_time_;
  std::deque<HeldMessage> held_messages_;
};

}  // namespace seqlink::consensus
