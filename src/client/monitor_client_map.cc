// MonitorClient's calls for the map's values, blocklist and history.
#include "client/monitor_client_state.h"
#include "common/result.h"
#include "map/blocklist.h"
#include "map/map_history.h"
#include "map/map_values.h"

namespace seqlink {

using map::proto::AdminReply;
using map::proto::AdminRequest;

namespace {

Result<MapEpoch> change_blocklist(client::MapCaller& caller, const ClientId& client_id, Duration duration) {
  SEQLINK_RETURN_IF_ERROR(validate_client_id(client_id));
  AdminRequest request;
  request.set_operation(AdminRequest::CHANGE_BLOCKLIST);
  request.set_key(client_id);
  request.set_duration_ms(
      static_cast<std::uint64_t>(std::chrono::ceil<std::chrono::milliseconds>(duration).count()));
  return caller.call_map_service(std::move(request)).map([](const AdminReply& reply) {
    return MapEpoch{reply.epoch()};
  });
}

}  // namespace

Result<MapEpoch> MonitorClient::blocklist_client(const ClientId& client_id, Duration duration) {
  SEQLINK_RETURN_IF_ERROR(map::validate_blocklist_duration("duration", duration));
  return change_blocklist(state_->map_caller, client_id, duration);
}

Result<MapEpoch> MonitorClient::unblocklist_client(const ClientId& client_id) {
  return change_blocklist(state_->map_caller, client_id, Duration::zero());
}

Result<std::vector<BlocklistEntry>> MonitorClient::list_blocklist() {
  AdminRequest request;
  request.set_operation(AdminRequest::READ_BLOCKLIST);
  const Result<AdminReply> reply = state_->map_caller.call_map_service(std::move(request));
  SEQLINK_RETURN_IF_ERROR(reply);
  Result<std::vector<BlocklistEntry>> entries = map::decode_blocklist_records(reply->blocklist_records());
  SEQLINK_RETURN_IF_ERROR(entries);
  for (int index = 0; index < std::min(reply->blocklist_records_size(), reply->remaining_times_ms_size());
       ++index) {
    (*entries)[static_cast<std::size_t>(index)].remaining_time =
        std::chrono::milliseconds(reply->remaining_times_ms(index));
  }
  return entries;
}

ClientId MonitorClient::get_client_id() const { return state_->router->get_client_id(); }

Result<MapValueResult> MonitorClient::set_map_value(std::string key, std::optional<std::string> value,
                                                    MapValueCondition condition) {
  SEQLINK_RETURN_IF_ERROR(map::validate_value(key, value ? value->size() : 0));
  AdminRequest request;
  request.set_operation(AdminRequest::CHANGE_VALUE);
  request.set_key(std::move(key));
  if (value) request.set_value(std::move(*value));
  if (condition.map_epoch) request.set_expected_map_epoch(condition.map_epoch->value);
  if (condition.value_epoch) request.set_expected_value_epoch(condition.value_epoch->value);
  return state_->map_caller.call_map_service(std::move(request)).map([](const AdminReply& reply) {
    return MapValueResult{{reply.epoch()}, !reply.has_failed_condition()};
  });
}

Result<std::optional<MapValue>> MonitorClient::get_map_value(std::string key) {
  SEQLINK_RETURN_IF_ERROR(map::validate_value(key, 0));
  AdminRequest request;
  request.set_operation(AdminRequest::READ_VALUE);
  request.set_key(std::move(key));
  const Result<AdminReply> reply = state_->map_caller.call_map_service(std::move(request));
  SEQLINK_RETURN_IF_ERROR(reply);
  Result<std::vector<MapValue>> values = map::decode_value_records(reply->value_records());
  SEQLINK_RETURN_IF_ERROR(values);
  return values->empty() ? std::nullopt : std::optional(std::move(values->front()));
}

Result<MapEpoch> MonitorClient::get_map_epoch() {
  AdminRequest request;
  request.set_operation(AdminRequest::READ_VALUE);  // No value has the empty key.
  return state_->map_caller.call_map_service(std::move(request)).map([](const AdminReply& reply) {
    return MapEpoch{reply.epoch()};
  });
}

Result<std::vector<MapChange>> MonitorClient::list_map_changes(std::optional<MapEpoch> after_epoch) {
  return map::list_map_changes(after_epoch, [this](std::optional<MapEpoch> epoch) {
    AdminRequest request;
    request.set_operation(AdminRequest::READ_HISTORY);
    if (epoch) request.set_after_epoch(epoch->value);
    return state_->map_caller.call_map_service(std::move(request)).map([](AdminReply&& reply) {
      return std::move(*reply.mutable_history_page());
    });
  });
}

}  // namespace seqlink
