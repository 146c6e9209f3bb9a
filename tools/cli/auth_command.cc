// seqlink auth grant|revoke|revoke-certificate|list|replace-authority
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <span>

#include "cli/client_command.h"
#include "cli/cluster_command.h"
#include "cli/deploy/authority_replacement.h"
#include "cli/deploy/revocation_record.h"
#include "common/result.h"
#include "config/limited_file.h"
#include "transport/openssl.h"

namespace seqlink::cli {
namespace {

constexpr std::size_t kMaxCertificateFileBytes = std::size_t{1} << 20;

struct AuthArguments {
  std::string name;
  std::string access;
  std::string prefix;
  std::filesystem::path certificate_path;
  std::string key_fingerprint;
  std::filesystem::path directory;
  std::string step;
};

const char* get_access_name(const Grant& grant) { return grant.can_write ? "write" : "read"; }

Json to_json(const Grant& grant) {
  Json json{{"name", grant.name}, {"access", get_access_name(grant)}};
  set_bytes_field(json, "prefix", grant.prefix);
  return json;
}

Result<Report> run_grant(MonitorClient& client, const AuthArguments& arguments) {
  const Grant grant{arguments.name, arguments.prefix, arguments.access == "write"};
  SEQLINK_RETURN_IF_ERROR(client.add_grant(grant));
  return Report{.json = to_json(grant),
                .text = fmt::format("{} may {} the keys that start with \"{}\"\n", grant.name,
                                    grant.can_write ? "read and write" : "read", escape_text(grant.prefix))};
}

Result<Report> run_revoke(MonitorClient& client, const AuthArguments& arguments) {
  SEQLINK_RETURN_IF_ERROR(client.remove_grant(arguments.name, arguments.prefix));
  Json json{{"name", arguments.name}};
  set_bytes_field(json, "prefix", arguments.prefix);
  return Report{.json = std::move(json),
                .text = fmt::format("removed the grant of {} for \"{}\"\n", arguments.name,
                                    escape_text(arguments.prefix))};
}

// Only the first certificate is revoked, so each later one must be an issuer or a root.
Result<void> check_single_chain(std::string_view pem) {
  const transport::OpenSslScope scope;
  SEQLINK_RETURN_IF_ERROR(scope);
  const auto certificates = transport::parse_certificates(pem);
  if (std::ranges::any_of(pem, [](unsigned char byte) { return byte < '\t'; })) {
    return make_error(ErrorCode::invalid_argument,
                      "a part of the file is binary, such as a DER certificate; expected only PEM");
  }
  // The parser skips an indented block, and stops at a malformed one. A block has a BEGIN and an END line.
  const std::vector<std::string> parts = absl::StrSplit(std::string(pem), "CERTIFICATE-----");
  if (parts.size() - 1 != 2 * certificates.size()) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("only {} of the file's certificates can be parsed; check its BEGIN and END lines",
                    certificates.size()));
  }
  for (std::size_t index = 1; index < certificates.size(); ++index) {
    const auto is_signed_by_it = [&](const auto& subject) {
      return X509_verify(subject.get(), X509_get0_pubkey(certificates[index].get())) == 1;
    };
    const bool is_issuer = std::ranges::any_of(std::span(certificates).first(index + 1), is_signed_by_it);
    ERR_clear_error();
    if (is_issuer) continue;
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("certificate {} of the file, that of \"{}\", is no issuer of the first; "
                    "revoke each with a command of its own",
                    index + 1, escape_text(transport::describe_certificate(certificates[index].get()).name)));
  }
  return {};
}

Result<RevokedCertificate> identify_certificate(std::string_view pem) {
  const auto certificates = describe_certificates(pem);
  SEQLINK_RETURN_IF_ERROR(certificates);
  SEQLINK_RETURN_IF_ERROR(check_single_chain(pem));
  const CertificateInfo& leaf = certificates->front();
  return RevokedCertificate{leaf.key_fingerprint, validate_name(leaf.name) ? leaf.name : ""};
}

Result<RevokedCertificate> read_certificate_argument(const AuthArguments& arguments) {
  if (arguments.certificate_path.empty() == arguments.key_fingerprint.empty()) {
    return make_error(ErrorCode::invalid_argument, "expected exactly one of FILE, --fingerprint");
  }
  if (arguments.certificate_path.empty())
    return RevokedCertificate{.key_fingerprint = absl::AsciiStrToLower(arguments.key_fingerprint)};
  return config::read_limited_file(arguments.certificate_path, kMaxCertificateFileBytes)
      .and_then(identify_certificate);
}

// A revocation is permanent, so these two mistakes are refused.
Result<void> check_revocation(const Credentials& own_credentials, const std::string& key_fingerprint) {
  const auto contains_key = [&](std::string_view pem) {
    return std::ranges::count(describe_certificates(pem).value_or(std::vector<CertificateInfo>()),
                              key_fingerprint, &CertificateInfo::key_fingerprint) > 0;
  };
  if (contains_key(own_credentials.certificate_pem)) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format(
            "this command uses the key {}; renew its certificate first, or use another admin.* certificate",
            key_fingerprint));
  }
  if (contains_key(own_credentials.ca_certificate_pem)) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("the key {} belongs to the certificate authority, which must be replaced instead",
                    key_fingerprint));
  }
  return {};
}

