// Answers HTTP GET and HEAD requests for /metrics, one for each connection, on one thread.
//
// The packaged HTTP servers do not fit inside a host process: they ignore SIGPIPE for the whole process, and
// their sockets stay open in a forked child. See journal/metrics-server.md.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <string>
#include <thread>

#include "transport/poller.h"

namespace seqlink::metrics {

class ScrapeServer {
 public:
  static constexpr std::size_t kMaxRequestBytes = std::size_t{16} << 10;
  // Further connections wait in the listener's backlog, until one ends or has been idle for kEvictionAge.
  static constexpr std::size_t kMaxConnectionCount = 16;
  static constexpr Duration kEvictionAge = std::chrono::seconds(2);
  static constexpr Duration kConnectionTimeout = std::chrono::seconds(10);

  // `format_metrics` returns Prometheus text, and runs on the server's thread.
  [[nodiscard]] static Result<std::unique_ptr<ScrapeServer>> create(
      FileDescriptor listener, std::function<std::string()> format_metrics);
  ~ScrapeServer();

 private:
  struct Connection {
    FileDescriptor socket;
    TimePoint deadline;
    TimePoint idle_since;  // The request's time in the backlog counts. So does a request that arrives slowly.
    bool is_responding = false;
    std::string buffer;  // The request so far, then the unsent part of the response.
  };

  ScrapeServer(FileDescriptor listener, transport::Poller poller,
               std::function<std::string()> format_metrics);

  void run_loop();
  void serve_connections();
  // Returns false if connections may remain in the backlog.
  [[nodiscard]] bool accept_connections();
  // Returns false if the connection must be closed.
  [[nodiscard]] bool serve_connection(Connection& connection) const;
  [[nodiscard]] std::string make_response(std::string_view request) const;

  const FileDescriptor listener_;
  const std::function<std::string()> format_metrics_;
  transport::Poller poller_;
  std::list<Connection> connections_;  // Oldest first.
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace seqlink::metrics
