// Measures throughput and resident memory while 8 threads send newly allocated payloads of random sizes to a
// messenger in the same process. Both queue limits are 256 MiB, or 16 times MAX_BYTES if that is more. The
// receiver pauses twice a second for the last 2 s, so that the queues fill and drain.
#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <random>
#include <thread>

#include "common/assert.h"
#include "seqlink/messenger.h"
#include "support/temporary_directory.h"

namespace seqlink {
namespace {

using namespace std::chrono_literals;

std::size_t read_resident_mib() {
  std::size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * ::getpagesize() >> 20U;
}

void run_benchmark(std::size_t min_bytes, std::size_t max_bytes, bool adopts_strings) {
  const test::TemporaryDirectory directory;
  const CertificateAuthority authority = create_certificate_authority("benchmark").value();
  const std::size_t limit_bytes = std::max(std::size_t{256} << 20, 16 * max_bytes);
  const std::string text(max_bytes, 'x');
  std::atomic<std::uint64_t> delivered_bytes = 0;
  const auto check_message = [&](Delivery& delivery) {
    SEQLINK_ASSERT(text.starts_with(delivery.message.payload.get_text()));
    delivered_bytes += delivery.message.payload.size();
  };
  const auto create_messenger = [&](const std::string& name) {
    return Messenger::create({.name = name,
                              .credentials = issue_credentials(authority, name).value(),
                              .data_directory = directory.get_path() / name,
                              .listen_address = {"127.0.0.1", 0},
                              .send_queue_limit_bytes = limit_bytes,
                              .inbox_limit_bytes = limit_bytes},
                             {.on_message = check_message})
        .value();
  };
  const auto sender = create_messenger("sender");
  const auto receiver = create_messenger("receiver");
  sender->update_peer("receiver", {.address = receiver->get_listen_address()});
  const Session session = sender->open_session("receiver").value();
  const Session inbound = receiver->open_session("sender").value();
  SEQLINK_ASSERT(session.send({}) && session.flush(60s));
  const std::size_t idle_mib = read_resident_mib();

  std::vector<std::jthread> threads(8);
  for (std::size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, index](const std::stop_token& stop_token) {
      std::minstd_rand random(index + 1);
      std::uniform_int_distribution<std::size_t> sizes(min_bytes, max_bytes);
      while (!stop_token.stop_requested()) {
        const std::string_view bytes = std::string_view(text).substr(0, sizes(random));
        const Message message{adopts_strings ? Payload::adopt_string(std::string(bytes))
                                             : Payload::copy_from(bytes)};
        SEQLINK_ASSERT(session.send_wait(message, 60s).has_value());
      }
    });
  }
  std::this_thread::sleep_for(2s);
  const double gigabytes_per_second = static_cast<double>(delivered_bytes) / 2e9;
  for (int pause_count = 0; pause_count < 4; ++pause_count) {
    inbound.pause_delivery(0);
    std::this_thread::sleep_for(250ms);
    inbound.resume_delivery(0);
    std::this_thread::sleep_for(250ms);
  }
  threads.clear();
  SEQLINK_ASSERT(session.flush(60s).has_value());
  SEQLINK_ASSERT(delivered_bytes == sender->get_metrics().payload_bytes_accepted);
  std::this_thread::sleep_for(3s);
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  fmt::print("{} to {} bytes: {:.2f} GB/s; MiB idle {}, peak {}, drained {}; peak queues {}\n", min_bytes,
             max_bytes, gigabytes_per_second, idle_mib, usage.ru_maxrss / 1024, read_resident_mib(),
             (sender->get_metrics().peak_send_queue_bytes + receiver->get_metrics().peak_inbox_bytes) >> 20U);
}

}  // namespace
}  // namespace seqlink

int main(int argc, char** argv) {
  if (argc != 4) {
    fmt::print(stderr, "usage: {} MIN_BYTES MAX_BYTES copy|adopt\n", argv[0]);
    return 2;
  }
  seqlink::run_benchmark(std::stoull(argv[1]), std::stoull(argv[2]), std::string_view(argv[3]) == "adopt");
}
