#include "frontend/vhost_user/inflight_log.h"

#include <algorithm>
#include <map>

#include "common/units.h"

namespace bootcache::vhost_user {
namespace {

constexpr std::uint16_t kLogVersion = 1;
constexpr std::size_t kRegionAlignment = 64;

}  // namespace

InflightLog::InflightLog(MutableByteSpan region, std::uint16_t queue_size)
    : header_(reinterpret_cast<Header*>(region.data())),
      entries_(reinterpret_cast<Entry*>(header_ + 1), queue_size) {
  for (const Entry& entry : entries_) {
    last_sequence_number_ = std::max(last_sequence_number_, load_shared(entry.sequence_number));
  }
}

std::size_t InflightLog::get_region_size(std::size_t queue_size) {
  return divide_rounding_up(sizeof(Header) + queue_size * sizeof(Entry), kRegionAlignment) *
         kRegionAlignment;
}

Result<InflightLog> InflightLog::open_log(MutableByteSpan region, std::uint16_t queue_size,
                                          std::uint16_t used_index) {
  if (region.size() < get_region_size(queue_size) ||
      reinterpret_cast<std::uintptr_t>(region.data()) % alignof(Header) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "inflight region is misaligned or too small: size={} queue_size={}",
                      region.size(), queue_size);
  }
  InflightLog log(region, queue_size);
  Header& header = *log.header_;
  const std::uint16_t version = load_shared(header.version);
  if (version > kLogVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "unknown inflight region version: expected={} actual={}", kLogVersion,
                      version);
  }
  const std::uint16_t last_head_index = load_shared(header.last_head_index);
  if (load_shared(header.used_index) != used_index && last_head_index < queue_size) {
    log.commit_completion(last_head_index, used_index);
  }
  store_shared(header.entry_count, queue_size);
  store_shared(header.version, kLogVersion);
  return log;
}

std::vector<std::uint16_t> InflightLog::list_requests() const {
  std::multimap<std::uint64_t, std::uint16_t> requests;
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    if (load_shared(entries_[index].is_in_flight) == 0) continue;
    requests.emplace(load_shared(entries_[index].sequence_number), index);
  }
  std::vector<std::uint16_t> head_indexes;
  head_indexes.reserve(requests.size());
  for (const auto& request : requests) head_indexes.push_back(request.second);
  return head_indexes;
}

void InflightLog::add_request(std::uint16_t head_index) {
  store_shared(entries_[head_index].sequence_number, ++last_sequence_number_);
  store_shared(entries_[head_index].is_in_flight, 1);
}

void InflightLog::prepare_completion(std::uint16_t head_index) {
  store_shared(header_->last_head_index, head_index);
}

void InflightLog::commit_completion(std::uint16_t head_index, std::uint16_t used_index) {
  store_shared(entries_[head_index].is_in_flight, 0);
  store_shared(header_->used_index, used_index);
}

}  // namespace bootcache::vhost_user
