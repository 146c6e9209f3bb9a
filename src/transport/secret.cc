#include "transport/secret.h"

#include <nettle/hkdf.h>
#include <nettle/hmac.h>
#include <nettle/nettle-meta.h>

#include <algorithm>

namespace seqlink::transport {

void expand_secret(const Secret& secret, std::string_view label, wire::Bytes context,
                   wire::MutableBytes output) {
  std::array<std::byte, 96> info{};
  const std::size_t info_size = label.size() + context.size();
  SEQLINK_ASSERT(info_size <= info.size(), "info_size {}", info_size);
  std::ranges::copy(context, std::ranges::copy(std::as_bytes(std::span(label)), info.begin()).out);

  hmac_sha256_ctx hmac;
  hmac_sha256_set_key(&hmac, secret.size(), secret.data());
  hkdf_expand(&hmac, nettle_hmac_sha256.update, nettle_hmac_sha256.digest, SHA256_DIGEST_SIZE, info_size,
              reinterpret_cast<const std::uint8_t*>(info.data()), output.size(),
              reinterpret_cast<std::uint8_t*>(output.data()));
  // Overwrites the key in `hmac`, and the padded copy that the first call left on the stack.
  hmac_sha256_set_key(&hmac, 0, secret.data());
}

}  // namespace seqlink::transport
