#include "hypervisor/libvirt_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <iomanip>
#include <pugixml.hpp>
#include <sstream>

#include "common/os/file_descriptor.h"
#include "common/os/file_system.h"
#include "common/units.h"

namespace bootcache {
namespace {

// An image starts with a magic, a u32 version, a u32 length of the data after the header, and
// further fields. That data starts with the null-terminated domain XML.
constexpr std::string_view kCompleteImageMagic = "LibvirtQemudSave";
constexpr std::string_view kPartialImageMagic = "LibvirtQemudPart";
constexpr std::streamoff kImageHeaderSizeBytes = 92;
constexpr std::string_view kLogStartMarker = ": starting up libvirt version";
constexpr std::string_view kLogContinuationMarker =
    "bootcache: the guest still runs, although a stop was logged";
constexpr std::streamoff kLogTailSizeBytes = 2 * kMiB;
// A file server's clock sets the times of its files.
constexpr std::uint64_t kMaxServerClockErrorMs = 300'000;
// Some copy programs and file systems keep only whole seconds.
constexpr std::uint64_t kCoarseTimeResolutionMs = 2000;

std::uint64_t get_modification_time_ms(const struct stat& status) {
  return status.st_mtim.tv_sec * std::uint64_t{1000} + status.st_mtim.tv_nsec / 1'000'000;
}

bool is_on_file_server(const std::string& path) {
  constexpr auto kRemoteTypes =
      std::to_array<std::uint32_t>({NFS_SUPER_MAGIC, SMB2_SUPER_MAGIC, CIFS_SUPER_MAGIC,
                                    CEPH_SUPER_MAGIC, FUSE_SUPER_MAGIC, V9FS_MAGIC});
  struct statfs status{};
  return ::statfs(path.c_str(), &status) != 0 ||
         std::ranges::count(kRemoteTypes, static_cast<std::uint32_t>(status.f_type)) > 0;
}

std::vector<std::string> list_process_entries(const std::string& pid, std::string_view name) {
  const std::string directory = fmt::format("/proc/{}/{}/", pid, name);
  auto paths =
      get_posix_file_system().list_directory(directory).value_or(std::vector<std::string>());
  for (std::string& path : paths) path.insert(0, directory);
  return paths;
}

// Returns an empty string if the file is missing or inaccessible.
std::string read_log_tail(const std::string& path) {
  std::ifstream file(path, std::ios::ate);
  if (!file) return "";
  file.seekg(std::max<std::streamoff>(0, std::streamoff(file.tellg()) - kLogTailSizeBytes));
  std::ostringstream text;
  text << file.rdbuf();
  return text.str();
}

// Returns the offset of the last line which shows that a guest runs, or npos.
std::size_t find_last_start(std::string_view log_text) {
  // npos + 1 is 0.
  return std::max(log_text.rfind(kLogStartMarker) + 1, log_text.rfind(kLogContinuationMarker) + 1) -
         1;
}

bool has_equal_content(const std::string& first_path, const std::string& second_path) {
  if (std::error_code error; std::filesystem::file_size(first_path, error) !=
                             std::filesystem::file_size(second_path, error)) {
    return false;
  }
  std::ifstream first(first_path, std::ios::binary);
  std::ifstream second(second_path, std::ios::binary);
  std::string first_chunk(kMiB, '\0');
  std::string second_chunk = first_chunk;
  while (first && second && first_chunk == second_chunk) {
    first.read(first_chunk.data(), std::ssize(first_chunk));
    second.read(second_chunk.data(), std::ssize(second_chunk));
  }
  return first.eof() && second.eof() && first_chunk == second_chunk;
}

}  // namespace

std::uint64_t read_modification_time_ms(const std::string& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 ? get_modification_time_ms(status) : 0;
}

std::optional<SaveImageHeader> read_save_image_header(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  std::ifstream file(path, std::ios::binary);
  if (!file) return std::nullopt;
  std::string magic(kCompleteImageMagic.size(), '\0');
  // libvirt can crash between creating the file and writing its header.
  if (status.st_size < kImageHeaderSizeBytes) return SaveImageHeader{};
  file.read(magic.data(), std::ssize(magic));
  if (magic != kCompleteImageMagic && magic != kPartialImageMagic) return std::nullopt;
  SaveImageHeader header{.path = path,
                         .is_complete = magic == kCompleteImageMagic,
                         .time_ms = get_modification_time_ms(status)};
  if (status.st_mtim.tv_nsec == 0) header.time_ms += kCoarseTimeResolutionMs;
  if (is_on_file_server(path)) header.time_ms += kMaxServerClockErrorMs;
  std::getline(file.seekg(kImageHeaderSizeBytes), header.domain_xml, '\0');
  return header;
}

std::vector<SaveImageHeader> list_open_save_images(const std::string& pid) {
  // With --bypass-cache, a child process reads the image.
  std::vector<std::string> pids = {pid};
  for (const std::string& task : list_process_entries(pid, "task")) {
    std::ifstream children(task + "/children");
    for (std::string child; children >> child;) pids.push_back(child);
  }
  std::vector<SaveImageHeader> images;
  for (const std::string& process : pids) {
    for (const std::string& path : list_process_entries(process, "fd")) {
      // The link's mode is the descriptor's access mode.
      struct stat link{};
      if (::lstat(path.c_str(), &link) != 0 || (link.st_mode & S_IWUSR) != 0) continue;
      const auto image = read_save_image_header(path);
      if (image && image->is_complete) images.push_back(*image);
    }
  }
  return images;
}

std::uint64_t find_original_time_ms(const SaveImageHeader& image,
                                    const std::string& snapshot_directory) {
  const auto names = get_posix_file_system().list_directory(snapshot_directory);
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    pugi::xml_document document;
    document.load_file(fmt::format("{}/{}", snapshot_directory, name).c_str());
    const auto memory = read_save_image_header(
        document.child("domainsnapshot").child("memory").attribute("file").value());
    if (memory && memory->time_ms < image.time_ms && has_equal_content(memory->path, image.path))
      return memory->time_ms;
  }
  return image.time_ms;
}

