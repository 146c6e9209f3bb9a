// seqlink-monitor: runs one monitor, or works on the disk of a stopped one.
#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <exception>
#include <iostream>
#include <random>
#include <system_error>

#include "cli/command.h"
#include "cli/command_line.h"
#include "cli/standard_streams.h"
#include "common/address.h"
#include "common/file.h"
#include "common/log.h"
#include "common/result.h"
#include "monitor/directory_owner.h"
#include "monitor/offline/archive_commands.h"
#include "monitor/offline/backup.h"
#include "monitor/offline/offline.h"
#include "monitor/server/peer_groups.h"
#include "monitor/server/server.h"
#include "monitor/storage/data_directory.h"
#include "seqlink/secure_memory.h"
#include "seqlink/version.h"
#include "transport/socket_limits.h"

namespace seqlink::monitor {
namespace {

constexpr std::uint64_t kFullSizeDaemonCount = 2400;

// A service manager must not restart a replaced monitor, which would displace its successor in turn.
constexpr int kExitReplaced = 3;

std::string draw_cluster_id() {
  std::random_device device;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", device(), device(), device(), device());
}

// The machines of `seqlink bench` derive the ID of their disposable cluster without a message.
bool is_disposable_cluster(const std::string& cluster_id) { return cluster_id.starts_with("bench-"); }

std::string check_given_cluster_id(const std::string& cluster_id) {
  if (is_disposable_cluster(cluster_id)) return "";
  return "the command draws a new ID. Run it for one monitor, put the cluster_id that it prints into every "
         "configuration file, and start the other monitors on empty data directories";
}

struct Arguments {
  std::string config_path;
  std::string data_directory;
  std::string backup_path;
  std::string uncommitted;
  std::int64_t restore_time_us =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  std::uint64_t min_version = 0;
  std::optional<std::uint64_t> archive;
  std::vector<std::string> monitors;
  DiskOwner owner{.cluster_id = draw_cluster_id()};
  bool should_hash_values = false;
  bool is_summary = false;
  bool is_confirmed = false;

  [[nodiscard]] std::optional<DatabaseId> get_archive_name() const {
    return archive ? std::optional(DatabaseId{*archive}) : std::nullopt;
  }
};

// RocksDB and std::thread throw at a limit on threads. RocksDB is not exception-safe, so the process ends
// without unwinding, which leaves the disk as SIGKILL does.
void install_thread_limit_handler() {
  static std::terminate_handler previous_handler = nullptr;
  previous_handler = std::set_terminate([] {
    try {
      if (const std::exception_ptr exception = std::current_exception()) std::rethrow_exception(exception);
    } catch (const std::system_error& error) {
      if (error.code() == std::errc::resource_unavailable_try_again) {
        std::cerr << "seqlink-monitor: create thread: " << error.what() << '\n';
        std::_Exit(cli::kExitFailure);
      }
    } catch (...) {
      previous_handler();
    }
    previous_handler();
  });
}

Result<void> run_monitor(const Arguments& arguments) {
  const Result<ServerConfig> config = load_server_config(arguments.config_path);
  SEQLINK_RETURN_IF_ERROR(config);
  SEQLINK_RETURN_IF_ERROR(assume_directory_owner(config->process.messenger.data_directory));
  if (std::getenv("SEQLINK_LOG") == nullptr) set_log_level(LogLevel::info);
  // Each daemon and client holds a connection, and the usual soft limit is 1,024 descriptors.
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
  transport::warn_about_low_limits(kFullSizeDaemonCount, get_min_descriptor_limit(kFullSizeDaemonCount));
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  keep_log_thread();
  const auto server = Server::create(*config, [] { ::kill(::getpid(), SIGTERM); });
  SEQLINK_RETURN_IF_ERROR(server);
  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  return (*server)->stop_server();
}

Result<consensus::Membership> parse_membership(const Arguments& arguments) {
  const std::string& own_name = arguments.owner.monitor_name;
  SEQLINK_RETURN_IF_ERROR(validate_name(own_name));
  std::map<std::string, std::string> addresses;
  for (const std::string& text : arguments.monitors) {
    const std::string name = text.substr(0, text.find('='));
    if (name == text || !name.starts_with("monitor.") || !validate_name(name) || addresses.contains(name)) {
      return make_error(
          ErrorCode::invalid_argument,
          fmt::format("--monitor {:.100}: expected monitor.NAME=HOST:PORT, once for each name", text));
    }
    const Result<Address> address = parse_host_port(text.substr(name.size() + 1));
    SEQLINK_RETURN_IF_ERROR(address);
    addresses[name] = to_string(*address);
  }
  // A copy of a disk without a list could start a second cluster, under a shorter configured list.
  if (addresses.empty() && is_disposable_cluster(arguments.owner.cluster_id)) return consensus::Membership{};
  if (!addresses.contains(own_name) || addresses.size() > consensus::kMaxMonitors) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("--monitor NAME=HOST:PORT must list each member: {} and at most {} in all",
                                  own_name, consensus::kMaxMonitors));
  }
  return consensus::make_initial_membership(addresses);
}

