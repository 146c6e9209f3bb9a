// What the session of a call knows of its source, the received message for which it
// was sent. The source's inbox can be that of another peer group or messenger, so these types are shared.
#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <vector>

namespace seqlink::flow {

// Thread-safe.
struct InboxPressure {
  std::atomic<bool> is_under_pressure = false;
  std::atomic<std::size_t> blocked_count = 0;  // The channels whose senders wait for stalled messages.
};

// Its one owner destroys it when the received message is released.
struct MessageSource {
  std::shared_ptr<const InboxPressure> inbox;
  std::size_t cost = 0;
};

// The memory that the release of the source would free, or 0 unless a sender waits for it.
[[nodiscard]] inline std::size_t get_blocking_bytes(const std::weak_ptr<const MessageSource>& weak_source) {
  const auto source = weak_source.lock();
  return source && source->inbox->blocked_count > 0 ? source->cost : 0;
}

// The inboxes that may hold the sources of one session's calls.
class SourceInboxes {
 public:
  void add_source(const std::weak_ptr<const MessageSource>& weak_source) {
    const auto source = weak_source.lock();
    if (source && std::ranges::count(inboxes_, source->inbox) == 0) inboxes_.push_back(source->inbox);
  }

  [[nodiscard]] bool is_under_pressure() const {
    return std::ranges::any_of(inboxes_, [](const auto& inbox) { return inbox->is_under_pressure.load(); });
  }
  [[nodiscard]] bool is_blocked() const {
    return std::ranges::any_of(inboxes_, [](const auto& inbox) { return inbox->blocked_count > 0; });
  }

 private:
  std::vector<std::shared_ptr<const InboxPressure>> inboxes_;
};

}  // namespace seqlink::flow
