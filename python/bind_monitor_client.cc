#include <condition_variable>
#include <deque>
#include <mutex>

#include "bind_map.h"
#include "bind_transaction.h"
#include "call_site.h"
#include "closable_client.h"
#include "common/fork.h"
#include "common/result.h"
#include "seqlink/monitor_client.h"
#include "support.h"

namespace seqlink::python {
namespace {

using py::literals::operator""_a;

using Self = const ClosableClient&;

// The handlers of signals and `on_progress` run on this thread. An exception in either cancels the backup.
BackupStatus write_backup(Self self, const std::filesystem::path& path,
                          const std::optional<py::function>& on_progress) {
  return self.call_interruptibly([&](MonitorClient& client, const ClosableClient::GilRunner& run_with_gil) {
    return client.write_backup(path, [&](BackupStatus status) {
      return run_with_gil([&] {
        if (on_progress) (*on_progress)(std::move(status));
      });
    });
  });
}

WriteResult compare_and_set(Self self, std::string key, std::optional<std::string> value,
                            std::optional<std::uint64_t> expected_version,
                            std::optional<std::string> expected_value) {
  if (expected_version.has_value() == expected_value.has_value()) {
    raise_error({ErrorCode::invalid_argument, "give exactly one of expected_version and expected_value"});
  }
  WriteCondition condition = expected_version ? WriteCondition(ExpectedVersion{*expected_version})
                                              : WriteCondition(ExpectedValue{std::move(*expected_value)});
  return self.call_client([&](MonitorClient& client) {
    return client.compare_and_set(std::move(key), std::move(condition), std::move(value));
  });
}

// A Watch that holds the next change until Python returns it, so that neither a signal nor the cancellation
// of a coroutine can lose one.
class BufferedWatch : public std::enable_shared_from_this<BufferedWatch> {
 public:
  explicit BufferedWatch(Watch watch) : watch_(std::move(watch)) {}

  // Waits up to `timeout` until take_change has a change. Runs without the GIL.
  Result<void> fetch_change(Duration timeout) {
    SEQLINK_RETURN_IF_ERROR(fork_detector_.check_process("wait_for_change"));
    std::unique_lock lock(mutex_);
    if (is_fetching_) fetch_finished_.wait_for(lock, timeout);
    if (is_fetching_ || !changes_.empty()) return {};
    is_fetching_ = true;
    version_before_fetch_ = watch_.get_version();
    lock.unlock();
    Result<std::optional<KeyChange>> change = watch_.wait_for_change(timeout);
    lock.lock();
    is_fetching_ = false;
    fetch_finished_.notify_all();
    SEQLINK_RETURN_IF_ERROR(change);
    if (*change) changes_.push_back(std::move(**change));
    return {};
  }

  // Returns None after `timeout_seconds`.
  py::object wait_for_change(CallSite::Callee callee, std::optional<double> timeout_seconds) {
    const CallSite call_site(callee);
    Result<void> result;
    std::optional<KeyChange> change;
    retry_until_timeout(
        timeout_seconds, [&](Duration timeout) { result = fetch_change(timeout); },
        [&] {
          call_site.check_not_awaited("wait_for_change");
          get_value_or_raise(result);
          run_signal_handlers();
          change = take_change();
          return change.has_value();
        });
    if (!change) return py::none();
    py::object object = py::cast(std::move(*change));
    call_site.protect_results({object.ptr()}, [weak_watch = weak_from_this()](py::handle discarded_object) {
      if (const auto watch = weak_watch.lock()) watch->restore_change(discarded_object.cast<KeyChange>());
    });
    return object;
  }

  [[nodiscard]] bool has_change() {
    const std::lock_guard lock(mutex_);
    return !changes_.empty();
  }

  [[nodiscard]] std::uint64_t get_version() {
    get_value_or_raise(fork_detector_.check_process("version"));
    const std::lock_guard lock(mutex_);
    if (!changes_.empty()) return changes_.front().version - 1;
    return is_fetching_ ? version_before_fetch_ : watch_.get_version();
  }

 private:
  std::optional<KeyChange> take_change() {
    const std::lock_guard lock(mutex_);
    if (changes_.empty()) return std::nullopt;
    KeyChange change = std::move(changes_.front());
    changes_.pop_front();
    return change;
  }

  void restore_change(KeyChange change) {
    const std::lock_guard lock(mutex_);
    changes_.push_front(std::move(change));
  }

