// Usage: c_api_scenarios SCENARIO CONFIG. test_c_api.py runs each scenario against a cluster.
#include <string.h>

#include "support.h"

int main(int argc, char** argv) {
  static const struct {
    const char* name;
    void (*run_scenario)(const char* config_path);
  } scenarios[] = {{"server", run_server},
                   {"bad_input", test_bad_input},
                   {"calls", test_calls},
                   {"buffers", test_buffers},
                   {"backpressure", test_backpressure},
                   {"failover", test_failover},
                   {"fencing", test_fencing},
                   {"keys", test_keys},
                   {"watches", test_watches},
                   {"leases", test_leases},
                   {"waits", test_waits},
                   {"outage", test_outage},
                   {"standalone", test_standalone},
                   {"refusal", test_refusal},
                   {"map", test_map},
                   {"fork", test_fork},
                   {"late_request", test_late_request},
                   {"close", test_close},
                   {"threads", test_threads}};
  CHECK(argc == 3);
  for (size_t index = 0; index < sizeof scenarios / sizeof *scenarios; ++index) {
    if (strcmp(scenarios[index].name, argv[1]) != 0) continue;
    scenarios[index].run_scenario(argv[2]);
    return 0;
  }
  return 2;
}
