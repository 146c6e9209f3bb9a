#include "client/protocol.h"

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>

#include <array>

#include "client/quota_table.h"
#include "client/revoked_keys_file.h"
#include "common/allocation.h"
#include "common/result.h"
#include "map/admin_operations.h"
#include "messenger/memory_fit.h"

namespace seqlink::client {
namespace {

using EnvelopeHeader = std::array<std::uint8_t, 2>;

constexpr int kMaxFieldCount = 32;
constexpr int kMaxAdminNameCount = 10'000;
constexpr std::size_t kMaxAdminRequestBytes = std::size_t{1} << 20;

Result<void> validate_size(std::string_view field, std::size_t size, std::size_t limit) {
  if (size <= limit) return {};
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("{} of {} bytes exceeds the limit of {} bytes", field, size, limit));
}

Result<void> validate_key(const std::string& key) {
  if (key.empty()) return make_error(ErrorCode::invalid_argument, "key is empty");
  return validate_size("key", key.size(), kMaxKeyBytes);
}

Result<void> validate_identity(const proto::Request& request) {
  if (request.client_id().size() != kClientIdBytes || request.request_number() == 0 ||
      request.first_pending_number() > request.request_number()) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("write has client_id of {} bytes, request_number {} and "
                                  "first_pending_number {}; expected {} bytes and a pending request_number",
                                  request.client_id().size(), request.request_number(),
                                  request.first_pending_number(), kClientIdBytes));
  }
  if (!request.has_proposal()) return {};
  return make_error(ErrorCode::invalid_argument, "only the leader may set the field proposal");
}

Result<void> validate_name_pattern(std::string_view pattern) {
  if (pattern == "*") return {};
  if (pattern.ends_with('*')) pattern.remove_suffix(1);
  return validate_name(pattern);
}

Result<void> validate_grant(const proto::Grant& grant) {
  SEQLINK_RETURN_IF_ERROR(validate_name_pattern(grant.name()));
  return validate_size("prefix", grant.prefix().size(), kMaxKeyBytes);
}

Result<void> validate_access_change(const proto::ChangeAccess& change) {
  if (change.has_add_grant()) return validate_grant(change.add_grant());
  if (change.has_remove_grant()) return validate_grant(change.remove_grant());
  if (change.has_set_quota()) {
    SEQLINK_RETURN_IF_ERROR(validate_name_pattern(change.set_quota().name()));
    return validate_quota_limits(change.set_quota());
  }
  if (change.has_remove_quota()) return validate_name_pattern(change.remove_quota().name());
  const proto::Revocation& revocation = change.revoke_certificate();
  SEQLINK_RETURN_IF_ERROR(validate_key_fingerprint(revocation.key_fingerprint()));
  return revocation.name().empty() ? Result<void>() : validate_name(revocation.name());
}

// Calls is_accepted(field_number, bytes) for each field of a protobuf encoding, without parsing it. `bytes`
// is empty for a number. Returns false if that does, or if there is a group or more than max_field_count
// fields.
bool check_fields(std::string_view encoded, int max_field_count,
                  const std::function<bool(std::uint32_t, std::string_view)>& is_accepted = {}) {
  enum WireType : std::uint8_t { varint = 0, fixed64 = 1, length_delimited = 2, fixed32 = 5 };
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(encoded.data()),
                                               static_cast<int>(encoded.size()));
  for (int field_count = 0; field_count < max_field_count && !input.ExpectAtEnd(); ++field_count) {
    const std::uint32_t tag = input.ReadTag();
    const std::uint32_t type = tag & 7;
    std::uint64_t number = 0;
    int length = 0;
    const bool is_valid =
        (type == varint && input.ReadVarint64(&number)) || (type == fixed64 && input.Skip(8)) ||
        (type == fixed32 && input.Skip(4)) ||
        (type == length_delimited && input.ReadVarintSizeAsInt(&length) && input.Skip(length));
    if (!is_valid ||
        (is_accepted && !is_accepted(tag >> 3, encoded.substr(input.CurrentPosition() - length, length))))
      return false;
  }
  return input.ExpectAtEnd();
}

