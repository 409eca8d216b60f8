#pragma once

#include <string>
#include <string_view>

// Recognizes archives, compression and encryption that lack a signature of four bytes. `header` is
// the start of the content.

namespace bootcache {

// Returns whether `header` has the checksum of a tar header, which the oldest format has too.
bool is_tar_header(std::string_view header);

// Returns whether `header` starts a later volume of a tar archive, with the rest of a member.
bool is_tar_continuation(std::string_view header);

// Returns the name of an unsupported format that the structure of `header` shows, or an empty
// string.
std::string_view detect_encoding(std::string_view header);

// Returns whether a file called `name` has the extension of an encoding. For content that looks
// compressed or encrypted, as the start of a real disk does not, any unusual extension counts.
bool has_encoding_extension(const std::string& name, std::string_view header);

}  // namespace bootcache
