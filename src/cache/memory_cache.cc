#include "cache/memory_cache.h"

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr std::uint8_t kMaxReuseCount = 15;
// A block leaves the cold queue only once, so this limits a rare pause and not the average work.
constexpr int kMaxColdProbeCount = 1024;
// This sets the rate at which reused blocks age.
constexpr int kMaxMainProbeCount = 8;
// A common block examines this many reused ones for an aged one, before it evicts any.
constexpr int kMaxForcedProbeCount = 64;
// One in this many reused blocks ages a common one, so blocks of obsolete profiles leave
// eventually.
constexpr std::uint64_t kCommonAgingInterval = 8;
// The cache is thrashing above this fraction of insertions that the ghost table lists.
constexpr double kMaxGhostHitFraction = 0.2;
// Probation then shrinks to the larger of these two.
constexpr double kMinProbationFraction = 0.03;
constexpr std::size_t kMinProbationBlockCount = 2048;

// Each shard's table grows by itself, so this bounds the pause of a rehash.
constexpr std::size_t kMaxBlocksPerShard = 4096;
constexpr std::uint64_t kMinLimitBytes = 4 * kMiB;
constexpr std::size_t kSweepBatchBlockCount = 2048;
constexpr std::size_t kMinShardCount = 128;
constexpr std::size_t kCacheLineSize = 64;

// A part mask has one bit for each kPartSize bytes of a block, and one for the whole block.
constexpr std::uint64_t kPartSize = 2 * kKiB;
constexpr std::uint64_t kWholeBlockMask = std::uint64_t{1} << (kBlockSize / kPartSize);
constexpr std::uint64_t kAllPartsMask = ~std::uint64_t{0};

Fingerprint pop_oldest(std::deque<Fingerprint>& queue) {
  const Fingerprint fingerprint = queue.front();
  queue.pop_front();
  return fingerprint;
}

std::uint32_t get_ghost_tag(const Fingerprint& fingerprint) { return fingerprint.words[3]; }

}  // namespace

struct MemoryCache::Entry {
  void mark_parts(std::uint64_t part_mask) {
    if ((used_part_mask & part_mask) != 0) {
      if (reuse_count < kMaxReuseCount) ++reuse_count;
      used_part_mask = 0;
    }
    used_part_mask |= part_mask;
  }

  void mark_use(Retention use, std::uint16_t current_period) {
    if (use == Retention::kNone) return;
    use_period = current_period;
    mark_parts(kWholeBlockMask);
    if (use >= Retention::kReadahead) reuse_count = kMaxReuseCount;
    if (use == Retention::kCommon) is_common = true;
  }

  Block block;
  std::uint64_t used_part_mask = 0;  // Since the last reuse.
  std::uint32_t mark_epoch = 0;
  std::uint16_t use_period = 0;
  std::uint8_t reuse_count = 0;
  bool is_common = false;
};

struct alignas(kCacheLineSize) MemoryCache::Shard {
  std::uint32_t& get_ghost_slot(const Fingerprint& fingerprint) {
    return ghost_tags[hash_value(fingerprint) % ghost_tags.size()];
  }

  std::mutex mutex;
  std::uint64_t hit_count = 0;
  boost::unordered_flat_map<Fingerprint, Entry> entries;
  // Direct-mapped, so a later eviction overwrites an earlier one. Empty until the first eviction.
  std::vector<std::uint32_t> ghost_tags;
};

MemoryCache::MemoryCache(std::uint64_t capacity_bytes, Metrics& metrics, EvictionOptions options)
    : capacity_bytes_(capacity_bytes),
      max_block_count_(capacity_bytes / kBytesPerBlock),
      probation_capacity_(std::clamp<std::size_t>(options.min_probation_block_count,
                                                  max_block_count_ * options.probation_fraction,
                                                  max_block_count_ / 2)),
      min_probation_capacity_(std::min(
          probation_capacity_, std::max<std::size_t>(kMinProbationBlockCount,
                                                     max_block_count_ * kMinProbationFraction))),
      shard_count_(std::bit_ceil(std::max(kMinShardCount, max_block_count_ / kMaxBlocksPerShard))),
      shards_(std::make_unique<Shard[]>(shard_count_)),
      on_eviction_(std::move(options.on_eviction)),
      evictions_(metrics.add_counter("bootcache_memory_evictions_total",
                                     "Blocks evicted from memory to stay within --memory.")) {
  register_collector(metrics);
}

