#include "repository/source/unnamed_copy.h"

#include <fcntl.h>

#include <cstdlib>

namespace bootcache {

Result<std::unique_ptr<SourceFile>> create_unnamed_copy(ByteStream& stream,
                                                        const std::string& name) {
  const char* variable = std::getenv("TMPDIR");
  const std::string directory = variable != nullptr && *variable != '\0' ? variable : "/var/tmp";
  const auto explain_error = [&](const Error& error) {
    return make_error(error.code, "cannot unpack '{}' into {}: {}; set TMPDIR to another directory",
                      name, directory, error.message);
  };
  FileDescriptor descriptor(::open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!descriptor) return explain_error(make_errno_error("cannot create a file").value());
  const std::string path = get_descriptor_path(descriptor);
  const auto copy = TRY(get_posix_file_system().open_file(path, OpenMode::kReadWrite));
  Bytes buffer(kChunkSize);
  std::uint64_t size_bytes = 0;
  while (const std::size_t length = TRY(stream.read_bytes(buffer))) {
    const ByteSpan bytes = ByteSpan(buffer).first(length);
    const Status status = is_all_zero(bytes) ? Status() : copy->write_at(size_bytes, bytes);
    if (!status) return explain_error(status.error());
    size_bytes += length;
  }
  TRY(copy->set_size(size_bytes));
  return SourceFile::open_file(path);
}

}  // namespace bootcache
