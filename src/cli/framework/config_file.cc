#include "cli/framework/config_file.h"

#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <sstream>

#include "common/os/text_file.h"
#include "common/text.h"
#include "common/units.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxFileSizeBytes = 64 * kKiB;
// toml++ recurses once for each component of a dotted key.
constexpr std::size_t kMaxLineLength = 2 * kKiB;

bool is_utf8_continuation(unsigned char byte) { return (byte & 0xC0U) == 0x80U; }

Status check_line_lengths(std::string_view text, const std::string& path) {
  std::istringstream lines{std::string(text)};
  int line_number = 1;
  for (std::string line; std::getline(lines, line); ++line_number) {
    if (line.size() > kMaxLineLength) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: the line is longer than {} bytes",
                        path, line_number, kMaxLineLength);
    }
  }
  return {};
}

Result<std::string> format_scalar(const toml::node& node, const std::string& source) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return fmt::format("{}", integer->get());
  if (const auto* number = node.as_floating_point()) return fmt::format("{}", number->get());
  if (const auto* boolean = node.as_boolean()) return fmt::format("{}", boolean->get());
  return make_error(ErrorCode::kInvalidArgument, "{}: expected a string, number or boolean",
                    source);
}

// Returns the number that begins at `position` of `document` as it is written, such as 2.10.
std::string get_number_literal(std::string_view document, toml::source_position position) {
  document = remove_byte_order_mark(document).value_or(document);
  while (--position.line > 0) document.remove_prefix(document.find('\n') + 1);
  // A column counts code points.
  std::size_t offset = 0;
  while (is_utf8_continuation(document.at(offset)) || --position.column > 0) ++offset;
  document.remove_prefix(offset);
  return std::string(document.substr(0, document.find_first_of(" \t\r\n#,]}")));
}

Result<Setting> make_setting(const toml::node& node, std::string_view document,
                             std::string source) {
  std::vector<const toml::node*> scalars;
  if (const toml::array* array = node.as_array()) {
    for (const toml::node& element : *array) scalars.push_back(&element);
  } else {
    scalars.push_back(&node);
  }
  Setting setting{.source = std::move(source)};
  std::vector<std::string>& decimal_values = setting.decimal_values.emplace();
  for (const toml::node* scalar : scalars) {
    decimal_values.push_back(TRY(format_scalar(*scalar, setting.source)));
    setting.values.push_back(scalar->is_number()
                                 ? get_number_literal(document, scalar->source().begin)
                                 : decimal_values.back());
  }
  return setting;
}

Status flatten_table(const toml::table& table, std::string_view document, const std::string& prefix,
                     const std::string& path, Settings& settings) {
  for (const auto& [name, node] : table) {
    std::string key = prefix + boost::to_lower_copy(std::string(name.str()));
    std::ranges::replace(key, '_', '-');
    const std::string location = fmt::format("{}:{}", path, name.source().begin.line);
    if (const toml::table* child = node.as_table()) {
      TRY(flatten_table(*child, document, key + ".", path, settings));
      continue;
    }
    const Setting setting = TRY(make_setting(node, document, fmt::format("{}: {}", location, key)));
    if (const auto [entry, is_new] = settings.emplace(key, setting); !is_new) {
      return make_error(ErrorCode::kInvalidArgument, "{} duplicates {}; remove one of them",
                        setting.source, entry->second.source);
    }
  }
  return {};
}

}  // namespace

Result<Settings> parse_config(std::string_view text, const std::string& path) {
  TRY(check_line_lengths(text, path));
  try {
    Settings settings;
    TRY(flatten_table(toml::parse(text, path), text, "", path, settings));
    return settings;
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}:{}: {}; the file must be UTF-8 TOML, with quotes around text and sizes, "
                      "such as memory = \"8GiB\"",
                      path, error.source().begin.line, error.description());
  }
}

Result<Settings> load_config_file(const std::string& path) {
  const std::string text = TRY(read_text_file(path, "configuration file", kMaxFileSizeBytes));
  return parse_config(text, path);
}

std::string format_config(const std::map<std::string, std::string>& values) {
  toml::table table;
  for (const auto& [key, value] : values) table.insert(key, value);
  std::ostringstream text;
  text << table << '\n';
  return text.str();
}

}  // namespace bootcache
