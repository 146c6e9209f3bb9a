#include <openssl/ssl.h>
#include <sys/socket.h>

#include <optional>

#include "endpoint.h"
#include "transport/record_codec.h"

namespace seqlink::transport {
namespace {

constexpr std::array<unsigned char, 16> kKeyId{1};

void check_status(int status) { SEQLINK_ASSERT(status == 1, "{}", take_openssl_error()); }

SSL_CTX* get_ssl_context() {
  static SSL_CTX* const context = [] {
    SSL_CTX* created = SSL_CTX_new(TLS_method());
    SSL_CTX_clear_options(created, SSL_CTX_get_options(created));
    SSL_CTX_set_session_cache_mode(created, SSL_SESS_CACHE_OFF);
    check_status(static_cast<int>(SSL_CTX_set_min_proto_version(created, TLS1_3_VERSION)));
    check_status(SSL_CTX_set_ciphersuites(created, "TLS_AES_128_GCM_SHA256"));
    check_status(static_cast<int>(SSL_CTX_set1_groups_list(created, "X25519")));
    check_status(SSL_CTX_set_num_tickets(created, 0));
    return created;
  }();
  return context;
}

class EarlyDataEndpoint final : public Endpoint {
 public:
  EarlyDataEndpoint(Secret& key, FileDescriptor socket, bool is_dialer)
      : key_(key),
        socket_(std::move(socket)),
        is_dialer_(is_dialer),
        ssl_(SSL_new(get_ssl_context()), &SSL_free) {
    SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_app_data(ssl_.get(), this);
    SSL_set_options(ssl_.get(), SSL_OP_ALLOW_NO_DHE_KEX);
    SSL_set_session_id_context(ssl_.get(), kKeyId.data(), kKeyId.size());
    SSL_set_max_early_data(ssl_.get(), wire::kMaxRecordFrameBytes);
    SSL_set_psk_use_session_callback(ssl_.get(), &offer_key);
    SSL_set_psk_find_session_callback(ssl_.get(), &find_key);
    // OpenSSL 3.0 skips the key exchange only if the two sides have no group in common.
    if (int unused_group = NID_X448; !is_dialer) SSL_set1_groups(ssl_.get(), &unused_group, 1);
    (is_dialer ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
  }

  bool run_step() override {
    const bool is_first_step = !std::exchange(has_started_, true);
    if (!is_first_step || !is_dialer_) receive_flight();
    std::array<std::byte, kMessage.size()> message{};
    std::size_t size = 0;
    if (is_first_step) {
      if (!is_dialer_) check_status(SSL_read_early_data(ssl_.get(), message.data(), message.size(), &size));
      check_status(SSL_write_early_data(ssl_.get(), kMessage.data(), kMessage.size(), &size));
    } else {
      if (!is_dialer_) SSL_read_early_data(ssl_.get(), message.data(), message.size(), &size);
      check_status(SSL_do_handshake(ssl_.get()));
      if (is_dialer_) check_status(SSL_read_ex(ssl_.get(), message.data(), message.size(), &size));
      create_record_keys();
    }
    SEQLINK_ASSERT(is_first_step == is_dialer_ || message == kMessage);
    send_flight();
    if (!is_first_step) ssl_.reset();
    return !is_first_step;
  }

 private:
  static int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** id, std::size_t* id_size,
                       SSL_SESSION** session) {
    *id = kKeyId.data();
    *id_size = kKeyId.size();
    return find_key(ssl, *id, *id_size, session);
  }

  static int find_key(SSL* ssl, const unsigned char* /*id*/, std::size_t /*id_size*/, SSL_SESSION** session) {
    constexpr std::array<unsigned char, 2> kAes128GcmSha256{0x13, 0x01};
    const Secret& key = static_cast<EarlyDataEndpoint*>(SSL_get_app_data(ssl))->key_;
    *session = SSL_SESSION_new();
    check_status(SSL_SESSION_set1_master_key(*session, key.data(), key.size()));
    check_status(SSL_SESSION_set_cipher(*session, SSL_CIPHER_find(ssl, kAes128GcmSha256.data())));
    check_status(SSL_SESSION_set_protocol_version(*session, TLS1_3_VERSION));
    check_status(SSL_SESSION_set_max_early_data(*session, wire::kMaxRecordFrameBytes));
    return SSL_SESSION_set1_id_context(*session, kKeyId.data(), kKeyId.size());
  }

  void receive_flight() {
    std::array<char, 4096> flight;
    const ssize_t size = ::recv(socket_.get(), flight.data(), flight.size(), 0);
    SEQLINK_ASSERT(size > 0, "errno {}", errno);
    BIO_write(SSL_get_rbio(ssl_.get()), flight.data(), static_cast<int>(size));
  }

  void send_flight() {
    char* flight = nullptr;
    const long size = BIO_get_mem_data(SSL_get_wbio(ssl_.get()), &flight);
    if (size > 0) ::send(socket_.get(), flight, static_cast<std::size_t>(size), 0);
    BIO_reset(SSL_get_wbio(ssl_.get()));
  }

  void create_record_keys() {
    SEQLINK_ASSERT(SSL_get_early_data_status(ssl_.get()) == SSL_EARLY_DATA_ACCEPTED);
    constexpr std::string_view kLabel = "EXPERIMENTAL early data keys";
    std::array<Secret, 3> secrets{};
    check_status(SSL_export_keying_material(ssl_.get(), reinterpret_cast<unsigned char*>(secrets.data()),
                                            sizeof(secrets), kLabel.data(), kLabel.size(), nullptr, 0, 0));
    sender_.emplace(Security::encrypted, secrets[is_dialer_ ? 0 : 1]);
    receiver_.emplace(Security::encrypted, secrets[is_dialer_ ? 1 : 0]);
    key_ = secrets[2];
  }

  Secret& key_;
  const FileDescriptor socket_;
  const bool is_dialer_;
  bool has_started_ = false;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  std::optional<RecordCodec> sender_;
  std::optional<RecordCodec> receiver_;
};

}  // namespace

std::unique_ptr<Endpoint> create_early_data_endpoint(Secret& key, FileDescriptor socket, bool is_dialer) {
  return std::make_unique<EarlyDataEndpoint>(key, std::move(socket), is_dialer);
}

}  // namespace seqlink::transport
