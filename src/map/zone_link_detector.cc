#include "map/zone_link_detector.h"

#include <map>
#include <unordered_set>

namespace seqlink::map {

// Bad paths without a common end need one faulty daemon each. If they need over half of a zone, the link is
// the simpler explanation. Several such links are a wider fault, such as overload. A host at one end
// of every path explains them without the link, unless it is its whole zone.
void ZoneLinkDetector::record_paths(std::span<const BadPath> paths, Duration time) {
  struct Link {
    std::unordered_set<DaemonIndex> matched_ends;
    std::size_t smaller_zone_size = 0;
    std::size_t path_count = 0;
    std::map<std::string_view, std::size_t> path_counts_by_host;
    std::size_t max_host_path_count = 0;
  };
  std::map<std::pair<std::string_view, std::string_view>, Link> links;
  for (const auto& [first, second] : paths) {
    Link& link = links[std::minmax(first.zone, second.zone)];
    link.smaller_zone_size = std::min(first.zone_size, second.zone_size);
    if (!link.matched_ends.contains(first.daemon) && !link.matched_ends.contains(second.daemon))
      link.matched_ends.insert({first.daemon, second.daemon});
    ++link.path_count;
    for (const PathEnd& end : {first, second}) {
      if (end.host_size < end.zone_size)
        link.max_host_path_count = std::max(link.max_host_path_count, ++link.path_counts_by_host[end.host]);
    }
  }
  std::erase_if(links, [](const auto& link) {
    return link.second.matched_ends.size() <= link.second.smaller_zone_size ||
           link.second.max_host_path_count == link.second.path_count;
  });
  if (links.size() != 1) return cut_.reset();
  const auto [first_zone, second_zone] = links.begin()->first;
  Cut cut{{std::string(first_zone), std::string(second_zone)}, time};
  if (!cut_ || cut_->zones != cut.zones) cut_ = std::move(cut);
}

}  // namespace seqlink::map
