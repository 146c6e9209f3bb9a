// The revoked certificates in the access policy. Stateless, and deterministic for the apply path.
//
// Every daemon and client receives the list, so its size is limited. The leader logs each revocation with the
// authorities that it trusts. When the list is full, the entries that were made under none of today's
// authorities move to the archive, which is not published: no certificate of theirs passes a handshake any
// longer.
//
// Nothing is deleted. The monitors still refuse an archived key, and they commit none of them again when a
// file or an administrator reports it. See journal/bug-827-revocation-list-fills.md.
#pragma once

#include <set>
#include <string>

#include "client/protocol.pb.h"
#include "seqlink/error.h"

namespace seqlink::monitor {

// Of the encoded entries outside the archive: about 13,000.
inline constexpr std::size_t kMaxRevocationListBytes = std::size_t{1} << 20;

// Key fingerprints. Empty in an entry from before kRevocationArchiveFeatureVersion.
using AuthorityKeys = google::protobuf::RepeatedPtrField<std::string>;

// Returns whether `policy` changed. Errors: invalid_argument (the list is full); discard `policy` then.
[[nodiscard]] Result<bool> add_revocation(client::proto::AccessPolicy& policy,
                                          const client::proto::Revocation& revocation,
                                          const AuthorityKeys& authority_keys);

// These two include the archive. The count never decreases along the log.
[[nodiscard]] std::set<std::string> list_revoked_keys(const client::proto::AccessPolicy& policy);
[[nodiscard]] std::size_t count_revoked_keys(const client::proto::AccessPolicy& policy);

// The part of `keys` that a monitor passes on to others.
[[nodiscard]] std::set<std::string> omit_archived_keys(std::set<std::string> keys,
                                                       const client::proto::AccessPolicy& policy);

}  // namespace seqlink::monitor
