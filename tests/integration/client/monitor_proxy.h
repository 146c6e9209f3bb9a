// Stands between one client and monitor.0, under that monitor's name. Its filters can delay, change or drop
// each message. It passes no directory, so the client keeps the proxy's address, and polls for its watches.
#pragma once

#include "client/protocol.h"
#include "support/cluster/test_cluster.h"

namespace seqlink::test {

class MonitorProxy {
 public:
  using Request = client::proto::Request;
  using Response = client::proto::Response;

  // Each returns whether the message passes, and runs on the thread of its direction.
  struct Filters {
    std::function<bool(const Request&)> filter_request;
    std::function<bool(const Request&, Response&)> filter_response;
  };

  MonitorProxy(ClusterTest& test, const std::string& client_name, Filters filters)
      : filters_(std::move(filters)) {
    std::ignore = test.create_client(client_name);  // Issues the certificate.
    client_config_ = unwrap_result(load_process_config(test.get_layout().get_config_path(client_name)));
    client_config_.path.clear();
    upstream_ = unwrap_result(Messenger::create(
        client_config_.messenger, {.on_message = [this](Delivery& delivery) { pass_response(delivery); }}));
    monitor_ = unwrap_result(upstream_->open_session("monitor.0"));
    const auto monitor = unwrap_result(load_process_config(test.get_layout().get_config_path("monitor.0")));
    listener_ = unwrap_result(
        Messenger::create({.name = "monitor.0",
                           .credentials = monitor.messenger.credentials,
                           .data_directory = test.get_temporary_directory() / "proxy",
                           .listen_address = {"127.0.0.1", 0}},
                          {.on_message = [this](Delivery& delivery) { pass_request(delivery); }}));
    client_config_.messenger.peer_addresses["monitor.0"] = get_address();
  }
  ~MonitorProxy() {
    listener_->shutdown();
    upstream_->shutdown();
  }

  [[nodiscard]] Address get_address() const { return listener_->get_listen_address(); }
  [[nodiscard]] std::unique_ptr<MonitorClient> create_client(
      Duration request_timeout = ClusterTest::kTimeout) const {
    return unwrap_result(MonitorClient::create(client_config_, {request_timeout}));
  }

 private:
  void pass_request(const Delivery& delivery) {
    Request request;
    if (!client::decode_message(delivery.message, client::MessageType::request, request)) return;
    if (filters_.filter_request && !filters_.filter_request(request)) return;
    const std::lock_guard lock(mutex_);
    client_ = delivery.session;
    requests_[request.request_number()] = request;
    std::ignore = monitor_.send(delivery.message);
  }

  void pass_response(const Delivery& delivery) {
    Response response;
    if (!client::decode_message(delivery.message, client::MessageType::response, response)) return;
    std::unique_lock lock(mutex_);
    const Request request = requests_[response.request_number()];
    const Session session = client_;
    lock.unlock();
    if (filters_.filter_response && !filters_.filter_response(request, response)) return;
    std::ignore = session.send(client::encode_message(client::MessageType::response, response));
  }

  const Filters filters_;
  ProcessConfig client_config_;
  std::mutex mutex_;  // Guards the next two.
  std::map<std::uint64_t, Request> requests_;
  Session client_;
  Session monitor_;
  std::unique_ptr<Messenger> upstream_;
  std::unique_ptr<Messenger> listener_;
};

}  // namespace seqlink::test
