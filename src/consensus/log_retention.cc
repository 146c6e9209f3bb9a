#include "consensus/log_retention.h"

#include <algorithm>

namespace seqlink::consensus {

void LogRetention::retain_for_peer(MonitorId peer, LogIndex index) {
  if (state_.get_membership().members.contains(peer)) {
    requests_[peer] = {index, state_.now + state_.config.copy_timeout};
  }
}

void LogRetention::retain_for_host(std::optional<LogIndex> index, std::uint64_t extra_bytes) {
  host_index_ = index;
  extra_bytes_ = extra_bytes;
}

void LogRetention::trim_log(LogIndex store_index, LogIndex follower_index) {
  Log& log = state_.log;
  const Config& config = state_.config;
  const std::uint64_t log_bytes = log.get_bytes_after({});
  const std::uint64_t step_bytes = std::min(config.get_trim_step_bytes(), max_bytes_ / 5);
  const std::uint64_t retained_bytes = std::min(config.retained_log_bytes, max_bytes_ - step_bytes);
  if (log_bytes <= retained_bytes + step_bytes) return;
  LogIndex needed_index = std::min(follower_index, host_index_.value_or(follower_index));
  for (const auto& [peer, request] : requests_) {
    if (state_.now < request.expiry_time) needed_index = std::min(needed_index, request.index);
  }
  const LogIndex forced_index = log.find_index_retaining(
      std::min(config.max_retained_log_bytes + extra_bytes_, max_bytes_ - step_bytes));
  const LogIndex index =
      std::min({log.find_index_retaining(retained_bytes), std::max(needed_index, forced_index), store_index,
                log.get_durable_index()});
  if (log_bytes - log.get_bytes_after(index) > step_bytes) log.trim_through(index);
}

}  // namespace seqlink::consensus
