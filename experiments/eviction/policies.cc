#include "experiments/eviction/policies.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "cache/memory_cache.h"

namespace bootcache {
namespace {

// An ordered set of block IDs.
class BlockQueue {
 public:
  [[nodiscard]] std::size_t get_size() const { return order_.size(); }
  [[nodiscard]] bool contains_block(std::uint32_t block_id) const {
    return index_.contains(block_id);
  }
  [[nodiscard]] std::uint32_t get_oldest() const { return order_.front(); }

  void push_block(std::uint32_t block_id) {
    index_[block_id] = order_.insert(order_.end(), block_id);
  }

  bool erase_block(std::uint32_t block_id) {
    const auto entry = index_.find(block_id);
    if (entry == index_.end()) return false;
    order_.erase(entry->second);
    index_.erase(entry);
    return true;
  }

  bool renew_block(std::uint32_t block_id) {
    if (!erase_block(block_id)) return false;
    push_block(block_id);
    return true;
  }

  std::uint32_t pop_oldest() {
    const std::uint32_t block_id = get_oldest();
    erase_block(block_id);
    return block_id;
  }

 private:
  std::list<std::uint32_t> order_;
  boost::unordered_flat_map<std::uint32_t, std::list<std::uint32_t>::iterator> index_;
};

class Lru final : public Policy {
 public:
  explicit Lru(const PolicyOptions& options) : capacity_(options.capacity) {}

  bool access_block(const Access& access) override {
    if (queue_.renew_block(access.block_id)) return true;
    queue_.push_block(access.block_id);
    if (queue_.get_size() > capacity_) queue_.pop_oldest();
    return false;
  }

 private:
  std::size_t capacity_;
  BlockQueue queue_;
};

// Yang et al., SOSP 2023, promoting after one hit.
class S3Fifo final : public Policy {
 public:
  S3Fifo(const PolicyOptions& options, int max_count)
      : capacity_(options.capacity), max_count_(max_count), counts_(options.blocks.size()) {}

  bool access_block(const Access& access) override {
    const std::uint32_t block_id = access.block_id;
    if (small_.contains_block(block_id) || main_.contains_block(block_id)) {
      counts_[block_id] = std::min(counts_[block_id] + 1, max_count_);
      return true;
    }
    while (small_.get_size() + main_.get_size() >= capacity_) advance_queues();
    counts_[block_id] = 0;
    (ghost_.erase_block(block_id) ? main_ : small_).push_block(block_id);
    return false;
  }

 private:
  void advance_queues() {
    if (small_.get_size() >= capacity_ / 10) {
      const std::uint32_t block_id = small_.pop_oldest();
      (counts_[block_id] > 0 ? main_ : ghost_).push_block(block_id);
      if (ghost_.get_size() > capacity_) ghost_.pop_oldest();
    } else if (const std::uint32_t block_id = main_.pop_oldest(); counts_[block_id]-- > 0) {
      main_.push_block(block_id);
    }
  }

  std::size_t capacity_;
  int max_count_;
  std::vector<int> counts_;
  BlockQueue small_;
  BlockQueue main_;
  BlockQueue ghost_;
};

// Einziger et al., ACM TOS 2017, with exact counts in place of the sketch.
class WindowTinyLfu final : public Policy {
 public:
  WindowTinyLfu(const PolicyOptions& options, int window_percent)
      : window_capacity_(options.capacity * window_percent / 100),
        main_capacity_(options.capacity - window_capacity_),
        sample_size_(10 * options.capacity),
        counts_(options.blocks.size()) {}

  bool access_block(const Access& access) override {
    const std::uint32_t block_id = access.block_id;
    counts_[block_id] = std::min(counts_[block_id] + 1, 15);
    if (++access_count_ % sample_size_ == 0) {
      for (std::uint8_t& count : counts_) count /= 2;
    }
    if (window_.renew_block(block_id) || protected_.renew_block(block_id)) return true;
    if (probation_.erase_block(block_id)) {
      protected_.push_block(block_id);
      if (protected_.get_size() > main_capacity_ * 4 / 5)
        probation_.push_block(protected_.pop_oldest());
      return true;
    }
    window_.push_block(block_id);
    if (window_.get_size() > window_capacity_) admit_block(window_.pop_oldest());
    return false;
  }

 private:
  void admit_block(std::uint32_t block_id) {
    if (probation_.get_size() + protected_.get_size() == main_capacity_) {
      if (counts_[block_id] <= counts_[probation_.get_oldest()]) return;
      probation_.pop_oldest();
    }
    probation_.push_block(block_id);
  }

  std::size_t window_capacity_;
  std::size_t main_capacity_;
  std::size_t sample_size_;
  std::size_t access_count_ = 0;
  std::vector<std::uint8_t> counts_;
  BlockQueue window_;
  BlockQueue probation_;
  BlockQueue protected_;
};

struct Hints {
  bool has_offsets = false;
  bool has_scan_class = false;
};

class Production final : public Policy {
 public:
  Production(const PolicyOptions& options, Hints hints)
      : options_(options),
        hints_(hints),
        cache_(options.capacity * MemoryCache::kBytesPerBlock, metrics_,
               options.is_host_cache ? EvictionOptions{}
                                     : EvictionOptions{.min_probation_block_count = 0}) {}

  bool access_block(const Access& access) override {
    if (find_block(access)) return true;
    cache_.insert_block(options_.blocks[access.block_id]);
    find_block(access);
    return false;
  }

 private:
  std::optional<Block> find_block(const Access& access) {
    const Fingerprint& fingerprint = options_.blocks[access.block_id].get_fingerprint();
    if (hints_.has_scan_class && access.is_scan) return cache_.peek_block(fingerprint);
    if (!hints_.has_offsets || !options_.is_host_cache) return cache_.find_block(fingerprint);
    return cache_.find_block(fingerprint, access.offset_in_block);
  }

  PolicyOptions options_;
  Hints hints_;
  Metrics metrics_;
  MemoryCache cache_;
};

template <typename T>
NamedPolicy name_policy(std::string name, auto... arguments) {
  return {std::move(name),
          [=](const PolicyOptions& options) { return std::make_unique<T>(options, arguments...); }};
}

}  // namespace

std::vector<NamedPolicy> list_policies() {
  return {name_policy<Lru>("LRU"),
          name_policy<S3Fifo>("S3-FIFO", 3),
          name_policy<S3Fifo>("S3-FIFO, counts to 15", 15),
          name_policy<WindowTinyLfu>("W-TinyLFU, 1% window", 1),
          name_policy<WindowTinyLfu>("W-TinyLFU, 10% window", 10),
          name_policy<Production>("MemoryCache, no hints", Hints{}),
          name_policy<Production>("MemoryCache, offsets", Hints{.has_offsets = true}),
          name_policy<Production>("MemoryCache, scan class", Hints{.has_scan_class = true}),
          name_policy<Production>("MemoryCache, both",
                                  Hints{.has_offsets = true, .has_scan_class = true})};
}

}  // namespace bootcache
