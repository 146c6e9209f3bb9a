#include "messenger/drain.h"

#include <optional>

#include "messenger/runtime.h"
#include "session/work_mark.h"

namespace seqlink::detail {
namespace {

struct DrainingSession {
  std::shared_ptr<SessionHandle> handle;
  std::optional<Message> unsent_barrier;
  std::optional<session::WorkMark> mark;  // Empty until the barrier is accepted.
};

// Only a connected session can make progress.
bool is_connected(const session::SessionState& session) {
  return !session.reset_reason && session.connection.state != ConnectionState::disconnected;
}

std::vector<DrainingSession> list_connected_sessions(const Runtime& runtime) {
  std::vector<DrainingSession> sessions;
  const auto links = runtime.get_links();
  for (const std::shared_ptr<PeerLink>& link : *links) {
    link->inspect_peer([&](const session::Peer& peer) {
      auto* session = static_cast<SessionHandle*>(peer.get_current_session());
      if (session != nullptr && is_connected(*session)) sessions.push_back({session->shared_from_this()});
    });
  }
  return sessions;
}

// Returns true once the drain need not wait for `session` any longer.
bool advance_session(DrainingSession& session, session::Peer& peer) {
  SessionHandle& handle = *session.handle;
  if (!is_connected(handle)) return true;
  if (session.unsent_barrier) {
    if (!peer.is_map_epoch_supported()) session.unsent_barrier->min_map_epoch = {};
    if (!peer.send_message(handle, *session.unsent_barrier, session::Retry::by_deferral)) return false;
    session.unsent_barrier.reset();
  }
  if (!session.mark) {
    session.mark.emplace(handle);
    session::Peer::request_confirmation(handle);
  }
  return session.mark->is_work_finished(handle);
}

}  // namespace

std::size_t Drain::drain_sessions(const Runtime& runtime, ServingWait& wait, MapEpoch epoch,
                                  const PeerFilter& is_responsive, TimePoint deadline) {
  // Returns the number of sessions that have not finished the work which they have now.
  const auto finish_current_work = [&](TimePoint end_time, const std::optional<Message>& barrier = {}) {
    std::vector<DrainingSession> sessions = list_connected_sessions(runtime);
    for (DrainingSession& session : sessions) session.unsent_barrier = barrier;
    const auto is_finished = [&](DrainingSession& session) {
      PeerLink& link = *session.handle->link;
      bool result = !is_responsive(link.get_name());
      if (!result) link.update_peer([&](session::Peer& peer) { result = advance_session(session, peer); });
      return result;
    };
    wait.wait_until(
        [&] {
          std::erase_if(sessions, is_finished);
          return sessions.empty();
        },
        end_time);
    return sessions.size();
  };

  const TimePoint serving_deadline = deadline - (deadline - Clock::now()) / 2;
  Message barrier = session::make_rejection({}, ErrorCode::unavailable);
  barrier.min_map_epoch = epoch;
  step_ = Step::serving;
  finish_current_work(serving_deadline, barrier);
  do {
    has_admitted_call_ = false;
    // The first pass waits for the requests, and the second for the replies that those have caused.
    finish_current_work(serving_deadline);
    finish_current_work(serving_deadline);
  } while (has_admitted_call_ && Clock::now() < serving_deadline);
  step_ = Step::rejecting;
  finish_current_work(deadline);
  return finish_current_work(deadline);
}

bool Drain::admit_during_drain(const Delivery& delivery) {
  if (!delivery.is_call()) return true;
  if (step_ == Step::serving) {
    has_admitted_call_ = true;
    return true;
  }
  // Otherwise the call would be confirmed, although it was neither handled nor answered.
  if (!delivery.reject(ErrorCode::unavailable, "the daemon is shutting down")) delivery.session.close();
  return false;
}

}  // namespace seqlink::detail
