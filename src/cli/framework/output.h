#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

// Results go to stdout, through these functions or fmt::print.

namespace bootcache {

void print_json(const nlohmann::json& value);

using TableRow = std::vector<std::string>;

// Aligns the columns of `rows`, the first of which is the header. An empty cell becomes "-", and a
// control character becomes "?".
std::string format_table(const std::vector<TableRow>& rows);
void print_table(const std::vector<TableRow>& rows);

}  // namespace bootcache
