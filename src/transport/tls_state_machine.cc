#include "transport/tls_state_machine.h"

#include <unistd.h>

#include "common/result.h"
#include "transport/tls_key_schedule.h"

namespace seqlink::transport {
namespace {

constexpr std::size_t kMessageHeaderBytes = 4;
constexpr std::size_t kTypicalFlightBytes = 1000;  // With one P-256 certificate.

// What a CertificateVerify signs (section 4.4.3).
std::string make_signed_text(TlsRole signer, const Sha256Digest& transcript_hash) {
  std::string text(64, ' ');
  text +=
      signer == TlsRole::dialer ? "TLS 1.3, client CertificateVerify" : "TLS 1.3, server CertificateVerify";
  text += '\0';
  text += get_bytes_text(get_object_bytes(transcript_hash));
  return text;
}

tl::unexpected<TlsFailure> make_protocol_failure(TlsAlert alert, std::string message) {
  return tl::unexpected(TlsFailure{alert, {ErrorCode::protocol_error, std::move(message)}});
}

tl::unexpected<TlsFailure> make_wire_version_failure(TlsAlert alert, std::string_view peer_version) {
  return make_protocol_failure(
      alert, fmt::format("the peer uses wire version {:.8}, and this process uses wire version {}",
                         peer_version, kWireVersion));
}

tl::unexpected<TlsFailure> refuse_protocols(std::span<const std::string_view> protocols) {
  if (protocols.empty() || !protocols.front().starts_with("seqlink"))
    return make_protocol_failure(TlsAlert::no_application_protocol, "the peer offers no seqlink protocol");
  return make_wire_version_failure(TlsAlert::no_application_protocol,
                                   protocols.back().substr(protocols.back().rfind('/') + 1));
}

tl::unexpected<TlsFailure> handle_alert(wire::Bytes content) {
  if (content.size() != 2) return make_tls_failure(TlsAlert::decode_error, "malformed alert");
  const auto alert = static_cast<TlsAlert>(content[1]);
  // Every later release negotiates inside version 2, so only version 1 refuses it.
  if (alert == TlsAlert::no_application_protocol) return make_wire_version_failure(TlsAlert::none, "1");
  return make_tls_failure(TlsAlert::none, "the peer sent the alert " + describe_alert(alert));
}

}  // namespace

TlsStateMachine::TlsStateMachine(const TlsContext& context, TlsRole role)
    : context_(context),
      role_(role),
      expected_type_(role == TlsRole::dialer ? TlsMessageType::server_hello : TlsMessageType::client_hello) {}

Result<void> TlsStateMachine::process_input(std::vector<std::byte>& input, std::vector<std::byte>& output,
                                            std::chrono::sys_seconds now) {
  now_ = now;
  output_ = std::move(output);
  TlsExpected<void> status;
  if (!std::exchange(has_started_, true) && role_ == TlsRole::dialer) status = send_client_hello();
  if (status) status = read_records(input);
  if (!status && status.error().alert != TlsAlert::none) {
    constexpr std::byte kFatalLevel{2};
    sender_.write_records(TlsContentType::alert,
                          std::array{kFatalLevel, static_cast<std::byte>(status.error().alert)}, output_);
  }
  output = std::move(output_);
  if (!status) return tl::unexpected(std::move(status.error().error));
  return {};
}

void TlsStateMachine::export_keys(std::string_view label, wire::MutableBytes output) const {
  SEQLINK_ASSERT(is_finished());
  export_keying_material(exporter_secret_, label, output);
}

TlsExpected<void> TlsStateMachine::read_records(std::vector<std::byte>& input) {
  wire::MutableBytes unread = input;
  while (!is_finished()) {
    const auto record = receiver_.read_record(unread);
    SEQLINK_RETURN_IF_ERROR(record);
    if (!*record) break;
    unread = unread.subspan((*record)->size);
    SEQLINK_RETURN_IF_ERROR(handle_record(**record));
  }
  input.erase(input.begin(), input.end() - std::ssize(unread));
  return {};
}

TlsExpected<void> TlsStateMachine::handle_record(const TlsRecord& record) {
  if (record.type == TlsContentType::handshake) return handle_fragment(record.content);
  if (record.type == TlsContentType::alert) return handle_alert(record.content);
  // A peer in middlebox compatibility mode sends one after the ClientHello (appendix D.4).
  const bool follows_hello = expected_type_ != TlsMessageType::client_hello || has_sent_retry_request_;
  if (get_bytes_text(record.content) != "\x01" || !follows_hello || !partial_message_.empty() ||
      std::exchange(has_change_cipher_spec_, true))
    return make_tls_failure(TlsAlert::unexpected_message, "unexpected change_cipher_spec");
  return {};
}

TlsExpected<void> TlsStateMachine::handle_fragment(wire::Bytes fragment) {
  TlsWriter(partial_message_).write_bytes(fragment);
  wire::Bytes unread = partial_message_;
  while (unread.size() >= kMessageHeaderBytes) {
    TlsReader header(unread);
    const auto type = static_cast<TlsMessageType>(header.read_integer(1));
    const std::size_t body_size = header.read_integer(3);
    if (type != expected_type_) {
      return make_tls_failure(TlsAlert::unexpected_message,
                              fmt::format("unexpected message {}, expected {}", describe_message_type(type),
                                          describe_message_type(*expected_type_)));
    }
    if (body_size > kMaxTlsMessageBodyBytes) {
      return make_tls_failure(TlsAlert::illegal_parameter,
                              fmt::format("excessive message size: {} has {} bytes, expected at most {}",
                                          describe_message_type(type), body_size, kMaxTlsMessageBodyBytes));
    }
    const std::size_t size = kMessageHeaderBytes + body_size;
    if (unread.size() < size) break;
    // What follows these has another key, so it must not share their record (section 5.1).
    const bool precedes_key_change = type == TlsMessageType::client_hello ||
                                     type == TlsMessageType::server_hello || type == TlsMessageType::finished;
    if (precedes_key_change && unread.size() > size) {
      return make_tls_failure(TlsAlert::unexpected_message,
                              fmt::format("{} does not end its record", describe_message_type(type)));
    }
    SEQLINK_RETURN_IF_ERROR(handle_message(unread.first(size)));
    unread = unread.subspan(size);
  }
  partial_message_.erase(partial_message_.begin(), partial_message_.end() - std::ssize(unread));
  return {};
}

TlsExpected<void> TlsStateMachine::handle_message(wire::Bytes message) {
  const Sha256Digest transcript_hash = transcript_.compute_digest();
  transcript_.add_bytes(message);
  const wire::Bytes body = message.subspan(kMessageHeaderBytes);
  switch (*expected_type_) {
    case TlsMessageType::client_hello:
      return handle_client_hello(body);
    case TlsMessageType::server_hello:
      return handle_server_hello(body);
    case TlsMessageType::encrypted_extensions:
      return handle_encrypted_extensions(body);
    case TlsMessageType::certificate_request:
      return handle_certificate_request(body);
    case TlsMessageType::certificate:
      return handle_certificate(body);
    case TlsMessageType::certificate_verify:
      return handle_certificate_verify(body, transcript_hash);
    case TlsMessageType::finished:
      return handle_finished(body, transcript_hash);
    case TlsMessageType::message_hash:
      break;
  }
  abort_on_assertion("expected_type_ != TlsMessageType::message_hash", "");
}

TlsExpected<void> TlsStateMachine::handle_client_hello(wire::Bytes body) {
  const auto hello = parse_client_hello(body);
  SEQLINK_RETURN_IF_ERROR(hello);
  protocol_ = context_.select_protocol(hello->protocols);
  if (protocol_.empty()) return refuse_protocols(hello->protocols);
  const auto scheme = context_.get_private_key().select_scheme(hello->signature_schemes);
  SEQLINK_RETURN_IF_ERROR(scheme);
  own_scheme_ = *scheme;
  if (!hello->key_share) return send_hello_retry_request(hello->session_id);

  TlsRandom random{};
  const auto key_share = generate_key_share(random);
  SEQLINK_RETURN_IF_ERROR(key_share);
  SEQLINK_RETURN_IF_ERROR(agree_on_secret(*hello->key_share));
  add_message(TlsMessageType::server_hello,
              [&](TlsWriter& writer) { write_server_hello(writer, random, *key_share, hello->session_id); });
  flush_messages();
  set_handshake_keys();
  add_message(TlsMessageType::encrypted_extensions,
              [&](TlsWriter& writer) { write_encrypted_extensions(writer, protocol_); });
  add_message(TlsMessageType::certificate_request, write_certificate_request);
  SEQLINK_RETURN_IF_ERROR(send_authentication());
  derive_final_secrets();
  expected_type_ = TlsMessageType::certificate;
  return {};
}

TlsExpected<void> TlsStateMachine::handle_server_hello(wire::Bytes body) {
  const auto key_share = parse_server_hello(body);
  SEQLINK_RETURN_IF_ERROR(key_share);
  SEQLINK_RETURN_IF_ERROR(agree_on_secret(*key_share));
  set_handshake_keys();
  expected_type_ = TlsMessageType::encrypted_extensions;
  return {};
}

TlsExpected<void> TlsStateMachine::handle_encrypted_extensions(wire::Bytes body) {
  const auto protocol = parse_encrypted_extensions(body);
  SEQLINK_RETURN_IF_ERROR(protocol);
  protocol_ = context_.select_protocol(std::array{*protocol});
  if (protocol_.empty())
    return make_protocol_failure(TlsAlert::illegal_parameter, "the peer selected no seqlink protocol");
  expected_type_ = TlsMessageType::certificate_request;
  return {};
}

TlsExpected<void> TlsStateMachine::handle_certificate_request(wire::Bytes body) {
  const auto offered_schemes = parse_certificate_request(body);
  SEQLINK_RETURN_IF_ERROR(offered_schemes);
  const auto scheme = context_.get_private_key().select_scheme(*offered_schemes);
  SEQLINK_RETURN_IF_ERROR(scheme);
  own_scheme_ = *scheme;
  expected_type_ = TlsMessageType::certificate;
  return {};
}

TlsExpected<void> TlsStateMachine::handle_certificate(wire::Bytes body) {
  const auto certificates = parse_certificate_message(body);
  SEQLINK_RETURN_IF_ERROR(certificates);
  auto peer = context_.get_verifier().verify_peer_chain(*certificates, get_peer_role(), now_);
  SEQLINK_RETURN_IF_ERROR(peer);
  peer_ = std::move(*peer);
  expected_type_ = TlsMessageType::certificate_verify;
  return {};
}

TlsExpected<void> TlsStateMachine::handle_certificate_verify(wire::Bytes body,
                                                             const Sha256Digest& transcript_hash) {
  const auto message = parse_certificate_verify(body);
  SEQLINK_RETURN_IF_ERROR(message);
  const std::string signed_text = make_signed_text(get_peer_role(), transcript_hash);
  SEQLINK_RETURN_IF_ERROR(
      peer_->key.verify_signature(message->scheme_code, get_text_bytes(signed_text), message->signature));
  expected_type_ = TlsMessageType::finished;
  return {};
}

TlsExpected<void> TlsStateMachine::handle_finished(wire::Bytes body, const Sha256Digest& transcript_hash) {
  const Secret verify_data = compute_verify_data(peer_traffic_secret_, transcript_hash);
  if (body.size() != verify_data.size() || CRYPTO_memcmp(body.data(), verify_data.data(), body.size()) != 0)
    return make_tls_failure(TlsAlert::decrypt_error, "Finished does not match the transcript");
  if (role_ == TlsRole::dialer) {
    derive_final_secrets();
    SEQLINK_RETURN_IF_ERROR(send_authentication());
  }
  expected_type_.reset();
  return {};
}

TlsExpected<void> TlsStateMachine::send_client_hello() {
  TlsRandom random{};
  const auto key_share = generate_key_share(random);
  SEQLINK_RETURN_IF_ERROR(key_share);
  add_message(TlsMessageType::client_hello, [&](TlsWriter& writer) {
    write_client_hello(writer, random, *key_share, context_.get_offered_protocols());
  });
  flush_messages();
  return {};
}

TlsExpected<void> TlsStateMachine::send_hello_retry_request(wire::Bytes session_id) {
  if (std::exchange(has_sent_retry_request_, true))
    return make_tls_failure(TlsAlert::illegal_parameter,
                            "the second ClientHello has no key share for X25519");
  // In the transcript, a message that is never sent replaces the first ClientHello (section 4.4.1).
  const Sha256Digest hello_hash = std::exchange(transcript_, {}).compute_digest();
  add_message(TlsMessageType::message_hash,
              [&](TlsWriter& writer) { writer.write_bytes(get_object_bytes(hello_hash)); });
  unsent_messages_.clear();
  add_message(TlsMessageType::server_hello,
              [&](TlsWriter& writer) { write_hello_retry_request(writer, session_id); });
  flush_messages();
  return {};
}

TlsExpected<void> TlsStateMachine::send_authentication() {
  add_message(TlsMessageType::certificate,
              [&](TlsWriter& writer) { write_certificate_message(writer, context_.get_encoded_chain()); });
  const std::string signed_text = make_signed_text(role_, transcript_.compute_digest());
  const auto signature = context_.get_private_key().sign_message(*own_scheme_, get_text_bytes(signed_text));
  SEQLINK_RETURN_IF_ERROR(signature);
  add_message(TlsMessageType::certificate_verify,
              [&](TlsWriter& writer) { write_certificate_verify(writer, {own_scheme_->code, *signature}); });
  const Secret verify_data = compute_verify_data(own_traffic_secret_, transcript_.compute_digest());
  add_message(TlsMessageType::finished,
              [&](TlsWriter& writer) { writer.write_bytes(get_object_bytes(verify_data)); });
  flush_messages();
  return {};
}

void TlsStateMachine::add_message(TlsMessageType type, const auto& write_body) {
  unsent_messages_.reserve(kTypicalFlightBytes);
  const std::size_t offset = unsent_messages_.size();
  TlsWriter writer(unsent_messages_);
  writer.write_integer(1, static_cast<std::size_t>(type));
  writer.write_nested_vector(3, [&] { write_body(writer); });
  transcript_.add_bytes(std::span(unsent_messages_).subspan(offset));
}

void TlsStateMachine::flush_messages() {
  output_.reserve(kTypicalFlightBytes);
  sender_.write_records(TlsContentType::handshake, std::exchange(unsent_messages_, {}), output_);
}

TlsExpected<X25519Point> TlsStateMachine::generate_key_share(TlsRandom& random) {
  std::array<Secret, 2> entropy{};
  const int status = ::getentropy(entropy.data(), sizeof(entropy));
  SEQLINK_ASSERT(status == 0, "errno {}", errno);
  random = entropy[0];
  private_key_ = entropy[1];
  const auto public_key = compute_x25519(*private_key_, kX25519BasePoint);
  if (!public_key)
    return make_tls_failure(TlsAlert::internal_error, "generate a key: " + take_openssl_error());
  return X25519Point(*public_key);
}

TlsExpected<void> TlsStateMachine::agree_on_secret(const X25519Point& peer_share) {
  const auto shared_secret = compute_x25519(*private_key_, peer_share);
  private_key_.reset();
  if (!shared_secret)
    return make_tls_failure(TlsAlert::illegal_parameter, "the peer's key share has a low order");
  handshake_secret_ = derive_handshake_secret(*shared_secret);
  return {};
}

// The transcript ends with the ServerHello.
void TlsStateMachine::set_handshake_keys() {
  const Sha256Digest transcript_hash = transcript_.compute_digest();
  const auto derive_traffic_secret = [&](TlsRole sender) {
    return derive_tls_secret(*handshake_secret_, sender == TlsRole::dialer ? "c hs traffic" : "s hs traffic",
                             transcript_hash);
  };
  own_traffic_secret_ = derive_traffic_secret(role_);
  peer_traffic_secret_ = derive_traffic_secret(get_peer_role());
  sender_.set_traffic_secret(own_traffic_secret_);
  receiver_.set_traffic_secret(peer_traffic_secret_);
}

// The transcript ends with the acceptor's Finished.
void TlsStateMachine::derive_final_secrets() {
  const Sha256Digest transcript_hash = transcript_.compute_digest();
  const Secret master_secret = derive_master_secret(*handshake_secret_);
  handshake_secret_.reset();
  exporter_secret_ = derive_tls_secret(master_secret, "exp master", transcript_hash);
  // For the alert that refuses the dialer's last flight.
  if (role_ == TlsRole::acceptor)
    sender_.set_traffic_secret(derive_tls_secret(master_secret, "s ap traffic", transcript_hash));
}

}  // namespace seqlink::transport
