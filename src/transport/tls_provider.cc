#include "transport/tls_provider.h"

#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "common/assert.h"
#include "transport/openssl.h"
#include "transport/tls_key_schedule.h"

namespace seqlink::transport {
namespace {

// The first name of each algorithm that is offered, whatever the operation.
constexpr std::array<std::string_view, 15> kAlgorithmNames{
    "AES-128-GCM", "CTR-DRBG", "EC",   "ECDH",   "ECDSA",    "ED25519",  "HMAC",    "RSA",
    "RSA-PSS",     "SEED-SRC", "SHA1", "X25519", "SHA2-256", "SHA2-384", "SHA2-512"};

bool is_offered(int operation, const OSSL_ALGORITHM& algorithm) {
  const std::string_view names = algorithm.algorithm_names;
  if (std::ranges::count(kAlgorithmNames, names.substr(0, names.find(':'))) == 0) return false;
  return operation != OSSL_OP_DECODER ||
         std::string_view(algorithm.property_definition).ends_with("structure=SubjectPublicKeyInfo");
}

struct AlgorithmCatalog {
  OSSL_PROVIDER* default_provider = OSSL_PROVIDER_load(OSSL_LIB_CTX_new(), "default");
  std::map<int, std::vector<OSSL_ALGORITHM>> algorithms_by_operation;  // Each list ends with a null entry.

  AlgorithmCatalog() {
    SEQLINK_ASSERT(default_provider != nullptr, "{}", take_openssl_error());
    for (const int operation : {OSSL_OP_DIGEST, OSSL_OP_CIPHER, OSSL_OP_MAC, OSSL_OP_RAND, OSSL_OP_KEYMGMT,
                                OSSL_OP_KEYEXCH, OSSL_OP_SIGNATURE, OSSL_OP_DECODER}) {
      int is_uncacheable = 0;
      std::vector<OSSL_ALGORITHM>& algorithms = algorithms_by_operation[operation];
      for (const auto* algorithm =
               OSSL_PROVIDER_query_operation(default_provider, operation, &is_uncacheable);
           algorithm->algorithm_names != nullptr; ++algorithm) {
        if (is_offered(operation, *algorithm)) algorithms.push_back(*algorithm);
      }
      algorithms.emplace_back();
    }
    algorithms_by_operation[OSSL_OP_KDF] = {get_tls_key_schedule_algorithm(), {}};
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

}  // namespace

OSSL_LIB_CTX* get_tls_library_context() {
  static OSSL_LIB_CTX* const context = [] {
    OSSL_LIB_CTX* created = OSSL_LIB_CTX_new();
    const bool has_succeeded = created != nullptr &&
                               OSSL_PROVIDER_add_builtin(created, "seqlink", &initialize_provider) == 1 &&
                               OSSL_PROVIDER_load(created, "seqlink") != nullptr;
    SEQLINK_ASSERT(has_succeeded, "{}", take_openssl_error());
    return created;
  }();
  return context;
}

}  // namespace seqlink::transport
