#include "consensus/replica.h"

#include <algorithm>
#include <utility>
#include <variant>

#include "common/assert.h"
#include "common/result.h"
#include "consensus/election.h"
#include "consensus/history_conflict.h"
#include "consensus/leader.h"
#include "consensus/log_retention.h"
#include "consensus/recovery.h"
#include "consensus/stall_detector.h"

namespace seqlink::consensus {
namespace {

// In a failover, a vote gets this many times the timeout of a pre-vote, because it waits for an fsync.
constexpr int kVoteTimeoutFactor = 4;
// Multiplies disk_stall_timeout until a leader's first commit. Faster voters would commit that entry without
// its disk, and if all disks are that slow, no leader would otherwise commit anything.
constexpr int kFirstCommitTimeoutFactor = 6;
// Messages that a closed connection had received can follow the report of its disconnect by this much.
constexpr Duration kDrainTimeout = std::chrono::milliseconds(5);
// After a delay of half a heartbeat_interval, Config::get_punctual_timeout does not apply for this long.
constexpr Duration kDelayLifetime = std::chrono::seconds(10);

struct Follower {};

// Whether the log of a peer belongs to the same cluster.
enum class Affinity : std::uint8_t { compatible, foreign, undecided };

// Routes inputs to the current role, and implements the follower and the changes of role.
class RaftReplica final : public Replica {
 public:
  RaftReplica(const Config& config, const LogMetadata& metadata, Log log, const AppliedState& store,
              std::uint64_t write_marker, std::function<std::uint64_t()> draw_random, TimePoint now)
      : state_(config, metadata, std::move(log), std::move(draw_random)),
        host_time_(now),
        returned_index_(store.position.index),
        applied_index_(store.position.index) {
    state_.load_store(store);
    // The process may have stopped between a write and its marker.
    state_.set_disk_current(
        !metadata.is_abstaining && write_marker != 0 && metadata.generation != Generation{} &&
        (write_marker == metadata.write_id || write_marker == metadata.previous_write_id));
    if (!state_.is_disk_current()) state_.release_generation();
    role_.emplace<Recovery>(state_, Duration::zero());
  }

  void handle_message(MonitorId sender, const PeerMessage& message, TimePoint now) override {
    advance_time(now);
    if (sender == state_.config.id || is_halted()) return;
    if (message.origin != 0 && state_.get_origin() != 0 && message.origin != state_.get_origin()) return;
    if (message.echoed_run_id != RunId{} && message.echoed_run_id != state_.get_run_id()) return;
    const HistoryOrder order = compare_histories(message.forks, state_.get_membership().forks);
    // Without a leader, this monitor's list may be outdated, so the sender may be a member that it needs.
    // An only member may be an earlier copy of its disk.
    const auto& members = state_.get_membership().members;
    if (leader_ && sender != leader_ && !members.contains(sender) &&
        !(members.size() == 1 && order == HistoryOrder::later)) {
      if (message.type == MessageType::probe) answer_probe(state_, sender, message);
      return;
    }
    const Affinity affinity = classify_sender(message.log_identity);
    if (affinity == Affinity::foreign) {
      // From the answer, a sender whose ID is not committed learns to discard its log.
      if (message.type == MessageType::probe) answer_probe(state_, sender, message);
      return;
    }
    if (affinity == Affinity::undecided && get_role() != Role::recovering) start_recovery({});
    if (is_unused_disk_stale(message)) state_.set_abstaining();
    if (order == HistoryOrder::unrelated) return;
    if (order == HistoryOrder::later) {
      if (const Fork* fork = find_conflicting_fork(state_, message)) return handle_conflict(*fork);
      if (get_role() != Role::recovering) start_recovery({});
    }
    // The sender's generations may be those of a separate cluster, until this monitor has adopted its list
    // and log ID.
    if (affinity == Affinity::undecided || (message.origin != 0 && state_.get_origin() == 0)) {
      // Round 0 counts toward no quorum.
      const bool is_keepalive = message.type == MessageType::confirm_reply && message.round == 0;
      if (message.type <= MessageType::probe_reply || message.type == MessageType::confirm || is_keepalive)
        handle_restart_message(sender, message);
      return;
    }
    state_.merge_registrations(sender, message);
    if (const Generation own = state_.get_metadata().generation;
        state_.is_fenced() || (own != Generation{} && state_.is_superseded(state_.config.id, own))) {
      return handle_supersession();
    }
    if (message.generation != Generation{} && state_.is_superseded(sender, message.generation)) {
      // Until the sender has adopted the log ID from probe replies, it records no registration.
      if (message.type == MessageType::probe && !message.log_identity.is_committed())
        answer_probe(state_, sender, message);
      // The answer only carries the registrations, from which the sender learns of its successor.
      if (message.echoed_run_id == RunId{}) answer_confirm(sender, {.run_id = message.run_id});
      return;
    }
    if (message.type < MessageType::pre_vote) return handle_restart_message(sender, message);
    // From the answer, the sender learns that its history has ended.
    if (order == HistoryOrder::earlier) return answer_confirm(sender, {.run_id = message.run_id});
    if (get_role() == Role::recovering || is_from_stale_only_voter(message)) return;
    if (message.term > state_.get_term()) {
      state_.raise_term(message.term);
      become_follower();
    }
    handle_raft_message(sender, message);
  }

