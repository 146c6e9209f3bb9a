// Finishes the work of a daemon's sessions before its shutdown closes them, so that each call has a known
// outcome. Thread-safe.
//
// 1. Each peer gets a barrier: the rejection of no call, with the epoch that shows this daemon down. Its
//    library dispatches and confirms it after on_map_change has seen that epoch. A peer that follows the map
//    then starts no further call.
// 2. The daemon serves until no further call arrives, because earlier ones may be waiting for credit.
// 3. It rejects later calls, so that a peer which ignores the map cannot prolong the drain. It finishes those
//    that have begun, and waits until its own calls have ended and its messages are confirmed.
//
// The CLOSE that follows covers the messages that are still under way. See wire::Close::Cause::drained.
#pragma once

#include <atomic>
#include <functional>

#include "messenger/serving_wait.h"
#include "seqlink/messenger.h"

namespace seqlink::detail {

class Drain {
 public:
  // Whether the peer of that name can be expected to answer. No drain waits for a disconnected one.
  using PeerFilter = std::function<bool(const std::string&)>;

  // Call before each on_message. Returns false if it has rejected `delivery`.
  [[nodiscard]] bool admit_delivery(const Delivery& delivery) {
    return step_ == Step::not_started || admit_during_drain(delivery);
  }

  // Returns the number of sessions whose work is unfinished at `deadline`. Steps 1 and 2 get half of the
  // time. An `epoch` of 0 makes no peer wait. Call it once, and not in a handler.
  [[nodiscard]] std::size_t drain_sessions(const Runtime& runtime, ServingWait& wait, MapEpoch epoch,
                                           const PeerFilter& is_responsive, TimePoint deadline);

 private:
  enum class Step : std::uint8_t { not_started, serving, rejecting };

  [[nodiscard]] bool admit_during_drain(const Delivery& delivery);

  std::atomic<Step> step_ = Step::not_started;
  std::atomic<bool> has_admitted_call_ = false;
};

}  // namespace seqlink::detail
