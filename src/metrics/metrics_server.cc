#include <prometheus/check_names.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "common/allocation.h"
#include "common/fork.h"
#include "common/log.h"
#include "common/result.h"
#include "metrics/messenger_metrics.h"
#include "metrics/scrape_server.h"
#include "seqlink/metrics.h"
#include "transport/socket.h"

namespace seqlink::metrics {
namespace {

void add_metric(std::vector<prometheus::MetricFamily>& families, const Metric& metric) {
  const auto has_valid_name = [](const auto& label) { return prometheus::CheckLabelName(label.first); };
  if (!prometheus::CheckMetricName(metric.name) || !std::ranges::all_of(metric.labels, has_valid_name)) {
    SEQLINK_LOG(warning, "metric '{}' omitted: its name or a label name is invalid", metric.name);
    return;
  }
  auto family = std::ranges::find(families, metric.name, &prometheus::MetricFamily::name);
  if (family == families.end()) {
    // The serializer escapes label values, but writes the help text unchanged.
    std::string help = metric.help;
    std::ranges::replace_if(help, [](char byte) { return byte == '\n' || byte == '\\'; }, ' ');
    const auto type =
        metric.type == MetricType::counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    family = families.insert(family, {.name = metric.name, .help = std::move(help), .type = type});
  }
  prometheus::ClientMetric& series = family->metric.emplace_back();
  series.counter.value = series.gauge.value = metric.value;
  for (const auto& [name, value] : metric.labels) series.label.push_back({name, value});
}

prometheus::MetricFamily convert_confirmation_latency(const LatencyHistogram& latency) {
  using Seconds = std::chrono::duration<double>;
  prometheus::ClientMetric series;
  auto& histogram = series.histogram;
  histogram.sample_sum = Seconds(latency.sum).count();
  for (Duration bound = LatencyHistogram::kFirstBound; const std::uint64_t count : latency.counts) {
    histogram.sample_count += count;
    histogram.bucket.push_back({histogram.sample_count, Seconds(bound).count()});
    bound *= 2;
  }
  histogram.bucket.back().upper_bound = HUGE_VAL;
  return {"seqlink_confirmation_latency_seconds",
          "Time from the first write of a message to its confirmation, for a sample of the messages.",
          prometheus::MetricType::Histogram,
          {std::move(series)}};
}

std::string format_metrics(const Messenger& messenger, const MetricsCollector& collector) {
  const MessengerMetrics values = messenger.get_metrics();
  std::vector families{convert_confirmation_latency(values.confirmation_latency)};
  for (const auto& metrics :
       {convert_messenger_metrics(values), convert_tenant_metrics(messenger.list_tenants()),
        collect_process_metrics(messenger), collector ? collector() : std::vector<Metric>()}) {
    for (const Metric& metric : metrics) add_metric(families, metric);
  }
  return retry_allocation([&] {
    std::ostringstream text;
    text.exceptions(std::ios::badbit);  // The stream would hide std::bad_alloc, and truncate the text.
    prometheus::TextSerializer().Serialize(text, families);
    return std::move(text).str();
  });
}

class PrometheusServer final : public MetricsServer {
 public:
  PrometheusServer(Address listen_address, std::unique_ptr<ScrapeServer> server)
      : listen_address_(std::move(listen_address)), server_(std::move(server)) {}

  ~PrometheusServer() override {
    if (fork_detector_.is_in_child()) leak_object(std::move(server_));
  }

  Address get_listen_address() const override { return listen_address_; }

 private:
  ForkDetector fork_detector_;
  Address listen_address_;
  std::unique_ptr<ScrapeServer> server_;
};

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::create(const Address& listen_address,
                                                             const Messenger& messenger,
                                                             MetricsCollector collector) {
  auto listener = transport::open_listener(listen_address);
  if (!listener) return make_error(ErrorCode::io_error, "serve metrics: " + listener.error().message);
  auto address = transport::get_local_address(listener->get());
  SEQLINK_RETURN_IF_ERROR(address);
  auto server = ScrapeServer::create(std::move(*listener), [&messenger, collector = std::move(collector)] {
    return format_metrics(messenger, collector);
  });
  SEQLINK_RETURN_IF_ERROR(server);
  return std::make_unique<PrometheusServer>(std::move(*address), std::move(*server));
}

}  // namespace seqlink::metrics
