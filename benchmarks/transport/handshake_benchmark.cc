// Measures the CPU time of a TLS handshake and of the record layer's key setup, both sides summed, over a
// socket pair on one thread. A cold run overwrites the caches before each step, as other processes would.
#include <fmt/core.h>
#include <sys/socket.h>

#include <algorithm>
#include <vector>

#include "common/assert.h"
#include "transport/tls.h"

namespace seqlink::transport {
namespace {

template <typename T>
T unwrap_result(Result<T> result) {
  SEQLINK_ASSERT(result.has_value(), "{}", result.error().message);
  return std::move(*result);
}

double get_thread_cpu_us() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

struct Endpoint {
  FileDescriptor socket;
  std::shared_ptr<TlsContext> context;
  std::string expected_name;
  std::unique_ptr<TlsHandshake> handshake;
  std::unique_ptr<Connection> connection;

  void continue_handshake(bool is_resumption_expected) {
    if (connection) return;
    if (!handshake) handshake = std::make_unique<TlsHandshake>(context, socket.get(), expected_name);
    if (!unwrap_result(handshake->continue_handshake())) return;
    SEQLINK_ASSERT(handshake->is_resumed() == is_resumption_expected);
    connection = std::make_unique<Connection>(std::move(socket), handshake->get_keys());
    handshake.reset();
  }
};

double measure_handshake_us(const std::array<std::shared_ptr<TlsContext>, 2>& contexts, bool is_resumed,
                            std::span<char> eviction_buffer) {
  std::array<int, 2> sockets{};
  const int status = ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data());
  SEQLINK_ASSERT(status == 0, "errno {}", errno);
  std::array endpoints{Endpoint{FileDescriptor(sockets[0]), contexts[0], "acceptor"},
                       Endpoint{FileDescriptor(sockets[1]), contexts[1]}};
  double total_us = 0;
  for (std::size_t step = 0; !endpoints[1].connection; ++step) {
    for (std::size_t offset = 0; offset < eviction_buffer.size(); offset += 64) ++eviction_buffer[offset];
    const double start_us = get_thread_cpu_us();
    endpoints[step % 2].continue_handshake(is_resumed);
    total_us += get_thread_cpu_us() - start_us;
  }
  return total_us;
}

void run_case(bool is_resumed, bool is_cold) {
  const CertificateAuthority authority = unwrap_result(create_certificate_authority("benchmark"));
  const auto create_context = [&](std::string_view name) {
    return unwrap_result(
        TlsContext::create(name, unwrap_result(issue_credentials(authority, name)), Security::encrypted));
  };
  std::array contexts{create_context("dialer"), create_context("acceptor")};
  measure_handshake_us(contexts, false, {});
  std::vector<char> eviction_buffer(is_cold ? 16 << 20 : 0);
  std::vector<double> samples(is_cold ? 51 : 2001);
  for (double& sample : samples) {
    if (!is_resumed) contexts[0]->remove_keys("acceptor");
    sample = measure_handshake_us(contexts, is_resumed, eviction_buffer);
  }
  std::ranges::sort(samples);
  fmt::print("{:12} {:4} caches: median {:.0f} us\n", is_resumed ? "resumed" : "certificates",
             is_cold ? "cold" : "hot", samples[samples.size() / 2]);
}

}  // namespace
}  // namespace seqlink::transport

int main() {
  for (const bool is_resumed : {false, true}) {
    for (const bool is_cold : {false, true}) seqlink::transport::run_case(is_resumed, is_cold);
  }
}
