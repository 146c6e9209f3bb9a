// Which daemons a FailureDetector has no evidence for, although it has none against them either.
//
// A verdict needs proof of a fault, because applications act on it and each one costs an epoch. The health of
// the cluster needs the opposite: proof that each address works. So this list is derived for each query, and
// causes neither an epoch nor a probe, both of which would add load to a cluster that is short of CPU.
#include "map/failure_detector.h"
#include "map/timing.h"

namespace seqlink::map {
namespace {

constexpr std::size_t kMaxUnverifiedCount = 1000;

}  // namespace

void FailureDetector::ProbeTimes::record_failure(Duration time) {
  if (time - std::exchange(last_failure_time, time) >= kReportLifetime) first_failure_time = time;
}

void FailureDetector::read_address_checks(const proto::DaemonStatus& message, DaemonIndex sender_index) {
  for (const proto::AddressCheck& check : message.address_checks()) {
    const auto index = peer_keys_.find_index(get_peer_key(check.name()));
    if (!index) continue;
    const std::size_t address_index = check.is_client_address() ? 1 : 0;
    ProbeTimes& times = observations_[*index].timers.probe_times.at(address_index);
    const ProbeTimes& sender_times = observations_[sender_index].timers.probe_times.at(address_index);
    if (check.has_answered()) {
      (index == sender_index ? times.own_answer_time : times.same_host_answer_time) = clock_;
    } else if (is_current_about(message, observations_[*index]) &&
               clock_ - sender_times.get_other_daemon_answer_time() < kVerificationLifetime) {
      // Daemons reach the sender in that network, so it does not isolate them from each other by design.
      times.record_failure(clock_);
    }
  }
}

// A daemon's own probe passes no firewall, so it suffices only while no other daemon has expected an answer.
bool FailureDetector::is_verified(const ProbeTimes& times) const {
  const auto is_recent = [&](Duration time) { return clock_ - time < kVerificationLifetime; };
  // A neighbor that returns from an outage reports its old failure until its next probe has ended.
  const bool has_lasting_failure = clock_ - times.last_failure_time < kReportLifetime &&
                                   times.last_failure_time - times.first_failure_time >= kAddressQueryTime;
  return is_recent(times.get_other_daemon_answer_time()) ||
         (is_recent(times.own_answer_time) && !has_lasting_failure);
}

AddressVerification FailureDetector::verify_addresses() const {
  AddressVerification verification;
  std::vector<std::string>& names = verification.unverified_names;
  for (const Observation& observation : observations_) {
    const MapEntry& entry = *observation.entry;
    const StateTimers& timers = observation.timers;
    if (entry.state != DaemonState::up) continue;
    const bool is_new =
        timers.epoch != entry.state_epoch ||
        clock_ - std::max(timers.start_time, observation.report_start_time) < kVerificationLifetime;
    if (is_new || lacks_reports(observation) || names.size() == kMaxUnverifiedCount) continue;
    if (!is_verified(timers.probe_times[0]) ||
        (entry.client_address && !is_verified(timers.probe_times[1]))) {
      names.push_back(entry.name);
    } else if (clock_ - timers.probe_times.at(entry.client_address ? 1 : 0).success_time >=
               kVerificationLifetime) {
      verification.locally_verified_names.push_back(entry.name);
    }
  }
  std::ranges::sort(names);
  return verification;
}

}  // namespace seqlink::map
