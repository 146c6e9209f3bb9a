// A pass over all links of a process, such as a tick. Most links are idle, so such a pass consists of cache
// misses, and prefetching overlaps them. See journal/idle-cost.md.
#pragma once

#include "common/prefetch.h"
#include "messenger/peer_link.h"

namespace seqlink::detail {

// Calls function(PeerLink&) for each link, in order.
template <typename Function>
void visit_links(const std::vector<std::shared_ptr<PeerLink>>& links, Function function) {
  constexpr std::size_t kPrefetchDistance = 2;
  for (std::size_t index = 0; index < links.size(); ++index) {
    if (index + kPrefetchDistance < links.size()) prefetch_object(links[index + kPrefetchDistance].get());
    if (index + 1 < links.size()) {
      links[index + 1]->prefetch_session();
      links[index + 1]->prefetch_connection();
    }
    function(*links[index]);
  }
}

}  // namespace seqlink::detail
