// Preloaded by run_soak.py. Every 2 s, appends the lowest allocated heap size of that period, in KiB, to the
// file $SEQLINK_HEAP_DIRECTORY/PID. Unlike resident memory, this excludes what the allocator keeps after a
// free.
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <string>
#include <thread>

namespace {

void write_heap_samples(const std::string& path) {
  std::ofstream file(path);
  while (file) {
    std::size_t lowest_bytes = SIZE_MAX;
    for (int count = 0; count < 10; ++count) {
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
      const struct mallinfo2 heap = mallinfo2();
      lowest_bytes = std::min(lowest_bytes, heap.uordblks + heap.hblkhd);
    }
    file << lowest_bytes / 1024 << '\n' << std::flush;
  }
}

[[gnu::constructor]] void start_sampler() {
  const char* directory = std::getenv("SEQLINK_HEAP_DIRECTORY");
  if (directory == nullptr || std::string_view(program_invocation_short_name) != "seqlink-load") return;
  // The thread inherits this mask, so that it takes none of the program's signals.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  std::thread(write_heap_samples, std::string(directory) + "/" + std::to_string(getpid())).detach();
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

}  // namespace
