#include "transport/tls_provider.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/provider.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "transport/openssl.h"

namespace seqlink::transport {
namespace {

// The first name of each algorithm that is offered, whatever the operation.
constexpr std::array<std::string_view, 16> kAlgorithmNames{
    "AES-128-GCM", "CTR-DRBG", "EC",   "ECDH",   "ECDSA",    "ED25519",  "HMAC",     "RSA",
    "RSA-PSS",     "SEED-SRC", "SHA1", "X25519", "SHA2-256", "SHA2-384", "SHA2-512", "TLS13-KDF"};

bool is_offered(int operation, const OSSL_ALGORITHM& algorithm) {
  const std::string_view names = algorithm.algorithm_names;
  if (std::ranges::count(kAlgorithmNames, names.substr(0, names.find(':'))) == 0) return false;
  return operation != OSSL_OP_DECODER ||
         std::string_view(algorithm.property_definition).ends_with("structure=SubjectPublicKeyInfo");
}

template <typename Function>
OSSL_DISPATCH make_dispatch_entry(int function_id, Function* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

// A context permanently lacks an algorithm if an allocation fails during the first fetch of its kind. So that
// happens before the first handshake, while a new context can still replace it. A failed one is not freed,
// because it may be half initialized.
bool fetch_lazy_algorithms(OSSL_LIB_CTX* context) {
  EVP_MD_free(EVP_MD_fetch(context, "SHA2-256", nullptr));
  EVP_MAC_free(EVP_MAC_fetch(context, "HMAC", nullptr));
  EVP_KDF_free(EVP_KDF_fetch(context, "TLS13-KDF", nullptr));
  return RAND_get0_primary(context) != nullptr;
}

// Returns null after a failure.
OSSL_PROVIDER* load_default_provider() {
  OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
  OSSL_PROVIDER* provider = context != nullptr ? OSSL_PROVIDER_load(context, "default") : nullptr;
  return provider != nullptr && fetch_lazy_algorithms(context) ? provider : nullptr;
}

struct AlgorithmCatalog {
  OSSL_PROVIDER* default_provider = retry_openssl_call(load_default_provider);
  std::map<int, std::vector<OSSL_ALGORITHM>> algorithms_by_operation;  // Each list ends with a null entry.

  AlgorithmCatalog() {
    if (default_provider == nullptr) return;
    for (const int operation : {OSSL_OP_DIGEST, OSSL_OP_CIPHER, OSSL_OP_MAC, OSSL_OP_KDF, OSSL_OP_RAND,
                                OSSL_OP_KEYMGMT, OSSL_OP_KEYEXCH, OSSL_OP_SIGNATURE, OSSL_OP_DECODER}) {
      int is_uncacheable = 0;
      std::vector<OSSL_ALGORITHM>& algorithms = algorithms_by_operation[operation];
      for (const auto* algorithm =
               OSSL_PROVIDER_query_operation(default_provider, operation, &is_uncacheable);
           algorithm->algorithm_names != nullptr; ++algorithm) {
        if (is_offered(operation, *algorithm)) algorithms.push_back(*algorithm);
      }
      algorithms.emplace_back();
    }
  }
};

const AlgorithmCatalog& get_catalog() {
  // Never destroyed: a messenger's threads may still run while the process exits.
  static const auto* const catalog = new AlgorithmCatalog();
  return *catalog;
}

const OSSL_ALGORITHM* query_operation(void* /*provider_context*/, int operation, int* is_uncacheable) {
  *is_uncacheable = 0;
  const auto& algorithms = get_catalog().algorithms_by_operation;
  const auto found = algorithms.find(operation);
  return found != algorithms.end() ? found->second.data() : nullptr;
}

int get_capabilities(void* /*provider_context*/, const char* name, OSSL_CALLBACK* callback, void* argument) {
  return OSSL_PROVIDER_get_capabilities(get_catalog().default_provider, name, callback, argument);
}

int initialize_provider(const OSSL_CORE_HANDLE* /*handle*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** provider_functions, void** provider_context) {
  static const std::array functions{
      make_dispatch_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, &query_operation),
      make_dispatch_entry(OSSL_FUNC_PROVIDER_GET_CAPABILITIES, &get_capabilities), OSSL_DISPATCH{}};
  *provider_functions = functions.data();
  // The default provider's algorithms expect its context.
  *provider_context = OSSL_PROVIDER_get0_provider_ctx(get_catalog().default_provider);
  return 1;
}

struct LibraryContext {
  OSSL_LIB_CTX* context;
  const EVP_CIPHER* aes_gcm_cipher;
  const EVP_MD* sha256_digest;
  const EVP_MAC_CTX* hmac_template;

  explicit operator bool() const { return context != nullptr; }
};

const EVP_MAC_CTX* create_hmac_template(OSSL_LIB_CTX* context) {
  EVP_MAC_CTX* hmac = EVP_MAC_CTX_new(EVP_MAC_fetch(context, "HMAC", nullptr));
  std::string digest_name = "SHA2-256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
                              OSSL_PARAM_construct_end()};
  // Only a context with a key can be copied.
  const unsigned char key = 0;
  return hmac != nullptr && EVP_MAC_init(hmac, &key, 1, parameters.data()) == 1 ? hmac : nullptr;
}

// After a failure, its members are null.
LibraryContext create_library_context() {
  const OpenSslScope scope;
  if (!scope || get_catalog().default_provider == nullptr) return {};
  OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
  if (context == nullptr || OSSL_PROVIDER_add_builtin(context, "seqlink", &initialize_provider) != 1 ||
      OSSL_PROVIDER_load(context, "seqlink") == nullptr || !fetch_lazy_algorithms(context))
    return {};
  const LibraryContext created{context, EVP_CIPHER_fetch(context, "AES-128-GCM", nullptr),
                               EVP_MD_fetch(context, "SHA2-256", nullptr), create_hmac_template(context)};
  const bool is_complete = created.aes_gcm_cipher != nullptr && created.sha256_digest != nullptr &&
                           created.hmac_template != nullptr;
  return is_complete ? created : LibraryContext{};
}

const LibraryContext& get_library_context() {
  const OpenSslScope
      scope;  // A child that is forked during the initialization would wait for it permanently.
  static const LibraryContext library_context = retry_openssl_call(create_library_context);
  return library_context;
}

}  // namespace

OSSL_LIB_CTX* get_tls_library_context() { return get_library_context().context; }

const EVP_CIPHER* get_aes_gcm_cipher() { return get_library_context().aes_gcm_cipher; }

const EVP_MD* get_sha256_digest() { return get_library_context().sha256_digest; }

const EVP_MAC_CTX* get_hmac_template() { return get_library_context().hmac_template; }

}  // namespace seqlink::transport
