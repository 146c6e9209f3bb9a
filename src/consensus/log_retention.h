// Decides how much of the log is kept for monitors that catch up. Owned by the replica's thread.
#pragma once

#include "consensus/state.h"

namespace seqlink::consensus {

class LogRetention {
 public:
  explicit LogRetention(State& state) : state_(state) {}

  // If `peer` is a member, keeps the log after `index` for copy_timeout.
  void retain_for_peer(MonitorId peer, LogIndex index);
  // See Replica::retain_log.
  void retain_for_host(std::optional<LogIndex> index, std::uint64_t extra_bytes);
  // See Replica::limit_log_bytes.
  void set_max_bytes(std::uint64_t max_bytes) { max_bytes_ = max_bytes; }

  // Trims no entry above `store_index`, and above `follower_index` only at the size limit.
  void trim_log(LogIndex store_index, LogIndex follower_index);

 private:
  struct Request {
    LogIndex index;
    TimePoint expiry_time;
  };

  State& state_;
  std::map<MonitorId, Request> requests_;
  std::optional<LogIndex> host_index_;
  std::uint64_t extra_bytes_ = 0;
  std::uint64_t max_bytes_ = UINT64_MAX;
};

}  // namespace seqlink::consensus
