#pragma once

#include <memory>
#include <string>

#include "bench/workload/content.h"
#include "common/async/asio_event_loop.h"
#include "common/async/task.h"
#include "common/bytes.h"
#include "image/trace.h"

namespace bootcache::bench {

struct DiskRequest {
  std::uint64_t tag = 0;  // Unique among the outstanding requests.
  Operation operation = Operation::kRead;
  std::uint64_t offset = 0;
  std::uint32_t length = 0;
  // A write's payload is generate_content(content, offset, ...).
  ContentId content = kZeroContent;
};

// Receives replies. Its methods may call submit_request, and never destroy the client.
class ReplyHandler {
 public:
  virtual ~ReplyHandler() = default;

  // Delivers bytes of a read, valid during the call, in any order and any number of parts.
  virtual void handle_read_data(std::uint64_t disk_offset, ByteSpan data) = 0;
  // A successful read has had each of its bytes delivered before this call.
  virtual void handle_completion(std::uint64_t tag, const Status& status) = 0;
};

// One connection to a disk, over some protocol. Destroying it disconnects as a guest's power-off
// does. It belongs to one event loop.
class DiskClient {
 public:
  virtual ~DiskClient() = default;

  [[nodiscard]] virtual std::uint64_t get_size() const = 0;

  // Sends `request` without blocking and without calling the handler.
  virtual void submit_request(const DiskRequest& request) = 0;

  // Delivers replies until the connection fails, and returns the reason. After kUnavailable, the
  // replay connects again and resends the unanswered requests. The task is cancelled just before
  // the client is destroyed.
  virtual Task<Status> receive_replies(ReplyHandler& handler) = 0;
};

// Connects with the protocol that the form of `address` selects.
Task<Result<std::unique_ptr<DiskClient>>> connect_to_disk(AsioEventLoop& loop, std::string address);

}  // namespace bootcache::bench
