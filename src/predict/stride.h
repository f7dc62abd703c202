// Follows any number of interleaved runs of constant stride, and learns where runs end.
#pragma once

#include <array>

#include "predict/doze.h"
#include "predict/path.h"

namespace ff {

// A run is filed under the address that it expects next, so runs need no labels to stay apart.
class StrideSource final : public Source {
 public:
  explicit StrideSource(Budget budget);

  void expect(const Event& event) override;
  void observe(Event& event, Arbiter& arbiter) override;
  // The forward run that expects `next` has read so many blocks unseen, up to this event.
  void skip(Address next, std::uint32_t blocks, const Event& event);
  // The same, but only if that run is a scan, which also learns that it went on through them.
  bool pass(Address next, std::uint32_t blocks, std::uint32_t fetches, const Event& event,
            Arbiter& arbiter);
  [[nodiscard]] std::size_t memory_bytes() const override;
  // Offers the blocks that usually follow `start`, which another source expects.
  void offer_run(Address start, const Area& area, Guess guess, Arbiter& arbiter);

 private:
  // Where a run's stride came from.
  enum class Kind : std::uint8_t { kForward, kBackward, kLastInLane, kNearest };
  // Whether a forward run went on to a block, the last time that one reached the block before.
  enum class Mark : std::uint8_t { kUnknown, kStopped, kContinued };

  static constexpr std::uint32_t kScanBlocks = 256;

  struct Run {
    Path path;
    Context step = 0;  // The attempt at `next`.
    float step_chance = 0;
    Address next = 0;
    std::uint32_t stride = 0;  // Two's complement.
    std::uint32_t tick = 0;
    Kind kind = Kind::kForward;

    [[nodiscard]] bool is_scan() const { return stride == 1 && path.length >= kScanBlocks; }
  };
  struct Marks {
    std::uint32_t zone = 0;
    // For runs' first steps, then their later ones: one list may start where another ends.
    std::array<std::uint32_t, 2> known{};
    std::array<std::uint32_t, 2> continued{};
  };
  static constexpr std::uint32_t kZoneBlocks = kExtentBlocks;
  static_assert(kZoneBlocks == 32, "Marks has a bit for each");

  void stay_awake_for(const Run& run, const Event& event);
  void start_runs(const Event& event, bool in_forward_run, bool in_any_run, Arbiter& arbiter);
  void start_wide_runs(const Event& event, Arbiter& arbiter);
  void follow(Run run, const Event& event, Arbiter& arbiter);
  void fetch_blocks(Run& run, const Event& event, Arbiter& arbiter);
  // False if the next blocks must be judged one by one.
  bool fetch_extents(Run& run, const Area& area, Arbiter& arbiter);
  Run* forward_run_at(Address next);
  void file(const Run& run, std::uint32_t tick);
  Guess step_to(const Run& run, const Area& area, Address address, std::uint32_t length);
  [[nodiscard]] std::uint32_t stride_from_nearest(Address address) const;
  Mark mark_of(Address address, std::uint32_t length);
  void set_mark(Address address, std::uint32_t length, Mark mark);

  HashedTable<std::array<Run, 2>> runs_;
  HashedTable<Marks> marks_;
  HashedTable<Address> last_in_lane_;  // By lane and region.
  std::array<Address, 32> strays_{};   // Recent events that belonged to no run.
  std::uint32_t stray_count_ = 0;
  Doze forward_runs_;
  Doze backward_runs_;
  Doze wide_runs_;
};

}  // namespace ff
