#include "common/os/task_stat.h"

#include <charconv>

namespace bootcache {

std::optional<TaskStat> parse_task_stat(std::string_view text) {
  constexpr int kStateField = 3;
  constexpr int kStartTimeField = 22;
  constexpr int kProcessorField = 39;
  constexpr int kPolicyField = 41;
  TaskStat stat;
  // Field 2 is "(name)", and the name may hold any character.
  std::size_t position = text.rfind(')');
  for (int field = kStateField; field <= kPolicyField; ++field) {
    position = text.find(' ', position);
    if (position == std::string_view::npos || position + 1 == text.size()) return std::nullopt;
    ++position;
    const auto parse_field = [&](auto& value) {
      std::from_chars(&text[position], text.data() + text.size(), value);
    };
    if (field == kStateField) stat.state = text[position];
    if (field == kStartTimeField) parse_field(stat.start_time_ticks);
    if (field == kProcessorField) parse_field(stat.core);
    if (field == kPolicyField) parse_field(stat.policy);
  }
  return stat;
}

}  // namespace bootcache
