// Chooses how much of a large message one read takes. A long read saves about a fifth of the CPU time, but
// the thread's small messages wait for it. So only a thread without recent small messages uses long reads.
// See journal/bulk-transfer.md. It belongs to one thread.
#pragma once

namespace seqlink::transport {

enum class ReadSize { two_records, eight_records };

class ReadSizePolicy {
 public:
  static constexpr int kShortReadCount = 1024;  // After a small message. They take about 50 ms.

  void record_small_message() { remaining_short_read_count_ = kShortReadCount; }

  [[nodiscard]] ReadSize choose_bulk_read_size() {
    if (remaining_short_read_count_ == 0) return ReadSize::eight_records;
    --remaining_short_read_count_;
    return ReadSize::two_records;
  }

 private:
  int remaining_short_read_count_ = 0;
};

}  // namespace seqlink::transport
