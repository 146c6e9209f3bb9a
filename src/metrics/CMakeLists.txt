pkg_check_modules(PrometheusPull REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-pull)

seqlink_add_library(metrics
  SOURCES messenger_metrics.cc metrics_server.cc
  PUBLIC seqlink::messenger
  PRIVATE PkgConfig::PrometheusPull)
