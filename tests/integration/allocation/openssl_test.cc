// One allocation of OpenSSL fails, as when another thread takes the memory that the library has freed for it.
#include <gtest/gtest-spi.h>

#include "integration/allocation/failure_injection.h"
#include "seqlink/credentials.h"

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
