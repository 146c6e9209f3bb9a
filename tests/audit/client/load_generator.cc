#include "load_generator.h"

#include <cmath>

namespace audit {
namespace {

using namespace std::chrono_literals;

// scenarios.py keeps ordinary messages off these channels when it enables their traffic.
constexpr seqlink::Channel kRingChannel = 2;
constexpr seqlink::Channel kLargeChannel = 3;

// Log-uniform, from 0 to max_bytes.
std::uint32_t draw_size(std::mt19937& random, std::uint32_t max_bytes) {
  return static_cast<std::uint32_t>(std::pow(max_bytes + 1.0, std::generate_canonical<double, 32>(random))) -
         1;
}

}  // namespace

LoadGenerator::LoadGenerator(const Json& options, Traffic& traffic, seqlink::Messenger& messenger)
    : traffic_(traffic),
      messenger_(messenger),
      target_names_(options.at("target_names")),
      next_hop_name_(options.at("next_hop_name")),
      ordinary_channels_(options.at("ordinary_channels").get<std::vector<seqlink::Channel>>()),
      ordinary_max_bytes_(options.at("ordinary_max_bytes")),
      ring_max_bytes_(options.at("ring_max_bytes")),
      seed_(options.at("seed")) {
  const auto get_interval = [&](const char* rate_key) {
    return std::chrono::duration_cast<seqlink::Duration>(1s / options.at(rate_key).get<double>());
  };
  const int thread_count = options.at("send_threads");
  for (int index = 0; index < thread_count; ++index) {
    start_thread(&LoadGenerator::send_ordinary_message, get_interval("ordinary_rate") * thread_count);
  }
  if (options.at("ring_rate") > 0) start_thread(&LoadGenerator::send_ring_message, get_interval("ring_rate"));
  if (options.at("large_rate") > 0)
    start_thread(&LoadGenerator::send_large_message, get_interval("large_rate"));
  start_thread(&LoadGenerator::sample_confirmations, 50ms);
}

LoadGenerator::~LoadGenerator() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

void LoadGenerator::start_thread(Step step, seqlink::Duration interval) {
  threads_.emplace_back([this, step, interval, seed = seed_ + threads_.size()](const std::stop_token& stop) {
    Random random(seed);
    seqlink::TimePoint due_time = seqlink::Clock::now();
    while (!stop.stop_requested()) {
      const seqlink::TimePoint now = seqlink::Clock::now();
      if (now < due_time) {
        std::this_thread::sleep_for(std::clamp<seqlink::Duration>(due_time - now, 4ms, 100ms));
        continue;
      }
      (this->*step)(random);
      due_time = std::max(due_time, now - 50ms) + interval;
    }
  });
}

seqlink::Result<seqlink::Session> LoadGenerator::open_random_session(Random& random) {
  return messenger_.open_session(target_names_[random() % target_names_.size()]);
}

void LoadGenerator::send_ordinary_message(Random& random) {
  const auto session = open_random_session(random);
  if (!session) return;
  const MessageSpec spec{.payload_bytes = draw_size(random, random() % 10 == 0 ? ordinary_max_bytes_ : 4096),
                         .pattern_offset = static_cast<std::uint32_t>(random()),
                         .channel = ordinary_channels_[random() % ordinary_channels_.size()],
                         .action = random() % 4 == 0 ? Action::reply : Action::consume};
  const auto timeout = random() % 20 == 0 ? std::optional<seqlink::Duration>(2ms) : std::nullopt;
  traffic_.send_message(*session, spec, traffic_.make_payload(spec), timeout);
}

void LoadGenerator::send_ring_message(Random& random) {
  const auto session = messenger_.open_session(next_hop_name_);
  if (!session) return;
  const MessageSpec spec{.payload_bytes = draw_size(random, ring_max_bytes_),
                         .pattern_offset = static_cast<std::uint32_t>(random()),
                         .channel = kRingChannel,
                         .action = Action::forward,
                         .remaining_hops = static_cast<std::uint16_t>(1 + random() % 8)};
  traffic_.send_message(*session, spec, traffic_.make_payload(spec), 100ms);
}

void LoadGenerator::send_large_message(Random& random) {
  const auto session = open_random_session(random);
  if (!session) return;
  const auto max_bytes = static_cast<std::uint32_t>(messenger_.get_max_message_bytes());
  const std::uint32_t sizes[] = {max_bytes, max_bytes, max_bytes + 1,
                                 max_bytes - draw_size(random, max_bytes),
                                 static_cast<std::uint32_t>(random() % max_bytes)};
  const MessageSpec spec{.payload_bytes = sizes[random() % std::size(sizes)],
                         .pattern_offset = static_cast<std::uint32_t>(random()),
                         .channel = kLargeChannel};
  traffic_.send_message(*session, spec, traffic_.make_payload(spec), 1s);
}

void LoadGenerator::sample_confirmations(Random& random) {
  const auto session = open_random_session(random);
  if (!session) return;
  // A flush makes the peer ack early, so most samples go without one.
  if (random() % 8 == 0) {
    TrafficRecord& record = traffic_.start_record(*session);
    const auto result = session->flush(50ms);
    record.end_ns = get_time_ns();
    record.result = result ? kOkResult : encode_error(result.error());
    Traffic::publish_record(record, TrafficKind::flush);
  }
  for (seqlink::Channel channel = 0; channel < seqlink::kChannelCount; ++channel) {
    TrafficRecord& record = traffic_.start_record(*session);
    record.channel = channel;
    record.sequence = session->get_confirmed_sequence(channel).value;
    record.end_ns = get_time_ns();
    Traffic::publish_record(record, TrafficKind::confirmation);
  }
}

}  // namespace audit
