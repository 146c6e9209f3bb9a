#include "messenger/probe_access.h"

#include "messenger/runtime.h"
#include "messenger/visit_links.h"

namespace seqlink::detail {

std::vector<SessionStatus> ProbeAccess::list_active_sessions(const Messenger& messenger,
                                                             bool include_round_trip_time) {
  constexpr std::size_t kExpectedSessionCount = 256;
  const auto links = messenger.runtime_->get_links();
  std::vector<SessionStatus> sessions;
  sessions.reserve(std::min(links->size() + 1, kExpectedSessionCount));
  SessionStatus idle_clients;
  visit_links(*links, [&](const PeerLink& link) {
    if (const auto count = link.inspect_peer(std::mem_fn(&session::Peer::get_idle_client_delivery_count))) {
      idle_clients.messages_delivered += *count;
    } else if (auto status = link.get_status(nullptr, include_round_trip_time)) {
      sessions.push_back(std::move(*status));
    }
  });
  sessions.push_back(std::move(idle_clients));
  return sessions;
}

std::vector<session::PeerResponseSample> ProbeAccess::take_response_samples(Messenger& messenger) {
  std::vector<session::PeerResponseSample> samples;
  visit_links(*messenger.runtime_->get_links(), [&](PeerLink& link) {
    if (get_certificate_name(link.get_name()) != link.get_name()) return;
    const session::ResponseSample sample = link.take_response_sample();
    if (sample.has_time() || sample.has_answered_peer) samples.push_back({sample, link.get_name()});
  });
  return samples;
}

}  // namespace seqlink::detail
