// gRPC for comparison: one long-lived bidirectional stream for each pair, on insecure channels with the
// minimal filter stack. It uses the generic asynchronous API, so nothing is serialized, and payloads are
// sent without a copy. The dispatch thread polls one completion queue for both the server and the clients.
// A stream allows one write at a time, so each write carries all frames queued since the previous one.
#include <grpcpp/alarm.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>

#include <charconv>
#include <deque>

#include "bench/transports/factories.h"
#include "bench/transports/framing.h"
#include "bench/transports/loop_transport.h"

namespace seqlink::bench {
namespace {

// The dialer appends its daemon index.
constexpr std::string_view kMethodPrefix = "/seqlink.Load/From";
constexpr int kMaxCompletionsPerPoll = 64;

constexpr std::array<std::pair<const char*, int>, 7> kChannelArguments = {{
    {GRPC_ARG_MINIMAL_STACK, 1},
    {GRPC_ARG_ENABLE_RETRIES, 0},
    {GRPC_ARG_ENABLE_CHANNELZ, 0},
    {GRPC_ARG_ENABLE_HTTP_PROXY, 0},
    {GRPC_ARG_MAX_RECEIVE_MESSAGE_LENGTH, -1},
    {GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 200},
    {GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 1000},
}};

// A completion queue tag points to one of these.
using Completion = std::function<void(bool is_ok)>;

struct IncomingCall {
  grpc::GenericServerContext context;
  grpc::GenericServerAsyncReaderWriter stream{&context};
};

struct Peer {
  std::unique_ptr<grpc::GenericStub> stub;  // These three only if this side dials.
  grpc::ClientContext client_context;
  std::unique_ptr<grpc::GenericClientAsyncReaderWriter> client_stream;
  grpc::internal::AsyncReaderInterface<grpc::ByteBuffer>* reader = nullptr;
  grpc::ByteBuffer received_buffer;
  FrameDecoder decoder;
  Completion on_start, on_open, on_read, on_write;

  std::mutex mutex;  // Guards the rest.
  grpc::internal::AsyncWriterInterface<grpc::ByteBuffer>* writer = nullptr;
  std::vector<grpc::Slice> queue;
  std::size_t queued_bytes = 0;
  bool is_connected = false;
  bool is_write_due = false;  // A write is in progress, or the peer is in unflushed_peers_.
  bool has_refused_send = false;
};

struct GrpcObjects {
  grpc::AsyncGenericService service;
  std::unique_ptr<grpc::ServerCompletionQueue> completion_queue;
  std::unique_ptr<grpc::Server> server;
  grpc::Alarm wake_alarm;
  std::deque<IncomingCall> incoming_calls;
  std::deque<Peer> peers;
};

// Never destroyed: an orderly gRPC shutdown waits for every stream, and the process exits after stop.
GrpcObjects& create_grpc_objects() {
  static auto* const objects = new std::deque<GrpcObjects>;
  return objects->emplace_back();
}

class GrpcTransport final : public LoopTransport {
 public:
  using LoopTransport::LoopTransport;
  ~GrpcTransport() override { stop(); }

  Result<void> start() override {
    const std::string address = to_string(get_config().listen_address);
    grpc::ServerBuilder builder;
    for (const auto& [name, value] : kChannelArguments) builder.AddChannelArgument(name, value);
    builder.AddListeningPort(address, grpc::InsecureServerCredentials());
    builder.RegisterAsyncGenericService(&grpc_.service);
    grpc_.completion_queue = builder.AddCompletionQueue();
    grpc_.server = builder.BuildAndStart();
    if (!grpc_.server) return make_error(ErrorCode::io_error, "gRPC cannot listen on " + address);
    request_call();
    for (std::uint32_t index = 0; index < get_config().peers.size(); ++index) add_peer(index);
    start_loop();
    return {};
  }

  SendStatus send(std::uint32_t peer_index, const Message& message) override {
    Peer& peer = grpc_.peers[peer_index];
    const std::lock_guard lock(peer.mutex);
    if (!peer.is_connected) return SendStatus::session_reset;
    if (peer.queued_bytes >= get_peer_queue_limit_bytes()) {
      peer.has_refused_send = true;
      return SendStatus::would_block;
    }
    const FramePrefix prefix = make_frame_prefix(message);
    peer.queue.emplace_back(&prefix, sizeof(prefix));
    if (const Payload& payload = message.payload; !payload.empty()) {
      peer.queue.emplace_back(
          const_cast<std::byte*>(payload.data()), payload.size(),
          [](void* owner) { delete static_cast<Payload*>(owner); }, new Payload(payload));
    }
    peer.queued_bytes += sizeof(prefix) + message.payload.size();
    if (std::exchange(peer.is_write_due, true)) return SendStatus::accepted;
    if (is_dispatch_thread()) {
      unflushed_peers_.push_back(peer_index);
    } else {
      write_queue(peer_index);
    }
    return SendStatus::accepted;
  }

 private:
  void poll_io(TimePoint deadline) override {
    for (const std::uint32_t index : unflushed_peers_) flush_peer(index);
    unflushed_peers_.clear();
    const TimePoint now = Clock::now();
    const std::chrono::nanoseconds wait = std::max(limit_deadline(deadline), now) - now;
    // gRPC rounds a deadline up to a whole millisecond, so only the infinite past means no wait.
    gpr_timespec time = wait.count() > 0 ? gpr_time_from_nanos(wait.count(), GPR_TIMESPAN)
                                         : gpr_inf_past(GPR_CLOCK_MONOTONIC);
    void* tag = nullptr;
    bool is_ok = false;
    for (int count = 0; count < kMaxCompletionsPerPoll; ++count) {
      if (grpc_.completion_queue->AsyncNext(&tag, &is_ok, time) != grpc::CompletionQueue::GOT_EVENT) return;
      (*static_cast<Completion*>(tag))(is_ok);
      time = gpr_inf_past(GPR_CLOCK_MONOTONIC);
    }
  }

