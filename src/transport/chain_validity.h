// The period in which a certificate and all of its issuers are valid. Safe from any thread.
#pragma once

#include <ctime>
#include <string>
#include <string_view>

namespace seqlink::transport {

struct ValidityPeriod {
  std::time_t start_time = 0;
  std::time_t expiry_time = 0;

  [[nodiscard]] bool contains_time(std::time_t time) const {
    return start_time <= time && time < expiry_time;
  }
};

// For the first certificate in `pem`. Of the others, only its issuers count. Empty if none can be parsed.
[[nodiscard]] ValidityPeriod get_chain_validity(std::string_view pem);

// As 2027-01-31T12:00:00Z.
[[nodiscard]] std::string format_utc_time(std::time_t time);

}  // namespace seqlink::transport
