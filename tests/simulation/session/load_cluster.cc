#include "simulation/session/load_cluster.h"

#include <cmath>
#include <list>

#include "flow/tenant_turn_queue.h"

namespace seqlink::session::simulation {
namespace {

constexpr Duration kTimeSlice = 10ms;
constexpr Duration kTenantTimeSlice = 500us;

thread_local bool is_in_message_handler = false;

struct LoadHeader {
  TimePoint scheduled_at;
  std::size_t source_index = 0;  // In the process that has started the operation.
  LoadPattern pattern = LoadPattern::echo;
  bool is_answer = false;
  std::uint32_t process_index = 0;
};

std::string get_daemon_name(std::size_t index) { return fmt::format("daemon.{}", index); }

}  // namespace

class LoadLink final : public PeerHost {
 public:
  LoadLink(LoadProcess& process, const std::string& peer_name);

  std::shared_ptr<SessionState> create_session() override { return std::make_shared<SessionState>(); }
  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] Duration get_round_trip_time() override;
  void send_frames(ConnectionId connection, wire::Bytes frames) override;
  void schedule_wakeup() override;
  // The cluster makes each connection once, and none fails.
  void start_dial(Duration /*delay*/, bool /*is_urgent*/) override {}
  void cancel_dial() override {}
  void set_active_connection(ConnectionId /*connection*/) override {}
  void close_connection(ConnectionId connection) override {
    check_that(may_end(), "P3: the load has closed connection {}", connection.value);
  }
  void handle_superseded(Incarnation own, Incarnation /*reported*/,
                         std::optional<TimePoint> /*start_time*/) override {
    check_that(false, "P2: incarnation {} is superseded without a restart", own.value);
  }

  // Whether the scenario may have ended its connection or its session.
  [[nodiscard]] bool may_end() const;

  LoadProcess& owner;
  Peer peer;
  bool needs_wakeup = false;
  bool is_ready = false;                  // It is in the queue of a process with a standby thread.
  std::optional<Channel> paused_channel;  // Until no reply is deferred.
};

class LoadProcess final : public SocketOwner {
 public:
  struct Source : LoadSource {
    TimePoint next_start_at = TimePoint::max();
    std::size_t running_count = 0;
    bool is_refused = false;  // Until a writable event.
    Payload payload{};
    Payload reply_payload{};
    std::deque<TimePoint> queued_operations{};  // Their scheduled times.
  };

  // A request whose confirmation the handler has deferred.
  struct HeldRequest {
    LoadLink* link = nullptr;
    std::shared_ptr<SessionState> session;
    SequenceNumber sequence;
    Channel channel = 0;
    CallTag tag;
    LoadHeader header{};
    std::shared_ptr<flow::TenantQuota::Charge> tenant_charge{};
  };

  LoadProcess(LoadCluster& load_cluster, std::size_t process_index, const std::string& name)
      : cluster(load_cluster),
        index(process_index),
        settings{.local_name = name,
                 .is_client = index >= cluster.options_.daemon_count,
                 .handshake_timeout = 60s,
                 .connection_timeout = 60s,
                 .session_timeout = MessengerConfig().session_timeout,
                 .send_budget = &send_budget,
                 .inbox_budget = &inbox_budget} {
    settings.target_queueing_delay = index < cluster.options_.first_unlimited_index
                                         ? cluster.options_.target_queueing_delay
                                         : Duration::zero();
    settings.is_in_message_handler = [] { return is_in_message_handler; };
    schedule_tick();
  }

  [[nodiscard]] std::size_t get_node_index() const override { return index; }
  [[nodiscard]] bool is_paused() const override { return false; }
  void handle_record(Socket& socket, wire::Bytes frames) override {
    unread_records_.emplace_back(socket.id, std::vector(frames.begin(), frames.end()));
    wake_loop();
  }
  void handle_partial_record(Socket& /*socket*/) override {}
  void handle_remote_close(Socket& socket) override {
    socket_links_[socket.id]->peer.handle_connection_error(socket.id, {ErrorCode::io_error, "closed"},
                                                           get_time());
    wake_loop();
  }
  void handle_writable(Socket& /*socket*/) override {}

  [[nodiscard]] TimePoint get_time() const { return cluster.scheduler_.get_time(); }

