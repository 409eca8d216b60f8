#include "bench/replay/local_file_client.h"

#include <unistd.h>

#include <boost/icl/interval_set.hpp>
#include <deque>

#include "common/async/wait_queue.h"
#include "common/os/file_system.h"

namespace bootcache::bench {
namespace {

std::string get_base_image_path(const std::string& overlay_path) { return overlay_path + ".base"; }

class LocalFileClient final : public DiskClient {
 public:
  explicit LocalFileClient(AsioEventLoop& loop) : submissions_(loop) {}

  Status open_files(const std::string& overlay_path) {
    FileSystem& file_system = get_posix_file_system();
    base_ = TRY(file_system.open_file(get_base_image_path(overlay_path), OpenMode::kReadOnly));
    overlay_ = TRY(file_system.open_file(overlay_path, OpenMode::kCreateOrTruncate));
    size_bytes_ = TRY(base_->get_size());
    return overlay_->set_size(size_bytes_);
  }

  [[nodiscard]] std::uint64_t get_size() const override { return size_bytes_; }

  void submit_request(const DiskRequest& request) override {
    requests_.push_back(request);
    submissions_.notify_all();
  }

  Task<Status> receive_replies(ReplyHandler& handler) override {
    while (true) {
      while (requests_.empty()) co_await submissions_.wait_for_notification();
      const DiskRequest request = requests_.front();
      requests_.pop_front();
      handler.handle_completion(request.tag, execute_request(request, handler));
    }
  }

 private:
  using ByteSet = boost::icl::interval_set<std::uint64_t>;

  Status execute_request(const DiskRequest& request, ReplyHandler& handler) {
    if (request.operation == Operation::kFlush) return overlay_->sync_data();
    const auto range =
        ByteSet::interval_type::right_open(request.offset, request.offset + request.length);
    if (request.operation == Operation::kRead) return read_range(range, handler);
    written_bytes_ += range;
    if (request.operation != Operation::kWrite)
      return overlay_->punch_hole(request.offset, request.length);
    const MutableByteSpan data = get_buffer(request.length);
    generate_content(request.content, request.offset, data);
    return overlay_->write_at(request.offset, data);
  }

  // Intersecting the set with `range` would copy the whole set.
  Status read_range(ByteSet::interval_type range, ReplyHandler& handler) {
    std::uint64_t offset = range.lower();
    const auto [first, last] = written_bytes_.equal_range(range);
    for (auto written = first; written != last; ++written) {
      const ByteSet::interval_type part = *written & range;
      TRY(read_part(*base_, offset, part.lower(), handler));
      TRY(read_part(*overlay_, part.lower(), part.upper(), handler));
      offset = part.upper();
    }
    return read_part(*base_, offset, range.upper(), handler);
  }

  Status read_part(File& file, std::uint64_t start, std::uint64_t end, ReplyHandler& handler) {
    if (start == end) return {};
    const MutableByteSpan data = get_buffer(end - start);
    TRY(file.read_exactly_at(start, data));
    handler.handle_read_data(start, data);
    return {};
  }

  MutableByteSpan get_buffer(std::size_t length) {
    if (buffer_.size() < length) buffer_.resize(length);
    return MutableByteSpan(buffer_).first(length);
  }

  std::unique_ptr<File> base_;
  std::unique_ptr<File> overlay_;
  std::uint64_t size_bytes_ = 0;
  ByteSet written_bytes_;
  Bytes buffer_;
  std::deque<DiskRequest> requests_;
  WaitQueue submissions_;
};

}  // namespace

Status write_raw_image(const std::string& path, const ImageLayout& layout,
                       const std::vector<bool>& is_needed) {
  const auto file = TRY(get_posix_file_system().open_file(path, OpenMode::kCreateOrTruncate));
  TRY(file->set_size(layout.size() * kBlockSize));
  Bytes block(kBlockSize);
  for (std::size_t index = 0; index < layout.size(); ++index) {
    if (!is_needed[index] || layout[index] == kZeroContent) continue;
    generate_content(layout[index], 0, block);
    TRY(file->write_at(index * kBlockSize, block));
  }
  // Writeback during the storm would delay the desktops' flushes.
  return file->sync_data();
}

Result<std::string> create_local_disk(const std::string& image_path,
                                      const std::string& overlay_path) {
  const std::string link_path = get_base_image_path(overlay_path);
  if (::symlink(image_path.c_str(), link_path.c_str()) != 0)
    return make_errno_error("cannot create '{}'", link_path);
  return std::string(kLocalDiskPrefix) + overlay_path;
}

Status reset_local_disk(const std::string& overlay_path) {
  TRY(get_posix_file_system().open_file(overlay_path, OpenMode::kCreateOrTruncate));
  return {};
}

Status delete_local_disk(const std::string& overlay_path) {
  TRY(get_posix_file_system().remove_file(get_base_image_path(overlay_path)));
  return get_posix_file_system().remove_file(overlay_path);
}

Task<Result<std::unique_ptr<DiskClient>>> open_local_disk(AsioEventLoop& loop,
                                                          std::string overlay_path) {
  auto client = std::make_unique<LocalFileClient>(loop);
  CO_TRY(client->open_files(overlay_path));
  co_return std::unique_ptr<DiskClient>(std::move(client));
}

}  // namespace bootcache::bench
