// Unlike OpenSSL 3.0, IPsec-MB uses VAES and has no per-call parameter lookup. It exists only for x86-64.
// See journal/record-encryption.md.
#include "transport/aes_gcm.h"

#ifdef __x86_64__

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <optional>

namespace seqlink::transport {
namespace {

struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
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
  return GcmFunctions{manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
}

class IpsecMbAesGcm final : public AesGcm {
 public:
  IpsecMbAesGcm(const GcmFunctions& functions, const Key& key) : functions_(functions) {
    functions_.expand_key(key.data(), &key_);
  }
  ~IpsecMbAesGcm() override { ::explicit_bzero(&key_, sizeof(key_)); }

  Tag encrypt_bytes(const Nonce& nonce, wire::Bytes associated_data, wire::MutableBytes bytes) override {
    return transform_bytes(functions_.encrypt, nonce, associated_data, bytes);
  }

  bool decrypt_bytes(const Nonce& nonce, wire::Bytes associated_data, wire::MutableBytes bytes,
                     Tag tag) override {
    const Tag computed = transform_bytes(functions_.decrypt, nonce, associated_data, bytes);
    return CRYPTO_memcmp(computed.data(), tag.data(), tag.size()) == 0;
  }

 private:
  [[nodiscard]] Tag transform_bytes(aes_gcm_enc_dec_t transform, const Nonce& nonce,
                                    wire::Bytes associated_data, wire::MutableBytes bytes) const {
    auto* data = reinterpret_cast<std::uint8_t*>(bytes.data());
    gcm_context_data context;
    Tag tag{};
    transform(&key_, &context, data, data, bytes.size(), nonce.data(),
              reinterpret_cast<const std::uint8_t*>(associated_data.data()), associated_data.size(),
              tag.data(), tag.size());
    return tag;
  }

  const GcmFunctions functions_;
  alignas(64) gcm_key_data key_{};
};

}  // namespace

std::unique_ptr<AesGcm> AesGcm::create_with_ipsec_mb(const Key& key) {
  static const std::optional<GcmFunctions> functions = select_functions();
  return functions ? std::make_unique<IpsecMbAesGcm>(*functions, key) : nullptr;
}

}  // namespace seqlink::transport

#else

namespace seqlink::transport {

std::unique_ptr<AesGcm> AesGcm::create_with_ipsec_mb(const Key& /*key*/) { return nullptr; }

}  // namespace seqlink::transport

#endif
