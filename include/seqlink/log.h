// The library logs to standard error through the spdlog logger named "seqlink". To redirect it, register
// a logger of that name before the first seqlink call.
#pragma once

namespace seqlink {

enum class LogLevel { debug, info, warning, error, off };

// The default is the level in the environment variable SEQLINK_LOG, or warning.
void set_log_level(LogLevel level);

}  // namespace seqlink
