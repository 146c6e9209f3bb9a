#include "monitor/storage/segment_log.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <deque>
#include <map>
#include <mutex>
#include <random>

#include "common/file.h"
#include "common/log.h"
#include "common/result.h"
#include "monitor/storage/list_directory.h"
#include "monitor/storage/log_record.h"
#include "monitor/storage/progress_file.h"
#include "monitor/storage/uncached_file.h"

namespace seqlink::monitor {
namespace {

namespace fs = std::filesystem;
using consensus::LogIndex;

// Covers one step of trimming at the default retained_log_bytes.
constexpr std::size_t kMaxSpareSegmentCount = 6;
// A write below kSmallWriteBytes that extends its file is followed by this many zeros, for the next writes.
constexpr std::size_t kPaddingBytes = std::size_t{256} << 10;
constexpr std::size_t kSmallWriteBytes = kPaddingBytes / 8;
constexpr std::uint64_t kPageBytes = 4096;
constexpr std::uint64_t kMaxFolioBytes = std::uint64_t{2} << 20;
constexpr Duration kIdleInterval = std::chrono::milliseconds(200);
// Holds the number and the last_index of the latest durable write with entries.
constexpr const char* kLastWriteFileName = "LAST_WRITE";
// Covers the random steps of four starts.
constexpr std::uint64_t kMaxWriteIdStep = std::uint64_t{1} << 34;

// Set in the ID of a log that has had one from its first segment. A log of an earlier format gets one without
// it.
constexpr std::uint64_t kCreatedLogBit = 1;

std::uint64_t draw_directory_id() {
  std::random_device random_device;
  return std::uniform_int_distribution<std::uint64_t>(kCreatedLogBit + 1)(random_device) & ~kCreatedLogBit;
}

// Adjacent records, which hold the current version of `indexes`.
struct Extent {
  consensus::IndexRange indexes;
  SegmentOffset start;
  std::size_t byte_count = 0;
};

struct Segment {
  std::uint64_t number = 0;
  LogIndex highest_index;
};

// Removes the indexes outside `bounds`.
void clip_ranges(std::vector<consensus::IndexRange>& ranges, consensus::IndexRange bounds) {
  for (consensus::IndexRange& range : ranges)
    range = {std::max(range.first, bounds.first), std::min(range.last, bounds.last)};
  std::erase_if(ranges, [](const consensus::IndexRange& range) { return range.first > range.last; });
}

// By segment number: the complete writes, followed by the missing seal.
using UnsealedSegments = std::map<std::uint64_t, std::string>;

class SegmentLog final : public LogStorage {
 public:
  SegmentLog(fs::path directory, std::uint64_t segment_bytes)
      : directory_(std::move(directory)), segment_bytes_(segment_bytes) {}

  Result<void> create_directory() {
    if (::mkdir(directory_.c_str(), 0700) != 0) return make_system_error("create " + directory_.string());
    directory_id_ = draw_directory_id() | kCreatedLogBit;
    return {};
  }

  Result<void> load_segments(OpenMode mode) {
    std::vector<std::uint64_t> numbers;
    std::error_code error;
    for (const auto& entry : list_directory(directory_, error)) {
      const std::string name = entry.path().filename();
      std::uint64_t number = 0;
      std::from_chars(name.data(), name.data() + name.size(), number);
      if (get_path(number) == entry.path()) numbers.push_back(number);
    }
    if (error) return make_read_error("list", directory_, error.value());
    std::ranges::sort(numbers);
    UnsealedSegments unsealed;
    for (const std::uint64_t number : numbers) SEQLINK_RETURN_IF_ERROR(load_segment(number, unsealed));
    if (segments_.empty()) {
      return make_error(ErrorCode::corrupt_data, fmt::format("{} holds no valid write", directory_.string()));
    }
    end_.segment_number = numbers.back();
    SEQLINK_RETURN_IF_ERROR(check_last_write());
    find_missing_entries();
    if (!damage_.description.empty())
      write_result_ = make_error(ErrorCode::corrupt_data, damage_.description);
    if (mode == OpenMode::read_only || !write_result_) return {};
    // A write without a seal may be only in the page cache. If its fdatasync failed, Linux has marked those
    // pages clean, so only a new file is certain to make them durable.
    for (const auto& [number, contents] : unsealed)
      SEQLINK_RETURN_IF_ERROR(write_file_atomically(get_path(number), contents, 0600));
    return sync_directory(directory_);  // The previous process may have ended in that loop.
  }

