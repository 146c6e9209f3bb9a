#include "transport/secret.h"

#include <algorithm>

#include "transport/sha256.h"

namespace seqlink::transport {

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
