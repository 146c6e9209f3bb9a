// An object store in which every daemon holds every object, and a client that verifies it.
//
//   object_store serve daemon.0/seqlink.toml daemon.0 daemon.1 daemon.2    (likewise for the other two)
//   object_store verify client.0/seqlink.toml daemon.0 daemon.1 daemon.2   (writes until its input ends)
//
// A write is acknowledged once it is on every daemon's disk. An object has one writer, which numbers its
// versions, and a daemon keeps the highest. A write can therefore be repeated after a reset or a timeout.
#include <fcntl.h>
#include <seqlink/cluster.h>
#include <seqlink/cluster_client.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <fstream>
#include <future>
#include <iostream>
#include <random>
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

constexpr auto kCallTimeout = 10s;
constexpr auto kRetryDelay = 100ms;
constexpr std::size_t kMaxNameBytes = 200;

enum class Kind : std::uint64_t { write, read, get_version, succeeded, failed };

struct Header {
  Kind kind = Kind::failed;
  std::uint64_t version = 0;  // 0: the object does not exist.
};

struct Object {
  std::uint64_t version = 0;
  seqlink::Payload data;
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
          .header = seqlink::MessageHeader::copy_from(Header{kind, object.version}),
          .channel = channel,
          .metadata = seqlink::Payload::copy_from(name)};
}

// Returns nothing if the call or the request failed.
std::optional<Object> parse_reply(const seqlink::CallResult& reply) {
  Header header;
  if (!reply || !reply->message.header.copy_to(header) || header.kind != Kind::succeeded) return std::nullopt;
  return Object{header.version, reply->message.payload};
}

// One file for each object: its version, then its data. One thread at a time uses it.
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
    std::string data(include_data ? fs::file_size(directory_ / name) - sizeof(object.version) : 0, '\0');
    std::ifstream file(directory_ / name, std::ios::binary);
    file.read(reinterpret_cast<char*>(&object.version), sizeof(object.version))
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

// Runs tasks in order, so that no handler waits for the disk. The queue needs no limit: its messages are
// unconfirmed, so they count against the messenger's inbox_limit_bytes.
class DiskThread {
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

// Any daemon is the primary of the writes that it gets from a client.
class Daemon {
 public:
  Daemon(seqlink::ClusterConfig config, std::vector<std::string> daemon_names)
      : files_(config.messenger.data_directory), replica_names_(std::move(daemon_names)) {
    std::erase(replica_names_, config.messenger.name);
    seqlink::Handlers handlers;
    handlers.on_message = [this](seqlink::Delivery& delivery) { handle_message(delivery); };
    handlers.on_reset = [this](const seqlink::Session& session, seqlink::ResetNotice&) {
      if (std::ranges::count(replica_names_, session.get_peer_name()) > 0)
        start_repair(session.get_peer_name());
    };
    member_ = get_value_or_exit(seqlink::ClusterMember::create(std::move(config), handlers));
    for (const std::string& name : replica_names_) start_repair(name);
    disk_thread_.start_thread();
  }

 private:
  // A write and the copies that it still waits for. Only the disk thread changes it.
  struct Write {
    seqlink::DeferredConfirmation request;
    seqlink::Channel reply_channel = 0;
    std::size_t missing_copy_count = 0;
    bool has_failed = false;
  };