  bool has_directory_id() const override { return directory_id_ != 0; }

  bool has_unrelated_writes() const override {
    return has_unrelated_segment_ || unrelated_last_index_ > metadata_.base.index;
  }

  std::optional<LogDamage> get_damage() const override {
    return damage_.description.empty() ? std::nullopt : std::optional(damage_);
  }

  Result<LogIndex> retire_files() override {
    std::unique_lock lock(mutex_);
    last_retired_number_ = end_.segment_number;
    const LogIndex highest_index = std::ranges::max(segments_, {}, &Segment::highest_index).highest_index;
    const consensus::LogWrite write{.metadata = metadata_};
    lock.unlock();
    return write_log(write).map([&] { return highest_index; });
  }

  Result<consensus::LogMetadata> read_metadata() const override {
    const std::lock_guard lock(mutex_);
    return metadata_;
  }

  Result<std::vector<consensus::Entry>> read_entries(consensus::IndexRange range,
                                                     std::size_t max_bytes) override {
    EntryCollector collector(range, max_bytes);
    while (!collector.is_complete()) {
      const std::optional<Extent> extent = find_extent(collector.get_next_index());
      if (!extent) break;
      SEQLINK_RETURN_IF_ERROR(read_extent(*extent, collector));
    }
    return std::move(collector).take_entries();
  }

  Result<void> write_log(const consensus::LogWrite& write) override {
    // After a failed write or fdatasync, the contents of the file are unknown.
    if (write_result_) write_result_ = append_write(write);
    return write_result_;
  }

  Result<void> sync_end_record() override {
    return last_write_result_.and_then([this] { return last_write_file_.sync_record(); });
  }

  Result<void> discard_trimmed_entries(LogIndex base_index) override {
    std::unique_lock lock(mutex_);
    while (!extents_.empty() && extents_.front().indexes.last <= base_index) extents_.pop_front();
    // The last segment holds the metadata.
    for (; segments_.size() > 1 && segments_.front().highest_index <= base_index; segments_.pop_front()) {
      spare_numbers_.push_back(segments_.front().number);
    }
    lock.unlock();
    return remove_spares_above(kMaxSpareSegmentCount);
  }

  Result<void> remove_spare_files() override { return remove_spares_above(0); }

  Result<void> verify_files(const ReadPacer& pacer) const override {
    for (const auto& [number, byte_count] : copy_durable_bytes()) {
      const SegmentOffset end{number, byte_count};
      Result<void> result = verify_with_retry([&] { return verify_segment(end, pacer); });
      // A spare file may have been reused or deleted meanwhile.
      if (!result && copy_durable_bytes().contains(number)) return result;
    }
    return {};
  }

 private:
  [[nodiscard]] std::map<std::uint64_t, std::uint64_t> copy_durable_bytes() const {
    const std::lock_guard lock(mutex_);
    return durable_bytes_;
  }

  Result<void> verify_segment(SegmentOffset end, const ReadPacer& pacer) const {
    Result<UncachedFile> file = UncachedFile::open(get_path(end.segment_number), pacer);
    SEQLINK_RETURN_IF_ERROR(file);
    std::string unparsed;
    for (SegmentOffset position{end.segment_number, 0}; position.offset < end.offset;) {
      const std::uint64_t offset = position.offset + unparsed.size();
      const Result<std::string> bytes =
          file->read_range(offset, std::min(UncachedFile::kWindowBytes, end.offset - offset));
      SEQLINK_RETURN_IF_ERROR(bytes);
      if (bytes->empty()) return make_checksum_error(position);
      std::string_view input = unparsed.append(*bytes);
      while (consume_log_record(input, position, salt_)) {
      }
      unparsed.erase(0, unparsed.size() - input.size());
    }
    return {};
  }

  [[nodiscard]] fs::path get_path(std::uint64_t number) const {
    return directory_ / fmt::format("{:012}.log", number);
  }

