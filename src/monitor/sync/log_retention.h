// Decides how much of the log this monitor keeps for peers that are catching up. Owned by the node's thread.
//
// Every monitor retains, not only the leader, and a peer's silence does not end the retention at once.
// Otherwise an election or a pause during a sync would trim the log that must follow the copied store.
// The monitors that hear such a peer name it to the others, since one that cannot hear it may be the next
// leader.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "consensus/types.h"
#include "monitor/monitor.pb.h"

namespace seqlink::monitor {

class LogRetention {
 public:
  // Call at the start. Any of these peers may be in a sync for which the previous process retained the log.
  void expect_announcements(const std::set<std::string>& peer_names, TimePoint expiry_time) {
    for (const std::string& peer_name : peer_names) requests_[peer_name] = {{}, expiry_time};
  }

  void handle_announcement(const std::string& own_name, const std::string& peer_name,
                           const proto::Announcement& announcement, TimePoint expiry_time) {
    for (const proto::Announcement::Peer& peer : announcement.catching_up_peers()) {
      if (peer.name() != own_name) requests_[peer.name()] = {{peer.applied_index()}, expiry_time};
    }
    if (announcement.is_catching_up()) {
      requests_[peer_name] = {{announcement.state().applied_index()}, expiry_time};
    } else {
      requests_.erase(peer_name);
    }
  }

  // The lowest index after which a peer needs the log.
  [[nodiscard]] std::optional<consensus::LogIndex> get_needed_index(TimePoint now) const {
    std::optional<consensus::LogIndex> index;
    for (const auto& [peer_name, request] : requests_) {
      if (now < request.expiry_time) index = std::min(index.value_or(request.index), request.index);
    }
    return index;
  }

 private:
  struct Request {
    consensus::LogIndex index;
    TimePoint expiry_time;
  };

  std::map<std::string, Request> requests_;
};

}  // namespace seqlink::monitor
