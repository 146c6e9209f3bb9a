// The client's side of `seqlink monitor recover`.
//
// The first round changes nothing. The second fences each monitor, and the monitors do the rest. A request
// can wait for a paused monitor without limit, so each has a deadline on that monitor's clock, which passes
// before the call returns.
#include <fmt/format.h>

#include <random>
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

std::future<Result<Response>> start_monitor_call(client::RequestRouter& router, const std::string& name,
                                                 Request request, TimePoint deadline) {
  return client::start_call<Response>([&](auto done) {
    router.send_to_monitor(name, std::move(request), deadline - Clock::now(), std::move(done));
  });
}

Result<client::proto::MonitorStatus> query_status(client::RequestRouter& router, const std::string& name,
                                                  TimePoint deadline) {
  Request request;
  request.mutable_get_status();
  return start_monitor_call(router, name, std::move(request), deadline)
      .get()
      .map([](const Response& response) { return response.status(); });
}

std::future<Result<Response>> start_membership_call(client::RequestRouter& router, const std::string& name,
                                                    const MembershipRequest& request, TimePoint deadline) {
  Request envelope;
  envelope.set_membership(request.SerializeAsString());
  return start_monitor_call(router, name, std::move(envelope), deadline);
}

// Changes nothing on the monitors.
Result<std::map<std::string, MembershipRequest>> prepare_requests(client::RequestRouter& router,
                                                                  const std::vector<std::string>& names,
                                                                  TimePoint deadline) {
  MembershipRequest query;
  query.set_operation(MembershipRequest::PREPARE_RECOVERY);
  query.mutable_reachable_names()->Add(names.begin(), names.end());
  std::random_device random_device;
  client::proto::RecoveryScope shared_scope;
  shared_scope.set_history_id(std::uniform_int_distribution<std::uint64_t>(1)(random_device));
  MembershipRequest::Operation operation = MembershipRequest::RECOVER;
  std::map<std::string, MembershipRequest> requests;
  // In parallel, because each monitor can wait for a member that does not answer.
  std::map<std::string, std::future<Result<Response>>> replies;
  for (const std::string& name : names) replies[name] = start_membership_call(router, name, query, deadline);
  for (auto& [name, future] : replies) {
    const Result<Response> reply = future.get();
    SEQLINK_RETURN_IF_ERROR(reply);
    client::proto::RecoveryOutlook outlook;
    if (!outlook.ParseFromString(reply->membership()))
      return make_error(ErrorCode::protocol_error,
                        fmt::format("the recovery outlook of {} is malformed", name));
    shared_scope.set_highest_term(std::max(shared_scope.highest_term(), outlook.highest_term()));
    shared_scope.set_wall_time_us(std::max(shared_scope.wall_time_us(), outlook.wall_time_us()));
    if (outlook.needs_only_list_confirmation()) operation = MembershipRequest::CONFIRM_LIST;
    client::proto::RecoveryScope& scope =
        *requests.emplace(name, query).first->second.mutable_recovery_scope();
    scope.set_incarnation(outlook.incarnation());
    // The monitor read its clock earlier than this process does, so its deadline is the earlier one.
    scope.set_deadline_us(outlook.clock_us() +
                          std::chrono::floor<microseconds>(deadline - Clock::now()).count());
  }
  for (auto& [name, request] : requests) {
    request.set_operation(operation);
    request.mutable_recovery_scope()->MergeFrom(shared_scope);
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
  SEQLINK_RETURN_IF_ERROR(client::check_may_block());
  client::RequestRouter& router = *client_.state_->router;
  const TimePoint deadline = Clock::now() + router.get_options().request_timeout;
  const auto requests = prepare_requests(router, reachable_names, deadline);
  SEQLINK_RETURN_IF_ERROR(requests);
  const auto report_unknown_outcome = [deadline](const Error& error) {
    std::this_thread::sleep_until(deadline);
    return make_error(
        ErrorCode::outcome_unknown,
        "the recovery may have started; repeat the command if `seqlink status` advises it: " + error.message);
  };
  for (const auto& [name, request] : *requests) {
    const Result<Response> response = start_membership_call(router, name, request, deadline).get();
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