// The leader logs a transaction as it is, and a later release could give an unknown field a meaning.
bool has_only_known_fields(std::string_view encoded_transaction) {
  using proto::Transaction;
  const auto is_known_item = [](std::uint32_t list_number, std::string_view item) {
    const bool is_condition = list_number == Transaction::kConditionsFieldNumber;
    const int last_number = is_condition ? int{Transaction::Condition::kNumberFieldNumber}
                                         : int{Transaction::Operation::kTtlMsFieldNumber};
    return (is_condition || list_number == Transaction::kOperationsFieldNumber) &&
           check_fields(item, last_number, [&](std::uint32_t field_number, std::string_view) {
             return std::cmp_less_equal(field_number, last_number);
           });
  };
  return check_fields(encoded_transaction, kMaxTransactionConditionCount + kMaxTransactionOperationCount,
                      is_known_item);
}

// Millions of tiny fields would take seconds and gigabytes to parse, so only a write's values may be large.
bool is_cheap_to_parse(std::string_view encoded) {
  constexpr int kMaxAdminFieldCount = 2 * kMaxAdminNameCount;
  if (encoded.size() <= 4 * kMaxKeyBytes) return true;
  int admin_count = 0;
  const auto is_cheap_field = [&](std::uint32_t field_number, std::string_view bytes) {
    if (field_number == proto::Request::kWriteFieldNumber) return check_fields(bytes, kMaxFieldCount);
    if (field_number == proto::Request::kTransactionFieldNumber) return has_only_known_fields(bytes);
    if (field_number != proto::Request::kAdminFieldNumber) return bytes.size() <= 4 * kMaxKeyBytes;
    return ++admin_count == 1 && bytes.size() <= kMaxAdminRequestBytes &&
           check_fields(bytes, kMaxAdminFieldCount);
  };
  return encoded.size() <= kMaxRequestBytes && check_fields(encoded, kMaxFieldCount, is_cheap_field);
}

// Unknown and repeated fields can make an encoding arbitrarily longer than this.
std::size_t get_max_encoded_bytes(const proto::Request& request) {
  if (request.has_admin()) return kMaxAdminRequestBytes;
  if (request.has_transaction()) return kMaxRequestOverheadBytes + request.transaction().ByteSizeLong();
  const proto::Write& write = request.write();
  return kMaxRequestOverheadBytes +
         (request.has_write() ? write.key().size() + write.value().size() + write.expected_value().size()
                              : 2 * kMaxKeyBytes);
}

Result<void> validate_write(const proto::Request& request) {
  SEQLINK_RETURN_IF_ERROR(validate_key(request.write().key()));
  SEQLINK_RETURN_IF_ERROR(validate_size("value", request.write().value().size(), kMaxValueBytes));
  return validate_size("expected value", request.write().expected_value().size(), kMaxValueBytes);
}

// Returns the size of the items' values.
template <typename Item>
Result<std::size_t> validate_items(const google::protobuf::RepeatedPtrField<Item>& items,
                                   std::string_view item_name, std::size_t max_count) {
  if (std::cmp_greater(items.size(), max_count)) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("the transaction has {} {}s, expected at most {}", items.size(), item_name, max_count));
  }
  std::size_t value_bytes = 0;
  for (int index = 0; index < items.size(); ++index) {
    const Item& item = items[index];
    Result<void> checked =
        has_key(item) ? validate_key(item.key()) : validate_size("key", item.key().size(), 0);
    if (item.kind() == Item::UNSET || !Item::Kind_IsValid(item.kind()))
      checked = make_error(ErrorCode::invalid_argument, "this release does not know its kind");
    if (!checked) {
      return make_error(ErrorCode::invalid_argument,
                        fmt::format("{} {}: {}", item_name, index, checked.error().message));
    }
    value_bytes += item.value().size();
  }
  return value_bytes;
}

