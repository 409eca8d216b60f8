#include "frontend/fuse/image_file_system.h"

#include <algorithm>

#include "common/async/async.h"
#include "common/log.h"
#include "frontend/fuse/fuse_session.h"
#include "frontend/fuse/handle_table.h"
#include "frontend/fuse/thread_status.h"

namespace bootcache {
namespace {

// How long the kernel may show a removed version, or the owner of the previous agent.
constexpr double kAttributeTimeoutSeconds = 1;
// No node has a longer name, and its LOOKUP fits into a RequestSlot.
constexpr std::size_t kMaxNodeNameLength = 80;
constexpr Duration kKillCheckInterval = 1s;
constexpr int kTimeFields = FUSE_SET_ATTR_ATIME | FUSE_SET_ATTR_MTIME | FUSE_SET_ATTR_CTIME |
                            FUSE_SET_ATTR_ATIME_NOW | FUSE_SET_ATTR_MTIME_NOW;

using PendingRequest = FuseSession::PendingRequest;

int reply_with_segments(fuse_req_t request, const ReadSegments& segments) {
  boost::container::small_vector<iovec, 8> vectors;
  for (const ReadSegment& segment : segments) {
    // Maps every page, because a page fault after SIGKILL would fail the request with EIO.
    const volatile std::byte* bytes = segment.bytes.data();
    for (std::size_t offset = 0; offset < segment.bytes.size(); offset += kFusePageBytes)
      static_cast<void>(std::byte{bytes[offset]});
    static_cast<void>(std::byte{bytes[segment.bytes.size() - 1]});
    vectors.push_back({const_cast<std::byte*>(segment.bytes.data()), segment.bytes.size()});
  }
  return fuse_reply_iov(request, vectors.data(), static_cast<int>(vectors.size()));
}

template <typename... Arguments>
void refuse_change(fuse_req_t request, Arguments... /*arguments*/) {
  fuse_reply_err(request, EROFS);
}

// A killed process cannot exit while its read waits, which lasts as long as an outage of the array.
// The kernel's INTERRUPT does not name the signal, and asynchronous reads have none.
class KillWatcher {
 public:
  KillWatcher(EventLoop& loop, const PendingRequest& request) {
    scope_.spawn_task(watch_thread(loop, fuse_req_ctx(request.get_request())->pid));
  }

  [[nodiscard]] std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  Task<> watch_thread(EventLoop& loop, pid_t thread_id) {
    while (!stop_source_.stop_requested()) {
      co_await sleep_for(loop, kKillCheckInterval);
      if (is_process_killed(thread_id)) stop_source_.request_stop();
    }
  }

  std::stop_source stop_source_;
  TaskScope scope_;
};

class FuseImageFileSystem final : public ImageFileSystem {
 public:
  FuseImageFileSystem(AsioEventLoop& loop, const FuseMount& mount, const FileOwner& owner,
                      ImageFileProvider& provider)
      : loop_(loop),
        owner_(owner),
        provider_(provider),
        handles_(loop, mount.get_state(), provider),
        session_(loop, mount) {}
  ~FuseImageFileSystem() override { session_.stop_threads(); }

  Status start_serving() {
    using Self = FuseImageFileSystem;
    return session_.start_serving({.lookup = call_handler<&Self::handle_lookup>,
                                   .getattr = call_handler<&Self::handle_getattr>,
                                   .setattr = call_handler<&Self::handle_setattr>,
                                   .mknod = refuse_change,
                                   .mkdir = refuse_change,
                                   .unlink = refuse_change,
                                   .rmdir = refuse_change,
                                   .symlink = refuse_change,
                                   .rename = refuse_change,
                                   .link = refuse_change,
                                   .open = call_handler<&Self::handle_open>,
                                   .read = call_handler<&Self::handle_read>,
                                   .release = call_handler<&Self::handle_release>,
                                   .readdir = call_handler<&Self::handle_readdir>,
                                   .lseek = call_handler<&Self::handle_lseek>},
                                  this);
  }

  void stop_threads() override { session_.stop_threads(); }

 private:
  template <auto kHandler, typename... Arguments>
  static void call_handler(fuse_req_t request, Arguments... arguments) {
    (static_cast<FuseImageFileSystem*>(fuse_req_userdata(request))->*kHandler)(request,
                                                                               arguments...);
  }

  void handle_lookup(fuse_req_t request, fuse_ino_t parent_id, const char* name) {
    if (std::strlen(name) > kMaxNodeNameLength) {
      fuse_reply_err(request, ENOENT);
      return;
    }
    tasks_.spawn_task(reply_to_lookup(session_.defer_reply(request), parent_id, name));
  }

  void handle_getattr(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* /*info*/) {
    tasks_.spawn_task(reply_to_getattr(session_.defer_reply(request), node_id));
  }

