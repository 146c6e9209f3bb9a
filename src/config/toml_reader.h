// Strict reading of a TOML file: wrong types, values out of range and unread keys are errors that name the
// file, line and key. A getter that fails records the error and returns nothing, so the caller reads every
// key and then calls finish once. One thread owns a document and all of its tables.
#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "seqlink/error.h"

namespace seqlink::config {

class TomlTable {
 public:
  static constexpr std::size_t kMaxFileBytes = std::size_t{1} << 20;

  [[nodiscard]] static Result<TomlTable> parse_file(const std::filesystem::path& path);
  [[nodiscard]] static Result<TomlTable> parse_text(std::string_view text, std::string file_name);

  [[nodiscard]] bool has_key(std::string_view key) const;
  [[nodiscard]] std::vector<std::string> list_keys() const;
  // The key's line, or the table's if the key is missing.
  [[nodiscard]] std::size_t get_line(std::string_view key) const;
  // Accepts the key, if present, without checking its value.
  void skip_key(std::string_view key) const;
  // Records an error if one of `keys` is missing.
  void require_keys(std::initializer_list<std::string_view> keys) const;

  // Each returns nothing if the key is missing or invalid. Ranges are inclusive.
  [[nodiscard]] std::optional<std::string> get_string(std::string_view key) const;
  [[nodiscard]] std::optional<std::string> get_choice(std::string_view key,
                                                      const std::vector<std::string_view>& choices) const;
  [[nodiscard]] std::optional<bool> get_boolean(std::string_view key) const;
  [[nodiscard]] std::optional<std::int64_t> get_integer(std::string_view key, std::int64_t minimum,
                                                        std::int64_t maximum) const;
  // Accepts an integer or a float.
  [[nodiscard]] std::optional<double> get_number(std::string_view key, double minimum, double maximum) const;
  // The caller checks the elements.
  [[nodiscard]] const toml::array* get_array(std::string_view key) const;
  // A missing table reads as an empty one.
  [[nodiscard]] TomlTable get_table(std::string_view key) const;
  [[nodiscard]] std::vector<TomlTable> get_table_array(std::string_view key) const;

  // Records "FILE:LINE: KEY: cause", with the table's line if the key is missing.
  void report_error(std::string_view key, std::string_view cause) const;
  // Returns the document's first error. An unknown key takes precedence over a missing one.
  [[nodiscard]] Result<void> finish() const;

 private:
  struct Document;
  TomlTable(std::shared_ptr<Document> document, const toml::table* table, std::string key_prefix);

  [[nodiscard]] const toml::node* read_node(std::string_view key, toml::node_type expected_type) const;
  [[nodiscard]] Error format_error(std::string_view key, std::string_view cause) const;
  [[nodiscard]] std::optional<Error> find_unknown_key() const;

  std::shared_ptr<Document> document_;
  const toml::table* table_;
  std::string key_prefix_;
};

}  // namespace seqlink::config
