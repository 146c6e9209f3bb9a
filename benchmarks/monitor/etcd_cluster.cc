// etcd members with fsync and no TLS, and an asynchronous gRPC client with several connections and threads.
#include <fmt/format.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>

#include <atomic>
#include <future>
#include <list>
#include <shared_mutex>
#include <thread>

#include "cli/deploy/layout.h"
#include "etcd.pb.h"
#include "store_cluster.h"
#include "support/cluster/unwrap_result.h"

namespace seqlink::benchmark {
namespace {

using test::unwrap_result;

constexpr std::size_t kThreadCount = 4;
constexpr auto kRequestTimeout = std::chrono::seconds(60);

// Gets the encoded response, or nothing on an error.
using CallCompletion = std::function<void(std::optional<std::string>)>;

struct Call {
  grpc::ClientContext context;
  grpc::ByteBuffer response;
  grpc::Status status;
  std::unique_ptr<grpc::GenericClientAsyncResponseReader> reader;
  CallCompletion completion;
};

void drain_queue(grpc::CompletionQueue& queue) {
  void* tag = nullptr;
  bool is_ok = false;
  while (queue.Next(&tag, &is_ok)) {
    const std::unique_ptr<Call> call(static_cast<Call*>(tag));
    grpc::Slice bytes;
    const bool has_response = call->status.ok() && call->response.DumpToSingleSlice(&bytes).ok();
    call->completion(has_response ? std::optional(std::string(bytes.begin(), bytes.end())) : std::nullopt);
  }
}

std::shared_ptr<grpc::Channel> create_channel(const Address& address) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);  // One TCP connection for each channel.
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 100);
  return grpc::CreateCustomChannel("ipv4:" + to_string(address), grpc::InsecureChannelCredentials(),
                                   arguments);
}

// One stream with several watches.
class WatchingClient {
 public:
  WatchingClient(const Address& address, const std::string& key, std::size_t watch_count,
                 StoreCluster::WatchCallback callback)
      : stub_(create_channel(address)),
        stream_(stub_.PrepareCall(&context_, "/etcdserverpb.Watch/Watch", &queue_)) {
    stream_->StartCall(this);
    bool is_ok = wait_for_operation();
    etcd::WatchRequest request;
    request.mutable_create_request()->set_key(key);
    const grpc::Slice bytes(request.SerializeAsString());
    for (std::size_t index = 0; is_ok && index < watch_count; ++index) {
      stream_->Write(grpc::ByteBuffer(&bytes, 1), this);
      is_ok = wait_for_operation() && read_response();
    }
    if (!is_ok) throw std::runtime_error("etcd refused a watch");
    thread_ = std::jthread([this, callback = std::move(callback)] {
      while (read_response()) {
        for (const etcd::WatchEvent& event : response_.events())
          callback(response_.watch_id(), event.kv().value());
      }
    });
  }
  ~WatchingClient() { context_.TryCancel(); }

 private:
  bool wait_for_operation() {
    void* tag = nullptr;
    bool is_ok = false;
    return queue_.Next(&tag, &is_ok) && is_ok;
  }

  bool read_response() {
    grpc::ByteBuffer buffer;
    grpc::Slice bytes;
    stream_->Read(&buffer, this);
    return wait_for_operation() && buffer.DumpToSingleSlice(&bytes).ok() &&
           response_.ParseFromArray(bytes.begin(), static_cast<int>(bytes.size()));
  }

  grpc::CompletionQueue queue_;
  grpc::GenericStub stub_;
  grpc::ClientContext context_;
  std::unique_ptr<grpc::GenericClientAsyncReaderWriter> stream_;
  etcd::WatchResponse response_;
  std::jthread thread_;
};

class EtcdCluster : public StoreCluster {
 public:
  EtcdCluster(std::filesystem::path directory, std::size_t client_count)
      : directory_(std::move(directory)),
        connection_count_(std::max(client_count, kThreadCount)),
        addresses_(unwrap_result(deploy::find_free_loopback_addresses(2 * kMemberCount))) {
    for (std::size_t index = 0; index < kMemberCount * connection_count_; ++index)
      stubs_.emplace_back(create_channel(addresses_[index / connection_count_]));
    for (grpc::CompletionQueue& queue : queues_) threads_.emplace_back(drain_queue, std::ref(queue));
  }

