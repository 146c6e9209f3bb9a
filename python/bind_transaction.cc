#include "bind_transaction.h"

#include "call_site.h"
#include "seqlink/monitor_client.h"

namespace seqlink::python {

void bind_transaction_types(py::module_& module) {
  using py::literals::operator""_a;
  py::class_<KeyVersionEquals>(module, "KeyVersionEquals")
      .def(py::init<std::string, std::uint64_t>(), "key"_a, "version"_a);
  py::class_<KeyValueEquals>(module, "KeyValueEquals")
      .def(py::init<std::string, std::string>(), "key"_a, "value"_a);
  py::class_<MapEpochEquals>(module, "MapEpochEquals")
      .def(py::init([](std::uint64_t epoch) { return MapEpochEquals{{epoch}}; }), "epoch"_a);

  py::class_<GetValue>(module, "GetValue").def(py::init<std::string>(), "key"_a);
  py::class_<PutValue>(module, "PutValue")
      .def(py::init([](std::string key, std::string value, std::uint64_t lease_id) {
             return PutValue{std::move(key), std::move(value), {lease_id}};
           }),
           "key"_a, "value"_a, py::kw_only(), "lease_id"_a = 0);
  py::class_<DeleteKey>(module, "DeleteKey").def(py::init<std::string>(), "key"_a);
  py::class_<DeletePrefix>(module, "DeletePrefix").def(py::init<std::string>(), "prefix"_a);

  py::class_<TransactionResult> result_class(module, "TransactionResult", py::dynamic_attr(),
                                             untrack_before_destruction());
  add_cached_property(result_class, "entries", &TransactionResult::entries);
  result_class.def_readonly("index", &TransactionResult::index)
      .def_readonly("is_applied", &TransactionResult::is_applied)
      .def_readonly("failed_condition_index", &TransactionResult::failed_condition_index)
      .def_readonly("deleted_key_count", &TransactionResult::deleted_key_count)
      .def("__bool__", [](const TransactionResult& self) { return self.is_applied; });
}

}  // namespace seqlink::python
