#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"

namespace bootcache {

// The text that one source supplies for an option.
struct Setting {
  std::vector<std::string> values;
  std::string source;  // For messages, such as "--memory" or "FILE:LINE: node.memory".
  // Only from a file: `values` with each number in decimal, such as 15000 for 15_000.
  std::optional<std::vector<std::string>> decimal_values = std::nullopt;
};

// Keyed by dotted path, in lower case and with '-' for '_', such as "node.data-directory".
using Settings = std::map<std::string, Setting>;

// Flattens a TOML document. `path` appears in sources and errors.
Result<Settings> parse_config(std::string_view text, const std::string& path);

// Returns kNotFound if the file does not exist.
Result<Settings> load_config_file(const std::string& path);

// Returns a TOML document with one string for each element of `values`.
std::string format_config(const std::map<std::string, std::string>& values);

}  // namespace bootcache
