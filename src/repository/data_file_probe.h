#pragma once

#include <memory>
#include <string>
#include <vector>

#include "array/detachable_pool.h"
#include "array/file_server.h"
#include "common/byte_range.h"

namespace bootcache {

// Finds the size and the holes of a version's data file, so that `image verify` need not read them.
// Both functions return kUnavailable if the file system or the server does not answer.
class DataFileProbe {
 public:
  // `location` is a path or an NBD URI. `timeout` applies to each call to a file system.
  DataFileProbe(EventLoop& loop, std::string location, Duration timeout)
      : loop_(loop), location_(std::move(location)), timeout_(timeout) {}

  // Returns the size of the file.
  Task<Result<std::uint64_t>> open_file();

  // Like RemoteFile::find_data_offset. Precondition: open_file has succeeded.
  Task<Result<std::uint64_t>> find_data_offset(std::uint64_t offset);

 private:
  EventLoop& loop_;
  std::string location_;
  Duration timeout_;
  std::shared_ptr<FileServer> server_ = std::make_shared<FileServer>();
  std::shared_ptr<RemoteFile> file_;
  std::vector<ByteRange> export_extents_;  // The data of an NBD export, which has no file_.
  DetachablePool pool_{loop_, "probe", /*max_thread_count=*/1};
};

Failure make_silent_object_error(const std::string& location, Duration timeout);

}  // namespace bootcache
