// A peer with valid credentials that sends any messages to a TlsHandshake. It keeps the true transcript and
// keys, so only the check of the wrong message itself can make the handshake fail.
#pragma once

#include "transport/tls.h"
#include "transport/tls_key_schedule.h"
#include "transport/tls_messages.h"
#include "transport/tls_records.h"

namespace seqlink::transport {

class ScriptedTlsPeer {
 public:
  using Body = std::vector<std::byte>;
  using enum TlsMessageType;

  // `role` is that of this peer. The handshake under test uses `target_context`.
  ScriptedTlsPeer(const TlsContext& context, TlsRole role, std::shared_ptr<const TlsContext> target_context)
      : context_(context),
        role_(role),
        target_(std::move(target_context), role == TlsRole::acceptor ? context.get_own_chain()[0].name : "") {
    if (role == TlsRole::acceptor) send_bytes({});
  }

  [[nodiscard]] static std::vector<TlsMessageType> list_valid_sequence(TlsRole role) {
    if (role == TlsRole::dialer) return {client_hello, certificate, certificate_verify, finished};
    return {server_hello, encrypted_extensions, certificate_request,
            certificate,  certificate_verify,   finished};
  }

  // The body that is valid after the messages so far.
  [[nodiscard]] Body make_body(TlsMessageType type) const {
    Body body;
    TlsWriter writer(body);
    if (type == client_hello) write_client_hello(writer, {}, key_share, context_.get_offered_protocols());
    if (type == server_hello) write_server_hello(writer, {}, key_share, {});
    if (type == encrypted_extensions) write_encrypted_extensions(writer, kEncryptedProtocol);
    if (type == certificate_request) write_certificate_request(writer);
    if (type == certificate) write_certificate_message(writer, context_.get_encoded_chain());
    if (type == certificate_verify) body = make_certificate_verify(context_.get_private_key(), role_);
    if (type == finished)
      writer.write_bytes(
          get_object_bytes(compute_verify_data(traffic_secret_, transcript_.compute_digest())));
    return body;
  }

  // Precondition: `key` is on P-256.
  [[nodiscard]] Body make_certificate_verify(const SignatureKey& key, TlsRole signer) const {
    std::string text = std::string(64, ' ') + "TLS 1.3, " + (signer == TlsRole::dialer ? "client" : "server");
    text.append(" CertificateVerify").append(1, '\0');
    text += get_bytes_text(get_object_bytes(transcript_.compute_digest()));
    Body body;
    TlsWriter writer(body);
    write_certificate_verify(
        writer, {kSignatureSchemes[0].code, *key.sign_message(kSignatureSchemes[0], get_text_bytes(text))});
    return body;
  }

  void send_message(TlsMessageType type) { send_message(type, make_body(type)); }

  // `suffix` shares the message's record, and is not in the transcript.
  void send_message(TlsMessageType type, wire::Bytes body, wire::Bytes suffix = {}) {
    Body message;
    TlsWriter writer(message);
    writer.write_integer(1, static_cast<std::size_t>(type));
    writer.write_vector(3, body);
    transcript_.add_bytes(message);
    writer.write_bytes(suffix);
    send_record(TlsContentType::handshake, message);
    if (type == server_hello && role_ == TlsRole::acceptor && is_running()) set_keys();
  }

  [[nodiscard]] Body make_record(TlsContentType type, wire::Bytes content) {
    Body record;
    sender_.write_records(type, content, record);
    return record;
  }

  void send_record(TlsContentType type, wire::Bytes content) { send_bytes(make_record(type, content)); }

  // Has no effect after the handshake has failed or finished.
  void send_bytes(wire::Bytes bytes) {
    if (!is_running()) return;
    TlsWriter(target_input_).write_bytes(bytes);
    Body output;
    result = target_.process_input(target_input_, output);
    if (!is_running()) return;
    for (wire::MutableBytes unread = output; !unread.empty();) {
      const auto next_record = receiver_.read_record(unread);
      if (!next_record) return;  // The script has changed the key share, or has bypassed the transcript.
      const TlsRecord record = next_record->value();
      unread = unread.subspan(record.size);
      if (is_retry_request(record.content)) restart_transcript();
      transcript_.add_bytes(record.content);
      if (target_share || is_retry_request(record.content)) continue;
      const wire::Bytes body = record.content.subspan(4);
      if (role_ == TlsRole::acceptor) {
        target_share = parse_client_hello(body).value().key_share;
      } else {
        // The share ends the message. parse_server_hello would refuse the echo of a session identifier.
        std::memcpy(target_share.emplace().data(), body.last(sizeof(X25519Point)).data(),
                    sizeof(X25519Point));
        set_keys();
      }
    }
  }

  [[nodiscard]] bool is_running() const { return result && !*result; }
  [[nodiscard]] bool is_accepted() const { return result && *result; }
  [[nodiscard]] std::string get_error_message() const { return result ? "" : result.error().message; }

  Secret private_key{{1, 2, 3}};
  X25519Point key_share = *compute_x25519(private_key, kX25519BasePoint);
  std::optional<X25519Point> target_share;
  std::size_t retry_request_count = 0;
  Result<std::optional<TlsResult>> result;

 private:
  [[nodiscard]] static bool is_retry_request(wire::Bytes message) {
    const Sha256Digest random = compute_sha256(get_text_bytes("HelloRetryRequest"));
    return get_bytes_text(message).substr(6).starts_with(get_bytes_text(get_object_bytes(random)));
  }

  void restart_transcript() {
    const Sha256Digest hello_hash = std::exchange(transcript_, {}).compute_digest();
    transcript_.add_bytes(get_object_bytes(std::array<std::uint8_t, 4>{254, 0, 0, 32}));
    transcript_.add_bytes(get_object_bytes(hello_hash));
    ++retry_request_count;
  }

  void set_keys() {
    const Secret secret = derive_handshake_secret(*compute_x25519(private_key, *target_share));
    const auto derive_secret = [&](bool is_dialer) {
      return derive_tls_secret(secret, is_dialer ? "c hs traffic" : "s hs traffic",
                               transcript_.compute_digest());
    };
    traffic_secret_ = derive_secret(role_ == TlsRole::dialer);
    sender_.set_traffic_secret(traffic_secret_);
    receiver_.set_traffic_secret(derive_secret(role_ != TlsRole::dialer));
  }

  const TlsContext& context_;
  const TlsRole role_;
  TlsHandshake target_;
  Body target_input_;
  Sha256 transcript_;
  Secret traffic_secret_{};
  TlsRecordCodec sender_;
  TlsRecordCodec receiver_;
};

}  // namespace seqlink::transport
