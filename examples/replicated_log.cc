// A log that a primary copies to replicas, which it finds by name in the cluster map.
//
//   seqlink cluster init -d demo --monitors 3 --daemons 3
//   seqlink cluster up -d demo monitor.{0..2}
//   replicated_log demo/daemon.1/seqlink.toml &    # a replica prints each entry
//   replicated_log demo/daemon.2/seqlink.toml &
//   seq 100000 | replicated_log demo/daemon.0/seqlink.toml daemon.1 daemon.2
//
// Backpressure: when a replica's queue is full, the primary keeps that replica's position and continues from
// on_writable. The other replicas do not wait.
//
// Repair: a reset notice says which messages were confirmed, but a replica that restarted may have lost
// confirmed ones too. So each session starts by asking the replica for the length of its log. Within a
// session, delivery is exactly once and in order, so the replica needs no gap or duplicate check.
//
// Each run of a primary is a new log, with a random ID in every header. A replica keeps the log of its first
// entry, and a primary that finds another log there exits with 1.
#include <seqlink/cluster.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <cstdlib>
#include <iostream>
#include <map>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <syncstream>
#include <vector>

namespace {

enum class Operation : std::uint8_t { none, query_length, report_length, append_entry };

struct [[gnu::packed]] Header {
  Operation operation = Operation::none;
  std::uint64_t log_id = 0;
};

seqlink::Message make_message(Operation operation, std::uint64_t log_id, seqlink::Payload payload = {}) {
  return {std::move(payload), seqlink::MessageHeader::copy_from(Header{operation, log_id})};
}

Header read_header(const seqlink::Delivery& delivery) {
  Header header;
  return delivery.message.header.copy_to(header) ? header : Header{};
}

std::uint64_t generate_log_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

// In a handler, this leaves the message unconfirmed.
[[noreturn]] void exit_with_error(const std::string& message) {
  std::cerr << message + '\n';
  std::_Exit(1);
}

// Its functions run in handlers and in the main thread. Holding mutex_ during send is safe, because send
// never blocks or calls a handler.
class Primary {
 public:
  void start_replication(seqlink::Messenger& messenger, const std::vector<std::string>& replica_names) {
    const std::lock_guard lock(mutex_);
    messenger_ = &messenger;
    for (const std::string& name : replica_names) open_replica(name);
  }

  void append_entry(std::string text) {
    const std::lock_guard lock(mutex_);
    entries_.push_back(seqlink::Payload::adopt_string(std::move(text)));
    for (auto& [name, replica] : replicas_) send_entries(replica);
  }

  // Returns once every replica has confirmed the whole log, and none has been reset since.
  void wait_until_replicated() {
    std::unique_lock lock(mutex_);
    for (bool is_replicated = false; !is_replicated;) {
      progress_.wait(lock, [&] {
        return std::ranges::all_of(
            replicas_, [&](const auto& entry) { return entry.second.next_index == entries_.size(); });
      });
      std::vector<seqlink::Session> sessions;
      sessions.reserve(replicas_.size());
      for (const auto& [name, replica] : replicas_) sessions.push_back(replica.session);
      lock.unlock();
      is_replicated = std::ranges::all_of(sessions,
                                          [](const auto& session) {
                                            return session.flush(std::chrono::seconds(1)).has_value();
                                          }) &&
                      std::ranges::none_of(sessions, &seqlink::Session::is_reset);
      lock.lock();
    }
  }

  void handle_message(const seqlink::Delivery& delivery) {
    const std::lock_guard lock(mutex_);
    Replica* replica = find_replica(delivery.session);
    const Header header = read_header(delivery);
    if (replica == nullptr || header.operation != Operation::report_length) return;
    if (header.log_id != log_id_)
      exit_with_error(delivery.session.get_peer_name() + " holds another primary's log: restart it");
    replica->next_index = std::stoull(std::string(delivery.message.payload.get_text()));
    send_entries(*replica);
  }

  void handle_writable(const seqlink::Session& session) {
    const std::lock_guard lock(mutex_);
    if (Replica* replica = find_replica(session)) send_entries(*replica);
  }

  void handle_reset(const seqlink::Session& session, const seqlink::ResetNotice& notice) {
    const std::lock_guard lock(mutex_);
    if (find_replica(session) == nullptr || notice.reason == seqlink::ResetReason::shutdown) return;
    std::osyncstream(std::cerr) << "repairing " << session.get_peer_name() << " after "
                                << to_string(notice.reason) << '\n';
    open_replica(session.get_peer_name());
  }

 private:
  struct Replica {
    seqlink::Session session;
    bool is_query_sent = false;
    std::optional<std::size_t> next_index;  // Empty until the replica has reported its length.
  };