  void handle_tick(TimePoint now) override {
    advance_time(now);
    if (leader_) state_.probe_disk_if_idle();
    if (auto* leader = std::get_if<Leader>(&role_)) {
      const int factor = leader->has_committed_entry() ? 1 : kFirstCommitTimeoutFactor;
      const bool is_disk_stalled = state_.get_write_age() >= factor * state_.config.disk_stall_timeout;
      const bool has_quorum = leader->has_quorum_contact(2 * state_.config.get_silence_timeout());
      if (is_disk_stalled) stalled_term_ = state_.get_term();
      if (is_disk_stalled || !has_quorum) return resign_leadership(state_.config.id);
      if (leader->has_committed_entry()) resign_if_stalled(*leader);
    } else if (leader_) {
      if (is_leader_silent()) {
        suspect_leader(*leader_, *leader_);
        silent_term_ = state_.get_term();
      }
    } else if (get_role() != Role::recovering && state_.now >= election_deadline_) {
      // The write may hold this monitor's vote, so the election has not had its chance yet.
      if (state_.get_write_age()) return;
      election_timeout_ = std::min(2 * election_timeout_, state_.config.election_timeout);
      reset_election_timer();
      // A monitor that lacks committed entries cannot win.
      if (state_.is_syncing() || !state_.get_membership().has_voter(state_.config.id) ||
          !may_stand_for_election(state_.config.id))
        return;
      if (auto* election = std::get_if<Election>(&role_)) return election->start_pre_vote();
      role_.emplace<Election>(state_);
    }
  }

  void handle_disconnect(MonitorId peer, TimePoint now) override {
    advance_time(now);
    if (leader_ == peer) drain_expiry_time_ = state_.now + kDrainTimeout;
    suspect_leader(peer, peer);
  }

  void handle_leader_transfer(TimePoint now) override {
    advance_time(now);
    // The kernel of a paused leader transfers data too.
    if (!leader_ || get_role() != Role::follower ||
        state_.now >= leader_round_expiry_time_ + 2 * state_.config.get_silence_timeout()) {
      return;
    }
    record_leader_contact(*leader_);
    if (state_.now >= leader_round_expiry_time_ - state_.config.election_timeout * 2 / 3)
      congestion_expiry_time_ = state_.now + 2 * state_.config.get_silence_timeout();
    answer_confirm(*leader_, {.run_id = leader_run_id_});
  }

  void handle_write_completed(TimePoint now) override {
    advance_time(now);
    const bool was_writing_vote = is_writing_vote();
    stall_detector_.record_write(state_.get_write_age().value_or(Duration::zero()));
    state_.complete_write();
    // The vote counts only from now on.
    if (!was_writing_vote || is_writing_vote() || leader_) return;
    reset_election_timer(kVoteTimeoutFactor);
    if (state_.get_metadata().voted_for != state_.config.id)
      vote_delivery_time_ = state_.now + state_.config.failover_timeout;
  }

  void handle_applied(LogIndex index) override {
    SEQLINK_ASSERT(index <= returned_index_, "applied {} returned {}", index.value, returned_index_.value);
    applied_index_ = std::max(applied_index_, index);
  }

  void handle_store_durable(LogIndex index) override {
    store_durable_index_ = std::max(store_durable_index_, index);
  }

  bool start_repair_sync(const AppliedState& store, TimePoint now) override {
    advance_time(now);
    if (is_halted() || !state_.can_adopt_store(store)) return false;
    // No copy or round of an earlier role may change the log before finish_sync.
    if (get_role() == Role::recovering) {
      start_recovery({});
    } else if (get_role() != Role::follower) {
      resign_leadership(state_.config.id);
      become_follower();
      election_timeout_ = state_.config.failover_timeout;
      reset_election_timer();
    }
    state_.start_sync();
    return true;
  }

  void finish_sync(const AppliedState& store, TimePoint now) override {
    const Position applied = store.position;
    SEQLINK_ASSERT(state_.is_syncing());
    advance_time(now);
    state_.end_sync();
    if (applied.index > returned_index_) {
      if (applied.term > state_.get_term()) leader_.reset();
      const Forks forks = state_.get_membership().forks;
      state_.adopt_store(store);
      returned_index_ = applied_index_ = store_durable_index_ = applied.index;
      // The provider has entered a later history since the request, and a manifest lists no forks.
      if (state_.get_membership().forks != forks && get_role() != Role::recovering) start_recovery({});
    }
    if (auto* recovery = std::get_if<Recovery>(&role_)) recovery->restart_probing();
  }

