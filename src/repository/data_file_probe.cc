#include "repository/data_file_probe.h"

#include <algorithm>

#include "common/async/async.h"
#include "common/nbd_uri.h"
#include "repository/source/nbd_source.h"

namespace bootcache {
namespace {

struct ExportLayout {
  std::uint64_t size_bytes = 0;
  std::vector<ByteRange> data_extents;
};

// It disconnects, because the server may admit only one client.
Result<ExportLayout> read_export_layout(const std::string& uri, Duration timeout) {
  const std::unique_ptr<ImageSource> source = TRY(connect_nbd_source(uri, timeout));
  return ExportLayout{source->get_size(), TRY(source->list_data_extents())};
}

}  // namespace

Failure make_silent_object_error(const std::string& location, Duration timeout) {
  return make_error(ErrorCode::kUnavailable,
                    "'{}' did not answer in {:g} s; check the array and its mount", location,
                    to_seconds(timeout));
}

Task<Result<std::uint64_t>> DataFileProbe::open_file() {
  if (is_nbd_uri(location_)) {
    ExportLayout layout = CO_TRY(co_await pool_.run_work(
        [uri = location_, timeout = timeout_] { return read_export_layout(uri, timeout); }));
    export_extents_ = std::move(layout.data_extents);
    co_return layout.size_bytes;
  }
  auto task = pool_.run_work([server = server_, path = location_] {
    return server->open_file(path, PageCacheUse::kDirect);
  });
  std::unique_ptr<RemoteFile> file = CO_TRY(co_await apply_timeout(
      loop_, std::move(task), timeout_, make_silent_object_error(location_, timeout_)));
  file_ = std::move(file);
  co_return file_->get_size_bytes();
}

Task<Result<std::uint64_t>> DataFileProbe::find_data_offset(std::uint64_t offset) {
  if (!file_) {
    const auto extent = std::ranges::upper_bound(export_extents_, offset, {}, &ByteRange::get_end);
    co_return extent == export_extents_.end() ? UINT64_MAX : std::max(offset, extent->offset);
  }
  co_return co_await apply_timeout(
      loop_, pool_.run_work([file = file_, offset] { return file->find_data_offset(offset); }),
      timeout_, make_silent_object_error(location_, timeout_));
}

}  // namespace bootcache