Result<void> validate_lease_fields(const proto::Transaction& transaction, int index) {
  using Operation = proto::Transaction::Operation;
  const Operation& operation = transaction.operations(index);
  const bool is_grant = operation.kind() == Operation::GRANT_LEASE;
  if (!has_key(operation) && operation.lease_id() == 0)
    return make_error(ErrorCode::invalid_argument, "lease_id is 0, which names no lease");
  const bool is_misplaced =
      is_grant ? index > 0 : operation.kind() == Operation::REVOKE_LEASE && transaction.operations_size() > 1;
  const bool has_unused_field =
      (!is_grant && operation.ttl_ms() != 0) ||
      (has_key(operation) && operation.kind() != Operation::PUT && operation.lease_id() != 0);
  if (is_misplaced || has_unused_field) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("operation {}: a grant must be first, a revocation alone, and lease_id and "
                                  "ttl_ms unset where they have no meaning",
                                  index));
  }
  if (is_grant) return validate_lease_ttl(std::chrono::milliseconds(operation.ttl_ms()));
  if (operation.lease_id() == 0) return {};
  return validate_size("a leased value", operation.value().size(), kMaxLeasedValueBytes);
}

Result<void> validate_transaction(const proto::Transaction& transaction) {
  const auto expected_bytes =
      validate_items(transaction.conditions(), "condition", kMaxTransactionConditionCount);
  SEQLINK_RETURN_IF_ERROR(expected_bytes);
  const auto value_bytes =
      validate_items(transaction.operations(), "operation", kMaxTransactionOperationCount);
  SEQLINK_RETURN_IF_ERROR(value_bytes);
  for (int index = 0; index < transaction.operations_size(); ++index)
    SEQLINK_RETURN_IF_ERROR(validate_lease_fields(transaction, index));
  return validate_size("the transaction's total value size", *expected_bytes + *value_bytes, kMaxValueBytes);
}

proto::Code to_response_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::unavailable:
    case ErrorCode::shutting_down:
      return proto::NOT_LEADER;
    case ErrorCode::outcome_unknown:
      return proto::OUTCOME_UNKNOWN;
    case ErrorCode::timed_out:
      return proto::RECORD_EXPIRED;
    case ErrorCode::would_block:
      return proto::OVERLOADED;
    case ErrorCode::invalid_argument:
    case ErrorCode::message_too_large:
    case ErrorCode::protocol_error:
      return proto::INVALID_ARGUMENT;
    case ErrorCode::permission_denied:
      return proto::PERMISSION_DENIED;
    case ErrorCode::not_found:
      return proto::NOT_FOUND;
    case ErrorCode::fenced:
      return proto::FENCED;
    default:
      return proto::STORE_ERROR;
  }
}

}  // namespace

Message make_message(MessageType type, Payload payload, Channel channel) {
  return {
      .payload = std::move(payload),
      .header = MessageHeader::copy_from(EnvelopeHeader{kProtocolVersion, static_cast<std::uint8_t>(type)}),
      .channel = channel};
}

Message encode_message(MessageType type, const google::protobuf::MessageLite& body, Channel channel) {
  return retry_allocation([&] {
    PayloadBuffer buffer(body.ByteSizeLong());
    if (!buffer.get_bytes().empty())
      body.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(buffer.get_bytes().data()));
    return make_message(type, std::move(buffer).to_payload(), channel);
  });
}

Result<MessageType> get_message_type(const Message& message) {
  EnvelopeHeader header{};
  if (!message.header.copy_to(header)) {
    return make_error(ErrorCode::protocol_error,
                      fmt::format("message header has {} bytes, expected {}",
                                  message.header.get_bytes().size(), header.size()));
  }
  const auto [version, type] = header;
  if (version != kProtocolVersion) {
    return make_error(ErrorCode::protocol_error,
                      fmt::format("client protocol version is {}, expected {}", version, kProtocolVersion));
  }
  if (type == 0 || type > static_cast<std::uint8_t>(MessageType::watch_events)) {
    return make_error(ErrorCode::protocol_error, fmt::format("message type {} is unknown", type));
  }
  return static_cast<MessageType>(type);
}