  void fetch_entries(MonitorId provider, Position previous) override {
    fetch_round_ = state_.allocate_round();
    state_.send_now(provider, {.type = MessageType::copy, .round = *fetch_round_, .position = previous});
  }

  void retain_log(std::optional<LogIndex> index, std::uint64_t extra_bytes) override {
    retention_.retain_for_host(index, extra_bytes);
  }

  void limit_log_bytes(std::uint64_t max_bytes) override { retention_.set_max_bytes(max_bytes); }

  void trim_log_through(LogIndex index) override {
    index = std::min({index, store_durable_index_, applied_index_, state_.log.get_durable_index()});
    if (index > state_.log.get_base().index) state_.log.trim_through(index);
  }

  Result<void> force_recovery(const RecoveryCommand& command) override {
    if ((state_.recovery_command && state_.recovery_command->id == command.id) ||
        contains_fork(state_.get_membership().forks, {.term = command.term, .id = command.id}))
      return {};
    if (leader_ && !get_status().is_isolated)
      return make_error(ErrorCode::unavailable, "the monitor has a leader");
    if (get_history_id(command.term) <= get_history_id(get_highest_term()))
      return make_error(ErrorCode::unavailable, "another recovery has reached the monitor");
    state_.recovery_command = command;
    state_.set_abstaining();
    state_.set_promised_term(command.term);
    // This voids its votes and acknowledgements that no round has confirmed.
    state_.draw_run_id();
    start_recovery({});
    return {};
  }

  void confirm_member_list() override {
    if (auto* recovery = std::get_if<Recovery>(&role_)) recovery->confirm_member_list();
  }

  void resign_leadership(MonitorId successor) override {
    if (get_role() != Role::leader) return;
    become_follower();
    state_.for_each_peer([&](MonitorId peer) {
      state_.send_now(peer, {.type = MessageType::resign, .term = state_.get_term(), .round = successor});
    });
  }

  Result<Position> propose_membership(const Membership& membership) override {
    auto* leader = std::get_if<Leader>(&role_);
    if (leader == nullptr) return make_role_error();
    if (!leader->can_change_membership()) {
      return make_error(ErrorCode::would_block, "the current member list or term has no committed entry yet");
    }
    const Membership& current = state_.get_membership();
    const auto is_new_voter = [&](const auto& item) {
      return item.second.is_voter && !current.has_voter(item.first);
    };
    if (membership.members.size() > kMaxMonitors || !membership.has_voter(state_.config.id) ||
        membership.count_voters() + 1 < current.count_voters() ||
        std::ranges::any_of(membership.members, is_new_voter)) {
      return make_error(ErrorCode::invalid_argument,
                        fmt::format("a member list has at most {} monitors, keeps the leader, adds no voter "
                                    "and removes at most one",
                                    kMaxMonitors));
    }
    return leader->append_membership(membership);
  }

  Result<Position> propose_entry(Payload data) override {
    auto* leader = std::get_if<Leader>(&role_);
    if (leader == nullptr) return make_role_error();
    if (!state_.get_log_identity().is_committed())
      return make_error(ErrorCode::would_block, "the log's ID is not committed yet");
    const std::uint64_t pending_bytes = count_pending_bytes(*leader);
    if (pending_bytes >= state_.config.max_pending_bytes) {
      return make_error(ErrorCode::would_block, fmt::format("{} pending bytes reach max_pending_bytes {}",
                                                            pending_bytes, state_.config.max_pending_bytes));
    }
    return leader->append_entry(std::move(data));
  }

  Result<ReadId> request_read() override {
    auto* leader = std::get_if<Leader>(&role_);
    if (leader == nullptr) return make_role_error();
    last_read_id_ = last_read_id_.get_next();
    leader->add_read(last_read_id_);
    return last_read_id_;
  }

  Result<Ready> take_ready(TimePoint now) override {
    advance_time(now);
    if (!is_halted()) advance_role();
    if (const auto& error = state_.get_read_error()) return tl::make_unexpected(*error);
    SEQLINK_RETURN_IF_ERROR(collect_committed_entries());
    trim_log();
    state_.ready.apply_limit = state_.get_apply_limit();
    state_.start_write();
    return std::exchange(state_.ready, {});
  }

  [[nodiscard]] Result<std::vector<Entry>> read_unwritten_entries(Position previous,
                                                                  Position last) const override {
    const Log& log = state_.log;
    if (previous.index >= last.index || !log.contains_position(previous) || !log.contains_position(last))
      return std::vector<Entry>();
    return log.read_entries({previous.index.get_next(), last.index}, SIZE_MAX);
  }

