#include "transport/secret.h"

#include <algorithm>

#include "transport/sha256.h"

namespace seqlink::transport {
namespace {

[[gnu::noinline, gnu::zero_call_used_regs("all")]] void erase_basic_registers() { asm volatile(""); }

#ifdef __x86_64__
// memcpy uses these, and the attribute above does not cover them in GCC 12.
[[gnu::target("avx512f")]] void erase_avx512_registers() {
  asm volatile(
      ".irp n,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31; vpxord %%zmm\\n, %%zmm\\n, %%zmm\\n; .endr" ::
          : "xmm16", "xmm17", "xmm18", "xmm19", "xmm20", "xmm21", "xmm22", "xmm23", "xmm24", "xmm25", "xmm26",
            "xmm27", "xmm28", "xmm29", "xmm30", "xmm31");
}
#endif

[[gnu::noinline, gnu::no_sanitize_address]] void erase_unused_stack() {
  std::array<std::byte, 16 << 10> stack;  // The frames of a handshake, and the saved registers below them.
  ::explicit_bzero(stack.data(), stack.size());
}

}  // namespace

SecretScope::~SecretScope() {
  erase_basic_registers();
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f")) erase_avx512_registers();
#endif
  erase_unused_stack();
}

// OpenSSL's own HKDF looks its algorithms up by name in each call, which needs the state that exit() frees.
void expand_secret(const Secret& secret, std::string_view label, wire::Bytes context,
                   wire::MutableBytes output) {
  Secret block{};
  for (std::uint8_t block_number = 1; !output.empty(); ++block_number) {
    const wire::Bytes previous_block = block_number > 1 ? get_object_bytes(block) : wire::Bytes();
    block = compute_hmac(
        secret, {previous_block, std::as_bytes(std::span(label)), context, get_object_bytes(block_number)});
    const std::size_t size = std::min(block.size(), output.size());
    std::memcpy(output.data(), block.data(), size);
    output = output.subspan(size);
  }
}

}  // namespace seqlink::transport
