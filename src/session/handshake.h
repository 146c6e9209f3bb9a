// The peer record, and the rules that decide which session and which connection are current. It performs no
// action: its Peer sends the frames that it makes and carries out its decisions. Guarded like that Peer.
//
// A session is both identities and an epoch. Only the controller opens an epoch or raises the generation, and
// neither side reopens an epoch that it has closed, so sequence numbers never cross sessions.
#pragma once

#include <optional>

#include "seqlink/status.h"
#include "session/peer_host.h"

namespace seqlink::session {

class Handshake {
 public:
  enum class Action {
    activate,           // Call open_connection, and make this connection the active one.
    resume,             // The same, and the early Resume and data that follow are valid.
    answer_with_hello,  // An early Accept names a session that this side does not have.
    reject,             // The peer's identity is superseded.
    report_superseded,  // The peer knows an identity that supersedes this side's.
    close,              // The frame is older than the current connection, or names a closed session.
  };

  struct Decision {
    friend bool operator==(const Decision&, const Decision&) = default;

    Action action = Action::close;
    std::optional<ResetReason> reset_reason;  // If set, the open session ends before the action.
  };

  // When the process with the highest identity started.
  struct StartTime {
    TimePoint time;
    bool is_upper_bound = false;  // That process has not told its age, and `time` is when it became known.
  };

  Handshake(bool is_controller, Identity identity) : is_controller_(is_controller), identity_(identity) {}

  [[nodiscard]] wire::Hello make_hello(bool is_early, wire::Bytes parameters) const;
  [[nodiscard]] wire::Accept make_accept(wire::Bytes parameters) const {
    return {identity_, peer_identity_, epoch_, generation_, parameters};
  }

  // Names only the lowest incarnation that can follow the last session's. The real one may never be
  // committed, and a peer that recorded it would permanently refuse the process that replaces this one.
  [[nodiscard]] wire::Restart make_restart() const { return {{session_incarnation_.get_next(), 0}}; }

  // For the controller. `has_adopted_connection`: the follower is known to have used the active connection.
  [[nodiscard]] Decision handle_hello(const wire::Hello& hello, bool has_adopted_connection);
  // For the follower. `is_early`: the Accept is in a dialer's first flight.
  [[nodiscard]] Decision handle_accept(const wire::Accept& accept, bool is_early);
  // Whether `accept` moves the open session to a newer connection.
  [[nodiscard]] bool continues_session(const wire::Accept& accept) const {
    return is_open_session(accept.sender, accept.receiver, accept.epoch) && accept.generation > generation_;
  }
  [[nodiscard]] bool is_outdated(Identity peer_identity) const;
  // Returns true if the open session must end. Precondition: !is_outdated(peer_identity).
  [[nodiscard]] bool record_peer_identity(Identity peer_identity);

  // Takes the epoch and generation of `accept`. The controller passes null, and takes the next ones.
  void open_connection(const wire::Accept* accept);
  void close_epoch() { is_epoch_open_ = false; }
  // For a client, whose next instance has a new record at the peer.
  void clear_counters() { epoch_ = generation_ = 0; }
  void clear_peer_identity() {
    peer_identity_ = {};
    peer_start_time_.reset();
  }
  // record_peer_identity clears it for another identity.
  void set_peer_start_time(StartTime time) { peer_start_time_ = time; }
  [[nodiscard]] std::optional<StartTime> get_peer_start_time() const { return peer_start_time_; }
  void set_identity(Identity identity) { identity_ = identity; }

  [[nodiscard]] bool is_controller() const { return is_controller_; }
  [[nodiscard]] bool is_epoch_open() const { return is_epoch_open_; }
  [[nodiscard]] Identity get_identity() const { return identity_; }
  [[nodiscard]] Incarnation get_peer_incarnation() const { return peer_identity_.incarnation; }

 private:
  [[nodiscard]] bool is_open_session(Identity peer, Identity own, std::uint64_t epoch) const {
    return is_epoch_open_ && peer == peer_identity_ && own == identity_ && epoch == epoch_;
  }

  const bool is_controller_;
  bool is_epoch_open_ = false;
  Identity identity_;
  Incarnation session_incarnation_;  // This side's, in the last session that was open.
  Identity peer_identity_;           // The highest one seen.
  std::optional<StartTime> peer_start_time_;
  std::uint64_t epoch_ = 0;
  std::uint64_t generation_ = 0;
};

}  // namespace seqlink::session
