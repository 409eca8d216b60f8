#include "cluster/fetch/main_site_source.h"

namespace bootcache {

Task<Result<FetchedBlock>> MainSiteSource::fetch_block(BlockRequest request, Demand& demand) {
  // An agent of a site without nodes has already asked the main site's.
  BlockSource& source =
      is_remote() && !request.crosses_link && !request.is_delegated ? get_cluster() : array_source_;
  return source.fetch_block(request, demand);
}

ClusterSource& MainSiteSource::get_cluster() {
  // The miss policy of the agent that waits for a block retries its errors.
  if (!cluster_) {
    cluster_ = make_cluster_source(runtime_, peers_, catalog_, array_, array_source_,
                                   /*retry_timeout=*/0s, /*neighbors=*/nullptr,
                                   {.host_name = host_name_, .asks_main_site = true});
  }
  return *cluster_;
}

}  // namespace bootcache
