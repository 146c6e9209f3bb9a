// An object store in which every daemon holds every object, and a client that verifies it.
//
//   object_store serve daemon.0/seqlink.toml daemon.0 daemon.1 daemon.2    (likewise for the other two)
//   object_store verify client.0/seqlink.toml daemon.0 daemon.1 daemon.2   (writes until its input ends)
//
// A write is acknowledged once it is on the disks of a majority, so one of three daemons may be down. A
// daemon that missed a write is repaired in the background. An object has one writer, which numbers its
// versions, and a daemon keeps the highest. A write can therefore be repeated after any error. The client
// fails over as soon as the cluster map shows its primary unavailable.
#include <fcntl.h>
#include <seqlink/cluster.h>
#include <seqlink/cluster_client.h>
#include <seqlink/retry_budget.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <condition_variable>
#include <deque>
#include <fstream>
#include <future>
#include <iostream>
#include <map>
#include <random>
#include <set>
#include <syncstream>
#include <thread>

namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

// Work for a message waits only for higher channels, so no load can deadlock the store.
constexpr seqlink::Channel kClientRequest = 0;
constexpr seqlink::Channel kReplication = 1;
constexpr seqlink::Channel kReplicaReply = 2;
constexpr seqlink::Channel kClientReply = 3;

constexpr auto kCallTimeout = 5s;
constexpr auto kRetryDelay = 100ms;
constexpr std::size_t kMaxNameBytes = 200;
constexpr int kMaxDaemonCount = 64;

enum class Kind : std::uint64_t { write, read, get_version };

struct Header {
  Kind kind = Kind::read;
  std::uint64_t version = 0;  // 0: the object does not exist.
  std::uint64_t holder_mask = 0;
};

struct Object {
  std::uint64_t version = 0;
  seqlink::Payload data;
  std::uint64_t holder_mask = 0;  // In the reply to a write: bit i says that daemon i has stored it.
};

void exit_unless(bool condition, const std::string& error) {
  if (condition) return;
  std::cerr << "error: " + error + '\n';
  std::_Exit(1);
}

template <typename T>
T get_value_or_exit(seqlink::Result<T> result) {
  exit_unless(result.has_value(), result ? "" : result.error().message);
  return std::move(*result);
}

// The object's name is metadata, so that a primary forwards the payload without copying it.
seqlink::Message make_message(seqlink::Channel channel, Kind kind, const std::string& name,
                              const Object& object = {}) {
  return {.payload = object.data,
          .header = seqlink::MessageHeader::copy_from(Header{kind, object.version, object.holder_mask}),
          .channel = channel,
          .metadata = seqlink::Payload::copy_from(name)};
}

// Returns nothing if the call failed.
std::optional<Object> parse_reply(const seqlink::CallResult& reply) {
  Header header;
  if (!reply || !reply->message.header.copy_to(header)) return std::nullopt;
  return Object{header.version, reply->message.payload, header.holder_mask};
}

// One file for each object: its version, then its data. One thread writes, and any may read.
class ObjectFiles {
 public:
  explicit ObjectFiles(const fs::path& data_directory)
      : directory_(data_directory / "objects"), temporary_path_(data_directory / "object.tmp") {
    fs::create_directories(directory_);
    sync_path(data_directory);
  }

  [[nodiscard]] std::vector<std::string> list_names() const {
    std::vector<std::string> names;
    for (const auto& entry : fs::directory_iterator(directory_)) names.push_back(entry.path().filename());
    return names;
  }

  [[nodiscard]] Object read_object(const std::string& name, bool include_data) const {
    Object object;
    if (!fs::exists(directory_ / name)) return object;
    std::ifstream file(directory_ / name, std::ios::binary | std::ios::ate);
    exit_unless(file.tellg() >= std::streamoff{sizeof(object.version)}, "cannot read object " + name);
    std::string data(include_data ? static_cast<std::size_t>(file.tellg()) - sizeof(object.version) : 0,
                     '\0');
    file.seekg(0)
        .read(reinterpret_cast<char*>(&object.version), sizeof(object.version))
        .read(data.data(), std::ssize(data));
    exit_unless(file.good(), "cannot read object " + name);
    object.data = seqlink::Payload::adopt_string(std::move(data));
    return object;
  }

