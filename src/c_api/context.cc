// The context and its loops.
#include "c_api/context.h"

#include "c_api/handlers.h"
#include "common/address.h"
#include "config/config_loader.h"
#include "seqlink/application_loop.h"

using namespace seqlink;
using namespace seqlink::c_api;

struct seqlink_loop {
  seqlink_context& context;
  std::unique_ptr<ApplicationLoop> loop;
  std::thread::id thread_id = std::this_thread::get_id();
};

namespace {

constexpr std::size_t kMaxRegionCount = 1024;

void check_outside_callback() {
  if (is_dispatching) throw_error({ErrorCode::called_in_handler, "it was called in a callback"});
}

seqlink_loop& require_own_loop(seqlink_loop* loop) {
  if (require_pointer(loop, "loop").thread_id != std::this_thread::get_id())
    throw_invalid_argument("loop belongs to another thread");
  check_outside_callback();
  return *loop;
}

BufferPool create_buffer_pool(const seqlink_options& options, ReleaseCallback on_release) {
  std::vector<BufferRegion> regions;
  for (const seqlink_buffer_region& region : read_struct_array(
           options.receive_regions, options.receive_region_count, "receive_regions", kMaxRegionCount)) {
    std::byte& memory = require_pointer(static_cast<std::byte*>(region.memory), "memory of a receive region");
    regions.push_back({{&memory, region.memory_bytes},
                       region.buffer_bytes,
                       std::max<std::size_t>(region.min_payload_bytes, 1)});
  }
  return regions.empty() ? BufferPool() : take_or_throw(BufferPool::create(regions, std::move(on_release)));
}

ProcessConfig read_process_config(const seqlink_options& options) {
  if (options.standalone_config == nullptr)
    return take_or_throw(load_process_config(&require_pointer(options.config_path, "config_path")));
  if (options.config_path != nullptr)
    throw_invalid_argument("options sets both config_path and standalone_config");
  const seqlink_standalone_config source = read_struct(options.standalone_config, "standalone_config");
  MessengerConfig config{.name = &require_pointer(source.name, "name"), .is_client = source.is_client};
  config.credentials = take_or_throw(
      load_credentials(&require_pointer(source.credentials_directory, "credentials_directory"), config.name));
  if (source.data_directory != nullptr) config.data_directory = source.data_directory;
  if (source.listen_address != nullptr)
    config.listen_address = take_or_throw(parse_address(source.listen_address));
  if (source.send_queue_limit_bytes > 0) config.send_queue_limit_bytes = source.send_queue_limit_bytes;
  if (source.inbox_limit_bytes > 0) config.inbox_limit_bytes = source.inbox_limit_bytes;
  if (source.session_timeout_ms > 0) config.session_timeout = to_duration(source.session_timeout_ms);
  return {.messenger = std::move(config)};
}

seqlink_context::Process create_process(const seqlink_options& options, ProcessConfig config,
                                        const BufferPool& receive_buffers,
                                        MonitorClientOptions store_options) {
  const auto apply_options = [&](MessengerConfig& messenger) {
    messenger.application_loops = true;
    messenger.dispatch_threads = std::max<std::size_t>(options.shard_count, 1);
    messenger.receive_buffers = receive_buffers;
    if (options.choose_shard == nullptr) return;
    messenger.choose_shard = [options](std::string_view peer_name) {
      return options.choose_shard(options.user_data, std::string(peer_name).c_str());
    };
  };
  if (options.standalone_config != nullptr) {
    apply_options(config.messenger);
    return std::make_unique<StandaloneProcess>(
        take_or_throw(Messenger::create(std::move(config.messenger), make_session_handlers(options))));
  }
  if (config.messenger.is_client) {
    apply_options(config.messenger);
    return take_or_throw(ClusterClient::create(config, make_session_handlers(options),
                                               make_map_change_handler(options), store_options));
  }
  ClusterConfig member_config = take_or_throw(load_cluster_config(options.config_path));
  apply_options(member_config.messenger);
  ClusterHandlers handlers{.on_map_change = make_map_change_handler(options)};
  if (options.on_retired != nullptr) {
    handlers.on_retired = [options](const RetirementNotice& notice) {
      options.on_retired(options.user_data, std::string(to_string(notice.cause)).c_str(),
                         notice.is_booting_again);
    };
  }
  return take_or_throw(
      ClusterMember::create(std::move(member_config), make_session_handlers(options), std::move(handlers)));
}

std::unique_ptr<seqlink_context> create_context(const seqlink_options& options) {
  MonitorClientOptions store_options;
  if (options.request_timeout_ms > 0) store_options.request_timeout = to_duration(options.request_timeout_ms);
  if (store_options.request_timeout > kMaxRequestTimeout) {
    throw_invalid_argument("request_timeout_ms is {}, expected at most {}", options.request_timeout_ms,
                           kMaxRequestTimeout / std::chrono::milliseconds(1));
  }
  ProcessConfig config = read_process_config(options);
  config.messenger.client_index = options.client_index;
  // A function that fails runs no callback.
  const auto on_release = std::make_shared<seqlink_release_callback>(nullptr);
  const BufferPool pool = create_buffer_pool(options, [on_release, user_data = options.user_data] {
    if (*on_release != nullptr) (*on_release)(user_data);
  });
  seqlink_context::Process process = create_process(options, config, pool, store_options);
  *on_release = options.on_regions_release;
  return std::make_unique<seqlink_context>(std::move(process), std::move(config), store_options);
}

}  // namespace

