#include "repository/source/packed_file.h"

namespace bootcache {

Status PackedFile::read_bytes(std::uint64_t offset, MutableByteSpan destination) {
  TRY(file_->read_bytes(offset, destination));
  for (std::uint64_t start = 0; start < destination.size(); start += kBlockSize) {
    const std::uint64_t index = (offset + start) / kBlockSize;
    const std::uint64_t checksum = compute_checksum(
        destination.subspan(start, std::min(kBlockSize, destination.size() - start)));
    if (index >= block_checksums_.size()) block_checksums_.resize(index + 1);
    if (std::exchange(block_checksums_[index], checksum).value_or(checksum) != checksum)
      return make_changed_source_error(file_->get_path());
  }
  return {};
}

Status PackedFile::verify_unchanged() {
  TRY(file_->verify_unchanged());
  if (is_immutable_) return {};
  TRY(file_->discard_caches());
  Bytes buffer;
  for (std::uint64_t index = 0; index < block_checksums_.size();) {
    if (!block_checksums_[index]) {
      ++index;
      continue;
    }
    const std::uint64_t offset = index * kBlockSize;
    buffer.resize(std::min(kChunkSize, get_size() - offset));
    TRY(gate_.run_io(IoDirection::kRead, buffer.size(),
                     [&] { return read_bytes(offset, buffer); }));
    index += kChunkSize / kBlockSize;
  }
  return file_->verify_unchanged();
}

}  // namespace bootcache
