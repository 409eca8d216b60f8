#pragma once

#include <string>

#include "image/block_source.h"
#include "repository/publish.h"

namespace bootcache {

// An ImageSource without holes. `content` outlives it.
class MemoryImageSource : public ImageSource {
 public:
  explicit MemoryImageSource(ByteSpan content) : content_(content) {}

  [[nodiscard]] std::uint64_t get_size() const override { return content_.size(); }
  Result<std::vector<ByteRange>> list_data_extents() override;
  Status read_bytes(std::uint64_t offset, MutableByteSpan destination) override;

 private:
  ByteSpan content_;
};

// A repository on any FileSystem, written by the production code on the calling thread. An error
// fails the test. For other changes, pass get_writer() to repository/versions.h or publish.h.
class TestRepository {
 public:
  explicit TestRepository(FileSystem& file_system, const std::string& directory = "/repository",
                          double array_reads_per_second = 15000,
                          const std::string& cluster_id = "test-cluster");

  RepositoryWriter& get_writer() { return writer_; }
  [[nodiscard]] const Catalog& get_catalog() const { return writer_.get_catalog(); }
  [[nodiscard]] const std::string& get_directory() const { return writer_.get_directory(); }

  void add_host(const Host& host);
  // Registers a node at NAME:7000 and an agent at NAME:7001.
  Host add_node_and_agent(const std::string& name);
  void set_host_drained(const std::string& name, bool is_drained);
  void set_host_site(const std::string& name, const std::string& site);
  void remove_host(const std::string& name);

  // Publishes `content` as the image's next and current version.
  ImageVersion publish_image(const std::string& image_name, ByteSpan content);

 private:
  RepositoryWriter writer_;
};

// Returns a request for each whole block of `version`, whose bytes are `content`.
std::vector<BlockRequest> make_block_requests(const ImageVersion& version, ByteSpan content);

}  // namespace bootcache
