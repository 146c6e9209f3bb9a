// A witness's side of the leader's crash queries: it probes each daemon once, and reports the outcome.
// Sans-I/O, and owned by the agent's thread.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/address_probe.h"
#include "seqlink/status.h"

namespace seqlink::cluster {

class CrashChecker {
 public:
  // Returns the probes to run. `host` is this daemon's.
  [[nodiscard]] std::vector<AddressProbe> schedule_probes(const map::proto::CrashQueries& queries,
                                                          const map::DaemonMap& daemon_map,
                                                          std::string_view host,
                                                          const std::vector<SessionStatus>& sessions,
                                                          TimePoint now);
  // `has_route`: that network has answered this daemon before.
  void record_result(const AddressProbe& probe, ProbeResult result, bool has_route);
  // Whether there is a result that no status has carried.
  [[nodiscard]] bool has_new_result() const { return has_new_result_; }
  // A follower forwards only the latest status, so each result is repeated until its query expires.
  void add_reports(map::proto::DaemonStatus& status, TimePoint now);

 private:
  struct Query {
    std::uint64_t id = 0;
    TimePoint start_time;
    bool is_on_same_host = false;
    map::proto::CrashReport::Result result = map::proto::CrashReport::UNKNOWN;
  };

  std::map<std::string, Query> queries_;
  bool has_new_result_ = false;
};

}  // namespace seqlink::cluster
