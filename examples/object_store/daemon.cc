// A daemon: it stores objects, replicates the writes of its groups, and repairs the other daemons.
#include <seqlink/cluster.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <set>

#include "object_files.h"
#include "worker_thread.h"

namespace object_store {
namespace {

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
    const auto handle_map_change = [this](const seqlink::DaemonList& changes) {
      if (!update_placement(placement_, changes)) return;
      write_thread_.post_task([this, epoch = placement_.epoch] { repair_epoch_ = epoch; });
      start_full_repair();  // Some daemons may have rejected the writes that were in flight.
    };
    config.messenger.dispatch_threads = 1;
    member_ = get_value_or_exit(
        seqlink::ClusterMember::create(std::move(config), handlers, {.on_map_change = handle_map_change}));
    start_full_repair();
    write_thread_.start_thread();
    read_thread_.start_thread();
  }

  // The workers finish the requests in progress during the shutdown. Only repairs remain after it.
  [[noreturn]] void drain_and_exit() {
    member_->shutdown();
    std::quick_exit(0);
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
    // As when a primary resumes from a pause, and forwards the writes of a client that has been fenced since.
    if (delivery.is_fenced()) {
      std::cerr << "rejected a stale write of " + name + " from " + delivery.session.get_peer_name() + '\n';
      delivery.reject(seqlink::ErrorCode::fenced);
      return;
    }
    // This daemon's map is never behind the request's. It can be ahead, and name another primary.
    const seqlink::MapEpoch epoch = delivery.message.min_map_epoch;
    if (header.kind == Kind::write && epoch < placement_.epoch) {
      delivery.reject(seqlink::ErrorCode::stale_map_epoch);
      return;
    }
    if (header.kind == Kind::write && !is_from_daemon &&
        placement_.get_primary(name) != delivery.session.get_messenger().get_name()) {
      delivery.reject(seqlink::ErrorCode::invalid_argument);
      return;
    }
    const seqlink::DeferredConfirmation request = delivery.defer_confirmation();
    if (header.kind != Kind::write) {
      // A large reply may wait for memory, so reads have a thread of their own. A version must include every
      // write that has passed the check above, so it takes the queue of the writes.
      WorkerThread& thread = header.kind == Kind::read ? read_thread_ : write_thread_;
      return thread.post_task([=, this] {
        if (seqlink::Clock::now() < request.get_deadline()) {
          finish_request(request, reply_channel, files_.read_object(name, header.kind == Kind::read));
        } else {
          request.reject(seqlink::ErrorCode::timed_out);
        }
      });
    }
    const Object object{header.version, delivery.message.payload};
    if (!is_from_daemon)
      return replicate_write(delivery.session.get_messenger(), request, name, object, epoch);
    write_thread_.post_task([=, this] {
      if (!request.is_fenced() && files_.write_object(name, object))
        return finish_request(request, kReplicaReply, {});
      request.reject(seqlink::ErrorCode::fenced);
    });
  }

  void replicate_write(seqlink::Messenger& messenger, const seqlink::DeferredConfirmation& request,
                       const std::string& name, const Object& object, seqlink::MapEpoch epoch) {
    const auto write = std::make_shared<Write>(Write{request});
    write_thread_.post_task([=, this] {
      if (request.is_fenced() || !files_.write_object(name, object))
        std::exchange(write->request, {}).reject(seqlink::ErrorCode::fenced);
    });
    std::vector<seqlink::CallHandle> calls;
    for (Replica& replica : replicas_) {
      // Only a reply shows that the replica has the write. It may reject one that was sent and then
      // cancelled.
      const auto post_result = [=, this, &replica](bool is_stored) {
        write_thread_.post_task([=, this, &replica] {
          if (!is_stored) start_repair(replica, {name});
          count_result(*write, is_stored ? replica.mask : 0);
        });
      };
      const auto session = messenger.open_session(replica.name);
      if (session) {
        calls.push_back(request.call_or_defer(
            *session, make_message(kReplication, Kind::write, name, object, epoch), kCallTimeout,
            [=](seqlink::CallResult& reply) { post_result(reply.has_value()); }));
      }
      if (!session || !calls.back()) post_result(false);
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
    if (!session || !session->call(make_message(kReplication, kind, name, object, repair_epoch_),
                                   kCallTimeout, handle_reply))
      retry_later();
  }

  ObjectFiles files_;
  std::uint64_t own_mask_ = 0;
  std::vector<Replica> replicas_;
  Placement placement_;             // Only handlers use it.
  seqlink::MapEpoch repair_epoch_;  // The write thread's copy of its epoch.
  WorkerThread write_thread_;
  WorkerThread read_thread_;
  std::unique_ptr<seqlink::ClusterMember> member_;
};

}  // namespace

void run_daemon(const std::filesystem::path& config_path, const std::vector<std::string>& daemon_names) {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);  // Before the first thread starts.
  Daemon daemon(get_value_or_exit(seqlink::load_cluster_config(config_path)), daemon_names);
  while (sigwaitinfo(&stop_signals, nullptr) != SIGTERM) {
  }
  daemon.drain_and_exit();
}

}  // namespace object_store