  void connect_to(LoadProcess& target) {
    LoadLink& link = get_link(target.settings.local_name);
    link.peer.set_dial_enabled(true, get_time());
    std::ignore = link.peer.open_session(get_time());
    const ConnectionId connection = cluster.network_.create_connection(*this, target).id;
    socket_links_[connection] = &link;
    link.peer.add_dialed_connection(connection, 1, get_time(), get_time());
  }

  void add_source(const LoadSource& description) {
    Source& source = sources.emplace_back(Source{description});
    source.payload = Payload::adopt_string(std::string(source.payload_bytes, 'x'));
    source.reply_payload = Payload::adopt_string(std::string(source.reply_bytes, 'x'));
    if (source.concurrency > 0) return wake_loop();
    source.next_start_at = get_time();
    advance_arrival(sources.size() - 1);
  }

  void remove_sources() {
    for (Source& source : sources) {
      source.next_start_at = TimePoint::max();
      source.concurrency = 0;
    }
  }

  void close_sessions() {
    remove_sources();
    for (auto& [name, link] : links_)
      link.peer.close_session(*link.peer.get_current_session(), ResetReason::local_close, get_time());
  }

  void kill_process() {
    remove_sources();
    is_killed_ = true;
    for (const auto& [connection, link] : socket_links_)
      cluster.network_.close_socket(cluster.network_.get_socket(connection));
  }

  [[nodiscard]] TenantStatuses list_tenants() const {
    TenantStatuses statuses;
    for (const auto& [name, link] : links_) link.peer.add_tenant_status(statuses);
    return statuses;
  }

  void wake_loop() {
    needs_round_ = true;
    if (is_killed_ || std::exchange(is_busy_, true)) return;
    ++cluster.busy_process_count_;
    start_round();
  }

  LoadCluster& cluster;
  const std::size_t index;
  flow::MemoryBudget send_budget{
      cluster.options_.limit_bytes, cluster.options_.limit_bytes / 16, {}, flow::BudgetKind::send};
  flow::MemoryBudget inbox_budget{cluster.options_.limit_bytes, cluster.options_.limit_bytes / 16};
  PeerSettings settings;
  std::deque<Source> sources;
  Duration handler_cost = cluster.options_.handler_cost;
  Duration scheduling_delay{};
  TimePoint paused_until;
  TimePoint blocked_until;
  bool has_sender_threads = false;

 private:
  LoadLink& get_link(const std::string& peer_name) {
    return links_.try_emplace(peer_name, *this, peer_name).first->second;
  }

  LoadLink& draw_other_daemon() {
    const std::size_t count = cluster.options_.daemon_count;
    const std::size_t offset = 1 + cluster.scheduler_.draw_below(index < count ? count - 1 : count);
    return get_link(get_daemon_name((index + offset) % count));
  }

  // The loop.

  void schedule_tick() {
    cluster.scheduler_.schedule_step(25ms, [this] {
      if (get_time() - ticked_at_ >= get_current_tick_interval(settings)) wake_loop();
      schedule_tick();
    });
  }

  // Runs `step` once the loop has had the CPU time that it has used so far.
  void continue_loop(std::function<void()> step) {
    const auto core_count = static_cast<Duration::rep>(cluster.options_.core_count);
    const auto thread_count = std::max(core_count, static_cast<Duration::rep>(cluster.busy_process_count_));
    const Duration delay = std::exchange(used_cpu_time_, {}) * thread_count / core_count;
    cluster.scheduler_.schedule_at(std::max(paused_until, get_time() + delay),
                                   [this, step = std::move(step)] {
                                     if (!is_killed_) step();
                                   });
  }

  void start_round() {
    paused_until = std::max(paused_until, get_time() + scheduling_delay);
    continue_loop([this] { read_records(); });
  }

