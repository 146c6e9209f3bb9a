// Resolves the host names in peers' addresses, and follows changes of their records. Thread-safe, and no
// function waits for a lookup.
//
// Up to kMaxThreadCount lookups run at once, and names that have failed get half of them. So a lookup that
// hangs or fails affects only the peers on that host, and they keep their last IP address.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/address.h"

namespace seqlink::detail {

struct PeerResolverOptions {
  Duration refresh_interval = std::chrono::seconds(10);
  Duration retry_interval = std::chrono::seconds(1);  // Applies after a failed lookup or dial.
  std::function<Result<std::vector<std::string>>(const std::string& host)> resolve = resolve_host;
};

class PeerResolver {
 public:
  static constexpr std::size_t kMaxThreadCount = 32;

  // Receives each new IP address of a peer that has a host name. It must not call the resolver.
  using AddressHandler = std::function<void(const std::string& peer_name, const Address& address)>;

  explicit PeerResolver(AddressHandler on_address, PeerResolverOptions options = {});
  PeerResolver(const PeerResolver&) = delete;
  ~PeerResolver() { stop_resolving(); }

  // Replaces the peer's address. Returns true if it has a host name, which the resolver then follows.
  [[nodiscard]] bool set_peer_address(const std::string& peer_name, const Address& address);
  // Moves the peer to the next IP address of its host, and resolves the name again soon.
  void handle_dial_failure(const std::string& peer_name);
  // Starts a thread if an earlier attempt failed.
  void resume_lookups();
  // The handler is not called after this returns.
  void stop_resolving();

 private:
  class State;
  std::shared_ptr<State> state_;  // Shared with the threads, because a lookup cannot be cancelled.
};

}  // namespace seqlink::detail
