#include "node/hint_queue.h"

#include <bit>

namespace bootcache {

void HintQueue::push_hint(const VersionBlockHint& hint, TimePoint now) {
  const Fingerprint& fingerprint = hint.block.fingerprint;
  Key key{static_cast<int>(std::bit_width(hint.block.distance)), -++sequence_number_};
  if (const auto position = positions_.find(fingerprint); position != positions_.end()) {
    key.distance_rank = std::min(key.distance_rank, position->second->first.distance_rank);
    take_entry(position->second);
  }
  const Entry entry{{fingerprint, {hint.digest, VersionFile::kData, hint.block.block_index}},
                    now + kHintLifetime};
  positions_[fingerprint] = entries_.emplace(key, entry).first;
  if (entries_.size() > kCapacity) take_entry(std::prev(entries_.end()));
}

std::optional<BlockRequest> HintQueue::pop_hint(TimePoint now) {
  while (!entries_.empty()) {
    const Entry entry = take_entry(entries_.begin());
    if (now < entry.expiry_time) return entry.request;
  }
  return std::nullopt;
}

HintQueue::Entry HintQueue::take_entry(Entries::iterator position) {
  const Entry entry = position->second;
  positions_.erase(entry.request.fingerprint);
  entries_.erase(position);
  return entry;
}

}  // namespace bootcache
