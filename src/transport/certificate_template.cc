#include "transport/certificate_template.h"

#include <openssl/x509v3.h>

#include "seqlink/types.h"
#include "transport/tls_signatures.h"

namespace seqlink::transport {
namespace {

using namespace std::string_view_literals;
using std::chrono::sys_seconds;

enum class Tag : std::uint8_t {
  integer = 0x02,
  bit_string = 0x03,
  octet_string = 0x04,
  utf8_string = 0x0c,
  printable_string = 0x13,
  utc_time = 0x17,
  generalized_time = 0x18,
  sequence = 0x30,
  set = 0x31,
  version = 0xa0,
  extensions = 0xa3,
};

constexpr auto kEcdsaWithSha256 = "\x30\x0a\x06\x08\x2a\x86\x48\xce\x3d\x04\x03\x02"sv;
constexpr auto kCommonNameOid = "\x06\x03\x55\x04\x03"sv;
constexpr auto kSubjectKeyIdOid = "\x06\x03\x55\x1d\x0e"sv;
// A SubjectPublicKeyInfo for P-256, up to its uncompressed point.
constexpr auto kKeyInfoPrefix =
    "\x30\x59\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07\x03\x42\x00"sv;
constexpr std::size_t kPointBytes = 65;

// Reads DER (X.690) in its strict form, and only elements below 64 KiB.
class DerReader : public TlsReader {
 public:
  using TlsReader::TlsReader;

  [[nodiscard]] bool has_next_tag(Tag tag) const {
    return has_unread_bytes() && get_unread_bytes().front() == static_cast<std::byte>(tag);
  }

  wire::Bytes read_content(Tag tag) {
    if (read_integer(1) != static_cast<std::size_t>(tag)) set_failed();
    std::size_t size = read_integer(1);
    if (size >= 0x80) {
      const std::size_t width = size - 0x80;
      size = width <= 2 ? read_integer(width) : 0;
      if (size < (width == 1 ? 0x80 : 0x100)) set_failed();
    }
    return read_bytes(size);
  }

  // The content of the only remaining element.
  wire::Bytes read_last_content(Tag tag) {
    const wire::Bytes content = read_content(tag);
    if (!is_complete()) set_failed();
    return has_failed() ? wire::Bytes() : content;
  }

  // With its tag and its size.
  wire::Bytes read_element(Tag tag) {
    const wire::Bytes start = get_unread_bytes();
    read_content(tag);
    return start.first(start.size() - get_unread_bytes().size());
  }

  void expect_bytes(std::string_view expected) {
    if (get_bytes_text(read_bytes(expected.size())) != expected) set_failed();
  }