Result<void> decode_message(const Message& message, MessageType expected_type,
                            google::protobuf::MessageLite& body) {
  const auto type = get_message_type(message);
  SEQLINK_RETURN_IF_ERROR(type);
  if (*type == expected_type &&
      body.ParseFromArray(message.payload.data(), static_cast<int>(message.payload.size()))) {
    return {};
  }
  return make_error(ErrorCode::protocol_error,
                    fmt::format("message of type {} and {} bytes is not a valid {}", static_cast<int>(*type),
                                message.payload.size(), body.GetTypeName()));
}

Result<void> validate_request(const proto::Request& request) {
  if (is_store_write(request)) SEQLINK_RETURN_IF_ERROR(validate_identity(request));
  switch (request.operation_case()) {
    case proto::Request::kWatch:
      return validate_size("prefix", request.watch().prefix().size(), kMaxKeyBytes);
    case proto::Request::kAdmin:
      if (request.admin().names_size() > kMaxAdminNameCount) {
        return make_error(ErrorCode::invalid_argument,
                          fmt::format("the request names {} daemons, expected at most {}",
                                      request.admin().names_size(), kMaxAdminNameCount));
      }
      SEQLINK_RETURN_IF_ERROR(validate_size("key", request.admin().key().size(), kMaxKeyBytes));
      return validate_size("map request", request.admin().ByteSizeLong(), kMaxAdminRequestBytes);
    case proto::Request::kStreamControl:
      return validate_size("prefix", request.stream_control().prefix().size(), kMaxKeyBytes);
    case proto::Request::kListEvents:
      return validate_size("subject", request.list_events().subject().size(), kMaxKeyBytes);
    case proto::Request::kChangeAccess:
      return validate_access_change(request.change_access());
    case proto::Request::kGet:
      return validate_key(request.get().key());
    case proto::Request::kList:
      SEQLINK_RETURN_IF_ERROR(validate_size("prefix", request.list().prefix().size(), kMaxKeyBytes));
      return validate_size("start_after", request.list().start_after().size(), kMaxKeyBytes);
    case proto::Request::kWrite:
      return validate_write(request);
    case proto::Request::kTransaction:
      return validate_transaction(request.transaction());
    case proto::Request::OPERATION_NOT_SET:
      return make_error(ErrorCode::invalid_argument, "request has no operation that this version supports");
    default:
      return {};
  }
}

Result<void> decode_request(const Message& message, proto::Request& request) {
  if (!is_cheap_to_parse(message.payload.get_text())) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the request of {} bytes has too many fields, or one that is too large",
                                  message.payload.size()));
  }
  SEQLINK_RETURN_IF_ERROR(decode_message(message, MessageType::request, request));
  SEQLINK_RETURN_IF_ERROR(validate_request(request));
  const auto is_known_field = [](std::uint32_t field_number, std::string_view bytes) {
    return field_number != proto::Request::kTransactionFieldNumber || has_only_known_fields(bytes);
  };
  if (request.has_transaction() && !check_fields(message.payload.get_text(), kMaxFieldCount, is_known_field))
    return make_error(ErrorCode::invalid_argument,
                      "the transaction has a field that this release does not know");
  return validate_size("encoded request", message.payload.size(), get_max_encoded_bytes(request));
}

bool has_side_effect(const proto::Request& request) {
  switch (request.operation_case()) {
    case proto::Request::kFindLeader:
    case proto::Request::kGet:
    case proto::Request::kList:
    case proto::Request::kWatch:
    case proto::Request::kGetStatus:
    case proto::Request::kGetAccess:
    case proto::Request::kBackup:
    case proto::Request::kRenewLease:
    case proto::Request::kListLeases:
    case proto::Request::kListQuotas:
    case proto::Request::kListEvents:
    case proto::Request::kStreamControl:
      return false;
    case proto::Request::kAdmin:
      return !map::is_read_request(request.admin());
    default:
      return true;
  }
}

bool is_grantable_map_change(const proto::Request& request) {
  return map::is_grantable_change(request.admin());
}

