#include "common/assert.h"
#include "image/fingerprint_map.h"

namespace bootcache {
namespace {

// An accepted manifest encodes to the bytes that it was decoded from.
void check_round_trip(ByteSpan input) {
  constexpr std::size_t kHeaderLength = 32;
  const Result<Manifest> manifest = decode_manifest(input);
  if (!manifest) return;
  const std::size_t length =
      kHeaderLength + std::span(manifest->directory_fingerprints).size_bytes();
  BOOTCACHE_ASSERT(std::ranges::equal(encode_manifest(*manifest).get_bytes().first(length),
                                      input.first(length)));
}

void fuzz_manifest(ByteSpan input) {
  check_round_trip(input);

  // The input also follows the constant fields of a valid header.
  constexpr std::size_t kSizeFieldOffset = 24;
  static const Block valid_manifest =
      encode_manifest({.geometry = {1}, .directory_fingerprints = {Fingerprint()}});
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(valid_manifest.get_bytes().first(kSizeFieldOffset));
  writer.write_bytes(input);
  check_round_trip(bytes);
}

}  // namespace
}  // namespace bootcache

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  bootcache::fuzz_manifest(std::as_bytes(std::span(data, size)));
  return 0;
}
