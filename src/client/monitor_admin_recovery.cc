// The client's side of `seqlink monitor recover`.
//
// A request can wait for a paused monitor without limit, and one monitor that obeys it is enough to give up
// writes. So each request has a deadline on its monitor's own clock, which passes before the call returns.
#include <fmt/format.h>

#include <thread>

#include "client/membership.pb.h"
#include "client/monitor_admin.h"
#include "client/monitor_client_state.h"

namespace seqlink {
namespace {

using client::proto::MembershipRequest;
using client::proto::Request;
using client::proto::Response;
using std::chrono::microseconds;

constexpr auto kPollInterval = std::chrono::milliseconds(50);

Result<Response> call_monitor(client::RequestRouter& router, const std::string& name, Request request,
                              TimePoint deadline) {
  return client::wait_for_call<Response>([&](auto done) {
    router.send_to_monitor(name, std::move(request), deadline - Clock::now(), std::move(done));
  });
}

Result<client::proto::MonitorStatus> query_status(client::RequestRouter& router, const std::string& name,
                                                  TimePoint deadline) {
  Request request;
  request.mutable_get_status();
  return call_monitor(router, name, std::move(request), deadline).map([](const Response& response) {
    return response.status();
  });
}

// Changes nothing on the monitors.
Result<std::map<std::string, MembershipRequest>> prepare_requests(client::RequestRouter& router,
                                                                  const std::vector<std::string>& names,
                                                                  TimePoint deadline) {
  std::map<std::string, MembershipRequest> requests;
  std::uint64_t highest_term = 0;
  std::int64_t wall_time_us = 0;
  for (const std::string& name : names) {
    const Result<client::proto::MonitorStatus> status = query_status(router, name, deadline);
    SEQLINK_RETURN_IF_ERROR(status);
    highest_term = std::max(highest_term, status->term());
    wall_time_us = std::max(wall_time_us, status->wall_time_us());
    MembershipRequest& request = requests[name];
    request.set_operation(MembershipRequest::RECOVER);
    request.mutable_reachable_names()->Add(names.begin(), names.end());
    request.mutable_recovery_scope()->set_incarnation(status->incarnation());
    // The monitor read its clock earlier than this process does, so its deadline is the earlier one.
    request.mutable_recovery_scope()->set_deadline_us(
        status->clock_us() + std::chrono::floor<microseconds>(deadline - Clock::now()).count());
  }
  for (auto& [name, request] : requests) {
    request.mutable_recovery_scope()->set_highest_term(highest_term);
    request.mutable_recovery_scope()->set_wall_time_us(wall_time_us);
  }
  return requests;
}

// Returns once the monitor has selected a log, or needs none.
Result<void> wait_for_start(client::RequestRouter& router, const std::string& name, TimePoint deadline) {
  while (true) {
    const Result<client::proto::MonitorStatus> status = query_status(router, name, deadline);
    SEQLINK_RETURN_IF_ERROR(status);
    const bool is_waiting = status->state() == "recovering" || status->state() == "failed";
    if (!is_waiting || !status->sync_provider().empty()) return {};
    if (Clock::now() + 2 * kPollInterval >= deadline)
      return make_error(ErrorCode::timed_out, fmt::format("{} still waits: {}", name, status->wait_reason()));
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

Result<void> MonitorAdmin::force_recovery(const std::vector<std::string>& reachable_names) {
  client::RequestRouter& router = *client_.state_->router;
  const TimePoint deadline = Clock::now() + router.get_options().request_timeout;
  const auto requests = prepare_requests(router, reachable_names, deadline);
  SEQLINK_RETURN_IF_ERROR(requests);
  const auto report_unknown_outcome = [deadline](const Error& error) {
    std::this_thread::sleep_until(deadline);
    return make_error(ErrorCode::outcome_unknown,
                      "the recovery may have started, and the request has now expired: " + error.message);
  };
  for (const auto& [name, request] : *requests) {
    Request envelope;
    envelope.set_membership(request.SerializeAsString());
    const Result<Response> response = call_monitor(router, name, std::move(envelope), deadline);
    if (response) continue;
    // Every other error can follow an attempt that the monitor has accepted.
    const ErrorCode code = response.error().code;
    const bool is_refusal = code == ErrorCode::invalid_argument || code == ErrorCode::permission_denied;
    if (is_refusal && name == requests->begin()->first) return tl::make_unexpected(response.error());
    return report_unknown_outcome(response.error());
  }
  for (const std::string& name : reachable_names) {
    if (const Result<void> started = wait_for_start(router, name, deadline); !started)
      return report_unknown_outcome(started.error());
  }
  return {};
}

}  // namespace seqlink