  // RFC 5280, section 4.1.2.5.
  sys_seconds read_time() {
    const bool has_century = has_next_tag(Tag::generalized_time);
    DerReader text(read_content(has_century ? Tag::generalized_time : Tag::utc_time));
    const auto read_number = [&](std::size_t digit_count) {
      int value = 0;
      for (const char digit : get_bytes_text(text.read_bytes(digit_count))) {
        if (digit < '0' || digit > '9') set_failed();
        value = value * 10 + (digit - '0');
      }
      return value;
    };
    int year = read_number(has_century ? 4 : 2);
    if (!has_century) year += year < 50 ? 2000 : 1900;
    const int month = read_number(2);
    const auto date = std::chrono::year(year) / month / read_number(2);
    const int hour = read_number(2);
    const int minute = read_number(2);
    const int second = read_number(2);
    text.expect_bytes("Z");
    if (!text.is_complete() || !date.ok() || hour > 23 || minute > 59 || second > 59) set_failed();
    if (has_failed()) return {};
    return std::chrono::sys_days(date) + std::chrono::seconds((hour * 60 + minute) * 60 + second);
  }
};

// RFC 5280, section 4.1.
struct CertificateFields {
  wire::Bytes signed_part;
  wire::Bytes version;
  wire::Bytes issuer;
  sys_seconds not_before;
  sys_seconds not_after;
  wire::Bytes subject_prefix;  // The attributes before the common name, which is the last.
  std::string_view name;
  wire::Bytes key_info;
  wire::Bytes extensions;  // All that follows the key.
  wire::Bytes signature;
};

bool parse_subject(wire::Bytes subject, CertificateFields& fields) {
  DerReader reader(subject);
  wire::Bytes last_set;
  while (reader.has_unread_bytes()) {
    fields.subject_prefix = subject.first(subject.size() - reader.get_unread_bytes().size());
    last_set = reader.read_content(Tag::set);
  }
  DerReader attribute(DerReader(last_set).read_last_content(Tag::sequence));
  attribute.expect_bytes(kCommonNameOid);
  const Tag tag = attribute.has_next_tag(Tag::printable_string) ? Tag::printable_string : Tag::utf8_string;
  fields.name = get_bytes_text(attribute.read_last_content(tag));
  return reader.is_complete() && validate_name(fields.name);
}

// Whether the content of an INTEGER is not negative, and has no padding.
bool is_valid_serial_number(wire::Bytes bytes) {
  constexpr std::byte kSignBit{0x80};
  if (bytes.empty() || bytes[0] >= kSignBit) return false;
  return bytes.size() == 1 || bytes[0] != std::byte{0} || bytes[1] >= kSignBit;
}

std::optional<CertificateFields> parse_fields(wire::Bytes certificate) {
  CertificateFields fields;
  DerReader outer(DerReader(certificate).read_last_content(Tag::sequence));
  fields.signed_part = outer.read_element(Tag::sequence);
  outer.expect_bytes(kEcdsaWithSha256);
  DerReader signature(outer.read_last_content(Tag::bit_string));
  signature.expect_bytes("\0"sv);  // The count of unused bits.
  fields.signature = signature.get_unread_bytes();

  DerReader reader(DerReader(fields.signed_part).read_last_content(Tag::sequence));
  if (reader.has_next_tag(Tag::version)) fields.version = reader.read_element(Tag::version);
  const wire::Bytes serial_number = reader.read_content(Tag::integer);
  reader.expect_bytes(kEcdsaWithSha256);
  fields.issuer = reader.read_element(Tag::sequence);
  DerReader validity(reader.read_content(Tag::sequence));
  fields.not_before = validity.read_time();
  fields.not_after = validity.read_time();
  const wire::Bytes subject = reader.read_content(Tag::sequence);
  fields.key_info = reader.read_bytes(kKeyInfoPrefix.size() + kPointBytes);
  fields.extensions = reader.get_unread_bytes();
  const bool is_valid = !fields.signature.empty() && !reader.has_failed() && validity.is_complete() &&
                        is_valid_serial_number(serial_number) && parse_subject(subject, fields) &&
                        get_bytes_text(fields.key_info).starts_with(kKeyInfoPrefix);
  return is_valid ? std::optional(fields) : std::nullopt;
}

// Returns the part of `extensions` that is the value of a subject key identifier, or its empty start.
wire::Bytes find_subject_key_id(wire::Bytes extensions) {
  DerReader list(
      DerReader(DerReader(extensions).read_last_content(Tag::extensions)).read_last_content(Tag::sequence));
  while (list.has_unread_bytes()) {
    DerReader extension(list.read_content(Tag::sequence));
    extension.expect_bytes(kSubjectKeyIdOid);
    const wire::Bytes id =
        DerReader(extension.read_last_content(Tag::octet_string)).read_last_content(Tag::octet_string);
    if (!id.empty()) return id;
  }
  return extensions.first(0);
}

bool has_same_fixed_fields(const CertificateFields& own, const CertificateFields& other) {
  if (other.extensions.size() != own.extensions.size()) return false;
  const wire::Bytes key_id = find_subject_key_id(own.extensions);
  const auto id_start = static_cast<std::size_t>(key_id.data() - own.extensions.data());
  const std::size_t id_end = id_start + key_id.size();
  return are_bytes_equal(own.version, other.version) && are_bytes_equal(own.issuer, other.issuer) &&
         are_bytes_equal(own.subject_prefix, other.subject_prefix) &&
         are_bytes_equal(own.extensions.first(id_start), other.extensions.first(id_start)) &&
         are_bytes_equal(own.extensions.subspan(id_end), other.extensions.subspan(id_end));
}

// Equal for the texts that X509_NAME_cmp does not distinguish: it ignores case and some white space.
std::string make_canonical_name(std::string_view text) {
  std::string result;
  for (const char character : text) {
    if (character > ' ')
      result += character >= 'A' && character <= 'Z' ? static_cast<char>(character - 'A' + 'a') : character;
  }
  return result;
}

// Returns nothing for a time that X509_verify_cert would refuse for its format.
std::optional<sys_seconds> convert_strict_time(const ASN1_TIME* time) {
  return X509_cmp_current_time(time) != 0 ? convert_asn1_time(time) : std::nullopt;
}

}  // namespace

std::optional<CertificateTemplate> CertificateTemplate::create(
    std::vector<std::vector<std::byte>> certificates, const STACK_OF(X509) * verified_chain) {
  const auto fields = parse_fields(certificates.front());
  if (!fields || sk_X509_num(verified_chain) < 2) return std::nullopt;
  // A certificate's name is its first common name.
  const X509_NAME* subject = X509_get_subject_name(sk_X509_value(verified_chain, 0));
  if (X509_NAME_get_index_by_NID(subject, NID_commonName, -1) != X509_NAME_entry_count(subject) - 1)
    return std::nullopt;
  const X509* issuer = sk_X509_value(verified_chain, 1);
  if (get_key_type(X509_get0_pubkey(issuer)) != kP256KeyType) return std::nullopt;
  const ASN1_BIT_STRING* point = X509_get0_pubkey_bitstr(issuer);
  auto issuer_key = P256Key::import_public_key(std::as_bytes(
      std::span(ASN1_STRING_get0_data(point), static_cast<std::size_t>(ASN1_STRING_length(point)))));
  if (!issuer_key) return std::nullopt;

  CertificateTemplate result(std::move(*issuer_key));
  for (int index = 1; index < sk_X509_num(verified_chain); ++index) {
    if (!result.add_issuer(sk_X509_value(verified_chain, index))) return std::nullopt;
  }
  if (result.is_issuer_name(fields->name)) return std::nullopt;
  result.certificates_ = std::move(certificates);
  return result;
}

bool CertificateTemplate::add_issuer(const X509* issuer) {
  const auto start = convert_strict_time(X509_get0_notBefore(issuer));
  const auto end = convert_strict_time(X509_get0_notAfter(issuer));
  const X509_NAME* subject = X509_get_subject_name(issuer);
  const auto name = get_attribute_text(subject, X509_NAME_entry_count(subject) - 1);
  if (!start || !end || !name || X509_get_ext_by_NID(issuer, NID_name_constraints, -1) >= 0) return false;
  issuers_start_ = std::max(issuers_start_, *start);
  issuers_end_ = std::min(issuers_end_, *end);
  issuer_names_.push_back(make_canonical_name(*name));
  return true;
}

bool CertificateTemplate::is_issuer_name(std::string_view name) const {
  return std::ranges::count(issuer_names_, make_canonical_name(name)) != 0;
}

std::optional<CertificateTemplate::Match> CertificateTemplate::match_chain(
    std::span<const wire::Bytes> certificates, sys_seconds now) const {
  const auto fields = parse_fields(certificates.front());
  const bool is_match =
      fields && has_same_fixed_fields(*parse_fields(certificates_.front()), *fields) &&
      std::ranges::equal(certificates.subspan(1), std::span(certificates_).subspan(1), are_bytes_equal) &&
      !is_issuer_name(fields->name) && std::max(fields->not_before, issuers_start_) <= now &&
      now < std::min(fields->not_after, issuers_end_) &&
      issuer_key_.verify_signature(fields->signed_part, fields->signature);
  if (!is_match) return std::nullopt;
  auto key = P256Key::import_public_key(fields->key_info.last(kPointBytes));
  if (!key) return std::nullopt;
  return Match{{std::string(fields->name), compute_key_fingerprint(fields->key_info), fields->not_after},
               std::move(*key)};
}

}  // namespace seqlink::transport
