#include "cache/eviction.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "base/random.h"

namespace ff {
namespace {

// Checks the rule's every answer against its own record of the frames.
class Cache {
 public:
  explicit Cache(std::size_t capacity, bool protect = true)
      : eviction_(make_eviction(capacity, protect)) {
    while (free_.size() < capacity) free_.push_back(static_cast<Frame>(free_.size()));
  }

  // Says whether it was a hit.
  bool read(std::uint32_t block) {
    const auto found = frames_.find(block);
    if (found == frames_.end()) return !insert(block, Origin::kDemand);
    eviction_->touch(found->second);
    return true;
  }
  bool insert(std::uint32_t block, Origin origin) {
    if (frames_.contains(block)) return false;
    if (free_.empty()) release(eviction_->evict(origin));
    const Frame frame = free_.back();
    free_.pop_back();
    frames_[block] = frame;
    blocks_[frame] = block;
    eviction_->admit(frame, {1, block}, origin);
    return true;
  }
  void invalidate(std::uint32_t block) {
    if (!frames_.contains(block)) return;
    eviction_->remove(frames_[block]);
    release(frames_[block]);
  }
  // Reads the blocks in order, and returns the part of them that hit.
  double sweep(std::uint32_t first, std::uint32_t count) {
    double hits = 0;
    for (std::uint32_t i = 0; i < count; ++i) hits += read(first + i) ? 1 : 0;
    return hits / count;
  }
  [[nodiscard]] std::size_t probation_blocks() const { return eviction_->probation_blocks(); }

 private:
  void release(Frame frame) {
    frames_.erase(blocks_.at(frame));  // Throws if the frame was free.
    blocks_.erase(frame);
    free_.push_back(frame);
  }

  std::unique_ptr<Eviction> eviction_;
  std::map<std::uint32_t, Frame> frames_;
  std::map<Frame, std::uint32_t> blocks_;
  std::vector<Frame> free_;
};

constexpr std::uint32_t kCapacity = 2000;
constexpr std::uint32_t kHot = 1500;
constexpr std::uint32_t kCold = 1'000'000;

Cache with_hot_set(bool protect = true) {
  Cache cache(kCapacity, protect);
  for (int pass = 0; pass < 4; ++pass) cache.sweep(0, kHot);
  return cache;
}

TEST(EvictionTest, EvictsOnlyFilledFramesAtEveryCapacity) {
  Random random(1);
  for (const std::uint32_t capacity : {1, 2, 3, 5, 8, 17, 64, 500}) {
    Cache cache(capacity);
    for (int i = 0; i < 20'000; ++i) {
      const auto block = static_cast<std::uint32_t>(random.below(3 * capacity + 1));
      if (random.chance(0.05)) {
        cache.invalidate(block);
      } else if (random.chance(i / 2000 % 2 == 0 ? 0.9 : 0.1)) {
        cache.insert(block, Origin::kPrefetch);
      } else {
        cache.read(block);
      }
      ASSERT_GE(cache.probation_blocks(), 1);
      ASSERT_LE(cache.probation_blocks(), capacity);
    }
  }
}

TEST(EvictionTest, HoldsAWorkingSetOfItsFullSize) {
  Cache cache(kCapacity);
  cache.sweep(0, kCapacity);
  EXPECT_EQ(cache.sweep(0, kCapacity), 1);
}

TEST(EvictionTest, WrongPrefetchesLeaveTheHotSetAlone) {
  for (const bool protect : {true, false}) {
    Cache cache = with_hot_set(protect);
    for (std::uint32_t i = 0; i < 10 * kCapacity; ++i) cache.insert(kCold + i, Origin::kPrefetch);
    EXPECT_EQ(cache.sweep(0, kHot), protect ? 1 : 0);
  }
}

TEST(EvictionTest, AScanLeavesTheHotSetAloneWithOrWithoutPrefetching) {
  for (const std::uint32_t ahead : {0, 128}) {
    Cache cache = with_hot_set();
    for (std::uint32_t block = kCold; block < kCold + 5 * kCapacity; ++block) {
      for (std::uint32_t i = 0; block % 64 == 0 && i < ahead; ++i) {
        cache.insert(block + i, Origin::kPrefetch);
      }
      for (int row = 0; row < 3; ++row) EXPECT_EQ(cache.read(block), row > 0 || ahead > 0);
    }
    EXPECT_GT(cache.sweep(0, kHot), 0.99);
  }
}

// As in an incast: each phase hints a scan, and reads the hot set between the scan's blocks.
TEST(EvictionTest, HintedScansLeaveASmallHotSetAlone) {
  constexpr std::uint32_t kSmallHot = 192;
  constexpr std::uint32_t kScan = 1024;
  for (const std::uint32_t scans : {2, 3, 5, 100}) {
    Cache cache(512);
    for (int pass = 0; pass < 3; ++pass) cache.sweep(0, kSmallHot);
    for (std::uint32_t phase = 0; phase < 12; ++phase) {
      const std::uint32_t first = kCold + phase % scans * kScan;
      std::uint32_t misses = 0;
      for (std::uint32_t read = 0, sent = 0; read < kScan; ++read) {
        const bool is_hinted = phase % 4 < 2;
        while (is_hinted && sent < kScan && sent < read + cache.probation_blocks()) {
          cache.insert(first + sent++, Origin::kPrefetch);
        }
        cache.read(first + read);
        misses += cache.read((phase * kScan + read) % kSmallHot) ? 0 : 1;
      }
      EXPECT_LE(misses, kScan / 200) << scans << " scans, phase " << phase;
    }
  }
}

TEST(EvictionTest, AsManyPrefetchesAsItSaysCanWait) {
  Cache cache = with_hot_set();
  cache.sweep(kHot, kCapacity);
  const auto count = static_cast<std::uint32_t>(cache.probation_blocks());
  for (std::uint32_t i = 0; i < count; ++i) cache.insert(kCold + i, Origin::kPrefetch);
  EXPECT_EQ(cache.sweep(kCold, count), 1);
}

TEST(EvictionTest, KeepsPartOfALoop) {
  Cache cache(kCapacity);
  cache.sweep(0, 4 * kCapacity);
  for (int pass = 0; pass < 5; ++pass) EXPECT_GT(cache.sweep(0, 4 * kCapacity), 0.22);
}

// Least recently used would hit 3% of these, and the best rule 25%.
TEST(EvictionTest, LearnsToKeepWhatAnEpochHasYetToRead) {
  Cache cache(kCapacity);
  Random random(1);
  std::vector<std::uint32_t> order(4 * kCapacity);
  std::iota(order.begin(), order.end(), 0);
  std::ptrdiff_t hits = 0;
  for (int epoch = 0; epoch < 5; ++epoch) {
    std::ranges::shuffle(order, random);
    hits = std::ranges::count_if(order, [&](std::uint32_t block) { return cache.read(block); });
  }
  EXPECT_GT(hits, 0.2 * 4 * kCapacity);
}

TEST(EvictionTest, MovesToANewHotSet) {
  Cache cache = with_hot_set();
  for (int pass = 0; pass < 6; ++pass) cache.sweep(kCold, kHot);
  EXPECT_GT(cache.sweep(kCold, kHot), 0.9);
}

}  // namespace
}  // namespace ff
