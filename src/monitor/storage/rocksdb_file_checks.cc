#include "monitor/storage/rocksdb_file_checks.h"

#include <fmt/core.h>
#include <google/protobuf/io/coded_stream.h>
#include <rocksdb/file_system.h>
#include <rocksdb/sst_file_reader.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <set>

#include "common/crc32c.h"
#include "common/file.h"
#include "common/result.h"
#include "monitor/storage/list_directory.h"
#include "monitor/storage/uncached_file.h"

namespace seqlink::monitor {
namespace {

namespace fs = std::filesystem;

// The magic number and version 1. Zeros follow: the default column family, no compression and no expiration.
constexpr std::string_view kBlobFilePrefix("\x37\x8f\x24\x00\x01", 5);
constexpr std::uint64_t kBlobFileHeaderBytes = 30;
// The sizes of the key and the value and an expiration time, their CRC, and the CRC of the key and the value.
constexpr std::uint64_t kBlobHeaderBytes = 32;
constexpr std::uint64_t kBlobHeaderFieldBytes = 24;
constexpr std::uint64_t kBlobFileFooterBytes = 32;  // Ends with its CRC.
constexpr std::uint64_t kCrcBytes = 4;

// The footer of a table starts with one byte for the checksum type, followed by the varints.
constexpr std::uint64_t kTableFooterBytes = 53;
constexpr int kTableFooterVarintCount = 4;

// A MANIFEST consists of blocks. A record's header has the CRC of its type and body, a 16-bit size and the
// type.
constexpr std::uint64_t kManifestBlockBytes = 32 << 10;
constexpr std::uint64_t kManifestHeaderBytes = 7;

template <typename Integer>
Integer load_little_endian(std::string_view bytes, std::size_t offset) {
  Integer value = 0;
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(value), std::min(offset, bytes.size()));
  return value;
}

// Whether `record` holds the CRC32C of `bytes` at `crc_offset`, in RocksDB's masked form.
bool has_crc(std::string_view record, std::size_t crc_offset, std::string_view bytes) {
  const std::uint32_t crc = ~extend_crc32c(UINT32_MAX, std::as_bytes(std::span(bytes)));
  return load_little_endian<std::uint32_t>(record, crc_offset) == std::rotr(crc, 15) + 0xa282ead8;
}

tl::unexpected<Error> make_damage_error(const fs::path& path, std::uint64_t offset) {
  return make_error(ErrorCode::corrupt_data,
                    fmt::format("{}: checksum mismatch in the record at offset {}", path.string(), offset));
}

// Checks that the offsets and sizes of the metaindex and index blocks are within the file.
Result<void> verify_table_footer(const fs::path& path, UncachedFile& file) {
  const std::uint64_t offset = file.get_file_bytes() - std::min(file.get_file_bytes(), kTableFooterBytes);
  const Result<std::string> footer = file.read_range(offset + 1, kTableFooterBytes - 1);
  SEQLINK_RETURN_IF_ERROR(footer);
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(footer->data()),
                                               static_cast<int>(footer->size()));
  for (int index = 0; index < kTableFooterVarintCount; ++index) {
    std::uint64_t value = 0;
    if (!input.ReadVarint64(&value) || value > offset) return make_damage_error(path, offset);
  }
  return {};
}

