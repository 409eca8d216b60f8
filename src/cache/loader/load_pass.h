#pragma once

#include <span>

#include "image/map_reader.h"

namespace bootcache {

// One walk over the blocks of a version: those of a plan, or all. Nodes and agents load with it,
// for preloading and `image warm` alike, and differ only in the three functions; see
// journal/loader.md. Its tasks may be cancelled.
struct LoadPass {
  using PageReader =
      Function<Task<Result<std::vector<MapEntry>>>(BlockRequest, std::uint64_t page_index)>;

  // Returns a request for each of `block_indexes` that is in the image and not zero, in order. It
  // reads only the necessary map pages, or with `prefers_whole_map` all those of an image of up to
  // 64 GiB.
  Task<Result<std::vector<BlockRequest>>> resolve_blocks(
      std::span<const std::uint32_t> block_indexes, bool prefers_whole_map = false);
  // Calls load_block for each of `requests`. Returns the error that has ended the pass, if any.
  Task<Status> load_blocks(std::span<const BlockRequest> requests);
  // The same for all blocks. It starts at the map page `first_position` modulo their number, and
  // returns the first error.
  Task<Status> load_version(std::uint32_t first_position);

  EventLoop& loop;
  VersionDigest digest;
  ImageGeometry geometry;
  MapBlockReader read_map_block;
  // Returns the entries of a map page that this daemon loads, in order. If null, it loads all.
  PageReader read_page;
  Function<Task<Status>(BlockRequest)> load_block;
  std::size_t concurrency = 1;  // Of each call of load_blocks.
  // More consecutive errors of load_block end the pass, and so does kNoSpace.
  std::size_t max_error_count = 0;

  std::uint32_t page_count = 0;
  std::uint32_t finished_page_count = 0;
  std::uint64_t block_count = 0;              // Of the finished pages.
  TimePoint progress_time = loop.get_time();  // When a page or a block last ended.
  std::size_t error_count = 0;
  Status first_error;
};

}  // namespace bootcache
