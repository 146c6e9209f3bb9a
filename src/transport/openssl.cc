#include "transport/openssl.h"

#include <fmt/format.h>
#include <openssl/ssl.h>
#include <pthread.h>

#include <array>
#include <atomic>
#include <thread>

#include "common/fork_handlers.h"

namespace seqlink::transport {
namespace {

constexpr int kForkInProgress = -1;
constexpr std::chrono::microseconds kPollInterval(200);

// Only the outermost scope of each thread counts. kForkInProgress keeps every other thread out.
std::atomic<int> open_scope_count = 0;
std::atomic<int> waiting_fork_count = 0;
std::atomic<bool> has_cleanup_started = false;
std::atomic<bool> has_initialization_failed = false;
thread_local int scope_depth = 0;

int count_own_scopes() { return scope_depth > 0 ? 1 : 0; }

// OPENSSL_cleanup calls this before it frees anything.
void wait_for_open_scopes() {
  has_cleanup_started = true;
  while (open_scope_count > count_own_scopes()) std::this_thread::sleep_for(kPollInterval);
}

void prepare_fork() {
  ++waiting_fork_count;
  for (int count = count_own_scopes(); !open_scope_count.compare_exchange_strong(count, kForkInProgress);
       count = count_own_scopes())
    std::this_thread::sleep_for(kPollInterval);
  --waiting_fork_count;
}

void finish_fork_in_parent() { open_scope_count = count_own_scopes(); }

void finish_fork_in_child() {
  waiting_fork_count = 0;
  open_scope_count = count_own_scopes();
}

bool register_fork_handlers() {
  // The open scopes end before the descriptors' lock is taken, which they may need.
  static constexpr ForkHandlers kHandlers{&prepare_fork, &finish_fork_in_parent, &finish_fork_in_child};
  set_outer_fork_handlers(kHandlers);
  return true;
}

void add_open_scope() {
  // A waiting fork goes first, but only for a while: an open scope may need a lock that this thread holds.
  constexpr int kMaxYieldCount = 100;
  for (int yield_count = 0; waiting_fork_count > 0 && yield_count < kMaxYieldCount; ++yield_count)
    std::this_thread::sleep_for(kPollInterval);
  for (int count = open_scope_count;; count = open_scope_count) {
    if (count == kForkInProgress) {
      std::this_thread::sleep_for(kPollInterval);
    } else if (open_scope_count.compare_exchange_strong(count, count + 1)) {
      return;
    }
  }
}

bool initialize_openssl() {
  // OPENSSL_INIT_NO_ATEXIT has an effect only in the first initialization of the process.
  // The call fails after OPENSSL_cleanup.
  if (OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr) != 1) return false;
  has_initialization_failed = OPENSSL_init_ssl(0, nullptr) != 1 || OPENSSL_atexit(&wait_for_open_scopes) != 1;
  return !has_initialization_failed;
}

// Runs at load time, because a child that is forked during the registration would wait for it permanently.
[[gnu::constructor]] void register_fork_handlers_once() {
  [[maybe_unused]] static const bool has_fork_handlers = register_fork_handlers();
}

bool enter_scope() {
  register_fork_handlers_once();  // The constructor of a global can precede the call at load time.
  if (scope_depth == 0) {
    register_fork_handlers_at_first_use();
    add_open_scope();
    static const bool is_initialized = initialize_openssl();
    if (!is_initialized || has_cleanup_started) {
      --open_scope_count;
      return false;
    }
  }
  ++scope_depth;
  return true;
}

// Returns an empty string after a failure.
std::string compute_key_fingerprint(const X509* certificate) {
  unsigned char* encoded_key = nullptr;
  const int size = i2d_X509_PUBKEY(X509_get_X509_PUBKEY(certificate), &encoded_key);
  if (size <= 0) return {};
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  const int status =
      EVP_Digest(encoded_key, static_cast<std::size_t>(size), digest.data(), nullptr, EVP_sha256(), nullptr);
  OPENSSL_free(encoded_key);
  return status == 1 ? fmt::format("{:02x}", fmt::join(digest, "")) : "";
}

// Returns UTF-8 for every ASN.1 string type, or an empty string if the name is missing or invalid.
std::string get_common_name(const X509* certificate) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const X509_NAME_ENTRY* entry =
      X509_NAME_get_entry(subject, X509_NAME_get_index_by_NID(subject, NID_commonName, -1));
  if (entry == nullptr) return {};
  unsigned char* text = nullptr;
  const int size = ASN1_STRING_to_UTF8(&text, X509_NAME_ENTRY_get_data(entry));
  if (size < 0) return {};
  std::string name(reinterpret_cast<const char*>(text), static_cast<std::size_t>(size));
  OPENSSL_free(text);
  return name;
}

}  // namespace

OpenSslScope::OpenSslScope() : is_usable_(enter_scope()) {}

bool OpenSslScope::is_cleanup_waiting() { return has_cleanup_started; }

Error OpenSslScope::error() {
  if (!has_initialization_failed) return {ErrorCode::shutting_down, "the process is exiting"};
  return {
      ErrorCode::io_error,
      "OpenSSL could not be initialized: memory was short, or its openssl.cnf has an error, which `openssl "
      "list -providers` shows"};
}

OpenSslScope::~OpenSslScope() {
  if (is_usable_ && --scope_depth == 0) --open_scope_count;
}

void OpenSslDeleter::free_object(SSL* object) { SSL_free(object); }

void OpenSslDeleter::free_object(SSL_CTX* object) { SSL_CTX_free(object); }

void release_openssl_thread_state() {
  if (const OpenSslScope scope; scope) OPENSSL_thread_stop();
}

void wait_for_openssl_memory() {
  constexpr std::size_t kBlockBytes = std::size_t{64} << 10;  // Below the size at which malloc calls mmap.
  std::array<void*, 32> blocks{};
  for (void*& block : blocks) block = ::operator new(kBlockBytes);
  for (void* block : blocks) ::operator delete(block);
}

std::vector<OpenSslPointer<X509>> parse_certificates(std::string_view pem) {
  const auto bio = make_memory_bio(pem);
  std::vector<OpenSslPointer<X509>> certificates;
  while (auto certificate = read_certificate(bio.get())) certificates.push_back(std::move(certificate));
  ERR_clear_error();
  return certificates;
}

CertificateInfo describe_certificate(const X509* certificate) {
  std::tm expiry{};
  const bool has_expiry = ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &expiry) == 1;
  return {.name = get_common_name(certificate),
          .key_fingerprint = compute_key_fingerprint(certificate),
          .expires_at = std::chrono::sys_seconds(std::chrono::seconds(has_expiry ? ::timegm(&expiry) : 0))};
}

}  // namespace seqlink::transport
