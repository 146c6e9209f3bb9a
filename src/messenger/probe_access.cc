#include "messenger/probe_access.h"

#include "messenger/runtime.h"
#include "messenger/visit_links.h"

namespace seqlink::detail {

std::vector<session::PeerResponseSample> ProbeAccess::take_response_samples(Messenger& messenger) {
  std::vector<session::PeerResponseSample> samples;
  visit_links(*messenger.runtime_->get_links(), [&](PeerLink& link) {
    if (get_certificate_name(link.get_name()) != link.get_name()) return;
    const session::ResponseSample sample = link.take_response_sample();
    if (sample.response_count > 0 || sample.has_answered_peer) samples.push_back({sample, link.get_name()});
  });
  return samples;
}

}  // namespace seqlink::detail
