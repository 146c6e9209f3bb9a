// The bodies of the handshake messages of TLS 1.3 (RFC 8446, section 4), for X25519 and
// TLS_AES_128_GCM_SHA256. Nothing here has state. Parsing accepts any bytes, and its results point into them.
#pragma once

#include "transport/tls_codec.h"
#include "transport/x25519.h"

namespace seqlink::transport {

inline constexpr std::size_t kMaxTlsMessageBodyBytes = 16 << 10;

enum class TlsMessageType : std::uint8_t {
  client_hello = 1,
  server_hello = 2,
  encrypted_extensions = 8,
  certificate = 11,
  certificate_request = 13,
  certificate_verify = 15,
  finished = 20,
  message_hash = 254,
};

using TlsRandom = std::array<unsigned char, 32>;

struct ClientHello {
  wire::Bytes session_id;
  std::optional<X25519Point> key_share;     // Without one, the dialer at least supports X25519.
  wire::Bytes signature_schemes;            // 16-bit codes.
  std::vector<std::string_view> protocols;  // ALPN.
};

struct CertificateVerify {
  std::size_t scheme_code;
  wire::Bytes signature;
};

void write_client_hello(TlsWriter& writer, const TlsRandom& random, const X25519Point& key_share,
                        std::span<const std::string> protocols);
[[nodiscard]] TlsExpected<ClientHello> parse_client_hello(wire::Bytes body);

void write_server_hello(TlsWriter& writer, const TlsRandom& random, const X25519Point& key_share,
                        wire::Bytes session_id);
// A ServerHello that asks for a share for X25519.
void write_hello_retry_request(TlsWriter& writer, wire::Bytes session_id);
// Returns the key share.
[[nodiscard]] TlsExpected<X25519Point> parse_server_hello(wire::Bytes body);

void write_encrypted_extensions(TlsWriter& writer, std::string_view protocol);
// Returns the selected protocol, which is empty if there is none.
[[nodiscard]] TlsExpected<std::string_view> parse_encrypted_extensions(wire::Bytes body);

void write_certificate_request(TlsWriter& writer);
// Returns the 16-bit codes of the signature schemes.
[[nodiscard]] TlsExpected<wire::Bytes> parse_certificate_request(wire::Bytes body);

// The certificates are in DER, the sender's own first.
void write_certificate_message(TlsWriter& writer, std::span<const std::vector<std::byte>> certificates);
// Returns at least one.
[[nodiscard]] TlsExpected<std::vector<wire::Bytes>> parse_certificate_message(wire::Bytes body);

void write_certificate_verify(TlsWriter& writer, const CertificateVerify& message);
[[nodiscard]] TlsExpected<CertificateVerify> parse_certificate_verify(wire::Bytes body);

// For error messages.
[[nodiscard]] std::string describe_message_type(TlsMessageType type);
[[nodiscard]] std::string describe_alert(TlsAlert alert);

}  // namespace seqlink::transport
