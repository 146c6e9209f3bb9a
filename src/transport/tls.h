// Mutual TLS 1.3, used only to prove both names and to agree on the record layer's keys.
//
// Each handshake also yields pre-shared keys for that peer. The next one, in either direction, uses one of
// them and skips the signatures and the key exchange (psk_ke). It replaces the keys, and the old ones cannot
// be computed from the new ones, which keeps past connections secret. A peer that does not have the key
// falls back to certificates in the same handshake.
//
// After TlsContext::create, a context and its handshakes belong to one thread.
#pragma once

#include <ctime>
#include <map>
#include <memory>
#include <string>

#include "transport/connection.h"
#include "transport/openssl.h"

namespace seqlink::transport {

// What a ClientHello offers, in order of priority. Nothing is authenticated yet, so it is only a hint.
enum class KeyOffer {
  known_key,
  unknown_key,  // A reconnect that needs certificates, usually because this process has restarted.
  none,
};

class TlsContext {
 public:
  // Fails unless the certificate is for `name`, matches the key and is signed by the authority.
  [[nodiscard]] static Result<std::shared_ptr<TlsContext>> create(std::string_view name,
                                                                  const Credentials& credentials,
                                                                  Security security);

  // The next handshake with that peer uses certificates.
  void remove_keys(const std::string& peer_name);
  [[nodiscard]] bool has_keys(const std::string& peer_name) const {
    return keys_by_peer_.contains(peer_name);
  }
  // Reads the ClientHello that is waiting in `socket`, and leaves it there.
  [[nodiscard]] KeyOffer peek_key_offer(int socket) const;
  // The peers with which a handshake has succeeded.
  [[nodiscard]] std::size_t get_peer_count() const { return keys_by_peer_.size(); }

 private:
  friend class TlsHandshake;

  using KeyId = std::array<unsigned char, 16>;
  struct PreSharedKey {
    KeyId id{};
    std::array<unsigned char, 32> secret{};
  };
  // Each direction has its own key, so that a process's own ClientHello cannot be reflected to it.
  struct KeyPair {
    PreSharedKey dial_key;
    PreSharedKey accept_key;
    std::time_t expires_at = 0;
  };

  void store_keys(const std::string& peer_name, const KeyPair& keys);

  OpenSslPointer<SSL_CTX> context_;
  std::string protocols_;  // The ALPN list, most preferred first.
  // The newest pair first. Two are kept, because two simultaneous dials can finish in different orders.
  std::map<std::string, std::array<KeyPair, 2>> keys_by_peer_;
  std::map<KeyId, std::string> peers_by_accept_key_;
};

class TlsHandshake {
 public:
  // A dialer passes the name that it expects; an acceptor passes an empty name.
  TlsHandshake(std::shared_ptr<TlsContext> context, int socket, std::string expected_name);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;

  // Returns true once it has finished, and false if it waits for input. Reads no byte beyond the handshake.
  // The kernel holds a dialer's last flight back for up to 200 ms, so that it shares a packet with the first
  // record.
  [[nodiscard]] Result<bool> continue_handshake();

  // Valid once finished.
  [[nodiscard]] const std::string& get_peer_name() const { return peer_name_; }
  [[nodiscard]] const ConnectionKeys& get_keys() const { return keys_; }
  [[nodiscard]] bool is_resumed() const { return SSL_session_reused(ssl_.get()) == 1; }

 private:
  friend class TlsContext;

  static int offer_key(SSL* ssl, const EVP_MD* digest, const unsigned char** id, std::size_t* id_size,
                       SSL_SESSION** session);
  static int find_key(SSL* ssl, const unsigned char* id, std::size_t id_size, SSL_SESSION** session);
  static int select_protocol(SSL* ssl, const unsigned char** selected, unsigned char* selected_size,
                             const unsigned char* offered, unsigned offered_size, void* argument);
  [[nodiscard]] Result<void> send_flight(int flags);
  [[nodiscard]] Error describe_failure() const;
  [[nodiscard]] Result<void> finish_handshake();
  [[nodiscard]] Result<void> check_peer_certificate();
  [[nodiscard]] std::time_t get_key_expiry() const;

  std::shared_ptr<TlsContext> context_;
  OpenSslPointer<SSL> ssl_;
  int socket_;
  bool is_dialer_;
  std::string peer_name_;
  TlsContext::KeyId offered_key_id_{};
  std::time_t key_expires_at_ = 0;  // Of the key that was offered or found. 0 if there was none.
  ConnectionKeys keys_;
};

}  // namespace seqlink::transport
