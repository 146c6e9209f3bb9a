// Handshakes and sends while the process exits. Each case runs in a new process.
#include <openssl/ssl.h>

#include <atomic>
#include <thread>

#include "unit/transport/setup_fixture.h"

namespace seqlink::transport {
namespace {

struct ExitState {
  CertificateAuthority authority = unwrap_result(create_certificate_authority("test"));
  Process first{"daemon.1", unwrap_result(issue_credentials(authority, "daemon.1"))};
  Process second{"daemon.2", unwrap_result(issue_credentials(authority, "daemon.2"))};
  Process third{"daemon.3", unwrap_result(issue_credentials(authority, "daemon.3"))};
  std::atomic<int> attempt_count = 0;
  std::jthread thread;

  void wait_for_attempts() const {
    for (const int end = attempt_count + 5; attempt_count < end;) std::this_thread::yield();
  }
};
ExitState* exit_state = nullptr;

// Runs after the destructors of thread_local objects and after OpenSSL's cleanup, like a global's destructor.
void use_transport_after_cleanup() {
  exit_state->wait_for_attempts();
  const bool is_resumed = is_next_dial_resumed(exit_state->first, exit_state->second);
  std::array<std::byte, 16> bytes{};
  std::ignore = AesGcm({}, AesGcm::Library::openssl).encrypt_bytes({}, {}, bytes);
  delete exit_state;
  std::_Exit(is_resumed && !testing::Test::HasFailure() ? 0 : 1);
}

void exit_during_handshakes(bool has_host_initialized_openssl) {
  ASSERT_EQ(std::atexit(&use_transport_after_cleanup), 0);
  if (has_host_initialized_openssl) OPENSSL_init_ssl(0, nullptr);
  exit_state = new ExitState();
  EXPECT_FALSE(is_next_dial_resumed(exit_state->first, exit_state->second));
  exit_state->thread = std::jthread([](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); ++exit_state->attempt_count) {
      Dial dial(exit_state->first, exit_state->third);
      if (dial.dialer.begin_dial()) std::ignore = dial.acceptor.run_step();
    }
  });
  exit_state->wait_for_attempts();
  std::exit(2);
}

TEST(ProcessExitTest, HandshakesAndSendsDuringExitAreSafeWhoeverInitializedOpenSsl) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_during_handshakes(false), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(exit_during_handshakes(true), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace seqlink::transport
