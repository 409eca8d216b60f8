#pragma once

#include <memory>

#include "array/array.h"
#include "array/array_layout.h"
#include "common/runtime.h"
#include "image/block_source.h"

namespace bootcache {

// The last tier: schedules reads of the array, verifies them and retries. Its origin is kArray.
class ArraySource : public BlockSource {
 public:
  // Returns the time since the oldest read that the array has not answered was first issued.
  // Waiting in the scheduler's queue before that does not count. Thread-safe.
  [[nodiscard]] virtual Duration get_stall_duration() const = 0;

  // Backpressure: while paused, reads wait in the scheduler's queue.
  virtual void set_paused(bool is_paused) = 0;
};

std::unique_ptr<ArraySource> make_array_source(Runtime runtime, Array& array, ArrayLayout& layout);

}  // namespace bootcache
