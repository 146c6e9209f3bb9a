#include "config/toml_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "common/allocation.h"
#include "common/result.h"
#include "config/limited_file.h"

namespace seqlink::config {
namespace {

std::string format_type(toml::node_type type) {
  std::ostringstream text;
  text << type;
  return text.str();
}

// Returns the offset after the string that starts at `offset`.
std::size_t skip_string(std::string_view text, std::size_t offset) {
  const char quote = text[offset];
  const std::string delimiter(text.substr(offset).starts_with(std::string(3, quote)) ? 3 : 1, quote);
  offset += delimiter.size();
  while (offset < text.size() && !text.substr(offset).starts_with(delimiter)) {
    offset += quote == '"' && text[offset] == '\\' ? 2 : 1;
  }
  // A multi-line string may end with quotes of its own.
  return delimiter.size() == 1 ? offset + 1 : text.find_first_not_of(quote, offset);
}

// toml++ limits the nesting of values, but recurses without limit over the parts of a dotted key.
Result<void> validate_key_depth(std::string_view text, std::string_view file_name) {
  constexpr std::size_t kMaxKeyParts = 16;
  std::size_t part_count = 1;
  for (std::size_t offset = 0; offset < text.size();) {
    const char character = text[offset];
    if (character == '=' || character == ',' || character == '\n') part_count = 1;
    if (character == '.' && ++part_count > kMaxKeyParts) {
      return make_error(ErrorCode::invalid_argument,
                        fmt::format("{}:{}: a key has more than {} parts", file_name,
                                    1 + std::ranges::count(text.substr(0, offset), '\n'), kMaxKeyParts));
    }
    const bool is_quote = character == '"' || character == '\'';
    offset = is_quote ? skip_string(text, offset) : character == '#' ? text.find('\n', offset) : offset + 1;
  }
  return {};
}

}  // namespace

struct TomlTable::Document {
  std::string file_name;
  toml::table root;
  toml::table empty_table;
  std::set<const toml::node*> read_nodes;
  std::vector<std::pair<const toml::table*, std::string>> opened_tables;  // With their key prefixes.
  std::optional<Error> first_error;
  bool is_first_error_missing_key = false;
};

TomlTable::TomlTable(std::shared_ptr<Document> document, const toml::table* table, std::string key_prefix)
    : document_(std::move(document)), table_(table), key_prefix_(std::move(key_prefix)) {
  document_->opened_tables.emplace_back(table_, key_prefix_);
}

Result<TomlTable> TomlTable::parse_file(const std::filesystem::path& path) {
  const auto text = read_limited_file(path, kMaxFileBytes);
  SEQLINK_RETURN_IF_ERROR(text);
  return parse_text(*text, path.string());
}

Result<TomlTable> TomlTable::parse_text(std::string_view text, std::string file_name) {
  SEQLINK_RETURN_IF_ERROR(validate_key_depth(text, file_name));
  auto document = std::make_shared<Document>();
  document->file_name = std::move(file_name);
  try {
    document->root = retry_allocation([&] { return toml::parse(text); });
  } catch (const toml::parse_error& error) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("{}:{}: {}", document->file_name, error.source().begin.line, error.description()));
  }
  return TomlTable(document, &document->root, "");
}

bool TomlTable::has_key(std::string_view key) const { return table_->contains(key); }

std::vector<std::string> TomlTable::list_keys() const {
  std::vector<std::string> keys;
  if (table_ == nullptr) return keys;
  for (const auto& [key, value] : *table_) keys.emplace_back(key.str());
  return keys;
}

std::size_t TomlTable::get_line(std::string_view key) const {
  const toml::node* node = table_->get(key);
  return std::max<std::size_t>((node ? node : table_)->source().begin.line, 1);
}

void TomlTable::skip_key(std::string_view key) const { document_->read_nodes.insert(table_->get(key)); }

void TomlTable::require_keys(std::initializer_list<std::string_view> keys) const {
  for (const std::string_view key : keys) {
    if (has_key(key) || document_->first_error) continue;
    report_error(key, "required key is missing");
    document_->is_first_error_missing_key = true;
  }
}

