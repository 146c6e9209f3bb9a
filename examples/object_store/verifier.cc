// The client's workload: it increments counters, and checks what each daemon then holds.
#include <seqlink/retry_budget.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <limits>
#include <random>
#include <syncstream>

#include "client.h"

namespace object_store {
namespace {

// The low half of a version's number counts the object's writes.
constexpr std::uint64_t kCountMask = std::numeric_limits<std::uint32_t>::max();

// Ends one thread of the workload.
struct FencedError {};

class ObjectVerifier {
 public:
  ObjectVerifier(Client& client, seqlink::RetryBudget& retry_budget, std::vector<std::string> daemon_names,
                 std::string name)
      : client_(client),
        retry_budget_(retry_budget),
        daemon_names_(std::move(daemon_names)),
        name_(std::move(name)) {
    std::uint64_t answered_mask = 0;
    retry_until_succeeded("no majority answers for " + name_, [&] {
      for (std::size_t index = 0; index < daemon_names_.size(); ++index) {
        const Client::Reply object = client_.read_object(daemon_names_[index], Kind::get_version, name_);
        if (!check_not_fenced(object)) continue;
        version_ = std::max(version_, object->version);
        answered_mask |= std::uint64_t{1} << index;
      }
      return is_majority(answered_mask, daemon_names_.size());
    });
  }

  void write_and_verify() {
    version_ = {client_.get_fencing_token(), version_.number + 1};
    Client::Reply reply;
    retry_budget_.record_request();
    std::optional<seqlink::MapEpoch> failed_epoch;
    retry_until_succeeded("writes of " + name_ + " keep failing", [&] {
      // A failure without a new table can mean overload, which a retry would increase.
      const seqlink::MapEpoch epoch = client_.get_placement_epoch();
      if (std::exchange(failed_epoch, epoch) == epoch && !retry_budget_.try_acquire_retry()) return false;
      reply = client_.write_object(name_, {version_, make_data(version_)});
      return check_not_fenced(reply);
    });
    std::osyncstream(std::cout) << name_ << ' ' << (version_.number & kCountMask) << '\n' << std::flush;
    const std::uint64_t holder_mask = reply->holder_mask;
    const std::string description =
        "acknowledged version " + std::to_string(version_.number) + " of " + name_;
    exit_unless(is_majority(holder_mask, daemon_names_.size()), "no majority has " + description);
    // One daemon may have lost its disk since, and wait for its repair.
    int loss_count = 0;
    for (std::size_t index = 0; index < daemon_names_.size(); ++index) {
      if ((holder_mask >> index & 1) == 0 || read_version(index).value_or(version_) == version_) continue;
      std::cerr << daemon_names_[index] + " has lost " + description + '\n';
      exit_unless(++loss_count <= 1, description + " is lost");
    }
  }

  void wait_until_repaired() const {
    for (std::size_t index = 0; index < daemon_names_.size(); ++index) {
      retry_until_succeeded(name_ + " is not repaired on " + daemon_names_[index],
                            [&] { return read_version(index) == version_; });
    }
  }

 private:
  static constexpr auto kRetryTimeout = 100s;

  [[nodiscard]] seqlink::Payload make_data(Version version) const {
    std::mt19937_64 generator(std::hash<std::string>()(name_) + version.fencing_token + version.number);
    std::string data(version.number == 0 ? 0 : std::size_t{512} << generator() % 10, '\0');
    std::ranges::generate(data, [&] { return static_cast<char>(generator()); });
    return seqlink::Payload::adopt_string(std::move(data));
  }

  // Also checks the data.
  [[nodiscard]] std::optional<Version> read_version(std::size_t daemon_index) const {
    const Client::Reply object = client_.read_object(daemon_names_[daemon_index], Kind::read, name_);
    if (!object) return std::nullopt;
    exit_unless(
        object->version <= version_ && object->data.get_text() == make_data(object->version).get_text(),
        daemon_names_[daemon_index] + " holds a value of " + name_ + " that was never written");
    return object->version;
  }

  // Returns whether the call has succeeded.
  static bool check_not_fenced(const Client::Reply& reply) {
    if (!reply && reply.error() == seqlink::ErrorCode::fenced) throw FencedError();
    return reply.has_value();
  }

  static void retry_until_succeeded(const std::string& error, const std::function<bool()>& try_operation) {
    for (const auto deadline = seqlink::Clock::now() + kRetryTimeout; !try_operation();
         std::this_thread::sleep_for(kRetryDelay))
      exit_unless(seqlink::Clock::now() < deadline, error);
  }

  Client& client_;
  seqlink::RetryBudget& retry_budget_;
  std::vector<std::string> daemon_names_;
  std::string name_;
  Version version_;
};

}  // namespace

// Each thread has a volume. It increments one object that every holder of the lock uses, and leaves others
// behind that only a repair can restore.
void run_client(const std::filesystem::path& config_path, const std::vector<std::string>& daemon_names) {
  constexpr int kThreadCount = 8;
  constexpr int kWritesPerObject = 10;
  Client client(get_value_or_exit(seqlink::load_process_config(config_path)), daemon_names);
  seqlink::RetryBudget retry_budget;
  std::atomic<int> fenced_count = 0;
  const auto write_volume = [&](const std::stop_token& stop_token, const std::string& volume) {
    try {
      std::deque<ObjectVerifier> verifiers;
      verifiers.emplace_back(client, retry_budget, daemon_names, volume + "-counter");
      for (int count = 0; count == 0 || !stop_token.stop_requested(); ++count) {
        verifiers.front().write_and_verify();
        if (count % kWritesPerObject == 0) {
          verifiers.emplace_back(
              client, retry_budget, daemon_names,
              volume + '-' + std::to_string(client.get_fencing_token()) + '-' + std::to_string(count));
        }
        verifiers.back().write_and_verify();
      }
      for (const ObjectVerifier& verifier : verifiers) verifier.wait_until_repaired();
    } catch (const FencedError&) {
      if (++fenced_count == kThreadCount || stop_token.stop_requested()) exit_as_fenced();
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index)
    threads.emplace_back(write_volume, "volume" + std::to_string(index));
  std::cin.tie(nullptr);
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  for (std::jthread& thread : threads) thread.request_stop();
  threads.clear();
  if (fenced_count > 0) exit_as_fenced();
}

}  // namespace object_store
