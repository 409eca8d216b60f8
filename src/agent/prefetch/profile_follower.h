#pragma once

#include <boost/container/static_vector.hpp>
#include <memory>

#include "agent/prefetch/predictor.h"
#include "profile/boot_profile.h"

namespace bootcache {

// Block indexes in the order in which other desktops read them. It may still be growing.
using BlockSequence = std::shared_ptr<const BootProfile>;

// Predicts the blocks that follow one desktop's reads in such sequences (journal/boot-profiles.md).
//
// A desktop can follow several sequences, or several parts of one, at the same time. Each has a
// cursor, whose window opens as the desktop's reads confirm it. An isolated match predicts nothing,
// so a wrong profile stops by itself.
class ProfileFollower final : public Predictor {
 public:
  enum class Match : std::uint8_t { kUnlisted, kListed, kPredicted };

  // Records a read of `block_index`. Each match widens its cursor's window, up to
  // `max_window_size`.
  Match follow_block(const BlockSequence& sequence, std::uint32_t block_index,
                     std::size_t max_window_size);

  // Predicts the start of `sequence` before any read has confirmed it.
  void start_sequence(const BlockSequence& sequence);

  // Limits each window to `block_count`.
  void limit_windows(std::size_t block_count) { window_limit_ = block_count; }

  [[nodiscard]] std::optional<Candidate> peek_candidate() const override;
  void pop_candidate() override;

 private:
  struct Cursor {
    BlockSequence sequence;
    std::size_t read_position = 0;  // After the furthest match.
    std::size_t next_position = 0;  // Of the next candidate.
    std::size_t match_count = 0;
    std::size_t window_size = 0;
  };

  void add_cursor(Cursor cursor);
  // Returns cursors_.size() if no cursor has a candidate.
  [[nodiscard]] std::size_t select_cursor() const;

  boost::container::static_vector<Cursor, 8> cursors_;  // The most recently matched first.
  std::size_t window_limit_ = SIZE_MAX;
};

}  // namespace bootcache
