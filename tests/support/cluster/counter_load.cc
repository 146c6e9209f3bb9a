#include "support/cluster/counter_load.h"

#include <gtest/gtest.h>

#include "support/cluster/unwrap_result.h"

namespace seqlink::test {
namespace {

std::string get_counter_key(std::size_t index) { return "counter/" + std::to_string(index); }

}  // namespace

CounterLoad::CounterLoad(MonitorClient& client, std::size_t writer_count)
    : client_(client), last_values_(writer_count) {
  for (std::size_t index = 0; index < writer_count; ++index) {
    writers_.emplace_back(
        [this, index](const std::stop_token& stop_token) { run_writer(stop_token, index); });
  }
}

void CounterLoad::run_writer(const std::stop_token& stop_token, std::size_t index) {
  std::uint64_t version = 0;
  while (!stop_token.stop_requested()) {
    const auto result = client_.compare_and_set(get_counter_key(index), ExpectedVersion{version},
                                                std::to_string(last_values_[index] + 1));
    if (!result || !result->is_applied) {
      ADD_FAILURE() << get_counter_key(index) << " at version " << version << ": "
                    << (result ? "found version " + std::to_string(result->previous_version)
                               : result.error().message);
      has_failed_ = true;
      return;
    }
    version = result->index;
    ++last_values_[index];
    ++confirmed_count_;
  }
}

void CounterLoad::wait_for_writes(std::uint64_t count) const {
  const std::uint64_t target_count = confirmed_count_ + count;
  while (confirmed_count_ < target_count && !has_failed_)
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

void CounterLoad::stop_and_verify(MonitorClient& reader) {
  writers_.clear();
  for (std::size_t index = 0; index < last_values_.size(); ++index) {
    const GetResult result = unwrap_result(reader.get_value(get_counter_key(index)));
    EXPECT_EQ(result.entry ? result.entry->value : "0", std::to_string(last_values_[index]))
        << get_counter_key(index);
  }
}

}  // namespace seqlink::test
