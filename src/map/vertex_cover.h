// A small set of vertices that touches every edge of a graph, which is given as adjacency lists. Stateless.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace seqlink::map {

inline void remove_duplicate_edges(std::vector<std::vector<std::uint32_t>>& neighbors) {
  for (std::vector<std::uint32_t>& vertices : neighbors) {
    std::ranges::sort(vertices);
    vertices.erase(std::ranges::unique(vertices).begin(), vertices.end());
  }
}

// Returns whether each vertex is in the cover. It is built greedily by degree, and equal degrees enter it
// together. Precondition: `neighbors` has no duplicate edges.
[[nodiscard]] inline std::vector<bool> find_vertex_cover(
    const std::vector<std::vector<std::uint32_t>>& neighbors) {
  std::vector<bool> is_covered(neighbors.size());
  std::vector<std::size_t> degrees(neighbors.size());
  std::ranges::transform(neighbors, degrees.begin(), std::ranges::size);
  // One pass for each degree that occurs. A pass for every degree would be quadratic for a star.
  const auto find_max_degree = [&] {
    std::size_t degree = 0;
    for (std::size_t vertex = 0; vertex < neighbors.size(); ++vertex) {
      if (!is_covered[vertex]) degree = std::max(degree, degrees[vertex]);
    }
    return degree;
  };
  while (const std::size_t degree = find_max_degree()) {
    std::vector<std::size_t> highest;
    for (std::size_t vertex = 0; vertex < neighbors.size(); ++vertex) {
      if (!is_covered[vertex] && degrees[vertex] == degree) highest.push_back(vertex);
    }
    for (const std::size_t vertex : highest) {
      is_covered[vertex] = true;
      for (const std::uint32_t neighbor : neighbors[vertex]) --degrees[neighbor];
    }
  }
  return is_covered;
}

}  // namespace seqlink::map
