// Decides which of the sources' guesses are fetched, and how far ahead, and scores them all.
#pragma once

#include "predict/rates.h"
#include "predict/source.h"

#include "base/knobs.h"
namespace ff {

enum class Gate : std::uint8_t {
  kLearned,  // A guess is as good as recent guesses in its context were.
  kFixed,    // A guess is as good as its source's prior says. For comparison.
};

// The chance of a guess, or of a path's next step, is learned under `context`.
struct Guess {
  Context context = 0;
  float prior = 0;
  float discount = 1;  // On the price of waste.
};

// For fetching a stretch of blocks, holes and all. That takes few requests, and ends the waiting
// that made the price high.
inline constexpr float kStretchDiscount = 0.5F;

class Arbiter {
 public:
  static constexpr std::uint32_t kMaxDepth = 256;
  static constexpr std::uint32_t kMaxScanDepth = 1024;

  Arbiter(const AddressSpace& space, std::size_t cache_blocks, std::size_t max_bytes, Gate gate);

  // Settles earlier guesses. Until the next call, offers use these references.
  void begin(const Event& event, const Conditions& conditions, const Residency& residency,
             std::vector<BlockKey>& proposals);

  [[nodiscard]] float chance(Guess guess) {
    return gate_ == Gate::kFixed ? guess.prior
                                 : rates_.estimate(guess.context, guess.prior, KF("PRW",5));
  }

  // Fetches the block if its context clears the bar, and says whether it did clear it. Either way
  // the guess may be scored, so a context that was silenced can earn its way back. `depth` other
  // guesses are expected to come true before it.
  bool offer(Address address, Guess guess, std::uint32_t depth = 0) {
    const float likely = chance(guess);
    const bool wanted = pays(likely, discounted(guess));
    if (wanted) {
      if (send(address, likely)) score(address, guess.context, depth, true);
    } else if (samples()) {
      probe(address, guess.context, depth);
    }
    return wanted;
  }
  // Scores a guess without sending it.
  void probe(Address address, Context context, std::uint32_t depth = 0);
  // Fetches a block on a path whose steps are scored already. False if there was no need.
  bool send(Address address, float likely);
  // For a source that would rather not list its guesses unless they are wanted or will be scored.
  [[nodiscard]] bool clears(Guess guess) { return pays(chance(guess), discounted(guess)); }
  [[nodiscard]] bool samples() {
    draws_ = draws_ * 1664525 + 1013904223;
    return draws_ < std::numeric_limits<std::uint32_t>::max() / KN("SE",6);
  }

  // A path is a run of guesses in which each holds only if the one before did. A source attempts
  // each step as its path reaches it, and reports those that were taken.
  void attempt(Context step) { rates_.attempt(step); }
  void succeed(Context step) { rates_.succeed(step); }
  // So many steps were taken with no event of their own, and so many of them needed a fetch.
  void pass(Context step, std::uint32_t steps, std::uint32_t fetches);

  // Whether to fetch the block that is `depth` steps down a path, and is reached with this chance.
  // Waiting would cost about 1/depth of a round trip, and would show whether the path goes on.
  [[nodiscard]] bool worth(float chance, std::uint32_t depth) const {
    return pays(chance, 1 + depth_price_ * static_cast<float>(depth - 1));
  }
  // How many steps ahead a path must be fetched in order never to wait, at this time for a step.
  [[nodiscard]] std::uint32_t depth(Nanos step_ns) const;
  // The same for a scan, whose blocks come much faster, since they come as whole extents.
  [[nodiscard]] std::uint32_t scan_depth(Nanos step_ns) const;
  // What a wasted fetch costs, in misses.
  [[nodiscard]] float price() const { return price_; }
  // The part of recent fetches that were misses.
  [[nodiscard]] float waiting() const { return waiting_; }
  // Grows with each block that is fetched for the present event.
  [[nodiscard]] std::size_t sent() const { return proposals_->size(); }
  [[nodiscard]] float pressure() const { return pressure_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  static constexpr std::uint32_t kSampleEvery = 6;  // Of the guesses that are held back.
  static constexpr float kPriorWeight = 5;          // In trials.

  // When something happened, on two clocks that wrap.
  struct Stamp {
    std::uint16_t fetches = 0;
    std::uint16_t micros = 0;
  };
  // The latest news of a block that was not cached.
  struct Fate {
    enum class Kind : std::uint8_t {
      kSent,
      kSeconded,  // After it was sent, a much surer guess named it too.
      kWaitedFor,
      kInTime,
      kInTimeAnyway,  // The surer guess would have brought it in time.
    };
    Address address = 0;
    Stamp stamp;
    Kind kind = Kind::kSent;
    std::uint8_t percent = 0;  // The chance of the guess that sent it.
  };
  struct Pending {
    Context context = 0;
    Address address = 0;
    Stamp stamp;
    std::uint16_t due = 0;  // At this age.
    bool sent = false;
  };
  // First in, first out, of a fixed size.
  struct PendingRing {
    std::vector<Pending> slots;
    std::size_t first = 0;
    std::size_t count = 0;

    [[nodiscard]] bool full() const { return count == slots.size(); }
    void push(const Pending& pending);
    Pending pop();
  };
  enum class Verdict : std::uint8_t { kUnused, kUseful, kRedundant };

  // On a full link no block is cheap.
  [[nodiscard]] float discounted(Guess guess) const {
    const float d = guess.discount < 1 ? KF("SD",0.5) : KF("OD",1); return d + (1 - d) * pressure_;
  }
  [[nodiscard]] bool pays(float chance, float price_factor) const {
    return chance > (1 - chance) * price_ * price_factor;
  }
  [[nodiscard]] std::optional<BlockKey> absent(Address address, const Fate& fate) const;
  void score(Address address, Context context, std::uint32_t depth, bool sent);
  [[nodiscard]] std::uint16_t age(Stamp stamp) const { return now_.fetches - stamp.fetches; }
  void note_need(const Event& event);
  void limit_depth(const Event& event, const Fate& fate);
  Verdict judge(const Pending& pending);
  void settle_fresh();
  void settle_overdue();

  const AddressSpace* space_;
  Gate gate_;
  float max_depth_;
  float depth_limit_;
  float scan_depths_;      // A scan may go so many times as deep.
  std::uint32_t horizon_;  // A guess that isn't used within this many fetches was wasted.
  Rates rates_;
  HashedTable<Fate> fates_;
  PendingRing fresh_;    // Guesses that are not scored yet.
  PendingRing overdue_;  // Guesses that were scored as wasted, but may still be used.
  Stamp now_;
  float waiting_ = 1;
  std::uint32_t draws_ = 0;

  float pressure_ = 0;
  float price_ = 0;
  float depth_price_ = 1;
  Nanos round_trip_ns_ = 0;
  const Residency* residency_ = nullptr;
  std::vector<BlockKey>* proposals_ = nullptr;
};

}  // namespace ff