  [[nodiscard]] std::optional<std::uint64_t> get_log_bytes_after(Position position) const override {
    if (!state_.log.contains_position(position)) return std::nullopt;
    return state_.log.get_bytes_after(position.index);
  }

  [[nodiscard]] bool can_provide_copy() const override {
    return state_.get_metadata().is_initialized && !excluding_fork_ && !state_.is_syncing() &&
           !get_copy_provider();
  }

  [[nodiscard]] ReplicaStatus get_status() const override {
    const auto* recovery = std::get_if<Recovery>(&role_);
    const auto* leader = std::get_if<Leader>(&role_);
    return {.role = get_role(),
            .term = state_.get_term(),
            .voted_for = state_.get_metadata().voted_for,
            .leader = leader_,
            .is_initialized = state_.get_metadata().is_initialized,
            .is_abstaining = state_.get_metadata().is_abstaining,
            .is_disk_current = state_.is_disk_current(),
            .is_fenced = is_fenced_,
            .excluding_fork = excluding_fork_,
            .needs_list_confirmation = recovery != nullptr && recovery->needs_list_confirmation(),
            .is_syncing = state_.is_syncing(),
            .is_isolated = leader != nullptr && leader->is_isolated(),
            .has_committed_in_term = leader != nullptr && leader->has_committed_entry(),
            .stalled_term = stalled_term_,
            .copy_provider = get_copy_provider(),
            .base = state_.log.get_base(),
            .last_position = state_.log.get_last_position(),
            .commit_index = state_.get_commit_index(),
            .durable_index = state_.log.get_durable_index(),
            .log_bytes = state_.log.get_bytes_after({}),
            .uncommitted_bytes = state_.log.get_bytes_after(state_.get_commit_index()),
            .log_identity = state_.get_log_identity()};
  }

  [[nodiscard]] const LogMetadata& get_metadata() const override { return state_.get_metadata(); }
  [[nodiscard]] const Membership& get_membership() const override { return state_.get_membership(); }
  [[nodiscard]] const Membership& get_committed_membership() const override {
    return state_.get_committed_membership();
  }

  [[nodiscard]] RecoveryOutlook get_recovery_outlook(const std::set<MonitorId>& monitors) const override {
    const auto* recovery = std::get_if<Recovery>(&role_);
    RecoveryOutlook outlook = recovery != nullptr ? recovery->get_outlook(monitors) : RecoveryOutlook{};
    outlook.highest_term = get_highest_term();
    return outlook;
  }

  [[nodiscard]] std::vector<FollowerStatus> get_followers(TimePoint /*now*/) const override {
    const auto* leader = std::get_if<Leader>(&role_);
    return leader != nullptr ? leader->get_followers() : std::vector<FollowerStatus>();
  }

  [[nodiscard]] std::vector<MonitorId> get_awaited_monitors(TimePoint /*now*/) const override {
    const auto* recovery = std::get_if<Recovery>(&role_);
    return recovery != nullptr ? recovery->get_awaited_monitors() : std::vector<MonitorId>();
  }

 private:
  // A gap counts as one heartbeat_interval at most, so a process that was paused or starved of CPU reads its
  // queued messages before it judges a peer silent.
  void advance_time(TimePoint now) {
    state_.now += std::clamp(now - host_time_, Duration::zero(), state_.config.heartbeat_interval);
    // The host's start-up precedes its first tick.
    if (leader_) record_delay(now - host_time_);
    host_time_ = now;
  }

  void record_delay(Duration delay) {
    if (delay > state_.config.heartbeat_interval / 2) delay_expiry_time_ = state_.now + kDelayLifetime;
  }

  void record_leader_contact(MonitorId leader) {
    if (std::exchange(last_leader_, leader) == leader)
      record_delay(state_.now - leader_contact_time_ - state_.config.heartbeat_interval);
    leader_contact_time_ = state_.now;
  }

  [[nodiscard]] std::uint64_t count_pending_bytes(const Leader& leader) const {
    return state_.log.get_bytes_after(std::min(applied_index_, state_.log.get_durable_index())) +
           leader.get_queued_bytes();
  }

