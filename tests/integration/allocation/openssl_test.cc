// One allocation of OpenSSL fails, as when another thread takes the memory that the library has freed for it.
#include <gtest/gtest-spi.h>

#include "common/result.h"
#include "integration/allocation/failure_injection.h"
#include "seqlink/credentials.h"
#include "transport/tls.h"
#include "unit/transport/test_certificates.h"

namespace seqlink::test {
namespace {

void create_authority() {
  const ScopedExemption exemption(false);
  const Result<CertificateAuthority> authority = create_certificate_authority("test");
  EXPECT_TRUE(authority) << authority.error().message;
}

// The runs are under four allocations apart, so one of them fails in each BIO_new.
TEST(OpenSslAllocationTest, KeyIsCreatedAfterOneFailure) {
  fail_at_each_index(Allocator::openssl, {}, 700, create_authority);
}

TEST(OpenSslAllocationTest, SignatureIsValidOrMissingAfterOneFailure) {
  using namespace transport;
  const CertificateAuthority authority = create_certificate_authority("test").value();
  for (const char* key_type : {"P-256", "P-384", "ED25519"}) {
    SCOPED_TRACE(key_type);
    const CertificateAuthority owner = create_certificate("owner", &authority, key_type);
    const auto private_key = SignatureKey::import_private_key(parse_private_key(owner.private_key_pem));
    const auto public_key = SignatureKey::import_public_key(parse_private_key(owner.private_key_pem));
    const SignatureScheme& scheme =
        *std::ranges::find(kSignatureSchemes, get_key_type(parse_private_key(owner.private_key_pem).get()),
                           &SignatureScheme::key_type);
    const wire::Bytes message = get_text_bytes("message");
    fail_at_each_index(Allocator::openssl, {}, 1000, [&] {
      // The thread's first calls allocate its state in OpenSSL.
      ASSERT_TRUE(private_key->sign_message(scheme, message));
      const auto signature = call_library([&] { return private_key->sign_message(scheme, message); });
      EXPECT_TRUE(!signature || public_key.verify_signature(scheme.code, message, *signature));
    });
  }
}

// The first peer matches the certificate template, and OpenSSL decodes the second.
TEST(OpenSslAllocationTest, HandshakeReportsOneFailureAndTheNextSucceeds) {
  using namespace transport;
  const CertificateAuthority authority = create_certificate_authority("test").value();
  const auto create_context = [&](const std::string& name, const char* key_type) {
    const auto [certificate, key] = create_certificate(name, &authority, key_type);
    return TlsContext::create(name, {authority.certificate_pem, certificate, key}, Security::encrypted)
        .value();
  };
  for (const char* key_type : {"P-256", "ED25519"}) {
    SCOPED_TRACE(key_type);
    const std::array contexts{create_context("dialer", "P-256"), create_context("acceptor", key_type)};
    const auto run_handshake = [&]() -> Result<void> {
      std::array<TlsHandshake, 2> ends{TlsHandshake(contexts[0], "acceptor"), TlsHandshake(contexts[1], "")};
      std::array<std::vector<std::byte>, 2> inputs;
      for (const std::size_t index : {0, 1, 0, 1})
        SEQLINK_RETURN_IF_ERROR(ends[index].process_input(inputs[index], inputs[1 - index]));
      return {};
    };
    fail_at_each_index(Allocator::openssl, {}, 200, [&] {
      const Result<void> result = call_library(run_handshake);
      EXPECT_TRUE(result || is_allocation_error(result.error())) << result.error().message;
      EXPECT_TRUE(run_handshake());
    });
  }
}

TEST(OpenSslAllocationTest, SecondAuthorityIsUsableAfterOneFailureAtItsFirstUse) {
  using namespace transport;
  Credentials credentials = issue_credentials(create_certificate_authority("first").value(), "own").value();
  const Credentials peer = issue_credentials(create_certificate_authority("second").value(), "peer").value();
  credentials.ca_certificate_pem += peer.ca_certificate_pem;
  const auto chain = encode_certificates(parse_certificates(peer.certificate_pem, nullptr));
  fail_at_each_index(Allocator::openssl, {}, 200, [&] {
    const auto context = TlsContext::create("own", credentials, Security::encrypted).value();
    const auto verify_peer = [&] {
      return context->get_verifier().verify_peer_chain(
          std::array{wire::Bytes(chain[0])}, TlsRole::dialer,
          std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()));
    };
    std::ignore = call_library(verify_peer);
    EXPECT_TRUE(verify_peer());
  });
}

[[noreturn]] void create_authority_after_failed_initialization() {
  fail_first_openssl_allocation([] {
    const ScopedExemption exemption(false);
    std::ignore = create_certificate_authority("test");
  });
  const bool is_created = create_certificate_authority("test").has_value();
  if (!is_created) std::cerr << "OpenSSL stays unusable\n";
  std::_Exit(is_created ? 0 : 1);
}

TEST(OpenSslKnownIssueTest, FailedInitializationIsPermanent) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // The child is a new process, with an unused OpenSSL.
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EXIT(create_authority_after_failed_initialization(), testing::ExitedWithCode(0), ""),
      "OpenSSL stays unusable");
}

}  // namespace
}  // namespace seqlink::test
