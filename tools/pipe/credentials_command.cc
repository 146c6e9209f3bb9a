// `seqlink credentials`: certificates for processes that use the messenger without a cluster.
#include <fmt/core.h>

#include "cli/command.h"
#include "cli/options.h"
#include "cli/standard_streams.h"
#include "common/result.h"
#include "seqlink/credentials.h"
#include "seqlink/types.h"
#include "transport/credentials_issuer.h"

namespace seqlink::pipe {
namespace {

struct CredentialsOptions {
  std::string directory;
  std::vector<std::string> names;
};

// An authority is created only if neither of its files exists, so a ca.crt in use is never overwritten.
Result<CertificateAuthority> load_or_create_authority(const std::filesystem::path& directory) {
  std::error_code ignored;
  if (exists(directory / "ca.crt", ignored) || exists(directory / "ca.key", ignored)) {
    return load_certificate_authority(directory);
  }
  Result<CertificateAuthority> authority = create_certificate_authority("seqlink");
  SEQLINK_RETURN_IF_ERROR(authority);
  SEQLINK_RETURN_IF_ERROR(save_certificate_authority(directory, *authority));
  return authority;
}

Result<void> write_credentials(const CredentialsOptions& options) {
  for (const std::string& name : options.names) {
    SEQLINK_RETURN_IF_ERROR(validate_name(name));
    if (name == "ca")
      return make_error(ErrorCode::invalid_argument, "name 'ca' is reserved for the authority");
  }
  const Result<CertificateAuthority> authority = load_or_create_authority(options.directory);
  SEQLINK_RETURN_IF_ERROR(authority);
  const auto issuer = transport::create_credentials_issuer(
      *authority, "remove ca.crt and ca.key, and issue every name again");
  SEQLINK_RETURN_IF_ERROR(issuer);
  for (const std::string& name : options.names) {
    const Result<Credentials> credentials = (*issuer)(name, {});
    SEQLINK_RETURN_IF_ERROR(credentials);
    SEQLINK_RETURN_IF_ERROR(save_credentials(options.directory, name, *credentials));
    // The files are the result, so a failure to print their names is none.
    std::ignore = cli::write_standard_output(fmt::format(
        "wrote {0}.crt and {0}.key\n", (std::filesystem::path(options.directory) / name).string()));
  }
  return {};
}

void add_credentials_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<CredentialsOptions>();
  CLI::App* command = app.add_subcommand("credentials", "Issue certificates for use without a cluster");
  command
      ->add_option("directory", options->directory, "Holds ca.crt and ca.key, which are created if missing")
      ->check(cli::make_non_empty_validator())
      ->required();
  command->add_option("names", options->names, "The process names to issue certificates for")->required();
  command->callback([options, &exit_status] {
    if (const Result<void> result = write_credentials(*options); !result) {
      cli::write_standard_error(fmt::format("seqlink credentials: {}\n", result.error().message));
      exit_status = cli::kExitFailure;
    }
  });
}

const cli::CommandRegistration kRegistration(add_credentials_command);

}  // namespace
}  // namespace seqlink::pipe