  void resign_if_stalled(Leader& leader) {
    const Config& config = state_.config;
    const LogIndex commit_index = state_.get_commit_index();
    if (state_.get_membership().count_voters() < 3) return;  // Every commit needs this disk.
    // A process that is short of CPU time also completes its writes late.
    const Duration min_timeout = config.election_timeout / (state_.now < delay_expiry_time_ ? 1 : 3);
    const StallDetector::Verdict verdict = stall_detector_.evaluate_leader(
        {.applied_index = applied_index_,
         .has_waiting_work =
             applied_index_ < commit_index || count_pending_bytes(leader) >= config.max_pending_bytes,
         .is_commit_ahead_of_disk = commit_index > state_.log.get_durable_index(),
         .is_log_committed = commit_index == state_.log.get_last_index(),
         .write_age = state_.get_write_age().value_or(Duration::zero())},
        min_timeout, state_.now);
    if (verdict == StallDetector::Verdict::needs_entry) leader.append_entry({});
    if (verdict != StallDetector::Verdict::stalled) return;
    stalled_term_ = state_.get_term();
    const auto get_rank = [this](const FollowerStatus& follower) {
      return std::pair(state_.get_membership().has_voter(follower.id), follower.match_index);
    };
    resign_leadership(std::ranges::max(leader.get_followers(), {}, get_rank).id);
  }

  [[nodiscard]] bool is_halted() const { return is_fenced_ || excluding_fork_; }

  [[nodiscard]] Term get_highest_term() const {
    return std::max(state_.get_term(), state_.get_metadata().promised_term);
  }

  [[nodiscard]] bool may_stand_for_election(MonitorId id) const {
    return state_.get_metadata().first_candidate.value_or(id) == id;
  }

  // A disk stores its generation before it recovers. So a disk from `init` or `restore` without one has
  // replaced the disk that the sender knows.
  [[nodiscard]] bool is_unused_disk_stale(const PeerMessage& message) const {
    const LogMetadata& metadata = state_.get_metadata();
    const bool is_unused = state_.log.get_last_index() == LogIndex{} || metadata.first_candidate;
    if (!is_unused || !metadata.is_initialized || metadata.is_abstaining ||
        metadata.registrations.contains(state_.config.id))
      return false;
    const auto known = message.registrations.find(state_.config.id);
    return message.log_identity.is_committed() && known != message.registrations.end() &&
           known->second.is_confirmed;
  }

  [[nodiscard]] bool is_leader_silent() const {
    const Duration timeout = state_.now < delay_expiry_time_ ? state_.config.election_timeout
                                                             : state_.config.get_punctual_timeout();
    return state_.now - leader_contact_time_ >= timeout && state_.now >= congestion_expiry_time_;
  }

  // A current leader has every committed list. Only an earlier copy of an only voter's disk, which elects
  // itself, can lack one. It can repeat a term, so log matching would not reject its entries.
  [[nodiscard]] bool is_from_stale_only_voter(const PeerMessage& message) const {
    return message.only_voter_list_index && message.term >= state_.get_term() &&
           *message.only_voter_list_index < get_committed_membership().index;
  }

  [[nodiscard]] bool is_writing_vote() const { return !state_.is_write_completed(vote_write_); }

  [[nodiscard]] Affinity classify_sender(const LogIdentity& sender) const {
    const LogIdentity own = state_.get_log_identity();
    if (own.is_committed()) return sender.differs_from(own.id) ? Affinity::foreign : Affinity::compatible;
    // This monitor may hear two clusters, and only recovery can tell which of them has a quorum.
    if (const auto* recovery = std::get_if<Recovery>(&role_))
      return recovery->accepts_log(sender) ? Affinity::compatible : Affinity::undecided;
    const bool is_known =
        own.state == LogState::empty ? sender.id == state_.get_adopted_log_id() : sender.id == own.id;
    return is_known || !sender.is_committed() ? Affinity::compatible : Affinity::undecided;
  }

  [[nodiscard]] Role get_role() const {
    if (const auto* election = std::get_if<Election>(&role_)) {
      return election->is_candidate() ? Role::candidate : Role::pre_candidate;
    }
    if (std::holds_alternative<Recovery>(role_)) return Role::recovering;
    return std::holds_alternative<Leader>(role_) ? Role::leader : Role::follower;
  }

  [[nodiscard]] std::optional<MonitorId> get_copy_provider() const {
    const auto* recovery = std::get_if<Recovery>(&role_);
    return recovery != nullptr ? recovery->get_copy_provider() : std::nullopt;
  }

  [[nodiscard]] tl::unexpected<Error> make_role_error() const {
    return make_error(ErrorCode::unavailable, fmt::format("monitor {} has role {}, not leader",
                                                          state_.config.id, to_string(get_role())));
  }

  void reset_election_timer(int factor = 1) {
    const Duration timeout = std::min(factor * election_timeout_, state_.config.election_timeout);
    election_deadline_ = state_.now + timeout + state_.draw_duration(timeout);
  }

  void become_follower() {
    if (get_role() == Role::leader) {
      election_timeout_ = state_.config.election_timeout;
      reset_election_timer();
    }
    role_.emplace<Follower>();
    state_.may_apply_ahead = false;
    leader_.reset();
  }

