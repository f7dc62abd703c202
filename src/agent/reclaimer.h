// Frees the frames of blocks that nobody may read any more, a few at a time: those of ended terms,
// and of regions that were closed, deleted or sealed. So none of those events waits for a cache.
#pragma once

#include "agent/caches.h"

namespace ff {

class Reclaimer {
 public:
  Reclaimer(Node& node, Caches& caches) : node_(node), caches_(caches) {}

  // Any block that the job has cached by now may be dead. The cache's bars last until those
  // are gone.
  void review(Job& job, Nanos now);
  // The job hears of a region's invalidations from when it opens it until its blocks are gone, so
  // it may open the region again before that.
  void on_opened(Job& job, RegionId region);
  void on_closed(Job& job, RegionId region, Nanos now);
  // The job has closed its regions, and its cache won't be read again.
  void on_detached(Job& job);

  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return turns_.empty() ? kNever : next_step_; }

 private:
  // Passes over one job's frames.
  struct Sweep {
    Job* job = nullptr;
    Frame frames_left = 0;
    std::uint64_t pass = 0;
    std::uint64_t last_pass = 0;
    absl::btree_map<RegionId, std::uint64_t> closed;        // With the pass that leaves none of it.
    std::deque<std::pair<RegionId, std::uint64_t>> barred;  // Likewise, oldest first.
  };

  void step(Sweep& sweep, Nanos now);
  [[nodiscard]] bool is_dead(Job& job, EntryId entry) const;
  void stop_listening(const Job& job, RegionId region);

  Node& node_;
  Caches& caches_;
  absl::flat_hash_map<JobId, Sweep> sweeps_;
  std::deque<JobId> turns_;  // Those in sweeps_, and perhaps some that have detached.
  Nanos next_step_ = 0;
};

}  // namespace ff