  // OpenStack Nova touches a base before each use, and fails the instance if that is refused.
  void handle_setattr(fuse_req_t request, fuse_ino_t node_id, struct stat* /*attributes*/,
                      int changed_fields, fuse_file_info* info) {
    if ((changed_fields & ~kTimeFields) != 0) return refuse_change(request);
    handle_getattr(request, node_id, info);
  }

  void handle_readdir(fuse_req_t request, fuse_ino_t node_id, std::size_t max_length, off_t offset,
                      fuse_file_info* /*info*/) {
    tasks_.spawn_task(reply_to_readdir(session_.defer_reply(request), node_id, max_length, offset));
  }

  void handle_open(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
    if ((info->flags & (O_ACCMODE | O_TRUNC)) != O_RDONLY) return refuse_change(request);
    info->fh = session_.get_request_id();
    info->noflush = 1;
    info->direct_io = 1;
    info->keep_cache = 1;
    tasks_.spawn_task(reply_to_open(session_.defer_reply(request), node_id, *info));
  }

  void handle_release(fuse_req_t request, fuse_ino_t /*node_id*/, fuse_file_info* info) {
    handles_.remove_handle(info->fh);
    fuse_reply_err(request, 0);
  }

  void handle_read(fuse_req_t request, fuse_ino_t /*node_id*/, std::size_t length, off_t offset,
                   fuse_file_info* info) {
    std::shared_ptr<FileHandle> handle = handles_.find_handle(info->fh);
    if (!handle) {
      fuse_reply_err(request, EBADF);
      return;
    }
    const std::uint64_t size_bytes = handle->file.key.size_bytes;
    const std::uint64_t start = std::min<std::uint64_t>(offset, size_bytes);
    const ByteRange range{start, std::min(length, size_bytes - start)};
    ReadSegments segments;
    if (range.length == 0 || handle->device->try_read_cached(range, segments)) {
      session_.reply_in_parallel(
          [request, segments = std::move(segments)] { reply_with_segments(request, segments); });
    } else {
      tasks_.spawn_task(reply_to_miss(session_.defer_reply(request), std::move(handle), range));
    }
  }

  void handle_lseek(fuse_req_t request, fuse_ino_t /*node_id*/, off_t offset, int whence,
                    fuse_file_info* info) {
    std::shared_ptr<FileHandle> handle = handles_.find_handle(info->fh);
    if (!handle) {
      fuse_reply_err(request, EBADF);
      return;
    }
    tasks_.spawn_task(reply_to_lseek(session_.defer_reply(request), std::move(handle), offset,
                                     /*seeks_hole=*/whence == SEEK_HOLE));
  }

  // An open file stays even if the catalog has lost its version.
  Task<std::vector<TreeNode>> list_nodes(bool should_refresh) {
    std::vector<ImageFile> files = co_await provider_.list_files(should_refresh);
    std::ranges::move(handles_.list_files(), std::back_inserter(files));
    co_return build_image_tree(files);
  }

  Task<std::optional<TreeNode>> find_node(std::function<bool(const TreeNode&)> matches) {
    for (const bool should_refresh : {false, true}) {
      std::vector<TreeNode> nodes = co_await list_nodes(should_refresh);
      const auto node = std::ranges::find_if(nodes, matches);
      if (node != nodes.end()) co_return std::move(*node);
    }
    co_return std::nullopt;
  }

  Task<std::optional<TreeNode>> find_node(fuse_ino_t node_id) {
    return find_node([node_id](const TreeNode& node) { return node.id == node_id; });
  }

  Task<> reply_to_lookup(PendingRequest request, fuse_ino_t parent_id, std::string name) {
    const std::optional<TreeNode> node = co_await find_node([&](const TreeNode& candidate) {
      return candidate.parent_id == parent_id && candidate.name == name;
    });
    if (!node) co_return request.send_reply(fuse_reply_err, ENOENT);
    const fuse_entry_param entry{.ino = node->id,
                                 .attr = node->get_attributes(owner_),
                                 .attr_timeout = kAttributeTimeoutSeconds,
                                 .entry_timeout = kAttributeTimeoutSeconds};
    request.send_reply(fuse_reply_entry, &entry);
  }

  Task<> reply_to_getattr(PendingRequest request, fuse_ino_t node_id) {
    const std::optional<TreeNode> node = co_await find_node(node_id);
    if (!node) co_return request.send_reply(fuse_reply_err, ENOENT);
    const struct stat attributes = node->get_attributes(owner_);
    request.send_reply(fuse_reply_attr, &attributes, kAttributeTimeoutSeconds);
  }

