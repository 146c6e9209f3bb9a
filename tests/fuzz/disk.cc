// Disk formats: any superblock, log, store, backup or incarnation file is read or gives an error. Checksums
// are computed here, because random bytes would never pass one. The first byte selects the format.
#include <google/protobuf/stubs/logging.h>

#include <fstream>
#include <sstream>

#include "fuzz/input_reader.h"
#include "fuzz/memory_file.h"
#include "map/map_store.h"
#include "messenger/incarnation_file.h"
#include "monitor/offline/backup.h"
#include "monitor/offline/offline.h"
#include "monitor/state/state_machine.h"
#include "monitor/storage/encoding.h"
#include "seqlink/log.h"
#include "support/monitor/memory_disk.h"
#include "support/temporary_directory.h"

namespace seqlink::monitor {
namespace {

using test::InputReader;

DiskOwner make_owner() { return {"cluster", "monitor.a"}; }

std::string read_string(InputReader& reader) {
  const auto bytes = reader.read_bytes(reader.read_index(256));
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

MemoryDiskImage make_initialized_image() {
  MemoryDisk disk;
  SEQLINK_ASSERT(initialize_disk(disk, make_owner()).has_value());
  return disk.get_durable_image();
}

void dump_disk(Disk& disk) {
  std::ostringstream output;
  std::ignore = dump_store(disk, DumpDetail::values, output);
}

void check_superblock_and_metadata(InputReader& reader) {
  MemoryDiskImage image = make_initialized_image();
  for (auto& [id, contents] : image.databases) {
    if (reader.read_bool()) contents.metadata = read_string(reader);
  }
  // A later protobuf field replaces an earlier one, so a suffix keeps the rest of the superblock valid.
  const std::string body = image.superblock.value().substr(sizeof(std::uint64_t)) + read_string(reader);
  image.superblock = encode_integer(compute_checksum(body)) + body;
  MemoryDisk disk(image);
  dump_disk(disk);
  std::ignore = trust_disk(disk, make_owner());
}

// Applies a log of arbitrary entries to a store of arbitrary records.
void check_log_and_store(InputReader& reader) {
  MemoryDiskImage image = make_initialized_image();
  auto& log_records = image.databases.begin()->second.records;
  auto& store_records = image.databases.rbegin()->second.records;
  while (!reader.is_empty()) {
    if (reader.read_bool()) {
      log_records.emplace(encode_integer(log_records.size() + 1), read_string(reader));
    } else {
      const std::string key = read_string(reader);
      store_records[key] = read_string(reader);
    }
  }
  MemoryDisk disk(image);
  dump_disk(disk);
  const auto volume = Volume::open(disk, make_owner(), OpenMode::read_write).value();
  const auto snapshot = volume->get_store()->create_snapshot();
  std::ignore = list_idle_clients(*snapshot, {1}, "", 10);
  map::MapStore map_store;
  std::ignore = map_store.load_map([&](const map::StoreVisitor& visit_record) {
    return scan_family(*snapshot, Family::map, "", [&](std::string_view key, std::string_view value) {
      visit_record(key, value);
      return true;
    });
  });
  const auto entries = volume->get_log().read_entries({{1}, {log_records.size()}}, 1 << 20);
  if (!entries) return;
  std::vector<CommittedEntry> committed;
  for (const consensus::Entry& entry : *entries) {
    committed.push_back({entry});
    if (const auto command = match_command(entry, CommandKind::map)) {
      committed.back().map_writes = map_store.apply_command(*command);
    }
  }
  std::ignore = apply_entries(*volume->get_store(), committed);
}

void check_backup(InputReader& reader) {
  std::string contents = "seqlink-backup 1\n";
  while (!reader.is_empty()) {
    const std::string block = read_string(reader);
    contents += encode_integer(block.size()) + encode_integer(compute_checksum(block)) + block;
  }
  MemoryDisk disk;
  if (!restore_backup(disk, make_owner(), test::MemoryFile(contents).get_path())) return;
  std::ostringstream output;
  SEQLINK_ASSERT(dump_store(disk, DumpDetail::summary, output).has_value(),
                 "a restored store fails its dump");
}

void check_incarnation_file(InputReader& reader) {
  static const test::TemporaryDirectory directory;
  const std::string_view prefix = reader.read_bool() ? "seqlink-incarnation 1 " : "";
  std::ofstream(directory.get_path() / "incarnation") << prefix << read_string(reader);
  const auto file = detail::IncarnationFile::open(directory.get_path());
  SEQLINK_ASSERT(file || file.error().code == ErrorCode::corrupt_data, "{}", file.error().message);
}

}  // namespace
}  // namespace seqlink::monitor

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace seqlink::monitor;
  const google::protobuf::LogSilencer silencer;
  seqlink::set_log_level(seqlink::LogLevel::off);
  InputReader reader(data, size);
  reader.choose_from(
      {check_superblock_and_metadata, check_log_and_store, check_backup, check_incarnation_file})(reader);
  return 0;
}
