// Usage: seqlink-paused-peers-benchmark PAYLOAD_BYTES [PAUSE_SECONDS]
//
// One sender with default settings offers messages of one size to 200 receiver processes, as fast as it
// accepts them. Half of the receivers are then paused. Prints, as JSON, what the healthy half received before
// and during the pause, and the sender's resident memory. Receivers check the order and checksum of every
// message.
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <fstream>
#include <thread>
#include <vector>

#include "check/stamp.h"
#include "common/assert.h"
#include "seqlink/messenger.h"
#include "support/cluster/unwrap_result.h"

namespace seqlink {
namespace {

using test::unwrap_result;

using namespace std::chrono_literals;

constexpr std::size_t kReceiverCount = 200;
constexpr std::size_t kMaxBatchBytes = std::size_t{1} << 20;
constexpr Duration kDrainTimeout = 120s;

struct Header {
  std::uint64_t sequence = 0;
  std::uint64_t payload_checksum = 0;
};

// In memory that the processes share.
struct alignas(64) Receiver {
  std::atomic<std::uint16_t> port;
  std::atomic<std::uint64_t> delivered_count;
  pid_t pid;
};

struct IntervalResult {
  double messages_per_s = 0;
  double max_gap_ms = 0;                         // Between two deliveries to any healthy receiver.
  std::uint64_t min_message_count = UINT64_MAX;  // Of one healthy receiver.
};

bool is_paused(std::size_t receiver_index) { return receiver_index % 2 == 1; }
std::string get_receiver_name(std::size_t index) { return fmt::format("receiver.{}", index); }

double read_status_mib(std::string_view key) {
  std::ifstream status("/proc/self/status");
  std::string line;
  while (std::getline(status, line) && !line.starts_with(key)) {
  }
  return std::stod(line.substr(key.size())) / 1024;
}

[[noreturn]] void run_receiver(MessengerConfig config, Receiver& receiver) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  const auto check_message = [&](Delivery& delivery) {
    Header header;
    SEQLINK_ASSERT(delivery.message.header.copy_to(header));
    SEQLINK_ASSERT(header.sequence == receiver.delivered_count + 1, "sequence {}", header.sequence);
    SEQLINK_ASSERT(header.payload_checksum ==
                   check::compute_payload_checksum(delivery.message.payload.get_bytes()));
    ++receiver.delivered_count;
  };
  const auto messenger = unwrap_result(Messenger::create(std::move(config), {.on_message = check_message}));
  receiver.port = messenger->get_listen_address().port;
  while (true) ::pause();
}

IntervalResult measure_healthy_receivers(std::span<const Receiver> receivers, Duration duration) {
  std::vector<std::uint64_t> initial_counts;
  for (const Receiver& receiver : receivers) initial_counts.push_back(receiver.delivered_count);
  IntervalResult result;
  std::uint64_t previous_total = 0;
  const TimePoint start_time = Clock::now();
  TimePoint progress_time = start_time;
  for (TimePoint now = start_time; now < start_time + duration; now = Clock::now()) {
    std::uint64_t total = 0;
    result.min_message_count = UINT64_MAX;
    for (std::size_t index = 0; index < receivers.size(); ++index) {
      if (is_paused(index)) continue;
      const std::uint64_t count = receivers[index].delivered_count - initial_counts[index];
      total += count;
      result.min_message_count = std::min(result.min_message_count, count);
    }
    result.max_gap_ms =
        std::max(result.max_gap_ms, std::chrono::duration<double, std::milli>(now - progress_time).count());
    if (std::exchange(previous_total, total) != total) progress_time = now;
    std::this_thread::sleep_for(1ms);
  }
  result.messages_per_s =
      static_cast<double>(previous_total) / std::chrono::duration<double>(duration).count();
  return result;
}

void run_sender(MessengerConfig config, std::span<Receiver> receivers, std::size_t payload_bytes,
                Duration pause_time) {
  const Payload payload = Payload::adopt_string(std::string(payload_bytes, 'x'));
  const std::uint32_t checksum = check::compute_payload_checksum(payload.get_bytes());
  std::atomic<bool> is_offering = false;
  std::vector<std::uint64_t> accepted_counts(receivers.size() + 1);  // By session identifier.
  Payload next_payload;  // Each queued message has its own buffer, as a daemon's would.
  std::vector<bool> has_fill_task(accepted_counts.size());
  // A queue can drain as fast as it is filled, so the sessions take turns.
  const std::function<void(const Session&)> fill_queue = [&](const Session& session) {
    for (std::size_t batch_bytes = 0; is_offering && !has_fill_task[session.get_id()];
         batch_bytes += payload_bytes) {
      if (batch_bytes >= kMaxBatchBytes) {
        has_fill_task[session.get_id()] = true;
        session.get_messenger().post_task([&, session] {
          has_fill_task[session.get_id()] = false;
          fill_queue(session);
        });
        return;
      }
      if (next_payload.empty()) next_payload = Payload::copy_from(payload.get_bytes());
      std::uint64_t& count = accepted_counts[session.get_id()];
      const SendResult result =
          session.send({next_payload, MessageHeader::copy_from(Header{count + 1, checksum})});
      SEQLINK_ASSERT(
          result || result.error() == ErrorCode::would_block || result.error() == ErrorCode::unavailable,
          "{}", to_string(result.error()));
      if (!result) return;
      ++count;
      next_payload = {};
    }
  };
  const auto sender = unwrap_result(Messenger::create(std::move(config), {.on_writable = fill_queue}));
  std::vector<Session> sessions;
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    while (receivers[index].port == 0) std::this_thread::sleep_for(1ms);
    sender->update_peer(get_receiver_name(index), {.address = Address{"127.0.0.1", receivers[index].port}});
    sessions.push_back(unwrap_result(sender->open_session(get_receiver_name(index))));
  }
  std::this_thread::sleep_for(2s);
  const double idle_mib = read_status_mib("VmRSS:");
  is_offering = true;
  sender->post_task([&] { std::ranges::for_each(sessions, fill_queue); });
  std::this_thread::sleep_for(2s);