  void handle_message(seqlink::Delivery& delivery) {
    const bool is_from_daemon = delivery.session.get_peer_role() == seqlink::PeerRole::daemon;
    const seqlink::Channel reply_channel = is_from_daemon ? kReplicaReply : kClientReply;
    const std::string name(delivery.message.metadata.get_text());
    Header header;
    if (delivery.message.channel != (is_from_daemon ? kReplication : kClientRequest) ||
        !delivery.message.header.copy_to(header) || name.empty() || name.size() > kMaxNameBytes ||
        !std::ranges::all_of(name,
                             [](unsigned char letter) { return std::isalnum(letter) || letter == '-'; })) {
      return delivery.session.close();
    }
    const seqlink::DeferredConfirmation request = delivery.defer_confirmation();
    if (header.kind != Kind::write) {
      return disk_thread_.post_task([=, this] {
        const Object object = files_.read_object(name, header.kind == Kind::read);
        finish_request(request, make_message(reply_channel, Kind::succeeded, name, object));
      });
    }
    const Object object{header.version, delivery.message.payload};
    const auto write = std::make_shared<Write>(
        Write{request, reply_channel, 1 + (is_from_daemon ? 0 : replica_names_.size())});
    disk_thread_.post_task([=, this] {
      files_.write_object(name, object);
      count_copy(*write, true);
    });
    if (is_from_daemon) return;
    const auto count_replica = [=, this](bool is_stored) {
      disk_thread_.post_task([=] { count_copy(*write, is_stored); });
    };
    for (const std::string& replica_name : replica_names_) {
      const auto session = delivery.session.get_messenger().open_session(replica_name);
      const bool is_sent =
          session && delivery.call_or_defer(
                         *session, make_message(kReplication, Kind::write, name, object), kCallTimeout,
                         [=](seqlink::CallResult& reply) { count_replica(parse_reply(reply).has_value()); });
      if (!is_sent) count_replica(false);
    }
  }

  static void count_copy(Write& write, bool is_stored) {
    write.has_failed |= !is_stored;
    if (--write.missing_copy_count > 0) return;
    finish_request(write.request,
                   make_message(write.reply_channel, write.has_failed ? Kind::failed : Kind::succeeded, ""));
  }

  static void finish_request(const seqlink::DeferredConfirmation& request, const seqlink::Message& reply) {
    std::ignore = request.reply(reply);  // After a reset, the caller gets session_reset instead.
    request.confirm();
  }

  // After a reset or a restart, the replica may have missed any write, or lost its disk.
  void start_repair(const std::string& replica_name) {
    disk_thread_.post_task([=, this] {
      const auto session = member_->get_messenger().open_session(replica_name);
      if (session)
        repair_next_object(*session, std::make_shared<std::vector<std::string>>(files_.list_names()),
                           Kind::get_version);
    });
  }

  // Asks for the replica's version of names->back(), and writes the object if that is lower.
  void repair_next_object(const seqlink::Session& session,
                          const std::shared_ptr<std::vector<std::string>>& names, Kind kind) {
    if (names->empty() || session.is_reset()) return;  // on_reset starts another repair.
    const Object object = files_.read_object(names->back(), kind == Kind::write);
    const auto continue_repair = [=, this](Kind next_kind, seqlink::Duration delay) {
      session.get_messenger().schedule_task(seqlink::Clock::now() + delay, [=, this] {
        disk_thread_.post_task([=, this] { repair_next_object(session, names, next_kind); });
      });
    };
    const auto handle_reply = [=, version = object.version](seqlink::CallResult& reply) {
      const std::optional<Object> replica_object = parse_reply(reply);
      if (!replica_object) return continue_repair(kind, kRetryDelay);
      if (kind == Kind::get_version && replica_object->version < version)
        return continue_repair(Kind::write, {});
      if (kind == Kind::write)
        std::cerr << "repaired " + names->back() + " on " + session.get_peer_name() + '\n';
      names->pop_back();
      continue_repair(Kind::get_version, {});
    };
    if (!session.call(make_message(kReplication, kind, names->back(), object), kCallTimeout, handle_reply))
      continue_repair(kind, kRetryDelay);
  }

  ObjectFiles files_;
  std::vector<std::string> replica_names_;
  DiskThread disk_thread_;
  std::unique_ptr<seqlink::ClusterMember> member_;
};

// Writes one object through changing primaries, and checks what each daemon then holds.
class ObjectVerifier {
 public:
  ObjectVerifier(seqlink::Messenger& messenger, std::vector<std::string> daemon_names, std::string name)
      : messenger_(messenger), daemon_names_(std::move(daemon_names)), name_(std::move(name)) {
    for (const std::string& daemon_name : daemon_names_)
      version_ = std::max(version_, call_until_succeeded(daemon_name, Kind::get_version).version);
  }

