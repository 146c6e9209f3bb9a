#include "seqlink/version.h"

#include "seqlink/seqlink.h"

// NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): it views a string literal.
const char* seqlink_get_version() { return seqlink::kVersion.data(); }
