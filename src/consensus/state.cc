#include "consensus/state.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"

namespace seqlink::consensus {
namespace {

// Bounds memory while the disk stalls. Every sender retries.
constexpr std::size_t kMaxHeldMessages = 256;

bool is_acknowledgement(const PeerMessage& message) {
  return message.type == MessageType::append_reply && message.is_accepted;
}

}  // namespace

State::State(const Config& initial_config, const LogMetadata& metadata, Log initial_log,
             std::function<std::uint64_t()> draw_random)
    : config(initial_config),
      log(std::move(initial_log)),
      draw_random_(std::move(draw_random)),
      metadata_(metadata),
      written_metadata_(metadata),
      commit_index_(metadata.base.index) {
  draw_run_id();
}

void State::raise_term(Term term) {
  if (term <= metadata_.term) return;
  metadata_.term = term;
  metadata_.voted_for = kNoVote;
  // The entries that a held acknowledgement reports may now be replaced before they reach the disk.
  std::erase_if(held_messages_,
                [](const HeldMessage& held) { return held.outgoing.message.type >= MessageType::pre_vote; });
}

void State::draw_run_id() { run_id_ = {draw_random_(), draw_random_() | 1}; }

Duration State::draw_duration(Duration limit) {
  return Duration(draw_random_() % (static_cast<std::uint64_t>(limit.count()) + 1));
}

void State::raise_commit_index(LogIndex index) {
  SEQLINK_ASSERT(index <= log.get_last_index(), "index {} last {}", index.value, log.get_last_index().value);
  commit_index_ = std::max(commit_index_, index);
}

void State::adopt_store_position(Position position) {
  // Entries after a contained position stay, because this monitor may have acknowledged them.
  if (!log.contains_position(position)) log.restart_at(position);
  raise_term(position.term);
  commit_index_ = std::min(std::max(commit_index_, position.index), log.get_last_index());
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

void State::request_sync(const SyncRequest& request) {
  is_syncing_ = true;
  ready.sync_request = request;
}

void State::send_now(MonitorId recipient, PeerMessage message) {
  message.run_id = run_id_;
  ready.messages.push_back({recipient, std::move(message)});
}

void State::send_when_durable(MonitorId recipient, PeerMessage message) {
  message.term = metadata_.term;
  const std::uint64_t write_number = get_covering_write();
  if (is_write_completed(write_number)) return send_now(recipient, std::move(message));
  message.run_id = run_id_;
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
  return log.has_unwritten_changes() || metadata_ != written_metadata_;
}

std::uint64_t State::get_covering_write() const {
  return started_write_count_ + (has_unwritten_changes() ? 1 : 0);
}

std::optional<Duration> State::get_write_age() const {
  if (is_write_completed(started_write_count_)) return std::nullopt;
  return now - write_start_time_;
}

void State::start_write() {
  if (!is_write_completed(started_write_count_) || !has_unwritten_changes()) return;
  LogWrite& write = ready.write.emplace(LogWrite{.metadata = metadata_});
  log.start_write(write);
  written_metadata_ = metadata_ = write.metadata;
  ++started_write_count_;
  write_start_time_ = now;
}

void State::complete_write() {
  SEQLINK_ASSERT(!is_write_completed(started_write_count_), "write {} completed twice", started_write_count_);
  ++completed_write_count_;
  log.complete_write();
  while (!held_messages_.empty() && is_write_completed(held_messages_.front().write_number)) {
    ready.messages.push_back(std::move(held_messages_.front().outgoing));
    held_messages_.pop_front();
  }
}

}  // namespace seqlink::consensus
