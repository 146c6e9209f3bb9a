#include "transport/tls_key_schedule.h"

#include <algorithm>

namespace seqlink::transport {
namespace {

// The step from one secret of the schedule to the next.
Secret extract_next_secret(const Secret& secret, const Secret& input) {
  return compute_hmac(derive_tls_secret(secret, "derived", compute_sha256({})), {get_object_bytes(input)});
}

}  // namespace

void expand_tls_label(const Secret& secret, std::string_view label, wire::Bytes context,
                      wire::MutableBytes output) {
  constexpr std::string_view kPrefix = "tls13 ";
  constexpr std::size_t kMaxLabelBytes = 32;
  SEQLINK_ASSERT(label.size() <= kMaxLabelBytes, "label {}", label);
  // HkdfLabel, up to the size of its context.
  std::array<char, 4 + kPrefix.size() + kMaxLabelBytes> head{
      static_cast<char>(output.size() >> 8U), static_cast<char>(output.size()),
      static_cast<char>(kPrefix.size() + label.size())};
  char* end = std::ranges::copy(label, std::ranges::copy(kPrefix, &head[3]).out).out;
  *end++ = static_cast<char>(context.size());
  expand_secret(secret, {head.data(), end}, context, output);
}

Secret derive_tls_secret(const Secret& secret, std::string_view label, const Sha256Digest& transcript_hash) {
  Secret result{};
  expand_tls_label(secret, label, get_object_bytes(transcript_hash), get_writable_object_bytes(result));
  return result;
}

Secret derive_handshake_secret(const Secret& shared_secret) {
  const Secret zeros{};
  return extract_next_secret(compute_hmac(zeros, {get_object_bytes(zeros)}), shared_secret);
}

Secret derive_master_secret(const Secret& handshake_secret) {
  return extract_next_secret(handshake_secret, Secret{});
}

Secret compute_verify_data(const Secret& traffic_secret, const Sha256Digest& transcript_hash) {
  Secret finished_key{};
  expand_tls_label(traffic_secret, "finished", {}, get_writable_object_bytes(finished_key));
  return compute_hmac(finished_key, {get_object_bytes(transcript_hash)});
}

void export_keying_material(const Secret& exporter_secret, std::string_view label,
                            wire::MutableBytes output) {
  const Sha256Digest empty_hash = compute_sha256({});
  expand_tls_label(derive_tls_secret(exporter_secret, label, empty_hash), "exporter",
                   get_object_bytes(empty_hash), output);
}

}  // namespace seqlink::transport
