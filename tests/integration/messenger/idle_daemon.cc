// A process whose resident size a test measures. It sends each peer an empty message, and echoes what it
// receives until it is killed or its parent exits.
//
// Usage: messenger_idle_daemon CREDENTIALS_DIRECTORY NAME [PEER_NAME ADDRESS]...
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "seqlink/messenger.h"

int main(int argc, char** argv) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const std::filesystem::path directory = arguments.at(0);
  const std::string& name = arguments.at(1);
  seqlink::MessengerConfig config{.name = name,
                                  .credentials = seqlink::load_credentials(directory, name).value(),
                                  .data_directory = directory / name,
                                  .listen_address = {"127.0.0.1", 0}};
  for (std::size_t index = 2; index < arguments.size(); index += 2) {
    config.peer_addresses[arguments[index]] = seqlink::parse_address(arguments.at(index + 1)).value();
  }
  const auto echo_message = [](seqlink::Delivery& delivery) {
    if (!delivery.session.send(delivery.message)) delivery.session.close();
  };
  const auto messenger = seqlink::Messenger::create(config, {.on_message = echo_message}).value();
  for (const auto& [peer_name, address] : config.peer_addresses) {
    if (!messenger->open_session(peer_name).value().send({})) return 1;
  }
  pause();
}
