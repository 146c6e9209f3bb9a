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
#include <seqlink/cluster.h>
#include <unistd.h>

#include <condition_variable>
#include <iostream>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <syncstream>
#include <vector>

namespace {

enum class Operation : std::uint8_t { query_length, report_length, append_entry };

seqlink::Message make_message(Operation operation, seqlink::Payload payload = {}) {
  return {std::move(payload), seqlink::MessageHeader::copy_from(operation)};
}

bool has_operation(const seqlink::Delivery& delivery, Operation expected) {
  Operation operation{};
  return delivery.message.header.copy_to(operation) && operation == expected;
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

  // Returns once the replica has confirmed the whole log.
  void wait_until_replicated(const std::string& name) {
    for (std::unique_lock lock(mutex_);; lock.lock()) {
      progress_.wait(lock, [&] { return replicas_[name].next_index == entries_.size(); });
      const seqlink::Session session = replicas_[name].session;
      lock.unlock();
      if (session.flush(std::chrono::seconds(1))) return;
    }
  }

  void handle_message(const seqlink::Delivery& delivery) {
    const std::lock_guard lock(mutex_);
    Replica* replica = find_replica(delivery.session);
    if (replica == nullptr || !has_operation(delivery, Operation::report_length)) return;
    const std::size_t length = std::stoull(std::string(delivery.message.payload.get_text()));
    if (length > entries_.size()) {
      std::cerr << delivery.session.get_peer_name() << " holds another primary's log: restart it\n";
      return;
    }
    replica->next_index = length;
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
      replica.is_query_sent = replica.session.send(make_message(Operation::query_length)).has_value();
    }
    while (replica.next_index && *replica.next_index < entries_.size() &&
           replica.session.send(make_message(Operation::append_entry, entries_[*replica.next_index]))) {
      ++*replica.next_index;
    }
    progress_.notify_all();
  }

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
  for (const std::string& name : replica_names) primary.wait_until_replicated(name);
  return 0;
}

// Runs until it is killed. Its log is its standard output, so a restart loses every entry.
int run_replica(const seqlink::ClusterConfig& config) {
  std::size_t entry_count = 0;
  const auto handle_message = [&](seqlink::Delivery& delivery) {
    if (has_operation(delivery, Operation::append_entry)) {
      // The entry is confirmed when this handler returns, so it is written first.
      std::cout << delivery.message.payload.get_text() << '\n' << std::flush;
      ++entry_count;
    } else if (has_operation(delivery, Operation::query_length)) {
      const auto length = seqlink::Payload::copy_from(std::to_string(entry_count));
      if (!delivery.session.send(make_message(Operation::report_length, length))) delivery.session.close();
    }
  };
  const auto member = seqlink::ClusterMember::create(config, {.on_message = handle_message});
  if (!member) return report_error(member.error());
  for (;;) pause();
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