MemoryCache::~MemoryCache() = default;

template <typename Visitor>
bool MemoryCache::visit_entry(const Fingerprint& fingerprint, Visitor visit) const {
  Shard& shard = get_shard(fingerprint);
  const std::scoped_lock lock(shard.mutex);
  const auto entry = shard.entries.find(fingerprint);
  if (entry == shard.entries.end()) return false;
  visit(entry->second);
  return true;
}

template <typename Marker>
std::optional<Block> MemoryCache::find_and_mark_block(const Fingerprint& fingerprint,
                                                      Marker mark_entry) {
  Shard& shard = get_shard(fingerprint);
  const std::scoped_lock lock(shard.mutex);
  const auto entry = shard.entries.find(fingerprint);
  if (entry == shard.entries.end()) return std::nullopt;
  ++shard.hit_count;
  mark_entry(entry->second);
  return entry->second.block;
}

std::optional<Block> MemoryCache::find_block(const Fingerprint& fingerprint, Retention use) {
  return find_and_mark_block(fingerprint,
                             [this, use](Entry& entry) { entry.mark_use(use, use_period_); });
}

std::optional<Block> MemoryCache::find_block(const Fingerprint& fingerprint,
                                             std::uint64_t offset_in_block) {
  const std::uint64_t part_mask = std::uint64_t{1} << (offset_in_block % kBlockSize / kPartSize);
  return find_and_mark_block(fingerprint,
                             [part_mask](Entry& entry) { entry.mark_parts(part_mask); });
}

std::optional<Block> MemoryCache::peek_block(const Fingerprint& fingerprint) {
  return find_block(fingerprint, Retention::kNone);
}

bool MemoryCache::contains_block(const Fingerprint& fingerprint) const {
  return visit_entry(fingerprint, [](const Entry&) {});
}

void MemoryCache::load_encoding(Block& block) const {
  visit_entry(block.get_fingerprint(), [&](const Entry& entry) { block = entry.block; });
}

void MemoryCache::store_encoding(const Block& block) {
  visit_entry(block.get_fingerprint(), [&](Entry& entry) { entry.block = block; });
}

bool MemoryCache::insert_entry(const Block& block, bool is_requested) {
  const Fingerprint& fingerprint = block.get_fingerprint();
  Shard& shard = get_shard(fingerprint);
  const std::scoped_lock lock(shard.mutex);
  // The first use of a recently evicted block is already a reuse.
  const bool is_ghost = is_requested && !shard.ghost_tags.empty() &&
                        shard.get_ghost_slot(fingerprint) == get_ghost_tag(fingerprint);
  Entry entry{
      .block = block, .used_part_mask = is_ghost ? kAllPartsMask : 0, .mark_epoch = mark_epoch_};
  if (!shard.entries.try_emplace(fingerprint, std::move(entry)).second) return false;
  ghost_hit_fraction_.add_sample(is_ghost ? 1 : 0);
  return true;
}

bool MemoryCache::is_thrashing() const {
  return ghost_hit_fraction_.get_mean() > kMaxGhostHitFraction;
}

void MemoryCache::insert_block(const Block& block) {
  if (!insert_entry(block, /*is_requested=*/true)) return;
  probation_.push_back(block.get_fingerprint());
  trim_probation();
  // After thrashing, probation takes its space back from the least reused blocks.
  if (get_block_count() > get_block_limit() && probation_.size() > min_probation_capacity_ &&
      !evict_for_queue(main_))
    admit_block(pop_oldest(probation_));
  evict_for_reservation();
}

void MemoryCache::trim_probation() {
  const std::size_t capacity =
      std::min(get_probation_block_count(), (max_block_count_ - withheld_block_count_) / 2);
  while (probation_.size() > capacity) admit_block(pop_oldest(probation_));
}

void MemoryCache::set_limit_bytes(std::uint64_t limit_bytes) {
  const std::size_t block_count = std::max(limit_bytes, kMinLimitBytes) / kBytesPerBlock;
  withheld_block_count_ = max_block_count_ - std::min(max_block_count_, block_count);
  trim_probation();
  evict_for_reservation();
}

