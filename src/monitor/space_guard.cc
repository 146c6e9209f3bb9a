#include "monitor/space_guard.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/result.h"

namespace seqlink::monitor {
namespace {

std::uint64_t subtract_saturating(std::uint64_t value, std::uint64_t subtrahend) {
  return value - std::min(value, subtrahend);
}

std::string describe_full_disk(const std::string& name, const proto::DiskSpace& space) {
  return fmt::format("the disk of {} is nearly full, with {} MiB free; delete keys, or enlarge that disk",
                     name, space.available_bytes() >> 20);
}

}  // namespace

void SpaceGuard::start_measurement(const Usage& usage, std::function<void()> done) {
  const auto scarce_bytes =
      is_space_short_
          ? std::optional(subtract_saturating(own_space_.available_bytes(), config_.log_floor_bytes / 2))
          : std::nullopt;
  environment_.run_task(
      Lane::apply,
      [&volume = volume_, scarce_bytes]() -> Result<Measurement> {
        const std::shared_ptr<Database> store = volume.get_store();
        store->set_space_shortage(scarce_bytes);
        if (scarce_bytes) SEQLINK_RETURN_IF_ERROR(volume.get_log().remove_spare_files());
        return volume.get_available_bytes().map(
            [&](std::uint64_t byte_count) { return Measurement{byte_count, store->get_rewrite_bytes()}; });
      },
      [this, usage, done = std::move(done)](const Result<Measurement>& measurement) {
        done();
        if (measurement) return finish_measurement(usage, *measurement);
        // An outdated measurement would delay the writes forever.
        is_measured_ = is_full_ = false;
        environment_.write_log(LogLevel::warning,
                               "cannot measure the free space: " + measurement.error().message);
      });
}

void SpaceGuard::finish_measurement(const Usage& usage, const Measurement& measurement) {
  // Each copy but the log's may still have to be written.
  const auto compute_floor = [&](std::uint64_t unflushed_bytes) {
    return config_.log_floor_bytes + measurement.rewrite_bytes +
           subtract_saturating(config_.copy_count, 1) * unflushed_bytes;
  };
  const std::uint64_t floor_bytes = compute_floor(usage.unflushed_bytes);
  // The limit only keeps the sums below from overflowing.
  const std::uint64_t available_bytes = std::min(measurement.available_bytes, UINT64_MAX / 4);
  const std::uint64_t optional_log_bytes = subtract_saturating(usage.log_bytes, usage.min_log_bytes);
  const std::uint64_t ample_bytes = floor_bytes + 2 * config_.get_margin_bytes();
  is_space_short_ = available_bytes < ample_bytes;
  max_log_bytes_ =
      std::max(usage.min_log_bytes, subtract_saturating(usage.log_bytes + available_bytes, ample_bytes));
  own_space_.set_applied_term(usage.applied.term.value);
  own_space_.set_applied_index(usage.applied.index.value);
  own_space_.set_available_bytes(available_bytes);
  own_space_.set_spare_bytes(subtract_saturating(available_bytes, floor_bytes));
  // A flush is about to show what its bytes really take. Until then they delay writes, and refuse none.
  own_space_.set_attainable_bytes(
      subtract_saturating(available_bytes + optional_log_bytes,
                          compute_floor(std::min(usage.unflushed_bytes, usage.min_flush_bytes))));
  own_space_.set_max_store_bytes(config_.max_store_bytes);
  is_measured_ = true;

  const bool was_full =
      std::exchange(is_full_, !describe_fullness(own_name_, own_space_, usage.store_bytes).empty());
  const bool had_warning = !std::exchange(warning_, describe_shortage(usage)).empty();
  if (was_full == is_full_ && had_warning != warning_.empty()) return;
  environment_.write_log(warning_.empty() ? LogLevel::info : LogLevel::warning,
                         "disk space: " + (warning_.empty() ? "the shortage has ended" : warning_));
}

std::string SpaceGuard::describe_shortage(const Usage& usage) const {
  if (is_full_)
    return "the store may not grow: " + describe_fullness(own_name_, own_space_, usage.store_bytes);
  if (own_space_.attainable_bytes() < 2 * config_.get_margin_bytes() + usage.store_bytes) {
    return fmt::format("its disk has only {} MiB free, beside a store of {} MiB",
                       own_space_.available_bytes() >> 20, usage.store_bytes >> 20);
  }
  if (usage.store_bytes < config_.max_store_bytes / 5 * 4) return "";
  return fmt::format("its store has {} MiB, and max_store_mib is {}", usage.store_bytes >> 20,
                     config_.max_store_bytes >> 20);
}

std::string SpaceGuard::describe_fullness(const std::string& name, const proto::DiskSpace& space,
                                          std::uint64_t store_bytes) const {
  if (space.attainable_bytes() < config_.get_margin_bytes()) return describe_full_disk(name, space);
  if (store_bytes < space.max_store_bytes()) return "";
  return fmt::format("the store has reached max_store_mib = {} of {}; delete keys, or raise that setting",
                     space.max_store_bytes() >> 20, name);
}

std::string SpaceGuard::describe_growth_refusal(std::uint64_t store_bytes) const {
  for (const auto& [name, space] : peer_spaces_) {
    if (std::string reason = describe_fullness(name, space, store_bytes); !reason.empty()) return reason;
  }
  return is_measured_ ? describe_fullness(own_name_, own_space_, store_bytes) : "";
}

Result<void> SpaceGuard::check_write(const consensus::Replica& replica, std::uint64_t write_bytes,
                                     bool is_large, std::uint64_t pending_bytes) const {
  // The bytes beyond the largest value are those of conditions, which only the log stores.
  const std::uint64_t cost = config_.copy_count * std::min(write_bytes, config_.max_write_bytes);
  std::string refusal;
  const auto check_member = [&](const std::string& name, const proto::DiskSpace& space) -> Result<void> {
    if (cost > space.attainable_bytes()) {
      refusal = describe_full_disk(name, space);
      return {};
    }
    const std::optional<std::uint64_t> later_bytes =
        replica.get_log_bytes_after({{space.applied_term()}, {space.applied_index()}});
    const std::uint64_t unmeasured_bytes = later_bytes ? *later_bytes : replica.get_status().log_bytes;
    if (cost + config_.copy_count * (unmeasured_bytes + pending_bytes) <= space.spare_bytes()) return {};
    return make_error(ErrorCode::would_block, fmt::format("the disk of {} is short of space", name));
  };
  for (const auto& [name, space] : peer_spaces_) SEQLINK_RETURN_IF_ERROR(check_member(name, space));
  if (is_measured_) SEQLINK_RETURN_IF_ERROR(check_member(own_name_, own_space_));
  if (refusal.empty()) return {};
  const consensus::Membership& membership = replica.get_membership();
  const auto has_space = [&](consensus::MonitorId id) {
    const std::string& name = membership.members.at(id).name;
    if (name == own_name_) return cost <= own_space_.attainable_bytes();
    return peer_spaces_.contains(name) && cost <= peer_spaces_.at(name).attainable_bytes();
  };
  if (!is_large && membership.has_majority(has_space)) return {};
  return make_error(ErrorCode::resource_exhausted, refusal);
}

}  // namespace seqlink::monitor
