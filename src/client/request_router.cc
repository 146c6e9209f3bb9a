#include "client/request_router.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "common/log.h"
#include "common/result.h"
#include "config/config_loader.h"

namespace seqlink::client {
namespace {

using std::chrono::milliseconds;

constexpr std::uint64_t kProbeNumber = 0;
constexpr auto kTickInterval = milliseconds(10);
// Probes tell a slow leader, which answers them, from a paused one.
constexpr auto kProbeInterval = milliseconds(100);
constexpr MonitorSelector::Timeouts kSelectorTimeouts{.silence = milliseconds(300),
                                                      .retry_delay = milliseconds(10)};

thread_local bool is_running_completion = false;

std::string generate_client_id() {
  std::random_device device;
  std::string id(kClientIdBytes, '\0');
  std::ranges::generate(id, [&] { return static_cast<char>(device()); });
  return id;
}

std::vector<std::string> list_monitor_names(const ProcessConfig& config) {
  std::vector<std::string> names;
  names.reserve(config.messenger.peer_addresses.size());
  for (const auto& [name, address] : config.messenger.peer_addresses) names.push_back(name);
  return names;
}

bool has_certificate_error(const RequestRouter::MonitorLink& link) {
  const SessionStatus status = link.session.get_status();
  return status.connection.connection_count == 0 &&
         status.last_connection_error.find("certificate") != std::string::npos;
}

std::string describe_link(const RequestRouter::MonitorLink& link) {
  const SessionStatus status = link.session.get_status();
  if (status.connection.state == ConnectionState::disconnected) {
    // A failed dial's description starts with the address.
    const std::string address = to_string(link.address);
    const std::string& error = status.last_connection_error;
    return "no connection to " + (error.starts_with(address) ? error
                                  : error.empty()            ? address
                                                             : address + ": " + error);
  }
  return link.is_probe_outstanding || link.wait_reason.empty() ? "no answer" : link.wait_reason;
}

std::string describe_links(const std::map<std::string, RequestRouter::MonitorLink>& monitors) {
  std::vector<std::string> descriptions;
  descriptions.reserve(monitors.size());
  for (const auto& [name, link] : monitors) descriptions.push_back(name + ": " + describe_link(link));
  return fmt::format("{}", fmt::join(descriptions, "; "));
}

}  // namespace

template <typename Action>
void RequestRouter::run_locked(Action action) {
  decltype(finished_requests_) finished;
  {
    const std::lock_guard lock(mutex_);
    action();
    if (!is_closed_) advance_requests();
    finished.swap(finished_requests_);
  }
  const bool was_running_completion = std::exchange(is_running_completion, true);
  for (auto& [completion, result] : finished) completion(std::move(result));
  is_running_completion = was_running_completion;
}

RequestRouter::RequestRouter(const ProcessConfig& config, MonitorClientOptions options)
    : options_(options),
      client_id_(generate_client_id()),
      selector_(list_monitor_names(config), static_cast<unsigned char>(client_id_[0]), kSelectorTimeouts) {}

Result<std::unique_ptr<RequestRouter>> RequestRouter::create(const ProcessConfig& config,
                                                             MonitorClientOptions options) {
  std::unique_ptr<RequestRouter> owner(new RequestRouter(config, options));
  RequestRouter* router = owner.get();
  MessengerConfig messenger_config = config.messenger;
  messenger_config.is_client = true;
  messenger_config.data_directory.clear();
  messenger_config.dispatch_threads = 1;
  Handlers handlers{
      .on_message =
          [=](Delivery& delivery) { router->run_locked([&] { router->handle_message(delivery); }); },
      .on_reset = [=](const Session& session,
                      ResetNotice&) { router->run_locked([&] { router->handle_reset(session); }); },
      .on_writable = [=](const Session&) { router->run_locked([] {}); },
      .on_connection_change =
          [=](const Session& session, const ConnectionChange& change) {
            router->run_locked([&] {
              router->selector_.handle_connection_change(
                  session.get_peer_name(), change.state != ConnectionState::disconnected, Clock::now());
            });
          }};
  const std::lock_guard lock(router->mutex_);
  auto messenger = Messenger::create(std::move(messenger_config), std::move(handlers));
  SEQLINK_RETURN_IF_ERROR(messenger);
  router->messenger_ = std::move(*messenger);
  for (const auto& [name, address] : config.messenger.peer_addresses) {
    const auto session = router->messenger_->open_session(name);
    router->is_closed_ = !session;
    SEQLINK_RETURN_IF_ERROR(session);
    router->monitors_[name] = {.address = address, .session = *session};
  }
  config::start_config_reload(*router->messenger_, config,
                              {.on_monitor_address_change = [=](const auto& addresses) {
                                router->run_locked([&] { router->set_monitor_addresses(addresses); });
                              }});
  return owner;
}

void RequestRouter::close_router() {
  run_locked([&] { is_closed_ = true; });
  if (messenger_) messenger_->shutdown();
  run_locked([&] {
    for (const RequestMap* requests : {&leader_requests_, &direct_requests_}) {
      while (!requests->empty()) {
        fail_request(requests->begin()->first, ErrorCode::shutting_down, "the client was destroyed");
      }
    }
  });
}

void RequestRouter::send_to_leader(proto::Request request, Completion completion) {
  run_locked([&] {
    add_request({.request = std::move(request),
                 .deadline = Clock::now() + options_.request_timeout,
                 .completion = std::move(completion)});
  });
}

void RequestRouter::send_to_monitor(const std::string& name, proto::Request request, Duration timeout,
                                    Completion completion) {
  run_locked([&] {
    add_request({.request = std::move(request),
                 .deadline = Clock::now() + timeout,
                 .completion = std::move(completion),
                 .monitor_name = name});
  });
}

std::map<std::string, Address> RequestRouter::get_monitor_addresses() const {
  const std::lock_guard lock(mutex_);
  std::map<std::string, Address> addresses;
  for (const auto& [name, link] : monitors_) addresses[name] = link.address;
  return addresses;
}

bool RequestRouter::is_in_completion() { return is_running_completion; }

void RequestRouter::add_request(PendingRequest pending) {
  const std::uint64_t number = next_request_number_++;
  pending.request.set_request_number(number);
  if (pending.request.has_write()) pending.request.set_client_id(client_id_);
  pending.size_bytes = pending.request.ByteSizeLong() + kMessageOverheadBytes;
  Result<void> admission = validate_request(pending.request);
  if (admission && pending.size_bytes > messenger_->get_max_message_bytes()) {
    admission = make_error(ErrorCode::invalid_argument,
                           fmt::format("request of {} bytes exceeds this client's message limit of {} bytes",
                                       pending.size_bytes, messenger_->get_max_message_bytes()));
  }
  if (admission && is_closed_) admission = make_error(ErrorCode::shutting_down, "the client was destroyed");
  if (admission && pending_bytes_ > 0 && pending_bytes_ + pending.size_bytes > options_.pending_limit_bytes) {
    admission = make_error(ErrorCode::would_block,
                           fmt::format("{} bytes are pending, and {} more exceed pending_limit_bytes {}",
                                       pending_bytes_, pending.size_bytes, options_.pending_limit_bytes));
  }
  if (!admission) {
    finished_requests_.emplace_back(std::move(pending.completion), tl::make_unexpected(admission.error()));
    return;
  }
  pending_bytes_ += pending.size_bytes;
  if (!pending.monitor_name.empty()) {
    direct_requests_.emplace(number, std::move(pending));
    return;
  }
  // After an idle period the target may have lost its leadership, or its quorum.
  if (leader_requests_.empty() && Clock::now() > next_probe_time_) {
    is_target_leader_ = false;
    selector_.select_target(selector_.get_target());  // Clears the deadlines of earlier requests.
  }
  leader_requests_.emplace_hint(leader_requests_.end(), number, std::move(pending));
  unsent_numbers_.insert(unsent_numbers_.end(), number);
}

void RequestRouter::handle_message(const Delivery& delivery) {
  const std::string& name = delivery.session.get_peer_name();
  if (get_message_type(delivery.message) == MessageType::monitor_addresses) {
    if (const auto addresses = apply_monitor_addresses(*messenger_, delivery.message)) {
      set_monitor_addresses(*addresses);
    }
    return;
  }
  proto::Response response;
  if (const auto decoded = decode_message(delivery.message, MessageType::response, response); !decoded) {
    SEQLINK_LOG(warning, "message from {} ignored: {}", name, decoded.error().message);
    monitors_.at(name).wait_reason = decoded.error().message;
  } else if (response.request_number() == kProbeNumber) {
    handle_probe_response(name, response);
  } else {
    handle_response(name, std::move(response));
  }
}

void RequestRouter::set_monitor_addresses(const std::map<std::string, Address>& addresses) {
  for (auto& [name, link] : monitors_) {
    if (const auto entry = addresses.find(name); entry != addresses.end()) link.address = entry->second;
  }
}

void RequestRouter::handle_probe_response(const std::string& name, const proto::Response& response) {
  MonitorLink& link = monitors_.at(name);
  link.is_probe_outstanding = false;
  if (response.code() != proto::OK) return handle_refusal(name, response);
  link.wait_reason = "it leads, and has not completed the request";
  const TimePoint now = Clock::now();
  next_probe_time_ = now + kProbeInterval;
  if (is_target_leader_ && name != selector_.get_target()) return selector_.handle_reply(name, false, now);
  selector_.select_target(name);
  selector_.handle_reply(name, !leader_requests_.empty(), now);
  if (std::exchange(is_target_leader_, true)) return;
  send_allowance_.reset();
  unsent_numbers_.clear();
  for (const auto& [number, pending] : leader_requests_) {
    if (pending.session != link.session) unsent_numbers_.insert(unsent_numbers_.end(), number);
  }
}

void RequestRouter::handle_refusal(const std::string& name, const proto::Response& response) {
  std::string& wait_reason = monitors_.at(name).wait_reason;
  wait_reason = response.error_message();
  if (wait_reason.empty()) {
    wait_reason =
        response.leader_name().empty() ? "it knows no leader" : "it follows " + response.leader_name();
  }
  if (name == selector_.get_target()) is_target_leader_ = false;
  selector_.handle_redirect(name, response.leader_name(), Clock::now());
}

void RequestRouter::handle_response(const std::string& name, proto::Response response) {
  const std::uint64_t number = response.request_number();
  const TimePoint now = Clock::now();
  const auto entry = leader_requests_.find(number);
  const bool is_leader_request = entry != leader_requests_.end();
  if (!direct_requests_.contains(number)) {
    selector_.handle_reply(name, leader_requests_.size() > (is_leader_request ? 1U : 0U), now);
    if (!is_leader_request) return;
    if (is_target_leader_ && name == selector_.get_target()) next_probe_time_ = now + kProbeInterval;
  }
  const auto fail_with = [&](ErrorCode code) {
    complete_request(number, make_error(code, response.error_message()));
  };
  const proto::Code code = response.code();
  if (code == proto::OK && send_allowance_) ++*send_allowance_;
  if (code == proto::OK) return complete_request(number, std::move(response));
  if (code == proto::INVALID_ARGUMENT) return fail_with(ErrorCode::invalid_argument);
  if (code == proto::PERMISSION_DENIED) return fail_with(ErrorCode::permission_denied);
  if (code == proto::NOT_FOUND) return fail_with(ErrorCode::not_found);
  if (!is_leader_request) return fail_with(ErrorCode::unavailable);

  PendingRequest& pending = entry->second;
  const bool had_no_effect = code == proto::NOT_LEADER || code == proto::OVERLOADED;
  if (had_no_effect && pending.unrefused_attempt_count > 0) --pending.unrefused_attempt_count;
  if (response.attempt() != pending.request.attempt()) return;
  pending.session = {};
  unsent_numbers_.insert(number);
  if (code != proto::OVERLOADED) return handle_refusal(name, response);
  monitors_.at(name).wait_reason = "it is overloaded";
  send_allowance_ = send_allowance_.value_or(0);
}

void RequestRouter::handle_reset(const Session& session) {
  if (is_closed_) return;
  const std::string& name = session.get_peer_name();
  MonitorLink& link = monitors_.at(name);
  link.session = messenger_->open_session(name).value_or(session);
  link.is_probe_outstanding = false;
  if (name == selector_.get_target()) is_target_leader_ = false;
  selector_.handle_connection_change(name, false, Clock::now());
}

void RequestRouter::handle_tick() {
  is_tick_scheduled_ = false;
  if (send_allowance_) ++*send_allowance_;
  expire_requests(Clock::now());
}

void RequestRouter::advance_requests() {
  if (leader_requests_.empty() && direct_requests_.empty()) return;
  const TimePoint now = Clock::now();
  if (!std::exchange(is_tick_scheduled_, true)) {
    messenger_->schedule_task(now + kTickInterval, [this] { run_locked([this] { handle_tick(); }); });
  }
  for (auto& [number, pending] : direct_requests_) {
    const Session& session = monitors_.at(pending.monitor_name).session;
    if (pending.session != session) (void)send_attempt(pending, session);
  }
  if (leader_requests_.empty()) return;

  if (selector_.poll_target_change(now)) {
    is_target_leader_ = false;
    next_probe_time_ = now;
  }
  if (now >= next_probe_time_) {
    next_probe_time_ = now + kProbeInterval;
    send_probe();
  }
  const Session& session = monitors_.at(selector_.get_target()).session;
  while (is_target_leader_ && send_allowance_ != 0 && !unsent_numbers_.empty()) {
    PendingRequest& pending = leader_requests_.at(*unsent_numbers_.begin());
    pending.request.set_first_pending_number(leader_requests_.begin()->first);
    selector_.handle_request_sent(now);
    if (!send_attempt(pending, session)) break;
    unsent_numbers_.erase(unsent_numbers_.begin());
    if (send_allowance_) --*send_allowance_;
  }
  if (unsent_numbers_.empty()) send_allowance_.reset();
}

void RequestRouter::send_probe() {
  selector_.handle_request_sent(Clock::now());
  MonitorLink& link = monitors_.at(selector_.get_target());
  if (link.is_probe_outstanding) return;
  proto::Request probe;
  probe.set_request_number(kProbeNumber);
  probe.mutable_find_leader();
  link.is_probe_outstanding = link.session.send(encode_message(MessageType::request, probe)).has_value();
}

bool RequestRouter::send_attempt(PendingRequest& pending, const Session& session) {
  pending.request.set_attempt(pending.request.attempt() + 1);
  pending.session = {};
  if (!session.send(encode_message(MessageType::request, pending.request))) return false;
  pending.session = session;
  ++pending.unrefused_attempt_count;
  return true;
}

void RequestRouter::complete_request(std::uint64_t number, Result<proto::Response> result) {
  auto node = (direct_requests_.contains(number) ? direct_requests_ : leader_requests_).extract(number);
  unsent_numbers_.erase(number);
  pending_bytes_ -= node.mapped().size_bytes;
  finished_requests_.emplace_back(std::move(node.mapped().completion), std::move(result));
}

void RequestRouter::fail_request(std::uint64_t number, ErrorCode code, const std::string& cause) {
  const auto entry = leader_requests_.find(number);
  if (entry != leader_requests_.end() && has_side_effect(entry->second.request) &&
      entry->second.unrefused_attempt_count > 0) {
    return complete_request(number, make_error(ErrorCode::outcome_unknown,
                                               "the write may or may not have been applied: " + cause));
  }
  complete_request(number, make_error(code, cause));
}

void RequestRouter::expire_requests(TimePoint now) {
  for (auto entry = direct_requests_.begin(); entry != direct_requests_.end();) {
    const auto& [number, pending] = *entry++;
    const MonitorLink& link = monitors_.at(pending.monitor_name);
    if (has_certificate_error(link)) {
      fail_request(number, ErrorCode::permission_denied, describe_link(link));
    } else if (now >= pending.deadline) {
      fail_request(number, ErrorCode::unavailable, describe_link(link));
    }
  }
  if (leader_requests_.empty()) return;
  const auto is_refusing = [](const auto& monitor) { return has_certificate_error(monitor.second); };
  const bool is_refused =
      !is_target_leader_ && std::ranges::count_if(monitors_, is_refusing) * 2 > std::ssize(monitors_);
  std::string cause;
  while (!leader_requests_.empty() && (is_refused || now >= leader_requests_.begin()->second.deadline)) {
    if (cause.empty()) {
      cause = is_refused ? std::string(kCertificateRefusal)
                         : fmt::format("no quorum answered within {} s",
                                       std::chrono::duration<double>(options_.request_timeout).count());
      cause += " (" + describe_links(monitors_) + ")";
    }
    fail_request(leader_requests_.begin()->first,
                 is_refused ? ErrorCode::permission_denied : ErrorCode::unavailable, cause);
  }
}

}  // namespace seqlink::client
