#include "bench/workload/recorded_images.h"

#include <algorithm>

#include "bench/workload/trace_files.h"
#include "common/os/file_system.h"

namespace bootcache::bench {
namespace {

constexpr std::array kImageNames = {"xfce", "gnome", "xfce-v2"};

Result<WorkloadImage> load_image(const std::string& name, ImageLayout layout,
                                 const std::vector<std::string>& trace_paths) {
  std::vector<std::shared_ptr<const Trace>> traces;
  for (const std::string& path : trace_paths) {
    Trace trace = TRY(load_trace(path));
    const auto get_end = [](const TraceRecord& record) { return record.offset + record.length; };
    const std::uint64_t end = get_end(std::ranges::max(trace, {}, get_end));
    if (end > layout.size() * kBlockSize) {
      return make_error(ErrorCode::kInvalidArgument,
                        "'{}' accesses {} bytes of an image of {} bytes; raise --image-size", path,
                        end, layout.size() * kBlockSize);
    }
    traces.push_back(std::make_shared<Trace>(std::move(trace)));
  }
  if (traces.empty())
    return make_error(ErrorCode::kNotFound, "image '{}' has no recorded boot", name);
  return WorkloadImage{.name = name,
                       .versions = {std::move(layout)},
                       .make_boot_trace = [traces](std::uint64_t boot_number) {
                         return traces[boot_number % traces.size()];
                       }};
}

}  // namespace

Result<std::vector<WorkloadImage>> load_recorded_images(const WorkloadOptions& options,
                                                        const std::string& traces_directory) {
  std::vector<WorkloadImage> images;
  if (!options.trace_files.empty()) {
    images.push_back(TRY(load_image("custom", generate_layout(options.seed, options.image_bytes),
                                    options.trace_files)));
    return images;
  }
  if (options.image_count > kImageNames.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--images is {}, but only {} images are recorded", options.image_count,
                      kImageNames.size());
  }
  for (const char* name : std::span(kImageNames).first(options.image_count)) {
    const std::string image_directory = fmt::format("{}/{}", traces_directory, name);
    std::vector<std::string> paths = TRY(get_posix_file_system().list_directory(image_directory));
    for (std::string& path : paths) path = fmt::format("{}/{}", image_directory, path);
    ImageLayout layout = TRY(load_layout(image_directory + ".layout.zst"));
    images.push_back(TRY(load_image(name, std::move(layout), paths)));
  }
  return images;
}

}  // namespace bootcache::bench
