#include "image/fingerprint_map.h"

#include "support/test_helpers.h"

namespace bootcache {
namespace {

TEST(FingerprintTest, MatchesTheSha256TestVector) {
  const std::string expected = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
  EXPECT_EQ(compute_fingerprint(to_bytes("abc")).to_hex(), expected);
  EXPECT_EQ(require_value(parse_fingerprint(expected)).to_hex(), expected);
  EXPECT_FALSE(parse_fingerprint(expected.substr(2)));
  EXPECT_FALSE(parse_fingerprint(expected + "00"));
}

TEST(FingerprintTest, OnlyABlockOfZeroesHasTheZeroFingerprint) {
  Bytes bytes(kBlockSize);
  EXPECT_TRUE(compute_fingerprint(bytes).is_zero());
  bytes.back() = std::byte{1};
  EXPECT_FALSE(compute_fingerprint(bytes).is_zero());
}

TEST(FingerprintMapTest, PageIsPaddedWithZeroFingerprints) {
  const std::array entries = {Fingerprint{}, compute_fingerprint(to_bytes("block"))};
  const Block page = encode_page(entries);
  EXPECT_EQ(get_page_entry(page, 1), entries[1]);
  EXPECT_TRUE(get_page_entry(page, kFingerprintsPerPage - 1).is_zero());
  EXPECT_TRUE(encode_page({}).get_fingerprint().is_zero());
}

TEST(FingerprintMapTest, ManifestOfTheLargestImageRoundTrips) {
  const Manifest manifest{
      .geometry = {kMaxImageSize},
      .directory_fingerprints = std::vector(64, compute_fingerprint(to_bytes("directory")))};
  const Manifest decoded = require_value(decode_manifest(encode_manifest(manifest).get_bytes()));
  EXPECT_EQ(decoded.geometry.size_bytes, kMaxImageSize);
  EXPECT_EQ(decoded.directory_fingerprints, manifest.directory_fingerprints);
}

TEST(FingerprintMapTest, TruncatedOrNewerManifestIsRejected) {
  const Block block = encode_manifest({.geometry = {1}, .directory_fingerprints = {Fingerprint{}}});
  EXPECT_TRUE(has_error(decode_manifest(block.get_bytes().first(40)), ErrorCode::kCorruption));
  Bytes bytes(block.get_bytes().begin(), block.get_bytes().end());
  bytes[8] = std::byte{2};
  EXPECT_TRUE(has_error(decode_manifest(bytes), ErrorCode::kUnsupported, "format_version=2"));
}

}  // namespace
}  // namespace bootcache
