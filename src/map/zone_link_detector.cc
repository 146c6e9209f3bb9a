#include "map/zone_link_detector.h"

#include <map>
#include <unordered_set>

namespace seqlink::map {

// Bad paths without a common end need one faulty daemon each. If they need over half of a zone, the link is
// the simpler explanation. Several such links are a wider fault, such as overload.
void ZoneLinkDetector::record_paths(std::span<const BadPath> paths, Duration time) {
  struct Link {
    std::unordered_set<DaemonIndex> matched_ends;
    std::size_t smaller_zone_size = 0;
  };
  std::map<std::pair<std::string_view, std::string_view>, Link> links;
  for (const auto& [first, second] : paths) {
    Link& link = links[std::minmax(first.zone, second.zone)];
    link.smaller_zone_size = std::min(first.zone_size, second.zone_size);
    if (!link.matched_ends.contains(first.daemon) && !link.matched_ends.contains(second.daemon))
      link.matched_ends.insert({first.daemon, second.daemon});
  }
  std::erase_if(links, [](const auto& link) {
    return link.second.matched_ends.size() <= link.second.smaller_zone_size;
  });
  if (links.size() != 1) return cut_.reset();
  const auto [first_zone, second_zone] = links.begin()->first;
  Cut cut{{std::string(first_zone), std::string(second_zone)}, time};
  if (!cut_ || cut_->zones != cut.zones) cut_ = std::move(cut);
}

}  // namespace seqlink::map
