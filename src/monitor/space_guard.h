// Keeps the monitors from filling their disks. Sans-I/O. Owned by the node's thread.
//
// Each monitor measures its free space, and announces what remains above a floor. The floor is what it needs
// to get space back: for the log entries of deletions, and to rewrite the store's files. As the rest shrinks:
// 1. The monitor warns once a copy of its store, which a sync needs, would not fit.
// 2. It gives up what is optional: the retained log and the store's garbage.
// 3. It is full, and the leader refuses writes that enlarge the store. One margin remains for the others.
// 4. At the floor, the leader refuses every write that carries a value. Small ones, such as those of locks,
//    continue if the other voters are a majority: another program may have filled this one disk.
//
// Invariant: the leader appends no value unless it fits on each following member above its floor, together
// with all entries after that member's measurement. So neither the write rate nor the age of a measurement
// can fill a disk.
//
// Only the leader decides, before it appends an entry, so the stores stay deterministic. A member that is
// silent, or cannot apply entries, does not count: the failure of a minority must not stop the writes.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "consensus/replica.h"
#include "monitor/environment.h"
#include "monitor/monitor.pb.h"
#include "monitor/storage/volume.h"
#include "seqlink/monitor_client.h"

namespace seqlink::monitor {

struct SpaceConfig {
  std::uint64_t max_store_bytes = UINT64_MAX;  // Of its keys and values.
  // Two segments: one for the entries that are never refused, and one for the copy that a start can need.
  std::uint64_t log_floor_bytes = std::uint64_t{32} << 20;
  // A value takes space in the log, in the store, and in a rewrite of the store.
  std::uint64_t copy_count = 3;
  std::uint64_t max_write_bytes = kMaxValueBytes;

  [[nodiscard]] std::uint64_t get_margin_bytes() const { return copy_count * max_write_bytes; }
};

class SpaceGuard {
 public:
  // The node's state at the start of a measurement.
  struct Usage {
    consensus::Position applied;
    std::uint64_t store_bytes = 0;
    std::uint64_t unflushed_bytes = 0;  // Of the applied entries that the store's files may lack.
    std::uint64_t min_flush_bytes = 0;  // During a shortage, so many of them start a flush.
    std::uint64_t log_bytes = 0;
    std::uint64_t min_log_bytes = 0;  // What a shortage must leave of the log.
  };

  SpaceGuard(const SpaceConfig& config, std::string own_name, Volume& volume, Environment& environment)
      : config_(config), own_name_(std::move(own_name)), volume_(volume), environment_(environment) {}

  // Measures on Lane::apply, and then calls `done`.
  void start_measurement(const Usage& usage, std::function<void()> done);
  // All fields are 0 until the first measurement has ended.
  [[nodiscard]] const proto::DiskSpace& get_own_space() const { return own_space_; }
  [[nodiscard]] bool is_measured() const { return is_measured_; }
  // Step 2. The store and the spare files of the log are already told.
  [[nodiscard]] bool is_space_short() const { return is_space_short_; }
  [[nodiscard]] std::uint64_t get_max_log_bytes() const { return max_log_bytes_; }
  // Empty before step 1, and while the store is below 4/5 of max_store_bytes.
  [[nodiscard]] const std::string& get_warning() const { return warning_; }
  // Whether this monitor makes the leader refuse growth.
  [[nodiscard]] bool is_full() const { return is_full_; }

  // The members that count, by name, except for this one.
  void set_peer_spaces(std::map<std::string, proto::DiskSpace> spaces) { peer_spaces_ = std::move(spaces); }
  // Empty, or why a store of `store_bytes` may not grow.
  [[nodiscard]] std::string describe_growth_refusal(std::uint64_t store_bytes) const;
  // Whether the leader may append a write of `write_bytes`, beside `pending_bytes` that its log may still
  // lack. Errors: would_block (it may fit after the next measurement), resource_exhausted.
  [[nodiscard]] Result<void> check_write(const consensus::Replica& replica, std::uint64_t write_bytes,
                                         bool is_large, std::uint64_t pending_bytes) const;

 private:
  struct Measurement {
    std::uint64_t available_bytes = 0;
    std::uint64_t rewrite_bytes = 0;
  };

  void finish_measurement(const Usage& usage, const Measurement& measurement);
  [[nodiscard]] std::string describe_shortage(const Usage& usage) const;
  [[nodiscard]] std::string describe_fullness(const std::string& name, const proto::DiskSpace& space,
                                              std::uint64_t store_bytes) const;

  const SpaceConfig config_;
  const std::string own_name_;
  Volume& volume_;
  Environment& environment_;

  bool is_measured_ = false;
  proto::DiskSpace own_space_;
  bool is_space_short_ = false;
  bool is_full_ = false;
  std::uint64_t max_log_bytes_ = UINT64_MAX;
  std::string warning_;
  std::map<std::string, proto::DiskSpace> peer_spaces_;
};

}  // namespace seqlink::monitor