Result<void> record_revocation(const ClientContext& context, const std::string& key_fingerprint) {
  const std::optional<deploy::ClusterLayout> layout = find_layout(context);
  if (!layout) return {};
  std::set<std::string> keys{key_fingerprint};
  // An earlier release, a program or another machine may have revoked the others.
  for (const RevokedCertificate& other :
       context.client.get_access_policy().value_or(AccessPolicy{}).revoked_certificates)
    keys.insert(other.key_fingerprint);
  return deploy::record_revoked_keys(*layout, keys).map_error([](const Error& error) {
    return Error{ErrorCode::io_error,
                 "the certificate is revoked, but the cluster's directory does not record that, so repeat "
                 "the command: " +
                     error.message};
  });
}

Result<Report> run_revoke_certificate(const ClientContext& context, const AuthArguments& arguments) {
  const Result<RevokedCertificate> certificate = read_certificate_argument(arguments);
  SEQLINK_RETURN_IF_ERROR(certificate);
  SEQLINK_RETURN_IF_ERROR(
      check_revocation(context.config.messenger.credentials, certificate->key_fingerprint));
  SEQLINK_RETURN_IF_ERROR(context.client.revoke_certificate(*certificate));
  SEQLINK_RETURN_IF_ERROR(record_revocation(context, certificate->key_fingerprint));
  return Report{
      .json = {{"key_fingerprint", certificate->key_fingerprint}, {"name", certificate->name}},
      .text = fmt::format("revoked the certificate with key fingerprint {}\n", certificate->key_fingerprint)};
}

Result<Report> run_list(const ClientContext& context) {
  const Result<AccessPolicy> policy = context.client.get_access_policy();
  SEQLINK_RETURN_IF_ERROR(policy);
  Report report{.json = {{"grants", Json::array()}, {"revoked_certificates", Json::array()}}};
  std::vector<std::vector<std::string>> rows{{"NAME", "ACCESS", "PREFIX"}};
  for (const Grant& grant : policy->grants) {
    report.json["grants"].push_back(to_json(grant));
    rows.push_back({grant.name, get_access_name(grant), '"' + grant.prefix + '"'});
  }
  report.text = format_table(rows);
  rows = {{"REVOKED KEY", "NAME"}};
  for (const auto& [key_fingerprint, name] : policy->revoked_certificates) {
    report.json["revoked_certificates"].push_back({{"key_fingerprint", key_fingerprint}, {"name", name}});
    rows.push_back({key_fingerprint, name});
  }
  if (rows.size() > 1) report.text += "\n" + format_table(rows);
  return report;
}

Result<Report> run_replace_authority(const AuthArguments& arguments) {
  const auto layout = open_cluster_layout(arguments.directory);
  SEQLINK_RETURN_IF_ERROR(layout);
  const auto lock = lock_cluster_directory(layout->directory);
  SEQLINK_RETURN_IF_ERROR(lock);
  const auto run_step = arguments.step == "prepare"    ? deploy::prepare_new_authority
                        : arguments.step == "activate" ? deploy::activate_new_authority
                                                       : deploy::remove_old_authority;
  SEQLINK_RETURN_IF_ERROR(run_step(*layout));
  const std::vector<std::string> names = layout->list_names("");
  return Report{.json = {{"step", arguments.step}, {"names", names}},
                .text = fmt::format("{}: changed the credentials of {} processes; copy each credentials/ to "
                                    "its machine before any further step\n",
                                    arguments.step, names.size())};
}

void add_auth_commands(CLI::App& app, int& exit_status) {
  CLI::App& parent =
      *app.add_subcommand("auth", "Grant access to keys, and revoke certificates")->require_subcommand(1);
  const auto arguments = std::make_shared<AuthArguments>();
  constexpr const char* kNameHelp = "A certificate name, or the start of one followed by *";

  CLI::App& grant =
      *parent.add_subcommand("grant", "Let NAME access the keys under PREFIX, besides those under NAME/");
  grant.add_option("NAME", arguments->name, kNameHelp)->required();
  grant.add_option("ACCESS", arguments->access, "write includes read")
      ->required()
      ->check(CLI::IsMember({"read", "write"}));
  grant.add_option("PREFIX", arguments->prefix, "'' for all keys")->required();
  set_client_action(grant, exit_status,
                    [=](const ClientContext& context) { return run_grant(context.client, *arguments); });

  CLI::App& revoke = *parent.add_subcommand("revoke", "Remove a grant");
  revoke.add_option("NAME", arguments->name, kNameHelp)->required();
  revoke.add_option("PREFIX", arguments->prefix, "Exactly as it was granted")->required();
  set_client_action(revoke, exit_status,
                    [=](const ClientContext& context) { return run_revoke(context.client, *arguments); });

  CLI::App& certificate = *parent.add_subcommand(
      "revoke-certificate", "Permanently refuse a certificate, and close its connections");
  certificate.add_option("FILE", arguments->certificate_path, "The certificate, such as daemon.7.crt");
  certificate.add_option("--fingerprint", arguments->key_fingerprint,
                         "The SHA-256 of its public key, in hexadecimal");
  set_client_action(certificate, exit_status, [=](const ClientContext& context) {
    return run_revoke_certificate(context, *arguments);
  });

  set_client_action(*parent.add_subcommand("list", "List the grants and the revoked certificates"),
                    exit_status, run_list);

  CLI::App& authority = *parent.add_subcommand(
      "replace-authority", "Run one step of the replacement of the certificate authority");
  authority.add_option("STEP", arguments->step, "In this order")
      ->required()
      ->check(CLI::IsMember({"prepare", "activate", "finish"}));
  add_directory_option(authority, arguments->directory);
  set_command_action(authority, exit_status, [=] { return run_replace_authority(*arguments); });
}

const CommandRegistration kRegistration(add_auth_commands);

}  // namespace
}  // namespace seqlink::cli
