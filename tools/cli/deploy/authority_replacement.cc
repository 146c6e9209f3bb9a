#include "cli/deploy/authority_replacement.h"

#include <fmt/core.h>

#include <random>

#include "common/file.h"
#include "common/result.h"

namespace seqlink::deploy {
namespace {

namespace fs = std::filesystem;

fs::path get_next_directory(const ClusterLayout& layout) { return layout.get_authority_directory() / "next"; }
fs::path get_activation_marker(const ClusterLayout& layout) {
  return get_next_directory(layout) / "activated";
}

Result<CertificateAuthority> load_next_authority(const ClusterLayout& layout) {
  Result<CertificateAuthority> authority = load_certificate_authority(get_next_directory(layout));
  if (authority || authority.error().code != ErrorCode::not_found) return authority;
  return make_error(ErrorCode::not_found,
                    "no replacement of the authority is in progress; run the step prepare first");
}

Result<void> write_trusted_certificates(const ClusterLayout& layout, const std::string& pem) {
  SEQLINK_RETURN_IF_ERROR(write_file_atomically(layout.get_authority_directory() / "ca.crt", pem));
  const std::vector<std::string> names = layout.list_names("");
  return run_in_parallel(names.size(), [&](std::size_t index) {
    return write_file_atomically(layout.get_credentials_directory(names[index]) / "ca.crt", pem);
  });
}

// The first certificate of a bundle is the issuer.
std::string remove_certificate(std::string bundle, const std::string& certificate_pem) {
  if (const std::size_t offset = bundle.find(certificate_pem); offset != std::string::npos)
    bundle.erase(offset, certificate_pem.size());
  if (!bundle.ends_with('\n')) bundle += '\n';
  return bundle;
}

}  // namespace

Result<void> prepare_new_authority(const ClusterLayout& layout) {
  const Result<std::string> bundle = read_file(layout.get_authority_directory() / "ca.crt");
  SEQLINK_RETURN_IF_ERROR(bundle);
  Result<CertificateAuthority> next = load_next_authority(layout);
  if (!next && next.error().code == ErrorCode::not_found) {
    next = create_certificate_authority(fmt::format("authority-{:08x}", std::random_device()()));
    if (next) SEQLINK_RETURN_IF_ERROR(save_certificate_authority(get_next_directory(layout), *next));
  }
  SEQLINK_RETURN_IF_ERROR(next);
  if (bundle->starts_with(next->certificate_pem)) {
    return make_error(ErrorCode::invalid_argument,
                      "the new authority is already active; run the step finish");
  }
  return write_trusted_certificates(
      layout, remove_certificate(*bundle, next->certificate_pem) + next->certificate_pem);
}

Result<void> activate_new_authority(const ClusterLayout& layout) {
  Result<CertificateAuthority> next = load_next_authority(layout);
  SEQLINK_RETURN_IF_ERROR(next);
  const Result<std::string> bundle = read_file(layout.get_authority_directory() / "ca.crt");
  SEQLINK_RETURN_IF_ERROR(bundle);
  next->certificate_pem += remove_certificate(*bundle, next->certificate_pem);
  SEQLINK_RETURN_IF_ERROR(save_certificate_authority(layout.get_authority_directory(), *next));
  SEQLINK_RETURN_IF_ERROR(renew_certificates(layout, layout.list_names("")));
  return write_file_atomically(get_activation_marker(layout), "");
}

Result<void> remove_old_authority(const ClusterLayout& layout) {
  const Result<CertificateAuthority> next = load_next_authority(layout);
  SEQLINK_RETURN_IF_ERROR(next);
  std::error_code error;
  if (!fs::exists(get_activation_marker(layout), error)) {
    return make_error(ErrorCode::invalid_argument,
                      "the certificates are still from the old authority; run the step activate first");
  }
  SEQLINK_RETURN_IF_ERROR(write_trusted_certificates(layout, next->certificate_pem));
  // The marker goes first, so that it cannot vouch for a later replacement.
  if (fs::remove(get_activation_marker(layout), error)) fs::remove_all(get_next_directory(layout), error);
  if (error) return make_system_error("remove " + get_next_directory(layout).string(), error.value());
  return {};
}

}  // namespace seqlink::deploy
