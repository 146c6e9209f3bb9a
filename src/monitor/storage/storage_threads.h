// The background threads that all RocksDB databases of a process share. Safe from any thread.
//
// They start with the first writable database and never end. So a running monitor can open another database,
// as for a sync, while it can create no thread.
#pragma once

#include <rocksdb/threadpool.h>

#include <future>
#include <memory>

namespace seqlink::monitor {

class StorageThreads {
 public:
  static constexpr int kWriteThreadCount = 4;

  // Like rocksdb::DB::Open, the first call throws std::system_error at a limit on threads.
  [[nodiscard]] static StorageThreads& get_instance() {
    static auto* const instance = new StorageThreads();
    return *instance;
  }

  // `task` must not wait for another task. Unlike that of std::async, the future's destructor does not wait.
  template <typename Task>
  [[nodiscard]] auto submit_write(Task task) {
    auto packaged = std::make_shared<std::packaged_task<std::invoke_result_t<Task>()>>(std::move(task));
    auto future = packaged->get_future();
    write_pool_->SubmitJob([packaged] { (*packaged)(); });
    return future;
  }

  // These run one at a time in submission order, so only one of them needs temporary disk space.
  void submit_collection(std::function<void()> task) { collection_pool_->SubmitJob(std::move(task)); }

 private:
  StorageThreads() = default;

  rocksdb::ThreadPool* const write_pool_ = rocksdb::NewThreadPool(kWriteThreadCount);
  rocksdb::ThreadPool* const collection_pool_ = rocksdb::NewThreadPool(1);
};

}  // namespace seqlink::monitor
