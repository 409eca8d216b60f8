#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

// Reads libvirt's save images and domain logs. Times are in Unix milliseconds.

namespace bootcache {

// Returns 0 if the file is missing or inaccessible.
std::uint64_t read_modification_time_ms(const std::string& path);

struct SaveImageHeader {
  std::string path;
  bool is_complete = false;
  // The latest time at which the image can have been completed, given its modification time.
  std::uint64_t time_ms = 0;
  std::string domain_xml;
};

// Returns nullopt unless `path` is a readable save image.
std::optional<SaveImageHeader> read_save_image_header(const std::string& path);

// Returns the complete save images that process `pid`, or a child of it, has open for reading.
std::vector<SaveImageHeader> list_open_save_images(const std::string& pid);

// Returns the time of `image`, or the earlier one of a file with equal content that is the memory
// of a snapshot. `snapshot_directory` has the XML of one domain's snapshots.
std::uint64_t find_original_time_ms(const SaveImageHeader& image,
                                    const std::string& snapshot_directory);

struct LoggedStop {
  std::string reason;  // Such as "saved", "shutdown" or "destroyed".
  std::uint64_t time_ms = 0;
};

// Returns the stop of the last QEMU in the text of a domain's log, if the log has that stop.
std::optional<LoggedStop> parse_logged_stop(std::string_view log_text);
// If the log at `path` has neither a start nor a stop, a save in its newest backup counts.
std::optional<LoggedStop> read_stop_from_log(const std::string& path);
// Appends a line after which read_stop_from_log ignores the log's current stop, if it has one.
// Errors are ignored.
void cancel_stop_in_log(const std::string& path);

}  // namespace bootcache
