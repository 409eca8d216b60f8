#pragma once

#include <map>
#include <memory>

#include "agent/control/agent_options.h"
#include "agent/files/file_opener.h"
#include "agent/files/file_reader.h"
#include "agent/pins/version_pins.h"
#include "cluster/rpc/rpc.h"
#include "frontend/frontend.h"
#include "frontend/fuse/image_file_system.h"

namespace bootcache {

struct ImageFileRequest;
struct ImageFileInfo;

// The agent's side of --mount. Its public functions belong to the main loop, and the files'
// requests to a desktop loop. Destroy it after those loops have stopped.
class ImageFiles final : private ImageFileProvider {
 public:
  struct Dependencies {
    const AgentOptions& options;
    Runtime runtime;
    BlockingExecutor& executor;
    Frontend& frontend;
    CatalogReader& catalog;
    VersionPins& pins;
    BaseImageFactory& base_images;
    DesktopMetrics& metrics;
    BootHistory& history;
  };

  explicit ImageFiles(const Dependencies& dependencies);

  void add_method(MethodTable& methods);

  // Both do nothing without a mount.
  Task<Status> start_serving();
  Task<> stop_serving();

  [[nodiscard]] Status check_mount() const;

  // Both include the files whose open is in progress.
  Task<std::vector<ImageReference>> list_open_versions();
  Task<bool> has_open_file(VersionUsersQuery query);

 private:
  Task<std::vector<ImageFile>> list_files(bool should_refresh) override;
  Task<Result<OpenedImageFile>> open_file(ImageFile file, std::int32_t thread_id,
                                          bool is_direct) override;
  std::shared_ptr<BlockDevice> reopen_file(const ImageFile& file, std::int32_t pid) override;

  std::shared_ptr<FileReader> ensure_reader(const ImageFile& file, const FileOpener& opener);
  bool needs_observed_boot(const ImageFile& file);

  // These run on the main loop.
  Task<std::vector<ImageFile>> list_open_files();
  Task<std::vector<ImageFile>> list_catalog_files(bool should_refresh);
  Task<Status> pin_file(ImageFile file, std::int32_t pid);
  Task<Result<ImageFileInfo>> find_file(ImageFileRequest request);

  template <typename T>
  Task<T> run_on_main_loop(Task<T> task);
  template <typename Work>
  Task<std::invoke_result_t<Work>> call_on_file_loop(Work work);

  Dependencies dependencies_;
  EventLoop& main_loop_ = dependencies_.runtime.loop;
  EventLoop& file_loop_;
  Random random_;  // Belongs to the file loop, like the next three.
  std::map<std::uint64_t, std::optional<TimePoint>> observation_times_;  // By node ID.
  std::map<std::pair<std::int32_t, std::uint64_t>, std::weak_ptr<FileReader>>
      readers_;  // By pid and node ID.
  std::unique_ptr<ImageFileSystem> file_system_;
  TaskScope file_scope_;
  TaskScope main_scope_;
};

}  // namespace bootcache
