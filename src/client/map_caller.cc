#include "client/map_caller.h"

#include <algorithm>
#include <array>
#include <random>

#include "client/monitor_client_state.h"
#include "common/result.h"

namespace seqlink::client {

using map::proto::AdminReply;
using map::proto::AdminRequest;

Result<AdminReply> MapCaller::call_map_service(AdminRequest request) {
  SEQLINK_RETURN_IF_ERROR(router_.get_fork_detector().check_process("MonitorClient"));
  const TimePoint deadline = Clock::now() + router_.get_options().request_timeout;
  proto::Request envelope;
  *envelope.mutable_admin() = std::move(request);
  return has_side_effect(envelope) ? change_map(std::move(envelope), deadline)
                                   : send_request(envelope, deadline);
}

Result<AdminReply> MapCaller::send_request(const proto::Request& request, TimePoint deadline) {
  Result<proto::Response> response = wait_for_call<proto::Response>(
      [&](auto done) { router_.send_to_leader(request, deadline, std::move(done)); });
  SEQLINK_RETURN_IF_ERROR(response);
  AdminReply& reply = *response->mutable_admin();
  if (!reply.limit_refusal().empty()) return make_error(ErrorCode::resource_exhausted, reply.limit_refusal());
  if (reply.upgrade_refusal().empty()) return std::move(reply);
  // See kRefusalCodes.
  return make_error(
      request.admin().has_prepared_epoch() ? ErrorCode::outcome_unknown : ErrorCode::unavailable,
      reply.upgrade_refusal());
}

Result<AdminReply> MapCaller::change_map(proto::Request request, TimePoint deadline) {
  AdminRequest& change = *request.mutable_admin();
  std::random_device device;
  change.set_request_id(std::uniform_int_distribution<std::uint64_t>(1)(device));
  Result<AdminReply> reply = send_request(request, deadline);
  if (!reply || !reply->is_prepared()) return reply;
  change.set_prepared_epoch(reply->epoch());
  reply = send_request(request, deadline);
  // The map or a grant has changed since the first request. No epoch records this refusal, so another copy of
  // the request may have applied, or still apply.
  constexpr std::array kRefusalCodes{ErrorCode::invalid_argument, ErrorCode::not_found,
                                     ErrorCode::permission_denied, ErrorCode::resource_exhausted,
                                     ErrorCode::fenced};
  if (!reply && std::ranges::count(kRefusalCodes, reply.error().code) > 0)
    reply = make_error(ErrorCode::outcome_unknown, "the last attempt was refused: " + reply.error().message);
  if (!reply && reply.error().code == ErrorCode::outcome_unknown) router_.abandon_map_change(change);
  return reply;
}

}  // namespace seqlink::client