  void read_records() {
    needs_round_ = false;
    for (const auto& [connection, record] : std::exchange(unread_records_, {})) {
      used_cpu_time_ += cluster.options_.record_cost;
      wire::Bytes frames = record;
      LoadLink*& link = socket_links_[connection];
      if (link == nullptr) {
        const auto identify = std::get<wire::Identify>(wire::decode_frame(frames).value());
        link = &get_link(std::string(identify.name));
        link->peer.add_accepted_connection(connection, identify, get_time());
      }
      link->peer.handle_frames(connection, frames, get_time());
    }
    const bool is_tick = get_time() - ticked_at_ >= get_current_tick_interval(settings);
    if (is_tick) ticked_at_ = get_time();
    for (auto& [name, link] : links_) {
      if (std::exchange(link.needs_wakeup, false)) link.peer.handle_wakeup(get_time());
      if (is_tick && link.peer.get_next_deadline() <= get_time()) link.peer.handle_tick(get_time(), {});
      if (SessionState* session = link.peer.get_current_session();
          link.paused_channel && session != nullptr && session->get_deferred_count() == 0)
        link.peer.set_paused(*session, *std::exchange(link.paused_channel, {}), false);
    }
    continue_loop([this] { dispatch_links(links_.begin()); });
  }

  [[nodiscard]] bool can_dispatch_event(const LoadLink& link) const {
    return get_time() >= blocked_until && link.peer.has_event();
  }

  void dispatch_turn(LoadLink& link, Duration end_time = kTimeSlice) {
    while (used_cpu_time_ < end_time && can_dispatch_event(link))
      dispatch_event(link, link.peer.take_event());
  }

  void queue_turn(LoadLink& link, bool is_backlog) {
    const SessionState* session = link.peer.get_current_session();
    const flow::Tenant* tenant = session != nullptr ? session->channels.get_tenant() : nullptr;
    if (tenant == nullptr || !cluster.options_.has_tenant_turns) return ready_links_.push_back(&link);
    tenant_turns_.push_turn({tenant, tenant->weight}, {&link, is_backlog});
  }

  void dispatch_tenant_turn() {
    tenant_turns_.run_next_turn([this](auto turn) {
      const Duration start_time = used_cpu_time_;
      dispatch_turn(*turn.session, start_time + kTenantTimeSlice);
      turn.session->is_ready = can_dispatch_event(*turn.session);
      if (turn.session->is_ready) queue_turn(*turn.session, true);
      return used_cpu_time_ - start_time;
    });
  }

  void dispatch_links(std::map<std::string, LoadLink>::iterator position) {
    for (; position != links_.end(); ++position) {
      LoadLink& link = position->second;
      if (cluster.options_.has_standby_thread || cluster.options_.has_tenant_turns) {
        if (can_dispatch_event(link) && !std::exchange(link.is_ready, true)) queue_turn(link, false);
        continue;
      }
      dispatch_turn(link);
      if (used_cpu_time_ > Duration::zero())
        return continue_loop([this, position] { dispatch_links(std::next(position)); });
    }
    if (!ready_links_.empty()) {
      LoadLink& link = *ready_links_.front();
      ready_links_.pop_front();
      link.is_ready = false;
      dispatch_turn(link);
    }
    if (!tenant_turns_.is_empty()) dispatch_tenant_turn();
    for (std::size_t source_index = 0; source_index < sources.size(); ++source_index)
      start_due_operations(source_index);
    for (auto& [name, link] : links_) {
      used_cpu_time_ += cluster.options_.record_cost * write_output(link);
      needs_round_ |= can_dispatch_event(link);
    }
    continue_loop([this] {
      if (needs_round_) return scheduling_delay > Duration::zero() ? start_round() : read_records();
      is_busy_ = false;
      --cluster.busy_process_count_;
    });
  }

  // Returns the record count.
  int write_output(LoadLink& link) const {
    int record_count = 0;
    for (std::array<std::byte, wire::kMaxRecordFrameBytes> buffer; link.peer.has_output(); ++record_count) {
      wire::FrameWriter writer(buffer);
      link.peer.write_frames(writer, get_time());
      link.send_frames(link.peer.get_active_connection(), writer.get_written_bytes());
    }
    return record_count;
  }

  // The sources.

  void advance_arrival(std::size_t source_index) {
    Source& source = sources[source_index];
    const double fraction = static_cast<double>(1 + cluster.scheduler_.draw_below(1 << 30)) / (1 << 30);
    source.next_start_at +=
        std::chrono::ceil<Duration>(-std::log(fraction) / source.operations_per_second * 1s);
    if (source.next_start_at < get_time()) return;
    cluster.scheduler_.schedule_at(source.next_start_at, [this, source_index] {
      has_sender_threads ? start_due_operations(source_index) : wake_loop();
    });
  }

