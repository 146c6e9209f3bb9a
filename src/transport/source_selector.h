// Chooses the source address of each dial from a daemon to a monitor: the daemon's listening address, or the
// source address of the route. A monitor may have no route to the first, and a firewall may admit only that.
//
// The default is the listening address if it belongs to the route's interface. The two alternate after each
// unanswered connect, unless they share a subnet. They also alternate after repeated refusals of a source
// that is not the last one to have connected. Once the default has connected it stays, so a later outage
// costs no dial from the other. See journal/bug-168-source-address-of-monitor-dials.md.
//
// Thread-safe, and no call blocks.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "common/mutex.h"
#include "seqlink/types.h"

namespace seqlink::transport {

// Returns the source address of the route to `destination`, which is an IP literal.
[[nodiscard]] std::optional<std::string> find_source_ip(const Address& destination);
[[nodiscard]] bool is_loopback_ip(std::string_view ip);

class SourceSelector {
 public:
  explicit SourceSelector(std::string listen_ip) : listen_ip_(std::move(listen_ip)) {}

  // Returns `listen_ip` or a wildcard.
  [[nodiscard]] std::string choose_source_ip(const Address& destination);
  // Has no effect unless choose_source_ip had a choice for `destination`.
  void record_connect_result(const Address& destination, int socket, const Result<void>& result);
  void record_connect_error(const Address& destination, const Error& error);

 private:
  enum class Outcome { unanswered, refused, connected };

  struct Choice {
    std::string route_ip;  // Another source address of the route invalidates the choice.
    bool uses_listen_ip = false;
    Outcome outcome = Outcome::unanswered;
    int refusal_count = 0;                         // Since uses_listen_ip last changed.
    std::optional<bool> connected_uses_listen_ip;  // uses_listen_ip at the last successful connect.
  };

  const std::string listen_ip_;
  Mutex mutex_;                                                    // A leaf lock.
  std::map<std::string, Choice> choices_ ABSL_GUARDED_BY(mutex_);  // By destination.
  // By route_ip. A new destination starts with it, so that a failover needs no second timeout.
  std::map<std::string, Choice> last_connected_choices_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace seqlink::transport
