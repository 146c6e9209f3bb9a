// A connection's setup leaves no secret in the registers or on the stack of its thread.
#include <fcntl.h>

#include <csignal>

#include "unit/transport/setup_fixture.h"

namespace seqlink::transport {
namespace {

// Appends the 32 KiB below the caller's frame, after a signal has saved the registers there.
[[gnu::noinline]] void append_unused_stack(std::string& bytes) {
  constexpr std::size_t kBlockBytes = 1024;
  ASSERT_EQ(std::raise(SIGUSR1), 0);
  const FileDescriptor memory(::open("/proc/self/mem", O_RDONLY | O_CLOEXEC));
  const auto frame = reinterpret_cast<off_t>(__builtin_frame_address(0));
  for (off_t block_count = 32; block_count > 0; --block_count) {
    bytes.resize(bytes.size() + kBlockBytes);
    const ssize_t size = ::pread(memory.get(), &bytes[bytes.size() - kBlockBytes], kBlockBytes,
                                 frame - block_count * static_cast<off_t>(kBlockBytes));
    ASSERT_TRUE(size > 0 || block_count > 1);  // The lower blocks may not be mapped.
  }
}

class SecretScopeTest : public SetupTest {
 protected:
  ~SecretScopeTest() override { std::signal(SIGUSR1, previous_handler_); }

 private:
  const sighandler_t previous_handler_ = std::signal(SIGUSR1, [](int) {});
};

TEST_F(SecretScopeTest, ResumptionLeavesNoSecretBehind) {
  const SecretChain::Seed seed{.id = {1}, .secret = {{2}}};
  const SecretChain::Seed other_seed{.id = {3}};
  const auto add_seeds = [](const Process& process, const Process& peer, const auto& dial_seed,
                            const auto& accept_seed) {
    unwrap_result(process.authenticator->add_tls_result(
        -1,
        {.peer_chain = peer.authenticator->get_tls_context()->get_verified_chain(),
         .dial_seed = dial_seed,
         .accept_seed = accept_seed},
        Clock::now()));
  };
  add_seeds(first, second, seed, other_seed);
  add_seeds(second, first, other_seed, seed);

  std::string stacks;
  stacks.reserve(1 << 20);
  Dial dial(first, second);
  ASSERT_EQ(dial.dialer.begin_dial(), State::established);
  append_unused_stack(stacks);
  dial.dialer.result.connection = std::make_unique<Connection>(std::move(*dial.dialer.result.connection));
  append_unused_stack(stacks);
  dial.dialer.send_text("request");
  ResumeRequest request;
  ASSERT_EQ(::recv(dial.acceptor.socket, &request, sizeof(request), MSG_PEEK), sizeof(request));
  ASSERT_EQ(dial.acceptor.run_step(), State::established);
  append_unused_stack(stacks);
  dial.acceptor.send_text("reply");
  AcceptorReply reply;
  ASSERT_EQ(::recv(dial.dialer.socket, &reply, sizeof(reply), MSG_PEEK), sizeof(reply));
  ASSERT_EQ(dial.dialer.receive_text(), "reply");
  append_unused_stack(stacks);

  const ConnectionSecrets secrets = unwrap_result(SecretChain(seed).accept_request(request));
  const std::map<std::string, Secret> secrets_by_name{
      {"dialer_secret", secrets.dialer_traffic_secret},
      {"reply_secret", secrets.reply_secret},
      {"acceptor_secret", unwrap_result(open_reply(reply, secrets.reply_secret))},
      {"secret[1]", derive_keys<Secret>(seed.secret, "seqlink2 next")}};
  for (const auto& [name, secret] : secrets_by_name) {
    // A register may hold only a half.
    for (const std::size_t offset : {0, 16})
      EXPECT_EQ(stacks.find(to_text(get_object_bytes(secret).subspan(offset, 16))), std::string::npos)
          << name;
  }
}

}  // namespace
}  // namespace seqlink::transport