  // An entry's offset is its node ID, so a concurrent publish or removal moves no other entry.
  Task<> reply_to_readdir(PendingRequest request, fuse_ino_t node_id, std::size_t max_length,
                          std::uint64_t offset) {
    std::vector<TreeNode> nodes = co_await list_nodes(/*should_refresh=*/offset == 0);
    nodes.insert(nodes.begin(), {{1, node_id, ".", {}}, {2, node_id, "..", {}}});
    std::string entries(max_length, '\0');
    std::size_t length = 0;
    for (const TreeNode& node : nodes) {
      if (node.parent_id != node_id || node.id <= offset) continue;
      const struct stat attributes = node.get_attributes(owner_);
      const std::size_t entry_length =
          fuse_add_direntry(request.get_request(), entries.data() + length, max_length - length,
                            node.name.c_str(), &attributes, static_cast<off_t>(node.id));
      if (entry_length > max_length - length) break;
      length += entry_length;
    }
    request.send_reply(fuse_reply_buf, entries.data(), length);
  }

  Task<> reply_to_open(PendingRequest request, fuse_ino_t node_id, fuse_file_info info) {
    // The previous agent may have answered this request, so the file must stay open.
    if (handles_.find_handle(info.fh)) co_return request.send_reply(fuse_reply_open, &info);
    const std::optional<TreeNode> node = co_await find_node(node_id);
    if (!node || !node->file) co_return request.send_reply(fuse_reply_err, ENOENT);
    const pid_t thread_id = fuse_req_ctx(request.get_request())->pid;
    Result<OpenedImageFile> opened_file = co_await supervise_task(
        loop_, provider_.open_file(*node->file, thread_id, (info.flags & O_DIRECT) != 0),
        kKillCheckInterval, kKillCheckInterval, [thread_id]() -> Status {
          if (!is_process_killed(thread_id)) return {};
          return make_error(ErrorCode::kUnavailable, "the process was killed while it waited");
        });
    if (!opened_file) {
      log_error("file_open_refused", "image={} version={} pid={} error=\"{}\"",
                node->file->key.image_name, node->file->version, thread_id,
                opened_file.error().message);
      const ErrorCode code = opened_file.error().code;
      const bool is_removed =
          code == ErrorCode::kNotFound || code == ErrorCode::kFailedPrecondition;
      co_return request.send_reply(fuse_reply_err, is_removed ? ENOENT : EIO);
    }
    info.direct_io = opened_file->uses_page_cache ? 0 : 1;
    const bool is_new_handle = handles_.find_handle(info.fh) == nullptr;
    if (!handles_.add_handle(info.fh, *node->file, opened_file.take_value()))
      co_return request.send_reply(fuse_reply_err, ENFILE);
    // A repeated OPEN can finish after the RELEASE of its first answer. The kernel refuses the
    // reply, and sends no second RELEASE.
    request.send_reply([&](fuse_req_t open_request) {
      if (fuse_reply_open(open_request, &info) == -ENOENT && is_new_handle)
        handles_.remove_handle(info.fh);
    });
  }

  Task<> reply_to_miss(PendingRequest request, std::shared_ptr<FileHandle> handle,
                       ByteRange range) {
    const KillWatcher watcher(loop_, request);
    const AsyncSemaphore::Lock lock = co_await handle->miss_limit.acquire_lock();
    const Result<ReadSegments> segments =
        co_await handle->device->read_range(range, watcher.get_stop_token());
    if (!segments) co_return request.send_reply(fuse_reply_err, EIO);
    request.send_reply(reply_with_segments, *segments);
  }

  Task<> reply_to_lseek(PendingRequest request, std::shared_ptr<FileHandle> handle,
                        std::uint64_t offset, bool seeks_hole) {
    const std::uint64_t size_bytes = handle->file.key.size_bytes;
    if (offset >= size_bytes) co_return request.send_reply(fuse_reply_err, ENXIO);
    const KillWatcher watcher(loop_, request);
    while (offset < size_bytes) {
      const auto extents = co_await handle->device->get_allocation({offset, size_bytes - offset},
                                                                   watcher.get_stop_token());
      if (!extents) co_return request.send_reply(fuse_reply_err, EIO);
      for (const AllocationExtent& extent : *extents) {
        if (extent.is_zero == seeks_hole) co_return request.send_reply(fuse_reply_lseek, offset);
        offset += extent.length;
      }
    }
    // The end of the file counts as a hole.
    if (seeks_hole) co_return request.send_reply(fuse_reply_lseek, size_bytes);
    request.send_reply(fuse_reply_err, ENXIO);
  }

  EventLoop& loop_;
  FileOwner owner_;
  ImageFileProvider& provider_;
  HandleTable handles_;
  FuseSession session_;
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<ImageFileSystem>> start_image_file_system(EventLoop& loop,
                                                                 const FuseMount& mount,
                                                                 const FileOwner& owner,
                                                                 ImageFileProvider& provider) {
  auto file_system = std::make_unique<FuseImageFileSystem>(dynamic_cast<AsioEventLoop&>(loop),
                                                           mount, owner, provider);
  TRY(file_system->start_serving());
  return file_system;
}

}  // namespace bootcache
