#pragma once

#include <deque>
#include <set>
#include <string>
#include <vector>

#include "agent/control/control_messages.h"
#include "common/async/future.h"
#include "common/os/local_storage.h"

namespace bootcache {

// The most recent boots of one host. They are saved in the background and never synced, so they
// survive a restart, and power loss can remove the last ones.
class BootHistory {
 public:
  BootHistory(EventLoop& loop, LocalStorage storage, std::size_t max_boot_count = 2000);

  // Skips whatever it cannot read.
  Task<> load_boots();

  // Adds `boot`, or replaces the record that has its boot_id.
  void record_boot(BootRecord boot, bool should_save = true);

  [[nodiscard]] std::vector<BootRecord> list_boots(const BootFilter& filter) const;

  Task<> wait_until_saved();

 private:
  void insert_boot(BootRecord boot);
  Task<> run_saver();

  EventLoop& loop_;
  LocalStorage storage_;
  std::size_t max_boot_count_;
  std::deque<BootRecord> boots_;
  std::set<std::uint64_t> unsaved_boot_ids_;
  std::size_t file_line_count_ = 0;
  WaitQueue saver_exits_;
  TaskScope saver_scope_;
};

// Sorts `boots` by start time, and keeps the last `max_count`.
void keep_latest_boots(std::vector<BootRecord>& boots, std::uint64_t max_count);

}  // namespace bootcache
