// One allocation of OpenSSL fails, as when another thread takes the memory that the library has freed for it.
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

}  // namespace
}  // namespace seqlink::test
