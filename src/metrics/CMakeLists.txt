pkg_check_modules(PrometheusCore REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)

seqlink_add_library(metrics
  SOURCES messenger_metrics.cc metrics_server.cc scrape_server.cc
  PUBLIC seqlink::messenger
  PRIVATE PkgConfig::PrometheusCore)
