#include "cluster/address_prober.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <set>

#include "transport/authenticator.h"
#include "transport/name_query.h"
#include "transport/socket.h"
#include "transport/tcp_sampler.h"

namespace seqlink::cluster {
namespace {

// One poll serves a connect within a site, and a second one a connect between continents.
constexpr Duration kMinPollDelay = std::chrono::milliseconds(20);
constexpr int kPollDelayFactor = 15;
constexpr Duration kMaxPolledAge = std::chrono::milliseconds(100);
// Applies while several peers' kernels have received a query that their processes have not answered. They are
// then probably waiting for a CPU, and each failure would send them more probes.
constexpr Duration kOverloadAnswerTimeout = std::chrono::seconds(8);
// The kernel's smoothed round-trip time follows a sudden increase only gradually.
constexpr int kRoundTripsPerTimeout = 4;
constexpr Duration kMaxProbeTimeout = std::chrono::seconds(8);
// Each probe of that address renews it.
constexpr Duration kMeasuredPathLifetime = std::chrono::seconds(30);
constexpr std::size_t kMaxOverdueConnectCount = 16;

ProbeResult classify_socket_error(int error_number) {
  if (error_number == ECONNREFUSED) return ProbeResult::refused;
  return error_number == ECONNRESET || error_number == EPIPE ? ProbeResult::closed : ProbeResult::failed;
}

ProbeResult classify_connect_error(const Error& error) {
  return error.code == ErrorCode::connection_refused ? ProbeResult::refused : ProbeResult::failed;
}

}  // namespace

// Returns nothing while no byte has arrived. An answer fits in one packet.
std::optional<ProbeResult> AddressProber::receive_answer(const RunningProbe& running,
                                                         const Messenger& messenger) const {
  std::array<char, 2048> buffer{};
  const ssize_t size = ::recv(running.socket.get(), buffer.data(), buffer.size(), 0);
  if (size < 0) return errno == EAGAIN ? std::nullopt : std::optional(classify_socket_error(errno));
  if (size == 0) return ProbeResult::closed;
  const std::string_view answer(buffer.data(), static_cast<std::size_t>(size));
  const std::string name_line = transport::make_name_answer(running.probe.peer_name);
  if (answer.starts_with(name_line)) {
    const bool is_trusted =
        !running.probe.should_query_keys ||
        transport::are_keys_trusted(answer.substr(name_line.size()), messenger.list_certificates(),
                                    revoked_keys_, transport::get_wall_time());
    return is_trusted ? ProbeResult::reached : ProbeResult::untrusted;
  }
  // Any other answer can also come from a proxy on this host's route, so it proves nothing about the peer.
  return answer.starts_with(transport::kNameAnswerPrefix) && answer.ends_with('\n') ? ProbeResult::other_name
                                                                                    : ProbeResult::failed;
}

// Failed probes of an observed peer can mark it down, and those of an inquiry flag it. A slow path must not.
void AddressProber::extend_timeout(RunningProbe& running) {
  // Any answer verifies an address, however long a shortage of CPU has delayed it.
  if (running.probe.purpose == ProbePurpose::same_host && running.has_sent_query)
    running.timeout = kOverloadAnswerTimeout;
  if (running.probe.purpose != ProbePurpose::observed_peer && running.probe.purpose != ProbePurpose::inquiry)
    return;
  const std::optional<SessionStatus> session = find_session_(running.probe.peer_name);
  Duration round_trip_time = session ? session->round_trip_time : Duration::zero();
  if (const auto path = measured_paths_.find(running.probe.address.ip); path != measured_paths_.end())
    round_trip_time = std::max(round_trip_time, path->second.round_trip_time);
  const Duration path_timeout =
      round_trip_time > Duration::zero() ? kRoundTripsPerTimeout * round_trip_time : kProbeTimeout;
  running.timeout = std::max(running.timeout, std::min(path_timeout, kMaxProbeTimeout));
}

// The session's estimate can be of another network, or outdated. Call it when the connect has ended.
void AddressProber::record_round_trip_time(const RunningProbe& running, TimePoint now) {
  constexpr Duration kLongRoundTripTime = kProbeTimeout / kRoundTripsPerTimeout;
  if (running.probe.kind == AddressKind::source) return;
  const Duration round_trip_time = transport::sample_tcp(running.socket.get()).round_trip_time;
  if (round_trip_time == Duration::zero()) return;  // The connect has failed.
  MeasuredPath& path = measured_paths_[running.probe.address.ip];
  // A long time stays until it expires, because a queue on the path can return.
  if (round_trip_time > kLongRoundTripTime || path.round_trip_time <= kLongRoundTripTime)
    path = {round_trip_time, now};
}

// Only a connect that continues can tell a slow path from a wrong address. This may take the socket.
void AddressProber::keep_overdue_connect(RunningProbe& running) {
  const AddressProbe& probe = running.probe;
  if (probe.purpose != ProbePurpose::observed_peer || probe.kind == AddressKind::source ||
      running.has_sent_query || overdue_connects_.size() >= kMaxOverdueConnectCount)
    return;
  const auto has_same_address = [&](const RunningProbe& other) {
    return other.probe.address == probe.address;
  };
  if (std::ranges::none_of(overdue_connects_, has_same_address))
    overdue_connects_.push_back(std::move(running));
}

void AddressProber::poll_overdue_connects(AddressChecker& checker, TimePoint now) {
  std::erase_if(measured_paths_,
                [&](const auto& item) { return now - item.second.measured_at > kMeasuredPathLifetime; });
  std::erase_if(overdue_connects_, [&](const RunningProbe& running) {
    if (!transport::has_connect_ended(running.socket.get()))
      return now - running.start_time >= kMaxProbeTimeout;
    if (transport::is_connected(running.socket.get())) {
      transport::set_abortive_close(running.socket.get());
      record_round_trip_time(running, now);
      checker.handle_late_connect(running.probe, now);
    }
    return true;
  });
}

std::optional<ProbeResult> AddressProber::advance_probe(RunningProbe& running, const Messenger& messenger,
                                                        TimePoint now) {
  const int socket = running.socket.get();
  const AddressProbe& probe = running.probe;
  const Duration age = now - running.start_time;
  if (probe.purpose == ProbePurpose::crash || probe.purpose == ProbePurpose::inquiry)
    poll_time_ = std::min(poll_time_, now + kMinPollDelay);
  if (age >= running.timeout && !running.is_answer_overdue) extend_timeout(running);
  if (running.has_sent_query) {
    if (const auto result = receive_answer(running, messenger)) return result;
    running.is_answer_overdue = age >= running.timeout && transport::count_unacked_bytes(socket) == 0;
    if (running.is_answer_overdue && probe.purpose != ProbePurpose::observed_peer)
      return ProbeResult::no_answer;
    if (running.is_answer_overdue && age < kOverloadAnswerTimeout) return std::nullopt;
  } else if (running.repeater.poll_connect(now)) {
    transport::set_abortive_close(socket);  // Leaves no socket in TIME_WAIT.
    record_round_trip_time(running, now);
    const std::string query = probe.should_query_keys ? transport::make_key_query(probe.query_bytes)
                                                      : std::string(transport::kNameQuery);
    const ssize_t size = ::send(socket, query.data(), query.size(), MSG_NOSIGNAL);
    if (size != std::ssize(query)) return size < 0 ? classify_socket_error(errno) : ProbeResult::failed;
    running.has_sent_query = true;
    running.start_time = now;
    return std::nullopt;
  } else if (age < kMaxPolledAge) {
    poll_time_ = std::min(poll_time_, now + std::max(kMinPollDelay, age * kPollDelayFactor));
  }
  return age < running.timeout ? std::nullopt : std::optional(ProbeResult::failed);
}

void AddressProber::start_probes(AddressChecker& checker, TimePoint now) {
  const auto find_source_address = [&](const AddressProbe& probe) -> std::optional<Address> {
    const std::optional<SessionStatus> session = find_session_(probe.peer_name);
    if (!session || session->remote_ip.empty() || session->remote_ip == probe.address.ip) return std::nullopt;
    return Address{session->remote_ip, probe.address.port};
  };
  for (AddressProbe& probe : checker.take_probes()) {
    probe.network = networks_.find_network(probe.address.ip, now);
    const std::optional<Address> address =
        probe.kind == AddressKind::source ? find_source_address(probe) : probe.address;
    auto socket = address ? transport::start_connect(
                                probe.kind == AddressKind::client ? "0.0.0.0" : source_ip_, *address)
                          : make_error(ErrorCode::not_found, "the session has no other IP address");
    if (!socket) {
      checker.handle_probe_result(probe, classify_connect_error(socket.error()));
      continue;
    }
    // The first poll is the first chance for a repetition.
    transport::ConnectRepeater repeater(socket->get(), *address, kMinPollDelay / 2, now);
    const Duration timeout = probe.timeout;
    probes_.push_back({std::move(probe), std::move(*socket), now, timeout, std::move(repeater)});
  }
}

void AddressProber::run_probes(AddressChecker& checker, const Messenger& messenger, TimePoint now) {
  poll_overdue_connects(checker, now);
  start_probes(checker, now);
  poll_time_ = TimePoint::max();
  const auto finish_probe = [&](RunningProbe& running, ProbeResult result) {
    checker.handle_probe_result(running.probe, result);
    if (result == ProbeResult::failed && now - running.start_time >= running.timeout)
      keep_overdue_connect(running);
    running.socket.close();
  };
  std::set<std::string_view> overdue_peers;
  for (RunningProbe& running : probes_) {
    if (const std::optional<ProbeResult> result = advance_probe(running, messenger, now)) {
      finish_probe(running, *result);
    } else if (running.is_answer_overdue) {
      overdue_peers.insert(running.probe.peer_name);
    }
  }
  for (RunningProbe& running : probes_) {
    if (overdue_peers.size() == 1 && running.socket && running.is_answer_overdue)
      finish_probe(running, ProbeResult::failed);
  }
  std::erase_if(probes_, [](const RunningProbe& running) { return !running.socket; });
}

}  // namespace seqlink::cluster
