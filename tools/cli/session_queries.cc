#include "cli/session_queries.h"

#include <fmt/core.h>

#include <condition_variable>
#include <mutex>

#include "common/result.h"
#include "config/config_loader.h"
#include "map/map_message.h"
#include "map/session_query.h"
#include "seqlink/messenger.h"

namespace seqlink::cli {
namespace {

using map::proto::SessionReport;

// Below the usual limit of 1,024 descriptors.
constexpr std::size_t kMaxConcurrentQueries = 256;

struct Query {
  const DaemonInfo* daemon;
  Session session;
  TimePoint deadline;
};

Address get_query_address(const DaemonInfo& daemon) { return daemon.client_address.value_or(daemon.address); }

Result<SessionReport> parse_report(const std::string& name, const Payload& payload) {
  SessionReport report;
  if (report.ParseFromArray(payload.data(), static_cast<int>(payload.size())) &&
      report.version() == map::kFormatVersion)
    return report;
  return make_error(
      ErrorCode::protocol_error,
      fmt::format("the reply of {} is not a session report of version {}", name, map::kFormatVersion));
}

tl::unexpected<Error> make_timeout_error(const Query& query) {
  const DaemonInfo& daemon = *query.daemon;
  const SessionStatus status = query.session.get_status();
  std::string message =
      fmt::format("{} at {} did not answer ({})", daemon.name, to_string(get_query_address(daemon)),
                  status.connection.state == ConnectionState::disconnected
                      ? "no connection: " + status.last_connection_error
                      : "it is connected");
  if (daemon.state != DaemonState::up)
    message +=
        fmt::format(". The map shows it {}, cause {}", to_string(daemon.state), to_string(daemon.cause));
  return make_error(ErrorCode::unavailable, std::move(message));
}

}  // namespace

Result<void> query_daemons(const ClientContext& context, const std::vector<DaemonInfo>& daemons,
                           const SessionReportHandler& handle_report, std::string_view payload) {
  std::mutex mutex;
  std::condition_variable reply_added;
  std::map<std::string, Payload> replies;
  MessengerConfig config = context.config.messenger;
  config.peer_addresses.clear();
  for (const DaemonInfo& daemon : daemons) config.peer_addresses[daemon.name] = get_query_address(daemon);
  const auto messenger = Messenger::create(config, {.on_message = [&](Delivery& delivery) {
                                             if (!map::is_session_query_message(delivery.message)) return;
                                             const std::lock_guard lock(mutex);
                                             replies[delivery.session.get_peer_name()] =
                                                 delivery.message.payload;
                                             reply_added.notify_one();
                                           }});
  SEQLINK_RETURN_IF_ERROR(messenger);

  std::vector<Query> queries;  // By deadline.
  for (auto next = daemons.begin(); next != daemons.end() || !queries.empty();) {
    for (; next != daemons.end() && queries.size() < kMaxConcurrentQueries; ++next) {
      const auto session = (*messenger)->open_session(next->name);
      SEQLINK_RETURN_IF_ERROR(session);
      std::ignore = session->send(
          map::make_session_query_message(Payload::copy_from(payload)));  // A failure ends as a timeout.
      queries.push_back({&*next, *session, Clock::now() + context.timeout});
    }
    std::unique_lock lock(mutex);
    reply_added.wait_until(lock, queries.front().deadline, [&] { return !replies.empty(); });
    const auto received = std::exchange(replies, {});
    lock.unlock();
    std::erase_if(queries, [&, now = Clock::now()](const Query& query) {
      const auto reply = received.find(query.daemon->name);
      if (reply == received.end() && now < query.deadline) return false;
      handle_report(*query.daemon, reply == received.end() ? make_timeout_error(query)
                                                           : parse_report(reply->first, reply->second));
      query.session.close();
      return true;
    });
  }
  return {};
}

Result<void> check_may_query(const ClientContext& context) {
  const std::string& own_name = context.config.messenger.name;
  if (config::get_role(own_name) != "admin") {
    return make_error(ErrorCode::permission_denied,
                      fmt::format("querying a daemon needs an admin.* certificate, not {}", own_name));
  }
  return {};
}

Result<SessionReport> query_daemon(const ClientContext& context, const std::string& name,
                                   const std::string& address_text, std::string_view payload) {
  if (config::get_role(name) != "daemon") {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("{} is not a daemon. `seqlink status` shows the monitors", name));
  }
  DaemonInfo daemon{.name = name};
  if (address_text.empty()) {
    const auto list = context.client.list_daemons({name});
    SEQLINK_RETURN_IF_ERROR(list);
    daemon = list->daemons.at(0);
  } else {
    const auto address = parse_address(address_text);
    SEQLINK_RETURN_IF_ERROR(address);
    daemon.address = *address;
  }
  Result<SessionReport> report;
  SEQLINK_RETURN_IF_ERROR(query_daemons(
      context, {daemon}, [&](const DaemonInfo&, Result<SessionReport> answer) { report = std::move(answer); },
      payload));
  return report;
}

}  // namespace seqlink::cli
