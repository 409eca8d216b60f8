#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <string>

namespace bootcache {

// Returns `text` with ranges replaced by the rest of `input`. Random bytes seldom pass a parser's
// first check, but a valid `text` with a few edits does.
inline std::string apply_fuzzed_edits(std::string text, FuzzedDataProvider& input) {
  while (input.remaining_bytes() > 0) {
    const auto offset = input.ConsumeIntegralInRange<std::size_t>(0, text.size());
    const std::string replacement = input.ConsumeRandomLengthString();
    const std::size_t replaced_length =
        input.ConsumeBool() ? input.ConsumeIntegral<std::uint8_t>() : replacement.size();
    text.replace(offset, replaced_length, replacement);
  }
  return text;
}

}  // namespace bootcache
