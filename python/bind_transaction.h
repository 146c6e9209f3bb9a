// The conditions, the operations and the result of MonitorClient.commit_transaction.
#pragma once

#include "support.h"

namespace seqlink::python {

void bind_transaction_types(py::module_& module);

}  // namespace seqlink::python
