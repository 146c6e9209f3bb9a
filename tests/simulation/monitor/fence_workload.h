// An administrator that blocklists one client after another, while that client keeps writing. No write of a
// client may follow its fence in the log. Some fences are removed again, and no later write of such a client
// may be refused as fenced. The writes delete a key that does not exist, so the store's history
// needs no record of them.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "client/protocol.h"
#include "simulation/monitor/cluster.h"

namespace seqlink::monitor_simulation {

class FenceWorkload {
 public:
  using Sender = std::function<void(const std::string& client_name, const Message& request)>;

  static constexpr std::string_view kClientPrefix = "admin.fence";

  // `commit_version` is that of the last committed entry.
  void submit_requests(Cluster& cluster, std::uint64_t commit_version, const Sender& send_request);
  void handle_response(Cluster& cluster, std::uint64_t commit_version, const Message& message);

 private:
  struct SentRequest {
    std::uint64_t client_number = 0;
    bool is_fence = false;
    std::uint64_t second_init_count = 0;
    bool is_removal = false;
    bool follows_removal = false;  // That was confirmed before it was sent.
  };

  [[nodiscard]] std::optional<std::uint64_t> choose_removed_client(const Cluster& cluster);

  std::vector<SentRequest> requests_;  // By request number, from 1.
  // By client number: the commit version when its fence was first confirmed.
  std::map<std::uint64_t, std::uint64_t> fence_versions_;
  // These three hold client numbers. An unanswered fence could still follow a removal.
  std::multiset<std::uint64_t> unanswered_fences_;
  std::set<std::uint64_t> sent_removals_;
  std::set<std::uint64_t> confirmed_removals_;
  std::optional<std::uint64_t> removed_number_;
  std::uint64_t client_number_ = 1;
  std::uint64_t second_init_count_ = 0;
};

}  // namespace seqlink::monitor_simulation
