#pragma once

#include <map>

#include "cluster/fetch/main_site_source.h"
#include "node/link_scheduler.h"

namespace bootcache {

// A node's MainSiteSource. At a remote site, it schedules the fetches over the link.
class SiteUplink final : public BlockSource {
 public:
  // A remote node loads whole versions once it has fetched no requested block for this long.
  static constexpr Duration kMinIdleDuration = 2s;

  SiteUplink(Runtime runtime, PeerClient& peers, CatalogReader& catalog, Array& array,
             BlockSource& array_source, std::string host_name);

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override;

  // Call it for each request that misses the node's memory, before that joins a fetch.
  Status admit_request(const BlockRequest& request);

  // Returns the state of a pending fetch of `fingerprint` from the main site.
  [[nodiscard]] std::optional<ReadState> find_read_state(const Fingerprint& fingerprint) const {
    return main_site_.find_read_state(fingerprint);
  }

  // While this node is remote, it passes hints and load plans on to the main site's owners. Its own
  // methods serve the plans while those do not answer.
  void forward_methods(MethodTable& methods);

 private:
  Task<Result<FetchedBlock>> fetch_over_link(BlockRequest request, Demand& demand);
  Task<> wait_for_idle_link(const Fingerprint& fingerprint, Demand& demand);
  Task<bool> probe_link();
  Task<Result<std::string>> sync_plan(Method& local_method, std::string argument);

  Runtime runtime_;
  MainSiteSource main_site_;
  TimePoint idle_time_;
  std::multimap<Fingerprint, WaitQueue*> idle_waiters_;
  LinkScheduler scheduler_;
};

}  // namespace bootcache
