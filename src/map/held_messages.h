// The messages that reach a monitor just before it can serve them, as during an election. Their senders would
// repeat them only at their next interval. Sans-I/O, and owned by the map service's thread.
//
// A held message looks like one that was slow in transit, which the protocol tolerates for kMaxEchoAge.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "map/timing.h"
#include "seqlink/message.h"

namespace seqlink::map {

class HeldMessages {
 public:
  struct Entry {
    Message message;
    TimePoint arrival_time;
    std::vector<std::string> key_fingerprints{};
  };

  // Replaces the earlier message of `peer_name`.
  void hold_message(const std::string& peer_name, Entry entry) { entries_[peer_name] = std::move(entry); }
  void discard_message(const std::string& peer_name) { entries_.erase(peer_name); }

  // Omits the messages that are older than kStatusInterval, whose senders have moved to another monitor.
  [[nodiscard]] std::map<std::string, Entry> take_messages(TimePoint now) {
    std::erase_if(entries_,
                  [&](const auto& item) { return now - item.second.arrival_time > kStatusInterval; });
    return std::exchange(entries_, {});
  }

 private:
  static_assert(kStatusInterval + kForwardInterval < kMaxEchoAge);

  std::map<std::string, Entry> entries_;
};

}  // namespace seqlink::map