Result<void> print_cluster_id(const Arguments& arguments) {
  return cli::write_standard_output(fmt::format("cluster_id {}\n", arguments.owner.cluster_id));
}

Result<void> run_init(const Arguments& arguments) {
  const Result<consensus::Membership> membership = parse_membership(arguments);
  SEQLINK_RETURN_IF_ERROR(membership);
  return create_seed_file(arguments.data_directory,
                          [&](Disk& disk) { return initialize_disk(disk, arguments.owner, *membership); })
      .and_then([&] { return print_cluster_id(arguments); });
}

Result<void> run_dump(const Arguments& arguments) {
  const DumpDetail detail = arguments.is_summary           ? DumpDetail::summary
                            : arguments.should_hash_values ? DumpDetail::hashed_values
                                                           : DumpDetail::values;
  std::ios::sync_with_stdio(false);
  return open_data_directory(arguments.data_directory, OpenMode::read_only).and_then([&](const auto& disk) {
    return dump_store(*disk, detail, std::cout).map([](const LogSuffix& suffix) {
      std::cerr << describe_log_suffix(suffix, "They are not in the dump.");
    });
  });
}

Result<void> run_trust_disk(const Arguments& arguments) {
  const Result<ServerConfig> config = load_server_config(arguments.config_path);
  SEQLINK_RETURN_IF_ERROR(config);
  SEQLINK_RETURN_IF_ERROR(assume_directory_owner(config->process.messenger.data_directory));
  // Opening it for writing migrates the disk of an earlier release.
  const auto disk = open_data_directory(config->process.messenger.data_directory,
                                        arguments.is_confirmed ? OpenMode::read_write : OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(disk);
  const DiskOwner owner{config->node.cluster_id, config->node.name};
  const Result<std::string> risk = describe_trust_risk(**disk, owner);
  SEQLINK_RETURN_IF_ERROR(risk);
  std::cout << *risk << std::flush;
  if (!arguments.is_confirmed) {
    return make_error(ErrorCode::permission_denied,
                      "nothing was changed; repeat with --yes to accept this risk");
  }
  return trust_disk(**disk, owner).map([] { std::cout << "The disk is trusted. Start the monitor.\n"; });
}

Result<void> print_store_state(const StoreState& state) {
  return cli::write_standard_output(fmt::format("applied_index {}, key_count {}, digest {}\n",
                                                state.applied.index.value, state.digest.key_count,
                                                to_string(state.digest)));
}

Result<void> run_reinstate(const Arguments& arguments) {
  return open_data_directory(arguments.data_directory, OpenMode::read_write).and_then([&](const auto& disk) {
    return reinstate_disk(*disk).and_then(print_store_state);
  });
}

Result<void> run_list_archives(const Arguments& arguments) {
  return open_data_directory(arguments.data_directory, OpenMode::read_only).and_then([&](const auto& disk) {
    return describe_archives(*disk).and_then(cli::write_standard_output);
  });
}

Result<void> run_dump_log(const Arguments& arguments) {
  return open_data_directory(arguments.data_directory, OpenMode::read_only).and_then([&](const auto& disk) {
    return dump_log(*disk, arguments.get_archive_name(), std::cout);
  });
}

Result<void> run_delete_archive(const Arguments& arguments) {
  return open_data_directory(arguments.data_directory, OpenMode::read_write).and_then([&](const auto& disk) {
    return Volume::delete_archive(*disk, {*arguments.archive});
  });
}

Result<void> run_backup(const Arguments& arguments) {
  return open_data_directory(arguments.data_directory, OpenMode::read_only)
      .and_then([&](const auto& disk) -> Result<void> {
        SEQLINK_RETURN_IF_ERROR(resume_real_user());
        std::error_code ignored;  // write_backup reports a path that does not resolve.
        const auto backup_directory =
            weakly_canonical(absolute(std::filesystem::path(arguments.backup_path), ignored), ignored)
                .parent_path() /
            "";
        if (backup_directory.native().starts_with(
                (std::filesystem::canonical(arguments.data_directory, ignored) / "").native())) {
          return make_error(
              ErrorCode::invalid_argument,
              "--output is inside --data-directory, where it could replace a file of the store");
        }
        std::optional<ReplayLimit> limit;
        if (!arguments.uncommitted.empty())
          limit = arguments.uncommitted == "include" ? ReplayLimit::whole_log : ReplayLimit::committed;
        return write_backup(*disk, arguments.backup_path, limit, arguments.get_archive_name())
            .and_then([&](const BackupSummary& summary) {
              if (!summary.divergence.empty()) {
                std::cerr << "This monitor has failed, so the backup may differ from the cluster's store: " +
                                 summary.divergence + "\n";
              }
              if (!summary.loss.empty()) {
                std::cerr << "The file ends before the first missing write. `dump-log` and `list-archives` "
                             "show any later ones: " +
                                 summary.loss + "\n";
              }
              std::cerr << describe_log_suffix(
                  summary.suffix, limit == ReplayLimit::committed
                                      ? "They are not in the file."
                                      : "They are in the file; `--uncommitted omit` leaves them out.");
              std::cerr << fmt::format(
                  "The file holds this disk's writes, up to version {} of term {}. The cluster may have "
                  "confirmed later ones, which `seqlink backup` would include.\n",
                  summary.state.get_version(), summary.state.applied.term.value);
              return print_store_state(summary.state);
            });
      });
}

Result<void> run_restore(const Arguments& arguments) {
  const Result<consensus::Membership> membership = parse_membership(arguments);
  SEQLINK_RETURN_IF_ERROR(membership);
  return create_volume_directory(arguments.data_directory, [&](Disk& disk) {
    return restore_backup(disk, arguments.owner, arguments.backup_path,
                          {consensus::WallTime(std::chrono::microseconds(arguments.restore_time_us)),
                           arguments.min_version, *membership})
        .and_then([&](const StoreState& state) -> Result<void> {
          SEQLINK_RETURN_IF_ERROR(print_cluster_id(arguments));
          SEQLINK_RETURN_IF_ERROR(print_store_state(state));
          return cli::write_standard_output(fmt::format("first_version {}\n", state.get_version()));
        });
  });
}

void add_commands(CLI::App& app, Arguments& arguments, Result<void>& result) {
  const auto add_command = [&](const char* name, const char* description,
                               Result<void> (*run)(const Arguments&)) {
    return app.add_subcommand(name, description)->callback([&, run] {
      result = assume_directory_owner(arguments.data_directory).and_then([&] { return run(arguments); });
    });
  };
  CLI::App* run = add_command("run", "Run the monitor until SIGTERM or SIGINT", run_monitor);
  CLI::App* init = add_command("init", "Write the one disk from which a new cluster starts", run_init);
  CLI::App* dump = add_command("dump", "Print and verify the store of a stopped monitor", run_dump);
  CLI::App* trust = add_command(
      "trust-disk", "Clear a conflict of histories, so that the monitor serves again", run_trust_disk);
  CLI::App* backup =
      add_command("backup", "Export the disk of a stopped monitor; see also `seqlink backup`", run_backup);
  CLI::App* restore = add_command("restore", "Like init, with the contents of a backup", run_restore);
  CLI::App* reinstate = add_command(
      "reinstate", "Give up the writes that a damaged disk lacks, and keep the earlier ones", run_reinstate);
  CLI::App* list_archives =
      add_command("list-archives", "List the damaged or replaced data that a disk keeps", run_list_archives);
  CLI::App* dump_log =
      add_command("dump-log", "Print the readable entries of the log, or of an archive", run_dump_log);
  CLI::App* delete_archive =
      add_command("delete-archive", "Delete an archive permanently", run_delete_archive);
  for (CLI::App* command : {backup, dump_log, delete_archive}) {
    command->add_option("--archive", arguments.archive, "The archive's number, from list-archives")
        ->transform(cli::make_decimal_validator())
        ->required(command == delete_archive);
  }
  for (CLI::App* command : {run, trust}) {
    command->add_option("--config", arguments.config_path, "The monitor's configuration file")->required();
  }
  for (CLI::App* command :
       {init, dump, backup, restore, reinstate, list_archives, dump_log, delete_archive}) {
    command->add_option("--data-directory", arguments.data_directory, "The monitor's data directory")
        ->required()
        ->check(cli::make_non_empty_validator());
  }
  for (CLI::App* command : {init, restore}) {
    command->add_option("--cluster-id", arguments.owner.cluster_id)->group("")->check(check_given_cluster_id);
    command->add_option("--monitor", arguments.monitors, "NAME=HOST:PORT of each member (required)");
    command->add_option("--name", arguments.owner.monitor_name, "The monitor's name")->required();
  }
  dump->add_flag("--summary", arguments.is_summary, "Omit the entries")
      ->excludes(dump->add_flag("--hash-values", arguments.should_hash_values,
                                "Print each value's size and XXH3-64"));
  trust->add_flag("--yes", arguments.is_confirmed, "Accept the stated risk");
  backup->add_option("--output", arguments.backup_path, "The backup file to write")->required();
  backup
      ->add_option("--uncommitted", arguments.uncommitted,
                   "What to do with log entries that the disk does not show as committed (default: include)")
      ->check(CLI::IsMember({"include", "omit"}));
  restore
      ->add_option("--time-us", arguments.restore_time_us,
                   "The time of the restore, from `date +%s%6N` (default: now)")
      ->transform(cli::make_decimal_validator())
      ->check(cli::make_range_validator(0, cli::kMaxRestoreTimeUs));
  restore->add_option("--min-version", arguments.min_version, "The lowest version at which to continue")
      ->transform(cli::make_decimal_validator())
      ->check(cli::make_range_validator(0, cli::kMaxRestoreTimeUs));
  restore->add_option("--input", arguments.backup_path, "The backup file to read")->required();
}

}  // namespace
}  // namespace seqlink::monitor

int main(int argc, char** argv) {
  seqlink::cli::reserve_standard_descriptors();
  seqlink::monitor::install_thread_limit_handler();
  seqlink::enable_openssl_memory_erasure();
  // A write past RLIMIT_FSIZE then fails with an error that can be reported, as on a full disk.
  std::signal(SIGXFSZ, SIG_IGN);
  ::umask(0077);  // RocksDB creates its files with mode 0644.
  CLI::App app("Runs one monitor of a seqlink cluster, or works on its disk.", "seqlink-monitor");
  app.set_version_flag("--version", std::string(seqlink::kVersion));
  app.require_subcommand(1);
  seqlink::monitor::Arguments arguments;
  seqlink::Result<void> result;
  seqlink::monitor::add_commands(app, arguments, result);
  try {
    seqlink::cli::parse_command_line(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : seqlink::cli::kExitUsageError;
  }
  if (result) return 0;
  // fmt::print would throw if standard error is on the full disk.
  std::cerr << "seqlink-monitor: " + result.error().message + "\n";
  const bool is_replaced =
      app.got_subcommand("run") && result.error().code == seqlink::ErrorCode::session_reset;
  return is_replaced ? seqlink::monitor::kExitReplaced : seqlink::cli::kExitFailure;
}
