// Measures the CPU time of a new loopback connection, both ends summed: the TCP connect, the handshake, one
// message each way, and the close. A cold run overwrites the caches before each step, as other processes
// would. "tcp only" has no handshake and no encryption, so it is the lower bound.
#include <fmt/core.h>
#include <sys/socket.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "endpoint.h"
#include "transport/connection_setup.h"
#include "transport/socket.h"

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

class TcpEndpoint final : public Endpoint {
 public:
  TcpEndpoint(FileDescriptor socket, bool is_dialer) : socket_(std::move(socket)), is_dialer_(is_dialer) {}

  bool run_step() override {
    const bool is_first_step = !std::exchange(has_started_, true);
    std::array<std::byte, kMessage.size()> message{};
    if (!is_first_step || !is_dialer_) ::recv(socket_.get(), message.data(), message.size(), 0);
    if (is_first_step) ::send(socket_.get(), kMessage.data(), kMessage.size(), 0);
    return message == kMessage;
  }

 private:
  const FileDescriptor socket_;
  const bool is_dialer_;
  bool has_started_ = false;
};

class LibraryEndpoint final : public Endpoint {
 public:
  LibraryEndpoint(std::shared_ptr<Authenticator> authenticator, FileDescriptor socket, bool is_dialer)
      : is_dialer_(is_dialer),
        setup_(std::move(authenticator), std::move(socket), is_dialer ? "acceptor" : "", Clock::now()) {}

  bool run_step() override {
    using State = ConnectionSetup::State;
    bool has_message = false;
    if (connection_) {
      return connection_->receive_records(kMessage.size(), [&](wire::Bytes frames) {
        has_message = std::ranges::equal(frames, kMessage);
        return true;
      }) && has_message;
    }
    State state =
        is_dialer_ && !setup_.has_sent_flight() ? setup_.begin_dial() : unwrap_result(setup_.receive_input());
    if (state == State::needs_tls_step) state = unwrap_result(setup_.run_tls_step());
    if (state != State::established) return false;
    EstablishedConnection established = setup_.take_connection();
    connection_ = std::move(established.connection);
    connection_->send_record([](wire::FrameWriter& writer) { writer.write_bytes(kMessage); });
    return std::ranges::equal(established.first_frames, kMessage);
  }

 private:
  const bool is_dialer_;
  ConnectionSetup setup_;
  std::unique_ptr<Connection> connection_;
};

struct Design {
  std::string_view name;
  std::function<std::unique_ptr<Endpoint>(FileDescriptor socket, bool is_dialer)> create_endpoint;
  std::function<void()> prepare_dial = [] {};
};

double measure_connection_us(const Design& design, const FileDescriptor& listener,
                             std::span<char> eviction_buffer) {
  const Address address = unwrap_result(get_local_address(listener.get()));
  design.prepare_dial();
  std::array<std::unique_ptr<Endpoint>, 2> endpoints;
  std::array<bool, 2> is_finished{};
  double total_us = 0;
  for (std::size_t step = 0; !is_finished[0] || !is_finished[1]; ++step) {
    SEQLINK_ASSERT(step < 100, "{} does not finish", design.name);
    for (std::size_t offset = 0; offset < eviction_buffer.size(); offset += 64) ++eviction_buffer[offset];
    const double start_us = get_thread_cpu_us();
    if (step == 0)
      endpoints[0] = design.create_endpoint(unwrap_result(start_connect("0.0.0.0", address)), true);
    if (step == 1)
      endpoints[1] = design.create_endpoint(
          FileDescriptor(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)), false);
    is_finished[step % 2] = is_finished[step % 2] || endpoints[step % 2]->run_step();
    if (is_finished[0] && is_finished[1]) endpoints = {};
    total_us += get_thread_cpu_us() - start_us;
  }
  return total_us;
}

void run_benchmark() {
  const CertificateAuthority authority = unwrap_result(create_certificate_authority("benchmark"));
  const auto create_authenticator = [&](std::string_view name) {
    return unwrap_result(
        Authenticator::create(name, unwrap_result(issue_credentials(authority, name)), Security::encrypted));
  };
  const auto dialer = create_authenticator("dialer");
  const auto acceptor = create_authenticator("acceptor");
  const auto create_library_endpoint = [&](FileDescriptor socket, bool is_dialer) {
    return std::make_unique<LibraryEndpoint>(is_dialer ? dialer : acceptor, std::move(socket), is_dialer);
  };
  const auto erase_secret = [&] {
    if (ResumeRequest request; const auto authentication = dialer->create_request(-1, "acceptor", request))
      authentication->registration->erase_secrets();
  };
  std::array<Secret, 2> early_data_keys{};
  const std::array<Design, 4> designs{{
      {"certificates", create_library_endpoint, erase_secret},
      {"tls early data",
       [&](FileDescriptor socket, bool is_dialer) {
         return create_early_data_endpoint(early_data_keys[is_dialer ? 0 : 1], std::move(socket), is_dialer);
       }},
      {"resumed", create_library_endpoint},
      {"tcp only",
       [](FileDescriptor socket, bool is_dialer) {
         return std::make_unique<TcpEndpoint>(std::move(socket), is_dialer);
       }},
  }};
  for (const Design& design : designs) {
    for (const std::size_t eviction_mib : {0, 16, 128}) {
      const FileDescriptor listener = unwrap_result(open_listener({"127.0.0.1", 0}));
      std::vector<char> eviction_buffer(eviction_mib << 20);
      std::vector<double> samples(eviction_mib == 0 ? 1001 : 101);
      for (double& sample : samples) sample = measure_connection_us(design, listener, eviction_buffer);
      std::ranges::sort(samples);
      fmt::print("{:14} {:3} MiB overwritten: median {:.0f} us\n", design.name, eviction_mib,
                 samples[samples.size() / 2]);
    }
  }
}

}  // namespace
}  // namespace seqlink::transport

int main() { seqlink::transport::run_benchmark(); }
