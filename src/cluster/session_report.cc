#include "cluster/session_report.h"

#include <algorithm>

#include "map/map_message.h"
#include "metrics/messenger_metrics.h"

namespace seqlink::cluster {
namespace {

std::uint64_t to_microseconds(Duration duration) {
  return static_cast<std::uint64_t>(std::max(duration, Duration::zero()) / std::chrono::microseconds(1));
}

void fill_session_row(const SessionStatus& session, map::proto::SessionRow& row) {
  row.set_peer_name(session.peer_name);
  if (session.peer_address) row.set_peer_address(to_string(*session.peer_address));
  row.set_peer_incarnation(session.peer_incarnation.value);
  row.set_connection_state(std::string(to_string(session.connection.state)));
  row.set_connection_count(session.connection.connection_count);
  row.set_is_paused(session.is_paused);
  row.set_queued_messages(session.queued_messages);
  row.set_queued_bytes(session.queued_bytes);
  row.set_inbox_bytes(session.inbox_bytes);
  row.set_send_credit_bytes(session.send_credit_bytes);
  row.set_round_trip_us(to_microseconds(session.round_trip_time));
  row.set_silence_us(to_microseconds(session.silence));
  row.set_peer_dispatch_stall_us(to_microseconds(session.peer_dispatch_stall));
  row.set_transmit_stall_us(to_microseconds(session.transmit_stall));
  row.set_delivery_stall_us(to_microseconds(session.delivery_stall));
  row.set_unconfirmed_age_us(to_microseconds(session.unconfirmed_age));
  row.set_unanswered_probe_age_us(to_microseconds(session.unanswered_probe_age));
  if (session.last_reset_reason)
    row.set_last_reset_reason(std::string(to_string(*session.last_reset_reason)));
  row.set_last_connection_error(session.last_connection_error);
}

map::proto::SessionReport make_empty_report(const Messenger& messenger) {
  map::proto::SessionReport report;
  report.set_version(map::kFormatVersion);
  report.set_name(messenger.get_name());
  report.set_incarnation(messenger.get_incarnation().value);
  return report;
}

}  // namespace

map::proto::SessionReport make_slow_call_report(const Messenger& messenger, Duration threshold) {
  map::proto::SessionReport report = make_empty_report(messenger);
  map::proto::SlowCallReport& slow_calls = *report.mutable_slow_calls();
  slow_calls.set_threshold_us(to_microseconds(threshold));
  const TimePoint now = Clock::now();
  for (const SlowCall& call : messenger.list_slow_calls()) {
    map::proto::SlowCallRow& row = *slow_calls.add_calls();
    row.set_peer_name(call.peer_name);
    row.set_is_incoming(call.is_incoming);
    row.set_channel(call.channel);
    row.set_age_us(to_microseconds(now - call.start_time));
    for (const Duration time : call.stage_times) row.add_stage_times_us(to_microseconds(time));
    row.mutable_result()->assign(call.result);
  }
  slow_calls.set_call_count(messenger.get_metrics().slow_call_count);
  return report;
}

map::proto::SessionReport make_session_report(const Messenger& messenger) {
  map::proto::SessionReport report = make_empty_report(messenger);
  std::vector<SessionStatus> sessions = messenger.list_sessions();
  std::ranges::sort(sessions, {}, &SessionStatus::peer_name);
  for (const SessionStatus& session : sessions) {
    if (!session.peer_name.starts_with(map::kAdminPrefix)) fill_session_row(session, *report.add_sessions());
  }
  for (const metrics::Metric& metric : metrics::convert_messenger_metrics(messenger.get_metrics())) {
    map::proto::MetricValue& value = *report.add_metrics();
    value.set_name(metric.name);
    value.set_value(metric.value);
  }
  return report;
}

}  // namespace seqlink::cluster
