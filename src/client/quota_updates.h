// Brings the quotas that daemons enforce from the monitors to each daemon. Sans-I/O; each object is owned by
// one thread.
//
// Every status of a daemon states the version that it has, and a monitor with a later one answers with what
// has changed. So no monitor keeps state for a daemon, and the next status repairs a lost update.
#pragma once

#include <memory>

#include "client/quota_table.h"

namespace seqlink::client {

class QuotaPublisher {
 public:
  // `first_version` is that of the store's history. Earlier versions may have been given up.
  void set_policy(std::shared_ptr<const proto::AccessPolicy> policy, std::uint64_t first_version);
  // Returns an encoded QuotaUpdate, or null if the daemon is current. It is valid until the next call.
  [[nodiscard]] const std::string* get_update(std::uint64_t known_version);

 private:
  std::shared_ptr<const proto::AccessPolicy> policy_;
  std::uint64_t version_ = 0;
  std::uint64_t min_base_version_ = 0;                    // A daemon below it needs all quotas.
  std::map<std::uint64_t, std::string> updates_by_base_;  // Most daemons have the same version.
};

class QuotaFollower {
 public:
  // Returns the limits if they have changed. Ignores an update that is outdated or malformed.
  [[nodiscard]] std::optional<TenantLimitTable> apply_update(const std::string& encoded);
  [[nodiscard]] std::uint64_t get_version() const { return version_; }

 private:
  std::uint64_t version_ = 0;
  google::protobuf::RepeatedPtrField<proto::Quota> quotas_;
};

}  // namespace seqlink::client
