// The cluster map in Python: its values and history, and ClusterClient.
#pragma once

#include "closable_client.h"

namespace seqlink::python {

// Precondition: `module` has DaemonInfo and Messenger.
void bind_map(py::module_& module, py::class_<ClosableClient>& monitor_client);

}  // namespace seqlink::python
