// Background writers that each increment their own key by compare-and-set, in a closed loop. A write that is
// lost, or applied twice, makes a later condition fail.
#pragma once

#include <atomic>
#include <string>
#include <thread>
#include <vector>

#include "seqlink/monitor_client.h"

namespace seqlink::test {

class CounterLoad {
 public:
  // `client` must outlive this object. Any error of a write fails the test.
  explicit CounterLoad(MonitorClient& client, std::size_t writer_count = 4);

  // Waits until `count` more writes have been confirmed, or a writer has failed.
  void wait_for_writes(std::uint64_t count = 50) const;
  // Stops the writers, and expects each key to hold its last confirmed value when read by `reader`.
  void stop_and_verify(MonitorClient& reader);

 private:
  void run_writer(const std::stop_token& stop_token, std::size_t index);

  MonitorClient& client_;
  std::vector<std::uint64_t> last_values_;  // Each element belongs to one writer until it is joined.
  std::atomic<std::uint64_t> confirmed_count_ = 0;
  std::atomic<bool> has_failed_ = false;
  std::vector<std::jthread> writers_;
};

}  // namespace seqlink::test
