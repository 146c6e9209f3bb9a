// Scenarios that need a process of their own: its exit, its resource limits and its resident memory. The
// process exits with 0 if the library behaves as documented.
//
// Usage: messenger_process_scenarios DIRECTORY SCENARIO
#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <random>

#include "common/assert.h"
#include "seqlink/messenger.h"
#include "support/messenger/has_thread.h"
#include "support/messenger/wait_until.h"

namespace seqlink::test {
namespace {

constexpr std::size_t kMiB = std::size_t{1} << 20;
constexpr std::size_t kLimitBytes = 256 * kMiB;

std::filesystem::path directory;
std::size_t max_message_bytes = 16 * kMiB;

// Reads a field of /proc/self/status, such as "VmRSS:".
std::size_t read_memory_bytes(std::string_view field_name) {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != field_name;) {
  }
  std::size_t size_kib = 0;
  status >> size_kib;
  SEQLINK_ASSERT(size_kib > 0, "field {}", field_name);
  return size_kib * 1024;
}

void limit_address_space(rlim_t limit_bytes) {
  const rlimit limit{limit_bytes, RLIM_INFINITY};
  const int status = ::setrlimit(RLIMIT_AS, &limit);
  SEQLINK_ASSERT(status == 0, "errno {}", errno);
}

MessengerConfig make_config(const CertificateAuthority& authority, const std::string& name) {
  return {.name = name,
          .credentials = issue_credentials(authority, name).value(),
          .data_directory = directory / name,
          .listen_address = {"127.0.0.1", 0},
          .send_queue_limit_bytes = kLimitBytes,
          .inbox_limit_bytes = kLimitBytes,
          .max_message_bytes = max_message_bytes};
}

struct ConnectedPair {
  ConnectedPair() {
    sender->update_peer("receiver", {.address = receiver->get_listen_address()});
    send_and_flush(Payload::copy_from("first"));
  }

  void send_and_flush(const Payload& payload) const {
    session.send_wait({payload}, kTestTimeout).value();
    session.flush(kTestTimeout).value();
  }