  void write_object(const std::string& name, const Object& object) const {
    if (object.version > read_object(name, false).version) {
      std::ofstream file(temporary_path_, std::ios::binary);
      file.write(reinterpret_cast<const char*>(&object.version), sizeof(object.version))
          << object.data.get_text();
      exit_unless(file.flush().good(), "cannot write " + temporary_path_.string());
      sync_path(temporary_path_);
      fs::rename(temporary_path_, directory_ / name);
    }
    sync_path(directory_);  // Also for a repeated write: the process may have crashed after the rename.
  }

 private:
  static void sync_path(const fs::path& path) {
    const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
    exit_unless(descriptor >= 0 && ::fdatasync(descriptor) == 0, "cannot sync " + path.string());
    ::close(descriptor);
  }

  fs::path directory_;
  fs::path temporary_path_;
};

// Runs tasks in order, so that no handler waits for the disk. The queue needs no limit: its requests are
// unconfirmed, so the messenger counts their bytes and limits how many each session has in progress.
class WorkerThread {
 public:
  void start_thread() {
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      std::unique_lock lock(mutex_);
      while (condition_.wait(lock, stop_token, [this] { return !tasks_.empty(); })) {
        std::deque tasks = std::exchange(tasks_, {});
        lock.unlock();
        for (; !tasks.empty(); tasks.pop_front()) tasks.front()();
        lock.lock();
      }
    });
  }

  void post_task(std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    condition_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<std::function<void()>> tasks_;
  std::jthread thread_;
};

bool is_majority(std::uint64_t daemon_mask, std::size_t daemon_count) {
  return 2 * static_cast<std::size_t>(std::popcount(daemon_mask)) > daemon_count;
}

// Any daemon is the primary of the writes that it gets from a client.
class Daemon {
 public:
  Daemon(seqlink::ClusterConfig config, const std::vector<std::string>& daemon_names)
      : files_(config.messenger.data_directory) {
    for (std::size_t index = 0; index < daemon_names.size(); ++index) {
      if (daemon_names[index] == config.messenger.name) {
        own_mask_ = std::uint64_t{1} << index;
      } else {
        replicas_.push_back({daemon_names[index], std::uint64_t{1} << index});
      }
    }
    exit_unless(own_mask_ != 0, config.messenger.name + " is not among the daemons");
    seqlink::Handlers handlers;
    handlers.on_message = [this](seqlink::Delivery& delivery) { handle_message(delivery); };
    handlers.on_reset = [this](const seqlink::Session& session, seqlink::ResetNotice&) {
      if (session.get_peer_role() == seqlink::PeerRole::daemon) start_full_repair();
    };
    member_ = get_value_or_exit(seqlink::ClusterMember::create(std::move(config), handlers));
    start_full_repair();
    write_thread_.start_thread();
    read_thread_.start_thread();
  }

 private:
  // Only the write thread changes a Replica or a Write.
  struct Replica {
    const std::string name;
    const std::uint64_t mask;
    std::set<std::string> unchecked_names{};  // The objects that it may have missed.
    std::string last_checked_name{};
    bool is_repair_running = false;
    bool needs_full_repair = false;
  };

  struct Write {
    seqlink::DeferredConfirmation request;  // Empty once it is answered.
    std::vector<seqlink::CallHandle> calls{};
    std::uint64_t holder_mask = 0;
    std::size_t result_count = 0;
  };

  void handle_message(seqlink::Delivery& delivery) {
    const bool is_from_daemon = delivery.session.get_peer_role() == seqlink::PeerRole::daemon;
    const seqlink::Channel reply_channel = is_from_daemon ? kReplicaReply : kClientReply;
    const std::string name(delivery.message.metadata.get_text());
    Header header;
    if (!delivery.is_call()) return delivery.session.close();
    if (delivery.message.channel != (is_from_daemon ? kReplication : kClientRequest) ||
        !delivery.message.header.copy_to(header) || name.empty() || name.size() > kMaxNameBytes ||
        !std::ranges::all_of(name,
                             [](unsigned char letter) { return std::isalnum(letter) || letter == '-'; })) {
      delivery.reject(seqlink::ErrorCode::invalid_argument);
      return;
    }
    const seqlink::DeferredConfirmation request = delivery.defer_confirmation();
    if (header.kind != Kind::write) {
      // A large reply may wait for memory, so reads have a thread of their own.
      return read_thread_.post_task([=, this] {
        if (seqlink::Clock::now() < request.get_deadline()) {
          finish_request(request, reply_channel, files_.read_object(name, header.kind == Kind::read));
        } else {
          request.reject(seqlink::ErrorCode::timed_out);
        }
      });
    }
    // A write is stored even after its deadline, because a primary relies on each one that was sent.
    const Object object{header.version, delivery.message.payload};
    write_thread_.post_task([=, this] {
      files_.write_object(name, object);
      if (is_from_daemon) finish_request(request, kReplicaReply, {});
    });
    if (!is_from_daemon) replicate_write(delivery.session.get_messenger(), request, name, object);
  }

