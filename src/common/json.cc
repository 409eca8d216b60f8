#include "common/json.h"

namespace bootcache {
namespace {

// Copying or printing a value recurses once per level.
constexpr int kMaxJsonDepth = 64;
// The parser's message quotes the last token, which can be the whole text.
constexpr std::size_t kMaxParseErrorLength = 256;

}  // namespace

Status validate_json(std::string_view text) {
  const auto discard_value = [](int depth, Json::parse_event_t event, const Json& /*value*/) {
    using enum Json::parse_event_t;
    if (depth >= kMaxJsonDepth && (event == object_start || event == array_start))
      throw std::length_error(fmt::format("nesting exceeds the limit of {} levels", kMaxJsonDepth));
    return false;
  };
  try {
    std::ignore = Json::parse(text, discard_value);
    return {};
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kInvalidArgument, "invalid JSON: {}",
                      std::string_view(exception.what()).substr(0, kMaxParseErrorLength));
  }
}

}  // namespace bootcache
