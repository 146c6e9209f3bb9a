// A Prometheus endpoint: GET /metrics returns a messenger's counters and the application's own values.
//
// The server has no authentication or encryption. It owns one thread, and does work only during a scrape.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "seqlink/messenger.h"

namespace seqlink::metrics {

enum class MetricType { counter, gauge };

// One time series. Series with the same name form one family, which takes the first one's help and type.
struct Metric {
  std::string name;  // In full, such as "store_writes_total". An invalid name is logged and omitted.
  std::string help;
  MetricType type = MetricType::gauge;
  double value = 0;
  std::map<std::string, std::string> labels = {};  // Keep the values few: no label for each peer.
};

// Runs on the server's thread for each scrape. It must not throw.
using MetricsCollector = std::function<std::vector<Metric>()>;

class MetricsServer {
 public:
  // Listens on `listen_address` (port 0 picks a free port). `messenger`, and whatever `collector` uses, must
  // outlive the server. Errors: io_error (the address cannot be bound), resource_exhausted (no thread can
  // be created).
  [[nodiscard]] static Result<std::unique_ptr<MetricsServer>> create(const Address& listen_address,
                                                                     const Messenger& messenger,
                                                                     MetricsCollector collector = {});

  // Waits for running scrapes.
  virtual ~MetricsServer() = default;

  [[nodiscard]] virtual Address get_listen_address() const = 0;
};

}  // namespace seqlink::metrics
