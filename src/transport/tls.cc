#include "transport/tls.h"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "transport/tls_provider.h"

namespace seqlink::transport {
namespace {

// The ALPN names carry the wire format's version.
constexpr std::string_view kEncryptedProtocol = "seqlink/1";
constexpr std::string_view kCrcProtocol = "seqlink-crc/1";

std::string encode_protocol(std::string_view name) {
  return static_cast<char>(name.size()) + std::string(name);
}

std::string get_common_name(const X509* certificate) {
  std::array<char, 128> name{};
  const int size = X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(),
                                             static_cast<int>(name.size()));
  return {name.data(), static_cast<std::size_t>(std::max(size, 0))};
}

std::time_t get_expiry(const X509* certificate) {
  std::tm time{};
  return ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time) == 1 ? ::timegm(&time) : 0;
}

SSL_SESSION* make_session(SSL* ssl, std::span<const unsigned char> secret) {
  constexpr std::array<unsigned char, 2> kAes128GcmSha256{0x13, 0x01};
  SSL_SESSION* session = SSL_SESSION_new();
  const bool has_succeeded =
      session != nullptr && SSL_SESSION_set1_master_key(session, secret.data(), secret.size()) == 1 &&
      SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kAes128GcmSha256.data())) == 1 &&
      SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1;
  SEQLINK_ASSERT(has_succeeded, "{}", take_openssl_error());
  SSL_SESSION_set1_id_context(session, reinterpret_cast<const unsigned char*>("seqlink"), 7);
  return session;
}

Result<void> load_certificates(SSL_CTX* context, std::string_view name, const Credentials& credentials) {
  const auto make_credentials_error = [&](std::string_view cause) {
    ERR_clear_error();
    return make_error(ErrorCode::invalid_argument, fmt::format("credentials of {}: {}", name, cause));
  };
  X509_STORE* store = SSL_CTX_get_cert_store(context);
  const auto authorities = make_memory_bio(credentials.ca_certificate_pem);
  int authority_count = 0;
  while (const auto authority = read_certificate(authorities.get(), get_tls_library_context())) {
    authority_count += X509_STORE_add_cert(store, authority.get());
  }
  if (authority_count == 0) return make_credentials_error("ca_certificate_pem holds no PEM certificate");
  const auto certificate =
      read_certificate(make_memory_bio(credentials.certificate_pem).get(), get_tls_library_context());
  if (!certificate) return make_credentials_error("certificate_pem holds no PEM certificate");
  const auto key = parse_private_key(credentials.private_key_pem);
  if (!key) return make_credentials_error("private_key_pem holds no unencrypted PEM key");
  if (const std::string common_name = get_common_name(certificate.get()); common_name != name) {
    return make_credentials_error(fmt::format("the certificate is for the name \"{}\"", common_name));
  }
  if (SSL_CTX_use_cert_and_key(context, certificate.get(), key.get(), nullptr, 1) != 1) {
    return make_credentials_error("the private key does not match the certificate");
  }
  // Peers check the validity period. A wrong local clock must not keep a process from starting.
  const OpenSslPointer<X509_STORE_CTX> verifier(X509_STORE_CTX_new_ex(get_tls_library_context(), nullptr));
  X509_STORE_CTX_init(verifier.get(), store, certificate.get(), nullptr);
  X509_STORE_CTX_set_flags(verifier.get(), X509_V_FLAG_NO_CHECK_TIME);
  if (X509_verify_cert(verifier.get()) != 1) {
    return make_credentials_error(
        fmt::format("the certificate is not from the given authority: {}",
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get()))));
  }
  ERR_clear_error();
  return {};
}

}  // namespace

