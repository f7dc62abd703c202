// The product's eviction rule: of a few candidates, the one that is least likely to be used soon.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/index_queues.h"
#include "cache/eviction.h"
#include "cache/eviction_model.h"

namespace ff {

// A prefetched block waits for its first use on probation, first in, first out. All others compete
// by their scores in a ReuseModel. Histories outlive eviction, in a table of ghosts, so the model
// also learns from the blocks that it let go. No frame is ever kept empty.
class LearnedEviction final : public Eviction {
 public:
  explicit LearnedEviction(std::size_t capacity);

  void expect(BlockKey key) const override { __builtin_prefetch(&ghosts_[ghost_set_of(key)], 1); }
  void admit(Frame frame, BlockKey key, Origin origin) override;
  void touch(Frame frame) override;
  void remove(Frame frame) override;
  Frame evict(Origin incoming) override;
  [[nodiscard]] std::size_t probation_blocks() const override { return probation_limit_; }

 private:
  static constexpr std::uint32_t kWays = 8;  // Histories in a cache line.

  enum State : std::uint8_t {
    kFree,
    kProbation,
    kUnused,  // It left probation unread, and was kept on its score.
    kUsed,
  };
  enum Queue : std::uint8_t { kWaiting, kUsedOnce, kQueueCount };
  struct alignas(64) GhostSet {
    std::array<UseHistory, kWays> ghosts;
  };
  struct Arrival {
    std::uint32_t ghost_set = 0;
    std::uint32_t time = 0;
  };
  struct Candidate {
    Frame frame = 0;
    float score = std::numeric_limits<float>::infinity();
  };
  // Goes through `newcomers_`, at least `lag` behind the newest.
  struct Review {
    std::uint64_t lag = 0;
    std::uint64_t next = 0;
  };

  void use(Frame frame);
  void count_use(Frame frame);
  void learn_from_idle_blocks();
  void adjust_probation(int change);
  [[nodiscard]] bool probation_gives_way(Origin incoming) const;
  [[nodiscard]] bool is_scanning() const;
  Frame end_probation();
  Frame choose_victim();
  Candidate weakest();
  std::optional<Frame> next_of(Review& review);
  Frame& newcomer(std::uint64_t number) { return newcomers_[number & (newcomers_.size() - 1)]; }
  [[nodiscard]] Candidate judge(Frame frame) const;
  void file_ghost();
  [[nodiscard]] std::uint32_t ghost_set_of(BlockKey key) const;

  std::uint32_t capacity_;
  std::uint32_t burst_;  // Uses that are no further apart than this count as one.
  ReuseModel model_;
  std::uint32_t now_ = 0;
  Random random_{1};
  // Each block that was never seen spends one, and blocks that come back earn it. When it is low,
  // the newest block that was used once goes, whatever the model says. So a scan can't flush the
  // cache while the model catches up with it.
  std::uint32_t credit_ = 0;

  std::vector<UseHistory> histories_;  // By frame.
  std::vector<Arrival> arrivals_;      // By frame.
  std::vector<GhostSet> ghosts_;
  // The latest ghost waits here while its set is loaded from memory.
  UseHistory unfiled_;
  std::uint32_t unfiled_set_ = 0;
  // The next frame and ghost to serve as examples of blocks that are not being used.
  Frame idle_frame_ = 0;
  std::size_t idle_ghost_ = 0;

  IndexQueues<kQueueCount> queues_;
  std::uint32_t probation_least_;
  std::uint32_t probation_most_;
  std::uint32_t probation_limit_;
  std::uint32_t reprieves_ = 0;  // How many more blocks may stay beyond probation, unread.

  // Samples alone would leave a scan's blocks in the cache for long, so the blocks that have lately
  // come into use are looked at in turn.
  std::vector<Frame> newcomers_;  // A ring, whose size is a power of two.
  std::uint64_t newcomer_count_ = 0;
  std::array<Review, 3> reviews_;
  std::array<Frame, 2> samples_{};  // Where the next samples begin. Each is kWays frames in a row.
  Frame runner_up_ = 0;
};

}  // namespace ff
