#pragma once

// Include this file only from .cc files, because json.hpp compiles slowly.

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "common/result.h"

namespace bootcache {

using Json = nlohmann::json;

// A negative `indent` gives one line. Invalid UTF-8 in a string is replaced with U+FFFD.
template <typename T>
std::string encode_json(const T& value, int indent = -1) {
  return Json(value).dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

// Checks the syntax and the nesting depth without building a value, which can take 30 times the
// memory of its text.
Status validate_json(std::string_view text);

// Empty `text` is an empty object.
template <typename T = Json>
Result<T> decode_json(std::string_view text) {
  if (text.empty()) text = "{}";
  TRY(validate_json(text));
  try {
    Json value = Json::parse(text);
    if constexpr (std::is_same_v<T, Json>) {
      return Result<T>(tl::in_place, std::move(value));
    } else {
      return value.get<T>();
    }
  } catch (const Json::exception& exception) {
    return make_error(ErrorCode::kInvalidArgument, "invalid JSON: {}", exception.what());
  }
}

}  // namespace bootcache