  static tl::unexpected<Error> make_read_error(std::string_view operation, const fs::path& path,
                                               int error_number) {
    auto error = make_system_error(fmt::format("{} {}", operation, path.string()), error_number);
    if (error_number == ENOENT || error_number == EIO) error.value().code = ErrorCode::corrupt_data;
    return error;
  }

  [[nodiscard]] tl::unexpected<Error> make_checksum_error(SegmentOffset position) const {
    return make_error(ErrorCode::corrupt_data,
                      fmt::format("{}: checksum mismatch in the record at offset {}",
                                  get_path(position.segment_number).string(), position.offset));
  }

  void describe_damage(std::string description) {
    if (damage_.description.empty()) damage_.description = std::move(description);
  }

  Result<void> check_last_write() {
    const auto record = ProgressFile::read_record(directory_ / kLastWriteFileName);
    SEQLINK_RETURN_IF_ERROR(record);
    std::string_view fields = record->value;
    const auto write_number = consume_integer<std::uint64_t>(fields);
    const auto last_index = consume_integer<std::uint64_t>(fields);
    if (!write_number || !last_index) return {};
    damage_.recorded_last_index = {*last_index};
    if (*write_number <= write_number_) return {};
    damage_.is_end_lost = true;
    describe_damage(
        fmt::format("the end of the log is lost: {} ends at write {} with index {}, but its file {} "
                    "shows that write {} with index {} was durable",
                    directory_.string(), write_number_, metadata_.last_index.value, kLastWriteFileName,
                    *write_number, *last_index));
    return {};
  }

  void find_missing_entries() {
    LogIndex next_index{1};
    for (const Extent& extent : extents_) {
      if (extent.indexes.first > next_index)
        damage_.missing_ranges.push_back({next_index, {extent.indexes.first.value - 1}});
      next_index = extent.indexes.last.get_next();
    }
    damage_.missing_ranges.push_back({next_index, metadata_.last_index});
    for (auto* ranges : {&damage_.missing_ranges, &damage_.unverified_ranges}) {
      clip_ranges(*ranges, {metadata_.base.index.get_next(), metadata_.last_index});
      if (ranges->empty()) continue;
      describe_damage(fmt::format("{} lacks a write at the entries {} to {}", directory_.string(),
                                  ranges->front().first.value, ranges->front().last.value));
    }
  }

  Result<void> load_segment(std::uint64_t number, UnsealedSegments& unsealed) {
    const Result<SalvagedFile> file = salvage_file(get_path(number));
    SEQLINK_RETURN_IF_ERROR(file);
    const std::string_view segment = file->contents;
    if (file->unreadable_end > 0)
      describe_damage(make_read_error("read", get_path(number), EIO).value().message);
    SegmentOffset write_start{number, 0};
    SegmentOffset write_end = write_start;
    for (std::optional position = write_end; position;) {
      const std::vector<LogRecord> records = decode_log_write(segment, *position);
      const bool follows_damage = position->offset != write_end.offset;
      if (records.empty() || (follows_damage && !is_own_write(records.back(), write_end))) {
        position = find_next_header(segment, *position);
        continue;
      }
      if (follows_damage) describe_damage(make_checksum_error(write_end).value().message);
      SEQLINK_RETURN_IF_ERROR(load_write(records));
      write_start = *position;
      position = write_end = {number, records.back().start.offset + records.back().byte_count};
    }
    const std::string seal = encode_log_seal(write_end, last_loaded_salt_);
    // The two salts differ only while the first write after an upgrade is missing.
    const auto has_write_after = [&](SegmentOffset start) {
      return contains_later_write(segment, start, last_loaded_salt_) ||
             (salt_ != last_loaded_salt_ && contains_later_write(segment, start, salt_));
    };
    const bool is_sealed = segment.substr(write_end.offset).starts_with(seal);
    if (!is_sealed && (file->unreadable_end > write_end.offset || has_write_after(write_end))) {
      damage_.is_end_lost = true;
      describe_damage(make_checksum_error(write_end).value().message);
    }
    if (write_end.offset == 0) {
      spare_numbers_.push_back(number);
    } else if (!has_write_after(write_start)) {
      unsealed[number] = file->contents.substr(0, write_end.offset) + seal;
    }
    return {};
  }