  ~EtcdCluster() override {
    // Ends the outstanding calls, whose completions then start no others.
    for (std::size_t index = 0; index < kMemberCount; ++index) get_process(index).kill_process();
    const std::lock_guard lock(shutdown_mutex_);
    is_shut_down_ = true;
    for (grpc::CompletionQueue& queue : queues_) queue.Shutdown();
  }

  void put_value(std::string key, std::string value, std::function<void(bool)> callback) override {
    etcd::KeyRequest request;
    request.set_key(std::move(key));
    request.set_value(std::move(value));
    start_call(selected_index_, "KV/Put", request.SerializeAsString(), kRequestTimeout,
               [callback = std::move(callback)](const auto& response) { callback(response.has_value()); });
  }

  void put_two_values(std::array<std::string, 2> keys, std::string value,
                      std::function<void(bool)> callback) override {
    etcd::TxnRequest request;
    for (std::string& key : keys) {
      etcd::KeyRequest& put = *request.add_success()->mutable_request_put();
      put.set_key(std::move(key));
      put.set_value(value);
    }
    start_call(selected_index_, "KV/Txn", request.SerializeAsString(), kRequestTimeout,
               [callback = std::move(callback)](const auto& response) { callback(response.has_value()); });
  }

  void get_value(std::string key, std::function<void(std::optional<std::string>)> callback) override {
    etcd::KeyRequest request;
    request.set_key(std::move(key));
    // Separate clients read from all members.
    const std::size_t member_index = connection_count_ > kThreadCount
                                         ? call_count_ % connection_count_ % kMemberCount
                                         : selected_index_.load();
    start_call(member_index, "KV/Range", request.SerializeAsString(), kRequestTimeout,
               [callback = std::move(callback)](const auto& encoded) {
                 etcd::RangeResponse response;
                 const bool has_value =
                     encoded && response.ParseFromString(*encoded) && response.kvs_size() == 1;
                 callback(has_value ? std::optional(response.kvs(0).value()) : std::nullopt);
               });
  }

  // The clients spread over the members, as those of seqlink do.
  void add_watching_client(const std::string& key, std::size_t watch_count, WatchCallback callback) override {
    watching_clients_.emplace_back(addresses_[watching_clients_.size() % kMemberCount], key, watch_count,
                                   std::move(callback));
  }

  void select_member(std::size_t index) override { selected_index_ = index; }

