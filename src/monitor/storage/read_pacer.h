// Limits the rate at which a verification reads the disk.
#pragma once

#include <functional>

#include "seqlink/error.h"

namespace seqlink::monitor {

// Called before each read, and may block. An error ends the verification.
using ReadPacer = std::function<Result<void>()>;

using VerificationWork = std::function<Result<void>(const ReadPacer&)>;

// An operator or a peer waits for an urgent verification.
enum class VerificationPriority { urgent, periodic };

}  // namespace seqlink::monitor
