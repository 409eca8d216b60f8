#include "cli/framework/output.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>

#include "common/json.h"

namespace bootcache {

void print_json(const Json& value) { fmt::print("{}\n", encode_json(value, /*indent=*/2)); }

std::string format_table(const std::vector<TableRow>& rows) {
  std::vector<std::size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()), 1);
    for (std::size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    for (std::size_t index = 0; index < row.size(); ++index) {
      std::string cell = row[index].empty() ? "-" : row[index];
      std::ranges::replace_if(
          cell, [](unsigned char byte) { return std::iscntrl(byte) != 0; }, '?');
      text += index + 1 == row.size() ? cell : fmt::format("{:{}}  ", cell, widths[index]);
    }
    text += '\n';
  }
  return text;
}

void print_table(const std::vector<TableRow>& rows) { fmt::print("{}", format_table(rows)); }

}  // namespace bootcache
