#include "seqlink/version.h"
#include "support.h"

// seqlink/__init__.pyi documents every name.
PYBIND11_MODULE(seqlink, module) {
  module.doc() = "Lossless sessions and the monitor client of a seqlink cluster.";
  module.attr("__version__") = std::string(seqlink::kVersion);
  // For load_submodule and the modules that it loads.
  for (const char* name : {"collections.abc", "importlib.util", "typing"}) pybind11::module_::import(name);
  seqlink::python::bind_errors(module);
  seqlink::python::bind_credentials(module);
  seqlink::python::bind_messenger(module);
  seqlink::python::bind_monitor_client(module);
  for (const char* name :
       {"CallResult", "DaemonInfo", "Delivery", "KeyValue", "ListPage", "Metrics", "MonitorStatus",
        "ResetNotice", "Session", "SessionStatus", "UnconfirmedMessage", "WriteResult"}) {
    seqlink::python::add_representation(module.attr(name));
  }
}
