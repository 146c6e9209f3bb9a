// The order of the system calls that replace a file. The linker redirects fsync and rename to a model of
// btrfs, in which an fsync has no effect on a file without a name. `make power-loss` tests the real file
// systems.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <atomic>
#include <fstream>
#include <mutex>
#include <set>
#include <thread>

#include "common/file.h"
#include "support/temporary_directory.h"

namespace seqlink {
namespace {

namespace fs = std::filesystem;

std::mutex model_mutex;
std::set<std::string> durable_contents;  // Each file of a test has different contents.
std::set<fs::path> synced_directories;
std::atomic<int> rename_count;
std::atomic<bool> should_fail_fsync;

}  // namespace

int call_real_fsync(int descriptor) asm("__real_fsync");
int call_real_rename(const char* source, const char* destination) asm("__real_rename");
int record_fsync(int descriptor) asm("__wrap_fsync");
int check_rename(const char* source, const char* destination) asm("__wrap_rename");

int record_fsync(int descriptor) {
  if (should_fail_fsync) {
    errno = EIO;
    return -1;
  }
  struct stat status{};
  EXPECT_EQ(::fstat(descriptor, &status), 0);
  const int result = call_real_fsync(descriptor);
  const fs::path path = "/proc/self/fd/" + std::to_string(descriptor);
  const std::lock_guard lock(model_mutex);
  if (S_ISDIR(status.st_mode)) {
    synced_directories.insert(fs::canonical(path));
  } else if (status.st_nlink > 0) {
    durable_contents.insert(read_file(path).value());
  }
  return result;
}

int check_rename(const char* source, const char* destination) {
  const std::lock_guard lock(model_mutex);
  ++rename_count;
  EXPECT_THAT(durable_contents, testing::Contains(read_file(source).value_or("missing")))
      << "a power loss would empty " << destination;
  return call_real_rename(source, destination);
}

namespace {

class DurableFileTest : public testing::Test {
 protected:
  DurableFileTest() {
    durable_contents.clear();
    synced_directories.clear();
    rename_count = 0;
    should_fail_fsync = false;
  }

  [[nodiscard]] auto count_files() const { return std::ranges::distance(fs::directory_iterator(directory)); }

  test::TemporaryDirectory temporary_directory;
  fs::path directory = fs::canonical(temporary_directory.get_path());
  fs::path path = directory / "file";
};

TEST_F(DurableFileTest, FileIsSyncedUnderANameBeforeItReplacesAnother) {
  ASSERT_TRUE(write_file_atomically(path, "old"));
  ASSERT_TRUE(write_file_atomically(path, "new"));
  EXPECT_EQ(rename_count, 2);
}

TEST_F(DurableFileTest, EntryOfEachCreatedDirectoryIsSynced) {
  ASSERT_TRUE(write_file_atomically(directory / "a/b/file", "contents"));
  EXPECT_THAT(synced_directories, testing::ElementsAre(directory, directory / "a", directory / "a/b"));
}

TEST_F(DurableFileTest, FileThatACrashLeftIsRemovedWithoutBeingPublished) {
  std::ofstream(path.string() + ".seqlink.tmp") << "torn";
  ASSERT_TRUE(write_file_atomically(path, "new"));
  EXPECT_EQ(rename_count, 1);
  EXPECT_EQ(count_files(), 1);
}

TEST_F(DurableFileTest, PausedWriterKeepsItsFileAndDelaysNoOther) {
  const std::string paused_path = path.string() + ".seqlink.tmp";
  std::ofstream(paused_path) << "unsynced";
  const FileDescriptor paused_file(::open(paused_path.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(::flock(paused_file.get(), LOCK_EX), 0);
  ASSERT_TRUE(write_file_atomically(path, "new"));
  EXPECT_EQ(read_file(paused_path).value(), "unsynced");
  EXPECT_EQ(count_files(), 2);
}

TEST_F(DurableFileTest, FailedFsyncKeepsTheOldContents) {
  ASSERT_TRUE(write_file_atomically(path, "old"));
  should_fail_fsync = true;
  EXPECT_FALSE(write_file_atomically(path, "new"));
  EXPECT_EQ(read_file(path).value(), "old");
  EXPECT_EQ(count_files(), 1);
}

TEST_F(DurableFileTest, ConcurrentWritersPublishOnlySyncedFiles) {
  constexpr int kWriteCount = 25;
  std::array<std::thread, 4> writers;
  for (std::size_t writer = 0; writer < writers.size(); ++writer) {
    writers[writer] = std::thread([&, writer] {
      for (int index = 0; index < kWriteCount; ++index)
        EXPECT_TRUE(write_file_atomically(path, std::to_string((writer * kWriteCount) + index)));
    });
  }
  for (std::thread& writer : writers) writer.join();
  EXPECT_EQ(rename_count, kWriteCount * writers.size());
  EXPECT_EQ(count_files(), 1);
}

}  // namespace
}  // namespace seqlink
