#include "transport/authenticator.h"

#include <sys/socket.h>

#include <algorithm>
#include <ranges>

#include "common/result.h"

namespace seqlink::transport {

Authenticator::Registration::Registration(Authenticator& owner, std::shared_ptr<Association> association,
                                          int socket, bool is_resumed)
    : is_resumed_(is_resumed),
      socket_(socket),
      owner_(owner.shared_from_this()),
      association_(std::move(association)),
      position_(owner.registrations_.insert(owner.registrations_.end(), this)) {}

Authenticator::Registration::~Registration() {
  const MutexLock lock(owner_->mutex_);
  owner_->registrations_.erase(position_);
}

std::uint64_t Authenticator::Registration::get_next_dial_index() const {
  const MutexLock lock(owner_->mutex_);
  const auto& chain = association_->dial_chain;
  return chain ? chain->get_next_index() : 0;
}

void Authenticator::Registration::handle_reply(const AcceptorReply& reply) const {
  if (is_resumed_) ++owner_->resumption_count_;
  const MutexLock lock(owner_->mutex_);
  if (auto& chain = association_->accept_chain) chain->skip_to_index(reply.next_dial_index);
}

void Authenticator::Registration::erase_secrets() const {
  const MutexLock lock(owner_->mutex_);
  owner_->erase_secrets(*association_);
}

Result<std::shared_ptr<Authenticator>> Authenticator::create(std::string_view name,
                                                             const Credentials& credentials,
                                                             Security security, bool is_client) {
  auto authenticator = std::make_shared<Authenticator>();
  authenticator->name_ = name;
  authenticator->security_ = security;
  authenticator->is_client_ = is_client;
  SEQLINK_RETURN_IF_ERROR(authenticator->replace_credentials(credentials));
  return authenticator;
}

Result<void> Authenticator::replace_credentials(const Credentials& credentials) {
  auto context =
      retry_openssl_call([&] { return TlsContext::create(name_, credentials, security_, is_client_); });
  SEQLINK_RETURN_IF_ERROR(context);
  const MutexLock lock(mutex_);
  const auto previous_context = std::exchange(tls_context_, std::move(*context));
  if (previous_context && previous_context->get_own_chain() != tls_context_->get_own_chain()) {
    certificate_change_time_ = Clock::now();
    for (const auto& [id, association] : std::exchange(associations_by_accept_id_, {}))
      erase_secrets(*association);
  }
  end_untrusted_associations(get_wall_time());
  return {};
}

void Authenticator::set_revoked_keys(std::set<std::string> key_fingerprints) {
  const MutexLock lock(mutex_);
  revoked_keys_ = std::move(key_fingerprints);
  end_untrusted_associations(get_wall_time());
}

void Authenticator::erase_peer_secrets(std::string_view peer_name) {
  const MutexLock lock(mutex_);
  for (const auto& association : list_associations(peer_name)) erase_secrets(*association);
}

Duration Authenticator::expire_associations(std::chrono::sys_seconds wall_time) {
  const MutexLock lock(mutex_);
  if (wall_time >= next_expiry_) end_untrusted_associations(wall_time);
  // A certificate may last longer than a Duration can hold.
  return std::min(next_expiry_, wall_time + std::chrono::days(1)) - wall_time;
}

Result<void> Authenticator::check_trust(const Association& association,
                                        std::chrono::sys_seconds wall_time) const {
  for (const CertificateInfo& certificate : association.peer_chain) {
    if (revoked_keys_.contains(certificate.key_fingerprint)) {
      return make_error(ErrorCode::permission_denied,
                        fmt::format("the certificate of {} is revoked (key {})", certificate.name,
                                    certificate.key_fingerprint));
    }
    if (certificate.expires_at <= wall_time) {
      return make_error(ErrorCode::permission_denied,
                        fmt::format("the certificate of {} has expired", certificate.name));
    }
  }
  for (const std::size_t index : association.authority_indexes) {
    const CertificateInfo& authority = association.peer_chain[index];
    if (std::ranges::count(tls_context_->get_authorities(), authority) == 0) {
      return make_error(ErrorCode::permission_denied,
                        fmt::format("the certificate of {} is from the authority {}, which was removed",
                                    association.get_peer_name(), authority.name));
    }
  }
  if (association.renew_at <= wall_time)
    return make_error(ErrorCode::unavailable, "the connection's secrets have reached their maximum age");
  if (is_own_certificate_hidden(association))
    return make_error(ErrorCode::unavailable, "the connection is older than the certificate of this process");
  return {};
}

bool Authenticator::is_own_certificate_hidden(const Association& association) const {
  if (association.started_at > certificate_change_time_) return false;
  if (is_client_ && get_peer_role(association.get_peer_name()) == PeerRole::monitor) return true;
  const auto is_revoked = [&](const CertificateInfo& certificate) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return revoked_keys_.contains(certificate.key_fingerprint);
  };
  return std::ranges::any_of(tls_context_->get_own_chain(), is_revoked);
}

void Authenticator::schedule_expiry(const Association& association) {
  next_expiry_ = std::min(next_expiry_, association.renew_at);
  for (const CertificateInfo& certificate : association.peer_chain)
    next_expiry_ = std::min(next_expiry_, certificate.expires_at);
}

