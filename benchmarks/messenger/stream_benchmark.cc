// Measures one-way throughput from one messenger to others in the same process, for the message
// sizes, sender thread counts and dispatch thread counts that no workload file covers.
#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

#include "common/assert.h"
#include "seqlink/messenger.h"
#include "support/cluster/unwrap_result.h"

namespace seqlink {
namespace {

using test::unwrap_result;

struct Case {
  std::size_t payload_bytes = 4096;
  std::size_t receiver_count = 1;
  std::size_t sender_threads = 1;
  std::size_t dispatch_threads = 1;
};

void run_case(const Case& parameters, const CertificateAuthority& authority,
              const std::filesystem::path& directory) {
  constexpr auto kTimeout = std::chrono::seconds(60);
  std::atomic<std::uint64_t> delivered_count = 0;
  const auto create_messenger = [&](const std::string& name, std::size_t dispatch_threads) {
    const auto count_message = [&](Delivery& delivery) {
      SEQLINK_ASSERT(delivery.message.payload.size() == parameters.payload_bytes);
      delivered_count.fetch_add(1, std::memory_order_relaxed);
    };
    return unwrap_result(Messenger::create({.name = name,
                                            .credentials = unwrap_result(issue_credentials(authority, name)),
                                            .data_directory = directory / name,
                                            .listen_address = {"127.0.0.1", 0},
                                            .dispatch_threads = dispatch_threads},
                                           {.on_message = count_message}));
  };
  const auto sender = create_messenger("sender", parameters.dispatch_threads);
  std::vector<std::unique_ptr<Messenger>> receivers;
  std::vector<Session> sessions;
  const Message message{Payload::adopt_string(std::string(parameters.payload_bytes, 'x'))};
  for (std::size_t index = 0; index < parameters.receiver_count; ++index) {
    const auto& receiver = receivers.emplace_back(create_messenger(fmt::format("receiver.{}", index), 1));
    sender->update_peer(receiver->get_name(), {.address = receiver->get_listen_address()});
    const Session& session = sessions.emplace_back(unwrap_result(sender->open_session(receiver->get_name())));
    SEQLINK_ASSERT(session.send_wait(message, kTimeout) && session.flush(kTimeout));
  }

  const TimePoint start = Clock::now();
  std::vector<std::jthread> threads(parameters.sender_threads);
  for (std::size_t thread_index = 0; thread_index < threads.size(); ++thread_index) {
    threads[thread_index] = std::jthread([&, thread_index] {
      for (std::size_t index = thread_index; Clock::now() < start + std::chrono::seconds(1); ++index) {
        SEQLINK_ASSERT(sessions[index % sessions.size()].send_wait(message, kTimeout).has_value());
      }
    });
  }
  threads.clear();
  for (const Session& session : sessions) SEQLINK_ASSERT(session.flush(kTimeout).has_value());
  const double seconds = std::chrono::duration<double>(Clock::now() - start).count();
  const MessengerMetrics metrics = sender->get_metrics();
  SEQLINK_ASSERT(delivered_count == metrics.messages_accepted);
  const double rate = static_cast<double>(delivered_count - sessions.size()) / seconds;
  fmt::print("| {} | {} | {} | {} | {:.0f} | {:.2f} | {:.2f} |\n", parameters.payload_bytes,
             parameters.receiver_count, parameters.sender_threads, parameters.dispatch_threads, rate,
             rate * static_cast<double>(parameters.payload_bytes) / 1e9,
             static_cast<double>(metrics.messages_accepted) / static_cast<double>(metrics.socket_writes));
  std::fflush(stdout);
}

}  // namespace
}  // namespace seqlink

int main() {
  rlimit descriptor_limit{};  // 2,400 receivers need about 20,000 descriptors.
  ::getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &descriptor_limit);
  const auto directory =
      std::filesystem::temp_directory_path() / fmt::format("seqlink-stream-{}", ::getpid());
  const auto authority = seqlink::unwrap_result(seqlink::create_certificate_authority("benchmark"));
  const std::vector<seqlink::Case> cases{{0},
                                         {256},
                                         {4096},
                                         {65536},
                                         {1 << 20},
                                         {4 << 20},
                                         {64 << 20},
                                         {4096, 1, 4},
                                         {4096, 1, 16},
                                         {4096, 16, 1},
                                         {4096, 16, 4},
                                         {4096, 16, 16},
                                         {4 << 20, 4},
                                         {4 << 20, 4, 4},
                                         {4 << 20, 4, 4, 4},
                                         {4096, 200},
                                         {4096, 200, 16, 4},
                                         {4096, 2400},
                                         {4096, 2400, 16, 4}};
  fmt::print(
      "| Payload bytes | Receivers | Sender threads | Dispatch threads | Messages/s | GB/s | Messages per "
      "write |\n");
  fmt::print("|---|---|---|---|---|---|---|\n");
  for (const seqlink::Case& parameters : cases) seqlink::run_case(parameters, authority, directory);
  std::filesystem::remove_all(directory);
}
