// The library logs to standard error. To redirect it, register an spdlog logger named "seqlink" before the
// first seqlink call. A thread of the library writes the lines. While the log is blocked, lines beyond 256
// KiB are dropped and counted.
#pragma once

namespace seqlink {

enum class LogLevel { debug, info, warning, error, off };

// The default is the level in the environment variable SEQLINK_LOG, or warning.
void set_log_level(LogLevel level);

// Waits up to 1 s until the queued lines have been written. exit does this too; _exit and abort do not.
void flush_log();

}  // namespace seqlink
