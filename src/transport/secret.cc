#include "transport/secret.h"

#include <openssl/evp.h>

#include <algorithm>
#include <memory>
#include <new>

#include "common/allocation.h"
#include "transport/tls_provider.h"

namespace seqlink::transport {
namespace {

// With fixed algorithms and sizes, only an allocation can fail.
void check_allocation(bool has_succeeded) {
  if (!has_succeeded) throw std::bad_alloc();
}

void add_input(EVP_MAC_CTX* hmac, wire::Bytes bytes) {
  check_allocation(EVP_MAC_update(hmac, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size()) ==
                   1);
}

// OpenSSL's own HKDF looks its algorithms up by name in each call, which needs the state that exit() frees.
void compute_hkdf_expand(const Secret& secret, std::string_view label, wire::Bytes context,
                         wire::MutableBytes output) {
  // Freeing it erases the key.
  const std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> hmac(EVP_MAC_CTX_dup(get_hmac_template()),
                                                                       &EVP_MAC_CTX_free);
  check_allocation(hmac != nullptr);
  Secret block{};
  for (std::uint8_t block_number = 1; !output.empty(); ++block_number) {
    // Before OpenSSL 3.0.3, a null key does not reset the context, and the next block is silently wrong.
    check_allocation(EVP_MAC_init(hmac.get(), secret.data(), secret.size(), nullptr) == 1);
    if (block_number > 1) add_input(hmac.get(), get_object_bytes(block));
    for (const wire::Bytes input : {std::as_bytes(std::span(label)), context, get_object_bytes(block_number)})
      add_input(hmac.get(), input);
    std::size_t size = 0;
    check_allocation(EVP_MAC_final(hmac.get(), block.data(), &size, block.size()) == 1);
    size = std::min(size, output.size());
    std::memcpy(output.data(), block.data(), size);
    output = output.subspan(size);
  }
}

}  // namespace

void expand_secret(const Secret& secret, std::string_view label, wire::Bytes context,
                   wire::MutableBytes output) {
  retry_allocation([&] { compute_hkdf_expand(secret, label, context, output); });
}

}  // namespace seqlink::transport