Result<void> authorize_request(const proto::Request& request, std::string_view peer_name) {
  const bool needs_admin = request.has_get_access() || request.has_backup() || request.has_list_events() ||
                           (has_side_effect(request) && !is_key_write(request) && !request.has_membership() &&
                            !is_grantable_map_change(request));
  if (!needs_admin || get_peer_role(peer_name) == PeerRole::admin) return {};
  return make_error(
      ErrorCode::permission_denied,
      fmt::format("{} needs an admin.* certificate, not {}",
                  request.has_admin() ? "changing a daemon's state" : "administering the cluster",
                  get_certificate_name(peer_name)));
}

Result<void> check_response_size(const proto::Request& request, std::size_t size_bytes,
                                 std::string_view subject) {
  if (!request.has_max_response_bytes() || size_bytes <= request.max_response_bytes()) return {};
  return make_error(
      ErrorCode::message_too_large,
      fmt::format("{} needs a response of {} bytes, which exceeds this client's message limit of {} "
                  "bytes; give the client more memory, or raise its [messenger] limits",
                  subject, size_bytes, request.max_response_bytes()));
}

std::string describe_disabled_transactions(const std::vector<std::string>& monitor_names) {
  return fmt::format(
      "map values and history, the removal of daemons, events, quotas, leases and transactions are disabled "
      "until every monitor has run release 0.5.0 or later; upgrade, start or remove {}",
      fmt::join(monitor_names, ", "));
}

Result<void> validate_lease_ttl(Duration ttl) {
  if (ttl >= kMinLeaseTtl && ttl <= kMaxLeaseTtl) return {};
  return make_error(ErrorCode::invalid_argument, fmt::format("ttl {} s must be from {} to {} s",
                                                             std::chrono::duration<double>(ttl).count(),
                                                             kMinLeaseTtl.count(), kMaxLeaseTtl.count()));
}

proto::Transaction make_lease_revocation(LeaseId id) {
  proto::Transaction transaction;
  proto::Transaction::Operation& operation = *transaction.add_operations();
  operation.set_kind(proto::Transaction::Operation::REVOKE_LEASE);
  operation.set_lease_id(id.value);
  return transaction;
}

tl::unexpected<Error> make_unknown_lease_error(LeaseId id) {
  return make_error(
      ErrorCode::not_found,
      fmt::format("lease {} has ended, or was not granted to this certificate name", to_string(id)));
}

proto::Response make_response(const proto::Request& request) {
  proto::Response response;
  response.set_request_number(request.request_number());
  response.set_has_known_operation(request.has_find_leader());  // See ClientService::send_response.
  response.set_attempt(request.attempt());
  return response;
}

proto::Response make_error_response(const proto::Request& request, const Error& error) {
  proto::Response response = make_response(request);
  response.set_code(to_response_code(error.code));
  response.set_error_message(error.message);
  response.set_has_known_operation(response.code() == proto::INVALID_ARGUMENT &&
                                   request.operation_case() != proto::Request::OPERATION_NOT_SET);
  return response;
}

void set_quota_refusal(proto::Response& response, std::string_view subject, std::string_view certificate_name,
                       std::string_view limit_name, std::uint64_t limit) {
  response.set_code(proto::PERMISSION_DENIED);
  response.set_exceeds_quota(true);
  response.set_error_message(fmt::format(
      "{0} would exceed the quota of {1} ({2} = {3}), and had no effect; see `seqlink quota list`. "
      "An administrator can raise it with `seqlink quota set {1}`",
      subject, certificate_name, limit_name, limit));
}

void fit_channels_to_protocol(MessengerConfig& config) {
  constexpr std::size_t kDefaultPayloadDivisor = 16;
  const std::size_t limit_bytes = detail::get_fitted_limit(config, detail::read_memory_limit());
  if (!config.channel_max_message_bytes.empty() || config.max_message_bytes < kMaxConsensusMessageBytes ||
      limit_bytes < kMinQueueLimitBytes || limit_bytes / kDefaultPayloadDivisor >= kMaxConsensusMessageBytes)
    return;
  config.channel_max_message_bytes.assign(kMaxChannelMessageBytes.begin(), kMaxChannelMessageBytes.end());
}

}  // namespace seqlink::client
