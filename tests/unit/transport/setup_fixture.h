// Both ends of a connection's setup, stepped by the test over a socket pair.
#pragma once

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "support/cluster/unwrap_result.h"
#include "transport/connection_setup.h"

namespace seqlink::transport {

using test::unwrap_result;
using testing::HasSubstr;
using State = ConnectionSetup::State;

struct Process {
  std::string name;
  Credentials credentials;
  Security security = Security::encrypted;
  std::shared_ptr<Authenticator> authenticator =
      unwrap_result(Authenticator::create(name, credentials, security));
};

template <typename T>
Error get_error(const Result<T>& result) {
  EXPECT_FALSE(result.has_value());
  return result ? Error{} : result.error();
}

inline std::array<int, 2> create_socket_pair() {
  std::array<int, 2> sockets{};
  EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  return sockets;
}

inline std::string to_text(wire::Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline void write_socket(int socket, std::string_view bytes) {
  EXPECT_EQ(::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL), std::ssize(bytes));
}

inline std::string read_socket(int socket, int flags = 0) {
  std::string bytes(8192, '\0');
  bytes.resize(
      static_cast<std::size_t>(std::max(::recv(socket, bytes.data(), bytes.size(), flags), ssize_t{0})));
  return bytes;
}

struct Endpoint {
  Endpoint(const Process& process, int descriptor, std::string dialed_name)
      : socket(descriptor),
        setup(process.authenticator, FileDescriptor(descriptor), std::move(dialed_name), Clock::now()) {}

  Result<State> begin_dial() { return handle_state(setup.begin_dial()); }
  Result<State> run_step() { return handle_state(setup.receive_input()); }

  Result<State> handle_state(Result<State> state) {
    if (state == State::needs_tls_step) state = setup.run_tls_step();
    if (state == State::needs_refusal) setup.refuse_secret();
    if (state == State::established) result = setup.take_connection();
    return state;
  }

  void send_text(std::string_view text) const {
    result.connection->send_record(
        [&](wire::FrameWriter& writer) { writer.write_bytes(std::as_bytes(std::span(text))); });
  }

  [[nodiscard]] Result<std::string> receive_text() const {
    std::string text;
    return result.connection
        ->receive_records(wire::kMaxRecordFrameBytes,
                          [&](wire::Bytes frames) {
                            text += to_text(frames);
                            return true;
                          })
        .map([&] { return text; });
  }

  int socket;
  ConnectionSetup setup;
  EstablishedConnection result;
};

struct Dial {
  Dial(const Process& from, const Process& to, std::array<int, 2> sockets = create_socket_pair())
      : dialer(from, sockets[0], to.name), acceptor(to, sockets[1], "") {}

  // Ends with the dialer's first record unread in the acceptor's socket.
  void send_first_record() {
    if (unwrap_result(dialer.begin_dial()) != State::established) {
      unwrap_result(acceptor.run_step());
      EXPECT_EQ(unwrap_result(dialer.run_step()), State::established);
    }
    dialer.send_text("request");
  }

  void answer_first_record() {
    ASSERT_EQ(unwrap_result(acceptor.run_step()), State::established);
    EXPECT_EQ(to_text(acceptor.result.first_frames), "request");
    acceptor.send_text("reply");
    EXPECT_EQ(unwrap_result(dialer.receive_text()), "reply");
  }

  // Returns whether the connection was resumed.
  bool establish_connection() {
    send_first_record();
    answer_first_record();
    return acceptor.setup.is_resumed();
  }

  // The acceptor never receives it.
  std::string take_first_flight() {
    send_first_record();
    return read_socket(acceptor.socket);
  }

  Endpoint dialer;
  Endpoint acceptor;
};

inline bool is_next_dial_resumed(const Process& from, const Process& to) {
  Dial dial(from, to);
  const bool is_resumed = dial.establish_connection();
  EXPECT_EQ(dial.acceptor.result.certificate_name, from.name);
  return is_resumed;
}

inline bool is_flight_accepted(std::string_view flight, const Process& process) {
  Dial dial(process, process);
  write_socket(dial.dialer.socket, flight);
  return dial.acceptor.run_step() == State::established;
}

class SetupTest : public testing::Test {
 protected:
  [[nodiscard]] Process create_process(const std::string& name,
                                       Security security = Security::encrypted) const {
    return {name, unwrap_result(issue_credentials(authority, name)), security};
  }

  const CertificateAuthority authority = unwrap_result(create_certificate_authority("test"));
  const Process first = create_process("daemon.1");
  const Process second = create_process("daemon.2");
};

}  // namespace seqlink::transport