  void start_due_operations(std::size_t source_index) {
    Source& source = sources[source_index];
    for (; source.next_start_at <= get_time(); advance_arrival(source_index)) {
      const bool is_admitted = source.queues_until_overloaded || source.is_waiting
                                   ? try_queue_operation(source)
                                   : try_start_operation(source_index, source.next_start_at);
      if (!is_admitted) ++cluster.results_[source.stream_index].refused_count;
    }
    // The wait of a waiting source starts when it is admitted.
    while (
        !source.queued_operations.empty() &&
        try_start_operation(source_index, source.is_waiting ? get_time() : source.queued_operations.front()))
      source.queued_operations.pop_front();
    while (source.running_count < source.concurrency && source.operation_count > 0 && !source.is_refused)
      source.is_refused = !try_start_operation(source_index, get_time());
  }

  bool try_queue_operation(Source& source) {
    const Peer& peer = get_link(get_daemon_name(source.target_index.value_or(0))).peer;
    if (!source.is_waiting && peer.is_overloaded(*peer.get_current_session(), source.channel)) return false;
    source.queued_operations.push_back(source.next_start_at);
    return true;
  }

  bool try_start_operation(std::size_t source_index, TimePoint scheduled_at) {
    Source& source = sources[source_index];
    LoadLink& link =
        source.target_index ? get_link(get_daemon_name(*source.target_index)) : draw_other_daemon();
    Message message{
        source.payload,
        MessageHeader::copy_from(LoadHeader{scheduled_at, source_index, source.pattern, /*is_answer=*/false,
                                            static_cast<std::uint32_t>(index)}),
        source.channel};
    SessionState& session = *link.peer.get_current_session();
    CallCallback callback = [](CallResult&) {};
    const bool is_accepted =
        source.pattern == LoadPattern::worker_call || source.pattern == LoadPattern::handler_call
            ? link.peer.start_call(session, message, TimePoint::max(), callback, nullptr, Overdraft::none)
                  .has_value()
            : link.peer
                  .send_message(session, message,
                                source.is_waiting ? Retry::by_waiting : Retry::when_writable)
                  .has_value();
    if (has_sender_threads) write_output(link);
    if (source.is_waiting && !is_accepted) ++cluster.results_[source.stream_index].blocked_count;
    source.running_count += is_accepted ? 1 : 0;
    source.operation_count -= is_accepted ? 1 : 0;
    cluster.accepted_count_ += is_accepted ? 1 : 0;
    cluster.unfinished_count_ += is_accepted ? 1 : 0;
    return is_accepted;
  }

  // The handlers.

  void dispatch_event(LoadLink& link, Event event) {
    check_that(event.kind != Event::Kind::reset || link.may_end(), "P3: the load has reset a session");
    if (event.kind == Event::Kind::writable) {
      for (Source& source : sources) source.is_refused = false;
    }
    if (event.kind != Event::Kind::message) return;
    used_cpu_time_ += handler_cost;
    HeldRequest request{&link, event.session, event.sequence, event.message.channel, event.message.call_tag};
    if (is_rejection_tag(request.tag)) return release_request(request, ReleasedBy::handler);
    check_that(event.message.header.copy_to(request.header), "P1: a message has lost its header");
    if (event.tenant_verdict.reached_limit != flow::TenantQuota::Limit::none) return reject_call(request);
    request.tenant_charge =
        std::make_shared<flow::TenantQuota::Charge>(std::move(event.tenant_verdict.charge));
    is_in_message_handler = true;
    if (handle_message(request, event.message.payload)) release_request(request, ReleasedBy::handler);
    is_in_message_handler = false;
  }

  static void release_request(const HeldRequest& request, ReleasedBy released_by) {
    if (request.tenant_charge) request.tenant_charge->release_request();
    request.link->peer.release_message(*request.session, request.channel, request.sequence, released_by);
  }

  void reject_call(const HeldRequest& request) {
    ++cluster.results_[get_source(request.header).stream_index].rejected_count;
    const Message rejection = make_rejection(get_call_id(request.tag), ErrorCode::resource_exhausted, {});
    std::ignore = request.link->peer.send_or_defer(*request.session, rejection, {}, Overdraft::unlimited);
    release_request(request, ReleasedBy::handler);
  }

