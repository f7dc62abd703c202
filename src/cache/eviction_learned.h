// The product's eviction rule: of a few candidates, the one that is least likely to be used soon.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/index_queues.h"
#include "base/random.h"
#include "cache/eviction.h"
#include "cache/eviction_ghosts.h"
#include "cache/eviction_passes.h"

#include "base/knobs.h"
namespace ff {

// A prefetched block waits for its first use on probation, first in, first out. All others compete
// by their scores in a ReuseModel. Histories outlive eviction, in a table of ghosts, so the model
// also learns from the blocks that it let go. No frame is ever kept empty.
class LearnedEviction final : public Eviction {
 public:
  explicit LearnedEviction(std::size_t capacity);

  void expect(BlockKey key) const override { ghosts_.expect(key); }
  void admit(Frame frame, BlockKey key, Origin origin) override;
  void touch(Frame frame) override;
  void remove(Frame frame) override;
  Frame evict(Origin incoming) override;
  Frame evict_sparing(Origin incoming, absl::FunctionRef<bool(Frame)> is_wanted) override;
  void take_due(std::vector<BlockKey>& keys) override;
  [[nodiscard]] std::size_t probation_blocks() const override { return probation_limit_; }
  [[nodiscard]] std::size_t most_wanted_blocks() const override { return probation_most_; }

 private:
  // For UseHistory::state.
  enum State : std::uint8_t {
    kFree,
    kProbation,
    kUnused,  // It was prefetched, and stays on its score.
    kUsed,
    kEvicted,
    kNotDue,    // A ghost that was invalidated, and so may well be again.
    kRecalled,  // A ghost that `take_due` has named.
  };
  enum Queue : std::uint8_t {
    kWaiting,  // On probation.
    kUsedOnce,
    kSpent,  // Read in this pass, so not needed before the next.
    kQueueCount,
  };
  struct Arrival {
    BlockKey key;
    std::uint32_t time = 0;
  };
  struct Candidate {
    Frame frame = 0;
    float score = std::numeric_limits<float>::infinity();  // As it is, it can't be evicted.
  };
  // Goes through `newcomers_`, at least `lag` behind the newest.
  struct Review {
    std::uint64_t lag = 0;
    std::uint64_t next = 0;
  };

  // What is known of the regions that share a hash.
  struct Group {
    Passes passes;
    FirstPass first_pass;
    float worth = 0;
    float foreseen = 0;  // The part of recent fetches that the predictor brought in time.

    [[nodiscard]] bool is_hard_to_predict() const { return foreseen < KF("HP",0.85); }
  };

  void use(Frame frame);
  void count_use(Frame frame);
  void learn_from_idle_block();
  void bury(Frame frame, State state);
  void file_ghost();

  void adjust_probation(int change);
  [[nodiscard]] bool probation_gives_way(Origin incoming) const;
  Frame end_probation();
  bool exchange_pushed_out(BlockKey key, bool is_pushed_out);

  [[nodiscard]] bool is_scanning() const;
  Frame choose_victim();
  Candidate weakest();
  std::optional<Frame> next_of(Review& review);
  Frame& newcomer(std::uint64_t number) { return newcomers_[number & (newcomers_.size() - 1)]; }
  [[nodiscard]] Candidate judge(Frame frame) const;

  // eviction_due.cpp
  void follow_passes(Frame frame);
  [[nodiscard]] bool is_recalling() const { return recall_uses_left_ != 0; }
  [[nodiscard]] bool is_seldom_used(UseHistory history) const;
  [[nodiscard]] bool is_spent(UseHistory history) const;
  [[nodiscard]] bool is_due(UseHistory history) const;
  [[nodiscard]] bool has_spent_frames() const { return queues_.size(kSpent) > burst_; }
  [[nodiscard]] std::size_t room_for_due() const;
  void take_unread(FirstPass& pass, std::vector<BlockKey>& keys);
  void recall_run(GhostTable::Ghost& ghost, std::vector<BlockKey>& keys);

  std::uint32_t capacity_;
  std::uint32_t burst_;    // Uses that are no further apart than this count as one.
  std::uint32_t hot_gap_;  // An age bucket.
  ReuseModel model_;
  std::uint32_t now_ = 0;
  BlockKey last_used_;
  Random random_{1};
  // Each block that was never seen spends one, and blocks that come back earn it. When it is low,
  // the newest block that was used once goes, whatever the model says. So a scan can't flush the
  // cache while the model catches up with it.
  std::uint32_t credit_ = 0;

  std::uint32_t filled_ = 0;           // Frames.
  ZeroedArray<UseHistory> histories_;  // By frame.
  ZeroedArray<Arrival> arrivals_;      // By frame.
  struct Links { Frame before, after; };
  std::vector<Links> links_ = std::vector<Links>(capacity_);
  std::array<Frame, 8> recent_{};
  std::uint32_t recent_count_ = 0;
  std::vector<Frame> doomed_;
  std::uint32_t doomed_at_ = 0;
  void doom_run(Frame victim);
  IndexQueues<kQueueCount> queues_;
  GhostTable ghosts_;
  GhostTable::Ghost unfiled_;  // The latest waits here while its set is loaded from memory.
  // The last frame and ghost that served as examples of blocks that are not being used.
  std::uint32_t idle_count_ = 0;
  Frame idle_frame_ = 0;
  std::size_t idle_ghost_ = 0;

  std::uint32_t probation_least_;
  std::uint32_t probation_most_;
  std::uint32_t probation_limit_;
  ZeroedArray<std::uint32_t> pushed_out_;  // Tags of the blocks that last left probation unread.
  std::uint32_t reprieves_ = 0;  // How many more blocks may stay beyond probation, unread.

  // Samples alone would leave a scan's blocks in the cache for long, so the blocks that have lately
  // come into use are looked at in turn.
  ZeroedArray<Frame> newcomers_;  // A ring, whose size is a power of two.
  std::uint64_t newcomer_count_ = 0;
  std::array<Review, 3> reviews_;
  std::array<Frame, 2> samples_{};  // Where the next samples begin.
  Frame runner_up_ = 0;
  float usual_score_ = 0;  // About the median of recent victims. A lower one ends the search.

  std::array<Group, UseHistory::kGroups> groups_;
  std::uint32_t first_pass_group_ = 0;  // The latest for which it held.
  std::uint32_t recall_uses_left_ = 0;  // Runs out when nobody asks for due blocks any more.
  std::size_t due_hand_ = 0;
  std::size_t unsearched_ = 0;  // Ghosts to look at before giving up until the next pass.
  std::size_t on_the_way_ = 0;  // About how many recalled blocks have yet to arrive.
  float due_score_ = 0;         // Their recent mean.
};

}  // namespace ff
