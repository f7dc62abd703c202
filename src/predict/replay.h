// Temporal replay: finds where the present reads stand in the history, and fetches what followed.
#pragma once

#include <array>

#include "predict/history_index.h"
#include "predict/stride.h"

namespace ff {

// Serves iterative algorithms, training epochs and repeated queries. A cursor matches within a
// window, so it survives reads that were added, dropped or swapped since the last time.
class ReplaySource final : public Source {
 public:
  // Records only the starts of runs, and leaves the rest of each to `strides`, if there is one.
  ReplaySource(Budget budget, const AddressSpace& space, StrideSource* strides);

  void expect(const Event& event) override;
  void observe(Event& event, Arbiter& arbiter) override;
  [[nodiscard]] std::size_t memory_bytes() const override;

 private:
  using Position = History::Position;
  // How a cursor was found: by the last address, which may have had just one place, or by the
  // last two.
  enum class Clue : std::uint8_t { kSingle, kOnlyPlace, kPair };

  struct Cursor {
    Path path;
    Context step = 0;  // The attempt to match anything after the head.
    float step_chance = 0;
    Position head = 0;             // The last entry that matched. Zero for an idle cursor.
    Position frontier = 0;         // `path.ahead` entries beyond it.
    std::uint32_t fit = 0;         // One bit for each recent entry: set if it matched.
    std::uint16_t strays = 0;      // Events since the last match.
    std::uint16_t chunk_hits = 0;  // Matches in the head's chunk.
    Clue clue = Clue::kSingle;
  };
  struct Lane {
    std::array<Cursor, 3> cursors;
    Address last = 0;
  };

  // Finds the latest position that was filed under a key.
  class Index {
   public:
    Index(std::size_t max_bytes, Position end);
    void expect(std::uint64_t hash) { table_.expect(hash); }
    Position exchange(std::uint64_t hash, Position position);
    [[nodiscard]] std::size_t memory_bytes() const { return table_.memory_bytes(); }

   private:
    HashedTable<std::uint32_t> table_;  // The bits that a position leaves free hold a tag.
    std::uint32_t position_mask_;
  };

  Cursor* match(Lane& lane, const Event& event, Arbiter& arbiter);
  bool advance(Cursor& cursor, const Event& event, Arbiter& arbiter);
  Cursor* record_and_seek(Lane& lane, const Event& event, const Cursor* leader);
  void company(const Event& event, Arbiter& arbiter);
  HistoryIndex::Found seen_;
  struct Recent { Address address; std::uint32_t tick; };
  std::array<Recent, 512> recent_{};
  void attempt_next(Cursor& cursor, Arbiter& arbiter);
  void run_ahead(Cursor& cursor, Arbiter& arbiter);
  Guess step_to(History::Entry from, History::Entry entry, const Cursor& cursor,
                std::uint32_t length);

  const AddressSpace* space_;
  StrideSource* strides_;
  History history_;
  HistoryIndex index_;
  Index anchors_;  // A sample of pairs, which lasts as long as the history does.
  std::vector<Lane> lanes_;
  Doze
      singles_doze_;  // For cursors that rest on one address alone, which random reads are full of.
};

}  // namespace ff
