// What a probe of a real listener concludes from its certificates.
#include <gtest/gtest.h>

#include "cluster/address_prober.h"
#include "seqlink/credentials.h"
#include "support/temporary_directory.h"

namespace seqlink::cluster {
namespace {

using namespace std::chrono_literals;

class KeyQueryTest : public testing::Test {
 protected:
  // Returns whether one probe of a neighbor with these credentials makes its answer count as contact.
  bool is_trusted(const Credentials& credentials) {
    const auto listener = Messenger::create({.name = "daemon.1",
                                             .credentials = credentials,
                                             .data_directory = directory_.get_path(),
                                             .listen_address = {"127.0.0.1", 0},
                                             .join_policy = join_policy,
                                             .peer_prefix_before_join = peer_prefix_before_join},
                                            {})
                              .value();
    const map::MapEntry entry{{.name = "daemon.1", .address = listener->get_listen_address()}};
    AddressChecker checker;
    AddressProber prober("0.0.0.0", revoked_keys,
                         [](const std::string& /*peer_name*/) { return std::nullopt; });
    // The time stands still, so no probe times out.
    const TimePoint now = Clock::now();
    checker.set_neighbors({.name = "daemon.0", .host = "host.0"}, {&entry}, now);
    do {
      prober.run_probes(checker, *messenger_, now);
    } while (prober.has_running_probes());
    map::proto::DaemonStatus status;
    checker.get_neighbor_checker().add_reports(status, now);
    return status.neighbor_reports_size() == 1 && status.neighbor_reports(0).has_trusted_keys();
  }

  const CertificateAuthority authority = create_certificate_authority("test").value();
  const Credentials valid_credentials = issue_credentials(authority, "daemon.1").value();
  std::set<std::string> revoked_keys;
  JoinPolicy join_policy = JoinPolicy::first_session;
  std::string peer_prefix_before_join;

 private:
  const test::TemporaryDirectory directory_;
  const std::unique_ptr<Messenger> messenger_ =
      Messenger::create({.name = "client.0",
                         .credentials = issue_credentials(authority, "client.0").value(),
                         .is_client = true},
                        {})
          .value();
};

TEST_F(KeyQueryTest, ValidCertificateIsTrustedUntilAKeyOfItsChainIsRevoked) {
  EXPECT_TRUE(is_trusted(valid_credentials));
  for (const std::string& pem : {valid_credentials.certificate_pem, valid_credentials.ca_certificate_pem}) {
    revoked_keys = {describe_certificates(pem).value().at(0).key_fingerprint};
    EXPECT_FALSE(is_trusted(valid_credentials));
  }
}

TEST_F(KeyQueryTest, ExpiredCertificateIsNotTrusted) {
  EXPECT_FALSE(is_trusted(issue_credentials(authority, "daemon.1", {.not_after = -1s}).value()));
}

TEST_F(KeyQueryTest, CertificateOfAnotherAuthorityIsNotTrusted) {
  EXPECT_FALSE(
      is_trusted(issue_credentials(create_certificate_authority("test").value(), "daemon.1").value()));
}

TEST_F(KeyQueryTest, ProcessThatHasNotJoinedIsNotTrusted) {
  join_policy = JoinPolicy::manual;
  peer_prefix_before_join = "monitor.";
  EXPECT_FALSE(is_trusted(valid_credentials));
}

}  // namespace
}  // namespace seqlink::cluster
