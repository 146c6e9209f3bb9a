// What the daemons and the client of the object store share: their messages and the placement table.
#pragma once

#include <seqlink/cluster_map.h>
#include <seqlink/messenger.h>

#include <bit>
#include <compare>
#include <filesystem>
#include <iostream>
#include <numeric>
#include <sstream>

namespace object_store {

using namespace std::chrono_literals;

// Work for a message waits only for higher channels, so no load can deadlock the store.
inline constexpr seqlink::Channel kClientRequest = 0;
inline constexpr seqlink::Channel kReplication = 1;
inline constexpr seqlink::Channel kReplicaReply = 2;
inline constexpr seqlink::Channel kClientReply = 3;

inline constexpr auto kCallTimeout = 5s;
inline constexpr auto kRetryDelay = 100ms;
inline constexpr std::size_t kMaxNameBytes = 200;
inline constexpr int kMaxDaemonCount = 64;

enum class Kind : std::uint64_t { write, read, get_version };

// Writes are ordered by their holder's fencing token, which even a restore of the monitors does not lower. So
// a write that an earlier holder has left on a minority of the daemons cannot replace a later one.
struct Version {
  std::uint64_t fencing_token = 0;
  std::uint64_t number = 0;  // 0: the object does not exist.

  auto operator<=>(const Version&) const = default;
};

struct Header {
  Kind kind = Kind::read;
  Version version{};
  std::uint64_t holder_mask = 0;
};

struct Object {
  Version version{};
  seqlink::Payload data;
  std::uint64_t holder_mask = 0;  // In the reply to a write: bit i says that daemon i has stored it.
};

inline void exit_unless(bool condition, const std::string& error) {
  if (condition) return;
  std::cerr << "error: " + error + '\n';
  std::_Exit(1);
}

template <typename T>
T get_value_or_exit(seqlink::Result<T> result) {
  exit_unless(result.has_value(), result ? "" : result.error().message);
  return std::move(*result);
}

// The object's name is metadata, so that a primary forwards the payload without copying it.
inline seqlink::Message make_message(seqlink::Channel channel, Kind kind, const std::string& name,
                                     const Object& object = {}, seqlink::MapEpoch placement_epoch = {}) {
  return {.payload = object.data,
          .header = seqlink::MessageHeader::copy_from(Header{kind, object.version, object.holder_mask}),
          .channel = channel,
          .metadata = seqlink::Payload::copy_from(name),
          .min_map_epoch = placement_epoch};
}

// Returns nothing if the call failed.
inline std::optional<Object> parse_reply(const seqlink::CallResult& reply) {
  Header header;
  if (!reply || !reply->message.header.copy_to(header)) return std::nullopt;
  return Object{header.version, reply->message.payload, header.holder_mask};
}

inline bool is_majority(std::uint64_t daemon_mask, std::size_t daemon_count) {
  return 2 * static_cast<std::size_t>(std::popcount(daemon_mask)) > daemon_count;
}

// The map value kPlacementKey: one line for each group of objects, with the name of that group's primary.
struct Placement {
  seqlink::MapEpoch epoch;  // In which the value was written. Each request has it as its min_map_epoch.
  std::vector<std::string> primaries;

  // An object's group follows from its volume, which is its name up to the first '-'. Empty without a table.
  [[nodiscard]] std::string get_primary(const std::string& object_name) const {
    const std::string volume = object_name.substr(0, object_name.find('-'));
    const std::size_t hash =
        std::accumulate(volume.begin(), volume.end(), std::size_t{0},
                        [](std::size_t sum, unsigned char letter) { return 31 * sum + letter; });
    return primaries.empty() ? "" : primaries[hash % primaries.size()];
  }
};
inline constexpr const char* kPlacementKey = "placement";
// The map value with the prefix of the lock's keys, which the store's first client chooses.
inline constexpr const char* kLockPrefixKey = "placement.lock_prefix";

// Returns whether `changes` has a new table.
inline bool update_placement(Placement& placement, const seqlink::DaemonList& changes) {
  for (const seqlink::MapValue& value : changes.values) {
    if (value.key != kPlacementKey) continue;
    placement = {.epoch = value.epoch};
    std::istringstream lines(value.value.value_or(""));
    for (std::string name; std::getline(lines, name);) placement.primaries.push_back(name);
    return true;
  }
  return false;
}

// Never returns.
void run_daemon(const std::filesystem::path& config_path, const std::vector<std::string>& daemon_names);
// Returns when the standard input has ended, and every daemon holds every acknowledged write.
void run_client(const std::filesystem::path& config_path, const std::vector<std::string>& daemon_names);

}  // namespace object_store
