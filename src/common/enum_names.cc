#include "seqlink/error.h"
#include "seqlink/status.h"

namespace seqlink {

std::string_view to_string(ErrorCode code) {
  switch (code) {
    case ErrorCode::would_block:
      return "would_block";
    case ErrorCode::session_reset:
      return "session_reset";
    case ErrorCode::message_too_large:
      return "message_too_large";
    case ErrorCode::shutting_down:
      return "shutting_down";
    case ErrorCode::timed_out:
      return "timed_out";
    case ErrorCode::called_in_handler:
      return "called_in_handler";
    case ErrorCode::invalid_argument:
      return "invalid_argument";
    case ErrorCode::not_found:
      return "not_found";
    case ErrorCode::already_exists:
      return "already_exists";
    case ErrorCode::permission_denied:
      return "permission_denied";
    case ErrorCode::unavailable:
      return "unavailable";
    case ErrorCode::outcome_unknown:
      return "outcome_unknown";
    case ErrorCode::io_error:
      return "io_error";
    case ErrorCode::corrupt_data:
      return "corrupt_data";
    case ErrorCode::protocol_error:
      return "protocol_error";
    case ErrorCode::connection_refused:
      return "connection_refused";
    case ErrorCode::resource_exhausted:
      return "resource_exhausted";
    case ErrorCode::used_after_fork:
      return "used_after_fork";
    case ErrorCode::cancelled:
      return "cancelled";
    case ErrorCode::fenced:
      return "fenced";
    case ErrorCode::stale_map_epoch:
      return "stale_map_epoch";
  }
  return "unknown";
}

std::string_view to_string(ResetReason reason) {
  switch (reason) {
    case ResetReason::peer_restarted:
      return "peer_restarted";
    case ResetReason::peer_retired:
      return "peer_retired";
    case ResetReason::peer_closed:
      return "peer_closed";
    case ResetReason::local_close:
      return "local_close";
    case ResetReason::session_timeout:
      return "session_timeout";
    case ResetReason::incarnation_changed:
      return "incarnation_changed";
    case ResetReason::superseded:
      return "superseded";
    case ResetReason::message_too_large:
      return "message_too_large";
    case ResetReason::shutdown:
      return "shutdown";
    case ResetReason::delivery_abandoned:
      return "delivery_abandoned";
    case ResetReason::evicted:
      return "evicted";
    case ResetReason::fenced:
      return "fenced";
    case ResetReason::peer_fenced:
      return "peer_fenced";
    case ResetReason::map_epoch_timeout:
      return "map_epoch_timeout";
    case ResetReason::map_epoch_unsupported:
      return "map_epoch_unsupported";
    case ResetReason::fence_missed:
      return "fence_missed";
  }
  return "unknown";
}

std::string_view to_string(PeerRole role) {
  switch (role) {
    case PeerRole::daemon:
      return "daemon";
    case PeerRole::monitor:
      return "monitor";
    case PeerRole::admin:
      return "admin";
    case PeerRole::client:
      return "client";
  }
  return "unknown";
}

std::string_view to_string(ConnectionState state) {
  switch (state) {
    case ConnectionState::disconnected:
      return "disconnected";
    case ConnectionState::replaying:
      return "replaying";
    case ConnectionState::connected:
      return "connected";
  }
  return "unknown";
}

}  // namespace seqlink
