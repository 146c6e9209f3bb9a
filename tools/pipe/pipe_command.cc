#include <fmt/core.h>
#include <malloc.h>

#include "cli/command.h"
#include "cli/options.h"
#include "cli/standard_streams.h"
#include "common/result.h"
#include "pipe/pipe.h"

namespace seqlink::pipe {
namespace {

// Bounds the memory of each side.
constexpr std::size_t kQueueLimitBytes = std::size_t{32} << 20;

struct PipeOptions {
  std::string name;
  std::string credentials_directory;
  double timeout_seconds = 60;
  std::string peer_name;
  bool accepts_any_sender = false;
  std::string address;
  std::string data_directory;
};

Result<void> run_pipe(const PipeOptions& options, bool is_sender) {
  if (!options.peer_name.empty()) SEQLINK_RETURN_IF_ERROR(validate_name(options.peer_name));
  Result<Credentials> credentials = load_credentials(options.credentials_directory, options.name);
  SEQLINK_RETURN_IF_ERROR(credentials);
  const Result<Address> address = parse_address(options.address);
  SEQLINK_RETURN_IF_ERROR(address);

  // Keeps freed chunks in the heap. By default glibc returns them, and each new chunk takes page faults.
  mallopt(M_MMAP_THRESHOLD, 2 * kChunkBytes);
  mallopt(M_TRIM_THRESHOLD, kQueueLimitBytes);

  MessengerConfig config{.name = options.name, .credentials = std::move(*credentials)};
  config.send_queue_limit_bytes = config.inbox_limit_bytes = kQueueLimitBytes;
  // Space for one maximum-size message is set aside, which by default would be half of each queue.
  config.max_message_bytes = kChunkBytes;
  config.session_timeout = cli::to_duration(options.timeout_seconds);
  if (is_sender) {
    config.is_client = true;
    config.peer_addresses[options.peer_name] = *address;
    return send_stream(std::move(config), options.peer_name);
  }
  config.listen_address = *address;
  config.data_directory = options.data_directory;
  return receive_stream(std::move(config), options.peer_name);
}

void add_pipe_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<PipeOptions>();
  CLI::App* pipe = app.add_subcommand("pipe", "Stream bytes to a named peer across connection cuts");
  pipe->require_subcommand(1);

  CLI::App* send = pipe->add_subcommand("send", "Send standard input; exit 0 once all of it is confirmed");
  send->add_option("peer", options->peer_name, "The receiver's name")->required();
  send->add_option("address", options->address, "The receiver's HOST:PORT")->required();

  CLI::App* receive = pipe->add_subcommand(
      "receive", "Write one sender's stream to standard output; exit 0 if it is complete");
  receive->add_option("address", options->address, "IP:PORT to listen on; port 0 picks a free port")
      ->required();
  receive->add_option("--data-directory", options->data_directory, "Directory for the incarnation number")
      ->check(cli::make_non_empty_validator())
      ->required();
  receive->add_option("--from", options->peer_name, "Accept only the sender with this certificate name")
      ->check(cli::make_non_empty_validator());
  receive->add_flag("--from-any", options->accepts_any_sender, "Accept any certificate of the authority")
      ->excludes("--from");

  for (CLI::App* command : {send, receive}) {
    command->add_option("--name", options->name, "This process's name")->required();
    command
        ->add_option("--credentials", options->credentials_directory,
                     "Directory that holds ca.crt, NAME.crt and NAME.key")
        ->required();
    command->add_option("--timeout", options->timeout_seconds, "Seconds without a connection before a reset")
        ->check(cli::make_range_validator(1, 1e6))
        ->capture_default_str();
    command->callback([options, is_sender = command == send, &exit_status] {
      if (!is_sender && options->peer_name.empty() && !options->accepts_any_sender)
        throw CLI::ValidationError("name the sender with --from NAME, or allow any with --from-any");
      if (const Result<void> result = run_pipe(*options, is_sender); !result) {
        cli::write_standard_error(fmt::format("seqlink pipe: {}\n", result.error().message));
        exit_status = cli::kExitFailure;
      }
    });
  }
}

const cli::CommandRegistration kRegistration(add_pipe_command);

}  // namespace
}  // namespace seqlink::pipe
