// Finds the rows of some keys in a table's index, and perhaps makes them or forgets them.
//
// A new row, or the new half of a split bucket, is first written to a place that only this process
// has. One swap of the key's bucket then publishes it. So whoever stops at any point leaves nothing
// half done, and of several that offer a row for one key, all use the winner's.
#pragma once

#include <optional>

#include "base/random.h"
#include "client/keyed/allotment.h"

namespace ff::keyed {

class Search : public Task {
 public:
  enum class Goal : std::uint8_t { kFind, kMake, kForget };
  struct Found {
    Place row = 0;  // 0 if the key has none.
    bool is_forgotten = false;
  };

  // To make rows, the seed must differ from every other search's.
  Search(Layout& layout, std::vector<Key> keys, Goal goal, Spares spares = {},
         std::uint64_t seed = 0);

  Accesses advance() override;

  // Once it has ended.
  [[nodiscard]] Found result_for(Key key) const;
  // Ends it, at any point, and gives the places that the index will surely never refer to.
  Spares take_spares();

 private:
  struct Item {
    Key key = 0;
    Place row = 0;
    std::uint32_t number = 0;  // Of the bucket to look in, or to ask the directory for.
    std::uint32_t least = 0;   // A sound directory gives no lower number.
    Place bucket = 0;
    Place offer = 0;          // It has been given the key's initial value.
    bool is_offered = false;  // The index may refer to it.
    bool is_absent = false;   // These two go by the last reading of its bucket.
    bool is_forgotten = false;
  };
  // What one bucket needs.
  struct Change {
    std::size_t seen = 0;  // Among `buckets_`.
    const Item* first = nullptr;
    std::vector<Item*> absent;
    std::uint32_t flips = 0;  // Of its bits for forgotten keys.
  };
  struct Link {
    std::uint32_t number = 0;
    Place bucket = 0;
  };
  struct Split {
    Place parent = 0;
    std::uint32_t depth = 0;  // Afterwards.
    Place child = 0;
  };

  // The phases, in their order. One that gives no accesses is followed at once by the next.
  Accesses begin_round();
  Accesses read_directory();
  Accesses take_directory();
  Accesses read_buckets();
  Accesses take_buckets();
  Accesses allot();
  Accesses write_offers();
  Accesses swap_buckets();

  [[nodiscard]] bool needs_change(const Item& item) const;
  void choose_items();
  bool follow_split(Item& item, const Bucket& bucket);
  bool judge(Item& item, std::size_t seen);
  void judge_split(const Item& item, const Bucket& parent);
  void plan(const Change& change, Access& children);

  Layout& layout_;
  const Goal goal_;
  Spares spares_;
  Random random_;
  Accesses (Search::*next_)() = &Search::begin_round;
  std::vector<Item> items_;   // By key.
  bool is_changing_ = false;  // All keys are looked for first.
  bool wants_segments_ = false;
  std::vector<Item*> waiting_;
  std::vector<Item*> active_;
  std::vector<Change> changes_;
  std::vector<Link> links_;    // For the directory.
  std::vector<Split> splits_;  // That were last tried, by parent.
  std::optional<Allotment> allotment_;
  // What the accesses read and write.
  Space space_;
  std::vector<Place> places_;
  std::vector<Bucket> buckets_;
  std::vector<Bucket> children_;
  std::vector<Bucket> swaps_;
  std::vector<std::byte> rows_;
};

}  // namespace ff::keyed