  // The search for the next write also reads clients' values, which can contain the bytes of a record. No
  // client knows the directory ID. A write of format 5 or earlier lacks it, but its write ID is as secret: it
  // rises by 1 within a segment, and by a random step at a start.
  [[nodiscard]] bool is_own_write(const LogRecord& record, SegmentOffset damage_start) const {
    if (segments_.empty()) return true;
    if (directory_id_ != 0 && decode_directory_id(record) == directory_id_) return true;
    const std::uint64_t max_step = damage_start.offset == 0 ? kMaxWriteIdStep : record.start.offset;
    const Result<consensus::LogMetadata> metadata = decode_log_metadata(record.metadata);
    const std::uint64_t last_id = metadata_.write_id != 0 ? metadata_.write_id : metadata_.previous_write_id;
    return metadata && (last_id == 0 || metadata->write_id - last_id <= max_step);
  }

  Result<void> load_write(const std::vector<LogRecord>& records) {
    const LogRecord& record = records.back();
    const Result<consensus::LogMetadata> metadata = decode_log_metadata(record.metadata);
    SEQLINK_RETURN_IF_ERROR(metadata);
    if (record.write_offset == 0) {
      SEQLINK_RETURN_IF_ERROR(adopt_directory_id(record));
      check_segment_continues_log(record, *metadata);
    }
    last_loaded_salt_ = record.salt;
    salt_ = record.salt != 0 ? record.salt : directory_id_;
    if (record.write_number != write_number_ + 1) SEQLINK_RETURN_IF_ERROR(record_lost_writes(metadata->term));
    if (metadata->write_id == 0) has_unrelated_segment_ |= contradicts_earlier_entry(records.front());
    damage_.is_end_lost = false;
    add_write(records, *metadata);
    return {};
  }

  // Format 2 has no write IDs. But in one log, a term and an index name one entry.
  [[nodiscard]] bool contradicts_earlier_entry(const LogRecord& record) {
    std::string_view encoded = record.entries;
    const std::optional<LogEntryView> entry = consume_log_entry(encoded);
    if (!entry || record.first_index <= metadata_.base.index || record.first_index > metadata_.last_index)
      return false;
    const auto earlier = read_entries({record.first_index, record.first_index}, 1);
    return earlier && earlier->front().term == entry->term && earlier->front().data.get_text() != entry->data;
  }

  // A lost write may have replaced the entries that were not settled, but only for the leader of a later term
  // than theirs. `next_term` is that of the next readable write. Until an entry is settled, the log ID can
  // change.
  Result<void> record_lost_writes(consensus::Term next_term) {
    const LogIndex last_index = metadata_.last_index;
    const LogIndex settled_index = metadata_.settled_index.value_or(LogIndex{});
    truncate_extents_after(last_index);
    if (settled_index != LogIndex{} && find_extent(last_index)) {
      const auto entries = read_entries({last_index, last_index}, 1);
      SEQLINK_RETURN_IF_ERROR(entries);
      if (entries->front().term == next_term) return {};
    }
    damage_.unverified_ranges.push_back({settled_index.get_next(), last_index});
    return {};
  }

  Result<void> adopt_directory_id(const LogRecord& record) {
    const std::uint64_t id = decode_directory_id(record);
    const std::uint64_t previous_id = std::exchange(directory_id_, id);
    const bool is_upgrade = previous_id == 0 && (id & kCreatedLogBit) == 0;
    if (!std::exchange(has_read_directory_id_, true) || id == previous_id || is_upgrade) return {};
    return make_error(
        ErrorCode::already_exists,
        fmt::format("{} and {} belong to different disks, so one data directory was copied over "
                    "another; move this one away",
                    get_path(segments_.back().number).string(),
                    get_path(record.start.segment_number).string()));
  }

