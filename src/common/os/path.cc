#include "common/os/path.h"

#include <libgen.h>

#include <filesystem>

namespace bootcache {

Result<std::string> make_absolute_path(const std::string& path) {
  std::error_code error;
  std::filesystem::path result;
  // Unlike lexically_normal, this keeps "..", whose meaning depends on symbolic links.
  for (const auto& component : std::filesystem::absolute(path, error)) {
    if (!component.empty() && component != ".") result /= component;
  }
  if (error) return make_system_error(error.value(), fmt::format("cannot resolve '{}'", path));
  return result.string();
}

std::string get_parent_directory(const std::string& path) {
  std::string mutable_path = path;
  return ::dirname(mutable_path.data());
}

ErrorCode classify_config_error(const std::string& path, const Error& error) {
  using std::filesystem::file_type;
  std::error_code status_error;
  // The type is `none` if the status is unreadable too.
  const file_type type = std::filesystem::status(path, status_error).type();
  const bool is_transient =
      error.code == ErrorCode::kIoError && (type == file_type::regular || type == file_type::none);
  return is_transient ? ErrorCode::kIoError : ErrorCode::kInvalidArgument;
}

}  // namespace bootcache