  // Precondition: the header is that of an operation or of its answer, and not that of a forward.
  [[nodiscard]] Source& get_source(const LoadHeader& header) const {
    return cluster.processes_[header.process_index]->sources[header.source_index];
  }

  // Returns false if it defers the confirmation.
  bool handle_message(const HeldRequest& request, const Payload& payload) {
    const LoadHeader& header = request.header;
    if (!header.is_answer && header.pattern != LoadPattern::client_write)
      used_cpu_time_ += get_source(header).added_handler_cost;
    if (header.is_answer || header.pattern == LoadPattern::handler_message) {
      finish_operation(header, *request.link);
    } else if (header.pattern == LoadPattern::handler_call) {
      send_reply(request, make_answer_header(header), request.channel + 1);
    } else if (header.pattern == LoadPattern::forwarded_message) {
      Peer& target = get_link(get_daemon_name(0)).peer;
      const Message forward{payload, make_answer_header(header), static_cast<Channel>(request.channel + 1)};
      check_that(
          target.send_or_defer(*target.get_current_session(), forward, {}, Overdraft::unlimited).has_value(),
          "P4: a forward is refused");
    } else if (header.pattern == LoadPattern::echo) {
      const Message answer{.header = make_answer_header(header), .channel = request.channel};
      check_that(
          request.link->peer.send_message(*request.link->peer.get_current_session(), answer).has_value(),
          "P4: a handler's answer is refused");
    } else if (header.pattern == LoadPattern::worker_call || header.pattern == LoadPattern::worker_message) {
      submit_to_worker(request);
      return false;
    } else if (is_plain_tag(request.tag)) {
      replicate_write(request, payload);
      return false;
    } else if (is_request_tag(request.tag)) {
      send_reply(request, MessageHeader::copy_from(header), request.channel + 1);
    } else if (const auto write = writes_.find(header.source_index); ++write->second.second == 2) {
      finish_request(writes_.extract(write).mapped().first, 3);
    }
    return true;
  }

  static MessageHeader make_answer_header(LoadHeader header) {
    header.is_answer = true;
    return MessageHeader::copy_from(header);
  }

  void finish_operation(const LoadHeader& header, const LoadLink& link) {
    Source& source = get_source(header);
    --source.running_count;
    if (header.process_index != index && source.concurrency > 0)
      cluster.processes_[header.process_index]->wake_loop();
    --cluster.unfinished_count_;
    LoadResults& results = cluster.results_[source.stream_index];
    results.waits.push_back(get_time() - header.scheduled_at);
    results.scheduled_times.push_back(header.scheduled_at);
    results.served_sessions.emplace(index, link.peer.get_name());
  }

  void replicate_write(const HeldRequest& request, const Payload& payload) {
    writes_.emplace(++last_write_id_, std::pair(request, 0));
    for (int count = 0; count < 2; ++count) {
      Peer& replica = draw_other_daemon().peer;
      Message message{payload,
                      MessageHeader::copy_from(LoadHeader{{}, last_write_id_, LoadPattern::client_write}),
                      static_cast<Channel>(request.channel + 1)};
      CallCallback callback = [](CallResult&) {};
      const DeferralHolds holds;
      check_that(replica
                     .start_call(*replica.get_current_session(), message, TimePoint::max(), callback, &holds,
                                 Overdraft::unlimited)
                     .has_value(),
                 "P4: a forward is refused");
    }
  }

  static void send_reply(const HeldRequest& request, const MessageHeader& header, int channel,
                         const Payload& payload = {}) {
    Peer& peer = request.link->peer;
    SessionState& session = *request.session;
    if (session.reset_reason) return;
    Message reply{payload, header, static_cast<Channel>(channel)};
    if (is_plain_tag(request.tag)) {
      peer.record_reply(session, request.channel);
    } else {
      reply.call_tag = make_reply_tag(get_call_id(request.tag));
    }
    check_that(
        peer.send_or_defer(session, reply, {}, Overdraft::unlimited).has_value() || request.link->may_end(),
        "P4: a reply is refused");
    if (payload.empty() || session.get_deferred_count() == 0) return;
    request.link->paused_channel = request.channel;
    peer.set_paused(session, request.channel, true, /*is_for_deferral_only=*/true);
  }

