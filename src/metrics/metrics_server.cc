#include <prometheus/check_names.h>
#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>

#include <algorithm>
#include <exception>
#include <optional>
#include <thread>

#include "common/log.h"
#include "metrics/messenger_metrics.h"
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

class MessengerCollectable : public prometheus::Collectable {
 public:
  MessengerCollectable(const Messenger& messenger, MetricsCollector collector)
      : messenger_(messenger), collector_(std::move(collector)) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    std::vector<prometheus::MetricFamily> families;
    for (const Metric& metric : convert_messenger_metrics(messenger_.get_metrics()))
      add_metric(families, metric);
    if (collector_) {
      for (const Metric& metric : collector_()) add_metric(families, metric);
    }
    return families;
  }

 private:
  const Messenger& messenger_;
  MetricsCollector collector_;
};

class PrometheusServer final : public MetricsServer {
 public:
  PrometheusServer(const Address& listen_address, const Messenger& messenger, MetricsCollector collector)
      : listen_ip_(listen_address.ip),
        collectable_(std::make_shared<MessengerCollectable>(messenger, std::move(collector))),
        // request_timeout_ms bounds how long an idle client occupies one of the two worker threads.
        exposer_(std::in_place, std::vector<std::string>{"listening_ports", to_string(listen_address),
                                                         "num_threads", "2", "request_timeout_ms", "3000"}) {
    exposer_->RegisterCollectable(collectable_);
  }

  // The listening thread checks its stop flag only after a connection or a 2 s poll, so this makes
  // connections.
  ~PrometheusServer() override {
    const std::jthread waker([address = get_listen_address()](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        std::ignore = transport::start_connect(address.ip, address);
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
      }
    });
    exposer_.reset();
  }

  Address get_listen_address() const override {
    return {listen_ip_, static_cast<std::uint16_t>(exposer_->GetListeningPorts().front())};
  }

 private:
  std::string listen_ip_;
  std::shared_ptr<MessengerCollectable> collectable_;
  std::optional<prometheus::Exposer> exposer_;
};

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::create(const Address& listen_address,
                                                             const Messenger& messenger,
                                                             MetricsCollector collector) {
  try {
    return std::make_unique<PrometheusServer>(listen_address, messenger, std::move(collector));
  } catch (const std::exception& error) {
    return make_error(ErrorCode::io_error,
                      fmt::format("listen for metrics on {}: {}", to_string(listen_address), error.what()));
  }
}

}  // namespace seqlink::metrics
