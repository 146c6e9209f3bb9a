// What the cluster map does to the sessions: epochs that reach each process late, fences and revocations. It
// does nothing, and draws no random number, unless Options::has_fencing is set.
#pragma once

#include "simulation/session/checker.h"

namespace seqlink::session::simulation {

class Link;
class Process;
struct World;

class FencingModel {
 public:
  explicit FencingModel(World& world) : world_(world) {}

  // Reschedules itself until the faults end.
  void inject_fault();
  [[nodiscard]] MapEpoch draw_min_map_epoch();
  // Follows from the header, so that the receiver can check it. Clients send one too, which must not count.
  [[nodiscard]] MessageOrigin make_origin(const Message& message) const;
  // See PeerHost::fetch_map_epoch.
  void fetch_map_epoch(Link& link);
  [[nodiscard]] bool is_blocklisted(const Process& daemon, std::string_view peer_name) const;
  // Call for each message event.
  void check_dispatch(const Link& link, const Event& event) const;

 private:
  void fence_client(Process& client);
  void check_origin(const Link& link, const Message& message) const;

  World& world_;
  MapEpoch committed_epoch_{1};
  std::set<const Process*> fetching_processes_;
  std::set<std::pair<const Process*, ClientId>> blocklists_;
};

}  // namespace seqlink::session::simulation