  std::vector<std::optional<MemberStatus>> get_member_statuses() override {
    std::vector<std::optional<MemberStatus>> members(kMemberCount);
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      const auto encoded = run_call(index, "Maintenance/Status", "", std::chrono::milliseconds(100));
      etcd::StatusResponse status;
      if (!encoded || !status.ParseFromString(*encoded)) continue;
      member_ids_[index] = status.header().member_id();
      members[index] = {status.leader() == member_ids_[index], status.raft_applied_index()};
    }
    return members;
  }

  void start_member(std::size_t index) override {
    std::vector<std::string> members;
    members.reserve(kMemberCount);
    for (std::size_t peer = 0; peer < kMemberCount; ++peer)
      members.push_back(fmt::format("member{}={}", peer, get_peer_url(peer)));
    const std::string client_url = "http://" + to_string(addresses_[index]);
    get_process(index) = unwrap_result(deploy::ChildProcess::start_program(
        {"etcd", fmt::format("--name=member{}", index), "--data-dir=" + get_data_directory(index).string(),
         "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url,
         "--listen-peer-urls=" + get_peer_url(index), "--initial-advertise-peer-urls=" + get_peer_url(index),
         fmt::format("--initial-cluster={}", fmt::join(members, ",")),
         fmt::format("--initial-cluster-state={}", has_replaced_member_ ? "existing" : "new"),
         "--quota-backend-bytes=8589934592", "--strict-reconfig-check=false",
         // The default, 100000, would keep the whole preload in the log, and in memory, and send no snapshot.
         "--snapshot-count=10000"},
        directory_ / fmt::format("member{}.log", index)));
  }

  // etcd cannot restart a member on an empty disk, so the member is removed and added again.
  void erase_member(std::size_t index) override {
    get_process(index).kill_process();
    std::filesystem::remove_all(get_data_directory(index));
    etcd::MemberRemoveRequest removal;
    removal.set_id(member_ids_[index]);
    etcd::MemberAddRequest addition;
    addition.add_peer_urls(get_peer_url(index));
    if (!run_call(selected_index_, "Cluster/MemberRemove", removal.SerializeAsString(), kRequestTimeout) ||
        !run_call(selected_index_, "Cluster/MemberAdd", addition.SerializeAsString(), kRequestTimeout)) {
      throw std::runtime_error(fmt::format("etcd refused to replace member {}", index));
    }
    has_replaced_member_ = true;
    // The new member reads the member list from any peer, and exits if that peer has not applied the change.
    for (std::size_t peer = 0; peer < kMemberCount; ++peer) {
      etcd::KeyRequest read;
      read.set_key("barrier");
      if (peer != index) run_call(peer, "KV/Range", read.SerializeAsString(), kRequestTimeout);
    }
  }

 private:
  std::string get_peer_url(std::size_t index) const {
    return "http://" + to_string(addresses_[kMemberCount + index]);
  }
  std::filesystem::path get_data_directory(std::size_t index) const {
    return directory_ / fmt::format("member{}", index);
  }

  void start_call(std::size_t member_index, std::string_view method, const std::string& request,
                  std::chrono::milliseconds timeout, CallCompletion completion) {
    const std::shared_lock lock(shutdown_mutex_);
    if (is_shut_down_) return;
    const std::size_t connection_index = call_count_++ % connection_count_;
    auto* call = new Call{.completion = std::move(completion)};  // drain_queue deletes it.
    call->context.set_deadline(std::chrono::system_clock::now() + timeout);
    // A connection to a restarted member may still be in its backoff.
    call->context.set_wait_for_ready(true);
    const grpc::Slice bytes(request);
    call->reader = stubs_[member_index * connection_count_ + connection_index].PrepareUnaryCall(
        &call->context, fmt::format("/etcdserverpb.{}", method), grpc::ByteBuffer(&bytes, 1),
        &queues_[connection_index % kThreadCount]);
    call->reader->StartCall();
    call->reader->Finish(&call->response, &call->status, call);
  }

  std::optional<std::string> run_call(std::size_t member_index, std::string_view method,
                                      const std::string& request, std::chrono::milliseconds timeout) {
    const auto response = std::make_shared<std::promise<std::optional<std::string>>>();
    start_call(member_index, method, request, timeout,
               [response](auto encoded) { response->set_value(std::move(encoded)); });
    return response->get_future().get();
  }

  const std::filesystem::path directory_;
  const std::size_t connection_count_;    // To each member.
  const std::vector<Address> addresses_;  // The client addresses, then the peer addresses.
  std::array<std::uint64_t, kMemberCount> member_ids_{};
  bool has_replaced_member_ = false;
  std::atomic<std::size_t> selected_index_ = 0;
  std::atomic<std::size_t> call_count_ = 0;
  std::shared_mutex shutdown_mutex_;
  bool is_shut_down_ = false;
  std::vector<grpc::GenericStub> stubs_;
  std::array<grpc::CompletionQueue, kThreadCount> queues_;
  std::vector<std::jthread> threads_;
  std::list<WatchingClient> watching_clients_;
};

}  // namespace

std::unique_ptr<StoreCluster> create_etcd_cluster(const std::filesystem::path& directory,
                                                  std::size_t client_count) {
  return std::make_unique<EtcdCluster>(directory, client_count);
}

}  // namespace seqlink::benchmark
