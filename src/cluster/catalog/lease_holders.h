#pragma once

#include <map>
#include <set>

#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// Represents the holders that a previous process or release 0.4.0 has answered. No reader has it.
inline constexpr std::uint64_t kUnknownReaderId = 0;

// The readers whose catalog checks this daemon has answered within the duration of a lease. From
// them, a command learns of a holder that it does not reach at any address (journal/power-on.md).
class LeaseHolders {
 public:
  explicit LeaseHolders(const EventLoop& loop) : loop_(loop) { add_holder(kUnknownReaderId); }

  void add_holder(std::uint64_t reader_id) {
    remove_expired_holders();
    expiry_times_[reader_id] = loop_.get_time() + kRetention;
  }

  std::set<std::uint64_t> list_holders() {
    remove_expired_holders();
    std::set<std::uint64_t> reader_ids;
    for (const auto& [reader_id, expiry_time] : expiry_times_) reader_ids.insert(reader_id);
    return reader_ids;
  }

 private:
  // The margin covers the drift of the clocks.
  static constexpr Duration kRetention = kCatalogLeaseDuration * 11 / 10;

  void remove_expired_holders() {
    std::erase_if(expiry_times_,
                  [now = loop_.get_time()](const auto& entry) { return entry.second < now; });
  }

  const EventLoop& loop_;
  std::map<std::uint64_t, TimePoint> expiry_times_;
};

}  // namespace bootcache
