#include "repository/map_builder.h"

namespace bootcache {
namespace {

Result<Fingerprint> write_block(IoGate& gate, File& file, std::uint64_t file_index,
                                const Block& block) {
  TRY(gate.write_through(file, file_index * kBlockSize, block.get_bytes()));
  return block.get_fingerprint();
}

}  // namespace

void MapBuilder::set_entry(Pages& pages, std::uint64_t index, const Fingerprint& fingerprint) {
  if (fingerprint.is_zero()) return;
  auto& page = pages.try_emplace(index / kFingerprintsPerPage, kFingerprintsPerPage).first->second;
  page[index % kFingerprintsPerPage] = fingerprint;
}

void MapBuilder::set_fingerprint(std::uint64_t block_index, const Fingerprint& fingerprint) {
  set_entry(map_pages_, block_index, fingerprint);
}

std::vector<ByteRange> MapBuilder::list_zero_ranges() const {
  std::vector<ByteRange> ranges;
  std::uint64_t begin = 0;
  const auto end_run = [&](std::uint64_t end) {
    if (end > begin) ranges.push_back({begin * kBlockSize, (end - begin) * kBlockSize});
    begin = end + 1;
  };
  for (const auto& [page_index, entries] : map_pages_) {
    for (std::uint64_t index = 0; index < entries.size(); ++index) {
      if (!entries[index].is_zero()) end_run(page_index * kFingerprintsPerPage + index);
    }
  }
  end_run(geometry_.get_block_count());
  return ranges;
}

Result<VersionDigest> MapBuilder::write_map_file(File& file, IoGate& gate) const {
  TRY(file.set_size(geometry_.get_map_file_block_count() * kBlockSize));
  Pages directory_pages;
  for (const auto& [index, entries] : map_pages_) {
    const Fingerprint fingerprint =
        TRY(write_block(gate, file, geometry_.get_page_file_index(index), encode_page(entries)));
    set_entry(directory_pages, index, fingerprint);
  }
  Manifest manifest{geometry_, std::vector<Fingerprint>(geometry_.get_directory_count())};
  for (const auto& [index, entries] : directory_pages) {
    manifest.directory_fingerprints[index] = TRY(write_block(
        gate, file, ImageGeometry::get_directory_file_index(index), encode_page(entries)));
  }
  const VersionDigest digest =
      TRY(write_block(gate, file, kManifestFileIndex, encode_manifest(manifest)));
  TRY(file.sync_data());
  return digest;
}

}  // namespace bootcache