  void replicate_write(seqlink::Messenger& messenger, const seqlink::DeferredConfirmation& request,
                       const std::string& name, const Object& object) {
    const auto write = std::make_shared<Write>(Write{request});
    std::vector<seqlink::CallHandle> calls;
    for (Replica& replica : replicas_) {
      const auto post_result = [=, this, &replica](bool is_stored, bool is_never_sent) {
        write_thread_.post_task([=, this, &replica] {
          if (is_never_sent) start_repair(replica, {name});
          count_result(*write, is_stored ? replica.mask : 0);
        });
      };
      const auto session = messenger.open_session(replica.name);
      if (session) {
        calls.push_back(request.call_or_defer(
            *session, make_message(kReplication, Kind::write, name, object), kCallTimeout,
            [=](seqlink::CallResult& reply) { post_result(reply.has_value(), reply.is_never_sent()); }));
      }
      if (!session || !calls.back()) post_result(false, true);
    }
    write_thread_.post_task([=, this] {
      write->calls = calls;
      count_result(*write, own_mask_);
    });
  }

  void count_result(Write& write, std::uint64_t holder_mask) {
    write.holder_mask |= holder_mask;
    ++write.result_count;
    if (!write.request || (write.holder_mask & own_mask_) == 0) return;
    if (is_majority(write.holder_mask, replicas_.size() + 1)) {
      // A copy that still waits for a slow replica would hold the request's memory. The repair sends it
      // later.
      for (const seqlink::CallHandle& call : write.calls) call.cancel();
      finish_request(std::exchange(write.request, {}), kClientReply, {.holder_mask = write.holder_mask});
    } else if (write.result_count > replicas_.size()) {
      write.request.reject(seqlink::ErrorCode::outcome_unknown);
    }
  }

  static void finish_request(const seqlink::DeferredConfirmation& request, seqlink::Channel channel,
                             const Object& object) {
    if (const auto result = request.reply(make_message(channel, Kind::read, "", object)); !result)
      request.reject(result.error());
    request.confirm();
  }

  // A daemon that restarted may have lost its disk, or the writes that it had not yet sent to any other.
  void start_full_repair() {
    write_thread_.post_task([this] {
      for (Replica& replica : replicas_) {
        std::ignore = member_->get_messenger().open_session(replica.name);  // For its on_reset.
        replica.needs_full_repair = true;
        start_repair(replica, {});
      }
    });
  }

  void start_repair(Replica& replica, const std::vector<std::string>& names) {
    replica.unchecked_names.insert(names.begin(), names.end());
    if (!replica.is_repair_running) repair_next_object(replica);
  }

  // A pass runs to the last name before the next one lists the objects, so frequent resets do not stop it.
  void repair_next_object(Replica& replica) {
    std::set<std::string>& names = replica.unchecked_names;
    if (!names.empty() && *names.rbegin() <= replica.last_checked_name) replica.last_checked_name.clear();
    if ((names.empty() || replica.last_checked_name.empty()) &&
        std::exchange(replica.needs_full_repair, false)) {
      for (std::string& name : files_.list_names()) names.insert(std::move(name));
      replica.last_checked_name.clear();
    }
    replica.is_repair_running = !names.empty();
    if (!replica.is_repair_running) return;
    replica.last_checked_name = names.extract(names.upper_bound(replica.last_checked_name)).value();
    repair_object(replica, replica.last_checked_name, Kind::get_version);
  }

  // Asks for the replica's version of the object, and writes the object if that is lower.
  void repair_object(Replica& replica, const std::string& name, Kind kind) {
    seqlink::Messenger& messenger = member_->get_messenger();
    const Object object = files_.read_object(name, kind == Kind::write);
    const auto retry_later = [=, this, &replica, &messenger] {
      messenger.schedule_task(seqlink::Clock::now() + kRetryDelay, [=, this, &replica] {
        write_thread_.post_task([=, this, &replica] { repair_object(replica, name, Kind::get_version); });
      });
    };
    const auto handle_reply = [=, this, &replica, version = object.version](seqlink::CallResult& reply) {
      const std::optional<Object> replica_object = parse_reply(reply);
      if (!replica_object) return retry_later();
      write_thread_.post_task([=, this, &replica, is_outdated = replica_object->version < version] {
        if (kind == Kind::get_version && is_outdated) return repair_object(replica, name, Kind::write);
        if (kind == Kind::write) std::cerr << "repaired " + name + " on " + replica.name + '\n';
        repair_next_object(replica);
      });
    };
    const auto session = messenger.open_session(replica.name);
    if (!session ||
        !session->call(make_message(kReplication, kind, name, object), kCallTimeout, handle_reply))
      retry_later();
  }

