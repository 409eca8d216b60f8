#include "common/os/mirrored_value.h"

#include "common/assert.h"

namespace bootcache {

Result<Bytes> MirroredValue::read_value(File& file) const {
  Bytes copies(2 * size_bytes);
  TRY(file.read_at(0, copies));
  const ByteSpan first_copy = ByteSpan(copies).first(size_bytes);
  const ByteSpan value = is_intact(first_copy) ? first_copy : ByteSpan(copies).last(size_bytes);
  return Bytes(value.begin(), value.end());
}

Bytes MirroredValue::encode_copies(ByteSpan value) const {
  BOOTCACHE_ASSERT(value.size() == size_bytes);
  Bytes copies(value.begin(), value.end());
  ByteWriter(copies).write_bytes(value);
  return copies;
}

Status MirroredValue::write_value(File& file, ByteSpan value) const {
  return file.write_at(0, encode_copies(value));
}

Status MirroredValue::repair_copies(File& file) const {
  const Bytes value = TRY(read_value(file));
  return write_value(file, value);
}

}  // namespace bootcache