  const auto signal_paused_receivers = [&](int signal_number) {
    for (std::size_t index = 0; index < receivers.size(); ++index) {
      if (is_paused(index)) ::kill(receivers[index].pid, signal_number);
    }
  };
  const IntervalResult before = measure_healthy_receivers(receivers, 5s);
  signal_paused_receivers(SIGSTOP);
  const IntervalResult during = measure_healthy_receivers(receivers, pause_time);
  signal_paused_receivers(SIGCONT);

  sender->post_task([&] {
    next_payload = {};
    is_offering = false;
  });
  while (is_offering) std::this_thread::sleep_for(1ms);
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    SEQLINK_ASSERT(sessions[index].flush(kDrainTimeout).has_value(), "receiver {}", index);
    SEQLINK_ASSERT(receivers[index].delivered_count == accepted_counts[sessions[index].get_id()],
                   "receiver {}", index);
  }
  std::this_thread::sleep_for(5s);
  fmt::print(
      R"({{"payload_bytes": {}, "healthy_messages_per_s_before": {:.1f}, "healthy_messages_per_s_during": {:.1f}, )"
      R"("max_gap_ms": {:.0f}, "min_messages_of_a_healthy_peer": {}, "idle_mib": {:.0f}, "peak_mib": {:.0f}, )"
      R"("peak_queue_mib": {}, "drained_mib": {:.0f}}})"
      "\n",
      payload_bytes, before.messages_per_s, during.messages_per_s, during.max_gap_ms,
      during.min_message_count, idle_mib, read_status_mib("VmHWM:"),
      sender->get_metrics().peak_send_queue_bytes >> 20, read_status_mib("VmRSS:"));
}

void run_benchmark(std::size_t payload_bytes, Duration pause_time) {
  const auto directory =
      std::filesystem::temp_directory_path() / fmt::format("seqlink-paused-peers-{}", ::getpid());
  const auto authority = unwrap_result(create_certificate_authority("benchmark"));
  const auto make_config = [&](const std::string& name) {
    return MessengerConfig{.name = name,
                           .credentials = unwrap_result(issue_credentials(authority, name)),
                           .data_directory = directory / name,
                           .listen_address = {"127.0.0.1", 0}};
  };
  void* memory = ::mmap(nullptr, kReceiverCount * sizeof(Receiver), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  SEQLINK_ASSERT(memory != MAP_FAILED);
  const std::span receivers(static_cast<Receiver*>(memory), kReceiverCount);
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    const pid_t pid = ::fork();
    SEQLINK_ASSERT(pid >= 0);
    if (pid == 0) run_receiver(make_config(get_receiver_name(index)), receivers[index]);
    receivers[index].pid = pid;
  }
  run_sender(make_config("sender"), receivers, payload_bytes, pause_time);
  for (const Receiver& receiver : receivers) ::kill(receiver.pid, SIGKILL);
  for (const Receiver& receiver : receivers) ::waitpid(receiver.pid, nullptr, 0);
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace seqlink

int main(int argc, char** argv) {
  const std::size_t payload_bytes = argc > 1 ? std::strtoull(argv[1], nullptr, 10) : 0;
  const std::chrono::seconds pause_time(argc > 2 ? std::strtol(argv[2], nullptr, 10) : 30);
  if (payload_bytes == 0 || pause_time.count() <= 0) {
    fmt::print(stderr, "usage: {} PAYLOAD_BYTES [PAUSE_SECONDS]\n", argv[0]);
    return 2;
  }
  seqlink::run_benchmark(payload_bytes, pause_time);
}