void MemoryCache::insert_unrequested_block(const Block& block) {
  if (!insert_entry(block, /*is_requested=*/false)) return;
  unrequested_.push_back(block.get_fingerprint());
  evict_for_reservation();
}

void MemoryCache::record_use(const Fingerprint& fingerprint, Retention use) {
  visit_entry(fingerprint, [this, use](Entry& entry) { entry.mark_use(use, use_period_); });
}

void MemoryCache::retain_block(const Fingerprint& fingerprint) {
  visit_entry(fingerprint, [](Entry& entry) {
    if (entry.reuse_count == 0) entry.reuse_count = 1;
  });
}

void MemoryCache::mark_block(const Fingerprint& fingerprint) {
  visit_entry(fingerprint, [this](Entry& entry) { entry.mark_epoch = mark_epoch_; });
}

Task<> MemoryCache::visit_used_blocks(EventLoop& loop, std::uint16_t max_age, UseVisitor visit) {
  for (Shard& shard : std::span(shards_.get(), shard_count_)) {
    std::vector<std::pair<Fingerprint, std::uint16_t>> uses;
    {
      const std::scoped_lock lock(shard.mutex);
      for (const auto& [fingerprint, entry] : shard.entries) {
        // A block from the ghost table has kAllPartsMask until its first use.
        if (entry.used_part_mask == kWholeBlockMask && get_use_age(entry.use_period) <= max_age)
          uses.emplace_back(fingerprint, entry.use_period);
      }
    }
    for (const auto& [fingerprint, period] : uses) visit(fingerprint, period);
    co_await sleep_for(loop, 0s);
  }
}

Task<> MemoryCache::erase_unmarked_blocks(EventLoop& loop,
                                          Function<void(const Block&)> on_erasure) {
  const auto erase_if_unmarked = [&](const Fingerprint& fingerprint) {
    Shard& shard = get_shard(fingerprint);
    std::unique_lock lock(shard.mutex);
    const auto entry = shard.entries.find(fingerprint);
    if (entry->second.mark_epoch == mark_epoch_) return false;
    const Block block = std::move(entry->second.block);
    shard.entries.erase(entry);
    lock.unlock();
    if (on_erasure) on_erasure(block);
    return true;
  };
  for (Queue* queue : {&probation_, &unrequested_, &cold_, &main_, &common_}) {
    for (std::size_t index = 0; index < queue->size();) {
      const auto end = queue->begin() + std::min(queue->size(), index + kSweepBatchBlockCount);
      const auto kept_end = std::remove_if(queue->begin() + index, end, erase_if_unmarked);
      index = kept_end - queue->begin();
      queue->erase(kept_end, end);
      co_await sleep_for(loop, 0s);
    }
  }
}

std::size_t MemoryCache::count_cold_blocks() {
  for (const Fingerprint& fingerprint : std::exchange(cold_, {}))
    select_queue(fingerprint, /*decrement=*/0).push_back(fingerprint);
  return cold_.size();
}

std::vector<Fingerprint> MemoryCache::list_fingerprints() const {
  std::vector<Fingerprint> fingerprints;
  for (const Queue* queue : {&common_, &main_, &probation_, &cold_, &unrequested_})
    fingerprints.insert(fingerprints.end(), queue->begin(), queue->end());
  return fingerprints;
}

MemoryCache::Shard& MemoryCache::get_shard(const Fingerprint& fingerprint) const {
  return shards_[fingerprint.words[2] & (shard_count_ - 1)];
}

void MemoryCache::admit_block(const Fingerprint& candidate) {
  Queue& destination = select_queue(candidate, /*decrement=*/0);
  if (get_block_count() < get_block_limit() || evict_for_queue(destination)) {
    destination.push_back(candidate);
  } else {
    evict_block(candidate);
  }
}

void MemoryCache::evict_for_reservation() {
  while (get_block_count() > get_block_limit() && evict_unrequested_block()) {
  }
  for (Queue* queue : {&cold_, &main_, &common_}) {
    while (get_block_count() > get_block_limit() && !queue->empty()) {
      evict_from_queue(*queue, /*max_probe_count=*/1, /*is_forced=*/true);
    }
  }
}