  ObjectFiles files_;
  std::uint64_t own_mask_ = 0;
  std::vector<Replica> replicas_;
  WorkerThread write_thread_;
  WorkerThread read_thread_;
  std::unique_ptr<seqlink::ClusterMember> member_;
};

// Calls daemons, and ends a call as soon as its daemon is unavailable.
class Client {
 public:
  explicit Client(const fs::path& config_path)
      : cluster_(get_value_or_exit(seqlink::ClusterClient::create(
            get_value_or_exit(seqlink::load_process_config(config_path)), {},
            [this](const seqlink::DaemonList& changes) { cancel_calls(changes); }))) {}

  [[nodiscard]] bool is_available(const std::string& daemon_name) const {
    const std::optional<seqlink::DaemonInfo> daemon = cluster_->find_daemon(daemon_name);
    return daemon && seqlink::is_available(*daemon);
  }

  // Returns nothing if the daemon is unavailable, or the call failed.
  [[nodiscard]] std::optional<Object> call_daemon(const std::string& daemon_name,
                                                  const seqlink::Message& request) {
    const auto promise = std::make_shared<std::promise<std::optional<Object>>>();
    auto future = promise->get_future();
    // Under the lock, so that cancel_calls sees each call that has passed the check.
    std::unique_lock lock(mutex_);
    if (!is_available(daemon_name)) return std::nullopt;
    const auto session = get_value_or_exit(cluster_->get_messenger().open_session(daemon_name));
    const auto call = session.call(request, kCallTimeout, [promise](seqlink::CallResult& reply) {
      promise->set_value(parse_reply(reply));
    });
    if (!call) return std::nullopt;
    const auto position = calls_.emplace(daemon_name, call);
    lock.unlock();
    future.wait();
    lock.lock();
    calls_.erase(position);
    return future.get();
  }

  [[nodiscard]] seqlink::RetryBudget& get_retry_budget() { return retry_budget_; }

 private:
  void cancel_calls(const seqlink::DaemonList& changes) {
    const std::lock_guard lock(mutex_);
    for (const seqlink::DaemonInfo& daemon : changes.daemons) {
      if (seqlink::is_available(daemon)) continue;
      for (auto [call, end] = calls_.equal_range(daemon.name); call != end; ++call) call->second.cancel();
    }
  }

  seqlink::RetryBudget retry_budget_;
  std::mutex mutex_;
  std::multimap<std::string, seqlink::CallHandle> calls_;  // By daemon name. Guarded by mutex_.
  std::unique_ptr<seqlink::ClusterClient> cluster_;        // Last, because its handler uses the others.
};

// Writes one object through changing primaries, and checks what each daemon then holds.
class ObjectVerifier {
 public:
  ObjectVerifier(Client& client, std::vector<std::string> daemon_names, std::string name)
      : client_(client), daemon_names_(std::move(daemon_names)), name_(std::move(name)) {
    std::uint64_t answered_mask = 0;
    retry_until_succeeded("no majority answers for " + name_, [&] {
      for (std::size_t index = 0; index < daemon_names_.size(); ++index) {
        if (const std::optional<Object> object = call_daemon(index, Kind::get_version)) {
          version_ = std::max(version_, object->version);
          answered_mask |= std::uint64_t{1} << index;
        }
      }
      return is_majority(answered_mask, daemon_names_.size());
    });
  }

