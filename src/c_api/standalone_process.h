// A messenger without monitors, with the functions that a ClusterMember and a ClusterClient have in common.
#pragma once

#include "common/result.h"
#include "seqlink/cluster_map.h"
#include "seqlink/messenger.h"

namespace seqlink::c_api {

inline constexpr const char* kNoMonitorsMessage = "the context is standalone, so it has no monitors";

class StandaloneProcess {
 public:
  explicit StandaloneProcess(std::unique_ptr<Messenger> messenger) : messenger_(std::move(messenger)) {}

  [[nodiscard]] Messenger& get_messenger() const { return *messenger_; }
  void shutdown() { messenger_->shutdown(); }

  [[nodiscard]] static MapEpoch get_map_epoch() { return {}; }
  [[nodiscard]] static DaemonList list_daemons() { return {}; }
  [[nodiscard]] static std::optional<DaemonInfo> find_daemon(std::string_view) { return std::nullopt; }
  [[nodiscard]] static std::optional<MapValue> find_map_value(std::string_view) { return std::nullopt; }
  [[nodiscard]] static bool is_blocklisted(std::string_view) { return false; }
  [[nodiscard]] static Result<void> wait_for_map(Duration) { return {}; }
  [[nodiscard]] static Result<std::vector<MapChange>> list_map_changes(MapEpoch, Duration) {
    return make_error(ErrorCode::invalid_argument, kNoMonitorsMessage);
  }

 private:
  const std::unique_ptr<Messenger> messenger_;
};

}  // namespace seqlink::c_api
