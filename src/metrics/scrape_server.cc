#include "metrics/scrape_server.h"

#include <sys/socket.h>

#include <array>

#include "common/result.h"
#include "common/thread.h"
#include "transport/socket.h"

namespace seqlink::metrics {
namespace {

std::string format_header(std::string_view status, std::size_t body_size = 0) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\nContent-Length: {}\r\n"
      "Allow: GET, HEAD\r\nConnection: close\r\n\r\n",
      status, body_size);
}

}  // namespace

Result<std::unique_ptr<ScrapeServer>> ScrapeServer::create(FileDescriptor listener,
                                                           std::function<std::string()> format_metrics) {
  auto poller = transport::Poller::create();
  SEQLINK_RETURN_IF_ERROR(poller);
  std::unique_ptr<ScrapeServer> server(
      new ScrapeServer(std::move(listener), std::move(*poller), std::move(format_metrics)));
  // Edge-triggered, so that a process without free descriptors does not spin on its backlog.
  SEQLINK_RETURN_IF_ERROR(
      server->poller_.add_descriptor(server->listener_.get(), EPOLLIN | EPOLLET, server.get()));
  auto thread = create_library_thread("seqlink-metrics", [&server = *server] { server.run_loop(); });
  SEQLINK_RETURN_IF_ERROR(thread);
  server->thread_ = std::move(*thread);
  return server;
}

ScrapeServer::ScrapeServer(FileDescriptor listener, transport::Poller poller,
                           std::function<std::string()> format_metrics)
    : listener_(std::move(listener)),
      format_metrics_(std::move(format_metrics)),
      poller_(std::move(poller)) {}

ScrapeServer::~ScrapeServer() {
  is_stopping_ = true;
  poller_.wake_waiter();
  if (thread_.joinable()) thread_.join();
}

void ScrapeServer::run_loop() {
  constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds(10);
  while (!is_stopping_) {
    const bool is_backlog_empty = accept_connections();
    serve_connections();
    TimePoint deadline = connections_.empty() ? TimePoint::max() : connections_.front().deadline;
    if (!is_backlog_empty) deadline = std::min(deadline, Clock::now() + kAcceptRetryInterval);
    std::ignore = poller_.wait_for_events_until(deadline);
  }
}

// There are few connections, so any event makes the server try each of them.
void ScrapeServer::serve_connections() {
  const bool is_full = connections_.size() == kMaxConnectionCount;
  connections_.remove_if([&](Connection& connection) {
    const TimePoint now = Clock::now();
    if (serve_connection(connection) && now < connection.deadline &&
        (!is_full || now - connection.idle_since < kEvictionAge))
      return false;
    poller_.remove_descriptor(connection.socket.get());
    return true;
  });
}

bool ScrapeServer::accept_connections() {
  while (connections_.size() < kMaxConnectionCount) {
    FileDescriptor socket = FileDescriptor::create_close_on_fork(
        [&] { return ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC); });
    if (!socket) return errno == EAGAIN;
    if (!poller_.add_descriptor(socket.get(), EPOLLIN, this)) return false;
    const TimePoint idle_since = Clock::now() - transport::get_receive_idle_time(socket.get());
    connections_.push_back({std::move(socket), Clock::now() + kConnectionTimeout, idle_since});
  }
  return false;
}

bool ScrapeServer::serve_connection(Connection& connection) const {
  const int socket = connection.socket.get();
  std::string& buffer = connection.buffer;
  if (!connection.is_responding) {
    std::array<char, kMaxRequestBytes> bytes;
    const ssize_t size = ::recv(socket, bytes.data(), bytes.size(), 0);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    buffer.append(bytes.data(), static_cast<std::size_t>(size));
    const bool is_complete =
        buffer.find("\n\r\n") != std::string::npos || buffer.find("\n\n") != std::string::npos;
    if (!is_complete && buffer.size() <= kMaxRequestBytes) return true;
    buffer = make_response(buffer);
    connection.is_responding = true;
    poller_.modify_descriptor(socket, EPOLLOUT, &connection);
  }
  const ssize_t size = ::send(socket, buffer.data(), buffer.size(), MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN;
  connection.idle_since = Clock::now();
  return !buffer.erase(0, static_cast<std::size_t>(size)).empty();
}

std::string ScrapeServer::make_response(std::string_view request) const {
  if (request.size() > kMaxRequestBytes) return format_header("431 Request Header Fields Too Large");
  const bool is_head = request.starts_with("HEAD ");
  if (!is_head && !request.starts_with("GET ")) return format_header("405 Method Not Allowed");
  const std::string_view target = request.substr(request.find(' ') + 1);
  const std::string_view path = target.substr(0, target.find_first_of(" ?\r\n"));
  if (path != "/metrics" && path != "/metrics/") return format_header("404 Not Found");
  const std::string body = format_metrics_();
  return format_header("200 OK", body.size()) + (is_head ? "" : body);
}

}  // namespace seqlink::metrics