// Serves RocksDB's reads from one UncachedFile, and keeps the first error, some of which RocksDB ignores.
class UncachedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit UncachedFileSystem(UncachedFile file) : FileSystemWrapper(Default()), file_(std::move(file)) {}

  [[nodiscard]] const Result<void>& get_read_result() const { return read_result_; }

  const char* Name() const override { return "UncachedFileSystem"; }
  rocksdb::IOStatus GetFileSize(const std::string& /*path*/, const rocksdb::IOOptions& /*options*/,
                                std::uint64_t* file_bytes, rocksdb::IODebugContext* /*context*/) override {
    *file_bytes = file_.get_file_bytes();
    return rocksdb::IOStatus::OK();
  }
  rocksdb::IOStatus NewRandomAccessFile(const std::string& /*path*/, const rocksdb::FileOptions& /*options*/,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* /*context*/) override {
    *result = std::make_unique<Reader>(*this);
    return rocksdb::IOStatus::OK();
  }

 private:
  class Reader final : public rocksdb::FSRandomAccessFile {
   public:
    explicit Reader(UncachedFileSystem& owner) : owner_(owner) {}

    rocksdb::IOStatus Read(std::uint64_t offset, std::size_t byte_count,
                           const rocksdb::IOOptions& /*options*/, rocksdb::Slice* result, char* buffer,
                           rocksdb::IODebugContext* /*context*/) const override {
      // RocksDB is not exception-safe.
      try {
        owner_.read_result_ =
            owner_.read_result_.and_then([&] { return owner_.file_.read_range(offset, byte_count); })
                .map([&](const std::string& bytes) { *result = {buffer, bytes.copy(buffer, byte_count)}; });
      } catch (const std::bad_alloc&) {
        owner_.read_result_ = make_error(ErrorCode::unavailable, "out of memory");
      }
      return owner_.read_result_ ? rocksdb::IOStatus::OK() : rocksdb::IOStatus::IOError();
    }

   private:
    UncachedFileSystem& owner_;
  };

  UncachedFile file_;
  Result<void> read_result_;
};

// 0 unless `name` starts with `prefix` and a number.
std::uint64_t parse_file_number(std::string_view name, std::string_view prefix) {
  std::uint64_t number = 0;
  if (name.starts_with(prefix))
    std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
  return number;
}

// An open writes a MANIFEST, names it in CURRENT, and then writes an OPTIONS file with a higher number. So a
// crash can leave a later MANIFEST than the current one, but none that an OPTIONS file follows.
bool has_later_open_than_current(const fs::path& directory) {
  const std::uint64_t current_number =
      parse_file_number(read_file(directory / "CURRENT").value_or(""), "MANIFEST-");
  bool has_current_manifest = false;
  std::uint64_t next_manifest_number = UINT64_MAX;
  std::uint64_t last_options_number = 0;
  std::error_code error;
  for (const auto& entry : list_directory(directory, error)) {
    const std::string name = entry.path().filename();
    const std::uint64_t manifest_number = parse_file_number(name, "MANIFEST-");
    has_current_manifest |= manifest_number != 0 && manifest_number == current_number;
    if (manifest_number > current_number)
      next_manifest_number = std::min(next_manifest_number, manifest_number);
    last_options_number = std::max(last_options_number, parse_file_number(name, "OPTIONS-"));
  }
  // Without that MANIFEST, the store is damaged.
  return has_current_manifest && last_options_number > next_manifest_number;
}

}  // namespace

Result<void> verify_table_file(const fs::path& path, rocksdb::Options options, const ReadPacer& pacer) {
  Result<UncachedFile> file = UncachedFile::open(path, pacer);
  SEQLINK_RETURN_IF_ERROR(file);
  // The footer has no checksum, and RocksDB allocates the block sizes that it finds there.
  SEQLINK_RETURN_IF_ERROR(verify_table_footer(path, *file));
  const auto file_system = std::make_shared<UncachedFileSystem>(std::move(*file));
  const std::unique_ptr<rocksdb::Env> environment = rocksdb::NewCompositeEnv(file_system);
  options.env = environment.get();
  rocksdb::SstFileReader reader(options);
  rocksdb::Status status = reader.Open(path);
  if (status.ok()) status = reader.VerifyChecksum();
  SEQLINK_RETURN_IF_ERROR(file_system->get_read_result());
  if (status.ok()) return {};
  return make_error(ErrorCode::corrupt_data, fmt::format("{}: {}", path.string(), status.ToString()));
}

