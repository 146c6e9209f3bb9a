#include "simulation/monitor/disk_damage.h"

#include "monitor/storage/encoding.h"
#include "monitor/storage/store.h"

namespace seqlink::monitor_simulation {
namespace {

using consensus::LogIndex;
using monitor::DatabaseId;
using monitor::MemoryDiskImage;

enum class Fault { log_entry, store_record, log_end, whole_log, whole_store, superblock, both_superblocks };

monitor::proto::Superblock decode_superblock(const MemoryDiskImage& image) {
  return monitor::parse_proto<monitor::proto::Superblock>(
             image.superblock.value().substr(sizeof(std::uint64_t)))
      .value();
}

DiskCondition assess_image(const MemoryDiskImage& image, DatabaseId log_id, DatabaseId store_id) {
  const MemoryDiskImage::Contents& log = image.databases.at(log_id);
  const MemoryDiskImage::Contents& store = image.databases.at(store_id);
  const consensus::LogMetadata metadata = monitor::decode_log_metadata(log.metadata).value();
  DiskCondition condition{.log_start_index = metadata.base.index,
                          .settled_index = metadata.settled_index.value_or(LogIndex{})};
  if (!store.is_unopenable && store.damaged_keys.empty())
    condition.store_index = monitor::decode_applied_position(store.metadata).index;
  if (!store.damaged_keys.empty()) condition.damaged_value = store.records.at(*store.damaged_keys.begin());
  if (!log.damaged_keys.empty()) {
    condition.has_log_damage = true;
    std::string_view key = *log.damaged_keys.rbegin();
    // The next entry can be needed for its term.
    condition.log_start_index = LogIndex{monitor::consume_integer<std::uint64_t>(key).value() + 1};
    condition.may_abstain = condition.log_start_index > condition.settled_index;
  }
  condition.may_abstain |= log.is_unopenable || log.is_end_lost || !image.superblock_copy;
  condition.may_keep_archive = (log.is_unopenable && !condition.store_index) || !image.superblock_copy;
  if (condition.may_abstain) condition.log_start_index.reset();
  return condition;
}

}  // namespace

DiskCondition damage_disk(monitor::MemoryDisk& disk, Scheduler& random, bool is_damaged,
                          const std::optional<MemoryDiskImage>& earlier_image) {
  MemoryDiskImage image = disk.get_durable_image();
  const DatabaseId log_id{decode_superblock(image).log_database()};
  const DatabaseId store_id{decode_superblock(image).store_database()};
  const DatabaseId checkpoint_id{decode_superblock(image).checkpoint().database()};
  MemoryDiskImage::Contents& log = image.databases.at(log_id);
  MemoryDiskImage::Contents& store = image.databases.at(store_id);
  const auto damage_record = [&](DatabaseId id, const std::string& key) {
    image.databases.at(id).damaged_keys.insert(key);
    disk.damage_record(id, key);
  };
  for (int count = is_damaged ? random.draw_choice({1, 1, 1, 2, 3}) : 0; count > 0; --count) {
    const Fault fault =
        earlier_image && random.draw_chance(550)
            ? random.draw_choice({Fault::log_end, Fault::whole_log, Fault::whole_store, Fault::whole_store,
                                  Fault::superblock, Fault::both_superblocks})
            : random.draw_choice({Fault::log_entry, Fault::log_entry, Fault::store_record});
    const consensus::LogMetadata metadata = monitor::decode_log_metadata(log.metadata).value();
    const std::uint64_t entry_count = metadata.last_index.value - metadata.base.index.value;
    if (fault == Fault::log_entry && entry_count > 0) {
      damage_record(log_id,
                    monitor::encode_integer(metadata.last_index.value - random.draw_below(entry_count)));
    } else if (fault == Fault::store_record && !store.records.empty() && store.damaged_keys.empty()) {
      damage_record(store_id,
                    std::next(store.records.begin(), random.draw_below(store.records.size()))->first);
    } else if (fault == Fault::log_end && earlier_image->databases.contains(log_id)) {
      log = earlier_image->databases.at(log_id);
      log.is_end_lost = true;
    }
    log.is_unopenable |= fault == Fault::whole_log;
    store.is_unopenable |= fault == Fault::whole_store;
    if (fault == Fault::superblock || fault == Fault::both_superblocks) image.superblock = "damaged";
    if (fault == Fault::both_superblocks) image.superblock_copy.reset();
  }
  const bool has_checkpoint_damage = checkpoint_id != DatabaseId{} && random.draw_chance(200);
  if (has_checkpoint_damage)
    damage_record(checkpoint_id, image.databases.at(checkpoint_id).records.rbegin()->first);
  if (earlier_image) disk = monitor::MemoryDisk(image);
  DiskCondition condition = assess_image(image, log_id, store_id);
  condition.has_checkpoint_damage = has_checkpoint_damage;
  return condition;
}

std::vector<consensus::Position> list_log_positions(const MemoryDiskImage::Contents& log) {
  const consensus::LogMetadata metadata = monitor::decode_log_metadata(log.metadata).value();
  std::vector<consensus::Position> positions;
  for (LogIndex index = metadata.base.index.get_next(); index <= metadata.last_index;
       index = index.get_next()) {
    const std::string key = monitor::encode_integer(index.value);
    if (!log.records.contains(key) || log.damaged_keys.contains(key)) continue;
    std::string_view entry = log.records.at(key);
    positions.push_back({{monitor::consume_integer<std::uint64_t>(entry).value()}, index});
  }
  return positions;
}

bool has_readable_copy(const MemoryDiskImage& image, std::string_view value, Databases databases,
                       const std::function<bool(consensus::Position)>& is_entry_counted) {
  return std::ranges::any_of(image.databases, [&](const auto& item) {
    const MemoryDiskImage::Contents& contents = item.second;
    if (contents.is_unopenable || (databases == Databases::stores && contents.is_log)) return false;
    return std::ranges::any_of(contents.records, [&](const auto& record) {
      if (record.second.find(value) == std::string::npos || contents.damaged_keys.contains(record.first))
        return false;
      std::string_view key = record.first;
      std::string_view entry = record.second;
      return !contents.is_log || is_entry_counted({{monitor::consume_integer<std::uint64_t>(entry).value()},
                                                   {monitor::consume_integer<std::uint64_t>(key).value()}});
    });
  });
}

}  // namespace seqlink::monitor_simulation
