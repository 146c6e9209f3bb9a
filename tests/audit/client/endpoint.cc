#include "endpoint.h"

#include "traffic.h"

namespace audit {
namespace {

void apply_messenger_options(const Json& options, seqlink::MessengerConfig& config) {
  config.limit_wakeups = options.at("limit_wakeups");
  config.separate_handler_thread = options.at("separate_handler_thread");
  options.at("channel_max_message_bytes").get_to(config.channel_max_message_bytes);
}

}  // namespace

Endpoint::Endpoint(const Json& options, seqlink::Handlers handlers)
    : config_path_(options.at("config_path").get<std::string>()) {
  handlers.on_superseded = [this](seqlink::Incarnation incarnation) {
    write_event("superseded", {{"incarnation", incarnation.value}});
    superseding_incarnation_ = incarnation.value;
  };
  handlers.on_incarnation_change = [](seqlink::Incarnation incarnation) {
    write_event("incarnation", {{"incarnation", incarnation.value}});
  };
  if (options.at("is_cluster_member")) {
    seqlink::ClusterHandlers cluster_handlers{
        .on_map_change = [](const auto& list) { write_event("map_change", encode_daemon_list(list)); },
        .on_joined = [](auto incarnation) { write_event("joined", {{"incarnation", incarnation.value}}); },
        .on_marked_down = [](auto cause) { write_event("marked_down", {{"cause", to_string(cause)}}); },
        .on_retired =
            [this](const seqlink::RetirementNotice& notice) {
              write_event("retired",
                          {{"incarnation", notice.incarnation.value}, {"cause", to_string(notice.cause)}});
              is_retired_ = !notice.is_booting_again;
            }};
    seqlink::ClusterConfig config = get_value_or_exit(seqlink::load_cluster_config(config_path_));
    apply_messenger_options(options, config.messenger);
    member_ = get_value_or_exit(
        seqlink::ClusterMember::create(std::move(config), std::move(handlers), std::move(cluster_handlers)));
  } else {
    seqlink::MessengerConfig config = get_value_or_exit(seqlink::load_process_config(config_path_)).messenger;
    apply_messenger_options(options, config);
    config.peer_addresses.clear();
    for (const auto& [name, address] : options.at("peer_addresses").items()) {
      config.peer_addresses[name] = get_value_or_exit(seqlink::parse_address(address.get<std::string>()));
    }
    if (options.at("joins_manually")) config.join_policy = seqlink::JoinPolicy::manual;
    messenger_ = get_value_or_exit(seqlink::Messenger::create(std::move(config), std::move(handlers)));
  }
  write_event("started", {{"incarnation", get_messenger().get_incarnation().value},
                          {"max_message_bytes", get_messenger().get_max_message_bytes(kLargeChannel)}});
}

void Endpoint::shut_down() {
  write_event("stopping");
  member_ ? member_->shutdown() : messenger_->shutdown();
  write_event("stopped");
}

seqlink::Messenger& Endpoint::get_messenger() const {
  return member_ ? member_->get_messenger() : *messenger_;
}

void Endpoint::recover_incarnation() {
  if (!is_recovery_enabled_) return;
  // JoinPolicy::manual, also after advance_incarnation.
  if (!member_ && messenger_->get_metrics().connected_session_count > 0) messenger_->mark_joined();
  if (member_) {
    if (is_retired_.exchange(false)) member_->boot_again();
  } else if (const std::uint64_t floor = superseding_incarnation_.exchange(0); floor != 0) {
    write_event("advancing");
    get_value_or_exit(messenger_->advance_incarnation({floor}));
  }
}

void Endpoint::reload_credentials() const {
  const auto credentials =
      get_value_or_exit(seqlink::load_process_config(config_path_)).messenger.credentials;
  const auto result =
      member_ ? member_->replace_credentials(credentials) : messenger_->replace_credentials(credentials);
  if (!result) exit_with_error(result.error().message);
}

}  // namespace audit