Result<void> verify_blob_file(const fs::path& path, const ReadPacer& pacer) {
  Result<UncachedFile> file = UncachedFile::open(path, pacer);
  SEQLINK_RETURN_IF_ERROR(file);
  const Result<std::string> file_header = file->read_range(0, kBlobFileHeaderBytes);
  SEQLINK_RETURN_IF_ERROR(file_header);
  if (file->get_file_bytes() < kBlobFileHeaderBytes + kBlobFileFooterBytes ||
      !file_header->starts_with(kBlobFilePrefix) ||
      file_header->find_first_not_of('\0', kBlobFilePrefix.size()) != std::string::npos) {
    return make_damage_error(path, 0);
  }
  const std::uint64_t footer_offset = file->get_file_bytes() - kBlobFileFooterBytes;
  for (std::uint64_t offset = kBlobFileHeaderBytes; offset != footer_offset;) {
    const Result<std::string> header = file->read_range(offset, kBlobHeaderBytes);
    SEQLINK_RETURN_IF_ERROR(header);
    if (!has_crc(*header, kBlobHeaderFieldBytes, header->substr(0, kBlobHeaderFieldBytes)))
      return make_damage_error(path, offset);
    const std::uint64_t body_bytes = load_little_endian<std::uint64_t>(*header, 0) +
                                     load_little_endian<std::uint64_t>(*header, sizeof(std::uint64_t));
    const Result<std::string> body = file->read_range(offset + kBlobHeaderBytes, body_bytes);
    SEQLINK_RETURN_IF_ERROR(body);
    if (!has_crc(*header, kBlobHeaderFieldBytes + kCrcBytes, *body)) return make_damage_error(path, offset);
    offset += kBlobHeaderBytes + body_bytes;
  }
  const Result<std::string> footer = file->read_range(footer_offset, kBlobFileFooterBytes);
  SEQLINK_RETURN_IF_ERROR(footer);
  constexpr std::uint64_t kFieldBytes = kBlobFileFooterBytes - kCrcBytes;
  if (!has_crc(*footer, kFieldBytes, footer->substr(0, kFieldBytes)))
    return make_damage_error(path, footer_offset);
  return {};
}

Result<void> verify_manifest_file(const fs::path& path, std::uint64_t durable_bytes, const ReadPacer& pacer) {
  Result<UncachedFile> file = UncachedFile::open(path, pacer);
  SEQLINK_RETURN_IF_ERROR(file);
  for (std::uint64_t block_start = 0; block_start < durable_bytes; block_start += kManifestBlockBytes) {
    const std::uint64_t block_bytes = std::min(kManifestBlockBytes, durable_bytes - block_start);
    const Result<std::string> block = file->read_range(block_start, block_bytes);
    SEQLINK_RETURN_IF_ERROR(block);
    if (block->size() != block_bytes) return make_damage_error(path, block_start + block->size());
    for (std::string_view records = *block; records.size() >= kManifestHeaderBytes;) {
      const std::size_t body_bytes = load_little_endian<std::uint16_t>(records, kCrcBytes);
      if (kManifestHeaderBytes + body_bytes > records.size() ||
          !has_crc(records, 0, records.substr(kManifestHeaderBytes - 1, 1 + body_bytes))) {
        return make_damage_error(path, block_start + block_bytes - records.size());
      }
      records.remove_prefix(kManifestHeaderBytes + body_bytes);
    }
  }
  return {};
}

Result<void> verify_current_file(const fs::path& path, const ReadPacer& pacer) {
  constexpr std::string_view kPrefix = "MANIFEST-";
  constexpr std::uint64_t kMaxFileBytes = 32;
  Result<std::string> name = UncachedFile::open(path, pacer).and_then([&](UncachedFile file) {
    return file.read_range(0, kMaxFileBytes);
  });
  SEQLINK_RETURN_IF_ERROR(name);
  if (!name->starts_with(kPrefix) || !name->ends_with('\n'))
    return make_error(ErrorCode::corrupt_data, path.string() + " names no MANIFEST");
  name->pop_back();
  return UncachedFile::open(path.parent_path() / *name, pacer).map([](const UncachedFile&) {});
}

bool has_files_of_several_databases(const fs::path& directory) {
  if (has_later_open_than_current(directory)) return true;
  // RocksDB's ID in a table that a sync or a restore has loaded.
  constexpr std::string_view kLoadedTableId = "SST Writer";
  std::set<std::string> ids;
  std::error_code error;
  for (const auto& entry : list_directory(directory, error)) {
    rocksdb::SstFileReader reader{rocksdb::Options()};
    if (entry.path().extension() != ".sst" || !reader.Open(entry.path()).ok()) continue;
    const std::string id = reader.GetTableProperties()->db_id;
    if (!id.empty() && id != kLoadedTableId) ids.insert(id);
  }
  return ids.size() > 1;
}

}  // namespace seqlink::monitor
