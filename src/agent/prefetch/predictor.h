#pragma once

#include <cstdint>
#include <optional>

namespace bootcache {

// Why a block may be read soon. It determines the priority of the fetch.
enum class CandidateKind : std::uint8_t {
  kProfile,     // Other boots read it next.
  kAdjacent,    // It is next to a read, so it is worth a read of a busy array.
  kNearby,      // It is near a read, so it is worth only idle array time.
  kBulkStream,  // It continues a stream that may be a scan.
  kMapPage,     // The index is that of a page of the fingerprint map.
};

struct Candidate {
  std::uint32_t index = 0;
  // About how many blocks the desktop will read before this one, scaled up if it may never read it.
  std::uint32_t rank = 0;
  CandidateKind kind = CandidateKind::kProfile;
};

// A profile's block has its distance as its rank. The other predictors use these ranks.
inline constexpr std::uint32_t kRankPerForwardBlock = 8;
inline constexpr std::uint32_t kRankPerBackwardBlock = 24;
inline constexpr std::uint32_t kRankPerLaterWindow = 64;
inline constexpr std::uint32_t kMapPageRank = 512;
// Candidates from this rank on are not urgent, so they leave room for those that are.
inline constexpr std::uint32_t kMinDistantRank = 256;
static_assert(kRankPerForwardBlock < kRankPerBackwardBlock && kMinDistantRank <= kMapPageRank);

// A sequence of candidates, lowest rank first. A predictor does no I/O and knows no cache. It
// derives each candidate from its current state, so an outdated prediction is never fetched.
class Predictor {
 public:
  virtual ~Predictor() = default;

  // The index may be outside the image.
  [[nodiscard]] virtual std::optional<Candidate> peek_candidate() const = 0;
  // Precondition: peek_candidate() has a value.
  virtual void pop_candidate() = 0;
};

}  // namespace bootcache