  void follow_leader(MonitorId leader) {
    become_follower();
    leader_ = leader;
    vote_delivery_time_ = {};
    record_leader_contact(leader);
    silent_term_.reset();
    election_timeout_ = state_.config.election_timeout;
    reset_election_timer();
  }

  // The voters learn of a dead leader together, so they start in the cyclic order of their IDs, from
  // `first_id`.
  void suspect_leader(MonitorId peer, MonitorId first_id) {
    const Config& config = state_.config;
    if (leader_ != peer || peer == config.id) return;
    leader_.reset();
    election_timeout_ = config.failover_timeout;
    const auto rank = std::ranges::count_if(state_.get_membership().members, [&](const auto& item) {
      return item.second.is_voter && item.first != peer && item.first - first_id <= config.id - first_id;
    });
    election_deadline_ = state_.now + rank * config.failover_timeout;
  }

  // Another process has claimed this monitor's name. An unconfirmed claim may come from one that has since
  // stopped, so this process recovers again, after a delay in which a living one confirms its claim.
  void handle_supersession() {
    is_fenced_ = state_.is_fenced();
    const Duration delay = get_role() == Role::recovering
                               ? state_.draw_duration(state_.config.heartbeat_interval)
                               : state_.config.election_timeout;
    state_.release_generation();
    start_recovery(delay);
  }

  void start_recovery(Duration delay) {
    role_.emplace<Recovery>(state_, delay);
    state_.may_apply_ahead = false;
    leader_.reset();
  }

  void handle_conflict(const Fork& fork) {
    excluding_fork_ = fork;
    start_recovery({});
  }

  void answer_confirm(MonitorId sender, const PeerMessage& request) {
    // The term need not be durable: it can only exclude this answer from a read.
    state_.send_now(sender, {.type = MessageType::confirm_reply,
                             .is_accepted = state_.get_write_age() < state_.config.disk_stall_timeout,
                             .is_recovering = get_role() == Role::recovering,
                             .term = state_.get_term(),
                             .echoed_run_id = request.run_id,
                             .round = request.round});
  }

  void advance_role() {
    if (auto* recovery = std::get_if<Recovery>(&role_)) {
      recovery->advance_recovery();
      if (!recovery->is_complete()) return;
      state_.set_disk_current(true);
      become_follower();
      // A leader, if there is one, is heard within heartbeat_interval.
      election_timeout_ = state_.config.heartbeat_interval;
      reset_election_timer();
    }
    if (auto* election = std::get_if<Election>(&role_)) {
      election->advance_election();
      vote_write_ = election->get_vote_write().value_or(vote_write_);
      if (!election->has_won()) return;
      role_.emplace<Leader>(state_);
      leader_ = state_.config.id;
    }
    if (auto* leader = std::get_if<Leader>(&role_)) leader->advance_replication();
  }

  void handle_restart_message(MonitorId sender, const PeerMessage& message) {
    auto* recovery = std::get_if<Recovery>(&role_);
    if (message.type == MessageType::probe || message.type == MessageType::retain_log) {
      retention_.retain_for_peer(sender, message.index);
    }
    switch (message.type) {
      case MessageType::probe:
        if (message.run_id != leader_run_id_) suspect_leader(sender, sender);
        if (recovery != nullptr && state_.get_origin() == 0) recovery->add_contact(sender);
        return answer_probe(state_, sender, message);
      case MessageType::copy:
        return answer_copy(state_, sender, message, can_provide_copy());
      case MessageType::confirm:
        if (recovery != nullptr) recovery->add_contact(sender);
        // The leader's appends may be waiting behind a large entry.
        if (!leader_ && recovery == nullptr && message.run_id == leader_run_id_ &&
            !message.is_reply_requested && message.term == silent_term_ &&
            message.term == state_.get_term()) {
          follow_leader(sender);
        }
        if (sender == leader_ && message.run_id == leader_run_id_) {
          if (message.is_reply_requested) {
            leader_contact_time_ =
                std::min(leader_contact_time_, state_.now - state_.config.get_isolation_timeout());
          } else {
            record_leader_contact(sender);
          }
          leader_round_expiry_time_ = state_.now + state_.config.election_timeout;
        }
        return answer_confirm(sender, message);
      case MessageType::confirm_reply:
        return std::visit(
            [&](auto& role) {
              if constexpr (!std::is_same_v<decltype(role), Follower&>)
                role.handle_confirm_reply(sender, message);
            },
            role_);
      case MessageType::probe_reply:
        if (recovery != nullptr) recovery->handle_probe_reply(sender, message);
        return;
      case MessageType::copy_reply:
        if (recovery != nullptr) recovery->handle_copy_reply(sender, message);
        if (message.round == fetch_round_) {
          fetch_round_.reset();
          state_.ready.fetched_entries = message.entries;
        }
        return;
      default:
        return;
    }
  }

