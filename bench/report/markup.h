#pragma once

#include <string>
#include <string_view>

namespace bootcache::bench {

// Returns `text` as the content of an HTML or XML element. A control character, which XML forbids,
// becomes a space.
inline std::string escape_markup(std::string_view text) {
  std::string markup;
  for (const char character : text) {
    if (character == '&' || character == '<' || character == '>') {
      markup += "&#" + std::to_string(character) + ";";
    } else {
      markup += static_cast<unsigned char>(character) < ' ' && character != '\n' ? ' ' : character;
    }
  }
  return markup;
}

}  // namespace bootcache::bench
