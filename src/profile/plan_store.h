#pragma once

#include <memory>

#include "profile/plan_replica.h"

namespace bootcache {

// The plans that predict a boot of one version.
struct VersionPlans {
  // Returns the version's own plan if that has a complete boot, and otherwise the inherited one.
  [[nodiscard]] PlanReplica& select_replica() const {
    return inherited && !own->has_complete_boot() ? *inherited : *own;
  }

  // Returns what the plan of select_replica() is based on, for administrators.
  [[nodiscard]] std::string describe_basis() const;

  std::shared_ptr<PlanReplica> own;
  // Of another version of the image, mapped by file if possible. It stays until `own` has settled,
  // because a recording or a pilot boot lacks most applications. It may be null.
  std::shared_ptr<PlanReplica> inherited;
};

// An agent's copies of the load plans, which it keeps on its disk. It belongs to the main loop, and
// outlives the replicas that it returns. Its tasks may be cancelled.
class PlanStore {
 public:
  virtual ~PlanStore() = default;

  // Returns the version's plan as it is now.
  virtual std::shared_ptr<PlanReplica> open_replica(const VersionKey& version) = 0;

  // It waits, for at most a second, only for a stored profile or if nothing is known. It can start
  // array reads.
  virtual Task<VersionPlans> find_plans(VersionKey version) = 0;

  // Sends this host's reads, and receives all that the cluster has. The result is then on disk. It
  // usually takes one round trip, and at most 10 s.
  virtual Task<Status> refresh_plan(VersionKey version) = 0;

  // Writes the plans to the local disk, which also happens shortly after each change.
  virtual Task<> save_plans() = 0;
};

std::unique_ptr<PlanStore> make_plan_store(const PlanReplica::Dependencies& dependencies,
                                           LocalStorage storage);

}  // namespace bootcache