  Replica* find_replica(const seqlink::Session& session) {
    const auto entry = replicas_.find(session.get_peer_name());
    return entry != replicas_.end() && entry->second.session == session ? &entry->second : nullptr;
  }

  void open_replica(const std::string& name) {
    replicas_[name] = {};
    if (const auto session = messenger_->open_session(name)) {
      replicas_[name].session = *session;
      send_entries(replicas_[name]);
    } else {
      std::cerr << session.error().message << '\n';
    }
  }

  // A refused send needs no handling here: on_writable follows would_block, and on_reset follows
  // session_reset. Every replica's message shares the entry's payload.
  void send_entries(Replica& replica) {
    if (!replica.session) return;
    if (!replica.is_query_sent) {
      replica.is_query_sent =
          replica.session.send(make_message(Operation::query_length, log_id_)).has_value();
    }
    while (
        replica.next_index && *replica.next_index < entries_.size() &&
        replica.session.send(make_message(Operation::append_entry, log_id_, entries_[*replica.next_index]))) {
      ++*replica.next_index;
    }
    progress_.notify_all();
  }

  const std::uint64_t log_id_ = generate_log_id();
  std::mutex mutex_;  // Guards every member below.
  std::condition_variable progress_;
  seqlink::Messenger* messenger_ = nullptr;
  std::vector<seqlink::Payload> entries_;
  std::map<std::string, Replica> replicas_;
};

int report_error(const seqlink::Error& error) {
  std::cerr << error.message << '\n';
  return 1;
}

int run_primary(const seqlink::ClusterConfig& config, const std::vector<std::string>& replica_names) {
  for (const std::string& name : replica_names) {
    if (const auto result = seqlink::validate_name(name); !result) return report_error(result.error());
  }
  Primary primary;
  const auto member = seqlink::ClusterMember::create(
      config, {.on_message = [&](seqlink::Delivery& delivery) { primary.handle_message(delivery); },
               .on_reset = [&](const seqlink::Session& session,
                               seqlink::ResetNotice& notice) { primary.handle_reset(session, notice); },
               .on_writable = [&](const seqlink::Session& session) { primary.handle_writable(session); }});
  if (!member) return report_error(member.error());
  seqlink::Messenger& messenger = (*member)->get_messenger();

  primary.start_replication(messenger, replica_names);
  for (std::string line; std::getline(std::cin, line);) {
    if (line.size() > messenger.get_max_message_bytes()) {
      return report_error({seqlink::ErrorCode::message_too_large, "an input line exceeds max_message_bytes"});
    }
    primary.append_entry(std::move(line));
  }
  if (std::ferror(stdin) != 0)
    return report_error({seqlink::ErrorCode::io_error, "cannot read standard input"});
  primary.wait_until_replicated();
  return 0;
}

// Runs until SIGTERM. Its log is its standard output, so a restart loses every entry.
int run_replica(const seqlink::ClusterConfig& config) {
  std::size_t entry_count = 0;
  std::uint64_t log_id = 0;
  const auto handle_message = [&](seqlink::Delivery& delivery) {
    const Header header = read_header(delivery);
    if (entry_count == 0) log_id = header.log_id;
    if (header.operation == Operation::query_length) {
      const auto length = seqlink::Payload::copy_from(std::to_string(entry_count));
      if (!delivery.session.send(make_message(Operation::report_length, log_id, length)))
        delivery.session.close();
    } else if (header.operation == Operation::append_entry && header.log_id == log_id) {
      // The entry is confirmed when this handler returns, so it is written first.
      if (!(std::cout << delivery.message.payload.get_text() << '\n' << std::flush))
        exit_with_error("cannot write the log to standard output");
      ++entry_count;
    } else {
      // The entry stays unconfirmed. A second primary then asks again, and exits.
      const seqlink::DeferredConfirmation confirmation = delivery.defer_confirmation();
      delivery.session.close();
    }
  };
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);  // Before the first thread starts.
  const auto member = seqlink::ClusterMember::create(config, {.on_message = handle_message});
  if (!member) return report_error(member.error());
  while (sigwaitinfo(&stop_signals, nullptr) != SIGTERM) {
  }
  return 0;  // The member's destructor drains.
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 2) {
    std::cerr << "usage: replicated_log CONFIG_FILE [REPLICA_NAME...]\n";
    return 2;
  }
  const auto config = seqlink::load_cluster_config(argv[1]);
  if (!config) return report_error(config.error());
  return argc == 2 ? run_replica(*config) : run_primary(*config, {argv + 2, argv + argc});
}