std::optional<LoggedStop> parse_logged_stop(std::string_view log_text) {
  constexpr std::string_view kStopMarker = ": shutting down, reason=";
  // A start that fails before QEMU runs logs only a stop, so the first one counts.
  const std::size_t start_offset = find_last_start(log_text);
  if (start_offset != std::string_view::npos) log_text.remove_prefix(start_offset);
  const std::size_t stop_offset = log_text.find(kStopMarker);
  if (stop_offset == std::string_view::npos) return std::nullopt;
  const std::size_t reason_offset = stop_offset + kStopMarker.size();
  const std::size_t end_offset = log_text.find('\n', reason_offset);
  LoggedStop stop{std::string(log_text.substr(reason_offset, end_offset - reason_offset))};
  // A failure may be that of a later start, if the stop of the last QEMU is missing.
  if (end_offset == std::string_view::npos || stop.reason == "failed") return std::nullopt;
  const std::size_t line_offset = log_text.rfind('\n', stop_offset) + 1;
  std::istringstream timestamp(
      std::string(log_text.substr(line_offset, stop_offset - line_offset)));
  std::tm time{};
  if (unsigned milliseconds = 0;
      timestamp >> std::get_time(&time, "%Y-%m-%d %H:%M:%S.") >> milliseconds) {
    stop.time_ms = ::timegm(&time) * std::uint64_t{1000} + milliseconds;
  }
  return stop;
}

std::optional<LoggedStop> read_stop_from_log(const std::string& path) {
  const std::string text = read_log_tail(path);
  std::optional<LoggedStop> stop = parse_logged_stop(text);
  if (stop || find_last_start(text) != std::string::npos) return stop;
  // The newest backup is ".0" for virtlogd, and ".1" for logrotate.
  const bool is_from_virtlogd =
      read_modification_time_ms(path + ".0") >= read_modification_time_ms(path + ".1");
  stop = parse_logged_stop(read_log_tail(path + (is_from_virtlogd ? ".0" : ".1")));
  // A later log may have been deleted, so a backup never proves that the guest is off.
  return stop && stop->reason == "saved" ? stop : std::nullopt;
}

void cancel_stop_in_log(const std::string& path) {
  if (!read_stop_from_log(path)) return;
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600));
  const std::string line = fmt::format("{}\n", kLogContinuationMarker);
  if (::write(file.get(), line.data(), line.size()) > 0) ::fdatasync(file.get());
}

}  // namespace bootcache