  CertificateAuthority authority = create_certificate_authority("test").value();
  std::unique_ptr<Messenger> sender = Messenger::create(make_config(authority, "sender"), {}).value();
  std::unique_ptr<Messenger> receiver =
      Messenger::create(make_config(authority, "receiver"), {.on_message = [](Delivery&) {}}).value();
  Session session = sender->open_session("receiver").value();
};

// Constructed before the library's own statics, and therefore destroyed after them.
struct GlobalSender {
  ~GlobalSender() {
    if (!pair || !sends_in_destructor) return;
    pair->send_and_flush(Payload::copy_from(std::string(60'000, 'x')));
    pair->session.abort_connection();
    pair->send_and_flush(Payload::copy_from(std::string(kMiB, 'x')));
  }

  std::unique_ptr<ConnectedPair> pair;
  bool sends_in_destructor = false;
} global_sender;

void send_from_global_destructor() {
  global_sender.pair = std::make_unique<ConnectedPair>();
  global_sender.sends_in_destructor = true;
}

// The global's destructor then destroys the messenger on that messenger's dispatch thread.
void exit_from_task() {
  global_sender.pair = std::make_unique<ConnectedPair>();
  ConnectedPair& pair = *global_sender.pair;
  pair.sender = Messenger::create(make_config(pair.authority, "without_peers"), {}).value();
  static std::atomic<bool> is_posted = false;
  pair.sender->post_task([] { std::exit(wait_until([] { return is_posted.load(); }) ? 0 : 1); });
  is_posted = true;
  ::pause();
}

void exit_during_reconnects() {
  static const ConnectedPair* const pair = new ConnectedPair;
  std::thread([] {
    while (true) {
      pair->session.abort_connection();
      pair->send_and_flush(Payload::copy_from(std::string(kMiB, 'x')));
    }
  }).detach();
  SEQLINK_ASSERT(wait_until([] { return pair->session.get_status().connection.connection_count > 2; }));
}

// ThreadSanitizer fails the exit if a thread has ended, and is neither joined nor detached.
void exit_after_idle_threads_have_ended() {
  static const ConnectedPair* const pair = new ConnectedPair;
  SEQLINK_ASSERT(wait_until([] { return !has_thread("seqlink-peers"); }));
  pair->send_and_flush(Payload::copy_from("last"));
}

// Each limit leaves space for more thread stacks, so each of the messenger's threads fails to start in turn.
void create_at_thread_limit() {
  MessengerConfig config = make_config(create_certificate_authority("test").value(), "node");
  config.dispatch_threads = 2;
  config.send_queue_limit_bytes = config.inbox_limit_bytes = kMiB;
  const std::size_t initial_bytes = read_memory_bytes("VmSize:");
  std::size_t failure_count = 0;
  for (;; ++failure_count) {
    limit_address_space(initial_bytes + (failure_count + 1) * 4 * kMiB);
    const auto messenger = Messenger::create(config, {});
    limit_address_space(RLIM_INFINITY);
    if (messenger) break;
    SEQLINK_ASSERT(failure_count < 1000 && messenger.error().code == ErrorCode::resource_exhausted, "{}",
                   messenger.error().message);
  }
  SEQLINK_ASSERT(failure_count > 0);
}

void receive_at_memory_limit() {
  ::mallopt(M_ARENA_MAX, 1);  // Otherwise the payload fits the address space that a thread's arena reserves.
  const ConnectedPair pair;
  const Payload payload = Payload::adopt_string(std::string(16 * kMiB, 'x'));
  limit_address_space(read_memory_bytes("VmSize:") + 4 * kMiB);
  pair.session.send_wait({payload}, kTestTimeout).value();
  SEQLINK_ASSERT(!pair.session.flush(std::chrono::milliseconds(500)));
  limit_address_space(RLIM_INFINITY);
  pair.session.flush(kTestTimeout).value();
}

// 8 threads fill the queues three times. Some other allocations outlive the payloads, as an application's do.
void check_resident_memory(std::size_t min_payload_bytes, std::size_t max_payload_bytes,
                           std::size_t slow_peer_count) {
  max_message_bytes = max_payload_bytes;  // Otherwise, part of the limit is kept for larger messages.
  const ConnectedPair pair;
  // A connected peer may use more of the limit than an unreachable one. Its inbox is as small as possible.
  std::vector<std::unique_ptr<Messenger>> slow_peers;
  for (std::size_t index = 0; index < slow_peer_count; ++index) {
    MessengerConfig config = make_config(pair.authority, fmt::format("other.0.{}", index));
    config.inbox_limit_bytes = 16 * max_payload_bytes;
    const auto& peer = slow_peers.emplace_back(Messenger::create(config, {}).value());
    for (Channel channel = 0; channel < kChannelCount; ++channel)
      peer->open_session("sender")->pause_delivery(channel);
    pair.sender->update_peer(config.name, {.address = peer->get_listen_address()});
  }
  const Session inbound = pair.receiver->open_session("sender").value();
  const std::string text(max_payload_bytes, 'x');
  const std::size_t idle_bytes = read_memory_bytes("VmRSS:");
  std::array<std::vector<std::string>, 8> retained_strings;
  for (std::size_t round = 0; round < 3; ++round) {
    for (Channel channel = 0; channel < kChannelCount; ++channel) inbound.pause_delivery(channel);
    // One session may use only a part of the limit.
    std::array<Session, 16> other_sessions;
    for (std::size_t index = 0; index < other_sessions.size(); ++index)
      other_sessions[index] = pair.sender->open_session(fmt::format("other.{}.{}", round, index)).value();
    std::vector<std::jthread> threads(retained_strings.size());
    for (std::size_t index = 0; index < threads.size(); ++index) {
      threads[index] = std::jthread([&, index] {
        std::minstd_rand random(1 + index + round * retained_strings.size());
        std::uniform_int_distribution<std::size_t> sizes(min_payload_bytes, max_payload_bytes);
        Message message{.channel = static_cast<Channel>(index % 4)};
        const auto fill_queue = [&](const Session& session, Duration timeout) {
          do {
            const std::string_view bytes = std::string_view(text).substr(0, sizes(random));
            message.payload =
                round == 1 ? Payload::adopt_string(std::string(bytes)) : Payload::copy_from(bytes);
          } while (session.send_wait(message, timeout));
        };
        fill_queue(pair.session, std::chrono::milliseconds(200));
        for (const Session& session : other_sessions) fill_queue(session, Duration::zero());
        retained_strings[index].emplace_back(2000, 'x');
      });
    }
    threads.clear();
    for (const Session& session : other_sessions) session.close();
    for (Channel channel = 0; channel < kChannelCount; ++channel) inbound.resume_delivery(channel);
    pair.session.flush(kTestTimeout).value();
    if (round == 1) ::malloc_trim(0);  // Adopted strings return to the heap, which only the host may trim.
  }
  const std::size_t peak_bytes = read_memory_bytes("VmHWM:") - idle_bytes;
  SEQLINK_ASSERT(peak_bytes > kLimitBytes / 2, "peak_bytes {}", peak_bytes);
  SEQLINK_ASSERT(peak_bytes <= 2 * kLimitBytes + 64 * kMiB, "peak_bytes {}", peak_bytes);
  SEQLINK_ASSERT(wait_until([&] { return read_memory_bytes("VmRSS:") <= idle_bytes + 32 * kMiB; }),
                 "resident bytes {}, idle_bytes {}", read_memory_bytes("VmRSS:"), idle_bytes);
}

// The heap has free pages that are resident, and malloc_trim would stop the loop to return them.
void check_host_heap() {
  std::vector<std::string> strings(2000, std::string(std::size_t{100} << 10, 'x'));
  for (std::size_t index = 0; index < strings.size(); index += 2) std::string().swap(strings[index]);
  const ConnectedPair pair;
  const std::size_t resident_bytes = read_memory_bytes("VmRSS:");
  for (std::size_t count = 0; count < 1000; ++count)
    pair.send_and_flush(Payload::copy_from(std::string(60'000 + count, 'x')));
  std::this_thread::sleep_for(std::chrono::seconds(3));
  SEQLINK_ASSERT(read_memory_bytes("VmRSS:") + 16 * kMiB > resident_bytes, "resident_bytes {}",
                 resident_bytes);
}

void create_at_memory_limit() {
  MessengerConfig config = make_config(create_certificate_authority("test").value(), "node");
  limit_address_space(read_memory_bytes("VmSize:") + kLimitBytes);
  const Error error = Messenger::create(config, {}).error();
  SEQLINK_ASSERT(error.message.find("RLIMIT_AS") != std::string::npos, "{}", error.message);
}

void run_scenario(const std::vector<std::string>& arguments) {
  directory = arguments.at(1);
  const std::map<std::string, void (*)()> scenarios = {
      {"GlobalDestructorCanSend", &send_from_global_destructor},
      {"TaskCanCallExit", &exit_from_task},
      {"ExitsDuringReconnects", &exit_during_reconnects},
      {"ExitsAfterIdleThreadsHaveEnded", &exit_after_idle_threads_have_ended},
      {"CreateFailsAtTheThreadLimit", &create_at_thread_limit},
      {"CreateFailsIfTheQueueLimitsExceedTheMemoryLimit", &create_at_memory_limit},
      {"HostHeapIsNotTrimmed", &check_host_heap},
      {"MessageSurvivesTheReceiversMemoryLimit", &receive_at_memory_limit},
      {"LargePayloadsStayWithinTheLimitsAndAreReturned", [] { check_resident_memory(kMiB, 16 * kMiB, 0); }},
      {"SmallPayloadsStayWithinTheLimitsAndAreReturned", [] { check_resident_memory(1, kMiB / 16, 16); }},
  };
  scenarios.at(arguments.at(2))();
}

}  // namespace
}  // namespace seqlink::test

int main(int argc, char** argv) { seqlink::test::run_scenario({argv, argv + argc}); }
