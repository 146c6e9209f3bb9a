// A server with one thread, which handles its messages and its standard input in one epoll loop. It answers
// the client of hello.cc, takes each input line as its new greeting, and exits at the end of the input.
//
//   seqlink credentials keys server client
//   epoll_server keys 127.0.0.1:7000 data
//   hello client keys 127.0.0.1:7000
#include <seqlink/application_loop.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <iostream>
#include <string>

namespace {

constexpr seqlink::Channel kReplyChannel = 1;

template <typename T>
T get_value_or_exit(seqlink::Result<T> result) {
  if (result) return std::move(*result);
  std::cerr << result.error().message << '\n';
  std::exit(1);
}

void add_descriptor(int poller, int descriptor, const char* description) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  if (::epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &event) == 0) return;
  std::perror(description);
  std::exit(1);
}

// Returns false at the end of the input.
bool read_greeting(std::string& partial_line, std::string& greeting) {
  std::array<char, 4096> buffer{};
  const ssize_t size = ::read(STDIN_FILENO, buffer.data(), buffer.size());
  if (size <= 0) return false;
  partial_line.append(buffer.data(), size);
  for (std::size_t end = 0; (end = partial_line.find('\n')) != std::string::npos;
       partial_line.erase(0, end + 1)) {
    greeting = partial_line.substr(0, end);
    std::cout << "greeting: " << greeting << '\n' << std::flush;
  }
  return true;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "usage: epoll_server CREDENTIALS_DIRECTORY IP:PORT DATA_DIRECTORY\n";
    return 2;
  }
  seqlink::MessengerConfig config;
  config.name = "server";
  config.credentials = get_value_or_exit(seqlink::load_credentials(argv[1], config.name));
  config.listen_address = get_value_or_exit(seqlink::parse_address(argv[2]));
  config.data_directory = argv[3];
  config.application_loops = true;

  std::string greeting = "hello";  // Needs no mutex, because the handler runs on this thread.
  seqlink::Handlers handlers;
  handlers.on_message = [&](seqlink::Delivery& delivery) {
    const std::string reply = greeting + ", " + std::string(delivery.message.payload.get_text());
    const auto sent =
        delivery.reply({.payload = seqlink::Payload::copy_from(reply), .channel = kReplyChannel});
    if (!sent) delivery.reject(sent.error());
  };
  const auto messenger = get_value_or_exit(seqlink::Messenger::create(std::move(config), handlers));
  const auto loop = get_value_or_exit(seqlink::ApplicationLoop::attach_thread(*messenger));

  const int poller = ::epoll_create1(EPOLL_CLOEXEC);
  add_descriptor(poller, loop->get_descriptor(), "poll the messenger");
  add_descriptor(poller, STDIN_FILENO, "poll the standard input, which must be a terminal or a pipe");
  std::cerr << "listening on " + to_string(messenger->get_listen_address()) + '\n';
  for (std::string partial_line;;) {
    epoll_event event{};
    if (::epoll_wait(poller, &event, 1, -1) != 1) continue;
    if (event.data.fd == STDIN_FILENO) {
      if (!read_greeting(partial_line, greeting)) return 0;
    } else if (!loop->process_events()) {
      return 1;
    }
  }
}
