#include "load_generator.h"

#include <cmath>

namespace audit {
namespace {

using namespace std::chrono_literals;

// Log-uniform, from 0 to max_bytes.
std::uint32_t draw_size(std::mt19937& random, std::uint32_t max_bytes) {
  return static_cast<std::uint32_t>(std::pow(max_bytes + 1.0, std::generate_canonical<double, 32>(random))) -
         1;
}

template <typename T>
const T& draw_element(std::mt19937& random, const std::vector<T>& elements) {
  return elements[random() % elements.size()];
}

}  // namespace

LoadGenerator::LoadGenerator(LoadOptions options, Traffic& traffic, seqlink::Messenger& messenger)
    : traffic_(traffic), messenger_(messenger), options_(std::move(options)) {
  for (int index = 0; index < options_.send_threads; ++index) {
    start_thread(&LoadGenerator::send_ordinary_message, options_.ordinary_rate / options_.send_threads);
  }
  start_thread(&LoadGenerator::send_ring_message, options_.ring_rate);
  start_thread(&LoadGenerator::send_large_message, options_.large_rate);
  for (const std::string& name : options_.target_names) {
    start_thread([&name](LoadGenerator& self, Random& random) { self.send_max_size_message(name, random); },
                 options_.max_size_rate_per_peer);
  }
  start_thread(&LoadGenerator::start_call, options_.call_rate);
  start_thread(&LoadGenerator::sample_confirmations, 20);
}

LoadGenerator::~LoadGenerator() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

void LoadGenerator::start_thread(Step step, double rate) {
  if (rate == 0) return;
  const auto interval = std::chrono::duration_cast<seqlink::Duration>(1s / rate);
  threads_.emplace_back([this, step = std::move(step), interval,
                         seed = options_.seed + threads_.size()](const std::stop_token& stop) {
    Random random(seed);
    seqlink::TimePoint due_time = seqlink::Clock::now();
    while (!stop.stop_requested()) {
      const seqlink::TimePoint now = seqlink::Clock::now();
      if (now < due_time) {
        std::this_thread::sleep_for(std::clamp<seqlink::Duration>(due_time - now, 4ms, 100ms));
        continue;
      }
      step(*this, random);
      due_time = std::max(due_time, now - 50ms) + interval;
    }
  });
}

seqlink::Result<seqlink::Session> LoadGenerator::open_random_session(Random& random) {
  return messenger_.open_session(draw_element(random, options_.target_names));
}

void LoadGenerator::send_ordinary_message(Random& random) {
  const auto session = open_random_session(random);
  if (!session) return;
  const seqlink::Channel channel = draw_element(random, options_.ordinary_channels);
  const std::uint32_t max_bytes = options_.ordinary_max_bytes.at(channel);
  const MessageSpec spec{
      .payload_bytes = draw_size(random, random() % 4 == 0 ? max_bytes : std::min(max_bytes, 4096U)),
      .pattern_offset = static_cast<std::uint32_t>(random()),
      .channel = channel,
      .action = random() % 4 == 0 ? Action::reply : Action::consume};
  const auto timeout = random() % 20 == 0 ? std::optional<seqlink::Duration>(2ms) : std::nullopt;
  const seqlink::Payload payload = traffic_.make_payload(spec);
  traffic_.send_message(*session, spec, payload, timeout);
  if (random() % 16 != 0) return;
  if (const auto replica = open_random_session(random)) traffic_.send_message(*replica, spec, payload);
}

void LoadGenerator::send_ring_message(Random& random) {
  const auto session = messenger_.open_session(options_.next_hop_name);
  if (!session) return;
  const bool has_max_size = random() % 100 < options_.ring_max_size_percent;
  const MessageSpec spec{
      .payload_bytes = has_max_size ? options_.ring_max_bytes : draw_size(random, options_.ring_max_bytes),
      .pattern_offset = static_cast<std::uint32_t>(random()),
      .channel = draw_element(random, options_.ring_channels),
      .action = Action::forward,
      .remaining_hops = static_cast<std::uint16_t>(1 + random() % options_.ring_max_hops)};
  traffic_.send_message(*session, spec, traffic_.make_payload(spec), 100ms);
}

void LoadGenerator::send_large_message(Random& random) {
  const auto session = open_random_session(random);
  if (!session) return;
  const auto max_bytes = static_cast<std::uint32_t>(messenger_.get_max_message_bytes(kLargeChannel));
  const std::vector<std::uint32_t> sizes{max_bytes, max_bytes, max_bytes + 1,
                                         max_bytes - draw_size(random, max_bytes),
                                         static_cast<std::uint32_t>(random() % max_bytes)};
  const MessageSpec spec{.payload_bytes = draw_element(random, sizes),
                         .pattern_offset = static_cast<std::uint32_t>(random()),
                         .channel = kLargeChannel};
  traffic_.send_message(*session, spec, traffic_.make_payload(spec), options_.large_timeout_ms * 1ms);
}

void LoadGenerator::send_max_size_message(const std::string& peer_name, Random& random) {
  const auto session = messenger_.open_session(peer_name);
  if (!session) return;
  const MessageSpec spec{
      .payload_bytes = static_cast<std::uint32_t>(messenger_.get_max_message_bytes(kLargeChannel)),
      .pattern_offset = static_cast<std::uint32_t>(random()),
      .channel = kLargeChannel};
  traffic_.send_message(*session, spec, traffic_.make_payload(spec), options_.large_timeout_ms * 1ms);
}

void LoadGenerator::start_call(Random& random) {
  const auto session = open_random_session(random);
  if (!session) return;
  const MessageSpec spec{.payload_bytes = draw_size(random, 2000),
                         .pattern_offset = static_cast<std::uint32_t>(random()),
                         .channel = kCallChannel};
  // The short timeouts race with the reply.
  const std::vector<seqlink::Duration> timeouts{200us, 2ms, 1s, 20s};
  traffic_.start_call(*session, spec, draw_element(random, timeouts));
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
  for (seqlink::Channel channel = 0; channel < kCallReplyChannel; ++channel) {
    TrafficRecord& record = traffic_.start_record(*session);
    record.channel = channel;
    record.sequence = session->get_confirmed_sequence(channel).value;
    record.end_ns = get_time_ns();
    Traffic::publish_record(record, TrafficKind::confirmation);
  }
}

}  // namespace audit