  void handle_raft_message(MonitorId sender, const PeerMessage& message) {
    if (message.type == MessageType::pre_vote) return handle_pre_vote(sender, message);
    if (message.type == MessageType::vote) return handle_vote(sender, message);
    if (message.type == MessageType::append) return handle_append(sender, message);
    if (message.term != state_.get_term()) return;
    if (message.type == MessageType::resign)
      return suspect_leader(sender, static_cast<MonitorId>(message.round));
    if (auto* election = std::get_if<Election>(&role_)) {
      if (message.type == MessageType::pre_vote_reply) election->handle_pre_vote_reply(sender, message);
      if (message.type == MessageType::vote_reply) election->handle_vote_reply(sender, message);
    } else if (auto* leader = std::get_if<Leader>(&role_)) {
      if (message.type == MessageType::append_reply) leader->handle_append_reply(sender, message);
    }
  }

  void send_reply(MonitorId sender, const PeerMessage& request, PeerMessage reply) {
    reply.echoed_run_id = request.run_id;
    reply.round = request.round;
    state_.send_when_durable(sender, std::move(reply));
  }

  [[nodiscard]] bool is_eligible_candidate(const PeerMessage& request) const {
    return request.term == state_.get_term() && request.position >= state_.log.get_last_position();
  }

  // Grants that wait for one write would leave together, so both candidates would start the same term.
  [[nodiscard]] bool is_holding_pre_vote_of_other(MonitorId sender) const {
    return granted_pre_vote_.candidate != sender &&
           !state_.is_write_completed(granted_pre_vote_.write_number);
  }

  void handle_pre_vote(MonitorId sender, const PeerMessage& request) {
    const bool has_leader = get_role() == Role::leader || (leader_ && !is_leader_silent());
    // The reply would leave with the vote or just after it, and end the term that this vote may decide.
    const bool is_vote_pending = is_writing_vote() || state_.now < vote_delivery_time_;
    const bool is_granted = !has_leader && !is_vote_pending && is_eligible_candidate(request) &&
                            may_stand_for_election(sender) && !is_holding_pre_vote_of_other(sender);
    if (is_granted) granted_pre_vote_ = {sender, state_.get_covering_write()};
    // In a failover, leave time for the sender's vote request instead of competing with it.
    if (is_granted && election_timeout_ < state_.config.election_timeout) reset_election_timer(2);
    send_reply(sender, request, {.type = MessageType::pre_vote_reply, .is_accepted = is_granted});
  }

  void handle_vote(MonitorId sender, const PeerMessage& request) {
    const MonitorId voted_for = state_.get_metadata().voted_for;
    const bool is_granted = is_eligible_candidate(request) && (voted_for == kNoVote || voted_for == sender);
    if (is_granted) {
      state_.set_vote(sender);
      vote_write_ = state_.get_covering_write();
      reset_election_timer(kVoteTimeoutFactor);
    }
    send_reply(sender, request, {.type = MessageType::vote_reply, .is_accepted = is_granted});
  }

  void handle_append(MonitorId sender, const PeerMessage& request) {
    if (request.term < state_.get_term())
      return send_reply(sender, request, {.type = MessageType::append_reply});
    if (get_role() == Role::leader) return;
    if (request.run_id != leader_run_id_) congestion_expiry_time_ = drain_expiry_time_ = {};
    leader_run_id_ = request.run_id;
    if (state_.now >= drain_expiry_time_ || get_role() != Role::follower) follow_leader(sender);
    state_.set_padded_term(request.padded_term);
    if (state_.is_syncing()) return;

    const Position previous = request.position;
    if (previous.index >= state_.log.get_base().index && !state_.log.contains_position(previous)) {
      return reject_append(sender, request);
    }
    if (!state_.merge_entries(request.entries)) return;
    // Entries beyond this index have not passed the log matching check.
    const LogIndex match_index{previous.index.value + request.entries.size()};
    state_.raise_commit_index(std::min(request.index, match_index));
    if (!request.is_reply_requested) return;
    send_reply(sender, request,
               {.type = MessageType::append_reply,
                .is_accepted = true,
                .index = std::max(match_index, state_.get_commit_index())});
  }

  void reject_append(MonitorId sender, const PeerMessage& request) {
    const Position previous = request.position;
    if (request.is_trimmed && previous.index > state_.get_commit_index()) {
      state_.request_sync(sender, request);
    }
    send_reply(sender, request,
               {.type = MessageType::append_reply,
                .position = state_.log.find_position_within(previous),
                .index = previous.index});
  }

