// Value types shared by the whole API.
#pragma once

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "seqlink/error.h"

namespace seqlink {

using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

// A 64-bit counter that does not convert to a counter with another Tag.
template <typename Tag>
struct Counter {
  std::uint64_t value = 0;

  [[nodiscard]] constexpr Counter get_next() const { return {value + 1}; }
  friend constexpr auto operator<=>(Counter, Counter) = default;
};

// Position of a message in one channel of one session, from 1. 0 means none.
using SequenceNumber = Counter<struct SequenceNumberTag>;
// Grows each time a process of one name starts. 0 means unknown.
using Incarnation = Counter<struct IncarnationTag>;
// Counts the committed changes of the cluster map. The empty map has epoch 0.
using MapEpoch = Counter<struct MapEpochTag>;

// Each channel of a session has its own order, sequence numbers and credit. Work for a message on channel c
// may wait only for channels above c; a program that follows this rule cannot deadlock.
using Channel = std::uint8_t;
inline constexpr Channel kChannelCount = 8;

// An IPv4 or IPv6 literal and a TCP port.
struct Address {
  std::string ip;
  std::uint16_t port = 0;

  friend bool operator==(const Address&, const Address&) = default;
};

// Parses "192.0.2.1:7000", "[2001:db8::1]:7000" or "host:7000". Blocks while it resolves a host name.
[[nodiscard]] Result<Address> parse_address(std::string_view text);
[[nodiscard]] std::string to_string(const Address& address);

// A name has 1 to 64 characters from A-Z, a-z, 0-9, '.', '_' and '-'.
[[nodiscard]] Result<void> validate_name(std::string_view name);

// Removes a client's instance suffix: "admin.ops#5f2c" gives "admin.ops", the name in its certificate.
[[nodiscard]] std::string_view get_certificate_name(std::string_view peer_name);

// Identifies one client process at every daemon and monitor: its certificate's name, '@' and 16 random
// hexadecimal digits, such as "client.0@5f2c07d1e9a3b846". See docs/guides/fencing.md.
using ClientId = std::string;
// Empty if `peer_name` is that of a server.
[[nodiscard]] ClientId get_client_id(std::string_view peer_name);
[[nodiscard]] Result<void> validate_client_id(std::string_view client_id);

// The role that a certificate's name grants: "monitor.*", "admin.*", "client.*", and daemon for any other.
enum class PeerRole { daemon, monitor, admin, client };
[[nodiscard]] PeerRole get_peer_role(std::string_view peer_name);
[[nodiscard]] std::string_view to_string(PeerRole role);

}  // namespace seqlink
