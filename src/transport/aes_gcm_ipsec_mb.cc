// Unlike OpenSSL 3.0, IPsec-MB uses VAES and has no per-call parameter lookup. It exists only for x86-64.
// See journal/record-encryption.md.
#include "transport/aes_gcm.h"

#ifdef __x86_64__

#include <intel-ipsec-mb.h>

#include <optional>

#include "common/fork_safe_static.h"

namespace seqlink::transport {
namespace {

struct DirectionFunctions {
  aes_gcm_enc_dec_t transform_message;
  aes_gcm_enc_dec_update_t transform_part;
  aes_gcm_enc_dec_finalize_t finish_parts;
};

struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_init_t begin_parts;
  DirectionFunctions encryption;
  DirectionFunctions decryption;
};

// init_mb_mgr_auto reads only CPUID, so it selects instructions whose registers the kernel has not enabled.
// __builtin_cpu_supports also reads XCR0.
std::optional<GcmFunctions> select_functions() {
  if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") || !__builtin_cpu_supports("avx2"))
    return std::nullopt;
  // A manager takes 200 KB, and these functions do not use it.
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
  if (!manager) return std::nullopt;
  if (__builtin_cpu_supports("avx512f")) {
    init_mb_mgr_auto(manager.get(), nullptr);
  } else {
    init_mb_mgr_avx2(manager.get());
  }
  if (imb_get_errno(manager.get()) != 0) return std::nullopt;
  return GcmFunctions{manager->gcm128_pre,
                      manager->gcm128_init,
                      {manager->gcm128_enc, manager->gcm128_enc_update, manager->gcm128_enc_finalize},
                      {manager->gcm128_dec, manager->gcm128_dec_update, manager->gcm128_dec_finalize}};
}

const std::optional<GcmFunctions>& get_functions() { return get_fork_safe_static<select_functions>(); }

}  // namespace

AesGcm::Library AesGcm::get_fastest_library() {
  return get_functions() ? Library::ipsec_mb : Library::openssl;
}

void AesGcm::expand_key(const Key& key) {
  static_assert(sizeof(gcm_key_data) <= sizeof(ExpandedKey));
  get_functions()->expand_key(key.data(), reinterpret_cast<gcm_key_data*>(&expanded_key_));
}

AesGcm::Tag AesGcm::transform_with_ipsec_mb(bool is_encrypting, const Nonce& nonce,
                                            wire::Bytes associated_data, Parts parts) const {
  const GcmFunctions& functions = *get_functions();
  const DirectionFunctions& direction = is_encrypting ? functions.encryption : functions.decryption;
  const auto* key = reinterpret_cast<const gcm_key_data*>(&expanded_key_);
  const auto get_input = [](wire::Bytes bytes) {
    return reinterpret_cast<const std::uint8_t*>(bytes.data());
  };
  const auto get_output = [](const Part& part) { return reinterpret_cast<std::uint8_t*>(part.output); };
  gcm_context_data context;
  Tag tag{};
  if (parts.size() == 1) {
    direction.transform_message(key, &context, get_output(parts[0]), get_input(parts[0].input),
                                parts[0].input.size(), nonce.data(), get_input(associated_data),
                                associated_data.size(), tag.data(), tag.size());
    return tag;
  }
  functions.begin_parts(key, &context, nonce.data(), get_input(associated_data), associated_data.size());
  for (const Part& part : parts) {
    if (!part.input.empty())
      direction.transform_part(key, &context, get_output(part), get_input(part.input), part.input.size());
  }
  direction.finish_parts(key, &context, tag.data(), tag.size());
  return tag;
}

}  // namespace seqlink::transport

#else

namespace seqlink::transport {

AesGcm::Library AesGcm::get_fastest_library() { return Library::openssl; }

void AesGcm::expand_key(const Key& /*key*/) { abort_on_assertion("library == Library::openssl", ""); }

AesGcm::Tag AesGcm::transform_with_ipsec_mb(bool /*is_encrypting*/, const Nonce& /*nonce*/,
                                            wire::Bytes /*associated_data*/, Parts /*parts*/) const {
  abort_on_assertion("context_ != nullptr", "");
}

}  // namespace seqlink::transport

#endif
