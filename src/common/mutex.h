#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

namespace bootcache {

// std::mutex for clang's thread safety analysis, which libstdc++ does not support. The compiler
// refuses an access to an ABSL_GUARDED_BY member without its mutex.
class ABSL_LOCKABLE Mutex : public std::mutex {
 public:
  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { std::mutex::lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { std::mutex::unlock(); }
};

// Holds a Mutex for a scope. A std::condition_variable can wait on it.
class ABSL_SCOPED_LOCKABLE MutexLock : public std::unique_lock<std::mutex> {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : unique_lock(mutex) {}
  ~MutexLock() ABSL_UNLOCK_FUNCTION() {}  // NOLINT(modernize-use-equals-default): it is annotated.
};

}  // namespace bootcache
