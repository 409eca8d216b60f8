#include "support/test_repository.h"

#include "repository/hosts.h"
#include "support/test_helpers.h"

namespace bootcache {

Result<std::vector<ByteRange>> MemoryImageSource::list_data_extents() {
  return std::vector<ByteRange>{{.offset = 0, .length = content_.size()}};
}

Status MemoryImageSource::read_bytes(std::uint64_t offset, MutableByteSpan destination) {
  std::ranges::copy(content_.subspan(offset, destination.size()), destination.begin());
  return {};
}

TestRepository::TestRepository(FileSystem& file_system, const std::string& directory,
                               double array_reads_per_second, const std::string& cluster_id)
    : writer_(require_value(RepositoryWriter::initialize_repository(
          file_system, directory, {cluster_id, array_reads_per_second}))) {}

void TestRepository::add_host(const Host& host) {
  require_value(bootcache::add_host(writer_, host, AddressChange::kAllow));
}

Host TestRepository::add_node_and_agent(const std::string& name) {
  Host host{.name = name,
            .node_address = NetworkAddress{name, 7000},
            .agent_address = NetworkAddress{name, 7001}};
  add_host(host);
  return host;
}

void TestRepository::set_host_drained(const std::string& name, bool is_drained) {
  require_value(bootcache::set_host_drained(writer_, name, is_drained));
}

void TestRepository::set_host_site(const std::string& name, const std::string& site) {
  require_value(bootcache::add_host(writer_, {.name = name}, AddressChange::kRefuse, site));
}

void TestRepository::remove_host(const std::string& name) {
  require_value(writer_.append_record(RemoveHostRecord{name}));
}

ImageVersion TestRepository::publish_image(const std::string& image_name, ByteSpan content) {
  MemoryImageSource source(content);
  return require_value(bootcache::publish_image(writer_, source, {.image_name = image_name}));
}

std::vector<BlockRequest> make_block_requests(const ImageVersion& version, ByteSpan content) {
  std::vector<BlockRequest> requests(content.size() / kBlockSize);
  for (std::size_t index = 0; index < requests.size(); ++index) {
    requests[index] = {compute_fingerprint(content.subspan(index * kBlockSize, kBlockSize)),
                       {version.digest, VersionFile::kData, index}};
  }
  return requests;
}

}  // namespace bootcache