seqlink_context::seqlink_context(Process process, ProcessConfig config, MonitorClientOptions store_options)
    : process_(std::move(process)),
      config_(std::move(config)),
      store_options_(store_options),
      completions_(std::make_shared<CompletionQueue>(get_messenger())) {}

seqlink_context::~seqlink_context() {
  is_closing_ = true;
  request_threads_.wait_for_threads();  // A cancelled wait for a lock needs the store to leave the queue.
  completions_->run_outstanding_completions();  // And so does a lock that its callback frees.
  completions_->run_submissions();
  visit_process([](auto& process) { process.shutdown(); });
  {
    const MutexLock lock(store_mutex_);
    store_.reset();
  }
  completions_->close_queue();
}

Messenger& seqlink_context::get_messenger() const {
  return *visit_process([](const auto& process) { return &process.get_messenger(); });
}

MonitorClient& seqlink_context::get_store() {
  take_or_throw(fork_detector.check_process("the context"));
  if (is_closing_) throw_error({ErrorCode::shutting_down, "the context is closing"});
  if (is_standalone()) throw_error({ErrorCode::invalid_argument, kNoMonitorsMessage});
  if (const auto* client = std::get_if<std::unique_ptr<ClusterClient>>(&process_))
    return (*client)->get_monitor_client();
  const MutexLock lock(store_mutex_);
  if (store_) return *store_;
  // The daemon may have run for months. During a renewal, its files can hold a key of another certificate.
  auto store = MonitorClient::create(config::reload_process_config(config_), store_options_);
  store_ = store ? std::move(*store) : take_or_throw(MonitorClient::create(config_, store_options_));
  return *store_;
}

seqlink_status seqlink_open_context(const seqlink_options* options, seqlink_context** context) {
  return run_function(__func__, [&] {
    seqlink_context*& output = require_pointer(context, "context");
    output = create_context(read_struct(options, "options")).release();
  });
}

seqlink_status seqlink_close_context(seqlink_context* context) {
  return run_function(__func__, [&] {
    take_or_throw(require_pointer(context, "context").fork_detector.check_process("the context"));
    check_outside_callback();
    if (const std::size_t count = context->loop_count; count > 0)
      throw_invalid_argument("context has {} attached loops; call seqlink_detach_loop first", count);
    is_dispatching = is_application_thread = true;
    delete context;
    is_dispatching = false;
  });
}

seqlink_status seqlink_wait_until_ready(seqlink_context* context, uint64_t timeout_ms) {
  return run_function(__func__, [&] {
    check_outside_callback();
    return require_pointer(context, "context").visit_process([&](const auto& process) {
      if constexpr (std::is_same_v<decltype(process), const ClusterMember&>) {
        return process.wait_until_joined(to_duration(timeout_ms));
      } else {
        return process.wait_for_map(to_duration(timeout_ms));
      }
    });
  });
}

const char* seqlink_get_client_id(const seqlink_context* context) {
  return context == nullptr ? nullptr : context->get_client_id().c_str();
}

seqlink_status seqlink_boot_again(seqlink_context* context) {
  return run_function(__func__, [&] {
    require_pointer(context, "context").visit_process([](auto& process) {
      if constexpr (std::is_same_v<decltype(process), ClusterMember&>) {
        process.boot_again();
      } else {
        throw_invalid_argument("context is a client or is standalone, so it does not boot");
      }
    });
  });
}

seqlink_status seqlink_set_peer_address(seqlink_context* context, const char* peer_name,
                                        const char* address) {
  return run_function(__func__, [&] {
    if (!require_pointer(context, "context").is_standalone())
      throw_invalid_argument("context is not standalone, so the map has its peers' addresses");
    take_or_throw(context->fork_detector.check_process("the context"));
    take_or_throw(validate_name(&require_pointer(peer_name, "peer_name")));
    context->get_messenger().update_peer(
        peer_name, {.address = take_or_throw(parse_host_port(&require_pointer(address, "address")))});
  });
}

uint16_t seqlink_get_listen_port(const seqlink_context* context) {
  return context == nullptr ? 0 : context->get_messenger().get_listen_address().port;
}

size_t seqlink_get_max_message_bytes(const seqlink_context* context, uint32_t channel) {
  if (context == nullptr || channel >= kChannelCount) return 0;
  return context->get_messenger().get_max_message_bytes(static_cast<Channel>(channel));
}

seqlink_status seqlink_attach_loop(seqlink_context* context, size_t shard_index, seqlink_loop** loop) {
  return run_function(__func__, [&] {
    Messenger& messenger = require_pointer(context, "context").get_messenger();
    seqlink_loop*& output = require_pointer(loop, "loop");
    if (context->is_closing()) throw_error({ErrorCode::shutting_down, "the context is closing"});
    output =
        new seqlink_loop{*context, take_or_throw(ApplicationLoop::attach_thread(messenger, shard_index))};
    ++context->loop_count;
    is_application_thread = true;
  });
}

seqlink_status seqlink_detach_loop(seqlink_loop* loop) {
  return run_function(__func__, [&] {
    seqlink_context& context = require_own_loop(loop).context;
    delete loop;
    --context.loop_count;
  });
}

int seqlink_get_descriptor(const seqlink_loop* loop) {
  return loop == nullptr ? -1 : loop->loop->get_descriptor();
}

seqlink_status seqlink_process_events(seqlink_loop* loop) {
  return run_function(__func__, [&] {
    ApplicationLoop& application_loop = *require_own_loop(loop).loop;
    is_dispatching = true;
    const Expected<void, ErrorCode> result = application_loop.process_events();
    is_dispatching = false;
    return result;
  });
}
