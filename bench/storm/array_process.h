#pragma once

#include "bench/storm/system_under_test.h"

namespace bootcache::bench {

// A `bootcache-bench array` child process that serves a storm's images and repository.
class ArrayProcess {
 public:
  explicit ArrayProcess(const StormContext& context);

  // Returns when the array accepts connections.
  Status start_array();

  // Returns the counts since the previous call.
  Result<ArrayResults> take_results();

 private:
  NetworkAddress address_;
  std::string results_path_;
  DaemonProcess process_;
};

}  // namespace bootcache::bench
