#include "recorder.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <iostream>
#include <mutex>
#include <string>

namespace audit {

std::uint64_t get_time_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

void write_event(std::string_view name, Json fields) {
  static std::mutex mutex;
  fields["event"] = name;
  // The time is read under the lock, so that the lines are in time order.
  const std::scoped_lock lock(mutex);
  fields["time_ns"] = get_time_ns();
  std::cout << fields.dump() + '\n' << std::flush;
}

Json encode_daemon_list(const seqlink::DaemonList& list) {
  Json daemons = Json::array();
  for (const seqlink::DaemonInfo& daemon : list.daemons) {
    daemons.push_back({{"name", daemon.name},
                       {"port", daemon.address.port},
                       {"incarnation", daemon.incarnation.value},
                       {"state", to_string(daemon.state)},
                       {"cause", to_string(daemon.cause)},
                       {"is_stalled", daemon.is_stalled},
                       {"state_epoch", daemon.state_epoch.value}});
  }
  return {{"epoch", list.epoch.value}, {"daemons", daemons}};
}

void exit_with_error(std::string_view message) {
  std::cerr << message << '\n';
  std::_Exit(1);
}

Recorder::Recorder(int descriptor) {
  struct stat file_status{};
  if (fstat(descriptor, &file_status) != 0) exit_with_error("fstat of record_descriptor failed");
  void* mapping = mmap(nullptr, file_status.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) exit_with_error("mmap of record_descriptor failed");
  slots_ = static_cast<std::byte*>(mapping);
  slot_capacity_ = file_status.st_size / kRecordBytes;
}

std::byte* Recorder::allocate_slot() {
  const std::uint64_t index =
      std::atomic_ref(*reinterpret_cast<std::uint64_t*>(slots_)).fetch_add(1, std::memory_order_relaxed) + 1;
  if (index >= slot_capacity_) exit_with_error("record_descriptor has no free slot");
  return slots_ + index * kRecordBytes;
}

}  // namespace audit
