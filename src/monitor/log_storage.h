// The replicated log in a Database: one record for each entry, keyed by its index. Safe from any thread.
#pragma once

#include "consensus/storage.h"
#include "monitor/storage.h"

namespace seqlink::monitor {

class LogStorage final : public consensus::LogReader {
 public:
  explicit LogStorage(std::shared_ptr<Database> database) : database_(std::move(database)) {}

  [[nodiscard]] Result<consensus::LogMetadata> read_metadata() const;
  Result<std::vector<consensus::Entry>> read_entries(consensus::IndexRange range,
                                                     std::size_t max_bytes) override;
  // Atomic and durable. Trimmed entries keep their space until discard_trimmed_entries.
  [[nodiscard]] Result<void> write_log(const consensus::LogWrite& write);
  // Precondition: a durable write has a base at or above `base_index`.
  [[nodiscard]] Result<void> discard_trimmed_entries(consensus::LogIndex base_index);

 private:
  std::shared_ptr<Database> database_;
};

}  // namespace seqlink::monitor
