// Calls the functions of provider-keymgmt(7) and provider-keyexch(7) directly. The EVP layer above them looks
// the algorithm up by name for each key, which doubles the cost. See journal/own-tls-handshake.md.
#include "transport/x25519.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <memory>

#include "transport/tls_provider.h"

namespace seqlink::transport {
namespace {

const OSSL_DISPATCH* find_function(int operation, int function_id) {
  int is_uncacheable = 0;
  for (const auto* algorithm =
           OSSL_PROVIDER_query_operation(get_default_provider(), operation, &is_uncacheable);
       algorithm->algorithm_names != nullptr; ++algorithm) {
    if (!std::string_view(algorithm->algorithm_names).starts_with("X25519:")) continue;
    for (const OSSL_DISPATCH* entry = algorithm->implementation; entry->function_id != 0; ++entry) {
      if (entry->function_id == function_id) return entry;
    }
  }
  abort_on_assertion("OpenSSL has X25519",
                     fmt::format("operation {} function_id {}", operation, function_id));
}

struct ProviderFunctions {
  void* provider_context = OSSL_PROVIDER_get0_provider_ctx(get_default_provider());
  OSSL_FUNC_keymgmt_new_fn* create_key =
      OSSL_FUNC_keymgmt_new(find_function(OSSL_OP_KEYMGMT, OSSL_FUNC_KEYMGMT_NEW));
  OSSL_FUNC_keymgmt_import_fn* import_key =
      OSSL_FUNC_keymgmt_import(find_function(OSSL_OP_KEYMGMT, OSSL_FUNC_KEYMGMT_IMPORT));
  OSSL_FUNC_keymgmt_free_fn* free_key =
      OSSL_FUNC_keymgmt_free(find_function(OSSL_OP_KEYMGMT, OSSL_FUNC_KEYMGMT_FREE));
  OSSL_FUNC_keyexch_newctx_fn* create_exchange =
      OSSL_FUNC_keyexch_newctx(find_function(OSSL_OP_KEYEXCH, OSSL_FUNC_KEYEXCH_NEWCTX));
  OSSL_FUNC_keyexch_init_fn* set_own_key =
      OSSL_FUNC_keyexch_init(find_function(OSSL_OP_KEYEXCH, OSSL_FUNC_KEYEXCH_INIT));
  OSSL_FUNC_keyexch_set_peer_fn* set_peer_key =
      OSSL_FUNC_keyexch_set_peer(find_function(OSSL_OP_KEYEXCH, OSSL_FUNC_KEYEXCH_SET_PEER));
  OSSL_FUNC_keyexch_derive_fn* derive_secret =
      OSSL_FUNC_keyexch_derive(find_function(OSSL_OP_KEYEXCH, OSSL_FUNC_KEYEXCH_DERIVE));
  OSSL_FUNC_keyexch_freectx_fn* free_exchange =
      OSSL_FUNC_keyexch_freectx(find_function(OSSL_OP_KEYEXCH, OSSL_FUNC_KEYEXCH_FREECTX));
};

}  // namespace

std::optional<Secret> compute_x25519(const Secret& private_key, const X25519Point& point) {
  static const ProviderFunctions functions;
  using Object = std::unique_ptr<void, void (*)(void*)>;
  // One object holds both operands, because the import of a private key alone computes its public key.
  // Freeing it erases the private key.
  const Object key(functions.create_key(functions.provider_context), functions.free_key);
  const Object exchange(functions.create_exchange(functions.provider_context), functions.free_exchange);
  const auto make_parameter = [](const char* name, const X25519Point& value) {
    return OSSL_PARAM_construct_octet_string(name, const_cast<unsigned char*>(value.data()), value.size());
  };
  const std::array parameters{make_parameter(OSSL_PKEY_PARAM_PRIV_KEY, private_key),
                              make_parameter(OSSL_PKEY_PARAM_PUB_KEY, point), OSSL_PARAM_construct_end()};
  std::optional<Secret> result(std::in_place);
  std::size_t size = 0;
  const bool has_succeeded =
      key && exchange &&
      functions.import_key(key.get(), OSSL_KEYMGMT_SELECT_KEYPAIR, parameters.data()) == 1 &&
      functions.set_own_key(exchange.get(), key.get(), nullptr) == 1 &&
      functions.set_peer_key(exchange.get(), key.get()) == 1 &&
      functions.derive_secret(exchange.get(), result->data(), &size, result->size()) == 1;
  if (!has_succeeded) result.reset();
  return result;
}

}  // namespace seqlink::transport
