// Synchronous signal handling: block the signals before any thread starts, then wait for them.
#pragma once

#include <initializer_list>
#include <optional>

#include "seqlink/types.h"

namespace seqlink::bench {

void block_signals(std::initializer_list<int> signal_numbers);

// Returns the signal, or nothing once `deadline` has passed. A pending signal is returned even then.
std::optional<int> wait_for_signal(std::initializer_list<int> signal_numbers, TimePoint deadline);

}  // namespace seqlink::bench
