#pragma once

#include "cluster/fetch/cluster_source.h"

namespace bootcache {

// A daemon's source of the blocks that the nodes of its own site do not deliver. At the main site,
// that is `array_source`. A daemon of a remote site first asks the main site's owners, with the
// same miss policy as any agent. It follows the catalog's sites. See journal/sites.md.
class MainSiteSource final : public BlockSource {
 public:
  // No other ClusterSource may use `peers`.
  MainSiteSource(Runtime runtime, PeerClient& peers, CatalogReader& catalog, Array& array,
                 BlockSource& array_source, std::string host_name)
      : runtime_(runtime),
        peers_(peers),
        catalog_(catalog),
        array_(array),
        array_source_(array_source),
        host_name_(std::move(host_name)) {}

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override;

  [[nodiscard]] bool is_remote() const { return catalog_.get_catalog().is_remote_host(host_name_); }

  // The first call opens channels to the main site's nodes.
  ClusterSource& get_cluster();

  // See ClusterSource.
  [[nodiscard]] std::optional<ReadState> find_read_state(const Fingerprint& fingerprint) const {
    return cluster_ ? cluster_->find_read_state(fingerprint) : std::nullopt;
  }

 private:
  Runtime runtime_;
  PeerClient& peers_;
  CatalogReader& catalog_;
  Array& array_;
  BlockSource& array_source_;
  std::string host_name_;
  std::unique_ptr<ClusterSource> cluster_;
};

}  // namespace bootcache
