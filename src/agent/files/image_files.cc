#include "agent/files/image_files.h"

#include "agent/control/image_file_messages.h"
#include "cluster/rpc/json_method.h"
#include "common/async/async.h"
#include "common/async/backoff.h"
#include "common/log.h"

namespace bootcache {
namespace {

// A boot that hits in the page cache cannot teach the plan. One boot of each version bypasses it at
// this interval.
constexpr Duration kBootObservationInterval = 10min;

ImageFile make_image_file(const ImageVersion& version) {
  return {version.get_key(), version.version, version.publish_unix_time};
}

template <typename Work>
Task<std::invoke_result_t<Work>> make_task_from(Work work) {
  co_return work();
}

}  // namespace

ImageFiles::ImageFiles(const Dependencies& dependencies)
    : dependencies_(dependencies),
      file_loop_(dependencies.options.mount ? dependencies.frontend.select_loop() : main_loop_),
      random_(dependencies.options.mount ? dependencies_.runtime.random() : 0) {}

template <typename T>
Task<T> ImageFiles::run_on_main_loop(Task<T> task) {
  return run_on_loop(file_loop_, main_loop_, main_scope_, std::move(task));
}

template <typename Work>
Task<std::invoke_result_t<Work>> ImageFiles::call_on_file_loop(Work work) {
  return run_on_loop(main_loop_, file_loop_, file_scope_, make_task_from(std::move(work)));
}

void ImageFiles::add_method(MethodTable& methods) {
  methods[kFindImageFileMethod] =
      make_json_method<ImageFileRequest>(std::bind_front(&ImageFiles::find_file, this));
}

Task<Status> ImageFiles::start_serving() {
  return call_on_file_loop([this]() -> Status {
    const AgentOptions& options = dependencies_.options;
    if (options.mount)
      file_system_ =
          TRY(start_image_file_system(file_loop_, *options.mount, options.file_owner, *this));
    return {};
  });
}

Task<> ImageFiles::stop_serving() {
  if (!file_system_) co_return;
  co_await run_blocking(main_loop_, dependencies_.executor, [this] {
    file_system_->stop_threads();
    return std::monostate();
  });
  co_await call_on_file_loop([this] {
    for (const auto& [key, entry] : readers_) {
      if (const auto reader = entry.lock()) reader->interrupt_boot();
    }
    return std::monostate();
  });
}

Status ImageFiles::check_mount() const {
  const AgentOptions& options = dependencies_.options;
  if (options.mount && options.mount->is_mounted()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the agent of {} has no mount; restart it with --mount DIRECTORY",
                    options.name);
}

Task<std::vector<ImageFile>> ImageFiles::list_open_files() {
  return call_on_file_loop([this] {
    std::vector<ImageFile> files;
    for (const auto& [key, entry] : readers_) {
      if (const auto reader = entry.lock()) files.push_back(reader->get_file());
    }
    return files;
  });
}

Task<std::vector<ImageReference>> ImageFiles::list_open_versions() {
  const std::vector<ImageFile> files = co_await list_open_files();
  std::vector<ImageReference> versions;
  versions.reserve(files.size());
  for (const ImageFile& file : files) versions.push_back({file.key.image_name, file.version});
  co_return versions;
}

Task<bool> ImageFiles::has_open_file(VersionUsersQuery query) {
  const std::vector<ImageFile> files = co_await list_open_files();
  co_return std::ranges::any_of(files, [&](const ImageFile& file) {
    return query.image.empty() || query.digest == file.key.digest.to_hex() ||
           (query.image == file.key.image_name && query.version == file.version);
  });
}

Task<std::vector<ImageFile>> ImageFiles::list_files(bool should_refresh) {
  return run_on_main_loop(list_catalog_files(should_refresh));
}

Task<Result<OpenedImageFile>> ImageFiles::open_file(ImageFile file, std::int32_t thread_id,
                                                    bool is_direct) {
  const FileOpener opener = co_await run_blocking(
      file_loop_, dependencies_.executor, [thread_id] { return inspect_opener(thread_id); });
  // The reader exists before the pin, so that a removal finds it if `image unpin` runs meanwhile.
  const std::shared_ptr<FileReader> reader = ensure_reader(file, opener);
  if (is_direct || needs_observed_boot(file)) reader->observe_boot();
  const Status status = co_await run_on_main_loop(pin_file(std::move(file), opener.pid));
  if (!status) {
    dependencies_.metrics.refused_open_count.Increment();
    co_return Failure(status.error());
  }
  // Other programs may need a shared mapping, which the kernel refuses without the page cache.
  const bool bypasses_page_cache = is_direct || (opener.is_qemu && reader->is_observed());
  co_return OpenedImageFile{opener.pid, reader, !bypasses_page_cache};
}

std::shared_ptr<BlockDevice> ImageFiles::reopen_file(const ImageFile& file, std::int32_t pid) {
  return ensure_reader(file, {.pid = pid});
}

std::shared_ptr<FileReader> ImageFiles::ensure_reader(const ImageFile& file,
                                                      const FileOpener& opener) {
  std::erase_if(readers_, [](const auto& entry) { return entry.second.expired(); });
  const std::uint64_t node_id = get_file_node_id(file);
  std::weak_ptr<FileReader>& entry = readers_[{opener.pid, node_id}];
  if (auto reader = entry.lock()) return reader;
  auto reader = std::make_shared<FileReader>(
      DesktopMonitor::Dependencies{file_loop_, main_loop_, dependencies_.metrics,
                                   dependencies_.history},
      dependencies_.base_images, file, observation_times_[node_id]);
  if (opener.desktop_name) {
    reader->expect_boot({.boot_id = random_() >> (64 - kBootIdBitCount),
                         .desktop = *opener.desktop_name,
                         .host = dependencies_.options.name,
                         .image = file.key.image_name,
                         .version = file.version,
                         .state = BootRecordState::kBooting,
                         .client_pid = opener.pid},
                        opener);
  }
  entry = reader;
  return reader;
}

bool ImageFiles::needs_observed_boot(const ImageFile& file) {
  const std::uint64_t node_id = get_file_node_id(file);
  const std::optional<TimePoint> time = observation_times_[node_id];
  if (time && file_loop_.get_time() - *time < kBootObservationInterval) return false;
  return std::ranges::none_of(readers_, [node_id](const auto& entry) {
    const auto reader = entry.second.lock();
    return entry.first.second == node_id && reader && reader->is_observed() &&
           reader->is_expecting_boot();
  });
}

Task<std::vector<ImageFile>> ImageFiles::list_catalog_files(bool should_refresh) {
  CatalogReader& catalog = dependencies_.catalog;
  if (should_refresh && !catalog.is_repository_hung()) {
    std::ignore = co_await apply_timeout(main_loop_, catalog.refresh_catalog(), kRepositoryTimeout,
                                         make_error(ErrorCode::kTimeout, "no catalog"));
  }
  std::vector<ImageFile> files;
  for (const ImageVersion* version : catalog.get_catalog().list_versions())
    files.push_back(make_image_file(*version));
  co_return files;
}

// Like a boot, an open waits for a catalog whose reads fail, and not only for one that hangs.
Task<Status> ImageFiles::pin_file(ImageFile file, std::int32_t pid) {
  const ImageVersion version{.image_name = file.key.image_name,
                             .version = file.version,
                             .digest = file.key.digest,
                             .size_bytes = file.key.size_bytes};
  for (Backoff backoff(50ms, 1s);;) {
    const Status status = co_await dependencies_.pins.pin_version(version, /*holder=*/"");
    if (status || status.error().code != ErrorCode::kIoError || dependencies_.catalog.can_vote())
      co_return status;
    log_warning("file_open_waits_for_catalog", "pid={} error=\"{}\"", pid, status.error().message);
    co_await sleep_for(main_loop_, backoff.take_next_delay(dependencies_.runtime.random));
  }
}

Task<Result<ImageFileInfo>> ImageFiles::find_file(ImageFileRequest request) {
  const AgentOptions& options = dependencies_.options;
  CO_TRY(check_mount());
  const ImageReference reference = CO_TRY(parse_image_reference(request.image));
  CatalogReader& catalog = dependencies_.catalog;
  const auto resolve_version = [&] {
    return catalog.get_catalog().resolve_version_for_host(reference, options.name);
  };
  if (!resolve_version()) catalog.discard_lease();
  if (!reference.version || !resolve_version()) CO_TRY(co_await catalog.refresh_for_boot());
  const ImageVersion version = CO_TRY(resolve_version());
  if (!request.overlay_path.empty())
    CO_TRY(co_await dependencies_.pins.pin_version(version, request.overlay_path));
  co_return ImageFileInfo{
      .name = version.image_name,
      .version = version.version,
      .digest = version.digest.to_hex(),
      .size_bytes = version.size_bytes,
      .path = fmt::format("{}/{}/{}", options.mount->get_directory(), version.image_name,
                          make_image_file(version).get_file_name())};
}

}  // namespace bootcache