void Authenticator::end_untrusted_associations(std::chrono::sys_seconds wall_time) {
  next_expiry_ = std::chrono::sys_seconds::max();
  std::set<std::shared_ptr<Association>> associations;
  for (const auto& [id, association] : associations_by_accept_id_) associations.insert(association);
  for (const Registration* registration : registrations_) associations.insert(registration->association_);
  for (const auto& association : associations) {
    if (association->end_cause) continue;
    if (const Result<void> trust = check_trust(*association, wall_time)) {
      schedule_expiry(*association);
    } else {
      association->end_cause = trust.error();
      erase_secrets(*association);
    }
  }
  // The socket becomes readable, so its owner closes it. The flag keeps it from reading buffered records
  // first.
  for (Registration* registration : registrations_) {
    if (!registration->association_->end_cause) continue;
    registration->has_ended_ = true;
    ::shutdown(registration->socket_, SHUT_RDWR);
  }
}

std::shared_ptr<const TlsContext> Authenticator::get_tls_context() const {
  const MutexLock lock(mutex_);
  return tls_context_;
}

std::vector<CertificateInfo> Authenticator::list_certificates() const {
  const auto context = get_tls_context();
  std::vector<CertificateInfo> certificates = context->get_own_chain();
  std::ranges::copy(context->get_authorities(), std::back_inserter(certificates));
  return certificates;
}

std::optional<CertificateInfo> Authenticator::get_peer_certificate(std::string_view name) const {
  const MutexLock lock(mutex_);
  for (const Registration* registration : std::views::reverse(registrations_)) {
    if (registration->get_peer_name() == name) return registration->association_->peer_chain.front();
  }
  const auto associations = list_associations(name);
  return associations.empty() ? std::nullopt : std::optional(associations.back()->peer_chain.front());
}

bool Authenticator::has_secret(std::string_view peer_name) const {
  const MutexLock lock(mutex_);
  return associations_by_name_.contains(peer_name);
}

Result<Authenticator::Authentication> Authenticator::add_tls_result(int socket, TlsResult result,
                                                                    TimePoint started_at) {
  // Both sides compute the same lifetime from the random identifiers.
  const int fraction = (result.dial_seed.id[0] ^ result.accept_seed.id[0]) << 8 |
                       (result.dial_seed.id[1] ^ result.accept_seed.id[1]);
  auto association = std::make_shared<Association>();
  association->peer_chain = std::move(result.peer_chain);
  association->authority_indexes = std::move(result.authority_indexes);
  association->security = result.security;
  association->started_at = started_at;
  association->created_at = Clock::now();
  association->renew_at = get_wall_time() + kMinLifetime + (kMaxLifetime - kMinLifetime) * fraction / 65536;
  association->dial_chain.emplace(result.dial_seed);
  association->accept_chain.emplace(result.accept_seed);

  const MutexLock lock(mutex_);
  SEQLINK_RETURN_IF_ERROR(check_trust(*association, get_wall_time()));
  // Crossing handshakes can finish in a different order on each side, so the previous one is kept if it
  // overlaps.
  const auto earlier_associations = list_associations(association->get_peer_name());
  for (const auto& earlier : earlier_associations) {
    if (earlier != earlier_associations.back() || earlier->created_at < started_at) erase_secrets(*earlier);
  }
  associations_by_name_.emplace(association->get_peer_name(), association);
  associations_by_accept_id_.emplace(result.accept_seed.id, association);
  schedule_expiry(*association);
  return Authentication{std::make_unique<Registration>(*this, association, socket, false),
                        result.connection_secrets};
}

std::optional<Authenticator::Authentication> Authenticator::create_request(int socket,
                                                                           std::string_view peer_name,
                                                                           ResumeRequest& request) {
  const MutexLock lock(mutex_);
  const auto candidates = list_associations(peer_name);
  if (candidates.empty()) return std::nullopt;
  // The order is the same on both sides, so they agree on the association to keep.
  const auto association = std::ranges::min(candidates, {}, [](const auto& candidate) {
    return std::min(candidate->dial_chain->get_id(), candidate->accept_chain->get_id());
  });
  erase_other_secrets(*association);
  if (!check_trust(*association, get_wall_time())) return std::nullopt;
  return Authentication{std::make_unique<Registration>(*this, association, socket, true),
                        association->dial_chain->create_request(request)};
}

Result<Authenticator::Authentication> Authenticator::accept_request(int socket,
                                                                    const ResumeRequest& request) {
  const MutexLock lock(mutex_);
  const auto found = associations_by_accept_id_.find(request.chain_id);
  if (found == associations_by_accept_id_.end() || !check_trust(*found->second, get_wall_time()))
    return make_error(ErrorCode::unavailable, "the resumption secret is unknown");
  const std::shared_ptr<Association>& association = found->second;
  const auto secrets = association->accept_chain->accept_request(request);
  SEQLINK_RETURN_IF_ERROR(secrets);
  ++resumption_count_;
  erase_other_secrets(*association);
  return Authentication{std::make_unique<Registration>(*this, association, socket, true), *secrets};
}

void Authenticator::erase_secrets(Association& association) {
  if (!association.accept_chain) return;
  const auto [begin, end] = associations_by_name_.equal_range(association.get_peer_name());
  associations_by_name_.erase(
      std::find_if(begin, end, [&](const auto& entry) { return entry.second.get() == &association; }));
  associations_by_accept_id_.erase(association.accept_chain->get_id());
  association.dial_chain.reset();
  association.accept_chain.reset();
}

void Authenticator::erase_other_secrets(const Association& association) {
  for (const auto& other : list_associations(association.get_peer_name())) {
    if (other.get() != &association) erase_secrets(*other);
  }
}

std::vector<std::shared_ptr<Authenticator::Association>> Authenticator::list_associations(
    std::string_view peer_name) const {
  std::vector<std::shared_ptr<Association>> associations;
  for (auto [entry, end] = associations_by_name_.equal_range(peer_name); entry != end; ++entry)
    associations.push_back(entry->second);
  return associations;
}

}  // namespace seqlink::transport
