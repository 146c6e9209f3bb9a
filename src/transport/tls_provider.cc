#include "transport/tls_provider.h"

#include <openssl/core_dispatch.h>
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
constexpr std::array<std::string_view, 12> kAlgorithmNames{"AES-128-GCM", "CTR-DRBG", "EC",       "ECDSA",
                                                           "ED25519",     "RSA",      "RSA-PSS",  "SEED-SRC",
                                                           "SHA1",        "SHA2-256", "SHA2-384", "SHA2-512"};

bool is_offered(int operation, const OSSL_ALGORITHM& algorithm) {
  const std::string_view names = algorithm.algorithm_names;
  if (std::ranges::count(kAlgorithmNames, names.substr(0, names.find(':'))) == 0) return false;
  if (operation != OSSL_OP_DECODER) return true;
  const std::string_view properties = algorithm.property_definition;
  return properties.ends_with("structure=SubjectPublicKeyInfo") ||
         (names.starts_with("EC") && properties.ends_with("structure=PrivateKeyInfo"));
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
    for (const int operation : {OSSL_OP_DIGEST, OSSL_OP_CIPHER, OSSL_OP_RAND, OSSL_OP_KEYMGMT,
                                OSSL_OP_SIGNATURE, OSSL_OP_DECODER}) {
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

int initialize_provider(const OSSL_CORE_HANDLE* /*handle*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** provider_functions, void** provider_context) {
  static const std::array functions{make_dispatch_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, &query_operation),
                                    OSSL_DISPATCH{}};
  *provider_functions = functions.data();
  // The default provider's algorithms expect its context.
  *provider_context = OSSL_PROVIDER_get0_provider_ctx(get_catalog().default_provider);
  return 1;
}

struct LibraryContext {
  OSSL_LIB_CTX* context;
  const EVP_CIPHER* aes_gcm_cipher;
  const EC_GROUP* p256_group;

  explicit operator bool() const { return context != nullptr; }
};

// After a failure, its members are null.
LibraryContext create_library_context() {
  const OpenSslScope scope;
  if (!scope || get_catalog().default_provider == nullptr) return {};
  OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
  if (context == nullptr || OSSL_PROVIDER_add_builtin(context, "seqlink", &initialize_provider) != 1 ||
      OSSL_PROVIDER_load(context, "seqlink") == nullptr || !fetch_lazy_algorithms(context))
    return {};
  const LibraryContext created{context, EVP_CIPHER_fetch(context, "AES-128-GCM", nullptr),
                               EC_GROUP_new_by_curve_name_ex(context, nullptr, NID_X9_62_prime256v1)};
  return created.aes_gcm_cipher != nullptr && created.p256_group != nullptr ? created : LibraryContext{};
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

const EC_GROUP* get_p256_group() { return get_library_context().p256_group; }

const OSSL_PROVIDER* get_default_provider() { return get_catalog().default_provider; }

}  // namespace seqlink::transport
