#include "transport/tls_messages.h"

#include <map>

#include "common/result.h"
#include "transport/sha256.h"
#include "transport/tls_signatures.h"

namespace seqlink::transport {
namespace {

constexpr std::uint16_t kLegacyVersion = 0x0303;
constexpr std::uint16_t kTls13Version = 0x0304;
constexpr std::uint16_t kCipherSuite = 0x1301;  // TLS_AES_128_GCM_SHA256.
constexpr std::uint16_t kX25519Group = 0x001d;
constexpr std::size_t kMaxSessionIdBytes = 32;
constexpr std::array kNullCompression{std::byte{0}};

enum class ExtensionType : std::uint16_t {
  supported_groups = 10,
  signature_algorithms = 13,
  application_protocols = 16,
  supported_versions = 43,
  key_share = 51,
};

tl::unexpected<TlsFailure> make_decode_failure(std::string_view part) {
  return make_tls_failure(TlsAlert::decode_error, fmt::format("malformed {}", part));
}

// Returns the data of each of `types`, in their order. The others are ignored only if `allows_others`: a peer
// may offer any extension, but may answer only those that this process has offered.
template <std::size_t kCount>
TlsExpected<std::array<std::optional<wire::Bytes>, kCount>> parse_extensions(
    wire::Bytes list, const std::array<ExtensionType, kCount>& types, bool allows_others) {
  std::array<std::optional<wire::Bytes>, kCount> extensions;
  for (TlsReader reader(list); reader.has_unread_bytes();) {
    const std::size_t type = reader.read_integer(2);
    const wire::Bytes data = reader.read_vector(2);
    if (reader.has_failed()) return make_decode_failure("list of extensions");
    const std::size_t index = std::ranges::find(types, static_cast<ExtensionType>(type)) - types.begin();
    if (index == kCount) {
      if (allows_others) continue;
      return make_tls_failure(TlsAlert::unsupported_extension, fmt::format("unexpected extension {}", type));
    }
    if (std::exchange(extensions[index], data))
      return make_tls_failure(TlsAlert::illegal_parameter, fmt::format("extension {} is repeated", type));
  }
  return extensions;
}

// The content of an extension whose data is one vector.
TlsExpected<wire::Bytes> unwrap_extension(std::optional<wire::Bytes> data, std::size_t width,
                                          std::string_view name) {
  if (!data) return make_tls_failure(TlsAlert::missing_extension, fmt::format("missing extension {}", name));
  TlsReader reader(*data);
  const wire::Bytes content = reader.read_vector(width);
  if (!reader.is_complete()) return make_decode_failure(name);
  return content;
}

TlsExpected<wire::Bytes> parse_code_list(std::optional<wire::Bytes> data, std::size_t width,
                                         std::string_view name) {
  auto list = unwrap_extension(data, width, name);
  if (list && (list->empty() || list->size() % 2 != 0)) return make_decode_failure(name);
  return list;
}

TlsExpected<std::vector<std::string_view>> parse_protocols(std::optional<wire::Bytes> data) {
  constexpr std::string_view kName = "application_layer_protocol_negotiation";
  std::vector<std::string_view> protocols;
  if (!data) return protocols;
  const auto list = unwrap_extension(data, 2, kName);
  SEQLINK_RETURN_IF_ERROR(list);
  TlsReader reader(*list);
  do {
    if (protocols.emplace_back(get_bytes_text(reader.read_vector(1))).empty())
      return make_decode_failure(kName);
  } while (reader.has_unread_bytes());
  return protocols;
}

// `entries` is a list of KeyShareEntry.
TlsExpected<std::optional<X25519Point>> find_key_share(wire::Bytes entries) {
  std::optional<X25519Point> point;
  for (TlsReader reader(entries); reader.has_unread_bytes();) {
    const std::size_t group = reader.read_integer(2);
    const wire::Bytes share = reader.read_vector(2);
    if (reader.has_failed()) return make_decode_failure("key_share");
    if (group != kX25519Group) continue;
    if (point || share.size() != sizeof(X25519Point)) return make_decode_failure("key_share");
    std::memcpy(point.emplace().data(), share.data(), share.size());
  }
  return point;
}

tl::unexpected<TlsFailure> make_version_failure() {
  return make_tls_failure(TlsAlert::protocol_version, "unsupported protocol: the peer does not use TLS 1.3");
}

tl::unexpected<TlsFailure> make_group_failure() {
  return make_tls_failure(TlsAlert::handshake_failure, "no shared group: expected X25519");
}

tl::unexpected<TlsFailure> make_cipher_failure() {
  return make_tls_failure(TlsAlert::handshake_failure,
                          "no shared cipher: expected TLS_AES_128_GCM_SHA256 without compression");
}

void write_extension(TlsWriter& writer, ExtensionType type, const auto& write_data) {
  writer.write_integer(2, static_cast<std::size_t>(type));
  writer.write_nested_vector(2, write_data);
}

// An extension whose data is one vector.
void write_list_extension(TlsWriter& writer, ExtensionType type, std::size_t width,
                          const auto& write_entries) {
  write_extension(writer, type, [&] { writer.write_nested_vector(width, write_entries); });
}

void write_signature_schemes(TlsWriter& writer) {
  write_list_extension(writer, ExtensionType::signature_algorithms, 2, [&] {
    for (const SignatureScheme& scheme : kSignatureSchemes) writer.write_integer(2, scheme.code);
  });
}

void write_key_share(TlsWriter& writer, const X25519Point& key_share) {
  writer.write_integer(2, kX25519Group);
  writer.write_vector(2, get_object_bytes(key_share));
}

void write_hello_answer(TlsWriter& writer, const TlsRandom& random, wire::Bytes session_id,
                        const auto& write_share_data) {
  writer.write_integer(2, kLegacyVersion);
  writer.write_bytes(get_object_bytes(random));
  writer.write_vector(1, session_id);
  writer.write_integer(2, kCipherSuite);
  writer.write_bytes(kNullCompression);
  writer.write_nested_vector(2, [&] {
    write_extension(writer, ExtensionType::supported_versions,
                    [&] { writer.write_integer(2, kTls13Version); });
    write_extension(writer, ExtensionType::key_share, write_share_data);
  });
}

}  // namespace

void write_client_hello(TlsWriter& writer, const TlsRandom& random, const X25519Point& key_share,
                        std::span<const std::string> protocols) {
  writer.write_integer(2, kLegacyVersion);
  writer.write_bytes(get_object_bytes(random));
  writer.write_vector(1, {});  // legacy_session_id.
  writer.write_nested_vector(2, [&] { writer.write_integer(2, kCipherSuite); });
  writer.write_vector(1, kNullCompression);
  writer.write_nested_vector(2, [&] {
    write_list_extension(writer, ExtensionType::supported_groups, 2,
                         [&] { writer.write_integer(2, kX25519Group); });
    write_list_extension(writer, ExtensionType::application_protocols, 2, [&] {
      for (const std::string& protocol : protocols) writer.write_vector(1, get_text_bytes(protocol));
    });
    write_signature_schemes(writer);
    write_list_extension(writer, ExtensionType::supported_versions, 1,
                         [&] { writer.write_integer(2, kTls13Version); });
    write_list_extension(writer, ExtensionType::key_share, 2, [&] { write_key_share(writer, key_share); });
  });
}

TlsExpected<ClientHello> parse_client_hello(wire::Bytes body) {
  TlsReader reader(body);
  reader.read_bytes(sizeof(kLegacyVersion) + sizeof(TlsRandom));
  const wire::Bytes session_id = reader.read_vector(1);
  const wire::Bytes cipher_suites = reader.read_vector(2);
  const wire::Bytes compression_methods = reader.read_vector(1);
  if (reader.is_complete()) return make_version_failure();  // Extensions are optional before TLS 1.3.
  const wire::Bytes extension_list = reader.read_vector(2);
  if (!reader.is_complete() || session_id.size() > kMaxSessionIdBytes || cipher_suites.size() % 2 != 0)
    return make_decode_failure("ClientHello");

  using enum ExtensionType;
  const auto extensions = parse_extensions(extension_list,
                                           std::array{supported_versions, supported_groups, key_share,
                                                      signature_algorithms, application_protocols},
                                           true);
  SEQLINK_RETURN_IF_ERROR(extensions);
  const auto& [version_data, group_data, share_data, scheme_data, protocol_data] = *extensions;
  if (const auto versions = parse_code_list(version_data, 1, "supported_versions");
      !versions || !contains_tls_code(*versions, kTls13Version))
    return make_version_failure();
  if (!contains_tls_code(cipher_suites, kCipherSuite) ||
      !are_bytes_equal(compression_methods, kNullCompression))
    return make_cipher_failure();
  const auto groups = parse_code_list(group_data, 2, "supported_groups");
  SEQLINK_RETURN_IF_ERROR(groups);
  if (!contains_tls_code(*groups, kX25519Group)) return make_group_failure();
  const auto share = unwrap_extension(share_data, 2, "key_share").and_then(find_key_share);
  SEQLINK_RETURN_IF_ERROR(share);
  const auto schemes = parse_code_list(scheme_data, 2, "signature_algorithms");
  SEQLINK_RETURN_IF_ERROR(schemes);
  auto protocols = parse_protocols(protocol_data);
  SEQLINK_RETURN_IF_ERROR(protocols);
  return ClientHello{session_id, *share, *schemes, std::move(*protocols)};
}

void write_server_hello(TlsWriter& writer, const TlsRandom& random, const X25519Point& key_share,
                        wire::Bytes session_id) {
  write_hello_answer(writer, random, session_id, [&] { write_key_share(writer, key_share); });
}

void write_hello_retry_request(TlsWriter& writer, wire::Bytes session_id) {
  write_hello_answer(writer, compute_sha256(get_text_bytes("HelloRetryRequest")), session_id,
                     [&] { writer.write_integer(2, kX25519Group); });
}

// A HelloRetryRequest fails here, because its key_share holds no key. The only offered group had a share.
TlsExpected<X25519Point> parse_server_hello(wire::Bytes body) {
  TlsReader reader(body);
  const std::size_t legacy_version = reader.read_integer(2);
  reader.read_bytes(sizeof(TlsRandom));
  const wire::Bytes session_id = reader.read_vector(1);
  const std::size_t cipher_suite = reader.read_integer(2);
  const wire::Bytes compression_method = reader.read_bytes(1);
  if (reader.is_complete()) return make_version_failure();
  const wire::Bytes extension_list = reader.read_vector(2);
  if (!reader.is_complete() || !session_id.empty()) return make_decode_failure("ServerHello");

  const auto extensions = parse_extensions(
      extension_list, std::array{ExtensionType::supported_versions, ExtensionType::key_share}, false);
  SEQLINK_RETURN_IF_ERROR(extensions);
  const auto& [version_data, share_data] = *extensions;
  if (legacy_version != kLegacyVersion || !version_data || version_data->size() != sizeof(kTls13Version) ||
      !contains_tls_code(*version_data, kTls13Version))
    return make_version_failure();
  if (cipher_suite != kCipherSuite || !are_bytes_equal(compression_method, kNullCompression))
    return make_cipher_failure();
  constexpr std::size_t kEntryBytes = 4 + sizeof(X25519Point);
  if (!share_data || share_data->size() != kEntryBytes) return make_decode_failure("key_share");
  const auto share = find_key_share(*share_data);
  SEQLINK_RETURN_IF_ERROR(share);
  if (!*share) return make_group_failure();
  return **share;
}

void write_encrypted_extensions(TlsWriter& writer, std::string_view protocol) {
  writer.write_nested_vector(2, [&] {
    write_list_extension(writer, ExtensionType::application_protocols, 2,
                         [&] { writer.write_vector(1, get_text_bytes(protocol)); });
  });
}

TlsExpected<std::string_view> parse_encrypted_extensions(wire::Bytes body) {
  const auto list = unwrap_extension(body, 2, "EncryptedExtensions");
  SEQLINK_RETURN_IF_ERROR(list);
  const auto extensions = parse_extensions(
      *list, std::array{ExtensionType::application_protocols, ExtensionType::supported_groups}, false);
  SEQLINK_RETURN_IF_ERROR(extensions);
  const auto protocols = parse_protocols(extensions->front());
  SEQLINK_RETURN_IF_ERROR(protocols);
  if (protocols->size() > 1) return make_decode_failure("EncryptedExtensions");
  return protocols->empty() ? std::string_view() : protocols->front();
}

void write_certificate_request(TlsWriter& writer) {
  writer.write_vector(1, {});  // certificate_request_context.
  writer.write_nested_vector(2, [&] { write_signature_schemes(writer); });
}

TlsExpected<wire::Bytes> parse_certificate_request(wire::Bytes body) {
  TlsReader reader(body);
  const wire::Bytes request_context = reader.read_vector(1);
  const wire::Bytes extension_list = reader.read_vector(2);
  if (!reader.is_complete() || !request_context.empty()) return make_decode_failure("CertificateRequest");
  const auto extensions =
      parse_extensions(extension_list, std::array{ExtensionType::signature_algorithms}, true);
  SEQLINK_RETURN_IF_ERROR(extensions);
  return parse_code_list(extensions->front(), 2, "signature_algorithms");
}

void write_certificate_message(TlsWriter& writer, std::span<const std::vector<std::byte>> certificates) {
  writer.write_vector(1, {});  // certificate_request_context.
  writer.write_nested_vector(3, [&] {
    for (const std::vector<std::byte>& certificate : certificates) {
      writer.write_vector(3, certificate);
      writer.write_vector(2, {});  // extensions.
    }
  });
}

TlsExpected<std::vector<wire::Bytes>> parse_certificate_message(wire::Bytes body) {
  TlsReader reader(body);
  const wire::Bytes request_context = reader.read_vector(1);
  TlsReader entries(reader.read_vector(3));
  if (!reader.is_complete() || !request_context.empty()) return make_decode_failure("Certificate");
  std::vector<wire::Bytes> certificates;
  while (entries.has_unread_bytes()) {
    certificates.push_back(entries.read_vector(3));
    if (!entries.read_vector(2).empty())
      return make_tls_failure(TlsAlert::unsupported_extension, "unexpected extension in Certificate");
    if (entries.has_failed() || certificates.back().empty()) return make_decode_failure("Certificate");
  }
  if (certificates.empty())
    return make_tls_failure(TlsAlert::certificate_required, "the peer did not return a certificate");
  return certificates;
}

void write_certificate_verify(TlsWriter& writer, const CertificateVerify& message) {
  writer.write_integer(2, message.scheme_code);
  writer.write_vector(2, message.signature);
}

TlsExpected<CertificateVerify> parse_certificate_verify(wire::Bytes body) {
  TlsReader reader(body);
  const CertificateVerify message{reader.read_integer(2), reader.read_vector(2)};
  if (!reader.is_complete() || message.signature.empty()) return make_decode_failure("CertificateVerify");
  return message;
}

std::string describe_message_type(TlsMessageType type) {
  switch (type) {
    case TlsMessageType::client_hello:
      return "ClientHello";
    case TlsMessageType::server_hello:
      return "ServerHello";
    case TlsMessageType::encrypted_extensions:
      return "EncryptedExtensions";
    case TlsMessageType::certificate:
      return "Certificate";
    case TlsMessageType::certificate_request:
      return "CertificateRequest";
    case TlsMessageType::certificate_verify:
      return "CertificateVerify";
    case TlsMessageType::finished:
      return "Finished";
    case TlsMessageType::message_hash:
      break;
  }
  return fmt::format("of type {}", static_cast<int>(type));
}

std::string describe_alert(TlsAlert alert) {
  using enum TlsAlert;
  const std::map<TlsAlert, std::string_view> names{{none, "close notify"},
                                                   {unexpected_message, "unexpected message"},
                                                   {bad_record_mac, "bad record mac"},
                                                   {record_overflow, "record overflow"},
                                                   {handshake_failure, "handshake failure"},
                                                   {bad_certificate, "bad certificate"},
                                                   {unsupported_certificate, "unsupported certificate"},
                                                   {certificate_expired, "certificate expired"},
                                                   {certificate_unknown, "certificate unknown"},
                                                   {illegal_parameter, "illegal parameter"},
                                                   {unknown_ca, "unknown ca"},
                                                   {decode_error, "decode error"},
                                                   {decrypt_error, "decrypt error"},
                                                   {protocol_version, "protocol version"},
                                                   {internal_error, "internal error"},
                                                   {missing_extension, "missing extension"},
                                                   {unsupported_extension, "unsupported extension"},
                                                   {certificate_required, "certificate required"}};
  const auto found = names.find(alert);
  return found != names.end() ? std::string(found->second) : fmt::format("{}", static_cast<int>(alert));
}

}  // namespace seqlink::transport
