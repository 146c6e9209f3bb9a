#include "map/map_message.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "common/result.h"
#include "map/blocklist.h"
#include "map/cluster_record.h"
#include "map/map_values.h"

namespace seqlink::map {
namespace {

constexpr std::string_view kHeaderText = "seqlink.map";
constexpr std::size_t kMaxHostBytes = 255;
constexpr std::size_t kMaxVersionBytes = 32;
constexpr int kMaxLabelCount = 8;
constexpr std::size_t kMaxLabelKeyBytes = 32;
constexpr std::size_t kMaxLabelValueBytes = 64;

static_assert(static_cast<int>(DaemonState::retired) == proto::DaemonState_MAX);
static_assert(static_cast<int>(StateCause::history_lost) == proto::StateCause_MAX);
static_assert(static_cast<int>(StallCause::network) == proto::StallCause_MAX);
static_assert(static_cast<int>(UnresponsiveCause::connecting) == proto::UnresponsiveCause_MAX);

Result<void> validate_text(std::string_view parameter, std::string_view text, std::size_t max_bytes) {
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (!text.empty() && text.size() <= max_bytes && std::ranges::all_of(text, is_printable)) return {};
  return make_error(
      ErrorCode::invalid_argument,
      fmt::format("{} \"{:.80}\" must have 1 to {} printable ASCII characters", parameter, text, max_bytes));
}

bool parse_message(std::string_view encoded, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()));
}

Result<void> validate_record(const proto::DaemonRecord& record) {
  // A map of release 0.1.0 can hold a name that validate_daemon_name refuses.
  SEQLINK_RETURN_IF_ERROR(validate_name(record.name()));
  SEQLINK_RETURN_IF_ERROR(validate_host(record.host()));
  SEQLINK_RETURN_IF_ERROR(validate_daemon_address(record.ip(), record.port()));
  SEQLINK_RETURN_IF_ERROR(validate_metadata(record.metadata()));
  for (const std::string& name : record.stalled_peers()) SEQLINK_RETURN_IF_ERROR(validate_name(name));
  if (proto::DaemonState_IsValid(record.state()) && proto::StateCause_IsValid(record.cause()) &&
      proto::StallCause_IsValid(record.stall_cause()) &&
      proto::UnresponsiveCause_IsValid(record.unresponsive_cause())) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("state {} or cause {} of {} is unknown", static_cast<int>(record.state()),
                                static_cast<int>(record.cause()), record.name()));
}

}  // namespace

bool is_map_message(const Message& message) {
  return std::ranges::equal(message.header.get_bytes(), std::as_bytes(std::span(kHeaderText)));
}

Message make_map_message(Payload encoded) {
  return {.payload = std::move(encoded), .header = MessageHeader(std::as_bytes(std::span(kHeaderText)))};
}

Message encode_map_message(proto::MapMessage body) {
  body.set_version(kFormatVersion);
  return make_map_message(Payload::adopt_string(body.SerializeAsString()));
}

Result<proto::MapMessage> decode_map_message(std::string_view encoded) {
  proto::MapMessage body;
  if (!parse_message(encoded, body)) {
    return make_error(ErrorCode::protocol_error,
                      fmt::format("map message of {} bytes is malformed", encoded.size()));
  }
  if (body.version() != kFormatVersion) {
    return make_error(ErrorCode::protocol_error,
                      fmt::format("map message has version {}, expected {}", body.version(), kFormatVersion));
  }
  return body;
}

Result<void> validate_daemon_name(std::string_view name) {
  SEQLINK_RETURN_IF_ERROR(validate_name(name));
  if (!name.starts_with(kMonitorPrefix) && !name.starts_with(kAdminPrefix) &&
      !name.starts_with(kClientPrefix))
    return {};
  return make_error(ErrorCode::invalid_argument,
                    fmt::format(R"(daemon name "{}" must not start with "{}", "{}" or "{}")", name,
                                kMonitorPrefix, kAdminPrefix, kClientPrefix));
}

Result<void> validate_host(std::string_view host) { return validate_text("host", host, kMaxHostBytes); }

Result<void> validate_daemon_address(const std::string& ip, std::uint32_t port) {
  in6_addr binary{};
  const bool is_literal =
      ip.find('\0') == std::string::npos &&
      (::inet_pton(AF_INET, ip.c_str(), &binary) == 1 || ::inet_pton(AF_INET6, ip.c_str(), &binary) == 1);
  if (is_literal && port != 0 && port <= std::numeric_limits<std::uint16_t>::max()) return {};
  return make_error(
      ErrorCode::invalid_argument,
      fmt::format("daemon address needs an IP literal and a port from 1 to 65535, got \"{:.80}\" and {}", ip,
                  port));
}

Result<void> validate_metadata(const proto::DaemonMetadata& metadata) {
  if (!metadata.version().empty())
    SEQLINK_RETURN_IF_ERROR(validate_text("version", metadata.version(), kMaxVersionBytes));
  if (metadata.labels_size() > kMaxLabelCount) {
    return make_error(ErrorCode::invalid_argument, fmt::format("labels has {} entries, expected at most {}",
                                                               metadata.labels_size(), kMaxLabelCount));
  }
  for (const proto::DaemonMetadata::Label& label : metadata.labels()) {
    if (label.key().size() > kMaxLabelKeyBytes || !validate_name(label.key())) {
      return make_error(
          ErrorCode::invalid_argument,
          fmt::format(
              "labels key \"{:.80}\" must have 1 to {} characters from A-Z, a-z, 0-9, '.', '_' and '-'",
              label.key(), kMaxLabelKeyBytes));
    }
    SEQLINK_RETURN_IF_ERROR(validate_text("labels value", label.value(), kMaxLabelValueBytes));
  }
  if (metadata.client_ip().empty()) return {};
  return validate_daemon_address(metadata.client_ip(), metadata.client_port());
}