  void write_and_verify() {
    std::size_t primary_index = ++version_;
    std::optional<Object> reply;
    client_.get_retry_budget().record_request();
    // The failure of a primary that is still available can mean overload, which a retry would increase.
    bool needs_budget = false;
    retry_until_succeeded("writes of " + name_ + " keep failing", [&] {
      for (std::size_t count = 0; !reply && count < daemon_names_.size(); ++count) {
        if (needs_budget && !client_.get_retry_budget().try_acquire_retry()) break;
        const std::size_t index = primary_index++ % daemon_names_.size();
        reply = call_daemon(index, Kind::write, {version_, make_data(version_)});
        needs_budget = client_.is_available(daemon_names_[index]);
      }
      return reply.has_value();
    });
    const std::uint64_t holder_mask = reply.value_or(Object{}).holder_mask;
    const std::string description = "acknowledged version " + std::to_string(version_) + " of " + name_;
    exit_unless(is_majority(holder_mask, daemon_names_.size()), "no majority has " + description);
    // One daemon may have lost its disk since, and wait for its repair.
    int loss_count = 0;
    for (std::size_t index = 0; index < daemon_names_.size(); ++index) {
      if ((holder_mask >> index & 1) == 0 || read_version(index).value_or(version_) == version_) continue;
      std::cerr << daemon_names_[index] + " has lost " + description + '\n';
      exit_unless(++loss_count <= 1, description + " is lost");
    }
    std::osyncstream(std::cout) << name_ << ' ' << version_ << '\n' << std::flush;
  }

  void wait_until_repaired() const {
    for (std::size_t index = 0; index < daemon_names_.size(); ++index) {
      retry_until_succeeded(name_ + " is not repaired on " + daemon_names_[index],
                            [&] { return read_version(index) == version_; });
    }
  }

 private:
  static constexpr auto kRetryTimeout = 100s;

  [[nodiscard]] seqlink::Payload make_data(std::uint64_t version) const {
    std::mt19937_64 generator(std::hash<std::string>()(name_) + version);
    std::string data(version == 0 ? 0 : std::size_t{512} << generator() % 10, '\0');
    std::ranges::generate(data, [&] { return static_cast<char>(generator()); });
    return seqlink::Payload::adopt_string(std::move(data));
  }

  // Also checks the data.
  [[nodiscard]] std::optional<std::uint64_t> read_version(std::size_t daemon_index) const {
    const std::optional<Object> object = call_daemon(daemon_index, Kind::read);
    if (!object) return std::nullopt;
    exit_unless(
        object->version <= version_ && object->data.get_text() == make_data(object->version).get_text(),
        daemon_names_[daemon_index] + " holds a value of " + name_ + " that was never written");
    return object->version;
  }

  [[nodiscard]] std::optional<Object> call_daemon(std::size_t daemon_index, Kind kind,
                                                  const Object& object = {}) const {
    return client_.call_daemon(daemon_names_[daemon_index],
                               make_message(kClientRequest, kind, name_, object));
  }

  static void retry_until_succeeded(const std::string& error, const std::function<bool()>& try_operation) {
    for (const auto deadline = seqlink::Clock::now() + kRetryTimeout; !try_operation();
         std::this_thread::sleep_for(kRetryDelay))
      exit_unless(seqlink::Clock::now() < deadline, error);
  }

  Client& client_;
  std::vector<std::string> daemon_names_;
  std::string name_;
  std::uint64_t version_ = 0;
};

// Each thread overwrites one object, and leaves others behind that only a repair can restore.
void run_client(const fs::path& config_path, const std::vector<std::string>& daemon_names) {
  constexpr int kThreadCount = 8;
  constexpr int kWritesPerObject = 10;
  Client client(config_path);
  std::vector<std::jthread> threads(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread([&, index](const std::stop_token& stop_token) {
      std::deque<ObjectVerifier> verifiers;
      for (int count = 0; !stop_token.stop_requested(); ++count) {
        if (count % kWritesPerObject == 0) {
          verifiers.emplace_back(client, daemon_names,
                                 "object-" + std::to_string(index) + "-" + std::to_string(verifiers.size()));
        }
        verifiers.back().write_and_verify();
      }
      for (ObjectVerifier& verifier : verifiers) verifier.wait_until_repaired();
    });
  }
  std::cin.tie(nullptr);
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  for (std::jthread& thread : threads) thread.request_stop();
}

}  // namespace

int main(int argc, char** argv) {
  const std::string mode = argc > 3 ? argv[1] : "";
  exit_unless(mode == "serve" || mode == "verify", "usage: object_store serve|verify CONFIG_FILE DAEMON...");
  const std::vector<std::string> daemon_names(argv + 3, argv + argc);
  exit_unless(daemon_names.size() <= kMaxDaemonCount, "more than 64 daemons");
  if (mode == "verify") {
    run_client(argv[2], daemon_names);
    std::cerr << "every daemon holds every acknowledged write\n";
    return 0;
  }
  Daemon daemon(get_value_or_exit(seqlink::load_cluster_config(argv[2])), daemon_names);
  while (true) ::pause();
}
