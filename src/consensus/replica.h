// One monitor's part of the replicated log: Raft, and the recovery that follows every start.
//
// Sans-I/O: the host supplies messages, time and randomness, and performs the work in each Ready.
// One thread owns a Replica. No method blocks, except inside LogReader, or calls back into the host.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "consensus/message.h"
#include "consensus/storage.h"
#include "consensus/types.h"
#include "seqlink/error.h"

namespace seqlink::consensus {

enum class Role { recovering, follower, pre_candidate, candidate, leader };
[[nodiscard]] std::string_view to_string(Role role);

struct OutgoingMessage {
  MonitorId recipient = 0;
  PeerMessage message;
};

// Every read up to last_id may be answered from a store that has applied `index`.
struct ConfirmedReads {
  ReadId last_id;
  LogIndex index;
};

// The entries that this replica needs have been trimmed, so the host must copy a store.
struct SyncRequest {
  MonitorId provider = 0;  // Has a recent enough store: the leader, or the peer that recovery chose.
  LogIndex minimum_index;  // A store below this index leads to another request.
  Term term;               // This monitor's, which is not below the provider's.
  Forks forks;             // The provider's.
  LogId log_id;            // The provider's.

  // Whether the store of `source` at `applied` belongs to the provider's history. Install no other.
  // An entry of an earlier term is no proof of that, unless the provider itself has applied it.
  [[nodiscard]] bool accepts_store(MonitorId source, Position applied, LogId store_log_id) const {
    return store_log_id == log_id && find_excluding_fork(forks, applied) == nullptr &&
           (source == provider || applied.term >= term);
  }
};

// What the host's store has applied.
struct AppliedState {
  Position position;
  std::optional<Membership> membership;  // That of the last membership entry, if there was one.
  LogId log_id;
  Position unflushed_position;  // At a start: an entry that an earlier process has applied, if one is known.
};

// A batch of work. Only write_marker has an order, because the replica holds back each message that
// reports a term, a vote or an entry until the write that covers it has completed.
struct Ready {
  // Before the other parts, keep it in memory that outlives the process but not the boot, and pass it to the
  // next Replica::create. It is the ID of the last durable write, so a disk that matches it holds everything
  // that this monitor has acknowledged.
  std::optional<std::uint64_t> write_marker;
  // Make it durable, then call handle_write_completed. No other write is returned before that call, so all
  // changes meanwhile form the next write. If the write fails, stop the process.
  std::optional<LogWrite> write;
  // Send now. The transport may drop any of them.
  std::vector<OutgoingMessage> messages;
  // Apply in order, after those of earlier batches, then call handle_applied. They need not be durable.
  std::vector<Entry> committed_entries;
  // The store must apply no entry above it yet. After a power loss, the disk then shows every applied entry,
  // or LogMetadata::may_apply_ahead.
  LogIndex apply_limit;
  std::optional<ConfirmedReads> confirmed_reads;
  // Copy a store, then call finish_sync. No entry is returned as committed before that call.
  std::optional<SyncRequest> sync_request;
  std::vector<Entry> fetched_entries;  // For the last call of fetch_entries. They may be uncommitted.
};

// The operator's command: starts a history from the most recent log among `monitors`, once it has fenced all
// of them. A write that only other monitors hold is lost. It also confirms the configured list for disks that
// store none.
struct RecoveryCommand {
  std::set<MonitorId> monitors;
  Term term;  // Of the fork. From get_next_history_term, after every RecoveryOutlook::highest_term of
              // `monitors`.
  HistoryId id;
};

// What a monitor knows before a RecoveryCommand.
struct RecoveryOutlook {
  Term highest_term;
  bool needs_only_list_confirmation = false;  // confirm_member_list suffices, and gives up nothing.
  std::optional<MonitorId> omitted_source;    // It has the most recent log, and the command would omit it.
};

struct ReplicaStatus {
  Role role = Role::recovering;
  Term term;
  MonitorId voted_for = kNoVote;
  std::optional<MonitorId> leader;
  bool is_initialized = false;
  bool is_abstaining = false;    // See LogMetadata.
  bool is_disk_current = false;  // It has recovered, or its write marker matched.
  bool is_fenced = false;        // Another process has replaced it. It stays recovering and sends nothing.
  // This fork gave up an entry of this log that may have been confirmed. It stays recovering and sends
  // nothing.
  std::optional<Fork> excluding_fork;
  bool needs_list_confirmation = false;  // Recovery waits for the operator, because no disk stores a list.
  bool is_syncing = false;
  bool is_isolated = false;            // It leads, but no majority has answered within the isolation timeout.
  bool has_committed_in_term = false;  // It leads, and has committed an entry of its term.
  Term stalled_term;                   // The last one in which it has resigned because its disk stalled.
  std::optional<MonitorId> copy_provider;  // The peer whose log a recovering monitor is copying.
  Position base;
  Position last_position;
  LogIndex commit_index;
  LogIndex durable_index;  // The disk holds this log's entries through it.
  std::uint64_t log_bytes = 0;
  std::uint64_t uncommitted_bytes = 0;
  LogIdentity log_identity;
};

struct FollowerStatus {
  MonitorId id = 0;
  LogIndex match_index;
  bool is_active = false;     // Answered after its recovery, within the silence timeout.
  bool is_caught_up = false;  // Has acknowledged all that was committed one silence timeout ago.
  bool is_late = false;       // Is active, but has not answered within the isolation timeout.
};

class Replica {
 public:
  // Starts in Role::recovering. `write_marker` is the last Ready::write_marker, or 0. Reads the whole log
  // once. `reader` must outlive the replica. `draw_random` must not repeat across starts of the process.
  // Returns invalid_argument for a bad `config`, or one whose list is too short for a disk of release 0.1.0.
  // Returns corrupt_data if the log has a gap or starts after
  // `store`; the host then sets the disk aside and starts on an empty one.
  [[nodiscard]] static Result<std::unique_ptr<Replica>> create(const Config& config,
                                                               const LogMetadata& metadata,
                                                               const AppliedState& store,
                                                               std::uint64_t write_marker, LogReader& reader,
                                                               std::function<std::uint64_t()> draw_random,
                                                               TimePoint now);
  virtual ~Replica() = default;