bool MemoryCache::evict_unrequested_block() {
  while (!unrequested_.empty()) {
    const Fingerprint victim = unrequested_.back();
    unrequested_.pop_back();
    bool is_used = false;
    visit_entry(victim, [&](const Entry& entry) { is_used = entry.used_part_mask != 0; });
    if (!is_used) {
      evict_block(victim);
      return true;
    }
    select_queue(victim, /*decrement=*/0).push_back(victim);
  }
  return false;
}

bool MemoryCache::evict_for_queue(const Queue& destination) {
  if (evict_unrequested_block() || evict_from_queue(cold_, kMaxColdProbeCount)) return true;
  if (&destination == &cold_) return false;
  if (&destination == &common_) {
    return evict_from_queue(main_, kMaxForcedProbeCount) ||
           evict_from_queue(main_, kMaxColdProbeCount, /*is_forced=*/true) ||
           evict_from_queue(common_, kMaxMainProbeCount);
  }
  const bool ages_common_block = ++main_candidate_count_ % kCommonAgingInterval == 0;
  return (ages_common_block && evict_from_queue(common_, /*max_probe_count=*/1)) ||
         evict_from_queue(main_, kMaxMainProbeCount);
}

bool MemoryCache::evict_from_queue(Queue& queue, int max_probe_count, bool is_forced) {
  for (int probe_count = 0; probe_count < max_probe_count && !queue.empty(); ++probe_count) {
    const Fingerprint victim = pop_oldest(queue);
    Queue& destination = select_queue(victim, /*decrement=*/&queue == &cold_ ? 0 : 1);
    if (&destination == &cold_ || (is_forced && &destination == &queue)) {
      evict_block(victim);
      return true;
    }
    destination.push_back(victim);
  }
  return false;
}

MemoryCache::Queue& MemoryCache::select_queue(const Fingerprint& fingerprint,
                                              std::uint8_t decrement) {
  Shard& shard = get_shard(fingerprint);
  const std::scoped_lock lock(shard.mutex);
  Entry& entry = shard.entries.at(fingerprint);
  if (entry.reuse_count == 0) return cold_;
  entry.reuse_count -= decrement;
  return entry.is_common ? common_ : main_;
}

void MemoryCache::evict_block(const Fingerprint& fingerprint) {
  std::optional<Block> block;
  {
    Shard& shard = get_shard(fingerprint);
    const std::scoped_lock lock(shard.mutex);
    const auto entry = shard.entries.find(fingerprint);
    // A block that was never used leaves no tag, so a scan does not overwrite the ghost table.
    if (entry->second.used_part_mask != 0) {
      shard.ghost_tags.resize(max_block_count_ / shard_count_ + 1);
      shard.get_ghost_slot(fingerprint) = get_ghost_tag(fingerprint);
    }
    block = std::move(entry->second.block);
    shard.entries.erase(entry);
  }
  evictions_.Increment();
  if (on_eviction_) on_eviction_(*block);
}

void MemoryCache::register_collector(Metrics& metrics) {
  metrics.add_gauge("bootcache_memory_capacity_bytes", "The value of --memory.")
      .Set(capacity_bytes_);
  Gauge& used_bytes =
      metrics.add_gauge("bootcache_memory_used_bytes", "Memory of cached blocks and their index.");
  Gauge& limit_bytes = metrics.add_gauge("bootcache_memory_limit_bytes",
                                         "The part of --memory that the cache may use now. It is "
                                         "lower while the machine or the daemon lacks memory.");
  Counter& hits =
      metrics.add_counter("bootcache_memory_hits_total", "Lookups that found a block in memory.");
  collector_ = metrics.add_collector([this, &used_bytes, &limit_bytes, &hits] {
    std::uint64_t hit_count = 0;
    for (Shard& shard : std::span(shards_.get(), shard_count_)) {
      const std::scoped_lock lock(shard.mutex);
      hit_count += shard.hit_count;
    }
    set_counter_total(hits, hit_count);
    limit_bytes.Set(get_capacity_bytes());
    used_bytes.Set(get_block_count() * kBytesPerBlock);
  });
}

}  // namespace bootcache
