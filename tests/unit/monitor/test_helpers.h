// Small helpers shared by the monitor's unit tests.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <stdexcept>

#include "client/protocol.h"
#include "monitor/state/state_machine.h"

namespace seqlink::monitor {

using testing::HasSubstr;

// Returns the value, or ends the test with the error.
template <typename T>
T require_value(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

// A put, or a delete if `value` is empty, from a client with no earlier request pending.
inline client::proto::Request make_write(std::uint64_t request_number, const std::string& key,
                                         const std::optional<std::string>& value, char client_id = 'a') {
  client::proto::Request request;
  request.set_client_id(std::string(client::kClientIdBytes, client_id));
  request.set_request_number(request_number);
  request.set_first_pending_number(request_number);
  request.mutable_write()->set_key(key);
  if (value) request.mutable_write()->set_value(*value);
  return request;
}

inline client::proto::Request make_get(std::uint64_t request_number, const std::string& key) {
  client::proto::Request request;
  request.set_request_number(request_number);
  request.mutable_get()->set_key(key);
  return request;
}

// Applies `command` as the store's next entry.
inline AppliedEntry apply_command(Database& store, Payload command) {
  const consensus::LogIndex index = require_value(read_store_state(*store.create_snapshot())).applied.index;
  return require_value(apply_entries(store, {{.entry = {{1}, index.get_next(), std::move(command)}}}))
      .front();
}

inline AppliedEntry apply_request(Database& store, const client::proto::Request& request) {
  return apply_command(store, encode_command(CommandKind::write, request.SerializeAsString()));
}

class TemporaryDirectoryTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string path = std::filesystem::temp_directory_path() / "seqlink-monitor-XXXXXX";
    ASSERT_NE(::mkdtemp(path.data()), nullptr);
    directory = path;
  }
  void TearDown() override { std::filesystem::remove_all(directory); }

  std::filesystem::path directory;
};

}  // namespace seqlink::monitor