Result<std::shared_ptr<TlsContext>> TlsContext::create(std::string_view name, const Credentials& credentials,
                                                       Security security) {
  auto result = std::make_shared<TlsContext>();
  result->context_.reset(SSL_CTX_new_ex(get_tls_library_context(), nullptr, TLS_method()));
  SSL_CTX* context = result->context_.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set1_groups_list(context, "X25519") != 1) {
    return make_error(ErrorCode::io_error, "create TLS context: " + take_openssl_error());
  }
  SEQLINK_RETURN_IF_ERROR(load_certificates(context, name, credentials));
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_max_cert_list(context, 16 << 10);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_options(context, SSL_OP_ALLOW_NO_DHE_KEX);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_id_context(context, reinterpret_cast<const unsigned char*>("seqlink"), 7);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_psk_use_session_callback(context, &TlsHandshake::offer_key);
  SSL_CTX_set_psk_find_session_callback(context, &TlsHandshake::find_key);
  SSL_CTX_set_alpn_select_cb(context, &TlsHandshake::select_protocol, result.get());
  if (security == Security::crc) result->protocols_ = encode_protocol(kCrcProtocol);
  result->protocols_ += encode_protocol(kEncryptedProtocol);
  SSL_CTX_set_alpn_protos(context, reinterpret_cast<const unsigned char*>(result->protocols_.data()),
                          result->protocols_.size());
  return result;
}

void TlsContext::store_keys(const std::string& peer_name, const KeyPair& keys) {
  auto& [newest, previous] = keys_by_peer_[peer_name];
  peers_by_accept_key_.erase(previous.accept_key.id);
  previous = std::exchange(newest, keys);
  peers_by_accept_key_[keys.accept_key.id] = peer_name;
}

void TlsContext::remove_keys(const std::string& peer_name) {
  const auto node = keys_by_peer_.extract(peer_name);
  if (!node) return;
  for (const KeyPair& keys : node.mapped()) peers_by_accept_key_.erase(keys.accept_key.id);
}

KeyOffer TlsContext::peek_key_offer(int socket) const {
  // pre_shared_key is the last extension (RFC 8446, 4.2.11), and with one of our keys it has a fixed size.
  // The header has its type and three sizes, and the trailer has the key's age and the binder.
  constexpr std::array<unsigned char, 8> kHeader{0, TLSEXT_TYPE_psk, 0, 59, 0, 22, 0, sizeof(KeyId)};
  constexpr std::size_t kTrailerBytes = 4 + 3 + SHA256_DIGEST_LENGTH;
  constexpr ssize_t kExtensionBytes = kHeader.size() + sizeof(KeyId) + kTrailerBytes;
  std::array<unsigned char, 1024> hello{};
  const ssize_t size = ::recv(socket, hello.data(), hello.size(), MSG_PEEK);
  if (size < kExtensionBytes) return KeyOffer::none;
  const unsigned char* extension = &hello[size - kExtensionBytes];
  if (!std::equal(kHeader.begin(), kHeader.end(), extension)) return KeyOffer::none;
  KeyId key_id;
  std::memcpy(key_id.data(), extension + kHeader.size(), key_id.size());
  return peers_by_accept_key_.contains(key_id) ? KeyOffer::known_key : KeyOffer::unknown_key;
}

TlsHandshake::TlsHandshake(std::shared_ptr<TlsContext> context, int socket, std::string expected_name)
    : context_(std::move(context)),
      ssl_(SSL_new(context_->context_.get())),
      socket_(socket),
      is_dialer_(!expected_name.empty()),
      peer_name_(std::move(expected_name)) {
  BIO* output = BIO_new(BIO_s_mem());
  const bool has_succeeded = ssl_ && output != nullptr && SSL_set_rfd(ssl_.get(), socket) == 1 &&
                             SSL_set_app_data(ssl_.get(), this) == 1;
  SEQLINK_ASSERT(has_succeeded, "{}", take_openssl_error());
  SSL_set0_wbio(ssl_.get(), output);
  (is_dialer_ ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
  // An acceptor sends nothing between its flight and the dialer's first record, so one read takes the flight.
  SSL_set_read_ahead(ssl_.get(), is_dialer_ ? 1 : 0);
}

int TlsHandshake::offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** id,
                            std::size_t* id_size, SSL_SESSION** session) {
  auto& self = *static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
  *session = nullptr;
  const auto entry = self.context_->keys_by_peer_.find(self.peer_name_);
  if (entry == self.context_->keys_by_peer_.end() || entry->second[0].expires_at <= std::time(nullptr))
    return 1;
  const TlsContext::PreSharedKey& key = entry->second[0].dial_key;
  self.key_expires_at_ = entry->second[0].expires_at;
  self.offered_key_id_ = key.id;
  *id = self.offered_key_id_.data();
  *id_size = self.offered_key_id_.size();
  *session = make_session(ssl, key.secret);
  return 1;
}

