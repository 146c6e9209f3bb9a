// seqlink lock, and seqlink election join|leader
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "cli/deploy/child_process.h"
#include "cli/descendants.h"
#include "cli/kv_command.h"
#include "cli/stop_signal.h"
#include "common/file.h"
#include "common/result.h"

namespace seqlink::cli {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(10);

struct LockArguments {
  std::string key;
  std::string value;
  double ttl_s = std::chrono::duration<double>(LockOptions{}.ttl).count();
  std::optional<double> wait_s;
  std::vector<std::string> program;
  std::uint64_t after_token = 0;

  [[nodiscard]] Duration get_timeout() const { return wait_s ? to_duration(*wait_s) : Duration::max(); }
};

// Prints the error at once, because the program may take long to end.
Report report_loss(const Lock& lock) {
  return report_error({ErrorCode::not_found,
                       fmt::format("the lock {:?} with fencing token {} is lost, or no quorum has renewed it "
                                   "within its TTL",
                                   lock.get_key(), lock.get_fencing_token())});
}

// These two return the report of a known loss, or else one with only an exit status.
Result<Report> hold_until_signal(const Lock& lock, const StopSignal& stop, bool is_json) {
  const std::uint64_t token = lock.get_fencing_token();
  SEQLINK_RETURN_IF_ERROR(write_standard_output(
      (is_json ? format_json({{"fencing_token", token}}) : std::to_string(token)) + "\n"));
  while (lock.is_held()) {
    if (!stop.check_not_stopped(kPollInterval)) return Report{};
  }
  return report_loss(lock);
}

Result<Report> hold_during_program(const Lock& lock, const StopSignal& stop,
                                   const std::vector<std::string>& program, bool is_json) {
  const std::string variable = fmt::format("SEQLINK_FENCING_TOKEN={}", lock.get_fencing_token());
  // See supervise_command.cc.
  std::vector<std::string> arguments{"/proc/self/exe", "supervise", fmt::format("--json={}", is_json), "--",
                                     variable};
  arguments.insert(arguments.end(), program.begin(), program.end());
  // If the helper is killed, the program's descendants become children of this process.
  if (::prctl(PR_SET_CHILD_SUBREAPER, 1) != 0) return make_system_error("prctl");
  // Those of a shell that has used exec, and their orphans. While the helper lives, it adopts the program's.
  std::set<pid_t> unrelated_children = list_children();
  SEQLINK_RETURN_IF_ERROR(stop.check_not_stopped());
  if (!lock.is_held()) return report_loss(lock);
  auto helper = deploy::ChildProcess::start_foreground_program(arguments, variable);
  SEQLINK_RETURN_IF_ERROR(helper);
  const FileDescriptor exit_descriptor(static_cast<int>(::syscall(SYS_pidfd_open, helper->get_pid(), 0)));
  std::optional<Report> loss;
  for (bool is_stopping = false;;) {
    if (is_stopping) std::ignore = helper->wait_for_exit(kPollInterval);
    const bool is_stopped = is_stopping || !stop.wait_until_readable(exit_descriptor.get(), kPollInterval);
    std::set<pid_t> children = unrelated_children.empty() ? std::set<pid_t>() : list_children();
    if (!loss && !lock.is_held()) loss = report_loss(lock);
    if (!helper->is_running()) break;
    unrelated_children = std::move(children);
    if ((is_stopped || loss) && !std::exchange(is_stopping, true)) helper->send_signal(SIGTERM);
  }
  if (helper->was_signalled()) kill_descendants(unrelated_children);
  return loss.value_or(Report{.exit_status = helper->wait_for_exit({}).value_or(kExitFailure)});
}

Result<Report> run_lock(const ClientContext& context, const LockArguments& arguments) {
  // Its termination would kill the program, and leave the lock held.
  const Result<StopSignal> stop = StopSignal::create(/*repeat_delay=*/Duration::max());
  SEQLINK_RETURN_IF_ERROR(stop);
  const Result<Lock> lock = context.client.acquire_lock(
      arguments.key, arguments.value,
      {.ttl = to_duration(arguments.ttl_s), .timeout = arguments.get_timeout(), .should_continue = [&] {
         return stop->check_not_stopped().has_value();
       }});
  SEQLINK_RETURN_IF_ERROR(lock);
  Result<Report> report = arguments.program.empty()
                              ? hold_until_signal(*lock, *stop, context.is_json)
                              : hold_during_program(*lock, *stop, arguments.program, context.is_json);
  // The key may have been deleted since the last renewal.
  const Result<void> released =
      context.client.get_value(arguments.key).and_then([&](const GetResult& holder) {
        const bool is_lost = !holder.entry || holder.entry->version != lock->get_fencing_token();
        if (is_lost && report && report->json.is_null()) report = report_loss(*lock);
        return lock->release();
      });
  // The lock then expires, which does not change the program's result.
  if (!released) std::ignore = report_error(released.error());
  return report;
}

Report make_leader_report(ElectedLeader&& leader) {
  Report report{.json = {{"fencing_token", leader.fencing_token}},
                .text = fmt::format("{}\t{}\n", leader.fencing_token, escape_text(leader.name))};
  set_bytes_field(report.json, "name", std::move(leader.name));
  return report;
}

void add_lock_commands(CLI::App& app, int& exit_status) {
  const auto arguments = std::make_shared<LockArguments>();
  const auto add_command = [&](CLI::App& parent, const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description);
    command.add_option("KEY", arguments->key, "The key that names the holder")->required();
    command.add_option("--wait", arguments->wait_s, "Seconds to wait (default: no limit)")
        ->check(make_range_validator(0, 1e7));
    return command;
  };
  const auto add_holder_options = [&](CLI::App& command) {
    command.add_option("PROGRAM", arguments->program,
                       "After --: a program to run, with the token in $SEQLINK_FENCING_TOKEN");
    command.add_option("--ttl", arguments->ttl_s, "Seconds that it outlives a stopped holder (default: 10)")
        ->check(make_ttl_validator());
    command.footer("Without a program, it prints the fencing token and holds on until a signal.");
    set_client_action(command, exit_status,
                      [=](const ClientContext& context) { return run_lock(context, *arguments); });
  };

  CLI::App& lock = add_command(app, "lock", "Wait for a lock, and hold it");
  lock.add_option("--value", arguments->value, "The value of the key, such as the holder's name");
  add_holder_options(lock);

  CLI::App& election =
      *app.add_subcommand("election", "Elect one of several processes")->require_subcommand(1);
  CLI::App& join = add_command(election, "join", "Wait until this candidate leads, and keep leading");
  join.add_option("NAME", arguments->value, "The candidate's name")->required();
  add_holder_options(join);

  CLI::App& leader =
      add_command(election, "leader", "Wait for a leader, and print its fencing token and name");
  leader.add_option("--after-token", arguments->after_token, "Wait for one with a higher token")
      ->transform(make_decimal_validator());
  set_client_action(leader, exit_status, [=](const ClientContext& context) {
    return context.client.wait_for_leader(arguments->key, arguments->after_token, arguments->get_timeout())
        .map(make_leader_report);
  });
}

const CommandRegistration kRegistration(add_lock_commands);

}  // namespace
}  // namespace seqlink::cli