  void write_and_verify() {
    ++version_;
    call_until_succeeded(daemon_names_[version_ % daemon_names_.size()], Kind::write,
                         {version_, make_data(version_)});
    // One daemon may have lost its disk since, and wait for its repair.
    exit_unless(count_outdated_copies() <= 1,
                "acknowledged version " + std::to_string(version_) + " of " + name_ + " is lost");
    std::osyncstream(std::cout) << name_ << ' ' << version_ << '\n' << std::flush;
  }

  void wait_until_repaired() {
    const seqlink::TimePoint deadline = seqlink::Clock::now() + kRetryTimeout;
    while (count_outdated_copies() > 0) wait_before_retry(deadline, name_ + " is not repaired");
  }

 private:
  static constexpr auto kRetryTimeout = 100s;

  [[nodiscard]] seqlink::Payload make_data(std::uint64_t version) const {
    std::mt19937_64 generator(std::hash<std::string>()(name_) + version);
    std::string data(version == 0 ? 0 : std::size_t{512} << generator() % 10, '\0');
    std::ranges::generate(data, [&] { return static_cast<char>(generator()); });
    return seqlink::Payload::adopt_string(std::move(data));
  }

  std::size_t count_outdated_copies() {
    return std::ranges::count_if(daemon_names_, [&](const std::string& daemon_name) {
      const Object object = call_until_succeeded(daemon_name, Kind::read);
      exit_unless(
          object.version <= version_ && object.data.get_text() == make_data(object.version).get_text(),
          daemon_name + " holds a value of " + name_ + " that was never written");
      return object.version < version_;
    });
  }

  Object call_until_succeeded(const std::string& daemon_name, Kind kind, const Object& object = {}) {
    const seqlink::TimePoint deadline = seqlink::Clock::now() + kRetryTimeout;
    while (true) {
      const auto promise = std::make_shared<std::promise<std::optional<Object>>>();
      auto future = promise->get_future();
      const auto session = get_value_or_exit(messenger_.open_session(daemon_name));
      if (session.call(make_message(kClientRequest, kind, name_, object), kCallTimeout,
                       [promise](seqlink::CallResult& reply) { promise->set_value(parse_reply(reply)); })) {
        if (std::optional<Object> reply = future.get()) return *reply;
      }
      wait_before_retry(deadline, "requests to " + daemon_name + " keep failing");
    }
  }

  static void wait_before_retry(seqlink::TimePoint deadline, const std::string& error) {
    exit_unless(seqlink::Clock::now() < deadline, error);
    std::this_thread::sleep_for(kRetryDelay);
  }

  seqlink::Messenger& messenger_;
  std::vector<std::string> daemon_names_;
  std::string name_;
  std::uint64_t version_ = 0;
};

// Each thread overwrites one object, and leaves others behind that only a repair can restore.
void run_client(const fs::path& config_path, const std::vector<std::string>& daemon_names) {
  constexpr int kThreadCount = 8;
  constexpr int kWritesPerObject = 10;
  const auto client = get_value_or_exit(
      seqlink::ClusterClient::create(get_value_or_exit(seqlink::load_process_config(config_path))));
  std::vector<std::jthread> threads(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread([&, index](const std::stop_token& stop_token) {
      std::deque<ObjectVerifier> verifiers;
      for (int count = 0; !stop_token.stop_requested(); ++count) {
        if (count % kWritesPerObject == 0) {
          verifiers.emplace_back(client->get_messenger(), daemon_names,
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
  if (mode == "verify") {
    run_client(argv[2], daemon_names);
    std::cerr << "every daemon holds every acknowledged write\n";
    return 0;
  }
  Daemon daemon(get_value_or_exit(seqlink::load_cluster_config(argv[2])), daemon_names);
  while (true) ::pause();
}
