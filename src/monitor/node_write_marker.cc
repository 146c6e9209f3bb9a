// How the node finds that its disk is an earlier copy, and keeps the write marker that shows it.
#include <fmt/core.h>

#include "common/result.h"
#include "monitor/node.h"

namespace seqlink::monitor {

std::string Node::describe_stale_disk(const consensus::LogMetadata& metadata,
                                      const consensus::AppliedState& store) const {
  if (!metadata.is_initialized) return "";
  const consensus::Membership& membership = replica_->get_membership();
  if (membership.count_voters() == 1 && membership.has_voter(config_.consensus.id)) {
    // The only voter applies no entry before its own log holds it.
    const auto [applied_term, applied_index] = store.unflushed_position;
    if (applied_index > std::max(store.position.index, metadata.last_index) &&
        get_history_id(applied_term) >= get_history_id(metadata.term)) {
      return fmt::format(
          "the log is an earlier copy: it ends at index {}, but LAST_BATCH shows that index {} was applied",
          metadata.last_index.value, applied_index.value);
    }
    // It has promised no vote to another monitor, so it lacks nothing if the store holds the log's lost end.
    const bool has_lost_log_end =
        store.position.index > metadata.last_index || !volume_->get_initial_damage().empty();
    const bool is_end_known = write_marker_.last_index != consensus::LogIndex{};  // Format 1 has no index.
    if (has_lost_log_end && is_end_known && store.position.index == write_marker_.last_index) return "";
  }
  if (!lacks_write(metadata, write_marker_.write_id)) return "";
  return fmt::format(
      "the log is an earlier copy: it ends at index {}, but the write marker shows a later write",
      metadata.last_index.value);
}

Result<void> Node::create_replica(const consensus::AppliedState& store) {
  write_marker_ = environment_.load_write_marker();
  Result<consensus::LogMetadata> metadata = volume_->read_log_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  if (get_last_write_id(*metadata) == 0) metadata->previous_write_id = write_marker_.write_id;
  const auto load_replica = [&] {
    return consensus::Replica::create(
               config_.consensus, *metadata, store, write_marker_.is_proof ? write_marker_.write_id : 0,
               volume_->get_log(), [this] { return environment_.draw_random(); }, environment_.get_time())
        .map([this](std::unique_ptr<consensus::Replica> replica) { replica_ = std::move(replica); });
  };
  // Only a replica knows the member list in the log.
  SEQLINK_RETURN_IF_ERROR(load_replica());
  const std::string reason = describe_stale_disk(*metadata, store);
  if (reason.empty() && !lacks_write(*metadata, write_marker_.write_id)) return {};
  if (!reason.empty()) {
    environment_.write_log(LogLevel::warning,
                           "this disk counts toward no quorum until it has caught up; " + reason);
    SEQLINK_RETURN_IF_ERROR(disk_repair_.record_loss(reason));
    metadata->is_abstaining = true;
    metadata->first_candidate.reset();
  }
  continue_above_marker(*metadata, write_marker_);
  return volume_->get_log().write_log({.metadata = *metadata}).and_then(load_replica);
}

Result<void> Node::store_write_marker(std::optional<std::uint64_t> proven_write_id) {
  if (proven_write_id)
    write_marker_.is_proof = *proven_write_id != 0 && *proven_write_id == write_marker_.write_id;
  if (std::exchange(stored_write_marker_, write_marker_) == write_marker_) return {};
  return environment_.store_write_marker(write_marker_);
}

}  // namespace seqlink::monitor
