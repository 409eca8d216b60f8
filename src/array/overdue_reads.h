#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "common/async/wait_queue.h"
#include "common/nbd_uri.h"
#include "image/block_source.h"

namespace bootcache {

inline bool is_no_copy_source(const std::string& object) {
  return object.starts_with('/') || is_nbd_uri(object);
}

// The reads that an object has not answered in time, although the rest of the array may work. They
// count against a limit of that object instead of the ArrayScheduler's window. See
// journal/read-liveness.md.
class OverdueReads {
 public:
  static constexpr Duration kTimeout = 500ms;
  static constexpr Duration kStallDuration = 3s;
  static_assert(kTimeout < kStallDuration, "only an overdue read can show a stall");
  static constexpr std::size_t kMaxCountPerObject = 32;

  // Registers one read of `address` from `object` until it is destroyed.
  class Entry {
   public:
    Entry(OverdueReads& reads, const BlockAddress& address, const std::string& object,
          TimePoint issue_time)
        : reads_(reads), object_(object) {
      Object& state = reads.objects_.try_emplace(object, Object{.address = address}).first->second;
      position_ = state.issue_times.insert(issue_time);
    }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;

    ~Entry() {
      std::multiset<TimePoint>& issue_times = reads_.objects_.find(object_)->second.issue_times;
      issue_times.erase(position_);
      if (issue_times.empty()) reads_.objects_.erase(object_);
      reads_.completions_.notify_all();
    }

   private:
    OverdueReads& reads_;
    std::string object_;
    std::multiset<TimePoint>::iterator position_;
  };

  explicit OverdueReads(EventLoop& loop) : loop_(loop), completions_(loop) {}

  // Returns true if no further read of `object` may be issued.
  [[nodiscard]] bool is_at_limit(const std::string& object) const {
    const auto entry = objects_.find(object);
    return entry != objects_.end() && entry->second.issue_times.size() >= kMaxCountPerObject;
  }

  // Returns true if a read of `object` has been unanswered for kStallDuration.
  [[nodiscard]] bool is_stalled(const std::string& object) const {
    const auto entry = objects_.find(object);
    return entry != objects_.end() &&
           loop_.get_time() - *entry->second.issue_times.begin() >= kStallDuration;
  }

  [[nodiscard]] std::size_t count_stalled_objects() const {
    return std::ranges::count_if(objects_,
                                 [this](const auto& entry) { return is_stalled(entry.first); });
  }

  // Returns the objects that hold the file of `address`, and have an overdue read.
  [[nodiscard]] std::vector<std::string> list_objects(const BlockAddress& address) const {
    std::vector<std::string> names;
    for (const auto& [name, object] : objects_) {
      if (object.address.digest == address.digest && object.address.file == address.file)
        names.push_back(name);
    }
    return names;
  }

  // Awaiting the result returns when any overdue read ends, or after kTimeout.
  [[nodiscard]] auto wait_for_completion() { return completions_.wait_for_notification(kTimeout); }

 private:
  struct Object {
    BlockAddress address;  // Of its first overdue read.
    std::multiset<TimePoint> issue_times;
  };

  EventLoop& loop_;
  std::map<std::string, Object> objects_;
  WaitQueue completions_;
};

}  // namespace bootcache
