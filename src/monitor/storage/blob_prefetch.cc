#include "monitor/storage/blob_prefetch.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <google/protobuf/io/coded_stream.h>
#include <rocksdb/utilities/debug.h>

#include <optional>

#include "common/file.h"

namespace seqlink::monitor {
namespace {

constexpr std::uint64_t kWindowBytes = std::uint64_t{16} << 20;
constexpr std::size_t kMaxWindowKeyCount = 1024;
// A listing also copies the values that are not in blob files, each of up to 16 MiB.
constexpr std::size_t kKeysPerListing = 16;
// RocksDB's kTypeBlobIndex and BlobIndex::Type::kBlob. Both are a part of its file format.
constexpr int kBlobIndexRecordType = 0x11;
constexpr std::uint32_t kBlobInFileType = 1;
constexpr std::uint64_t kBlobHeaderBytes = 32;  // It and the key precede the value.

struct BlobLocation {
  std::uint64_t file_number = 0;
  std::uint64_t offset = 0;
  std::uint64_t byte_count = 0;
};

std::optional<BlobLocation> decode_blob_location(const rocksdb::KeyVersion& record) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(record.value.data()),
                                               static_cast<int>(record.value.size()));
  std::uint32_t type = 0;
  BlobLocation location;
  if (record.type != kBlobIndexRecordType || !input.ReadVarint32(&type) || type != kBlobInFileType ||
      !input.ReadVarint64(&location.file_number) || !input.ReadVarint64(&location.offset) ||
      !input.ReadVarint64(&location.byte_count))
    return std::nullopt;
  const std::uint64_t prefix_bytes = std::min(location.offset, kBlobHeaderBytes + record.user_key.size());
  return BlobLocation{location.file_number, location.offset - prefix_bytes,
                      location.byte_count + prefix_bytes};
}

}  // namespace

std::string prefetch_blobs(rocksdb::DB& database, std::string_view key) {
  std::vector<std::string> keys{std::string(key)};
  for (std::uint64_t byte_count = 0; byte_count < kWindowBytes && keys.size() < kMaxWindowKeyCount;) {
    std::vector<rocksdb::KeyVersion> records;
    const rocksdb::Status status =
        rocksdb::GetAllKeyVersions(&database, keys.back() + '\0', {}, kKeysPerListing, &records);
    if (!status.ok() || records.empty()) break;
    for (const rocksdb::KeyVersion& record : records) {
      if (record.user_key == keys.back() || byte_count >= kWindowBytes)
        continue;  // The latest version is first.
      keys.push_back(record.user_key);
      const std::optional<BlobLocation> blob = decode_blob_location(record);
      byte_count += blob ? blob->byte_count : record.value.size();
      if (!blob) continue;
      const std::string path = fmt::format("{}/{:06}.blob", database.GetName(), blob->file_number);
      if (const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC)); file)
        ::posix_fadvise(file.get(), static_cast<off_t>(blob->offset), static_cast<off_t>(blob->byte_count),
                        POSIX_FADV_WILLNEED);
    }
  }
  return std::move(keys[keys.size() / 2]);
}

}  // namespace seqlink::monitor
