// Runs an AddressChecker's probes: each connects, and asks for the listener's name. One thread owns it, and
// no call blocks.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/address_checker.h"
#include "cluster/local_networks.h"
#include "common/file.h"
#include "seqlink/messenger.h"
#include "transport/connect_repeater.h"

namespace seqlink::cluster {

class AddressProber {
 public:
  using FindSession = std::function<std::optional<SessionStatus>(const std::string& peer_name)>;

  // `source_ip` is that of the messenger's dials, so that the same routes and firewall rules apply. The
  // probes of client addresses take the source address of their route.
  // `revoked_keys` must outlive the prober. `find_session` must set round_trip_time and remote_ip.
  AddressProber(std::string source_ip, const std::set<std::string>& revoked_keys, FindSession find_session)
      : source_ip_(std::move(source_ip)),
        revoked_keys_(revoked_keys),
        find_session_(std::move(find_session)) {}

  // Reports the probes that have ended, and starts those that `checker` has scheduled.
  void run_probes(AddressChecker& checker, const Messenger& messenger, TimePoint now);
  // When a connect should be polled, so that its query leaves. An answer waits for the next status
  // interval, unless it is for a crash query.
  [[nodiscard]] TimePoint get_next_deadline() const { return poll_time_; }
  [[nodiscard]] bool has_running_probes() const { return !probes_.empty(); }

 private:
  struct RunningProbe {
    AddressProbe probe;
    FileDescriptor socket;
    TimePoint start_time;  // Of the connect, and then of the query.
    Duration timeout = kProbeTimeout;
    transport::ConnectRepeater repeater;
    bool has_sent_query = false;
    bool is_answer_overdue = false;  // Although TCP has delivered the query.
  };

  struct MeasuredPath {
    Duration round_trip_time{};
    TimePoint measured_at;
  };

  [[nodiscard]] std::optional<ProbeResult> advance_probe(RunningProbe& running, const Messenger& messenger,
                                                         TimePoint now);
  [[nodiscard]] std::optional<ProbeResult> receive_answer(const RunningProbe& running,
                                                          const Messenger& messenger) const;
  void start_probes(AddressChecker& checker, TimePoint now);
  void extend_timeout(RunningProbe& running);
  void record_round_trip_time(const RunningProbe& running, TimePoint now);
  void keep_overdue_connect(RunningProbe& running);
  void poll_overdue_connects(AddressChecker& checker, TimePoint now);

  std::string source_ip_;
  const std::set<std::string>& revoked_keys_;
  FindSession find_session_;
  LocalNetworks networks_;
  std::vector<RunningProbe> probes_;
  std::vector<RunningProbe> overdue_connects_;          // Their failure has been reported.
  std::map<std::string, MeasuredPath> measured_paths_;  // By IP address.
  TimePoint poll_time_ = TimePoint::max();
};

}  // namespace seqlink::cluster
