#include <unistd.h>

#include "array/array.h"
#include "array/array_object.h"

namespace bootcache {
namespace {

// Shared with the threads that read it.
struct OpenFile {
  std::shared_ptr<FileServer> server;
  std::string path;
  std::unique_ptr<RemoteFile> file;
  PageCacheUse page_cache_use;
};

Result<std::shared_ptr<OpenFile>> open_file(const std::shared_ptr<FileServer>& server,
                                            const std::string& path, PageCacheUse page_cache_use) {
  auto file = TRY(server->open_file(path, page_cache_use));
  return std::make_shared<OpenFile>(server, path, std::move(file), page_cache_use);
}

Result<Block> read_file_block(const OpenFile& source, std::uint64_t offset, std::uint32_t length) {
  if (source.page_cache_use == PageCacheUse::kDirect &&
      (offset | length) % kDirectIoAlignment != 0) {
    // Only an image's last block is unaligned.
    const auto buffered_file = TRY(open_file(source.server, source.path, PageCacheUse::kBuffered));
    return read_file_block(*buffered_file, offset, length);
  }
  Buffer buffer = Buffer::allocate_bytes(length);
  if (TRY(source.file->read_at(offset, buffer.get_mutable_bytes())) != length) {
    return make_truncation_error(source.path, offset, length);
  }
  return Block(std::move(buffer));
}

// Maps an operating system error to the codes of Array.
Failure convert_error(Error error) {
  using enum ErrorCode;
  if (error.code == kPermissionDenied) {
    error.message +=
        ::geteuid() == 0
            ? "; the file server probably maps root to another user (root_squash): set the "
              "export's anongid to the ID of the file's group"
            : fmt::format("; user ID {} must be in the file's group, and {}", ::geteuid(),
                          kServerGroupAdvice);
  }
  if (error.code == kTimeout) error.code = kUnavailable;
  if (error.code != kUnavailable && error.code != kNotFound && error.code != kCorruption) {
    error.code = kIoError;
  }
  return Failure(std::move(error));
}

class FileObject final : public ArrayObject {
 public:
  FileObject(std::shared_ptr<DetachablePool> pool, std::shared_ptr<OpenFile> file)
      : pool_(std::move(pool)), file_(std::move(file)) {}

  Task<Result<Block>> read_block(std::uint64_t offset, std::uint32_t length) override {
    Result<Block> block = co_await pool_->run_work(
        [file = file_, offset, length] { return read_file_block(*file, offset, length); });
    if (!block) co_return convert_error(block.error());
    co_return block;
  }

  [[nodiscard]] std::uint64_t get_size_bytes() const override {
    return file_->file->get_size_bytes();
  }
  [[nodiscard]] bool is_connected() const override { return true; }

 private:
  std::shared_ptr<DetachablePool> pool_;
  std::shared_ptr<OpenFile> file_;
};

}  // namespace

Task<OpenResult> open_file_object(std::shared_ptr<DetachablePool> pool,
                                  std::shared_ptr<FileServer> server, std::string path,
                                  PageCacheUse page_cache_use) {
  auto file =
      co_await pool->run_work([server = std::move(server), path = std::move(path), page_cache_use] {
        return open_file(server, path, page_cache_use);
      });
  if (!file) co_return convert_error(file.error());
  co_return std::make_shared<FileObject>(std::move(pool), file.take_value());
}

}  // namespace bootcache