  virtual void handle_message(MonitorId sender, const PeerMessage& message, TimePoint now) = 0;
  // Call about every 10 ms. A long gap counts as a pause of this process, not as silence of its peers.
  virtual void handle_tick(TimePoint now) = 0;
  // The connection to `peer` closed. If it is the leader, an election starts without election_timeout.
  // A false report is harmless: the pre-vote fails while a majority still hears the leader.
  virtual void handle_disconnect(MonitorId peer, TimePoint now) = 0;
  // The connection to the leader is carrying bulk data, behind which its messages may wait. That counts as
  // contact on both sides, for a few seconds after the leader's last round. If that round is overdue, the
  // link is congested, and one connection can stall for seconds. The follower then tolerates as much silence.
  virtual void handle_leader_transfer(TimePoint now) = 0;
  virtual void handle_write_completed(TimePoint now) = 0;
  virtual void handle_applied(LogIndex index) = 0;
  // No crash can take the store below `index` once a later LogWrite is durable. Permits trimming up to it.
  virtual void handle_store_durable(LogIndex index) = 0;
  // Starts a sync that the host needs, to replace a damaged store by `store`. A leader resigns. Returns
  // false, and changes nothing, unless this log contains the position of `store` or may continue from it.
  [[nodiscard]] virtual bool start_repair_sync(const AppliedState& store, TimePoint now) = 0;
  // Ends either kind of sync. `store` describes the live store, which must be durable if it was
  // replaced. If no peer provides a store, pass the old one: the replica then reconsiders.
  virtual void finish_sync(const AppliedState& store, TimePoint now) = 0;
  // Asks `provider` for the entries after `previous`. It may not answer. This log does not change.
  virtual void fetch_entries(MonitorId provider, Position previous) = 0;
  // Until the next call, keeps the log after `index`, up to max_retained_log_bytes + `extra_bytes`.
  virtual void retain_log(std::optional<LogIndex> index, std::uint64_t extra_bytes) = 0;
  // Until the next call, keeps at most `max_bytes` of the log, despite the configuration and any retention,
  // as far as the durable store allows.
  virtual void limit_log_bytes(std::uint64_t max_bytes) = 0;
  // Trims through `index` despite any retention, as far as the durable store and log allow.
  virtual void trim_log_through(LogIndex index) = 0;
  // Fences this monitor: it leaves Raft, and its disk abstains, also after a restart. Does nothing for a
  // repeated command. Returns unavailable, and changes nothing, if it has a leader or knows a term in the
  // range of command.term.
  [[nodiscard]] virtual Result<void> force_recovery(const RecoveryCommand& command) = 0;
  // See ReplicaStatus::needs_list_confirmation.
  virtual void confirm_member_list() = 0;
  // If this is the leader, it steps down and the voters start an election at once, `successor` first.
  virtual void resign_leadership(MonitorId successor) = 0;

