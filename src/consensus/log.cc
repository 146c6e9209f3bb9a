#include "consensus/log.h"

#include <algorithm>

#include "common/assert.h"
#include "common/result.h"

namespace seqlink::consensus {

Log::Log(Position base, LogReader& reader, std::size_t max_cache_bytes)
    : reader_(&reader),
      max_cache_bytes_(max_cache_bytes),
      base_(base),
      term_starts_{base},
      written_index_(base.index),
      durable_index_(base.index),
      disk_base_index_(base.index),
      disk_last_index_(base.index) {}

Result<Log> Log::load_entries(const LogMetadata& metadata, Position applied, LogReader& reader,
                              const Config& config) {
  if (applied.index <= metadata.base.index && applied != metadata.base) {
    return make_error(
        ErrorCode::corrupt_data,
        fmt::format("the store is at term {} index {}, but the log starts after term {} index {}",
                    applied.term.value, applied.index.value, metadata.base.term.value,
                    metadata.base.index.value));
  }
  if (metadata.last_index < metadata.base.index) {
    return make_error(ErrorCode::corrupt_data,
                      fmt::format("log last_index {} is below its base index {}", metadata.last_index.value,
                                  metadata.base.index.value));
  }
  Log log(metadata.base, reader, config.cache_bytes);
  while (log.get_last_index() < metadata.last_index) {
    const auto entries = log.read_stored_entries({log.get_last_index().get_next(), metadata.last_index},
                                                 config.max_message_bytes);
    SEQLINK_RETURN_IF_ERROR(entries);
    for (const Entry& entry : *entries) {
      if (entry.term < log.get_last_position().term || entry.term > metadata.term) {
        return make_error(
            ErrorCode::corrupt_data,
            fmt::format("log entry {} has term {}, outside {} to {}", entry.index.value, entry.term.value,
                        log.get_last_position().term.value, metadata.term.value));
      }
      if (!is_valid_entry(entry)) {
        return make_error(ErrorCode::corrupt_data,
                          fmt::format("log entry {} holds a malformed member list", entry.index.value));
      }
      log.put_entry(entry);
    }
    log.written_index_ = log.disk_last_index_ = log.get_last_index();
    log.complete_write();
  }
  return log;
}

Position Log::get_position(LogIndex index) const {
  SEQLINK_ASSERT(index >= base_.index, "index {} base {}", index.value, base_.index.value);
  SEQLINK_ASSERT(index <= get_last_index(), "index {} last {}", index.value, get_last_index().value);
  if (index >= term_starts_.back().index) return {term_starts_.back().term, index};
  return {std::prev(std::ranges::upper_bound(term_starts_, index, {}, &Position::index))->term, index};
}

bool Log::contains_position(Position position) const {
  return position.index >= base_.index && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

Position Log::find_position_within(Position limit) const {
  LogIndex index = std::min(limit.index, get_last_index());
  const auto later_term = std::ranges::upper_bound(term_starts_, limit.term, {}, &Position::term);
  if (later_term == term_starts_.begin()) return base_;
  if (later_term != term_starts_.end()) index = std::min(index, {later_term->index.value - 1});
  return get_position(std::max(index, base_.index));
}

const Membership* Log::find_membership(LogIndex index) const {
  const auto later = std::ranges::upper_bound(memberships_, index, {}, &Membership::index);
  return later == memberships_.begin() ? nullptr : &*std::prev(later);
}

std::uint64_t Log::get_end_offset(LogIndex index) const {
  return index <= base_.index ? base_offset_ : end_offsets_[index.value - base_.index.value - 1];
}

std::uint64_t Log::get_bytes_after(LogIndex index) const {
  return index >= get_last_index() ? 0 : get_end_offset(get_last_index()) - get_end_offset(index);
}

bool Log::has_data_between(LogIndex after_index, LogIndex last_index) const {
  return after_index < last_index && get_bytes_after(after_index) - get_bytes_after(last_index) >
                                         (last_index.value - after_index.value) * kEntryOverheadBytes;
}

LogIndex Log::find_index_retaining(std::uint64_t byte_count) const {
  if (get_bytes_after(base_.index) <= byte_count) return base_.index;
  const auto first_retained = std::ranges::upper_bound(end_offsets_, end_offsets_.back() - byte_count);
  return {base_.index.value + static_cast<std::uint64_t>(first_retained - end_offsets_.begin())};
}

Result<std::vector<Entry>> Log::read_stored_entries(IndexRange range, std::size_t max_bytes) const {
  auto entries = reader_->read_entries(range, max_bytes);
  SEQLINK_RETURN_IF_ERROR(entries);
  LogIndex expected_index = range.first;
  for (const Entry& entry : *entries) {
    if (entry.index != expected_index || entry.index > range.last) break;
    expected_index = expected_index.get_next();
  }
  if (entries->empty() || expected_index.value - range.first.value != entries->size()) {
    return make_error(ErrorCode::corrupt_data, fmt::format("log entry {} is missing", expected_index.value));
  }
  return entries;
}

Result<std::vector<Entry>> Log::read_entries(IndexRange range, std::size_t max_bytes) const {
  SEQLINK_ASSERT(range.first > base_.index, "first {} base {}", range.first.value, base_.index.value);
  SEQLINK_ASSERT(range.last <= get_last_index(), "last {} log {}", range.last.value, get_last_index().value);
  const LogIndex last_uncached = get_last_uncached_index();
  if (range.first <= last_uncached) {
    return read_stored_entries({range.first, std::min(range.last, last_uncached)}, max_bytes);
  }
  std::vector<Entry> entries;
  std::size_t byte_count = 0;
  for (LogIndex index = range.first; index <= range.last; index = index.get_next()) {
    entries.push_back(cache_[index.value - last_uncached.value - 1]);
    byte_count += get_charged_bytes(entries.back());
    if (byte_count >= max_bytes) break;
  }
  return entries;
}

void Log::truncate_after(LogIndex index) {
  while (!cache_.empty() && cache_.back().index > index) cache_.pop_back();
  while (term_starts_.back().index > index) term_starts_.pop_back();
  while (!memberships_.empty() && memberships_.back().index > index) memberships_.pop_back();
  end_offsets_.resize(index.value - base_.index.value);
  written_index_ = std::min(written_index_, index);
  durable_index_ = std::min(durable_index_, index);
}

void Log::put_entry(const Entry& entry) {
  SEQLINK_ASSERT(entry.index > base_.index, "index {} base {}", entry.index.value, base_.index.value);
  if (entry.index <= get_last_index()) truncate_after({entry.index.value - 1});
  SEQLINK_ASSERT(entry.index == get_last_index().get_next(), "index {} last {}", entry.index.value,
                 get_last_index().value);
  if (entry.term != term_starts_.back().term) term_starts_.push_back(entry.get_position());
  end_offsets_.push_back(get_end_offset(get_last_index()) + get_charged_bytes(entry));
  cache_.push_back(entry);
  if (entry.index.value == 1) id_ = decode_log_id(entry);
  if (is_membership_entry(entry)) memberships_.push_back(decode_membership(entry.data.get_text()).value());
}

void Log::trim_through(LogIndex index) {
  SEQLINK_ASSERT(index <= durable_index_, "index {} durable {}", index.value, durable_index_.value);
  const Position base = get_position(index);
  base_offset_ = get_end_offset(index);
  end_offsets_.erase(end_offsets_.begin(),
                     end_offsets_.begin() + static_cast<std::ptrdiff_t>(index.value - base_.index.value));
  base_ = base;
  while (memberships_.size() > 1 && memberships_[1].index <= index) memberships_.pop_front();
  while (term_starts_.size() > 1 && term_starts_[1].index <= index) term_starts_.pop_front();
  while (!cache_.empty() && cache_.front().index <= index) cache_.pop_front();
}

void Log::restart_at(Position position) {
  SEQLINK_ASSERT(position.index > base_.index, "index {} base {}", position.index.value, base_.index.value);
  base_ = position;
  term_starts_ = {position};
  end_offsets_.clear();
  cache_.clear();
  memberships_.clear();
  written_index_ = durable_index_ = position.index;
}

void Log::discard_entries() {
  SEQLINK_ASSERT(base_ == Position{}, "base {}", base_.index.value);
  truncate_after({});
  id_ = {};
}

bool Log::has_unwritten_changes() const {
  return written_index_ != get_last_index() || disk_last_index_ != get_last_index() ||
         disk_base_index_ != base_.index;
}

void Log::start_write(LogWrite& write) {
  const LogIndex last_trimmed = std::min(base_.index, disk_last_index_);
  if (disk_base_index_ < last_trimmed) write.removed.push_back({disk_base_index_.get_next(), last_trimmed});
  if (written_index_ < disk_last_index_)
    write.removed.push_back({written_index_.get_next(), disk_last_index_});
  write.entries.assign(
      cache_.end() - static_cast<std::ptrdiff_t>(get_last_index().value - written_index_.value),
      cache_.end());
  write.metadata.base = base_;
  write.metadata.last_index = written_index_ = disk_last_index_ = get_last_index();
  disk_base_index_ = base_.index;
}

void Log::complete_write() {
  // A conflict during the write has lowered written_index_, so replaced entries do not count as durable.
  durable_index_ = written_index_;
  evict_entries();
}

void Log::evict_entries() {
  const std::uint64_t durable_offset = get_end_offset(durable_index_);
  while (durable_offset - get_end_offset(get_last_uncached_index()) > max_cache_bytes_) cache_.pop_front();
}

}  // namespace seqlink::consensus
