#include "bench/peers/peer_systems.h"

#include <algorithm>

#include "bench/peers/storage_daemon.h"

namespace bootcache::bench {
namespace {

struct CacheLevels {
  bool has_host_caches = false;
  bool has_shared_caches = false;
};

class PeerSystem final : public SystemUnderTest {
 public:
  explicit PeerSystem(StormContext& context)
      : context_(context), images_(context.workload.images) {}

  Status start_daemons(CacheLevels levels) {
    if (levels.has_shared_caches) {
      for (const WorkloadImage& image : images_) TRY(start_shared_cache(image));
    }
    for (std::uint32_t index = 0; index < context_.workload.options.host_count; ++index) {
      hosts_.push_back({.daemon = TRY(StorageDaemon::start_daemon(context_, "host",
                                                                  fmt::format("host-{}", index)))});
      if (levels.has_host_caches) TRY(add_host_caches(hosts_.back()));
    }
    return {};
  }

  Result<std::vector<std::string>> create_disks(std::span<const DesktopPlan> desktops) override {
    std::vector<std::string> addresses;
    for (const DesktopPlan& desktop : desktops) {
      Host& host = hosts_[desktop.host_index];
      const std::string backing_node = host.cache_nodes.empty()
                                           ? TRY(connect_to_image(host, desktop.image_index))
                                           : host.cache_nodes[desktop.image_index];
      addresses.push_back(
          TRY(host.daemon.export_overlay(backing_node, images_[desktop.image_index])));
    }
    return addresses;
  }

 private:
  struct Host {
    StorageDaemon daemon;
    std::vector<std::string> cache_nodes;  // By image index.
  };

  Status start_shared_cache(const WorkloadImage& image) {
    StorageDaemon& daemon = shared_caches_.emplace_back(
        TRY(StorageDaemon::start_daemon(context_, "shared-cache", get_export_name(image))));
    const std::string array_node = TRY(daemon.add_nbd_client(nullptr, image));
    return daemon.export_image(TRY(daemon.add_cache(array_node, image)), image);
  }

  Result<std::string> connect_to_image(Host& host, std::size_t image_index) const {
    return host.daemon.add_nbd_client(
        shared_caches_.empty() ? nullptr : &shared_caches_[image_index], images_[image_index]);
  }

  Status add_host_caches(Host& host) const {
    for (std::size_t index = 0; index < images_.size(); ++index) {
      const std::string source_node = TRY(connect_to_image(host, index));
      host.cache_nodes.push_back(TRY(host.daemon.add_cache(source_node, images_[index])));
    }
    return {};
  }

  StormContext& context_;
  std::span<const WorkloadImage> images_;
  std::vector<StorageDaemon> shared_caches_;  // By image index.
  std::vector<Host> hosts_;
};

Result<std::unique_ptr<SystemUnderTest>> start_peer_system(StormContext& context,
                                                           CacheLevels levels) {
  if (std::ranges::count(kFrontendNames, context.options.frontend) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "--frontend {} needs --system bootcache",
                      context.options.frontend);
  }
  auto system = std::make_unique<PeerSystem>(context);
  TRY(system->start_daemons(levels));
  return system;
}

}  // namespace

Result<std::unique_ptr<SystemUnderTest>> start_direct_system(StormContext& context) {
  return start_peer_system(context, {});
}

Result<std::unique_ptr<SystemUnderTest>> start_per_host_system(StormContext& context) {
  return start_peer_system(context, {.has_host_caches = true});
}

Result<std::unique_ptr<SystemUnderTest>> start_tiered_system(StormContext& context) {
  return start_peer_system(context, {.has_host_caches = true, .has_shared_caches = true});
}

}  // namespace bootcache::bench
