#include "storm_simulation/image_versions.h"

#include "bench/workload/random.h"
#include "repository/catalog/object_names.h"
#include "repository/map_builder.h"
#include "repository/temporary_file.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

Fingerprint make_fingerprint(bench::ContentId content) {
  Fingerprint fingerprint;
  if (content == bench::kZeroContent) return fingerprint;
  for (std::size_t index = 0; index < fingerprint.words.size(); ++index)
    fingerprint.words[index] = bench::derive_seed({content, index});
  return fingerprint;
}

Result<ImageVersion> publish_layout(RepositoryWriter& writer, const std::string& image_name,
                                    const bench::ImageLayout& layout) {
  const Catalog& catalog = writer.get_catalog();
  ImageVersion version{.image_name = image_name,
                       .version = catalog.get_next_version_number(image_name),
                       .size_bytes = layout.size() * kBlockSize};
  MapBuilder map({version.size_bytes});
  for (std::size_t index = 0; index < layout.size(); ++index)
    map.set_fingerprint(index, make_fingerprint(layout[index]));
  const TemporaryFile map_file =
      TRY(TemporaryFile::create_file(writer.get_file_system(), writer.get_directory()));
  version.digest = TRY(map.write_map_file(map_file.get_file()));
  version.map_object = select_content_object(catalog, version.digest, VersionFile::kMap);
  version.data_object = select_content_object(catalog, version.digest, VersionFile::kData);
  TRY(map_file.replace_object(version.map_object));
  TRY(writer.append_record(PublishVersionRecord{version}));
  return writer.get_catalog().get_version({image_name, version.version});
}

}  // namespace

bench::ExportReads StormVersion::get_export_reads() const {
  bench::ExportReads reads{.layout_checksum = compute_checksum(std::as_bytes(std::span(layout)))};
  for (const std::uint32_t read_count : array_read_counts)
    reads.block_runs.emplace_back(1, read_count);
  return reads;
}

ImageVersions::ImageVersions(ParallelSite& site, const bench::Workload& workload)
    : array_(site.array) {
  for (const bench::WorkloadImage& image : workload.images) {
    StormVersion version{.layout = image.versions.front()};
    version.array_read_counts.resize(version.layout.size());
    version.published =
        require_value(publish_layout(site.repository.get_writer(), image.name, version.layout));
    version_indexes_[version.published.data_object] = versions_.size();
    versions_.push_back(std::move(version));
  }
  array_.set_block_generator(std::bind_front(&ImageVersions::read_block, this));
}

Result<Block> ImageVersions::read_block(const ArrayExtent& extent) {
  const auto entry = version_indexes_.find(extent.object);
  if (entry == version_indexes_.end()) return array_.read_file_block(extent);
  StormVersion& version = versions_[entry->second];
  ++version.array_read_counts[extent.offset / kBlockSize];
  Block block = shared_block_;
  // Production code has deliberately no way to make a Block without hashing its bytes.
  const_cast<Fingerprint&>(block.get_fingerprint()) =
      make_fingerprint(version.layout[extent.offset / kBlockSize]);
  return block;
}

}  // namespace bootcache
