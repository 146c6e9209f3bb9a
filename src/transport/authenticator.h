// Whom a process trusts, and what it shares with each peer: its credentials, the revoked keys, the resumption
// secrets, and the open connections that rest on them. Thread-safe; its mutex is a leaf lock.
//
// Invariant: every secret and every open connection belongs to a certificate chain that is not revoked, and
// whose authority is trusted. One mutex covers both their creation and every change of trust, so no handshake
// in progress escapes a revocation.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <set>

#include "common/mutex.h"
#include "transport/tls.h"

namespace seqlink::transport {

class Authenticator : public std::enable_shared_from_this<Authenticator> {
  // The outcome of one certificate handshake.
  struct Association {
    std::vector<CertificateInfo> peer_chain;
    std::vector<std::size_t> authority_indexes;  // See TlsResult.
    Security security = Security::encrypted;
    TimePoint started_at;  // Of the handshake.
    TimePoint created_at;
    std::chrono::sys_seconds renew_at;
    // Both are empty once the secrets are erased.
    std::optional<SecretChain> dial_chain;
    std::optional<SecretChain> accept_chain;
    std::optional<Error> end_cause;  // Set once, before its connections are shut down.

    [[nodiscard]] const std::string& get_peer_name() const { return peer_chain.front().name; }
  };

 public:
  // An association ends after a random time between these, so that the renewals of a cluster are spread out.
  static constexpr std::chrono::seconds kMinLifetime = std::chrono::days(6);
  static constexpr std::chrono::seconds kMaxLifetime = std::chrono::days(7);

  // An open connection's entry. The authenticator shuts the socket down when the peer is no longer trusted,
  // so this must be destroyed before the socket is closed.
  class Registration {
   public:
    // Precondition: the owner's mutex is held.
    Registration(Authenticator& owner, std::shared_ptr<Association> association, int socket, bool is_resumed);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

    [[nodiscard]] const std::string& get_peer_name() const { return association_->get_peer_name(); }
    [[nodiscard]] const std::vector<CertificateInfo>& get_peer_chain() const {
      return association_->peer_chain;
    }
    [[nodiscard]] Security get_security() const { return association_->security; }
    // Why the socket was shut down, or null. Takes no lock.
    [[nodiscard]] const Error* get_end_cause() const {
      return has_ended_ ? &*association_->end_cause : nullptr;
    }
    // For AcceptorReply::next_dial_index.
    [[nodiscard]] std::uint64_t get_next_dial_index() const;
    // The dialer calls this with an authentic reply.
    void handle_reply(const AcceptorReply& reply) const;
    // The peer has refused this connection, so the next dial must not use the same association.
    void erase_secrets() const;

   private:
    friend class Authenticator;

    std::atomic<bool> has_ended_ = false;
    bool is_resumed_;
    int socket_;
    std::shared_ptr<Authenticator> owner_;
    std::shared_ptr<Association> association_;
    std::list<Registration*>::iterator position_;
  };

  struct Authentication {
    std::unique_ptr<Registration> registration;
    ConnectionSecrets secrets;
  };

  // See TlsContext::create for the errors of these two.
  [[nodiscard]] static Result<std::shared_ptr<Authenticator>> create(std::string_view name,
                                                                     const Credentials& credentials,
                                                                     Security security,
                                                                     bool is_client = false);
  // Ends the connections whose authority is gone. With a new certificate, it also erases every secret, so
  // that the next connection with each peer presents that certificate. See is_own_certificate_hidden.
  [[nodiscard]] Result<void> replace_credentials(const Credentials& credentials);
  void set_revoked_keys(std::set<std::string> key_fingerprints);
  // The next connection with that peer uses certificates.
  void erase_peer_secrets(std::string_view peer_name);
  // Ends what has expired by `wall_time`. Returns the time until the next expiry.
  Duration expire_associations(std::chrono::sys_seconds wall_time);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::shared_ptr<const TlsContext> get_tls_context() const;
  // The process's certificate, its intermediates, then its authorities.
  [[nodiscard]] std::vector<CertificateInfo> list_certificates() const;
  // That of the newest open connection with `name`, or else of its resumption secret.
  [[nodiscard]] std::optional<CertificateInfo> get_peer_certificate(std::string_view name) const;
  [[nodiscard]] bool has_secret(std::string_view peer_name) const;
  // Requests that this process has accepted, or whose acceptance it has received.
  [[nodiscard]] std::uint64_t get_resumption_count() const { return resumption_count_; }

  // These three authenticate the connection on `socket`.
  // Stores the secrets of a certificate handshake that began at `started_at`. Errors: permission_denied.
  [[nodiscard]] Result<Authentication> add_tls_result(int socket, TlsResult result, TimePoint started_at);
  // Fills `request`. Returns nothing if there is no secret for `peer_name`.
  [[nodiscard]] std::optional<Authentication> create_request(int socket, std::string_view peer_name,
                                                             ResumeRequest& request);
  // Errors: unavailable (the dialer must use certificates), io_error (replayed or obsolete).
  [[nodiscard]] Result<Authentication> accept_request(int socket, const ResumeRequest& request);

 private:
  [[nodiscard]] Result<void> check_trust(const Association& association,
                                         std::chrono::sys_seconds wall_time) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Whether the peer knows only an earlier certificate of this process, and must learn the current one:
  // because that is revoked, or because the peer is a monitor that decides this client's access by it.
  [[nodiscard]] bool is_own_certificate_hidden(const Association& association) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void schedule_expiry(const Association& association) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void end_untrusted_associations(std::chrono::sys_seconds wall_time) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // The caller must own a reference to `association`.
  void erase_secrets(Association& association) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void erase_other_secrets(const Association& association)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);  // Those of the same peer name.
  // Oldest first.
  [[nodiscard]] std::vector<std::shared_ptr<Association>> list_associations(std::string_view peer_name) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::string name_;
  Security security_ = Security::encrypted;
  bool is_client_ = false;
  std::atomic<std::uint64_t> resumption_count_ = 0;

  mutable Mutex mutex_;  // Also guards the chains and end_cause of each Association.
  std::shared_ptr<const TlsContext> tls_context_ ABSL_GUARDED_BY(mutex_);
  TimePoint certificate_change_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  std::set<std::string> revoked_keys_ ABSL_GUARDED_BY(mutex_);
  // The associations that have secrets. A name has two only after overlapping certificate handshakes.
  std::multimap<std::string, std::shared_ptr<Association>, std::less<>> associations_by_name_
      ABSL_GUARDED_BY(mutex_);
  std::map<ChainId, std::shared_ptr<Association>> associations_by_accept_id_ ABSL_GUARDED_BY(mutex_);
  std::list<Registration*> registrations_ ABSL_GUARDED_BY(mutex_);  // Oldest first.
  // No association ends before this.
  std::chrono::sys_seconds next_expiry_ ABSL_GUARDED_BY(mutex_) = std::chrono::sys_seconds::max();
};

[[nodiscard]] inline std::chrono::sys_seconds get_wall_time() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

}  // namespace seqlink::transport
