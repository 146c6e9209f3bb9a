// What a Messenger needs from the cluster map, for the cluster library. Thread-safe.
#pragma once

#include <span>

#include "common/fence_history.h"
#include "seqlink/cluster_map.h"
#include "seqlink/messenger.h"

namespace seqlink::detail {

class MapAccess {
 public:
  // Runs on any thread until the shutdown, with the messenger's locks held, and often with the same epoch.
  using EpochFetcher = std::function<void(MapEpoch)>;

  // Lets peers send messages with a min_map_epoch. Call it in Handlers::on_start.
  static void follow_map(Messenger& messenger, EpochFetcher fetch_epoch);
  // From now on, is_fenced is true for every client, because no later fence would reach its requests.
  // Messenger::shutdown does this too.
  static void stop_following_map(Messenger& messenger);
  // The messages that wait for `epoch` or an earlier one no longer time out. Epochs must not decrease.
  static void set_received_map_epoch(Messenger& messenger, MapEpoch epoch);
  // Dispatches the messages that wait for `epoch` or an earlier one.
  static void set_map_epoch(Messenger& messenger, MapEpoch epoch);
  // When this returns, the added clients' sessions are fenced, and new ones are refused.
  // An addition that its removal follows fences only the existing sessions.
  static void update_blocklist(Messenger& messenger, std::span<const BlocklistEntry> changes);
  // It decides on the forwards that other daemons send.
  [[nodiscard]] static FenceHistory& get_fence_history(Messenger& messenger);
  // Fences the existing sessions of every client, with fence_missed.
  static void fence_all_clients(Messenger& messenger);
  // For a messenger with only the monitors' sessions. It holds no buffer of the application, so its shutdown
  // must not wait for release callbacks, which can need a lock that the caller holds.
  static void skip_release_wait(Messenger& messenger);
};

}  // namespace seqlink::detail
