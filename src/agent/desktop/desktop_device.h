#pragma once

#include <functional>
#include <memory>

#include "agent/base_image/base_image.h"
#include "agent/base_image/read_statistics.h"
#include "agent/desktop/desktop_clients.h"
#include "frontend/block_device.h"
#include "overlay/overlay.h"

namespace bootcache {

// One desktop's requests. It belongs to the desktop's loop.
struct IoStatistics {
  void add_read(Duration wait_time) {
    ++read_count;
    read_wait_time += wait_time;
    longest_read_time = std::max(longest_read_time, wait_time);
  }

  ReadStatistics sources;
  std::uint64_t read_count = 0;
  std::uint64_t pending_read_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t pending_write_count = 0;  // Includes flushes.
  std::uint64_t written_bytes = 0;
  std::uint64_t flush_count = 0;
  std::uint64_t error_count = 0;
  Duration read_wait_time{};
  Duration write_wait_time{};  // Includes flushes.
  Duration longest_read_time{};
};

struct DesktopDeviceParts {
  std::string desktop_id;
  EventLoop& loop;
  Overlay& overlay;
  std::shared_ptr<BaseImage> base_image;
  IoStatistics& statistics;
  std::function<bool()> is_writable;            // Called before each write, zero and trim.
  std::function<Task<Status>()> make_writable;  // Otherwise, this precedes the write, or fails it.
  std::shared_ptr<const DesktopClients::Connection>
      connection;  // Released when the device is destroyed.
};

// Returns a client's view of the overlay on top of the base image.
std::unique_ptr<BlockDevice> make_desktop_device(DesktopDeviceParts parts);

}  // namespace bootcache
