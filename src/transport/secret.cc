#include "transport/secret.h"

#include <string>

#include "transport/openssl_algorithms.h"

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

void expand_secret(const Secret& secret, std::string_view label, wire::Bytes context,
                   wire::MutableBytes output) {
  std::string info(label);
  info.append(reinterpret_cast<const char*>(context.data()), context.size());
  compute_hkdf_expand(get_object_bytes(secret), std::as_bytes(std::span(info)), output);
}

}  // namespace seqlink::transport
