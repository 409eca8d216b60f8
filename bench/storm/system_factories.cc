#include "bench/io/nbd_address.h"
#include "bench/peers/local_copy_system.h"
#include "bench/peers/peer_systems.h"
#include "bench/storm/bootcache_system.h"
#include "bench/storm/system_under_test.h"

namespace bootcache::bench {
namespace {

// Desktops read the array directly and their writes cost nothing: the best case without a cache.
class NoCacheSystem final : public SystemUnderTest {
 public:
  explicit NoCacheSystem(const StormContext& context) : context_(context) {}

  Result<std::vector<std::string>> create_disks(std::span<const DesktopPlan> desktops) override {
    std::vector<std::string> addresses;
    for (const DesktopPlan& desktop : desktops) {
      addresses.push_back(format_nbd_tcp_uri(
          context_.array_address, get_export_name(context_.workload.images[desktop.image_index])));
    }
    return addresses;
  }

  [[nodiscard]] bool has_writable_disks() const override { return false; }

 private:
  const StormContext& context_;
};

Result<std::unique_ptr<SystemUnderTest>> start_no_cache_system(StormContext& context) {
  if (context.options.frontend != "nbd")
    return make_error(ErrorCode::kInvalidArgument,
                      "--system no-cache supports only --frontend nbd");
  return std::make_unique<NoCacheSystem>(context);
}

}  // namespace

const std::map<std::string, SystemFactory>& get_system_factories() {
  static const std::map<std::string, SystemFactory> factories = {
      {"bootcache", start_bootcache_system}, {"no-cache", start_no_cache_system},
      {"direct", start_direct_system},       {"per-host", start_per_host_system},
      {"tiered", start_tiered_system},       {"local-copy", start_local_copy_system},
  };
  return factories;
}

}  // namespace bootcache::bench
