// Decides which missed rows a full cache takes in.
//
// Most misses of a skewed or uniform reader are never read again while they would be cached. So a
// row gets in only if it was refused lately. That keeps more of the popular ones, and saves most of
// the writing. If many of a region's come back, it has a new working set, and all of its rows get
// in.
//
// A row that could come inside a sum costs less to miss than to take in, so it must have been
// refused twice. See journal/serving-and-the-nodes-side.md.
//
// A refusal is noted in the row's bucket of the index, which its lookup has just loaded, as a tag
// and a time. Time is counted in the bytes that have been judged.
#pragma once

#include <optional>

#include "cache/row_cache.h"

namespace ff {

// It serves one batch, and then adds what it has learnt to the job's state.
class AdmissionFilter {
 public:
  enum class Misses : std::uint8_t { kDemanded, kHinted, kSummable };

  AdmissionFilter(const RowCache& cache, RegionId region, Misses misses);
  AdmissionFilter(const AdmissionFilter&) = delete;
  AdmissionFilter& operator=(const AdmissionFilter&) = delete;
  ~AdmissionFilter();

  // Ask once for each miss.
  bool admits(std::uint64_t hash, std::size_t record_bytes);
  // For a row whose last copy was written over before anybody read it. It gets in once it misses
  // twice with no write between, since the second would have been a hit.
  bool admits_rewritten(std::uint64_t hash, Stamp written);

 private:
  struct Share {
    float now;
    float usual;
  };

  struct Note {
    unsigned ticks;  // Ago.
    bool is_second;  // Only summable misses tell.
  };

  void sample(bool is_soon, bool is_later, std::size_t record_bytes);
  // The tag's last note, if it is still there. Notes it anew.
  std::optional<Note> note(std::uint64_t hash, std::uint64_t tag_source);

  const RowCache& cache_;
  RowTrend& trend_;
  const Misses misses_;
  const bool is_full_;
  const std::size_t tick_bytes_;
  const std::size_t room_bytes_;
  const unsigned now_;
  Share soon_;               // Of the sampled rows, those that came back lately.
  Share later_;              // Those that came back while they would still have been cached.
  std::int64_t open_bytes_;  // So many more get in whatever they are.
  std::uint32_t usual_bytes_;
  std::size_t judged_bytes_ = 0;
  std::size_t regret_bytes_ = 0;
};

}  // namespace ff
