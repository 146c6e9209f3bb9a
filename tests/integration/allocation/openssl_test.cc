// One allocation of OpenSSL fails, as when another thread takes the memory that the library has freed for it.
#include <gtest/gtest-spi.h>

#include "common/result.h"
#include "integration/allocation/failure_injection.h"
#include "seqlink/credentials.h"
#include "transport/authenticator.h"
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

using ContextPair = std::array<std::shared_ptr<const transport::TlsContext>, 2>;

// The second context has the name "acceptor".
Result<void> run_handshake(const ContextPair& contexts) {
  std::array<transport::TlsHandshake, 2> ends{transport::TlsHandshake(contexts[0], "acceptor"),
                                              transport::TlsHandshake(contexts[1], "")};
  std::array<std::vector<std::byte>, 2> inputs;
  for (const std::size_t index : {0, 1, 0, 1})
    SEQLINK_RETURN_IF_ERROR(ends[index].process_input(inputs[index], inputs[1 - index]));
  return {};
}

TEST(OpenSslAllocationTest, HandshakeReportsOneFailureAndTheNextSucceeds) {
  using namespace transport;
  const CertificateAuthority authority = create_certificate_authority("test").value();
  const auto create_context = [&](const std::string& name, const char* key_type) {
    const auto [certificate, key] = create_certificate(name, &authority, key_type);
    return TlsContext::create(name, {authority.certificate_pem, certificate, key}, Security::encrypted)
        .value();
  };
  for (const char* key_type : {"P-256", "P-384", "ED25519"}) {
    SCOPED_TRACE(key_type);
    const ContextPair contexts{create_context("dialer", "P-256"), create_context("acceptor", key_type)};
    fail_at_each_index(Allocator::openssl, {}, 200, [&] {
      const Result<void> result = call_library([&] { return run_handshake(contexts); });
      EXPECT_TRUE(result || is_allocation_error(result.error()) ||
                  result.error().message.ends_with("or an allocation failed"))
          << result.error().message;
      EXPECT_TRUE(run_handshake(contexts));
    });
  }
}

TEST(OpenSslAllocationTest, CredentialsAreLoadedAfterOneFailure) {
  const Credentials credentials =
      issue_credentials(create_certificate_authority("test").value(), "own").value();
  fail_at_each_index(Allocator::openssl, {}, 200, [&] {
    const auto authenticator = call_library(
        [&] { return transport::Authenticator::create("own", credentials, Security::encrypted); });
    EXPECT_TRUE(authenticator) << authenticator.error().message;
  });
}

TEST(OpenSslAllocationTest, SecondAuthorityIsUsableAfterOneFailureAtItsFirstUse) {
  using namespace transport;
  Credentials dialer = issue_credentials(create_certificate_authority("first").value(), "dialer").value();
  Credentials acceptor =
      issue_credentials(create_certificate_authority("second").value(), "acceptor").value();
  dialer.ca_certificate_pem += acceptor.ca_certificate_pem;
  acceptor.ca_certificate_pem = dialer.ca_certificate_pem;
  fail_at_each_index(Allocator::openssl, {}, 200, [&] {
    const ContextPair contexts{TlsContext::create("dialer", dialer, Security::encrypted).value(),
                               TlsContext::create("acceptor", acceptor, Security::encrypted).value()};
    std::ignore = call_library([&] { return run_handshake(contexts); });
    EXPECT_TRUE(run_handshake(contexts));
  });
}

TEST(OpenSslAllocationTest, KeyDerivationGivesTheSameKeyAfterOneFailure) {
  using transport::Secret;
  const auto derive_key = [] { return transport::derive_keys<Secret>(Secret{{1}}, "label"); };
  const Secret expected = derive_key();
  fail_at_each_index(Allocator::openssl, {}, 200, [&] { EXPECT_EQ(call_library(derive_key), expected); });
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
