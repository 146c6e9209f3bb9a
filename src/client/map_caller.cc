#include "client/map_caller.h"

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
  return std::move(*response->mutable_admin());
}

Result<AdminReply> MapCaller::change_map(proto::Request request, TimePoint deadline) {
  AdminRequest& change = *request.mutable_admin();
  std::random_device device;
  change.set_request_id(std::uniform_int_distribution<std::uint64_t>(1)(device));
  Result<AdminReply> reply = send_request(request, deadline);
  if (!reply || !reply->is_prepared()) return reply;
  change.set_prepared_epoch(reply->epoch());
  reply = send_request(request, deadline);
  if (!reply && reply.error().code == ErrorCode::outcome_unknown) router_.abandon_map_change(change);
  return reply;
}

}  // namespace seqlink::client