  void finish_request(const HeldRequest& request, int channel_offset) {
    const LoadHeader& header = request.header;
    if (header.pattern == LoadPattern::worker_message) {
      finish_operation(header, *request.link);
    } else {
      send_reply(request, make_answer_header(header), request.channel + channel_offset,
                 get_source(header).reply_payload);
    }
    release_request(request, ReleasedBy::worker);
  }

  // The worker.

  void submit_to_worker(const HeldRequest& request) {
    const LoadOptions& options = cluster.options_;
    if (get_certificate_name(request.link->peer.get_name()) == cluster.hung_tenant_name_)
      return request.link->peer.exempt_request(*request.session, request.channel, request.sequence,
                                               cluster.hung_stall_time_);
    const std::optional<Duration> source_time = get_source(request.header).worker_time;
    if (source_time || options.worker_kind == WorkerKind::parallel) {
      const Duration mean_time = source_time.value_or(options.worker_time);
      const Duration range = mean_time * options.worker_time_range_percent / 100;
      const Duration time = mean_time - range / 2 + cluster.scheduler_.draw_duration(range);
      const auto position = parallel_requests_.insert(parallel_requests_.end(), request);
      return cluster.scheduler_.schedule_step(time, [this, position] {
        finish_worker_request(*position);
        parallel_requests_.erase(position);
      });
    }
    ++queued_request_count_;
    start_worker();
    const bool is_fair = options.worker_kind == WorkerKind::tenant_round_robin;
    worker_queues_[std::string(is_fair ? get_certificate_name(request.link->peer.get_name()) : "")].push_back(
        request);
  }

  void start_worker() {
    if (queued_request_count_ < cluster.options_.min_group_size ||
        busy_worker_count_ >= std::min(queued_request_count_, cluster.options_.worker_count))
      return;
    ++busy_worker_count_;
    cluster.scheduler_.schedule_step(cluster.options_.worker_time, [this] { run_worker(); });
  }

  void run_worker() {
    if (get_time() < cluster.workers_blocked_until_)
      return cluster.scheduler_.schedule_at(cluster.workers_blocked_until_, [this] { run_worker(); });
    do {
      auto queue = worker_queues_.upper_bound(served_tenant_);
      if (queue == worker_queues_.end()) queue = worker_queues_.begin();
      served_tenant_ = queue->first;
      finish_worker_request(queue->second.front());
      queue->second.pop_front();
      --queued_request_count_;
      if (queue->second.empty()) worker_queues_.erase(queue);
    } while (cluster.options_.worker_kind == WorkerKind::group_commit && !worker_queues_.empty());
    --busy_worker_count_;
    start_worker();
  }

  void finish_worker_request(const HeldRequest& request) {
    finish_request(request, 1);
    write_output(*request.link);
    if (request.link->peer.has_event()) wake_loop();
  }

  std::map<std::string, LoadLink> links_;
  std::map<ConnectionId, LoadLink*> socket_links_;
  std::deque<LoadLink*> ready_links_;
  flow::TenantTurnQueue<LoadLink*> tenant_turns_;
  std::vector<std::pair<ConnectionId, std::vector<std::byte>>> unread_records_;
  std::map<std::size_t, std::pair<HeldRequest, int>> writes_;  // By ID, with the count of replicas' replies.
  std::size_t last_write_id_ = 0;
  std::map<std::string, std::deque<HeldRequest>> worker_queues_;
  // Not in the scheduler's steps, where their sessions would outlive the memory budgets.
  std::list<HeldRequest> parallel_requests_;
  std::string served_tenant_;
  std::size_t queued_request_count_ = 0;  // Includes those of busy workers.
  std::size_t busy_worker_count_ = 0;
  Duration used_cpu_time_{};  // In the current step.
  TimePoint ticked_at_;
  bool is_busy_ = false;
  bool needs_round_ = false;
  bool is_killed_ = false;
};

LoadLink::LoadLink(LoadProcess& process, const std::string& peer_name)
    : owner(process),
      peer(owner.settings, *this, peer_name, {{1}, owner.index + 1}, owner.cluster.scheduler_.draw_number()) {
}

