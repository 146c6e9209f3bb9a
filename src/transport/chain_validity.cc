#include "transport/chain_validity.h"

#include <fmt/chrono.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "transport/openssl.h"

namespace seqlink::transport {
namespace {

std::time_t get_expiry_time(const X509* certificate) {
  return std::chrono::system_clock::to_time_t(describe_certificate(certificate).expires_at);
}

std::time_t get_start_time(const X509* certificate) {
  std::tm start{};
  return ASN1_TIME_to_tm(X509_get0_notBefore(certificate), &start) == 1 ? ::timegm(&start) : 0;
}

}  // namespace

ValidityPeriod get_chain_validity(std::string_view pem) {
  const OpenSslScope scope;
  if (!scope) return {};
  auto issuers = parse_certificates(pem);
  if (issuers.empty()) return {};
  auto subject = std::move(issuers.front());
  issuers.erase(issuers.begin());
  // Of several certificates of one issuer, a handshake prefers one that is valid.
  std::ranges::sort(issuers, std::greater{}, [now = std::time(nullptr)](const auto& issuer) {
    return std::pair(get_start_time(issuer.get()) <= now, get_expiry_time(issuer.get()));
  });
  ValidityPeriod period{get_start_time(subject.get()), get_expiry_time(subject.get())};
  while (X509_self_signed(subject.get(), /*verify_signature=*/1) != 1) {
    const auto issuer = std::ranges::find_if(issuers, [&](const auto& candidate) {
      return X509_check_issued(candidate.get(), subject.get()) == X509_V_OK &&
             X509_verify(subject.get(), X509_get0_pubkey(candidate.get())) == 1;
    });
    if (issuer == issuers.end()) break;
    subject = std::move(*issuer);
    issuers.erase(issuer);
    period.start_time = std::max(period.start_time, get_start_time(subject.get()));
    period.expiry_time = std::min(period.expiry_time, get_expiry_time(subject.get()));
  }
  ERR_clear_error();
  return period;
}

// fmt's formatter of std::tm initializes a function-local static: see common/fork_safe_static.h.
std::string format_utc_time(std::time_t time) {
  const std::tm fields = fmt::gmtime(time);
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}Z", fields.tm_year + 1900, fields.tm_mon + 1,
                     fields.tm_mday, fields.tm_hour, fields.tm_min, fields.tm_sec);
}

}  // namespace seqlink::transport
