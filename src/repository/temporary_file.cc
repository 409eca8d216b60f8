#include "repository/temporary_file.h"

#include <sys/utsname.h>
#include <unistd.h>

#include <atomic>
#include <cinttypes>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <regex>

#include "common/units.h"

namespace bootcache {
namespace {

constexpr std::chrono::seconds kMaxAge = 24h;

// Processes with equal results can see each other's process IDs.
std::uint64_t get_pid_namespace_id() {
  utsname system{};
  ::uname(&system);
  std::error_code error;
  const std::string pid_namespace = std::filesystem::read_symlink("/proc/self/ns/pid", error);
  return compute_checksum(to_bytes(system.nodename + pid_namespace));
}

std::string make_temporary_name() {
  static std::atomic<std::uint64_t> file_count = 0;
  return fmt::format("tmp.{:016x}.{}.{}.{}", get_pid_namespace_id(), ::getpid(), std::time(nullptr),
                     file_count++);
}

struct TemporaryName {
  std::uint64_t pid_namespace_id = 0;
  pid_t pid = 0;
  std::int64_t unix_time = 0;
};

std::optional<TemporaryName> parse_temporary_name(const std::string& name) {
  static const std::regex kNamePattern(R"(tmp\.[0-9a-f]{16}\.\d+\.\d+\.\d+)");
  TemporaryName fields;
  if (!std::regex_match(name, kNamePattern) ||
      std::sscanf(name.c_str(), "tmp.%16" SCNx64 ".%9d.%18" SCNd64, &fields.pid_namespace_id,
                  &fields.pid, &fields.unix_time) != 3) {
    return std::nullopt;
  }
  return fields;
}

}  // namespace

Result<TemporaryFile> TemporaryFile::create_file(FileSystem& file_system,
                                                 const std::string& directory,
                                                 PageCacheUse page_cache_use) {
  std::string path = directory + "/" + make_temporary_name();
  auto file = TRY(file_system.open_file(path, OpenMode::kCreateExclusive, page_cache_use));
  return TemporaryFile(file_system, std::move(path), std::move(file));
}

Result<TemporaryFile> TemporaryFile::write_file(FileSystem& file_system,
                                                const std::string& directory, ByteSpan content) {
  TemporaryFile temporary = TRY(create_file(file_system, directory));
  TRY(temporary.get_file().write_at(0, content));
  TRY(temporary.get_file().sync_data());
  return temporary;
}

TemporaryFile::~TemporaryFile() {
  if (!file_) return;
  file_.reset();  // NFS renames an open file instead of removing it.
  std::ignore = file_system_.remove_file(path_);
}

Status TemporaryFile::link_object(const std::string& object) const {
  return file_system_.link_file(path_, get_object_path(object));
}

Status TemporaryFile::replace_object(const std::string& object) const {
  const std::string link_path = get_object_path(make_temporary_name());
  TRY(file_system_.link_file(path_, link_path));
  Status status = file_system_.rename_file(link_path, get_object_path(object));
  // rename keeps both names if they already refer to the same file.
  std::ignore = file_system_.remove_file(link_path);
  return status;
}

std::string TemporaryFile::get_object_path(const std::string& object) const {
  return get_parent_directory(path_) + "/" + object;
}

std::optional<std::int64_t> parse_temporary_file_time(const std::string& name) {
  const std::optional<TemporaryName> fields = parse_temporary_name(name);
  return fields ? std::optional(fields->unix_time) : std::nullopt;
}

bool is_stale_temporary_file(const std::string& name) {
  const std::optional<TemporaryName> fields = parse_temporary_name(name);
  if (!fields) return false;
  if (std::time(nullptr) - fields->unix_time > kMaxAge.count()) return true;
  return fields->pid_namespace_id == get_pid_namespace_id() && ::kill(fields->pid, 0) != 0 &&
         errno == ESRCH;
}

}  // namespace bootcache