TimePoint LoadLink::get_time() const { return owner.get_time(); }

bool LoadLink::may_end() const {
  const std::string_view client_name = owner.settings.is_client ? std::string_view(owner.settings.local_name)
                                                                : get_certificate_name(peer.get_name());
  return owner.cluster.ended_tenant_names_.contains(std::string(client_name));
}

Duration LoadLink::get_round_trip_time() {
  Network& network = owner.cluster.network_;
  return network.get_round_trip_time(network.get_socket(peer.get_active_connection()));
}

void LoadLink::send_frames(ConnectionId connection, wire::Bytes frames) {
  Network& network = owner.cluster.network_;
  network.send_record(network.get_socket(connection), frames);
}

void LoadLink::schedule_wakeup() {
  needs_wakeup = true;
  owner.wake_loop();
}

Duration LoadResults::get_wait_percentile(double percent, TimePoint start_time) const {
  std::vector<Duration> sorted_waits;
  for (std::size_t index = 0; index < waits.size(); ++index) {
    if (scheduled_times[index] >= start_time) sorted_waits.push_back(waits[index]);
  }
  if (sorted_waits.empty()) return Duration::max();
  std::ranges::sort(sorted_waits);
  return sorted_waits[static_cast<std::size_t>(static_cast<double>(sorted_waits.size() - 1) * percent / 100)];
}

LoadCluster::LoadCluster(std::uint64_t seed, LoadOptions options)
    : options_(std::move(options)), scheduler_(seed, /*is_tracing=*/false) {
  for (std::size_t index = 0; index < options_.daemon_count + options_.client_names.size(); ++index) {
    const std::string name = index < options_.daemon_count
                                 ? get_daemon_name(index)
                                 : options_.client_names[index - options_.daemon_count];
    LoadProcess& process = *processes_.emplace_back(std::make_unique<LoadProcess>(*this, index, name));
    for (std::size_t target_index = 0; target_index < std::min(index, options_.daemon_count); ++target_index)
      process.connect_to(*processes_[target_index]);
  }
  run_for(1s);
}

LoadCluster::~LoadCluster() = default;

void LoadCluster::add_source(const LoadSource& source) {
  processes_[source.process_index]->add_source(source);
}

void LoadCluster::remove_sources() {
  for (const auto& process : processes_) process->remove_sources();
}

void LoadCluster::close_client_sessions(std::size_t process_index) {
  ended_tenant_names_.insert(processes_[process_index]->settings.local_name);
  processes_[process_index]->close_sessions();
}

void LoadCluster::kill_client(std::size_t process_index) {
  ended_tenant_names_.insert(processes_[process_index]->settings.local_name);
  processes_[process_index]->kill_process();
}

TenantStatus LoadCluster::get_tenant_status(std::size_t process_index, const std::string& tenant_name) const {
  return processes_[process_index]->list_tenants().at(tenant_name);
}

void LoadCluster::pause_loop(std::size_t process_index, Duration duration) {
  processes_[process_index]->paused_until = scheduler_.get_time() + duration;
}

void LoadCluster::block_handlers(std::size_t process_index, Duration duration) {
  processes_[process_index]->blocked_until = scheduler_.get_time() + duration;
}

void LoadCluster::set_handler_cost(std::size_t process_index, Duration cost) {
  processes_[process_index]->handler_cost = cost;
}

void LoadCluster::set_scheduling_delay(std::size_t process_index, Duration delay) {
  processes_[process_index]->scheduling_delay = delay;
}

void LoadCluster::set_tenant_limits(std::size_t process_index, TenantLimitTable table) {
  processes_[process_index]->settings.tenants->set_limits(
      std::make_shared<TenantLimitTable>(std::move(table)));
}

void LoadCluster::enable_sender_threads(std::size_t process_index) {
  processes_[process_index]->has_sender_threads = true;
}

std::size_t LoadCluster::get_peak_bytes() const {
  std::size_t bytes = 0;
  for (const auto& process : processes_)
    bytes = std::max({bytes, process->send_budget.get_peak_bytes(), process->inbox_budget.get_peak_bytes()});
  return bytes;
}

}  // namespace seqlink::session::simulation
