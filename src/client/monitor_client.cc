#include "seqlink/monitor_client.h"

#include <fmt/core.h>

#include <future>

#include "client/monitor_client_state.h"
#include "common/allocation.h"
#include "common/deadline.h"
#include "common/result.h"
#include "map/map_message.h"

namespace seqlink {
namespace {

using client::check_may_block;
using client::RequestRouter;
using client::start_call;
using client::wait_for_call;
using client::proto::Request;
using client::proto::Response;
using map::proto::AdminRequest;

GetResult to_get_result(Response&& response) {
  GetResult result{.index = response.index()};
  if (response.entries_size() > 0) result.entry = client::take_key_value(*response.mutable_entries(0));
  return result;
}

WriteResult to_write_result(const Response& response) {
  return {response.index(), response.is_applied(), response.previous_version()};
}

ListPage to_list_page(Response&& response) {
  ListPage page{.has_more = response.has_more(), .index = response.index()};
  for (auto& entry : *response.mutable_entries()) page.entries.push_back(client::take_key_value(entry));
  return page;
}

MonitorStatus to_monitor_status(const client::proto::MonitorStatus& status) {
  return {.state = status.state(),
          .wait_reason = status.wait_reason(),
          .waiting_for = {status.waiting_for().begin(), status.waiting_for().end()},
          .cluster_id = status.cluster_id(),
          .leader_name = status.leader_name(),
          .incarnation = status.incarnation(),
          .term = status.term(),
          .commit_index = status.commit_index(),
          .applied_index = status.applied_index(),
          .digest = status.digest(),
          .key_count = status.key_count(),
          .map_epoch = status.map_epoch(),
          .feature_version = std::max<std::uint64_t>(status.feature_version(), 1),
          .max_feature_version = std::max<std::uint64_t>(status.max_feature_version(), 1),
          .session_refusal = status.session_refusal(),
          .sync_provider = status.sync_provider(),
          .sync_received_bytes = status.sync_received_bytes(),
          .sync_received_keys = status.sync_received_keys(),
          .sync_total_keys = status.sync_total_keys(),
          .sync_requesters = {status.sync_requesters().begin(), status.sync_requesters().end()},
          .commit_count = status.commit_count(),
          .election_count = status.election_count(),
          .completed_sync_count = status.completed_sync_count(),
          .completed_sync_bytes = status.completed_sync_bytes(),
          .completed_sync_us = status.completed_sync_us(),
          .max_sync_us = status.max_sync_us(),
          .version = status.version(),
          .member_names = {status.member_names().begin(), status.member_names().end()},
          .member_list_mismatch = status.member_list_mismatch(),
          .is_disk_initialized = status.is_disk_initialized(),
          .is_disk_abstaining = status.is_disk_abstaining(),
          .log_base_index = status.log_base_index(),
          .last_log_term = status.last_log_term(),
          .last_log_index = status.last_log_index(),
          .is_rollback_reported = status.is_rollback_reported(),
          .needs_list_confirmation = status.needs_list_confirmation(),
          .voter_names = {status.voter_names().begin(), status.voter_names().end()},
          .configured_names = {status.configured_names().begin(), status.configured_names().end()},
          .is_disk_unverified = status.is_disk_unverified(),
          .disk_damage = status.disk_damage(),
          .has_intact_peer = status.has_intact_peer(),
          .is_store_behind_log = status.is_store_behind_log(),
          .archive_names = {status.archive_names().begin(), status.archive_names().end()},
          .has_unreadable_record = status.has_unreadable_record(),
          .has_blocking_entry = status.has_blocking_entry(),
          .available_bytes =
              status.has_available_bytes() ? std::optional(status.available_bytes()) : std::nullopt,
          .store_bytes = status.store_bytes(),
          .space_warning = status.space_warning(),
          .is_full = status.is_full()};
}

template <typename T, typename Converter>
RequestRouter::Completion make_completion(MonitorClient::Callback<T> callback, Converter convert) {
  return [callback = std::move(callback), convert](Result<Response>&& response) {
    callback(std::move(response).map(convert));
  };
}

Request make_write_request(std::string key, std::optional<std::string> value) {
  Request request;
  request.mutable_write()->set_key(std::move(key));
  if (value) request.mutable_write()->set_value(std::move(*value));
  return request;
}

Result<DaemonList> call_admin_operation(client::MapCaller& caller, AdminRequest::Operation operation,
                                        const std::vector<std::string>& names) {
  AdminRequest request;
  request.set_operation(operation);
  request.mutable_names()->Add(names.begin(), names.end());
  return caller.call_map_service(std::move(request)).and_then(map::decode_admin_reply);
}

MapEpoch get_epoch(const DaemonList& list) { return list.epoch; }

}  // namespace

MonitorClient::MonitorClient(std::unique_ptr<State> state) : state_(std::move(state)) {}

// The router is closed while state_ is intact, because the last callbacks may start more calls.
MonitorClient::~MonitorClient() {
  if (state_->router->get_fork_detector().is_in_child()) {
    leak_object(std::move(state_));
  } else {
    state_->router->close_router();
  }
}

Result<std::unique_ptr<MonitorClient>> MonitorClient::create(const ProcessConfig& config,
                                                             MonitorClientOptions options) try {
  auto router = RequestRouter::create(config, options);
  SEQLINK_RETURN_IF_ERROR(router);
  auto state = std::make_unique<State>(std::move(*router));
  state->is_daemon = !config.messenger.is_client && get_peer_role(config.messenger.name) == PeerRole::daemon;
  return std::unique_ptr<MonitorClient>(new MonitorClient(std::move(state)));
} catch (const std::bad_alloc&) {
  return make_allocation_error();
}

void MonitorClient::get_value_async(std::string key, Callback<GetResult> callback) {
  Request request;
  request.mutable_get()->set_key(std::move(key));
  state_->router->send_read(std::move(request), make_completion(std::move(callback), to_get_result));
}

void MonitorClient::put_value_async(std::string key, std::string value, Callback<WriteResult> callback) {
  state_->router->send_to_leader(make_write_request(std::move(key), std::move(value)),
                                 make_completion(std::move(callback), to_write_result));
}

void MonitorClient::delete_key_async(std::string key, Callback<WriteResult> callback) {
  state_->router->send_to_leader(make_write_request(std::move(key), std::nullopt),
                                 make_completion(std::move(callback), to_write_result));
}

void MonitorClient::compare_and_set_async(std::string key, WriteCondition condition,
                                          std::optional<std::string> value, Callback<WriteResult> callback) {
  Request request = make_write_request(std::move(key), std::move(value));
  if (auto* expected = std::get_if<ExpectedValue>(&condition)) {
    request.mutable_write()->set_expected_value(std::move(expected->value));
  } else {
    request.mutable_write()->set_expected_version(std::get<ExpectedVersion>(condition).version);
  }
  state_->router->send_to_leader(std::move(request), make_completion(std::move(callback), to_write_result));
}

void MonitorClient::list_keys_async(ListOptions options, Callback<ListPage> callback) {
  Request request;
  request.mutable_list()->set_prefix(std::move(options.prefix));
  request.mutable_list()->set_start_after(std::move(options.start_after));
  request.mutable_list()->set_limit(options.limit);
  request.mutable_list()->set_keys_only(options.keys_only);
  state_->router->send_read(std::move(request), make_completion(std::move(callback), to_list_page));
}

void MonitorClient::post_task(std::function<void()> task) {
  state_->router->schedule_task({}, std::move(task));
}

Result<GetResult> MonitorClient::get_value(std::string key) {
  return wait_for_call<GetResult>([&](auto done) { get_value_async(std::move(key), std::move(done)); });
}

Result<WriteResult> MonitorClient::put_value(std::string key, std::string value) {
  return wait_for_call<WriteResult>(
      [&](auto done) { put_value_async(std::move(key), std::move(value), std::move(done)); });
}

Result<WriteResult> MonitorClient::delete_key(std::string key) {
  return wait_for_call<WriteResult>([&](auto done) { delete_key_async(std::move(key), std::move(done)); });
}

Result<WriteResult> MonitorClient::compare_and_set(std::string key, WriteCondition condition,
                                                   std::optional<std::string> value) {
  return wait_for_call<WriteResult>([&](auto done) {
    compare_and_set_async(std::move(key), std::move(condition), std::move(value), std::move(done));
  });
}

Result<ListPage> MonitorClient::list_keys(ListOptions options) {
  return wait_for_call<ListPage>([&](auto done) { list_keys_async(std::move(options), std::move(done)); });
}

Result<std::vector<MonitorStatus>> MonitorClient::get_monitor_statuses(Duration timeout) {
  SEQLINK_RETURN_IF_ERROR(check_may_block());
  RequestRouter& router = *state_->router;
  SEQLINK_RETURN_IF_ERROR(router.get_fork_detector().check_process("get_monitor_statuses"));
  Request request;
  request.mutable_get_status();
  std::map<std::string, std::future<Result<Response>>> responses;
  for (const auto& monitor : router.get_monitor_addresses()) {
    responses[monitor.first] = start_call<Response>([&](auto done) {
      router.send_to_monitor(monitor.first, request, clamp_timeout(timeout), std::move(done));
    });
  }
  std::vector<MonitorStatus> statuses;
  std::vector<std::string> refusals;
  for (auto& [name, future] : responses) {
    const auto response = future.get();
    if (!response && response.error().code == ErrorCode::shutting_down) SEQLINK_RETURN_IF_ERROR(response);
    if (!response && response.error().code == ErrorCode::permission_denied)
      refusals.push_back(response.error().message);
    statuses.push_back(response
                           ? to_monitor_status(response->status())
                           : MonitorStatus{.state = "unreachable", .wait_reason = response.error().message});
    statuses.back().name = name;
  }
  const auto addresses = router.get_monitor_addresses();
  // The answers came with another member list.
  if (!std::ranges::equal(addresses, responses,
                          [](const auto& left, const auto& right) { return left.first == right.first; })) {
    return get_monitor_statuses(timeout);
  }
  if (refusals.size() * 2 > responses.size()) {
    return make_error(ErrorCode::permission_denied,
                      fmt::format("{} ({})", client::kCertificateRefusal, refusals.back()));
  }
  for (MonitorStatus& status : statuses) status.address = addresses.at(status.name);
  return statuses;
}

Result<std::string> MonitorClient::call_map_service(const std::string& encoded_admin_request) {
  AdminRequest request;
  if (!request.ParseFromString(encoded_admin_request)) {
    return make_error(ErrorCode::invalid_argument, "encoded_admin_request is not a valid AdminRequest");
  }
  return state_->map_caller.call_map_service(std::move(request)).map([](const map::proto::AdminReply& reply) {
    return reply.SerializeAsString();
  });
}

Result<std::string> MonitorClient::call_membership_service(std::string request) {
  Request envelope;
  envelope.set_membership(std::move(request));
  return client::call_leader(*state_->router, std::move(envelope)).map([](const Response& response) {
    return response.membership();
  });
}

Result<DaemonList> MonitorClient::list_daemons(const std::vector<std::string>& names) {
  return call_admin_operation(state_->map_caller, AdminRequest::LIST, names);
}

Result<MapEpoch> MonitorClient::mark_daemons_down(const std::vector<std::string>& names) {
  return call_admin_operation(state_->map_caller, AdminRequest::MARK_DOWN, names).map(get_epoch);
}

Result<MapEpoch> MonitorClient::retire_daemons(const std::vector<std::string>& names) {
  return call_admin_operation(state_->map_caller, AdminRequest::RETIRE, names).map(get_epoch);
}

}  // namespace seqlink