int TlsHandshake::find_key(SSL* ssl, const unsigned char* id, std::size_t id_size, SSL_SESSION** session) {
  auto& self = *static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
  *session = nullptr;
  TlsContext::KeyId key_id;
  if (id_size != key_id.size()) return 1;
  std::memcpy(key_id.data(), id, id_size);
  const auto peer = self.context_->peers_by_accept_key_.find(key_id);
  if (peer == self.context_->peers_by_accept_key_.end()) return 1;
  for (const TlsContext::KeyPair& keys : self.context_->keys_by_peer_.at(peer->second)) {
    if (keys.accept_key.id != key_id || keys.expires_at <= std::time(nullptr)) continue;
    // OpenSSL uses the first key that is found, so this is the peer's name if the handshake is resumed.
    self.peer_name_ = peer->second;
    self.key_expires_at_ = keys.expires_at;
    *session = make_session(ssl, keys.accept_key.secret);
    // OpenSSL 3.0 selects psk_ke only if the two sides have no group in common.
    int unused_group = NID_X448;
    SSL_set1_groups(ssl, &unused_group, 1);
    break;
  }
  return 1;
}

int TlsHandshake::select_protocol(SSL* /*ssl*/, const unsigned char** selected, unsigned char* selected_size,
                                  const unsigned char* offered, unsigned offered_size, void* argument) {
  const std::string& protocols = static_cast<TlsContext*>(argument)->protocols_;
  const int status = SSL_select_next_proto(const_cast<unsigned char**>(selected), selected_size,
                                           reinterpret_cast<const unsigned char*>(protocols.data()),
                                           protocols.size(), offered, offered_size);
  return status == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

Result<bool> TlsHandshake::continue_handshake() {
  ERR_clear_error();
  const int status = SSL_get_error(ssl_.get(), SSL_do_handshake(ssl_.get()));
  if (status == SSL_ERROR_WANT_READ) return send_flight(0).map([] { return false; });
  if (status != SSL_ERROR_NONE) {
    Error error = describe_failure();
    std::ignore = send_flight(0);  // The alert.
    // A key that the peer finds but cannot verify would fail every dial. A closed connection says nothing
    // about the key, and an overloaded peer that closes one needs the next handshake to be cheap.
    if (is_dialer_ && error.code != ErrorCode::io_error) context_->remove_keys(peer_name_);
    return tl::unexpected(std::move(error));
  }
  SEQLINK_RETURN_IF_ERROR(send_flight(MSG_MORE));
  return finish_handshake().map([] { return true; });
}

Result<void> TlsHandshake::send_flight(int flags) {
  BIO* output = SSL_get_wbio(ssl_.get());
  char* data = nullptr;
  const long size = BIO_get_mem_data(output, &data);
  if (size == 0) return {};
  // The socket's buffer is empty and larger than a flight, unless the kernel is out of TCP memory.
  const ssize_t sent_size = ::send(socket_, data, static_cast<std::size_t>(size), flags | MSG_NOSIGNAL);
  if (sent_size != size) return make_system_error("TLS handshake", sent_size < 0 ? errno : ENOBUFS);
  BIO_reset(output);
  return {};
}

Error TlsHandshake::describe_failure() const {
  const unsigned long first_error = ERR_peek_error();
  const int reason = ERR_GET_REASON(first_error);
  const bool is_closed =
      first_error == 0 || ERR_SYSTEM_ERROR(first_error) || reason == SSL_R_UNEXPECTED_EOF_WHILE_READING;
  const std::string description = take_openssl_error();
  const long verify_result = SSL_get_verify_result(ssl_.get());
  // The second value means that no certificate has been verified.
  if (verify_result == X509_V_OK || verify_result == X509_V_ERR_UNSPECIFIED)
    return {is_closed ? ErrorCode::io_error : ErrorCode::protocol_error, "TLS handshake: " + description};
  const bool is_time_error =
      verify_result == X509_V_ERR_CERT_HAS_EXPIRED || verify_result == X509_V_ERR_CERT_NOT_YET_VALID;
  return {
      ErrorCode::permission_denied,
      fmt::format("the peer's certificate was refused: {}{}", X509_verify_cert_error_string(verify_result),
                  is_time_error ? "" : " (the peer may belong to another cluster)")};
}

Result<void> TlsHandshake::finish_handshake() {
  if (SSL_has_pending(ssl_.get()) == 1)
    return make_error(ErrorCode::protocol_error, "the acceptor sent bytes before the first record");
  const unsigned char* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(ssl_.get(), &protocol, &protocol_size);
  if (protocol_size == 0)
    return make_error(ErrorCode::protocol_error, "the peer selected no seqlink protocol");
  const std::string_view protocol_name(reinterpret_cast<const char*>(protocol), protocol_size);
  keys_.security = protocol_name == kCrcProtocol ? Security::crc : Security::encrypted;

  // Index 0 is for what the dialer sends or dials, and index 1 for the acceptor.
  struct {
    std::array<TrafficSecret, 2> traffic_secrets;
    std::array<TlsContext::PreSharedKey, 2> keys;
  } material;
  constexpr std::string_view kLabel = "EXPERIMENTAL seqlink keys";
  if (SSL_export_keying_material(ssl_.get(), reinterpret_cast<unsigned char*>(&material), sizeof(material),
                                 kLabel.data(), kLabel.size(), nullptr, 0, 0) != 1) {
    return make_error(ErrorCode::io_error, "export TLS keys: " + take_openssl_error());
  }
  const std::size_t own_index = is_dialer_ ? 0 : 1;
  keys_.send_secret = material.traffic_secrets[own_index];
  keys_.receive_secret = material.traffic_secrets[1 - own_index];
  if (!is_resumed()) SEQLINK_RETURN_IF_ERROR(check_peer_certificate());
  context_->store_keys(peer_name_, {material.keys[own_index], material.keys[1 - own_index], key_expires_at_});
  OPENSSL_cleanse(&material, sizeof(material));
  return {};
}

Result<void> TlsHandshake::check_peer_certificate() {
  std::string name = get_common_name(SSL_get0_peer_certificate(ssl_.get()));
  SEQLINK_RETURN_IF_ERROR(validate_name(name));
  if (is_dialer_ && name != peer_name_) {
    return make_error(
        ErrorCode::permission_denied,
        fmt::format("the peer's certificate is for the name {}, expected {}", name, peer_name_));
  }
  peer_name_ = std::move(name);
  key_expires_at_ = get_key_expiry();
  return {};
}

// A key and its successors last for the 7 days that TLS 1.3 allows a ticket, and never longer than the peer's
// certificates.
std::time_t TlsHandshake::get_key_expiry() const {
  std::time_t expires_at = std::time(nullptr) + std::chrono::seconds(std::chrono::days(7)).count();
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(ssl_.get());
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    expires_at = std::min(expires_at, get_expiry(sk_X509_value(chain, index)));
  }
  return expires_at;
}

}  // namespace seqlink::transport
