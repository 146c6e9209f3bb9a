// MonitorClient's calls for the map's values and history.
#include "client/monitor_client_state.h"
#include "common/result.h"
#include "map/map_history.h"
#include "map/map_values.h"

namespace seqlink {

using map::proto::AdminReply;
using map::proto::AdminRequest;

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