  // In formats 3 and 4, the writes of one process have consecutive IDs, and each names the one before it. So
  // the ID of a lost write is known too, unless it was a segment's first.
  void check_segment_continues_log(const LogRecord& record, const consensus::LogMetadata& metadata) {
    if (segments_.empty()) return;
    const std::uint64_t lost_count = record.write_number - write_number_ - 1;
    const bool follows_empty_file =
        !spare_numbers_.empty() && spare_numbers_.back() > segments_.back().number;
    const bool is_id_unknown = lost_count > 0 && (metadata_.write_id == 0 || follows_empty_file);
    if (record.write_number > write_number_ &&
        (is_id_unknown || metadata.previous_write_id == metadata_.write_id + lost_count)) {
      return;
    }
    // A crash can keep a trimmed segment whose successor was deleted.
    has_unrelated_segment_ |= record.start.segment_number == segments_.back().number + 1;
    unrelated_last_index_ = std::max(unrelated_last_index_, segments_.back().highest_index);
  }

  void add_write(const std::vector<LogRecord>& records, const consensus::LogMetadata& metadata) {
    const std::lock_guard lock(mutex_);
    write_number_ = records.front().write_number;
    metadata_ = metadata;
    durable_bytes_[records.back().start.segment_number] =
        records.back().start.offset + records.back().byte_count;
    if (segments_.empty() || segments_.back().number != records.front().start.segment_number)
      segments_.push_back({records.front().start.segment_number, {}});
    for (const LogRecord& record : records) {
      if (record.entry_count == 0) continue;
      const LogIndex last_index{record.first_index.value + record.entry_count - 1};
      segments_.back().highest_index = std::max(segments_.back().highest_index, last_index);
      add_extent({{record.first_index, last_index}, record.start, record.byte_count});
    }
  }

  void add_extent(const Extent& extent) {
    const LogIndex previous_index{extent.indexes.first.value - 1};
    if (!extents_.empty()) {
      Extent& last = extents_.back();
      if (!std::exchange(has_evicted_extent_, false) && last.indexes.last == previous_index &&
          last.start.segment_number == extent.start.segment_number &&
          last.start.offset + last.byte_count == extent.start.offset && last.byte_count < kLogRecordBytes) {
        last.indexes.last = extent.indexes.last;
        last.byte_count += extent.byte_count;
        return;
      }
    }
    truncate_extents_after(previous_index);
    extents_.push_back(extent);
  }

  void truncate_extents_after(LogIndex index) {
    while (!extents_.empty() && extents_.back().indexes.first > index) extents_.pop_back();
    if (!extents_.empty()) extents_.back().indexes.last = std::min(extents_.back().indexes.last, index);
    clip_ranges(damage_.unverified_ranges, {{}, index});
  }

  [[nodiscard]] std::optional<Extent> find_extent(LogIndex index) const {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::lower_bound(extents_, index, {},
                                                [](const Extent& extent) { return extent.indexes.last; });
    if (found == extents_.end() || found->indexes.first > index) return std::nullopt;
    return *found;
  }

  // Adds entries until `collector` is complete or `extent` ends.
  Result<void> read_extent(const Extent& extent, EntryCollector& collector) const {
    const fs::path path = get_path(extent.start.segment_number);
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    std::string contents(extent.byte_count, '\0');
    if (!file ||
        ::pread(file.get(), contents.data(), contents.size(), static_cast<off_t>(extent.start.offset)) < 0) {
      return make_read_error("read", path, errno);
    }
    const auto is_finished = [&] {
      return collector.is_complete() || collector.get_next_index() > extent.indexes.last;
    };
    std::string_view input = contents;
    for (SegmentOffset position = extent.start; !is_finished();) {
      std::optional<LogRecord> record = consume_log_record(input, position, salt_);
      if (!record) return make_checksum_error(position);
      for (LogIndex index = record->first_index; !is_finished(); index = index.get_next()) {
        const std::optional<LogEntryView> entry = consume_log_entry(record->entries);
        if (!entry) break;
        if (index == collector.get_next_index()) collector.add_entry(entry->term, entry->data);
      }
    }
    return {};
  }

