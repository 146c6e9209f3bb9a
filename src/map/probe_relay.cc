#include "map/probe_relay.h"

#include <fmt/format.h>

#include "common/result.h"
#include "map/timing.h"
#include "map/unresponsive_detector.h"

namespace seqlink::map {
namespace {

// Bounds what clients can make a monitor store. The leader asks the whole host of each.
constexpr std::size_t kMaxClientSuspectCount = 256;

Result<proto::ProbeMessage> decode_message(const std::string& encoded) {
  proto::ProbeMessage message;
  if (message.ParseFromString(encoded)) return message;
  return make_error(ErrorCode::corrupt_data,
                    fmt::format("probe_message of {} bytes is malformed", encoded.size()));
}

}  // namespace

Result<void> ProbeRelay::handle_client_message(const std::string& peer_name, const std::string& encoded,
                                               bool may_ack, TimePoint now) {
  auto message = decode_message(encoded);
  SEQLINK_RETURN_IF_ERROR(message);
  const std::string& name = message->report().name();
  if (!message->has_report() || (!name.empty() && name != get_certificate_name(peer_name)))
    return make_error(ErrorCode::permission_denied, "expected the peer's own report in probe_message");
  if (may_ack && message->report().needs_ack()) {
    proto::ProbeMessage ack;
    ack.set_ack(true);
    host_.send_map_message(peer_name, make_map_message(ack.SerializeAsString()));
  }
  if (name.empty()) {
    add_client_suspects(message->report().unanswered_peers(), message->report().timeout_ms());
  } else {
    store_report(std::move(*message->mutable_report()), now);
  }
  return {};
}

Result<void> ProbeRelay::handle_monitor_message(const std::string& encoded, TimePoint now) {
  auto message = decode_message(encoded);
  SEQLINK_RETURN_IF_ERROR(message);
  send_queries_to_daemons(message->query_batch());
  add_client_suspects(message->report_batch().client_suspects(), message->report_batch().client_timeout_ms());
  for (proto::ProbeReport& report : *message->mutable_report_batch()->mutable_reports())
    store_report(std::move(report), now);
  return {};
}

void ProbeRelay::store_report(proto::ProbeReport report, TimePoint now) {
  const MapEntry* entry = map_.find_entry(report.name());
  if (entry == nullptr || entry->boot_nonce != report.boot_nonce()) return;
  StoredReport& stored = reports_[entry->name];
  // The daemon has changed its monitor, and the previous one passed this on late.
  if (stored.report.boot_nonce() == report.boot_nonce() && stored.report.sequence() >= report.sequence())
    return;
  has_urgent_report_ |= report.is_urgent();
  stored = {std::move(report), now};
  unforwarded_names_.insert(entry->name);
}

void ProbeRelay::add_client_suspects(const google::protobuf::RepeatedField<std::uint64_t>& peer_keys,
                                     std::uint32_t timeout_ms) {
  if (!peer_keys.empty() && timeout_ms > 0 && (client_timeout_ms_ == 0 || timeout_ms < client_timeout_ms_))
    client_timeout_ms_ = timeout_ms;
  for (const std::uint64_t key : peer_keys) {
    if (client_suspects_.size() == kMaxClientSuspectCount) return;
    client_suspects_.insert(key);
  }
}

void ProbeRelay::handle_leader_change() {
  for (const auto& [name, stored] : reports_) unforwarded_names_.insert(name);
  has_urgent_report_ = true;
}

proto::ProbeReportBatch ProbeRelay::take_reports(TimePoint now) {
  has_urgent_report_ = false;
  proto::ProbeReportBatch batch;
  for (const std::string& name : std::exchange(unforwarded_names_, {})) {
    const auto stored = reports_.find(name);
    if (now - stored->second.arrival_time <= kReportLifetime) {
      *batch.add_reports() = stored->second.report;
    } else {
      reports_.erase(stored);
    }
  }
  for (const std::uint64_t key : std::exchange(client_suspects_, {})) batch.add_client_suspects(key);
  batch.set_client_timeout_ms(std::exchange(client_timeout_ms_, 0));
  return batch;
}

std::string ProbeRelay::take_encoded_reports(TimePoint now) {
  proto::ProbeReportBatch batch = take_reports(now);
  if (batch.reports().empty() && batch.client_suspects().empty()) return {};
  proto::ProbeMessage message;
  *message.mutable_report_batch() = std::move(batch);
  return message.SerializeAsString();
}

void ProbeRelay::forward_urgent_reports(const std::string& leader_name, TimePoint now) {
  if (!has_urgent_report_ && client_suspects_.empty()) return;
  std::string encoded = take_encoded_reports(now);
  if (!encoded.empty()) host_.send_map_message(leader_name, make_map_message(std::move(encoded)));
}

void ProbeRelay::exchange_with_detector(UnresponsiveDetector& detector, TimePoint now) {
  const proto::ProbeReportBatch batch = take_reports(now);
  for (const proto::ProbeReport& report : batch.reports()) detector.record_report(report, now);
  for (const std::uint64_t key : batch.client_suspects())
    detector.record_client_suspect(key, std::chrono::milliseconds(batch.client_timeout_ms()));
  detector.evaluate_daemons(now);
  proto::ProbeQueryBatch queries = detector.take_queries();
  if (queries.entries().empty()) return;
  proto::ProbeMessage message;
  *message.mutable_query_batch() = std::move(queries);
  const Message encoded = make_map_message(message.SerializeAsString());
  for (const std::string& name : monitor_names_) host_.send_map_message(name, encoded);
  send_queries_to_daemons(message.query_batch());
}

void ProbeRelay::send_queries_to_daemons(const proto::ProbeQueryBatch& batch) {
  for (const proto::ProbeQueryBatch::Entry& entry : batch.entries()) {
    // The name of a session is that of its certificate, followed by that of the instance.
    for (auto session = daemon_sessions_.lower_bound(entry.daemon_name());
         session != daemon_sessions_.end() && get_certificate_name(*session) == entry.daemon_name();
         ++session) {
      proto::ProbeMessage message;
      *message.mutable_query() = entry.query();
      host_.send_map_message(*session, make_map_message(message.SerializeAsString()));
    }
  }
}

Message ProbeRelay::make_map_message(std::string probe_message) const {
  proto::MapMessage body;
  body.set_cluster_id(cluster_id_);
  body.set_probe_message(std::move(probe_message));
  return encode_map_message(std::move(body));
}

}  // namespace seqlink::map
