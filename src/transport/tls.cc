#include "transport/tls.h"

#include <algorithm>

#include "common/result.h"
#include "transport/tls_state_machine.h"

namespace seqlink::transport {
namespace {

tl::unexpected<Error> make_memory_error() {
  return make_error(ErrorCode::resource_exhausted, "TLS handshake: out of memory");
}

}  // namespace

TlsHandshake::TlsHandshake(std::shared_ptr<const TlsContext> context, std::string expected_name)
    : context_(std::move(context)),
      expected_name_(std::move(expected_name)),
      state_machine_(
          std::make_unique<TlsStateMachine>(*context_, is_dialer() ? TlsRole::dialer : TlsRole::acceptor)) {}

TlsHandshake::~TlsHandshake() = default;

Result<std::optional<TlsResult>> TlsHandshake::process_input(std::vector<std::byte>& input,
                                                             std::vector<std::byte>& output) {
  const OpenSslScope scope;
  SEQLINK_RETURN_IF_ERROR(scope);
  output.clear();
  errno = 0;
  const Result<void> status = state_machine_->process_input(
      input, output, std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()));
  if (status) return state_machine_->is_finished() ? export_result() : std::nullopt;
  const bool has_allocation_failed = errno == ENOMEM;
  ERR_clear_error();
  if (OpenSslScope::is_cleanup_waiting()) return tl::unexpected(OpenSslScope::error());
  // OpenSSL may blame the peer's certificate for a failed allocation.
  if (has_allocation_failed) return make_memory_error();
  return tl::unexpected(status.error());
}

Result<std::optional<TlsResult>> TlsHandshake::export_result() {
  std::vector<CertificateInfo> peer_chain = state_machine_->take_peer_chain();
  std::vector<std::size_t> authority_indexes;
  for (std::size_t index = 0; index < peer_chain.size(); ++index) {
    if (std::ranges::count(context_->get_authorities(), peer_chain[index]) != 0)
      authority_indexes.push_back(index);
  }
  const std::string& name = peer_chain.at(0).name;
  if (name.empty() && errno == ENOMEM) return make_memory_error();
  SEQLINK_RETURN_IF_ERROR(validate_name(name));
  if (is_dialer() && name != expected_name_) {
    return make_error(
        ErrorCode::not_found,
        fmt::format("the peer's certificate is for the name {}, expected {}", name, expected_name_));
  }

  struct {
    ConnectionSecrets connection_secrets;
    SecretChain::Seed dialer_seed;
    SecretChain::Seed acceptor_seed;
  } material{};
  static_assert(sizeof(material) == 224);
  state_machine_->export_keys("EXPERIMENTAL seqlink2 keys", get_writable_object_bytes(material));
  return TlsResult{
      .peer_chain = std::move(peer_chain),
      .authority_indexes = std::move(authority_indexes),
      .security = state_machine_->get_protocol() == kCrcProtocol ? Security::crc : Security::encrypted,
      .connection_secrets = material.connection_secrets,
      .dial_seed = is_dialer() ? material.dialer_seed : material.acceptor_seed,
      .accept_seed = is_dialer() ? material.acceptor_seed : material.dialer_seed};
}

}  // namespace seqlink::transport
