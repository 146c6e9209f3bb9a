// The versions that the committed forks give to log indexes, computed without the store.
#pragma once

#include "consensus/history.h"
#include "simulation/monitor/history.h"

namespace seqlink::monitor_simulation {

class VersionModel {
 public:
  explicit VersionModel(const consensus::Forks& forks);

  // Of the last fork, or 0.
  [[nodiscard]] std::uint64_t get_first_version() const {
    return renumberings_.empty() ? 0 : renumberings_.back().first_version;
  }
  // What the last fork adds to an index.
  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }

  // These apply each fork to what precedes it. A later operation that shows an old version keeps it, and so
  // differs from the sequential model.
  [[nodiscard]] client::proto::Response renumber_response(client::proto::Response response) const;
  [[nodiscard]] History renumber_history(History history) const;

 private:
  struct Renumbering {
    std::uint64_t first_version = 0;
    std::map<std::uint64_t, std::uint64_t> new_versions;

    [[nodiscard]] std::uint64_t map_version(std::uint64_t version) const;
    void map_response(client::proto::Response& response) const;
    void map_operation(Operation& operation) const;
  };

  std::vector<Renumbering> renumberings_;
  std::uint64_t offset_ = 0;
};

}  // namespace seqlink::monitor_simulation
