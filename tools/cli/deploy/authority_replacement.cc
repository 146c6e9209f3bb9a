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

// Exists from the end of the step finish to the next prepare. What remains of the next directory is then
// stale.
fs::path get_completion_marker(const ClusterLayout& layout) {
  return layout.get_authority_directory() / "finished";
}

Result<void> remove_path(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (error) return make_system_error("remove " + path.string(), error.value());
  return sync_directory(path.parent_path());
}

Result<CertificateAuthority> load_next_authority(const ClusterLayout& layout) {
  Result<CertificateAuthority> authority = load_certificate_authority(get_next_directory(layout));
  if (authority || authority.error().code != ErrorCode::not_found) return authority;
  return make_error(ErrorCode::not_found,
                    "no replacement of the authority is in progress; run the step prepare first");
}

Result<void> write_trusted_certificates(const ClusterLayout& layout, const std::string& pem) {
  SEQLINK_RETURN_IF_ERROR(rewrite_user_file(layout.get_authority_directory() / "ca.crt", pem));
  const std::vector<std::string> names = layout.list_names("");
  return run_in_parallel(names.size(), [&](std::size_t index) {
    return rewrite_user_file(layout.get_credentials_directory(names[index]) / "ca.crt", pem);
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
  if (std::error_code error; fs::exists(get_completion_marker(layout), error)) {
    SEQLINK_RETURN_IF_ERROR(remove_path(get_next_directory(layout)));
    SEQLINK_RETURN_IF_ERROR(remove_path(get_completion_marker(layout)));
  }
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
  std::error_code error;
  if (fs::exists(get_completion_marker(layout), error)) return remove_path(get_next_directory(layout));
  const Result<CertificateAuthority> next = load_next_authority(layout);
  SEQLINK_RETURN_IF_ERROR(next);
  // Only this step writes a bundle with the new authority alone.
  const bool has_started = read_file(layout.get_authority_directory() / "ca.crt") == next->certificate_pem;
  if (!has_started && !fs::exists(get_activation_marker(layout), error)) {
    return make_error(ErrorCode::invalid_argument,
                      "the certificates are still from the old authority; run the step activate first");
  }
  SEQLINK_RETURN_IF_ERROR(write_trusted_certificates(layout, next->certificate_pem));
  SEQLINK_RETURN_IF_ERROR(write_file_atomically(get_completion_marker(layout), ""));
  return remove_path(get_next_directory(layout));
}

}  // namespace seqlink::deploy
