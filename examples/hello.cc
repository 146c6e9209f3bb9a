// Two processes exchange a request and a reply.
//
//   seqlink credentials keys server client
//   hello server keys 127.0.0.1:7000 data &
//   hello client keys 127.0.0.1:7000
#include <seqlink/messenger.h>

#include <cstdlib>
#include <future>
#include <iostream>
#include <mutex>
#include <string>

namespace {

constexpr seqlink::Channel kRequestChannel = 0;
constexpr seqlink::Channel kReplyChannel = 1;

template <typename T>
T get_value_or_exit(seqlink::Result<T> result) {
  if (result) return std::move(*result);
  std::cerr << result.error().message << '\n';
  std::exit(1);
}

// Answers one client, and exits when that client closes its session.
int run_server(seqlink::MessengerConfig config) {
  std::promise<void> session_ended;
  std::once_flag first_reset;
  seqlink::Handlers handlers;
  handlers.on_message = [](seqlink::Delivery& delivery) {
    const std::string reply = "hello, " + std::string(delivery.message.payload.get_text());
    // A reply takes a higher channel than its request. Unlike send, it never fails with would_block.
    const auto sent =
        delivery.reply({.payload = seqlink::Payload::copy_from(reply), .channel = kReplyChannel});
    if (!sent) delivery.reject(sent.error());
  };
  handlers.on_reset = [&](const seqlink::Session&, seqlink::ResetNotice&) {
    std::call_once(first_reset, [&] { session_ended.set_value(); });
  };
  const auto messenger = get_value_or_exit(seqlink::Messenger::create(std::move(config), handlers));
  std::cerr << "listening on " + to_string(messenger->get_listen_address()) + '\n';
  session_ended.get_future().wait();
  return 0;
}

int run_client(seqlink::MessengerConfig config) {
  std::promise<int> exit_status;
  const auto messenger = get_value_or_exit(seqlink::Messenger::create(std::move(config), {}));
  const seqlink::Session session = get_value_or_exit(messenger->open_session("server"));
  const auto report_error = [session](seqlink::ErrorCode error) {
    std::cerr << "no reply: " << to_string(error) << ' ' << session.get_status().last_connection_error
              << '\n';
    return 1;
  };

  // The request waits in the session's queue until the server is reachable. The callback runs exactly once.
  const auto call =
      session.call({.payload = seqlink::Payload::copy_from("world"), .channel = kRequestChannel},
                   std::chrono::seconds(30), [&exit_status, report_error](seqlink::CallResult& reply) {
                     if (reply) std::cout << reply->message.payload.get_text() << '\n';
                     exit_status.set_value(reply ? 0 : report_error(reply.error()));
                   });
  return call ? exit_status.get_future().get() : report_error(call.error());
}

}  // namespace

int main(int argc, char** argv) {
  const bool is_server = argc == 5 && argv[1] == std::string("server");
  const bool is_client = argc == 4 && argv[1] == std::string("client");
  if (!is_server && !is_client) {
    std::cerr << "usage: hello server CREDENTIALS_DIRECTORY IP:PORT DATA_DIRECTORY\n"
                 "       hello client CREDENTIALS_DIRECTORY IP:PORT\n";
    return 2;
  }

  seqlink::MessengerConfig config;
  config.name = argv[1];
  config.credentials = get_value_or_exit(seqlink::load_credentials(argv[2], config.name));
  const seqlink::Address server_address = get_value_or_exit(seqlink::parse_address(argv[3]));
  if (is_server) {
    config.listen_address = server_address;
    config.data_directory = argv[4];
    return run_server(std::move(config));
  }
  config.is_client = true;
  config.peer_addresses["server"] = server_address;
  return run_client(std::move(config));
}
