#include "bench/peers/local_copy_system.h"

#include "bench/replay/local_file_client.h"

namespace bootcache::bench {
namespace {

// The hosts of a one-machine storm share one copy of each image.
class LocalCopySystem final : public SystemUnderTest {
 public:
  explicit LocalCopySystem(const StormContext& context) : context_(context) {}

  Status write_image(const WorkloadImage& image) const {
    const ImageLayout& layout = image.versions.front();
    return write_raw_image(get_image_path(image), layout, std::vector<bool>(layout.size(), true));
  }

  Result<std::vector<std::string>> create_disks(std::span<const DesktopPlan> desktops) override {
    std::vector<std::string> addresses;
    for (const DesktopPlan& desktop : desktops) {
      const WorkloadImage& image = context_.workload.images[desktop.image_index];
      addresses.push_back(TRY(create_local_disk(get_image_path(image), get_overlay_path(desktop))));
    }
    return addresses;
  }

  Status delete_disks(std::span<const DesktopPlan> desktops) override {
    for (const DesktopPlan& desktop : desktops) TRY(delete_local_disk(get_overlay_path(desktop)));
    return {};
  }

  [[nodiscard]] DiskResetFunction get_reset_function() const override {
    return
        [this](const DesktopPlan& desktop) { return reset_local_disk(get_overlay_path(desktop)); };
  }

 private:
  [[nodiscard]] std::string get_image_path(const WorkloadImage& image) const {
    return fmt::format("{}/{}.raw", context_.data_directory, get_export_name(image));
  }

  [[nodiscard]] std::string get_overlay_path(const DesktopPlan& desktop) const {
    return fmt::format("{}/{}.overlay", context_.data_directory, desktop.id);
  }

  const StormContext& context_;
};

}  // namespace

Result<std::unique_ptr<SystemUnderTest>> start_local_copy_system(StormContext& context) {
  auto system = std::make_unique<LocalCopySystem>(context);
  for (const WorkloadImage& image : context.workload.images) TRY(system->write_image(image));
  return system;
}

}  // namespace bootcache::bench