  // Returns the new entry's position. The entry is committed if and only if that position appears in
  // committed_entries. Returns unavailable if this is not the leader, and would_block at max_pending_bytes
  // or until the log's ID is committed. The entry enters the log once it is within Config::window_entries.
  [[nodiscard]] virtual Result<Position> propose_entry(Payload data) = 0;
  // Like propose_entry. `membership` takes effect when it enters the log. It may add and remove learners,
  // which the leader promotes when they have caught up, and remove one voter other than the leader. Returns
  // invalid_argument for any other change, and would_block until the previous list and an entry of this term
  // are committed.
  [[nodiscard]] virtual Result<Position> propose_membership(const Membership& membership) = 0;
  // Returns unavailable if this is not the leader. A read that is unconfirmed when the role or the term
  // changes is void: the host must fail it before it looks at a later ConfirmedReads.
  [[nodiscard]] virtual Result<ReadId> request_read() = 0;

  // Call after each batch of inputs. Returns the error of a failed LogReader call; the host must then stop.
  [[nodiscard]] virtual Result<Ready> take_ready(TimePoint now) = 0;

  // The entries after `previous` through `last`. Empty unless the log contains both positions. Precondition:
  // the disk's log ends at `previous`, and no LogWrite is running. Returns the error of a failed LogReader
  // call.
  [[nodiscard]] virtual Result<std::vector<Entry>> read_unwritten_entries(Position previous,
                                                                          Position last) const = 0;

  // The charged bytes of the later entries. Returns nothing unless `position` is the log's base or in the
  // log.
  [[nodiscard]] virtual std::optional<std::uint64_t> get_log_bytes_after(Position position) const = 0;
  // Whether the disk is initialized and this monitor is neither copying a log nor syncing.
  [[nodiscard]] virtual bool can_provide_copy() const = 0;
  [[nodiscard]] virtual ReplicaStatus get_status() const = 0;
  // The results of these three are valid until the next input. A list is the configured one while the
  // metadata has no initial_membership.
  [[nodiscard]] virtual const LogMetadata& get_metadata() const = 0;
  [[nodiscard]] virtual const Membership& get_membership() const = 0;
  [[nodiscard]] virtual const Membership& get_committed_membership() const = 0;
  [[nodiscard]] virtual RecoveryOutlook get_recovery_outlook(const std::set<MonitorId>& monitors) const = 0;
  // Empty unless this is the leader.
  [[nodiscard]] virtual std::vector<FollowerStatus> get_followers(TimePoint now) const = 0;
  // While recovery lacks a quorum of probe replies: the peers that are silent, or that have an empty disk.
  [[nodiscard]] virtual std::vector<MonitorId> get_awaited_monitors(TimePoint now) const = 0;
};

}  // namespace seqlink::consensus
