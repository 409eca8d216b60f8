#include "repository/source/byte_stream.h"

#include <algorithm>
#include <cstdio>

namespace bootcache {

Result<std::size_t> ByteStream::read_bytes(MutableByteSpan destination) {
  std::size_t length = std::min(destination.size(), peeked_bytes_.size());
  std::ranges::copy(to_bytes(peeked_bytes_).first(length), destination.begin());
  peeked_bytes_.erase(0, length);
  while (length < destination.size() && !has_ended_) {
    const std::size_t part_length = TRY(read_some(destination.subspan(length)));
    has_ended_ = part_length == 0;
    length += part_length;
  }
  return length;
}

Result<std::string> ByteStream::peek_bytes(std::size_t length) {
  std::string bytes(length, '\0');
  bytes.resize(TRY(read_bytes(std::as_writable_bytes(std::span(bytes)))));
  peeked_bytes_.insert(0, bytes);
  return bytes;
}

Status ByteStream::skip_to_end() {
  Bytes buffer(kChunkSize);
  while (true) {
    if (TRY(read_bytes(buffer)) < buffer.size()) return {};
  }
}

std::int64_t FileStream::seek_to(std::int64_t offset, int origin) {
  const std::uint64_t base = origin == SEEK_CUR   ? offset_ - get_peeked_length()
                             : origin == SEEK_END ? file_.get_size()
                                                  : 0;
  offset_ = std::min(base + offset, file_.get_size());
  discard_buffered_bytes();
  return static_cast<std::int64_t>(offset_);
}

Result<std::size_t> FileStream::read_some(MutableByteSpan destination) {
  const std::uint64_t size_bytes = file_.get_size();
  if (offset_ >= size_bytes) return 0;
  const std::uint64_t length = std::min<std::uint64_t>(destination.size(), size_bytes - offset_);
  TRY(gate_.run_io(IoDirection::kRead, length, [&]() -> Status {
    const std::string bytes = TRY(read_padded_range(file_, {offset_, length}));
    std::ranges::copy(to_bytes(bytes), destination.begin());
    return {};
  }));
  offset_ += length;
  if (report_progress_) report_progress_(offset_, size_bytes);
  return length;
}

}  // namespace bootcache
