#include "node/reply_compressor.h"

#include <utility>

namespace bootcache {

bool ReplyCompressor::compress_block(Block& block, bool is_urgent) {
  if (block.get_encoding() != Block::Encoding::kRaw) return false;
  const Fingerprint fingerprint = block.get_fingerprint();
  Shard& shard = shards_[fingerprint.words[2] % shards_.size()];
  const std::scoped_lock lock(shard.mutex);
  memory_.load_encoding(block);
  if (block.get_encoding() != Block::Encoding::kRaw) return false;

  const auto tag = static_cast<std::uint16_t>(fingerprint.words[3]);
  std::uint16_t& sent_tag = shard.sent_tags[hash_value(fingerprint) % shard.sent_tags.size()];
  const bool is_first_reply = std::exchange(sent_tag, tag) != tag;
  if (is_first_reply && is_urgent) return false;

  block.compress_bytes();
  memory_.store_encoding(block);
  return block.is_compressed();
}

}  // namespace bootcache
