#include "seqlink/daemon_admin.h"

#include <algorithm>

#include "common/result.h"
#include "map/map_message.h"

namespace seqlink {
namespace {

using map::proto::AdminRequest;

std::string encode_request(AdminRequest::Operation operation, const std::vector<std::string>& names) {
  AdminRequest request;
  request.set_operation(operation);
  request.mutable_names()->Assign(names.begin(), names.end());
  return request.SerializeAsString();
}

MapEpoch get_epoch(const DaemonList& list) { return list.epoch; }
ClusterSettings get_settings(const DaemonList& list) { return list.settings; }

}  // namespace

Result<DaemonList> DaemonAdmin::send_request(const std::string& encoded_request) {
  const auto encoded_reply = client_.call_map_service(encoded_request);
  SEQLINK_RETURN_IF_ERROR(encoded_reply);
  map::proto::AdminReply reply;
  if (!reply.ParseFromString(*encoded_reply))
    return make_error(ErrorCode::protocol_error, "the reply of the map service is malformed");
  return map::decode_admin_reply(reply);
}

Result<MapEpoch> DaemonAdmin::hold_daemons(const std::vector<std::string>& names) {
  return send_request(encode_request(AdminRequest::HOLD, names)).map(get_epoch);
}

Result<MapEpoch> DaemonAdmin::release_daemons(const std::vector<std::string>& names) {
  return send_request(encode_request(AdminRequest::RELEASE, names)).map(get_epoch);
}

Result<MapEpoch> DaemonAdmin::remove_daemons(const std::vector<std::string>& names) {
  return send_request(encode_request(AdminRequest::REMOVE, names)).map(get_epoch);
}

Result<ClusterSettings> DaemonAdmin::set_timers(
    const std::map<std::string, std::optional<Duration>>& timers) {
  using std::chrono::milliseconds;
  AdminRequest request;
  request.set_operation(AdminRequest::SET_TIMERS);
  for (const auto& [name, value] : timers) {
    map::proto::Timer& timer = *request.add_timers();
    timer.set_name(name);
    // 0 would select the default, instead of being refused as too small.
    if (value)
      timer.set_value_ms(
          static_cast<std::uint64_t>(std::max<Duration>(*value, milliseconds(1)) / milliseconds(1)));
  }
  return send_request(request.SerializeAsString()).map(get_settings);
}

Result<ClusterSettings> DaemonAdmin::start_maintenance(const std::vector<std::string>& hosts) {
  return send_request(encode_request(AdminRequest::START_MAINTENANCE, hosts)).map(get_settings);
}

Result<ClusterSettings> DaemonAdmin::end_maintenance(const std::vector<std::string>& hosts) {
  return send_request(encode_request(AdminRequest::END_MAINTENANCE, hosts)).map(get_settings);
}

}  // namespace seqlink