  const ForkDetector fork_detector_;
  const Watch watch_;
  std::mutex mutex_;  // Guards every member below.
  std::condition_variable fetch_finished_;
  bool is_fetching_ = false;  // One thread at a time fetches, which keeps the order.
  std::deque<KeyChange> changes_;
  std::uint64_t version_before_fetch_ = 0;
};

void bind_watch(py::module_& module) {
  py::class_<KeyChange> change_class(module, "KeyChange", py::dynamic_attr(), detect_discarded_results());
  add_bytes_property(change_class, "key", &KeyChange::key);
  add_cached_property(change_class, "value",
                      [](const KeyChange& self) { return std::optional<py::bytes>(self.value); });
  change_class.def_readonly("version", &KeyChange::version)
      .def_readonly("is_last_in_batch", &KeyChange::is_last_in_batch);

  py::class_<BufferedWatch, std::shared_ptr<BufferedWatch>>(module, "Watch")
      .def("wait_for_change",
           [](BufferedWatch& self, std::optional<double> timeout_seconds) {
             return self.wait_for_change(CallSite::Callee::wrapped, timeout_seconds);
           })
      .def("wait_for_change_async",
           [](const py::object& self) { return create_coroutine("wait_for_change_async", self); })
      .def("_fetch_change",
           [](BufferedWatch& self, double timeout_seconds) {
             const Duration timeout = convert_seconds("timeout", timeout_seconds);
             get_value_or_raise(call_without_gil([&] { return self.fetch_change(timeout); }));
             return self.has_change();
           })
      .def_property_readonly("version", &BufferedWatch::get_version)
      .def("__iter__", [](py::object self) { return self; })
      .def("__next__",
           [](BufferedWatch& self) { return self.wait_for_change(CallSite::Callee::native, std::nullopt); });
  protect_result_from_signals(module.attr("Watch"), "wait_for_change", "timeout=None", "timeout");
}

void bind_results(py::module_& module) {
  py::class_<KeyValue> entry_class(module, "KeyValue", py::dynamic_attr(), untrack_before_destruction());
  add_bytes_property(entry_class, "key", &KeyValue::key);
  add_bytes_property(entry_class, "value", &KeyValue::value);
  entry_class.def_readonly("version", &KeyValue::version);

  py::class_<WriteResult>(module, "WriteResult")
      .def_readonly("index", &WriteResult::index)
      .def_readonly("is_applied", &WriteResult::is_applied)
      .def_readonly("previous_version", &WriteResult::previous_version)
      .def("__bool__", [](const WriteResult& self) { return self.is_applied; });

  py::class_<BackupStatus>(module, "BackupStatus")
      .def_readonly("monitor_name", &BackupStatus::monitor_name)
      .def_readonly("version", &BackupStatus::version)
      .def_readonly("copied_bytes", &BackupStatus::copied_bytes)
      .def_readonly("total_bytes", &BackupStatus::total_bytes);

  py::class_<ListPage> page_class(module, "ListPage", py::dynamic_attr(), untrack_before_destruction());
  add_cached_property(page_class, "entries", &ListPage::entries);
  page_class.def_readonly("has_more", &ListPage::has_more).def_readonly("index", &ListPage::index);

  py::class_<MonitorStatus> status_class(module, "MonitorStatus", py::dynamic_attr(),
                                         untrack_before_destruction());
  status_class.def_readonly("name", &MonitorStatus::name)
      .def_property_readonly("address", [](const MonitorStatus& self) { return to_string(self.address); })
      .def_readonly("state", &MonitorStatus::state)
      .def_readonly("wait_reason", &MonitorStatus::wait_reason)
      .def_readonly("leader_name", &MonitorStatus::leader_name)
      .def_readonly("term", &MonitorStatus::term)
      .def_readonly("applied_index", &MonitorStatus::applied_index)
      .def_readonly("version", &MonitorStatus::version)
      .def_readonly("feature_version", &MonitorStatus::feature_version)
      .def_readonly("session_refusal", &MonitorStatus::session_refusal)
      .def_readonly("member_list_mismatch", &MonitorStatus::member_list_mismatch)
      .def_readonly("is_rollback_reported", &MonitorStatus::is_rollback_reported);
  add_cached_property(status_class, "member_names", &MonitorStatus::member_names);

  py::class_<DaemonInfo> daemon_class(module, "DaemonInfo", py::dynamic_attr(), untrack_before_destruction());
  daemon_class.def_readonly("name", &DaemonInfo::name)
      .def_readonly("host", &DaemonInfo::host)
      .def_property_readonly("address", [](const DaemonInfo& self) { return to_string(self.address); })
      .def_property_readonly("incarnation", [](const DaemonInfo& self) { return self.incarnation.value; })
      .def_property_readonly("state", &get_display_state)
      .def_property_readonly("cause", &get_display_cause)
      .def_readonly("is_slow", &DaemonInfo::is_slow)
      .def_readonly("is_unresponsive", &DaemonInfo::is_unresponsive)
      .def_property_readonly("unresponsive_cause",
                             [](const DaemonInfo& self) {
                               return self.is_unresponsive ? std::optional(to_string(self.unresponsive_cause))
                                                           : std::nullopt;
                             })
      .def_property_readonly("is_available", &is_available)
      .def_readonly("is_held", &DaemonInfo::is_held)
      .def_readonly("version", &DaemonInfo::version)
      .def_property_readonly("client_address", [](const DaemonInfo& self) {
        return self.client_address ? std::optional(to_string(*self.client_address)) : std::nullopt;
      });
  add_cached_property(daemon_class, "labels", &DaemonInfo::labels);
}

void bind_key_value_calls(py::class_<ClosableClient>& python_class) {
  python_class
      .def(
          "get_value",
          [](Self self, std::string key) {
            return self.call_client([&](MonitorClient& client) { return client.get_value(std::move(key)); })
                .entry;
          },
          "key"_a)
      .def(
          "put_value",
          [](Self self, std::string key, std::string value) {
            return self.call_client(
                [&](MonitorClient& client) { return client.put_value(std::move(key), std::move(value)); });
          },
          "key"_a, "value"_a)
      .def(
          "delete_key",
          [](Self self, std::string key) {
            return self.call_client([&](MonitorClient& client) { return client.delete_key(std::move(key)); });
          },
          "key"_a)
      .def("compare_and_set", &compare_and_set, "key"_a, "value"_a, py::kw_only(),
           "expected_version"_a = py::none(), "expected_value"_a = py::none())
      .def(
          "commit_transaction",
          [](Self self, std::vector<Transaction::Operation> operations,
             std::vector<Transaction::Condition> conditions) {
            return self.call_client([&](MonitorClient& client) {
              return client.commit_transaction({std::move(conditions), std::move(operations)});
            });
          },
          "operations"_a, py::kw_only(), "conditions"_a = py::tuple())
      .def(
          "list_keys",
          [](Self self, std::string prefix, std::string start_after, std::uint32_t limit, bool keys_only) {
            return self.call_client([&](MonitorClient& client) {
              return client.list_keys({std::move(prefix), std::move(start_after), limit, keys_only});
            });
          },
          "prefix"_a = "", py::kw_only(), "start_after"_a = "", "limit"_a = ListOptions{}.limit,
          "keys_only"_a = false)
      .def(
          "watch_prefix",
          [](Self self, std::string prefix, std::optional<std::uint64_t> after_version) {
            return std::make_shared<BufferedWatch>(self.call_client([&](MonitorClient& client) {
              return client.watch_prefix(std::move(prefix), after_version);
            }));
          },
          "prefix"_a = "", py::kw_only(), "after_version"_a = py::none(), py::keep_alive<0, 1>());
}

void bind_administration_calls(py::class_<ClosableClient>& python_class) {
  using Names = const std::vector<std::string>&;
  python_class
      .def("get_monitor_statuses",
           [](Self self) {
             return self.call_client([](MonitorClient& client) { return client.get_monitor_statuses(); });
           })
      .def("write_backup", &write_backup, "path"_a, py::kw_only(), "on_progress"_a = py::none())
      .def("get_map_epoch",
           [](Self self) {
             return self.call_client([](MonitorClient& client) { return client.get_map_epoch(); }).value;
           })
      .def("list_daemons",
           [](Self self) {
             return self.call_client([](MonitorClient& client) { return client.list_daemons(); }).daemons;
           })
      .def(
          "mark_daemons_down",
          [](Self self, Names names) {
            return self.call_client([&](MonitorClient& client) { return client.mark_daemons_down(names); })
                .value;
          },
          "names"_a)
      .def(
          "retire_daemons",
          [](Self self, Names names) {
            return self.call_client([&](MonitorClient& client) { return client.retire_daemons(names); })
                .value;
          },
          "names"_a);
}

}  // namespace

void bind_monitor_client(py::module_& module) {
  bind_results(module);
  bind_transaction_types(module);
  bind_watch(module);

  py::class_<ClosableClient> client(module, "MonitorClient");
  client
      .def(
          py::init<const std::filesystem::path&, double, std::uint64_t>(), "config_path"_a, py::kw_only(),
          "request_timeout"_a = std::chrono::duration<double>(MonitorClientOptions{}.request_timeout).count(),
          "client_index"_a = 0)
      .def("close", &ClosableClient::close)
      .def("__enter__", [](py::object self) { return self; })
      .def("__exit__", [](ClosableClient& self, const py::args&) { self.close(); });
  bind_key_value_calls(client);
  bind_lease_calls(module, client);
  bind_operation_calls(module, client);
  bind_administration_calls(client);
  bind_map(module, client);
}

}  // namespace seqlink::python
