#include "bench/peers/local_copy_system.h"

#include "bench/replay/local_file_client.h"
#include "common/os/file_system.h"

namespace bootcache::bench {
namespace {

// The hosts of a one-machine storm share one copy of each image.
class LocalCopySystem final : public SystemUnderTest {
 public:
  explicit LocalCopySystem(const StormContext& context) : context_(context) {}

  Status write_image(const WorkloadImage& image) {
    const ImageLayout& layout = image.versions.front();
    const auto file =
        TRY(file_system_.open_file(get_image_path(image), OpenMode::kCreateExclusive));
    TRY(file->set_size(layout.size() * kBlockSize));
    Bytes block(kBlockSize);
    for (std::size_t index = 0; index < layout.size(); ++index) {
      if (layout[index] == kZeroContent) continue;
      generate_content(layout[index], 0, block);
      TRY(file->write_at(index * kBlockSize, block));
    }
    // Writeback during the storm would delay the desktops' flushes.
    return file->sync_data();
  }

  Result<std::vector<std::string>> create_disks(std::span<const DesktopPlan> desktops) override {
    std::vector<std::string> addresses;
    for (const DesktopPlan& desktop : desktops) {
      TRY(file_system_.link_file(get_image_path(context_.workload.images[desktop.image_index]),
                                 get_base_image_path(get_overlay_path(desktop))));
      addresses.push_back(std::string(kLocalDiskPrefix) + get_overlay_path(desktop));
    }
    return addresses;
  }

  Status delete_disks(std::span<const DesktopPlan> desktops) override {
    for (const DesktopPlan& desktop : desktops) {
      TRY(file_system_.remove_file(get_overlay_path(desktop)));
      TRY(file_system_.remove_file(get_base_image_path(get_overlay_path(desktop))));
    }
    return {};
  }

 private:
  [[nodiscard]] std::string get_image_path(const WorkloadImage& image) const {
    return fmt::format("{}/{}.raw", context_.data_directory, get_export_name(image));
  }

  [[nodiscard]] std::string get_overlay_path(const DesktopPlan& desktop) const {
    return fmt::format("{}/{}.overlay", context_.data_directory, desktop.id);
  }

  const StormContext& context_;
  FileSystem& file_system_ = get_posix_file_system();
};

}  // namespace

Result<std::unique_ptr<SystemUnderTest>> start_local_copy_system(StormContext& context) {
  auto system = std::make_unique<LocalCopySystem>(context);
  for (const WorkloadImage& image : context.workload.images) TRY(system->write_image(image));
  return system;
}

}  // namespace bootcache::bench
