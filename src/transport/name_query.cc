#include "transport/name_query.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>

namespace seqlink::transport {

std::string make_key_query(std::size_t size_bytes) {
  return fmt::format("{:{}}\n", kKeyQueryPrefix,
                     std::clamp(size_bytes, kKeyQueryPrefix.size(), kMaxKeyQueryBytes) - 1);
}

std::string encode_key_lines(const std::vector<CertificateInfo>& chain) {
  std::string lines;
  for (const CertificateInfo& certificate : chain)
    lines += fmt::format("{} {}\n", certificate.key_fingerprint,
                         certificate.expires_at.time_since_epoch().count());
  return lines;
}

bool are_keys_trusted(std::string_view key_lines, const std::vector<CertificateInfo>& trusted_certificates,
                      const std::set<std::string>& revoked_keys, std::chrono::sys_seconds wall_time) {
  std::istringstream stream{std::string(key_lines)};
  stream.imbue(std::locale::classic());
  bool has_authority = false;
  for (std::string key; stream >> key;) {
    std::int64_t expiry_s = 0;
    if (!(stream >> expiry_s) || expiry_s <= wall_time.time_since_epoch().count() ||
        revoked_keys.contains(key))
      return false;
    has_authority |= std::ranges::count(trusted_certificates, key, &CertificateInfo::key_fingerprint) > 0;
  }
  return has_authority;
}

}  // namespace seqlink::transport
