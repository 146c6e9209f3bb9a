#include "transport/resumption.h"

#include <openssl/crypto.h>
#include <unistd.h>

#include <algorithm>
#include <cstddef>

namespace seqlink::transport {
namespace {

struct ReplyKeys {
  Secret traffic_secret;
  HandshakeTag tag;
};

ReplyKeys derive_reply_keys(const AcceptorReply& reply, const Secret& reply_secret) {
  return derive_keys<ReplyKeys>(reply_secret, "seqlink2 reply",
                                get_object_bytes(reply).first(offsetof(AcceptorReply, tag)));
}

// The chains alone never repeat a key. This also covers the new connections of a restored memory snapshot.
HandshakeRandom draw_handshake_random() {
  HandshakeRandom random{};
  const int status = ::getentropy(random.data(), random.size());
  SEQLINK_ASSERT(status == 0, "errno {}", errno);
  return random;
}

bool is_same_tag(const HandshakeTag& first, const HandshakeTag& second) {
  return CRYPTO_memcmp(first.data(), second.data(), first.size()) == 0;
}

}  // namespace

Secret seal_reply(AcceptorReply& reply, const Secret& reply_secret) {
  reply.random = draw_handshake_random();
  const ReplyKeys keys = derive_reply_keys(reply, reply_secret);
  reply.tag = keys.tag;
  return keys.traffic_secret;
}

Result<std::optional<AcceptorReply>> parse_reply(wire::Bytes input) {
  AcceptorReply reply;
  if (input.size() < sizeof(reply.status)) return std::nullopt;
  std::memcpy(&reply, input.data(), std::min(input.size(), sizeof(reply)));
  switch (reply.status) {
    case ReplyStatus::accepted:
      return input.size() >= sizeof(reply) ? std::optional(reply) : std::nullopt;
    case ReplyStatus::unknown_secret:
      return make_error(ErrorCode::unavailable, "the peer does not have the resumption secret");
    case ReplyStatus::certificate_revoked:
      return make_error(ErrorCode::permission_denied,
                        "the peer refused the certificate of this process: it is revoked");
  }
  // A TLS 1.3 client finishes before the server has checked its certificate, so the alert arrives here.
  constexpr std::array<unsigned char, 3> kTlsRecordPrefix{0x17, 0x03, 0x03};
  if (std::memcmp(input.data(), kTlsRecordPrefix.data(), kTlsRecordPrefix.size()) == 0)
    return make_error(ErrorCode::permission_denied, "the peer refused the certificate of this process");
  return make_error(ErrorCode::protocol_error, fmt::format("the reply's status {:#x} is unknown",
                                                           static_cast<std::uint64_t>(reply.status)));
}

Result<Secret> open_reply(const AcceptorReply& reply, const Secret& reply_secret) {
  const ReplyKeys keys = derive_reply_keys(reply, reply_secret);
  if (!is_same_tag(keys.tag, reply.tag))
    return make_error(ErrorCode::protocol_error, "the acceptor's reply failed its integrity check");
  return keys.traffic_secret;
}

HandshakeTag SecretChain::compute_tag(const ResumeRequest& request) const {
  return derive_keys<HandshakeTag>(state_.request_key, "seqlink2 request",
                                   get_object_bytes(request).first(offsetof(ResumeRequest, tag)));
}

ConnectionSecrets SecretChain::take_secrets(const ResumeRequest& request) {
  skip_to_index(request.index);
  auto secrets =
      derive_keys<ConnectionSecrets>(state_.secret, "seqlink2 dial", get_object_bytes(request.random));
  skip_to_index(request.index + 1);
  return secrets;
}

void SecretChain::skip_to_index(std::uint64_t index) {
  for (index = std::min(index, next_index_ + kMaxSkippedCount); next_index_ < index; ++next_index_)
    state_.secret = derive_keys<Secret>(state_.secret, "seqlink2 next");
}

ConnectionSecrets SecretChain::create_request(ResumeRequest& request) {
  request = {.chain_id = state_.id, .index = next_index_, .random = draw_handshake_random()};
  request.tag = compute_tag(request);
  return take_secrets(request);
}

Result<ConnectionSecrets> SecretChain::accept_request(const ResumeRequest& request) {
  if (!is_same_tag(compute_tag(request), request.tag))
    return make_error(ErrorCode::unavailable, "the resumption request failed its integrity check");
  if (request.index >= next_index_ && request.index - next_index_ <= kMaxSkippedCount)
    return take_secrets(request);
  return make_error(request.index < next_index_ ? ErrorCode::io_error : ErrorCode::unavailable,
                    fmt::format("resumption index {} is outside {} to {}", request.index, next_index_,
                                next_index_ + kMaxSkippedCount));
}

}  // namespace seqlink::transport
