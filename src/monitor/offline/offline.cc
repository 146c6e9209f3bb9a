#include "monitor/offline/offline.h"

#include <fmt/format.h>

#include "common/file.h"
#include "common/result.h"
#include "monitor/offline/salvage_scan.h"
#include "monitor/state/state_machine.h"
#include "monitor/storage/encoding.h"
#include "monitor/storage/history_start.h"

namespace seqlink::monitor {
namespace {

void append_hex(std::string& line, std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  if (bytes.empty()) line += '-';
  for (const char byte : bytes) {
    line += kDigits[static_cast<unsigned char>(byte) >> 4];
    line += kDigits[byte & 15];
  }
}

std::string_view get_family_name(Family family) {
  switch (family) {
    case Family::access:
      return "access";
    case Family::event:
      return "event";
    case Family::feature:
      return "feature";
    case Family::history:
      return "history";
    case Family::key_value:
      return "kv";
    case Family::large_value:
      return "large";
    case Family::lease:
      return "lease";
    case Family::map:
      return "map";
    case Family::membership:
      return "membership";
    case Family::quota:
      return "quota";
    case Family::retry:
      return "retry";
  }
  return "unknown";
}

std::string format_entry(std::string_view key, std::string_view stored, const VersionRanges& ranges,
                         DumpDetail detail) {
  const auto family = static_cast<Family>(key.front());
  const VersionedValue entry =
      family == Family::key_value ? decode_versioned_value(stored, ranges) : VersionedValue{0, stored};
  std::string line = fmt::format("entry {} ", get_family_name(family));
  append_hex(line, key.substr(1));
  line += fmt::format(" {} ", entry.version);
  if (detail == DumpDetail::values) {
    append_hex(line, entry.value);
  } else {
    line += fmt::format("{}:{:016x}", entry.value.size(), compute_checksum(entry.value));
  }
  return line + '\n';
}

}  // namespace

Result<void> initialize_disk(Disk& disk, const DiskOwner& owner, const consensus::Membership& membership) {
  return create_first_volume(disk, owner, [&](const auto&) {
    return consensus::LogMetadata{.is_initialized = true,
                                  .initial_membership = membership,
                                  .first_candidate = consensus::get_monitor_id(owner.monitor_name)};
  });
}

Result<LogSuffix> dump_store(Disk& disk, DumpDetail detail, std::ostream& output) {
  Result<CompleteVolume> source = open_complete_volume(disk, std::nullopt, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(source);
  Result<LogSuffix> suffix = replay_log(*source, ReplayLimit::committed);
  // If the replay meets damage, the store's last flush is still worth printing.
  if (!suffix && suffix.error().code != ErrorCode::corrupt_data) return suffix;
  const StoreState& state = source->state;
  output << fmt::format(
      "seqlink-dump 1\ncluster_id {}\napplied_index {}\napplied_term {}\nversion {}\nkey_count {}\ndigest "
      "{}\n",
      source->volume->get_superblock().cluster_id(), state.applied.index.value, state.applied.term.value,
      state.get_version(), state.digest.key_count, to_string(state.digest));
  Digest digest;
  const Result<void> scanned =
      scan_readable_records(*source->snapshot, [&](std::string_view key, std::string_view value) {
        digest.add_record(key, value);
        if (detail != DumpDetail::summary && !key.empty())
          output << format_entry(key, value, state.version_ranges, detail);
      });
  if (!scanned) {
    return make_error(scanned.error().code, fmt::format("read {} of {} records: {}", digest.key_count,
                                                        state.digest.key_count, scanned.error().message));
  }
  SEQLINK_RETURN_IF_ERROR(suffix);
  SEQLINK_RETURN_IF_ERROR(verify_digest(digest, state.digest));
  // The scan has not read the overwritten records.
  SEQLINK_RETURN_IF_ERROR(source->volume->get_store()->verify_files([] { return Result<void>{}; }));
  if (const std::string& damage = source->volume->get_initial_damage(); !damage.empty())
    return make_error(ErrorCode::corrupt_data, damage);
  if (!(output << "end\n").flush()) return make_system_error("write the dump");
  return suffix;
}

Result<std::string> describe_trust_risk(Disk& disk, const DiskOwner& owner) {
  const Result<CompleteVolume> source =
      Volume::open(disk, owner, OpenMode::read_only).and_then(read_complete_volume);
  SEQLINK_RETURN_IF_ERROR(source);
  const std::string divergence = source->volume->get_superblock().divergence();
  if (divergence.empty()) {
    return make_error(ErrorCode::not_found,
                      "this disk has met no conflicting history. To recover from the loss of other monitors, "
                      "start this one "
                      "and run the `seqlink monitor recover` command that `seqlink status` prints");
  }
  return fmt::format(
      "{} has stopped: {}\n"
      "A trusted disk catches up with the other monitors, or becomes the source of a new history. If its "
      "store is the "
      "wrong one, clients can read wrong values.\n",
      owner.monitor_name, divergence);
}

Result<void> trust_disk(Disk& disk, const DiskOwner& owner) {
  Result<CompleteVolume> source =
      Volume::open(disk, owner, OpenMode::read_write, {.may_leave_store_behind = false})
          .and_then(read_complete_volume);
  SEQLINK_RETURN_IF_ERROR(source);
  const HistorySeed seed = draw_history_seed();
  SEQLINK_RETURN_IF_ERROR(accept_lost_writes(*source->volume, seed.time, seed.random));
  return source->volume->mark_diverged("");
}

}  // namespace seqlink::monitor
