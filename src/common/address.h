// Addresses whose `ip` may be a host name, and their resolution.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "seqlink/types.h"

namespace seqlink {

// Whether `text` is a well-formed host name. False for an IP literal, and for a number such as "127.022.0.1"
// or "0x7f.1", which the C library would read as another IP address.
[[nodiscard]] bool is_host_name(const std::string& text);

// Like parse_address, but keeps a host name in Address::ip, and never blocks.
[[nodiscard]] Result<Address> parse_host_port(std::string_view text);

// Returns at least one IP literal, in the system's order of preference. Blocks for a host name.
[[nodiscard]] Result<std::vector<std::string>> resolve_host(const std::string& host);

// Returns the first IP literal among `addresses` or, if there is none, the first host name to resolve. The
// lookups run concurrently, so one that hangs delays the result only if all others fail.
[[nodiscard]] Result<Address> resolve_any_address(const std::vector<Address>& addresses);

}  // namespace seqlink