  Result<void> append_write(const consensus::LogWrite& write) {
    const bool is_open = file_ && end_.segment_number > last_retired_number_;
    if (is_open && write.entries.empty() && write.metadata == metadata_) return probe_disk();
    if (!is_open || end_.offset >= segment_bytes_) SEQLINK_RETURN_IF_ERROR(start_segment());
    evict_large_folio_if_idle();
    const std::vector<LogRecord> records =
        encode_log_write(write, write_number_ + 1, end_, buffer_, directory_id_);
    const std::size_t byte_count = buffer_.size();
    if (byte_count < kSmallWriteBytes && end_.offset + byte_count > file_bytes_) {
      buffer_.append(kPaddingBytes, '\0');
      last_evicted_page_ = {};
    }
    if (Result<void> written = write_at_end(buffer_).and_then([&] { return sync_file(); }); !written) {
      discard_failed_write();
      return written;
    }
    file_bytes_ = std::max(file_bytes_, end_.offset + buffer_.size());
    end_.offset += byte_count;
    last_write_time_ = Clock::now();  // Not its start: a slow disk must not look idle.
    add_write(records, write.metadata);
    // Without the seal, damage to the last write would look like a torn write. The next write replaces it.
    std::ignore = write_at_end(encode_log_seal(end_, directory_id_));
    if (write.entries.empty()) return {};
    // After a failure, the file holds an earlier record or none, which only proves less.
    last_write_result_ = last_write_file_.write_record(
        "", encode_integer(write_number_) + encode_integer(write.metadata.last_index.value));
    return {};
  }

  // Once the pages of a failed write have left the cache, ext4 can fail every read of them until a remount.
  void discard_failed_write() const {
    const auto truncate_file = [this] {
      return ::ftruncate(file_.get(), static_cast<off_t>(end_.offset)) == 0;
    };
    if (!truncate_file() || end_.offset == 0) return;
    // The seal spares the next start a copy of the segment, but its write can fail in the same way.
    if (!write_at_end(encode_log_seal(end_, directory_id_)).and_then([&] { return sync_file(); }))
      truncate_file();
  }

  // Waits for the disk as a write does, but takes no space.
  Result<void> probe_disk() {
    evict_large_folio_if_idle();
    SEQLINK_RETURN_IF_ERROR(
        write_at_end(encode_log_seal(end_, directory_id_)).and_then([&] { return sync_file(); }));
    last_write_time_ = Clock::now();
    return {};
  }

  // An earlier large write may have left the end of the log in a folio of up to kMaxFolioBytes. The kernel
  // counts all of it as written for each small write, and some file systems do write all of it.
  void evict_large_folio_if_idle() {
    if (Clock::now() - last_write_time_ < kIdleInterval) return;
    const std::pair page(end_.segment_number, end_.offset / kPageBytes);
    if (std::exchange(last_evicted_page_, page) == page) return;
    ::posix_fadvise(file_.get(), static_cast<off_t>(end_.offset / kMaxFolioBytes * kMaxFolioBytes),
                    kMaxFolioBytes, POSIX_FADV_DONTNEED);
    has_evicted_extent_ = true;
  }

  Result<void> start_segment() {
    if (directory_id_ == 0) directory_id_ = draw_directory_id();
    salt_ = directory_id_;
    if (!file_) {
      truncate_last_segment();
      SEQLINK_RETURN_IF_ERROR(last_write_file_.open_file(directory_ / kLastWriteFileName));
    }
    end_ = {end_.segment_number + 1, 0};
    const std::optional<fs::path> spare_path = take_spare_above(0);
    // A missing file is the damage for which it was retired, or held only trimmed entries.
    if (spare_path && ::rename(spare_path->c_str(), get_path(end_.segment_number).c_str()) != 0 &&
        errno != ENOENT) {
      return make_system_error("rename " + spare_path->string());
    }
    SEQLINK_RETURN_IF_ERROR(open_file(end_.segment_number));
    // Before the first write, which under a spare's old name would look like corruption.
    return sync_directory(directory_);
  }

  // Frees the space that the previous process had prepared for its next writes. A failure only keeps it.
  void truncate_last_segment() const {
    const auto durable_bytes = copy_durable_bytes();
    if (durable_bytes.empty()) return;
    const SegmentOffset end{durable_bytes.rbegin()->first, durable_bytes.rbegin()->second};
    std::error_code error;
    resize_file(get_path(end.segment_number), end.offset + encode_log_seal(end).size(), error);
  }

