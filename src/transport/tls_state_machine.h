// One side of a mutual TLS 1.3 handshake (RFC 8446). Sans-I/O; not thread-safe. The caller holds an
// OpenSslScope. See journal/own-tls-handshake.md.
//
// There is one sequence of messages, without a pre-shared key or early data:
//
//   dialer    ClientHello
//   acceptor  ServerHello, EncryptedExtensions, CertificateRequest, Certificate, CertificateVerify, Finished
//   dialer    Certificate, CertificateVerify, Finished
//
// Before it, the acceptor may once ask another implementation for a ClientHello with a share for X25519.
//
// Each side accepts exactly one type of message at a time, and none is optional. So it finishes only after it
// has verified the peer's chain, the peer's signature of the transcript, and the peer's Finished.
#pragma once

#include "transport/sha256.h"
#include "transport/tls_context.h"
#include "transport/tls_messages.h"
#include "transport/tls_records.h"

namespace seqlink::transport {

class TlsStateMachine {
 public:
  // `context` must outlive it.
  TlsStateMachine(const TlsContext& context, TlsRole role);

  // Removes the whole records of the handshake from `input`, and appends the answer to `output`. After an
  // error, that ends with an alert, and no call may follow. `now` is for the certificates.
  [[nodiscard]] Result<void> process_input(std::vector<std::byte>& input, std::vector<std::byte>& output,
                                           std::chrono::sys_seconds now);

  [[nodiscard]] bool is_finished() const { return !expected_type_; }

  // Precondition of these: is_finished().
  [[nodiscard]] std::string_view get_protocol() const { return protocol_; }
  [[nodiscard]] std::vector<CertificateInfo> take_peer_chain() { return std::move(peer_->chain); }
  void export_keys(std::string_view label, wire::MutableBytes output) const;

 private:
  [[nodiscard]] TlsExpected<void> read_records(std::vector<std::byte>& input);
  [[nodiscard]] TlsExpected<void> handle_record(const TlsRecord& record);
  [[nodiscard]] TlsExpected<void> handle_fragment(wire::Bytes fragment);
  [[nodiscard]] TlsExpected<void> handle_message(wire::Bytes message);
  [[nodiscard]] TlsExpected<void> handle_client_hello(wire::Bytes body);
  [[nodiscard]] TlsExpected<void> handle_server_hello(wire::Bytes body);
  [[nodiscard]] TlsExpected<void> handle_encrypted_extensions(wire::Bytes body);
  [[nodiscard]] TlsExpected<void> handle_certificate_request(wire::Bytes body);
  [[nodiscard]] TlsExpected<void> handle_certificate(wire::Bytes body);
  // `transcript_hash` covers the messages before this one.
  [[nodiscard]] TlsExpected<void> handle_certificate_verify(wire::Bytes body,
                                                            const Sha256Digest& transcript_hash);
  [[nodiscard]] TlsExpected<void> handle_finished(wire::Bytes body, const Sha256Digest& transcript_hash);

  [[nodiscard]] TlsExpected<void> send_client_hello();
  [[nodiscard]] TlsExpected<void> send_hello_retry_request(wire::Bytes session_id);
  // Certificate, CertificateVerify and Finished.
  [[nodiscard]] TlsExpected<void> send_authentication();
  void add_message(TlsMessageType type, const auto& write_body);
  void flush_messages();

  [[nodiscard]] TlsExpected<X25519Point> generate_key_share(TlsRandom& random);
  [[nodiscard]] TlsExpected<void> agree_on_secret(const X25519Point& peer_share);
  void set_handshake_keys();
  void derive_final_secrets();

  [[nodiscard]] TlsRole get_peer_role() const {
    return role_ == TlsRole::dialer ? TlsRole::acceptor : TlsRole::dialer;
  }

  const TlsContext& context_;
  const TlsRole role_;
  std::optional<TlsMessageType> expected_type_;
  bool has_started_ = false;
  bool has_sent_retry_request_ = false;
  bool has_change_cipher_spec_ = false;
  std::chrono::sys_seconds now_;

  TlsRecordCodec receiver_;
  TlsRecordCodec sender_;
  std::vector<std::byte> partial_message_;
  std::vector<std::byte> unsent_messages_;
  std::vector<std::byte> output_;
  Sha256 transcript_;

  std::optional<Secret> private_key_;       // Until the key agreement.
  std::optional<Secret> handshake_secret_;  // Until the acceptor's Finished.
  Secret own_traffic_secret_{};
  Secret peer_traffic_secret_{};
  Secret exporter_secret_{};

  std::string_view protocol_;  // Points into context_.
  const SignatureScheme* own_scheme_ = nullptr;
  std::optional<VerifiedPeer> peer_;
};

}  // namespace seqlink::transport
