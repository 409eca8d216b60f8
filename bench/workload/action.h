#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

namespace bootcache::bench {

// A fault or an operator's command that a storm applies to the system under test.
enum class Action : std::uint8_t {
  kKillNode,
  kKillTenth,
  kKillAll,
  kRestartNode,  // SIGKILL, then a start with the same disk.
  kRestartAgent,
  kRestartAll,  // Every node and agent at once.
  kPauseNode,
  kIsolateHost,
  kSplitCluster,
  kSlowNode,  // Limits the bandwidth of a tenth of the nodes.
  // The remaining actions are not faults.
  kResumeNode,
  kPublishPatch,  // Publishes the second version of the first image.
  kRollBackPatch,
  kPublishLatePatches,
  kStoreProfiles,
  kWarmImages,
  kWaitForPreload,      // Fails with kTimeout if the caches stay incomplete.
  kRestartDaemons,      // SIGTERM to all, then a start with their files out of the page cache.
  kPublishMaintenance,  // Both work on make_maintenance_image(), and may run on any thread.
  kVerifyMaintenance,
};

inline constexpr auto kActionNames = std::to_array<std::string_view>({"kill-node",
                                                                      "kill-tenth",
                                                                      "kill-all",
                                                                      "restart-node",
                                                                      "restart-agent",
                                                                      "restart-all",
                                                                      "pause-node",
                                                                      "isolate-host",
                                                                      "split-cluster",
                                                                      "slow-node",
                                                                      "resume-node",
                                                                      "publish",
                                                                      "rollback",
                                                                      "publish-late-patches",
                                                                      "store-profiles",
                                                                      "warm-images",
                                                                      "wait-for-preload",
                                                                      "restart-daemons",
                                                                      "maintenance-publish",
                                                                      "maintenance-verify"});

inline constexpr auto kFaultNames =
    std::span(kActionNames).first(static_cast<std::size_t>(Action::kResumeNode));

constexpr std::string_view get_action_name(Action action) {
  return kActionNames[static_cast<std::size_t>(action)];
}

}  // namespace bootcache::bench
