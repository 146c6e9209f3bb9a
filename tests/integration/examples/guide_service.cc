// Usage: guide_service CONFIG_FILE
// A daemon whose checks are the snippets of the guides to fencing and map values. It stores one object, and
// has one worker for each request. daemon.0 forwards writes to daemon.1. An empty payload is a read.
// daemon.1 delays a write with the metadata "delay" until a request with the metadata "resume".
#include <seqlink/cluster.h>
#include <unistd.h>

#include <atomic>
#include <functional>
#include <iostream>
#include <mutex>
#include <semaphore>
#include <thread>

namespace {

using namespace std::chrono_literals;

class Service {
 public:
  void install_placement(const std::string& /*table*/, seqlink::MapEpoch epoch) { placement.epoch = epoch; }

  void handle_message(seqlink::Delivery& delivery) {
    if (delivery.message.metadata.get_text() == "resume") resumption_.release();
#include "delivery.reject.inc"
    const bool is_forwarded = delivery.session.get_peer_role() == seqlink::PeerRole::daemon;
    const bool should_forward = !is_forwarded && !delivery.message.payload.empty();
    const seqlink::DeferredConfirmation request = delivery.defer_confirmation();
    const auto pending_count = std::make_shared<std::atomic<int>>(should_forward ? 2 : 1);
    const auto finish_part = [=, this] {
      if (--*pending_count > 0) return;
      const std::lock_guard lock(object.mutex);
      std::ignore = request.reply({.payload = seqlink::Payload::copy_from(object.value), .channel = 3});
      request.confirm();
    };
    std::thread([=, this, message = delivery.message] {
      if (is_forwarded && message.metadata.get_text() == "delay") {
        std::cerr << "delaying a write\n";
        resumption_.acquire();
      }
      std::ignore = apply_write(request, message.payload.get_text());
      if (message.metadata.get_text() == "delay") std::cerr << "finished the delayed write\n";
      finish_part();
    }).detach();
    if (!should_forward) return;
    delivery.message.channel = 1;
    const auto handle_reply = [=](const seqlink::CallResult& reply) {
      if (reply) return finish_part();
      request.reject(reply.error());
    };
    std::ignore = delivery.session.get_messenger()
                      .open_session("daemon.1")
                      .value()
                      .call(delivery.message, 120s, handle_reply);
  }

  // The snippets use these names.
  struct {
    std::atomic<seqlink::MapEpoch> epoch;
  } placement;
  struct {
    std::mutex mutex;
    std::string value;
  } object;

 private:
  seqlink::Expected<void, seqlink::ErrorCode> apply_write(const seqlink::DeferredConfirmation& request,
                                                          std::string_view value) {
#include "is_fenced.inc"
    if (!value.empty()) object.value = value;
    return {};
  }

  std::counting_semaphore<> resumption_{0};
};

}  // namespace

int main(int /*argc*/, char** argv) {
  Service service;
  const auto install_placement = std::bind_front(&Service::install_placement, &service);
#include "install_placement.inc"
  const auto member = seqlink::load_cluster_config(argv[1]).and_then([&](const auto& config) {
    return seqlink::ClusterMember::create(config,
                                          {.on_message = std::bind_front(&Service::handle_message, &service)},
                                          {.on_map_change = handle_map_change});
  });
  if (!member) return 1;
  while (true) ::pause();
}
