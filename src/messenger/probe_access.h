// The probes of a Messenger, for the cluster library. See session/peer_probe.h. Thread-safe.
#pragma once

#include "seqlink/messenger.h"
#include "session/probe_results.h"
#include "session/response_sample.h"

namespace seqlink::detail {

class ProbeAccess {
 public:
  [[nodiscard]] static session::ProbeResults& get_results(Messenger& messenger);
  // Has no effect without a connection to `peer_name`.
  static void probe_peer(Messenger& messenger, std::string_view peer_name);
  // See Shard::enable_tick_skipping. The messenger must have one shard, and no probes.
  static void enable_tick_skipping(Messenger& messenger);
  // For periodic work that can be late by a tick, or by Shard::kMaxTickGap. It shares the loop's next wakeup.
  static void schedule_deferrable_task(Messenger& messenger, TimePoint time, std::function<void()> task);
  // See Runtime::get_previous_incarnation.
  [[nodiscard]] static Incarnation get_previous_incarnation(const Messenger& messenger);
  // For a SessionSampler or a Drain.
  [[nodiscard]] static Runtime& get_runtime(const Messenger& messenger) { return *messenger.runtime_; }
  // MessengerMetrics::bad_paths, without a visit of each session.
  [[nodiscard]] static std::vector<BadPath> list_bad_paths(const Messenger& messenger);
  // With the values that the kernel measures.
  [[nodiscard]] static std::optional<SessionStatus> find_session(const Messenger& messenger,
                                                                 const std::string& peer_name);
  // Of the sessions with servers that have had requests since the last call. It skips those that the
  // SessionSampler has kept since then, so call it right after update_sessions, while the others are in the
  // cache.
  [[nodiscard]] static std::vector<session::PeerResponseSample> take_response_samples(Messenger& messenger);
};

}  // namespace seqlink::detail
