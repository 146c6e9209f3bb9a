// Resumption: the keys of a new connection, derived from the secrets of an earlier certificate handshake
// without a round trip. docs/reference/transport-security.md specifies the bytes. Sans-I/O; not thread-safe.
//
// Each dial direction has a one-way chain of secrets. Connection i uses secret i, and both sides then replace
// it by secret i + 1. Therefore:
// - No key is used twice: the dialer takes each index once, and the acceptor accepts each index once.
// - A replayed request is refused, because its index is below the acceptor's.
// - The state of a process reveals nothing about the connections below its indexes.
#pragma once

#include <cstdint>
#include <optional>

#include "seqlink/error.h"
#include "transport/secret.h"

namespace seqlink::transport {

using ChainId = std::array<unsigned char, 16>;
using HandshakeRandom = std::array<unsigned char, 16>;
using HandshakeTag = std::array<unsigned char, 16>;

// The first bytes of a resumed connection. The dialer's records follow at once.
struct ResumeRequest {
  static constexpr std::array<char, 8> kMagic{'s', 'e', 'q', 'l', 'i', 'n', 'k', '2'};

  std::array<char, 8> magic = kMagic;
  ChainId chain_id{};
  std::uint64_t index = 0;
  HandshakeRandom random{};
  HandshakeTag tag{};
};
static_assert(sizeof(ResumeRequest) == 64);

enum class ReplyStatus : std::uint64_t { accepted = 1, unknown_secret = 2, certificate_revoked = 3 };

// Precedes the acceptor's first record on every connection. A refusal is the status alone.
struct AcceptorReply {
  ReplyStatus status = ReplyStatus::accepted;
  std::uint64_t next_dial_index = 0;  // Of the acceptor's own dial chain. Its earlier requests are obsolete.
  HandshakeRandom random{};
  HandshakeTag tag{};
};
static_assert(sizeof(AcceptorReply) == 48);

// What a certificate handshake or a resumption yields for one connection.
struct ConnectionSecrets {
  Secret dialer_traffic_secret;
  Secret reply_secret;
};

// Sets the random number and the tag of `reply`. Returns the acceptor's traffic secret.
[[nodiscard]] Secret seal_reply(AcceptorReply& reply, const Secret& reply_secret);
// Returns nothing while `input` is an incomplete reply.
// Errors: unavailable (unknown_secret), permission_denied (a refused certificate), protocol_error.
[[nodiscard]] Result<std::optional<AcceptorReply>> parse_reply(wire::Bytes input);
// Returns the acceptor's traffic secret, or protocol_error if the tag does not match.
[[nodiscard]] Result<Secret> open_reply(const AcceptorReply& reply, const Secret& reply_secret);

// The dials in one direction between two processes. Both hold a copy.
class SecretChain {
 public:
  // Bounds the work of one request to that of about three certificate handshakes. A dialer consumes an index
  // only when its TCP connect has succeeded.
  static constexpr std::uint64_t kMaxSkippedCount = 2048;

  struct Seed {
    ChainId id;
    Secret request_key;  // Authenticates requests and encrypts nothing, so it is not ratcheted.
    Secret secret;
  };

  explicit SecretChain(const Seed& seed) : state_(seed) {}

  // For the dialer: fills `request`, and erases the secret that it uses.
  [[nodiscard]] ConnectionSecrets create_request(ResumeRequest& request);
  // For the acceptor: erases the secret of `request` and all earlier ones. A failure changes nothing.
  // Errors: unavailable (the tag does not match, or the index is too far ahead), io_error (a used index).
  [[nodiscard]] Result<ConnectionSecrets> accept_request(const ResumeRequest& request);
  // Erases the secrets below `index`, at most kMaxSkippedCount of them.
  void skip_to_index(std::uint64_t index);

  [[nodiscard]] const ChainId& get_id() const { return state_.id; }
  [[nodiscard]] std::uint64_t get_next_index() const { return next_index_; }

 private:
  [[nodiscard]] HandshakeTag compute_tag(const ResumeRequest& request) const;
  [[nodiscard]] ConnectionSecrets take_secrets(const ResumeRequest& request);

  Seed state_;  // Its secret is that of next_index_.
  std::uint64_t next_index_ = 0;
};

}  // namespace seqlink::transport
