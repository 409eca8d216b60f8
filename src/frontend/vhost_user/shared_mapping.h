#pragma once

#include <atomic>
#include <csignal>
#include <memory>

#include "common/bytes.h"
#include "common/intrusive_list.h"
#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace bootcache::vhost_user {

// A writable mapping of a client's file. If the client truncates
// the file, the next access would raise SIGBUS. Instead, the whole mapping becomes
// private zeroes and is_truncated() becomes true.
class SharedMapping : public IntrusiveListHook {
 public:
  static Result<std::unique_ptr<SharedMapping>> map_file(const FileDescriptor& file,
                                                         std::uint64_t offset, std::uint64_t size);
  ~SharedMapping();

  [[nodiscard]] MutableByteSpan get_bytes() const { return pages_.subspan(offset_, size_); }

  // Call it after reading from the mapping and before trusting the bytes.
  [[nodiscard]] bool is_truncated() const {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return is_truncated_.load(std::memory_order_relaxed);
  }

 private:
  SharedMapping(MutableByteSpan pages, std::size_t offset, std::size_t size)
      : pages_(pages), offset_(offset), size_(size) {}

  static void handle_bus_error(int signal_number, siginfo_t* info, void* context);

  MutableByteSpan pages_;
  std::size_t offset_;
  std::size_t size_;
  std::atomic<bool> is_truncated_ = false;
};

}  // namespace bootcache::vhost_user
