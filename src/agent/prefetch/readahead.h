#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "agent/prefetch/predictor.h"
#include "common/byte_range.h"
#include "common/moving_average.h"

namespace bootcache {

// Predicts the blocks around one desktop's latest reads, nearest first (journal/readahead.md).
// Random reads get no readahead.
class Readahead final : public Predictor {
 public:
  // A stream of this length may be the start of a scan.
  static constexpr std::uint64_t kMinBulkStreamLength = 8 * kMiB;

  // Call it for every read.
  void track_stream(ByteRange range);
  // Returns how many consecutive bytes end with the last tracked read.
  [[nodiscard]] std::uint64_t get_stream_length() const { return streams_.front().length; }

  // Predicts the blocks around `range`, the last tracked read. Returns false if the recent ranges
  // were too scattered for that to pay. `depth_scale` scales the window from the adjacent blocks,
  // at 0, to its full depth, at 1.
  bool open_window(ByteRange range, double depth_scale);

  [[nodiscard]] std::optional<Candidate> peek_candidate() const override;
  void pop_candidate() override;

 private:
  struct Window {
    std::uint64_t first_index;  // Of the read.
    std::uint64_t end_index;
    std::uint32_t forward_depth;
    std::uint32_t backward_depth;
    std::uint32_t adjacent_depth;
    bool is_bulk_stream;
    std::uint32_t forward_count = 0;  // Of the popped candidates.
    std::uint32_t backward_count = 0;

    [[nodiscard]] std::optional<Candidate> get_next_candidate() const;
    void skip_candidate(const Candidate& candidate);
  };
  struct Selection {
    std::size_t window_index;
    Candidate candidate;
  };

  [[nodiscard]] Window make_window(ByteRange range, double depth_scale) const;
  [[nodiscard]] std::optional<Selection> select_candidate() const;
  void skip_emitted_candidates(Window& window) const;

  // Both have the most recently extended entry first.
  std::array<ByteRange, 16> streams_{};
  boost::container::static_vector<Window, 16> windows_;
  // The fraction of the reads that fell into a window.
  MovingAverage locality_{/*max_sample_count=*/16, /*initial_mean=*/0.45};
  // A nearby block's fetch may have been declined, so it is emitted again when its rank has halved
  // or it has become adjacent. This maps each emitted block to its rank, or to zero for other
  // kinds.
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> emitted_ranks_;
};

}  // namespace bootcache
