#include "consensus/state.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"

namespace seqlink::consensus {
namespace {

// Bounds memory while the disk stalls. Every sender retries.
constexpr std::size_t kMaxHeldMessages = 256;
// Exceeds the unproven starts that the monitors of a forced recovery can have missed.
constexpr std::uint64_t kForcedGenerationIncrement = 4096;
// A client's next write usually follows sooner, and then stores the settled index without another fsync.
constexpr Duration kSettlingDelay = std::chrono::milliseconds(10);

bool is_acknowledgement(const PeerMessage& message) {
  return message.type == MessageType::append_reply && message.is_accepted;
}

}  // namespace

State::State(const Config& initial_config, const LogMetadata& metadata, Log initial_log,
             std::function<std::uint64_t()> draw_random)
    : config(initial_config),
      log(std::move(initial_log)),
      may_apply_ahead(metadata.may_apply_ahead),
      draw_random_(std::move(draw_random)),
      metadata_(metadata),
      origin_(metadata.initial_membership.compute_fingerprint()),
      next_write_id_(get_first_write_id(metadata, draw_random_())),
      durable_write_id_(metadata.write_id),
      settled_index_(metadata.settled_index.value_or(LogIndex{})),
      commit_index_(std::max(metadata.base.index, settled_index_)) {
  if (origin_ != 0 && (metadata.is_abstaining || !metadata.is_initialized)) {
    lost_lists_ = lost_lists_without_forks_ = config.recorded_lists;
    lost_lists_without_forks_.committed.forks.clear();
    lost_lists_without_forks_.latest.forks.clear();
  }
  draw_run_id();
}

void State::raise_term(Term term) {
  if (term <= metadata_.term) return;
  update_metadata(metadata_.term, term);
  set_vote(kNoVote);
  set_first_candidate({});
  // The entries that a held acknowledgement reports may now be replaced before they reach the disk.
  std::erase_if(held_messages_,
                [](const HeldMessage& held) { return held.outgoing.message.type >= MessageType::pre_vote; });
}

void State::set_initialized() {
  update_metadata(metadata_.is_initialized, true);
  update_metadata(metadata_.is_abstaining, false);
  lost_lists_.reset();
}

void State::set_padded_term(Term term) {
  if (config.window_entries > 0) update_metadata(metadata_.padded_term, term);
}

// The write that clears the flag also holds every entry that was applied before.
LogIndex State::get_apply_limit() const {
  const bool is_stored = metadata_.may_apply_ahead && is_apply_ahead_durable_;
  return may_apply_ahead && is_stored ? log.get_last_index() : log.get_durable_index();
}

bool State::has_deferred_metadata() const {
  return metadata_.settled_index != settled_index_ || metadata_.may_apply_ahead != may_apply_ahead;
}

// A repair keeps a prefix of the log, whose list can be a quorum apart from the cluster's. Judging by a later
// list that this log has held is safe: a majority of its voters intersects one that committed the list before
// it, so a reply with an intact log then has a higher position than the prefix, and supplies the list
// instead.
const Membership& State::select_later_list(LogIndex index, Membership RecordedLists::* recorded) const {
  const Membership& logged = get_membership_at(index);
  if (!lost_lists_) return logged;
  const Membership& lost = *lost_lists_.*recorded;
  const bool has_left_history = !logged.forks.empty() && !contains_fork(lost.forks, logged.forks.back());
  if (lost.index <= logged.index || has_left_history || get_log_identity().differs_from(lost_lists_->log_id))
    return logged;
  // An empty log shows no ID, so the monitors of another log would take its forks for their own.
  return log.get_last_index() == LogIndex{} ? lost_lists_without_forks_.*recorded : lost;
}

const Membership& State::get_membership() const {
  return select_later_list(log.get_last_index(), &RecordedLists::latest);
}

const Membership& State::get_committed_membership() const {
  return select_later_list(commit_index_, &RecordedLists::committed);
}

const Membership& State::get_membership_at(LogIndex index) const {
  const Membership* logged = log.find_membership(index);
  if (logged != nullptr) return *logged;
  return store_membership_ ? *store_membership_ : get_initial_membership();
}

const Membership& State::get_initial_membership() const {
  return origin_ != 0 ? metadata_.initial_membership : config.configured_membership;
}

void State::set_initial_membership(const Membership& membership) {
  update_metadata(metadata_.initial_membership, membership);
  origin_ = membership.compute_fingerprint();
}

LogIdentity State::get_log_identity() const {
  if (log.get_last_index() == LogIndex{}) return {};
  if (commit_index_ == LogIndex{} && log.get_id() != LogId{}) return {LogState::uncommitted, log.get_id()};
  return {LogState::committed, log.get_id()};
}

void State::adopt_log_id(LogId id) {
  adopted_log_id_ = id;
  if (get_log_identity().differs_from(id)) log.discard_entries();
}

Payload State::draw_first_entry() { return encode_log_id({draw_random_() | 1}); }

// The members stay the same, so this list need not wait for the commit of the previous one.
void State::append_fork(HistoryId id) {
  const Position parent = log.get_last_position();
  const LogIndex settled_index = has_unique_indexes() ? parent.index : settled_index_;
  Membership membership = get_membership();
  membership.add_fork({parent, get_term(), settled_index, settled_index.value - settled_index_.value, id});
  membership.index = parent.index.get_next();
  membership.change = {};
  log.put_entry({get_term(), membership.index, Payload::adopt_string(encode_membership(membership))});
}

void State::merge_registration(MonitorId id, Registration registration) {
  if (registration > get_registration(id)) update_metadata(metadata_.registrations[id], registration);
}

// Two recoveries that do not know of each other claim unordered generations, so a monitor of the earlier one
// could supersede the members of the later one. The answer to its request stops it, if it has committed
// there. Only replies count in a quorum, so only they must expose a replaced process.
void State::merge_registrations(MonitorId sender, const PeerMessage& message) {
  const bool is_request_of_earlier_history =
      message.echoed_run_id == RunId{} &&
      compare_histories(message.forks, get_membership().forks) == HistoryOrder::earlier;
  merge_registration(sender, {message.generation});
  for (const auto& [id, registration] : message.registrations) {
    if (id == sender || !is_request_of_earlier_history) merge_registration(id, registration);
  }
}

Registration State::get_registration(MonitorId id) const {
  const auto found = metadata_.registrations.find(id);
  return found != metadata_.registrations.end() ? found->second : Registration{};
}

void State::claim_generation(bool is_forced) {
  Generation highest;
  for (const auto& [id, registration] : metadata_.registrations)
    highest = std::max(highest, registration.generation);
  const std::uint64_t number = (highest.value >> 32) + (is_forced ? kForcedGenerationIncrement : 1);
  update_metadata(metadata_.generation, {number << 32 | draw_random_() >> 32});
  merge_registration(config.id, {metadata_.generation});
}

void State::confirm_generation() {
  confirmed_generation_ = metadata_.generation;
  merge_registration(config.id, {confirmed_generation_, true});
}

void State::release_generation() {
  update_metadata(metadata_.generation, {});
  set_disk_current(false);
  draw_run_id();
}

bool State::is_fenced() const {
  const Registration latest = get_registration(config.id);
  return confirmed_generation_ != Generation{} && latest.is_confirmed &&
         latest.generation > confirmed_generation_;
}

void State::set_disk_current(bool is_current) {
  is_disk_current_ = is_current;
  ready.write_marker = is_current ? durable_write_id_ : 0;
}

void State::draw_run_id() { run_id_ = {draw_random_(), draw_random_() | 1}; }

Duration State::draw_duration(Duration limit) {
  return Duration(draw_random_() % (static_cast<std::uint64_t>(limit.count()) + 1));
}

void State::raise_commit_index(LogIndex index) {
  SEQLINK_ASSERT(index <= log.get_last_index(), "index {} last {}", index.value, log.get_last_index().value);
  commit_index_ = std::max(commit_index_, index);
  // No client knows entry 1 by its number, and a restart must find the log's ID committed.
  const bool is_current =
      index > settled_index_ && index >= log.get_base().index && log.get_position(index).term == get_term();
  settled_index_ = std::max(settled_index_, is_current ? index : std::min(index, LogIndex{1}));
}

void State::raise_settled_index(LogIndex index) {
  raise_commit_index(index);
  settled_index_ = std::max(settled_index_, index);
}

bool State::can_adopt_store(const AppliedState& store) const {
  if (store.position != Position{} && store.log_id != log.get_id()) return false;
  if (log.contains_position(store.position)) return true;
  // The log would restart at the store. Only a recovery checks what another history gives up, and a fenced
  // log must stay as its monitor has reported it.
  return store.position.index > commit_index_ && get_log_identity().is_committed() && !recovery_command &&
         compare_histories(store.membership.value_or(Membership{}).forks, get_membership().forks) ==
             HistoryOrder::same;
}

void State::adopt_store(const AppliedState& store) {
  const Position position = store.position;
  store_membership_ = store.membership;
  if (position != Position{}) {
    // The process may have stopped before it had discarded the log on disk.
    if (log.get_base() == Position{}) adopt_log_id(store.log_id);
    log.set_id(store.log_id);
  }
  // Entries after a contained position stay, because this monitor may have acknowledged them.
  if (!log.contains_position(position)) log.restart_at(position);
  raise_term(position.term);
  commit_index_ = std::min(std::max(commit_index_, position.index), log.get_last_index());
  settled_index_ = std::min(settled_index_, commit_index_);
}

void State::load_store(const AppliedState& store) {
  const Term stored_term = metadata_.term;
  adopt_store(store);
  if (!metadata_.settled_index) raise_settled_index(store.position.index);
  // A log without a settled index has seen no fork. See raise_commit_index for the other condition.
  if (const Position applied = store.unflushed_position;
      log.contains_position(applied) && (!metadata_.settled_index || applied.term == stored_term)) {
    raise_settled_index(applied.index);
  }
}

bool State::merge_entries(std::span<const Entry> entries) {
  for (const Entry& entry : entries) {
    if (entry.index < log.get_base().index || log.contains_position(entry.get_position())) continue;
    // A deposed leader can send this to a monitor whose store came from a later term.
    if (entry.index <= commit_index_) return false;
    log.put_entry(entry);
  }
  return true;
}

std::vector<Entry> State::read_message_entries(LogIndex previous) {
  if (previous >= log.get_last_index()) return {};
  auto entries = log.read_entries({previous.get_next(), log.get_last_index()}, config.max_message_bytes);
  if (entries) return std::move(*entries);
  read_error_ = entries.error();
  return {};
}

void State::request_sync(MonitorId provider, const PeerMessage& message) {
  is_syncing_ = true;
  ready.sync_request = {provider, message.position.index, get_term(), message.forks, message.log_identity.id};
}

void State::describe_sender(PeerMessage& message) const {
  message.run_id = run_id_;
  message.generation = metadata_.generation;
  message.origin = origin_;
  message.log_identity = get_log_identity();
  message.padded_term = metadata_.padded_term;
  message.forks = get_membership().forks;
  if (message.type == MessageType::append && get_membership().count_voters() == 1)
    message.only_voter_list_index = get_membership().index;
  if (message.type < MessageType::pre_vote) message.registrations = metadata_.registrations;
}

void State::send_now(MonitorId recipient, PeerMessage message) {
  describe_sender(message);
  ready.messages.push_back({recipient, std::move(message)});
}

void State::send_when_durable(MonitorId recipient, PeerMessage message) {
  message.term = metadata_.term;
  const std::uint64_t write_number = get_covering_write();
  if (is_write_completed(write_number)) return send_now(recipient, std::move(message));
  describe_sender(message);
  if (!held_messages_.empty() && held_messages_.back().write_number == write_number) {
    // One acknowledgement for each write is enough. Held Raft messages all belong to the current term.
    PeerMessage& previous = held_messages_.back().outgoing.message;
    if (is_acknowledgement(message) && is_acknowledgement(previous)) {
      previous.index = std::max(previous.index, message.index);
      return;
    }
  }
  if (held_messages_.size() < kMaxHeldMessages) {
    held_messages_.push_back({write_number, {recipient, std::move(message)}});
  }
}

bool State::has_unwritten_changes() const {
  return log.has_unwritten_changes() || is_disk_probe_due_ || has_unwritten_metadata_;
}

std::uint64_t State::get_covering_write() const {
  return started_write_count_ + (has_unwritten_changes() ? 1 : 0);
}

std::optional<Duration> State::get_write_age() const {
  if (is_write_completed(started_write_count_)) return std::nullopt;
  return now - write_start_time_;
}

void State::probe_disk_if_idle() {
  if (get_write_age()) return;
  const bool is_settling_due = has_deferred_metadata() && now - write_end_time_ >= kSettlingDelay;
  if (is_settling_due || now - write_start_time_ >= config.disk_probe_interval) is_disk_probe_due_ = true;
}

void State::start_write() {
  if (!is_write_completed(started_write_count_) || !has_unwritten_changes()) return;
  // A disk probe repeats the last write, so the log need not grow for it.
  if (log.has_unwritten_changes() || has_unwritten_metadata_ || has_deferred_metadata())
    metadata_.previous_write_id = std::exchange(metadata_.write_id, next_write_id_++);
  is_disk_probe_due_ = has_unwritten_metadata_ = false;
  metadata_.settled_index = settled_index_;
  metadata_.may_apply_ahead = may_apply_ahead;
  LogWrite& write = ready.write.emplace(LogWrite{.metadata = metadata_});
  log.start_write(write);
  metadata_.base = write.metadata.base;
  metadata_.last_index = write.metadata.last_index;
  ++started_write_count_;
  write_start_time_ = now;
}

void State::complete_write() {
  SEQLINK_ASSERT(!is_write_completed(started_write_count_), "write {} completed twice", started_write_count_);
  ++completed_write_count_;
  log.complete_write();
  write_end_time_ = now;
  durable_write_id_ = metadata_.write_id;
  is_apply_ahead_durable_ = metadata_.may_apply_ahead;
  if (is_disk_current_) ready.write_marker = metadata_.write_id;
  while (!held_messages_.empty() && is_write_completed(held_messages_.front().write_number)) {
    ready.messages.push_back(std::move(held_messages_.front().outgoing));
    held_messages_.pop_front();
  }
}

}  // namespace seqlink::consensus
