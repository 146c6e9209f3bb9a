// Usage: audit_daemon OPTIONS_JSON
// Sends to its peers and records what happens. Reads one JSON command a line from standard input, and shuts
// down at the end of the input.
#include <malloc.h>

#include <fstream>
#include <iostream>
#include <list>

#include "endpoint.h"
#include "load_generator.h"
#include "receiver.h"

namespace audit {
namespace {

using namespace std::chrono_literals;

// Excludes the record mapping, which is shared memory.
std::uint64_t read_anonymous_memory_bytes() {
  std::ifstream file("/proc/self/status");
  std::string word;
  while (file >> word && word != "RssAnon:") {
  }
  std::uint64_t kibibytes = 0;
  file >> kibibytes;
  return kibibytes * 1024;
}

// Returns 0 at the descriptor limit.
std::ptrdiff_t count_descriptors() {
  std::error_code error;
  return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd", error));
}

void write_sample(const seqlink::Messenger& messenger) {
  const auto heap = mallinfo2();
  const seqlink::MessengerMetrics metrics = messenger.get_metrics();
  write_event("sample",
              {{"memory_bytes", read_anonymous_memory_bytes()},
               {"heap_bytes", heap.uordblks + heap.hblkhd},
               {"descriptor_count", count_descriptors()},
               {"port", messenger.get_listen_address().port},
               {"send_queue_bytes", metrics.send_queue_bytes},
               {"peak_send_queue_bytes", metrics.peak_send_queue_bytes},
               {"inbox_bytes", metrics.inbox_bytes},
               {"peak_inbox_bytes", metrics.peak_inbox_bytes},
               {"session_count", metrics.session_count},
               {"connected_session_count", metrics.connected_session_count},
               {"handshakes", metrics.handshakes},
               {"messages_replayed", metrics.messages_replayed},
               {"accept_errors", metrics.accept_errors},
               {"protocol_errors", metrics.protocol_errors},
               {"max_handshake_ns", std::chrono::nanoseconds(metrics.max_handshake_duration).count()}});
}

class Daemon {
 public:
  explicit Daemon(const Json& options)
      : traffic_(options), receiver_(options, traffic_), endpoint_(options, receiver_.make_handlers()) {
    load_generator_.emplace(options.get<LoadOptions>(), traffic_, endpoint_.get_messenger());
    threads_.emplace_back([this](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); std::this_thread::sleep_for(200ms)) {
        endpoint_.recover_incarnation();
        write_sample(endpoint_.get_messenger());
      }
    });
  }

  // The load continues during the shutdown.
  ~Daemon() {
    threads_.clear();
    endpoint_.shut_down();
  }

  void run_command(const Json& command) {
    seqlink::Messenger& messenger = endpoint_.get_messenger();
    const std::string name = command.at("command");
    const std::chrono::milliseconds duration(command.value("duration_ms", 0));
    if (name == "stop_load") {
      load_generator_.reset();
    } else if (name == "rebind") {
      get_value_or_exit(messenger.rebind(command.at("port")));
    } else if (name == "update_peer") {
      messenger.update_peer(command.at("peer").get<std::string>(),
                            {.address = seqlink::Address{command.at("ip"), command.at("port")}});
    } else if (name == "abort_connections") {
      messenger.abort_connections();
    } else if (name == "close_session") {
      close_session(command.at("peer"), command.at("is_in_handler"));
    } else if (name == "advance_incarnation") {
      write_event("advancing");
      get_value_or_exit(messenger.advance_incarnation());
    } else if (name == "disable_recovery") {
      endpoint_.disable_recovery();
    } else if (name == "reload_credentials") {
      endpoint_.reload_credentials();
    } else if (name == "withhold_peer") {
      receiver_.withhold_peer(command.at("peer_index"), command.at("channel_count"), duration,
                              command.at("pauses_delivery"));
    } else if (name == "abandon_delivery") {
      receiver_.abandon_next_delivery(command.at("peer_index"));
    } else if (name == "block_handlers") {
      threads_.emplace_back([this, duration, peer = command.at("peer")] { block_handlers(duration, peer); });
    } else {
      exit_with_error("unknown command " + name);
    }
    write_event("command_done", command);
  }

 private:
  void close_session(const std::string& peer_name, bool is_in_handler) {
    const auto session = endpoint_.get_messenger().open_session(peer_name);
    if (!session) return;
    write_event("closing", traffic_.describe_session(*session));
    if (is_in_handler) {
      endpoint_.get_messenger().post_task([session] { session->close(); });
    } else {
      session->close();
    }
  }

  // The lock cycle: the holder of the lock that the handlers wait for sends, and replaces a connection.
  void block_handlers(seqlink::Duration duration, const std::string& peer_name) {
    const auto lock = receiver_.block_handlers();
    const seqlink::TimePoint end_time = seqlink::Clock::now() + duration;
    for (std::uint32_t step = 0; seqlink::Clock::now() < end_time; ++step) {
      if (const auto session = endpoint_.get_messenger().open_session(peer_name)) {
        const MessageSpec spec{.payload_bytes = 100, .pattern_offset = step};
        traffic_.send_message(*session, spec, traffic_.make_payload(spec));
        if (step % 25 == 10) session->abort_connection();
      }
      std::this_thread::sleep_for(20ms);
    }
  }

  Traffic traffic_;
  Receiver receiver_;
  Endpoint endpoint_;
  std::list<std::jthread> threads_;
  std::optional<LoadGenerator> load_generator_;
};

}  // namespace
}  // namespace audit

int main(int argument_count, char** arguments) {
  if (argument_count != 2) audit::exit_with_error("usage: audit_daemon OPTIONS_JSON");
  audit::Daemon daemon(audit::Json::parse(arguments[1]));
  for (std::string line; std::getline(std::cin, line);) daemon.run_command(audit::Json::parse(line));
  return 0;
}
