#pragma once

#include <optional>
#include <string>

#include "repository/image_hasher.h"
#include "repository/repository_writer.h"

namespace bootcache {

struct PublishOptions {
  std::string image_name;
  // The path or URI of the source, if it has one.
  std::string source_location;
  // The version becomes current only by set_current_version.
  bool is_staged = false;
  // For --no-copy: the absolute path or NBD URI at which daemons find the bytes of the source.
  std::optional<std::string> external_data_object;
  // Detects a change by hashing the source twice. A device or an NBD export has no modification
  // time, and that of a file misses writes through a memory mapping.
  bool should_hash_twice = false;
  // Writes the copy with O_DIRECT, which measured 1.7 to 1.9 times as fast on ext4. It is off
  // because a repository that is served from this machine then reads each block from disk first
  // (432 instead of 10 microseconds). Turn it on for a remote repository or an image larger than
  // free memory. See journal/publish.md.
  bool use_direct_io = false;
  // Shares unchanged blocks with the image's newest data file, if the file system can clone it.
  bool use_cloning = true;
  HashOptions hashing;
};

// Publishes `source` as the next version of the image. A crash at any point leaves the previous
// state or the complete version. Files of the same digest are replaced, which repairs them.
Result<ImageVersion> publish_image(RepositoryWriter& writer, ImageSource& source,
                                   const PublishOptions& options);

// The same for a stream, to which should_hash_twice does not apply.
Result<ImageVersion> publish_image(RepositoryWriter& writer, ByteStream& stream,
                                   const PublishOptions& options);

}  // namespace bootcache
