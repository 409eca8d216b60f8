#pragma once

#include <map>

#include "cluster/fetch/cluster_source.h"
#include "node/link_scheduler.h"

namespace bootcache {

// A node's source of the blocks that its site lacks. At the main site, that is `array_source`. At a
// remote site, the node is a client of the main site's owners, with an agent's miss policy, and
// reads the array only if they fail. It follows the catalog's sites. See journal/sites.md.
class SiteUplink final : public BlockSource {
 public:
  // A remote node loads whole versions once it has fetched no requested block for this long.
  static constexpr Duration kMinIdleDuration = 2s;

  SiteUplink(Runtime runtime, PeerClient& peers, CatalogReader& catalog, Array& array,
             BlockSource& array_source, std::string host_name);

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override;

  // Call it for each request that misses the node's memory, before that joins a fetch.
  Status admit_request(const BlockRequest& request);

  // While this node is remote, it passes hints and load plans on to the main site's owners. Its own
  // methods serve the plans while those do not answer.
  void forward_methods(MethodTable& methods);

 private:
  [[nodiscard]] bool is_remote() const { return catalog_.get_catalog().is_remote_host(host_name_); }
  ClusterSource& get_main_site();
  Task<Result<FetchedBlock>> fetch_over_link(BlockRequest request, Demand& demand);
  Task<> wait_for_idle_link(const Fingerprint& fingerprint, Demand& demand);
  Task<bool> probe_link();
  Task<Result<std::string>> sync_plan(Method& local_method, std::string argument);

  Runtime runtime_;
  PeerClient& peers_;
  CatalogReader& catalog_;
  Array& array_;
  BlockSource& array_source_;
  std::string host_name_;
  std::unique_ptr<ClusterSource> main_site_;  // Null until the node is remote.
  TimePoint idle_time_;
  std::multimap<Fingerprint, WaitQueue*> idle_waiters_;
  LinkScheduler scheduler_;
};

}  // namespace bootcache
