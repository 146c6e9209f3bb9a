// When one peer is dialed: urgency and backoff. Guarded like its Peer.
#pragma once

#include <random>

#include "session/peer_host.h"

namespace seqlink::session {

class DialScheduler {
 public:
  DialScheduler(PeerHost& host, std::minstd_rand& random) : host_(host), random_(random) {}

  // Starts a dial unless one is running. Without an earlier failure, it waits at most `max_delay`.
  void request_dial(Duration max_delay, bool is_urgent);
  void cancel_dial();
  // Cancels the dial and the backoff, because the address has changed.
  void set_enabled(bool is_enabled);
  void handle_dial_failure();
  // Call when the process that the session was connected to is gone. Its successor needs time to start, and
  // the short delays would cost each of its peers five more dials, while all of them are handling the
  // failure.
  void skip_short_backoffs();
  void increase_backoff() { ++failure_count_; }
  void reset_backoff() { failure_count_ = 0; }

  [[nodiscard]] bool is_dialing() const { return is_dialing_; }

 private:
  PeerHost& host_;
  std::minstd_rand& random_;
  unsigned failure_count_ = 0;
  bool is_enabled_ = false;
  bool is_dialing_ = false;
  bool is_urgent_ = false;
};

}  // namespace seqlink::session
