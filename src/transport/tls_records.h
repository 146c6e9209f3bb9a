// One direction of the record layer of TLS 1.3 with AES-128-GCM (RFC 8446, section 5). Not thread-safe.
#pragma once

#include <optional>

#include "transport/aes_gcm.h"
#include "transport/secret.h"
#include "transport/tls_codec.h"

namespace seqlink::transport {

enum class TlsContentType : std::uint8_t {
  change_cipher_spec = 20,
  alert = 21,
  handshake = 22,
  application_data = 23,
};

inline constexpr std::size_t kTlsRecordHeaderBytes = 5;
inline constexpr std::size_t kMaxTlsContentBytes = 16 << 10;

struct TlsRecord {
  TlsContentType type;
  wire::Bytes content;  // Not empty.
  std::size_t size;     // On the wire.
};

class TlsRecordCodec {
 public:
  // Later records are encrypted.
  void set_traffic_secret(const Secret& secret);

  // Appends as many records to `output` as `content` needs.
  void write_records(TlsContentType type, wire::Bytes content, std::vector<std::byte>& output);

  // Decrypts the first record of `input` in place. Returns nothing if it is incomplete. An alert or a
  // change_cipher_spec may be unencrypted at any time.
  [[nodiscard]] TlsExpected<std::optional<TlsRecord>> read_record(wire::MutableBytes input);

 private:
  struct TrafficKeys {
    ~TrafficKeys() { ::explicit_bzero(this, sizeof(*this)); }

    AesGcm::Key key;
    AesGcm::Nonce nonce_base;
    std::uint64_t record_count;

    [[nodiscard]] AesGcm::Nonce take_nonce();
  };

  [[nodiscard]] TlsExpected<TlsRecord> decrypt_record(wire::MutableBytes record);

  std::optional<TrafficKeys> keys_;
};

}  // namespace seqlink::transport