proto::DaemonMetadata encode_metadata(const DaemonInfo& daemon) {
  proto::DaemonMetadata metadata;
  metadata.set_version(daemon.version);
  for (const auto& [key, value] : daemon.labels) {
    proto::DaemonMetadata::Label& label = *metadata.add_labels();
    label.set_key(key);
    label.set_value(value);
  }
  if (daemon.client_address) {
    metadata.set_client_ip(daemon.client_address->ip);
    metadata.set_client_port(daemon.client_address->port);
  }
  return metadata;
}

void apply_metadata(const proto::DaemonMetadata& metadata, DaemonInfo& daemon) {
  daemon.version = metadata.version();
  for (const proto::DaemonMetadata::Label& label : metadata.labels())
    daemon.labels[label.key()] = label.value();
  if (!metadata.client_ip().empty())
    daemon.client_address = {metadata.client_ip(), static_cast<std::uint16_t>(metadata.client_port())};
}

std::string encode_record(const MapEntry& entry) {
  proto::DaemonRecord record;
  record.set_name(entry.name);
  record.set_host(entry.host);
  record.set_ip(entry.address.ip);
  record.set_port(entry.address.port);
  record.set_incarnation(entry.incarnation.value);
  record.set_boot_nonce(entry.boot_nonce);
  record.set_boot_start_time_us(entry.boot_start_time_us);
  record.mutable_superseded_boots()->Add(entry.superseded_boots.begin(), entry.superseded_boots.end());
  record.set_state(static_cast<proto::DaemonState>(entry.state));
  record.set_cause(static_cast<proto::StateCause>(entry.cause));
  record.set_is_stalled(entry.is_stalled);
  record.set_state_epoch(entry.state_epoch.value);
  record.set_changed_epoch(entry.changed_epoch.value);
  record.set_stall_cause(static_cast<proto::StallCause>(entry.stall_cause));
  record.set_is_held(entry.is_held);
  record.set_is_removed(entry.is_removed);
  record.set_supports_flags(entry.supports_flags);
  record.set_is_slow(entry.is_slow);
  record.set_is_unresponsive(entry.is_unresponsive);
  record.set_unresponsive_cause(static_cast<proto::UnresponsiveCause>(entry.unresponsive_cause));
  record.mutable_stalled_peers()->Assign(entry.stalled_peers.begin(), entry.stalled_peers.end());
  *record.mutable_metadata() = encode_metadata(entry);
  return record.SerializeAsString();
}

Result<MapEntry> decode_record(std::string_view encoded) {
  proto::DaemonRecord record;
  if (!parse_message(encoded, record)) {
    return make_error(ErrorCode::corrupt_data,
                      fmt::format("daemon record of {} bytes is malformed", encoded.size()));
  }
  if (const auto validation = validate_record(record); !validation) {
    return make_error(ErrorCode::corrupt_data, "daemon record: " + validation.error().message);
  }
  MapEntry entry{{.name = record.name(),
                  .host = record.host(),
                  .address = {record.ip(), static_cast<std::uint16_t>(record.port())},
                  .incarnation = {record.incarnation()},
                  .state = static_cast<DaemonState>(record.state()),
                  .cause = static_cast<StateCause>(record.cause()),
                  .is_stalled = record.is_stalled(),
                  .state_epoch = {record.state_epoch()},
                  .stall_cause = static_cast<StallCause>(record.stall_cause()),
                  .is_held = record.is_held(),
                  .stalled_peers = {record.stalled_peers().begin(), record.stalled_peers().end()},
                  .is_unresponsive = record.is_unresponsive(),
                  .unresponsive_cause = static_cast<UnresponsiveCause>(record.unresponsive_cause()),
                  .is_slow = record.is_slow()},
                 record.boot_nonce(),
                 MapEpoch{record.changed_epoch()}};
  entry.superseded_boots.assign(record.superseded_boots().begin(), record.superseded_boots().end());
  entry.supports_flags = record.supports_flags();
  entry.is_removed = record.is_removed();
  entry.boot_start_time_us = record.boot_start_time_us();
  apply_metadata(record.metadata(), entry);
  return entry;
}

Result<DaemonList> decode_admin_reply(const proto::AdminReply& reply) {
  auto cluster = decode_cluster_record(reply.cluster_record());
  SEQLINK_RETURN_IF_ERROR(cluster);
  auto values = decode_value_records(reply.value_records());
  SEQLINK_RETURN_IF_ERROR(values);
  auto blocklist = decode_blocklist_records(reply.blocklist_records());
  SEQLINK_RETURN_IF_ERROR(blocklist);
  DaemonList list{
      .epoch = {reply.epoch()},
      .settings = std::move(cluster->settings),
      .unheard_daemons = {reply.unheard_daemons().begin(), reply.unheard_daemons().end()},
      .unverified_daemons = {reply.unverified_daemons().begin(), reply.unverified_daemons().end()},
      .values = std::move(*values),
      .blocklist = std::move(*blocklist),
      .locally_verified_daemons = {reply.locally_verified_daemons().begin(),
                                   reply.locally_verified_daemons().end()}};
  for (const proto::BadHostPair& pair : reply.bad_paths())
    list.bad_paths.push_back({pair.first_host(), pair.second_host(), pair.replacement_count()});
  for (const std::string& encoded : reply.records()) {
    auto entry = decode_record(encoded);
    SEQLINK_RETURN_IF_ERROR(entry);
    list.daemons.push_back(static_cast<const DaemonInfo&>(*entry));
  }
  return list;
}

}  // namespace seqlink::map
