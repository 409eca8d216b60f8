#pragma once

#include <memory>

#include "common/async/async.h"
#include "overlay/overlay.h"
#include "support/simulated_event_loop.h"
#include "support/simulated_file_system.h"
#include "support/test_helpers.h"

namespace bootcache {

// An overlay on a simulated disk, over a base image whose bytes are all kBaseByte.
struct OverlayHarness {
  static constexpr std::uint64_t kDiskSize = 5 * kBlockSize + 1234;
  static constexpr std::byte kBaseByte{0xba};
  static constexpr const char* kPath = "/data/d1.overlay";

  explicit OverlayHarness(std::uint64_t seed = 1) : file_system(seed), random(seed) {
    require_value(file_system.create_directories("/data"));
    require_value(restart_process(OverlayOpenMode::kCreate));
  }

  template <typename T>
  T run_task(Task<T> task) {
    return run_until_complete(process->loop, std::move(task));
  }

  // Kills the process, and opens the overlay in a new one.
  Status restart_process(OverlayOpenMode mode = OverlayOpenMode::kRecover) {
    scope.cancel_tasks();
    overlay.reset();
    process = std::make_unique<SimulatedProcess>(clock, random());
    if (journal_bytes > 0) {
      options.flush_policy.journal_provider =
          &journal_provider.emplace(get_storage(), random(), journal_bytes);
    }
    overlay = TRY(run_task(Overlay::open_overlay(process->loop, get_storage(), options, mode)));
    return {};
  }

  // Each later process creates a journal after its first few flushes.
  void enable_journal(std::uint64_t size_bytes) {
    journal_bytes = size_bytes;
    file_system.set_cached_length(UINT64_MAX);
  }

  // Makes the current process create its journal now.
  void create_journal() {
    while (!journal_provider->request_journal()) clock.advance_time(1ms);
  }

  LocalStorage get_storage() { return {file_system, process->executor, "/data"}; }

  void reopen_with_short_call_executor() {
    OverlayOptions new_options = options;
    new_options.short_call_executor = &process->executor;
    overlay = require_value(run_task(Overlay::open_overlay(
        process->loop, get_storage(), new_options, OverlayOpenMode::kRecover)));
  }

  Status write_bytes(std::uint64_t offset, ByteSpan bytes) {
    return run_task(overlay->apply_write({offset, bytes.size(), bytes}));
  }

  Status flush_writes() { return run_task(overlay->flush_writes()); }

  Task<Result<Bytes>> start_disk_read() {
    std::vector<ByteRange> ranges;
    for (const auto& extent : overlay->get_index().find_extents(0, kDiskSize)) {
      ranges.push_back({extent.offset, extent.length});
    }
    const std::vector<Buffer> buffers = CO_TRY(co_await overlay->read_ranges(ranges));
    Bytes content;
    for (const Buffer& buffer : buffers) ByteWriter(content).write_bytes(buffer.get_bytes());
    ByteReader reader(content);
    Bytes disk(kDiskSize, kBaseByte);
    for (const auto& range : ranges)
      std::ranges::copy(reader.read_bytes(range.length), &disk[range.offset]);
    co_return disk;
  }

  Bytes read_disk() { return require_value(run_task(start_disk_read())); }

  SimulatedClock clock;
  SimulatedFileSystem file_system;
  Random random;
  OverlayOptions options{.file_name = "d1.overlay",
                         .identity = {.boot_id = 7, .size_bytes = kDiskSize},
                         .acknowledged_end_path = "/run/overlay-end",
                         .compaction_slack_bytes = 2 * kBlockSize};
  std::unique_ptr<SimulatedProcess> process;
  std::uint64_t journal_bytes = 0;
  std::optional<JournalProvider> journal_provider;
  std::unique_ptr<Overlay> overlay;
  TaskScope scope;
};

}  // namespace bootcache
