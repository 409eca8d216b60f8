#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "bench/results/results.h"
#include "bench/workload/image_layout.h"
#include "common/byte_range.h"
#include "common/os/file_system.h"

namespace bootcache::bench {

// The export of the array's other users. Its reads take array time, but are not the storm's.
inline constexpr std::string_view kBackgroundExportName = "background";
const ImageLayout& get_background_layout();

struct ArrayOptions {
  double reads_per_second = 15000;
  Duration latency = 1ms;
  // If not empty, each file in this directory is an export, with the size that it has when opened.
  std::string repository_directory;
  // Treats a connection to an image as the publisher's if it was opened before every non-zero block
  // of that image had been read. No daemon can know the image until then. The publisher is neither
  // throttled nor counted, except on `storm_published_exports`.
  bool exempts_publisher = false;
  std::set<std::string> storm_published_exports;
  std::set<std::string> exempt_exports;  // As exempts_publisher, but only for these.
  // A read of the first 4 KiB of a block is a health probe, and counts as a read of the repository.
  // Only bootcache's daemons read nothing else of that size.
  bool separates_probes = false;
  // No desktop boots these, so all their reads count as the publisher's.
  std::set<std::string> maintenance_exports;
};

// The contents, timing and counters of the throttled array, without its network protocol.
// All exports share one FIFO queue. Thread-safe.
class ArrayModel {
  struct Image;

 public:
  // One connection's view of an export.
  struct OpenExport {
    std::uint64_t size_bytes = 0;
    const ImageLayout* layout = nullptr;  // Null for a repository file.
    std::unique_ptr<File> file;
    Image* image = nullptr;  // Null for a repository file and for the background export.
    bool is_publisher = false;
    bool is_exempt = false;
  };

  // `layouts` is keyed by export name.
  ArrayModel(ArrayOptions options, const std::map<std::string, ImageLayout>& layouts);

  Result<OpenExport> open_export(const std::string& name);
  [[nodiscard]] std::vector<std::string> list_exports() const;

  // Queues and counts a read that arrives at `arrival_time`, and returns when its reply is due.
  // The range must be inside the export and not empty.
  TimePoint schedule_read(const OpenExport& source, std::uint64_t offset, std::uint32_t length,
                          TimePoint arrival_time);

  void record_reply_lag(Duration lag);

  // Returns the counts since the previous call.
  ArrayResults take_results();

 private:
  struct Image {
    void mark_published(ByteRange range);

    ImageLayout layout;
    std::vector<std::uint32_t> read_counts;
    std::vector<bool> is_block_published;
    std::uint64_t unpublished_block_count = 0;
  };

  void record_service(TimePoint start, TimePoint end, std::uint64_t counted_reads);

  ArrayOptions options_;
  TimePoint unix_epoch_;
  std::map<std::string, Image> images_;
  std::mutex mutex_;
  TimePoint queue_end_;
  ArrayResults results_;
};

}  // namespace bootcache::bench
