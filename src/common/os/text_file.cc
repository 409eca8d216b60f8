#include "common/os/text_file.h"

#include <fstream>

#include "common/units.h"

namespace bootcache {

Result<std::string> read_text_file(const std::string& path, std::string_view description,
                                   std::size_t max_size_bytes) {
  std::string text(max_size_bytes + 1, '\0');
  std::ifstream file(path, std::ios::binary);
  if (!file || file.read(text.data(), std::ssize(text)).bad()) {
    return make_errno_error("cannot read {} '{}'", description, path);
  }
  text.resize(file.gcount());
  if (text.size() > max_size_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} '{}' is larger than the limit of {}; check the path", description, path,
                      format_size(max_size_bytes));
  }
  return text;
}

}  // namespace bootcache