const toml::node* TomlTable::read_node(std::string_view key, toml::node_type expected_type) const {
  const toml::node* node = table_->get(key);
  if (node == nullptr) return nullptr;
  document_->read_nodes.insert(node);
  const bool accepts_integer = expected_type == toml::node_type::floating_point;
  if (node->type() == expected_type || (accepts_integer && node->is_integer())) return node;
  report_error(key,
               fmt::format("expected {}, found {}", accepts_integer ? "number" : format_type(expected_type),
                           format_type(node->type())));
  return nullptr;
}

std::optional<std::string> TomlTable::get_string(std::string_view key) const {
  const toml::node* node = read_node(key, toml::node_type::string);
  return node ? node->value<std::string>() : std::nullopt;
}

std::optional<std::string> TomlTable::get_choice(std::string_view key,
                                                 const std::vector<std::string_view>& choices) const {
  auto value = get_string(key);
  if (!value || std::ranges::find(choices, *value) != choices.end()) return value;
  report_error(key, fmt::format("\"{:.80}\" is not one of {}", *value, fmt::join(choices, ", ")));
  return std::nullopt;
}

std::optional<bool> TomlTable::get_boolean(std::string_view key) const {
  const toml::node* node = read_node(key, toml::node_type::boolean);
  return node ? node->value<bool>() : std::nullopt;
}

std::optional<std::int64_t> TomlTable::get_integer(std::string_view key, std::int64_t minimum,
                                                   std::int64_t maximum) const {
  const toml::node* node = read_node(key, toml::node_type::integer);
  if (node == nullptr) return std::nullopt;
  const std::int64_t value = node->as_integer()->get();
  if (value >= minimum && value <= maximum) return value;
  report_error(key, fmt::format("{} is out of range {} to {}", value, minimum, maximum));
  return std::nullopt;
}

std::optional<double> TomlTable::get_number(std::string_view key, double minimum, double maximum) const {
  const toml::node* node = read_node(key, toml::node_type::floating_point);
  if (node == nullptr) return std::nullopt;
  const double value =
      node->is_integer() ? static_cast<double>(node->as_integer()->get()) : node->as_floating_point()->get();
  if (value >= minimum && value <= maximum) return value;
  report_error(key, fmt::format("{} is out of range {} to {}", value, minimum, maximum));
  return std::nullopt;
}

const toml::array* TomlTable::get_array(std::string_view key) const {
  const toml::node* node = read_node(key, toml::node_type::array);
  return node ? node->as_array() : nullptr;
}

TomlTable TomlTable::get_table(std::string_view key) const {
  const toml::node* node = read_node(key, toml::node_type::table);
  return {document_, node ? node->as_table() : &document_->empty_table,
          fmt::format("{}{}.", key_prefix_, key)};
}

std::vector<TomlTable> TomlTable::get_table_array(std::string_view key) const {
  std::vector<TomlTable> tables;
  const toml::array* array = get_array(key);
  if (array == nullptr) return tables;
  for (const toml::node& element : *array) {
    if (!element.is_table()) {
      report_error(key, fmt::format("expected an array of tables, found {}", format_type(element.type())));
      return {};
    }
    tables.push_back(TomlTable(document_, element.as_table(), fmt::format("{}{}.", key_prefix_, key)));
  }
  return tables;
}

Error TomlTable::format_error(std::string_view key, std::string_view cause) const {
  return {ErrorCode::invalid_argument,
          fmt::format("{}:{}: {}{:.80}: {}", document_->file_name, get_line(key), key_prefix_, key, cause)};
}

void TomlTable::report_error(std::string_view key, std::string_view cause) const {
  if (!document_->first_error) document_->first_error = format_error(key, cause);
}

std::optional<Error> TomlTable::find_unknown_key() const {
  TomlTable opened_table = *this;
  for (const auto& [table, key_prefix] : document_->opened_tables) {
    opened_table.table_ = table;
    opened_table.key_prefix_ = key_prefix;
    for (const auto& [key, node] : *table) {
      if (!document_->read_nodes.contains(&node)) return opened_table.format_error(key.str(), "unknown key");
    }
  }
  return std::nullopt;
}

Result<void> TomlTable::finish() const {
  if (!document_->first_error || document_->is_first_error_missing_key) {
    if (auto error = find_unknown_key()) return tl::make_unexpected(std::move(*error));
  }
  if (document_->first_error) return tl::make_unexpected(*document_->first_error);
  return {};
}

}  // namespace seqlink::config
