// Finds two zones that have lost the link between them. Their daemons all run and answer the leader, so no
// other rule can blame one side. Sans-I/O, and owned by the map service's thread.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "map/path_graph.h"

namespace seqlink::map {

class ZoneLinkDetector {
 public:
  struct PathEnd {
    DaemonIndex daemon = 0;
    std::string_view zone;
    std::size_t zone_size = 0;  // Its daemons that are up.
    std::string_view host;
    std::size_t host_size = 0;
  };
  // An unanswered probe between running daemons of different zones.
  using BadPath = std::array<PathEnd, 2>;

  struct Cut {
    std::array<std::string, 2> zones;  // Sorted.
    Duration start_time{};
  };

  // `paths` holds all that are bad at `time`.
  void record_paths(std::span<const BadPath> paths, Duration time);
  [[nodiscard]] const std::optional<Cut>& get_cut() const { return cut_; }

 private:
  std::optional<Cut> cut_;
};

}  // namespace seqlink::map
