#include "check/lock_load.h"

#include <atomic>
#include <sstream>

#include "seqlink/monitor_client.h"

namespace seqlink::check {

namespace {

using namespace std::chrono_literals;

constexpr const char* kLockKey = "lock/lock";
constexpr const char* kWriterKey = "lock/writer";  // The latest holder's number and client ID.
constexpr const char* kDataKey = "lock/data";
constexpr Duration kTtl = 1s;
constexpr Duration kHoldTime = 300ms;
constexpr Duration kWriteInterval = 10ms;

// One turn, under a client ID of its own.
class LockHolder {
 public:
  LockHolder(MonitorClient& client, std::uint64_t number, RecordFile& file,
             std::function<bool()> should_continue)
      : client_(client), number_(number), file_(file), should_continue_(std::move(should_continue)) {}

  void run_turn() {
    const Result<Lease> lease = acquire_lock();
    if (!lease || !fence_previous_holder()) return;
    const TimePoint end_time = Clock::now() + kHoldTime;
    const bool releases = number_ % 2 == 0;
    bool has_ended = false;
    for (bool is_fenced = false; !is_fenced && should_continue_();
         std::this_thread::sleep_for(kWriteInterval)) {
      const TimePoint now = Clock::now();
      if (!(has_ended && releases) && lease->is_valid()) record_step(LockStep::last_valid_time, now);
      if (now >= end_time && !std::exchange(has_ended, true)) {
        if (releases) std::ignore = lease->revoke();
        lease->detach();  // As in a pause of the process.
      }
      is_fenced = !write_data();
    }
  }

 private:
  // Unlike acquire_lock's, this lease can stop its renewals.
  Result<Lease> acquire_lock() {
    while (should_continue_()) {
      const TimePoint start_time = Clock::now();
      Result<Lease> lease = client_.grant_lease(kTtl);
      while (lease && !lease->has_ended() && should_continue_()) {
        const Result<TransactionResult> result = client_.commit_transaction(
            {{KeyVersionEquals{kLockKey, 0}}, {PutValue{kLockKey, "", lease->get_id()}}});
        if (!result) break;
        if (result->is_applied) {
          token_ = result->index;
          record_step(LockStep::acquisition, start_time, token_);
          return lease;
        }
        std::this_thread::sleep_for(5 * kWriteInterval);
      }
      std::this_thread::sleep_for(kWriteInterval);
    }
    return make_error(ErrorCode::cancelled, "the traffic has ended");
  }

  bool fence_previous_holder() {
    const KeyVersionEquals is_held{kLockKey, token_};
    const Result<TransactionResult> writer = client_.commit_transaction({{is_held}, {GetValue{kWriterKey}}});
    if (!writer || !writer->is_applied) return false;
    std::uint64_t previous_number = 0;
    ClientId previous_id;
    if (const auto& entry = writer->entries[0])
      std::istringstream(entry->value) >> previous_number >> previous_id;
    const TimePoint start_time = Clock::now();
    if (!previous_id.empty() && !client_.blocklist_client(previous_id, 10min)) return false;
    const Result<TransactionResult> registration = client_.commit_transaction(
        {{is_held}, {PutValue{kWriterKey, std::to_string(number_) + ' ' + client_.get_client_id()}}});
    if (!registration || !registration->is_applied) return false;
    if (!previous_id.empty()) record_step(LockStep::fence, start_time, registration->index, previous_number);
    return true;
  }

  // Returns false once the client is fenced.
  bool write_data() {
    const TimePoint start_time = Clock::now();
    const Result<TransactionResult> conditional = client_.commit_transaction(
        {{KeyVersionEquals{kLockKey, token_}}, {PutValue{kDataKey, "conditional"}}});
    if (conditional)
      record_step(conditional->is_applied ? LockStep::conditional_write : LockStep::refusal, start_time,
                  conditional->index);
    const Result<WriteResult> plain = client_.put_value(kDataKey, "plain");
    if (plain) record_step(LockStep::plain_write, start_time, plain->index);
    if (plain || plain.error().code != ErrorCode::fenced) return true;
    record_step(LockStep::refusal, start_time);
    return false;
  }

  void record_step(LockStep step, TimePoint start_time, std::uint64_t version = 0, std::uint64_t target = 0) {
    file_.append_record(LockRecord{to_unix_microseconds(start_time), to_unix_microseconds(Clock::now()),
                                   version, number_, target, step});
  }

  MonitorClient& client_;
  const std::uint64_t number_;
  RecordFile& file_;
  const std::function<bool()> should_continue_;
  std::uint64_t token_ = 0;
};

}  // namespace

std::jthread start_lock_holder(const ProcessConfig& config, RecordFile& file, TimePoint start_time,
                               TimePoint stop_time) {
  static std::atomic<std::uint64_t> turn_count = 0;
  return std::jthread([=, &file, config = config](const std::stop_token& stop_token) mutable {
    const auto should_continue = [&] { return !stop_token.stop_requested() && Clock::now() < stop_time; };
    for (; should_continue(); std::this_thread::sleep_for(kWriteInterval)) {
      if (Clock::now() < start_time) continue;
      config.messenger.client_index = std::uint64_t{file.get_process_record().process} << 32 | ++turn_count;
      if (const auto client = MonitorClient::create(config))
        LockHolder(**client, config.messenger.client_index, file, should_continue).run_turn();
    }
  });
}

}  // namespace seqlink::check