  void wake_loop() override {
    const std::lock_guard lock(wake_mutex_);
    if (std::exchange(is_wake_pending_, true)) return;
    grpc_.wake_alarm.Set(grpc_.completion_queue.get(), gpr_inf_past(GPR_CLOCK_MONOTONIC), &on_wake_);
  }

  void add_peer(std::uint32_t index) {
    Peer& peer = grpc_.peers.emplace_back();
    peer.on_open = [this, index](bool is_ok) { activate_peer(index, is_ok); };
    peer.on_read = [this, index](bool is_ok) { deliver_received_buffer(index, is_ok); };
    // A failed write also fails the pending read, which marks the peer disconnected.
    peer.on_write = [this, index](bool is_ok) {
      if (is_ok) flush_peer(index);
    };
    if (!is_dialer(index)) return;
    grpc::ChannelArguments arguments;
    for (const auto& [name, value] : kChannelArguments) arguments.SetInt(name, value);
    peer.stub = std::make_unique<grpc::GenericStub>(
        grpc::CreateCustomChannel("ipv4:" + to_string(get_config().peers[index].address),
                                  grpc::InsecureChannelCredentials(), arguments));
    peer.client_context.set_wait_for_ready(true);
    peer.client_stream = peer.stub->PrepareCall(
        &peer.client_context, std::string(kMethodPrefix) + std::to_string(get_config().daemon_index),
        grpc_.completion_queue.get());
    peer.reader = peer.client_stream.get();
    peer.writer = peer.client_stream.get();
    peer.on_start = [&peer](bool /*is_ok*/) { peer.client_stream->ReadInitialMetadata(&peer.on_open); };
    peer.client_stream->StartCall(&peer.on_start);
  }

  void request_call() {
    IncomingCall& call = grpc_.incoming_calls.emplace_back();
    grpc_.service.RequestCall(&call.context, &call.stream, grpc_.completion_queue.get(),
                              grpc_.completion_queue.get(), &on_call_);
  }

  void accept_call() {
    IncomingCall& call = grpc_.incoming_calls.back();
    request_call();
    const std::string& method = call.context.method();
    if (!method.starts_with(kMethodPrefix)) return;
    std::uint32_t daemon_index = ~0U;
    std::from_chars(method.data() + kMethodPrefix.size(), method.data() + method.size(), daemon_index);
    const auto index = find_peer_index(daemon_index);
    if (!index || grpc_.peers[*index].reader != nullptr) return;
    Peer& peer = grpc_.peers[*index];
    peer.reader = &call.stream;
    peer.writer = &call.stream;
    call.stream.SendInitialMetadata(&peer.on_open);
  }

  void activate_peer(std::uint32_t index, bool is_ok) {
    if (!is_ok) return;
    Peer& peer = grpc_.peers[index];
    set_connected(peer, true);
    peer.reader->Read(&peer.received_buffer, &peer.on_read);
    get_handler().handle_connected(index);
  }

  void deliver_received_buffer(std::uint32_t index, bool is_ok) {
    Peer& peer = grpc_.peers[index];
    is_ok = is_ok && peer.received_buffer.Dump(&received_slices_).ok();
    const auto deliver = [&](const Message& message) { get_handler().handle_message(index, message); };
    for (const grpc::Slice& slice : received_slices_) {
      is_ok =
          is_ok && peer.decoder.consume_bytes(std::as_bytes(std::span(slice.begin(), slice.size())), deliver);
    }
    received_slices_.clear();
    if (is_ok) {
      peer.reader->Read(&peer.received_buffer, &peer.on_read);
    } else {
      set_connected(peer, false);
    }
  }

  static void set_connected(Peer& peer, bool is_connected) {
    const std::lock_guard lock(peer.mutex);
    peer.is_connected = is_connected;
  }

  void flush_peer(std::uint32_t index) {
    const std::lock_guard lock(grpc_.peers[index].mutex);
    write_queue(index);
  }

  // Precondition: the peer's mutex is held, and no write is in progress.
  void write_queue(std::uint32_t index) {
    Peer& peer = grpc_.peers[index];
    peer.is_write_due = !peer.queue.empty();
    if (!peer.is_write_due) return;
    peer.writer->Write(grpc::ByteBuffer(peer.queue.data(), peer.queue.size()), &peer.on_write);
    peer.queue.clear();
    peer.queued_bytes = 0;
    if (std::exchange(peer.has_refused_send, false)) {
      schedule_task({}, [this, index] { get_handler().handle_writable(index); });
    }
  }

  GrpcObjects& grpc_ = create_grpc_objects();
  std::vector<std::uint32_t> unflushed_peers_;
  std::vector<grpc::Slice> received_slices_;
  std::mutex wake_mutex_;
  bool is_wake_pending_ = false;  // Guarded by wake_mutex_.
  Completion on_wake_ = [this](bool /*is_ok*/) {
    const std::lock_guard lock(wake_mutex_);
    is_wake_pending_ = false;
  };
  Completion on_call_ = [this](bool is_ok) {
    if (is_ok) accept_call();
  };
};

}  // namespace

std::unique_ptr<Transport> create_grpc_transport(const TransportConfig& config, TransportHandler& handler) {
  return std::make_unique<GrpcTransport>(config, handler);
}

}  // namespace seqlink::bench
