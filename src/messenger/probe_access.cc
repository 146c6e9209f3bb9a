#include "messenger/probe_access.h"

#include <algorithm>

#include "messenger/runtime.h"

namespace seqlink::detail {

std::vector<BadPath> ProbeAccess::list_bad_paths(const Messenger& messenger) {
  return messenger.runtime_->get_bad_paths().list_paths(Clock::now());
}

void ProbeAccess::enable_tick_skipping(Messenger& messenger) {
  messenger.runtime_->get_first_shard().enable_tick_skipping();
}

void ProbeAccess::schedule_deferrable_task(Messenger& messenger, TimePoint time, std::function<void()> task) {
  messenger.runtime_->get_first_shard().schedule_task(time, std::move(task), TaskTiming::deferrable);
}

Incarnation ProbeAccess::get_previous_incarnation(const Messenger& messenger) {
  return messenger.runtime_->get_previous_incarnation();
}

std::optional<SessionStatus> ProbeAccess::find_session(const Messenger& messenger,
                                                       const std::string& peer_name) {
  const auto links = messenger.runtime_->get_links();  // By name.
  const auto link = std::ranges::lower_bound(*links, peer_name, {}, &PeerLink::get_name);
  if (link == links->end() || (*link)->get_name() != peer_name) return std::nullopt;
  return (*link)->get_status(nullptr);
}

std::vector<session::PeerResponseSample> ProbeAccess::take_response_samples(Messenger& messenger) {
  std::vector<session::PeerResponseSample> samples;
  for (const auto links = messenger.runtime_->get_links(); const auto& link : *links) {
    if (!link->may_have_response_sample()) continue;
    const session::ResponseSample sample = link->take_response_sample();
    if (sample.has_time() || sample.has_answered_peer) samples.push_back({sample, link->get_name()});
  }
  return samples;
}

}  // namespace seqlink::detail
