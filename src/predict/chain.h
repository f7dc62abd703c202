// Delta correlation and Markov prediction: a table gives the next jump, and then the one after.
#pragma once

#include "predict/path.h"

namespace ff {

// As SourceId::kDelta it looks a jump up by the last few, for tiles, stencils and records. It keeps
// one history for each lane and region, in place of the program counter that it lacks.
// As SourceId::kMarkov it looks a jump up by the block, for choices that are biased but not fixed,
// where replay's one example is too little.
class ChainSource final : public Source {
 public:
  ChainSource(SourceId id, Budget budget);

  void expect(const Event& event) override;

  void glance(const Event& event) override;
  void observe(Event& event, Arbiter& arbiter) override;
  [[nodiscard]] std::size_t memory_bytes() const override;

 private:
  // An address and the deltas that led to it. They are run-length coded, so that the jump at the
  // end of a tile's row is seen coming however long the row is.
  struct Trail {
    Address address = 0;
    std::uint32_t delta = 0;  // Two's complement.
    std::uint32_t repeats = 0;
    std::uint32_t earlier = 0;  // A hash of the two runs of deltas before, 16 bits each.

    void move(std::uint32_t by);
  };
  struct Track {
    Trail head;
    Trail frontier;  // `path.ahead` steps beyond the head.
    Path path;
    Context step = 0;  // The attempt at the head's next delta, if one is expected.
    float step_chance = 0;
  };
  struct [[gnu::packed]] Successor {
    std::uint32_t delta = 0;  // Zero for none.
    std::uint8_t tag : 6 = 0;
    std::uint8_t confidence : 2 = 0;
  };
  struct Slot {
    Successor& successor;
    std::uint8_t tag;
  };

  Slot slot_of(const Trail& trail);
  [[nodiscard]] Guess step_with(const Successor& next, std::uint32_t length,
                                const Area& area) const;
  const Successor* successor(const Trail& trail);
  bool learn(const Trail& trail, std::uint32_t delta);
  void run_ahead(Track& track, const Event& event, Arbiter& arbiter);

  SourceId id_;
  HashedTable<Track> tracks_;
  HashedTable<Successor> successors_;
};

}  // namespace ff
