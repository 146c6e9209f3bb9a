// The World's checks of is_unresponsive.
#include <algorithm>

#include "map/daemon_requests.h"
#include "map/timing.h"
#include "simulation/cluster/world.h"

namespace seqlink::cluster::simulation {
namespace {

bool has_verdict(const map::MapEntry* entry) {
  return entry != nullptr && entry->is_unresponsive && !map::is_connecting(*entry);
}

}  // namespace

void World::record_flag_evidence() {
  const TimePoint now = environment_.get_time();
  for (const auto& [name, entry] : get_map().get_entries()) {
    const DaemonProcess* process = find_process(entry);
    DaemonRecord& record = records_[parse_name_index(name)];
    if (process == nullptr || !process->is_running() || process->get_state() != MemberState::up ||
        !process->has_monitor_contact() || slots_[parse_name_index(name)].status_delay > 0s)
      record.mute_time = now;
    if (process == nullptr || !process->is_running()) continue;
    if (process->is_hung()) record.hang_time = now;
    for (const std::size_t index : process->list_unanswering_daemons()) records_[index].unanswered_time = now;
  }
}

void World::check_flags(const map::DaemonMap& previous, const map::DaemonMap& current) {
  const TimePoint start = monitors_.get_proposal_time(current.get_epoch()) - map::kReportLifetime - 1s;
  std::size_t flagged_count = 0;
  bool has_new_probe_flag = false;
  for (const auto& [name, entry] : current.get_entries()) {
    environment_.require_invariant(
        !entry.is_slow || previous.find_entry(name)->is_slow ||
            records_[parse_name_index(name)].slowness_end_time >= start - kLivenessBound,
        "{} was flagged as slow without a cause", name);
    flagged_count += has_verdict(&entry) ? 1 : 0;
    if (has_verdict(&entry) != has_verdict(previous.find_entry(name)))
      environment_.write_trace("{} is {}flagged", name, has_verdict(&entry) ? "" : "no longer ");
    if (!has_verdict(&entry) || has_verdict(previous.find_entry(name))) continue;
    ++flag_count_;
    const DaemonRecord& record = records_[parse_name_index(name)];
    if (record.zone_cut_end_time >= start) continue;
    has_new_probe_flag = true;
    if (record.hang_time >= start) continue;
    environment_.require_invariant(
        std::max({record.mute_time, record.hidden_time, monitor_fault_end_time_}) >= start,
        "{} was flagged although it answers the leader", name);
    const auto is_reported = [&, domain = map::get_failure_domain(entry)](const auto& other) {
      return map::get_failure_domain(other.second) == domain &&
             records_[parse_name_index(other.first)].unanswered_time >= start;
    };
    environment_.require_invariant(std::ranges::any_of(current.get_entries(), is_reported),
                                   "{} was flagged although its failure domain answers every probe", name);
  }
  if (!has_new_probe_flag) return;
  const auto up_count = static_cast<std::size_t>(std::ranges::count_if(
      previous.get_entries(), [](const auto& item) { return item.second.state == DaemonState::up; }));
  environment_.require_invariant(
      flagged_count <= std::max((up_count + 2) / 3, topology_.hosts_per_zone * topology_.daemons_per_host),
      "{} of {} daemons are flagged", flagged_count, up_count);
}

}  // namespace seqlink::cluster::simulation
