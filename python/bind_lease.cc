#include "closable_client.h"

namespace seqlink::python {
namespace {

using py::literals::operator""_a;
using Self = const ClosableClient&;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

Duration convert_timeout(std::optional<double> seconds) {
  return seconds ? convert_seconds("timeout", *seconds) : Duration::max();
}

// Binds Lease::wait_until_invalid or Lock::wait_until_lost.
template <typename Holder>
auto make_interruptible(Result<bool> (Holder::*wait)(Duration) const) {
  return [wait](const Holder& self, std::optional<double> timeout_seconds) {
    Result<bool> result;
    return retry_until_timeout(
        timeout_seconds, [&](Duration timeout) { result = (self.*wait)(timeout); },
        [&] { return get_value_or_raise(result); });
  };
}

template <typename Holder>
void bind_release(py::class_<Holder>& python_class, const char* name,
                  Result<void> (Holder::*release)() const) {
  const auto call_release = [release](const Holder& self) {
    get_value_or_raise(call_without_gil([&] { return (self.*release)(); }));
  };
  python_class.def(name, call_release)
      .def("__enter__", [](py::object self) { return self; })
      .def("__exit__", [call_release](const Holder& self, const py::args&) { call_release(self); });
}

Lock acquire_lock(Self self, std::string key, std::string value, double ttl, std::optional<double> timeout) {
  LockOptions options{.ttl = convert_seconds("ttl", ttl), .timeout = convert_timeout(timeout)};
  return self.call_interruptibly([&](MonitorClient& client, const ClosableClient::GilRunner& run_with_gil) {
    options.should_continue = [&] { return run_with_gil([&] { self.check_open(); }); };
    return client.acquire_lock(std::move(key), std::move(value), options);
  });
}

py::tuple take_over_locks(const py::object& client_object, const std::vector<std::string>& keys, double ttl,
                          std::optional<double> timeout, double fence_duration) {
  Self self = client_object.cast<Self>();
  TakeOverOptions options{.lock = {.ttl = convert_seconds("ttl", ttl), .timeout = convert_timeout(timeout)},
                          .fence_duration = convert_seconds("fence_duration", fence_duration)};
  TakeOver take_over =
      self.call_interruptibly([&](MonitorClient& client, const ClosableClient::GilRunner& run_with_gil) {
        options.lock.should_continue = [&] { return run_with_gil([&] { self.check_open(); }); };
        return client.take_over_locks(keys, options);
      });
  py::list locks;
  for (Lock& lock : take_over.locks) {
    const py::object lock_object = py::cast(std::move(lock));
    py::detail::keep_alive_impl(lock_object, client_object);  // The client renews the lease.
    locks.append(lock_object);
  }
  return py::make_tuple(locks, take_over.fence_epoch.value);
}

ElectedLeader wait_for_leader(Self self, const std::string& key, std::uint64_t after_token,
                              std::optional<double> timeout_seconds) {
  const Duration timeout = convert_timeout(timeout_seconds);
  return self.call_interruptibly([&](MonitorClient& client, const ClosableClient::GilRunner& run_with_gil) {
    return client.wait_for_leader(key, after_token, timeout,
                                  [&] { return run_with_gil([&] { self.check_open(); }); });
  });
}

void bind_lease_types(py::module_& module) {
  py::class_<LeaseInfo>(module, "LeaseInfo")
      .def_property_readonly("id", [](const LeaseInfo& self) { return self.id.value; })
      .def_readonly("owner_name", &LeaseInfo::owner_name)
      .def_property_readonly("ttl", [](const LeaseInfo& self) { return to_seconds(self.ttl); })
      .def_property_readonly("remaining_ttl",
                             [](const LeaseInfo& self) { return to_seconds(self.remaining_ttl); })
      .def_readonly("key_count", &LeaseInfo::key_count);
  py::class_<ElectedLeader>(module, "ElectedLeader")
      .def_property_readonly("name", [](const ElectedLeader& self) { return py::bytes(self.name); })
      .def_readonly("fencing_token", &ElectedLeader::fencing_token);
  for (const char* name : {"ElectedLeader", "LeaseInfo"}) add_representation(module.attr(name));

  py::class_<Lease> lease_class(module, "Lease");
  lease_class.def_property_readonly("id", [](const Lease& self) { return self.get_id().value; })
      .def_property_readonly("is_valid", &Lease::is_valid)
      .def_property_readonly("has_ended", &Lease::has_ended)
      .def("wait_until_invalid", make_interruptible(&Lease::wait_until_invalid), "timeout"_a = py::none())
      .def("detach", &Lease::detach);
  bind_release(lease_class, "revoke", &Lease::revoke);

  py::class_<Lock> lock_class(module, "Lock");
  lock_class.def_property_readonly("key", [](const Lock& self) { return py::bytes(self.get_key()); })
      .def_property_readonly("fencing_token", &Lock::get_fencing_token)
      .def_property_readonly("is_held", &Lock::is_held)
      .def("hand_over",
           [](const Lock& self) { get_value_or_raise(call_without_gil([&] { return self.hand_over(); })); })
      .def("wait_until_lost", make_interruptible(&Lock::wait_until_lost), "timeout"_a = py::none());
  bind_release(lock_class, "release", &Lock::release);
}

}  // namespace

void bind_lease_calls(py::module_& module, py::class_<ClosableClient>& client_class) {
  bind_lease_types(module);
  const double default_ttl = to_seconds(LockOptions{}.ttl);
  client_class
      .def(
          "grant_lease",
          [](Self self, double ttl_seconds) {
            const Duration ttl = convert_seconds("ttl", ttl_seconds);
            return self.call_client([&](MonitorClient& client) { return client.grant_lease(ttl); });
          },
          "ttl"_a, py::keep_alive<0, 1>())
      .def(
          "renew_lease",
          [](Self self, std::uint64_t id) {
            return self.call_client([&](MonitorClient& client) { return client.renew_lease({id}); });
          },
          "lease_id"_a)
      .def(
          "revoke_lease",
          [](Self self, std::uint64_t id) {
            self.call_client([&](MonitorClient& client) { return client.revoke_lease({id}); });
          },
          "lease_id"_a)
      .def("list_leases",
           [](Self self) {
             return self.call_client([](MonitorClient& client) { return client.list_leases(); });
           })
      .def("acquire_lock", &acquire_lock, "key"_a, "value"_a = "", py::kw_only(), "ttl"_a = default_ttl,
           "timeout"_a = py::none(), py::keep_alive<0, 1>())
      .def("acquire_leadership", &acquire_lock, "key"_a, "candidate_name"_a, py::kw_only(),
           "ttl"_a = default_ttl, "timeout"_a = py::none(), py::keep_alive<0, 1>())
      .def("take_over_locks", &take_over_locks, "keys"_a, py::kw_only(), "ttl"_a = default_ttl,
           "timeout"_a = py::none(), "fence_duration"_a = to_seconds(kDefaultBlocklistDuration))
      .def("wait_for_leader", &wait_for_leader, "key"_a, py::kw_only(), "after_token"_a = 0,
           "timeout"_a = py::none());
}

}  // namespace seqlink::python