  Result<void> collect_committed_entries() {
    const Log& log = state_.log;
    if (state_.is_syncing() || returned_index_ >= state_.get_commit_index()) return {};
    const std::uint64_t applying_bytes =
        log.get_bytes_after(applied_index_) - log.get_bytes_after(returned_index_);
    if (applying_bytes >= state_.config.max_apply_bytes) return {};
    auto entries = log.read_entries({returned_index_.get_next(), state_.get_commit_index()},
                                    state_.config.max_apply_bytes - applying_bytes);
    SEQLINK_RETURN_IF_ERROR(entries);
    returned_index_ = entries->back().index;
    state_.ready.committed_entries = std::move(*entries);
    return {};
  }

  void trim_log() {
    const auto* leader = std::get_if<Leader>(&role_);
    retention_.trim_log(std::min(store_durable_index_, applied_index_),
                        leader != nullptr ? leader->get_lowest_active_match() : state_.log.get_last_index());
  }

  State state_;
  std::variant<Follower, Recovery, Election, Leader> role_;
  TimePoint host_time_;
  bool is_fenced_ = false;
  std::optional<Fork> excluding_fork_;
  std::optional<std::uint64_t> fetch_round_;

  std::optional<MonitorId> leader_;
  RunId leader_run_id_{};
  TimePoint leader_contact_time_;
  std::optional<MonitorId> last_leader_;  // Of leader_contact_time_.
  TimePoint delay_expiry_time_;
  TimePoint congestion_expiry_time_;
  // Until then, an append of the disconnected leader is no sign of life.
  TimePoint drain_expiry_time_;
  std::optional<Term>
      silent_term_;  // Its leader is suspected only for silence, so its next round restores it.
  TimePoint leader_round_expiry_time_;
  Duration election_timeout_{};  // Below config.election_timeout only in a failover.
  TimePoint election_deadline_;
  std::uint64_t vote_write_ = 0;  // The write that holds the last vote.
  TimePoint vote_delivery_time_;  // By then, a candidate that the last vote has elected has said so.
  struct {
    MonitorId candidate = 0;
    std::uint64_t write_number = 0;  // The reply waits for it.
  } granted_pre_vote_;

  ReadId last_read_id_;
  LogIndex returned_index_;  // The last entry that a Ready has returned as committed.
  LogIndex applied_index_;
  LogIndex store_durable_index_;
  LogRetention retention_{state_};
  StallDetector stall_detector_;
  Term stalled_term_;
};

Result<void> validate_config(const Config& config) {
  if (const std::size_t count = config.configured_membership.members.size();
      count == 0 || count > kMaxMonitors) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("{} monitors are configured, expected 1 to {}", count, kMaxMonitors));
  }
  if (config.failover_timeout <= Duration::zero() || config.heartbeat_interval <= Duration::zero() ||
      config.election_timeout <= config.heartbeat_interval) {
    return make_error(ErrorCode::invalid_argument,
                      "failover_timeout and heartbeat_interval must be positive, and election_timeout must "
                      "exceed heartbeat_interval");
  }
  if (config.max_inflight_bytes == 0 || config.max_pending_bytes == 0 || config.max_apply_bytes == 0) {
    return make_error(ErrorCode::invalid_argument,
                      "max_inflight_bytes, max_pending_bytes and max_apply_bytes must be positive");
  }
  return {};
}

// Such a disk stores no member list, but its vote is an index in the list that was configured then.
Result<void> check_vote_of_release_0_1(const Config& config, const LogMetadata& metadata) {
  const std::size_t count = config.configured_membership.members.size();
  if (!metadata.initial_membership.members.empty() || metadata.voted_for >= kMaxMonitors ||
      metadata.voted_for < count) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("[[monitors]] lists {} monitors, but this disk of release 0.1.0 belongs to a "
                                "cluster of at least {}; list all of them, also those that cannot return",
                                count, metadata.voted_for + 1));
}

}  // namespace

std::string_view to_string(Role role) {
  constexpr std::array kNames = {"recovering", "follower", "pre_candidate", "candidate", "leader"};
  return kNames[static_cast<std::size_t>(role)];
}

Result<std::unique_ptr<Replica>> Replica::create(const Config& config, const LogMetadata& metadata,
                                                 const AppliedState& store, std::uint64_t write_marker,
                                                 LogReader& reader,
                                                 std::function<std::uint64_t()> draw_random, TimePoint now) {
  SEQLINK_RETURN_IF_ERROR(validate_config(config));
  SEQLINK_RETURN_IF_ERROR(check_vote_of_release_0_1(config, metadata));
  auto log = Log::load_entries(metadata, store.position, reader, config);
  SEQLINK_RETURN_IF_ERROR(log);
  return std::make_unique<RaftReplica>(config, metadata, std::move(*log), store, write_marker,
                                       std::move(draw_random), now);
}

}  // namespace seqlink::consensus