  Result<void> remove_spares_above(std::size_t kept_count) {
    while (const std::optional<fs::path> path = take_spare_above(kept_count)) {
      if (::unlink(path->c_str()) != 0 && errno != ENOENT)
        return make_system_error("remove " + path->string());
    }
    return {};
  }

  // Returns the oldest spare file if there are more than `kept_count`, or if it is retired.
  std::optional<fs::path> take_spare_above(std::size_t kept_count) {
    const std::lock_guard lock(mutex_);
    if (spare_numbers_.empty()) return std::nullopt;
    const std::uint64_t number = spare_numbers_.front();
    if (spare_numbers_.size() <= kept_count && number > last_retired_number_) return std::nullopt;
    spare_numbers_.pop_front();
    durable_bytes_.erase(number);
    return get_path(number);
  }

  Result<void> open_file(std::uint64_t number) {
    file_path_ = get_path(number);
    file_ = FileDescriptor(::open(file_path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    const off_t size = file_ ? ::lseek(file_.get(), 0, SEEK_END) : -1;
    if (size < 0) return make_system_error("open " + file_path_.string());
    file_bytes_ = static_cast<std::uint64_t>(size);
    return {};
  }

  Result<void> write_at_end(std::string_view bytes) const {
    for (auto offset = static_cast<off_t>(end_.offset); !bytes.empty();) {
      const ssize_t size = TEMP_FAILURE_RETRY(::pwrite(file_.get(), bytes.data(), bytes.size(), offset));
      if (size < 0) return make_system_error("write " + file_path_.string());
      bytes.remove_prefix(static_cast<std::size_t>(size));
      offset += size;
    }
    return {};
  }

  Result<void> sync_file() const {
    if (::fdatasync(file_.get()) != 0) return make_system_error("fdatasync " + file_path_.string());
    // A copy of the running monitor has replaced the segment, so no start would find this write.
    if (struct stat status{}; ::fstat(file_.get(), &status) == 0 && status.st_nlink == 0)
      return make_error(ErrorCode::corrupt_data,
                        file_path_.string() + " was deleted or replaced while it was in use");
    return {};
  }

  const fs::path directory_;
  const std::uint64_t segment_bytes_;
  std::atomic<std::uint64_t> salt_ = 0;  // Of every record that has one.

  // Owned by the writer.
  Result<void> write_result_;
  std::uint64_t directory_id_ = 0;
  std::uint64_t last_loaded_salt_ = 0;
  bool has_unrelated_segment_ = false;
  LogIndex unrelated_last_index_;  // Of the segments that their successors do not continue.
  bool has_read_directory_id_ = false;
  LogDamage damage_;  // Without a description if there is none.
  ProgressFile last_write_file_;
  Result<void> last_write_result_;
  std::uint64_t write_number_ = 0;
  SegmentOffset end_;
  fs::path file_path_;
  FileDescriptor file_;
  std::uint64_t file_bytes_ = 0;
  std::string buffer_;
  TimePoint last_write_time_;
  std::pair<std::uint64_t, std::uint64_t> last_evicted_page_;  // A segment number and a page number.
  // A read covers a whole extent, so a new entry in the last one would have to wait for the disk.
  bool has_evicted_extent_ = false;

  mutable std::mutex mutex_;  // Guards the members below, and is never held during I/O.
  consensus::LogMetadata metadata_;
  std::deque<Extent> extents_;               // Ascending and disjoint.
  std::deque<Segment> segments_;             // Those with a durable write, ascending.
  std::deque<std::uint64_t> spare_numbers_;  // Files to reuse.
  std::uint64_t last_retired_number_ = 0;
  // By segment number: where the complete writes end. It includes the spare files, which a start reads too.
  std::map<std::uint64_t, std::uint64_t> durable_bytes_;
};

}  // namespace

Result<std::unique_ptr<LogStorage>> open_segment_log(const fs::path& directory, OpenMode mode,
                                                     std::uint64_t segment_bytes) {
  auto log = std::make_unique<SegmentLog>(directory, segment_bytes);
  SEQLINK_RETURN_IF_ERROR(mode == OpenMode::create ? log->create_directory() : log->load_segments(mode));
  return log;
}

}  // namespace seqlink::monitor
