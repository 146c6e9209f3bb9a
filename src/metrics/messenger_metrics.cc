#include "metrics/messenger_metrics.h"

#include <algorithm>
#include <chrono>

#include "common/allocation.h"
#include "common/log.h"
#include "seqlink/version.h"

namespace seqlink::metrics {
namespace {

Metric make_counter(const char* name, const char* help, std::uint64_t value) {
  return {std::string("seqlink_") + name + "_total", help, MetricType::counter, static_cast<double>(value)};
}

Metric make_gauge(const char* name, const char* help, std::uint64_t value) {
  return {std::string("seqlink_") + name, help, MetricType::gauge, static_cast<double>(value)};
}

Metric make_duration_gauge(const char* name, const char* help, Duration value) {
  return {std::string("seqlink_") + name + "_seconds", help, MetricType::gauge,
          std::chrono::duration<double>(value).count()};
}

}  // namespace

std::vector<Metric> convert_messenger_metrics(const MessengerMetrics& values) {
  std::vector<Metric> metrics = {
      make_counter("messages_accepted", "Messages accepted by send.", values.messages_accepted),
      make_counter("messages_delivered", "Messages passed to on_message.", values.messages_delivered),
      make_counter("messages_replayed", "Messages sent again after a reconnect.", values.messages_replayed),
      make_counter("accepted_payload_bytes", "Payload bytes accepted by send.",
                   values.payload_bytes_accepted),
      make_counter("delivered_payload_bytes", "Payload bytes passed to on_message.",
                   values.payload_bytes_delivered),
      make_counter("would_block", "Sends refused because a queue was full.", values.would_block_count),
      make_counter("overload_refusals", "Sends refused because queues exceeded target_queueing_delay.",
                   values.overload_refusal_count),
      make_counter("tenant_limit_refusals", "Sessions and calls that the limits of any tenant have refused.",
                   values.tenant_refusal_count),
      make_counter("calls_withdrawn", "Calls that ended while they were deferred, and were never sent.",
                   values.calls_withdrawn),
      make_counter("call_groups", "Call groups that started.", values.call_groups_started),
      make_counter("group_calls", "Calls to the targets of call groups, without spares.",
                   values.group_calls_started),
      make_counter("late_calls", "Calls of call groups that became late.", values.late_calls),
      make_counter("hedges", "Spares that call groups started for late calls.", values.hedges_started),
      make_counter("failovers", "Spares that call groups started for failed calls and failed peers.",
                   values.failovers_started),
      make_counter("spares_denied", "Times that a call group got no spare from its budget.",
                   values.spares_denied),
      make_counter("slow_calls", "Incoming and outgoing calls that ended after slow_call_threshold.",
                   values.slow_call_count),
      make_counter("session_resets", "Sessions that ended.", values.session_resets),
      make_counter("handshakes", "Connections that became active.", values.handshakes),
      make_counter("handshakes_during_handler_stall", "Handshakes completed while a handler was blocked.",
                   values.handshakes_during_handler_stall),
      make_counter("resumed_tls_handshakes", "Connections that resumed without certificates.",
                   values.resumed_tls_handshakes),
      make_counter("failed_handshakes", "Connection attempts that failed.", values.failed_handshakes),
      make_counter("path_replacements", "Connections replaced because TCP got no acknowledgement.",
                   values.path_replacement_count),
      make_counter("protocol_errors", "Connections closed for invalid input.", values.protocol_errors),
      make_counter("accept_errors", "Failed accept system calls.", values.accept_errors),
      make_counter("socket_writes", "Socket write system calls.", values.socket_writes),
      make_duration_gauge("max_handshake_duration", "Longest connection attempt since the process started.",
                          values.max_handshake_duration),
      make_gauge("sessions", "Sessions that have not ended, except those of disconnected clients.",
                 values.session_count),
      make_gauge("connected_sessions", "Sessions with an active connection.", values.connected_session_count),
      make_gauge("send_queue_bytes", "Bytes deferred, or accepted and not confirmed.",
                 values.send_queue_bytes),
      make_gauge("deferred_bytes", "The deferred part of seqlink_send_queue_bytes.", values.deferred_bytes),
      make_gauge("peak_send_queue_bytes", "Maximum of seqlink_send_queue_bytes.",
                 values.peak_send_queue_bytes),
      make_gauge("inbox_bytes", "Bytes received and not released.", values.inbox_bytes),
      make_gauge("peak_inbox_bytes", "Maximum of seqlink_inbox_bytes.", values.peak_inbox_bytes),
      make_duration_gauge("dispatch_stall", "Elapsed time of the longest running handler.",
                          values.dispatch_stall),
      make_duration_gauge("max_unconfirmed_age", "Age of the oldest message that a peer has not confirmed.",
                          values.max_unconfirmed_age),
      make_gauge("stalled_channels", "Channels whose oldest received message is unconfirmed for 5 s or more.",
                 values.stalled_channels.size()),
  };
  for (const StalledChannel& stalled : values.stalled_channels) {
    metrics.push_back(make_duration_gauge(
        "channel_stall", "Age of a stalled channel's oldest unconfirmed delivery.", stalled.duration));
    metrics.back().labels = {{"peer", stalled.peer_name}, {"channel", std::to_string(stalled.channel)}};
  }
  for (const BadPath& path : values.bad_paths) {
    metrics.push_back(
        make_gauge("bad_path_replacements",
                   "Connections replaced between two addresses, until 10 minutes after the last.",
                   path.replacement_count));
    metrics.back().labels = {{"local_ip", path.local_ip}, {"remote_ip", path.remote_ip}};
  }
  return metrics;
}

std::vector<Metric> convert_tenant_metrics(std::vector<TenantStatus> tenants) {
  std::vector<Metric> metrics{
      make_gauge("tenants", "Certificate names of clients with a session.", tenants.size())};
  const auto largest_end = tenants.begin() + std::min(std::ssize(tenants), kMaxTenantSeriesCount);
  const auto add_series = [&](auto make_metric, const char* name, const char* help,
                              std::uint64_t TenantStatus::* value) {
    // The names break ties, so that equal tenants do not replace each other's series at each scrape.
    std::ranges::partial_sort(tenants, largest_end, std::greater(), [&](const TenantStatus& tenant) {
      return std::tie(tenant.*value, tenant.name);
    });
    for (auto tenant = tenants.begin(); tenant != largest_end; ++tenant)
      metrics.emplace_back(make_metric(name, help, (*tenant).*value)).labels = {{"tenant", tenant->name}};
  };
  add_series(make_gauge, "tenant_sessions", "Sessions of a tenant.", &TenantStatus::session_count);
  add_series(make_gauge, "tenant_dispatched_messages",
             "A tenant's messages that the application has not confirmed.", &TenantStatus::dispatched_count);
  add_series(make_gauge, "tenant_waiting_messages", "A tenant's messages that wait for their dispatch.",
             &TenantStatus::waiting_count);
  add_series(make_gauge, "tenant_inbox_bytes", "A tenant's part of seqlink_inbox_bytes.",
             &TenantStatus::inbox_bytes);
  add_series(make_gauge, "tenant_send_queue_bytes", "A tenant's part of seqlink_send_queue_bytes.",
             &TenantStatus::send_queue_bytes);
  add_series(make_counter, "tenant_received_messages", "Messages received from a tenant.",
             &TenantStatus::messages_received);
  add_series(make_counter, "tenant_received_payload_bytes", "Payload bytes received from a tenant.",
             &TenantStatus::payload_bytes_received);
  add_series(make_counter, "tenant_refusals", "Sessions and calls that a tenant's limits have refused.",
             &TenantStatus::limit_refusal_count);
  return metrics;
}

std::vector<Metric> collect_process_metrics(const Messenger& messenger) {
  std::vector<Metric> metrics = {
      make_counter("dropped_log_lines", "Log lines dropped because the log was blocked.",
                   get_dropped_log_line_count()),
      make_counter("failed_allocations", "Attempts of the library to allocate that found no memory.",
                   get_allocation_failure_count()),
      make_gauge("build_info", "Always 1. The label is the library's version.", 1),
  };
  metrics.back().labels = {{"version", std::string(kVersion)}};
  // Two certificates can share both their name and their key, so the index distinguishes the series.
  for (std::size_t index = 0; const CertificateInfo& certificate : messenger.list_certificates()) {
    metrics.push_back({"seqlink_certificate_expiry_timestamp_seconds",
                       "Unix time at which a certificate expires. Index 0 is the process's own.",
                       MetricType::gauge,
                       static_cast<double>(certificate.expires_at.time_since_epoch().count()),
                       {{"index", std::to_string(index++)}, {"name", certificate.name}}});
  }
  return metrics;
}

}  // namespace seqlink::metrics
