// One call's sums over bags of rows, of many tables.
//
// It looks all the rows up and sends for the misses, and then adds the hits up where they lie in
// the cache. A miss comes by itself if the cache wants it, and else inside a server's sum if that
// saves bytes. Answers are added to their bags as they come, so no row is copied but to be cached.
// Like RowReading, it does no I/O and reads no clock, and the simulator runs it too.
#pragma once

#include "reading/bag_cover.h"
#include "reading/row_reading.h"
#include "reading/sum_fetch.h"

namespace ff {

struct BagPart {
  RowPart rows;    // Single rows, each within a block. They have no place.
  BagLists lists;  // Without weights. Their places are indexes of those ids.
  ff_element element = FF_FLOAT32;
  Matrix out;
};

// For one thread at a time. It can be used again, and then allocates nothing.
class BagReading {
 public:
  // The parts must last until it is done. If it is left before that, or has failed or declined, the
  // request buffer must be released.
  void start(HeldRequestBuffer& request_buffer, std::span<const BagPart> parts);
  // Returns when it is next due, if no request ends before that. 0: at once.
  Nanos advance(ReadingDriver& driver);

  [[nodiscard]] bool is_done() const { return stage_ == Stage::kDone || has_declined(); }
  // Rows belong in whole blocks, as pinned ones do, which only other reads fetch and use.
  [[nodiscard]] bool has_declined() const { return stage_ == Stage::kDeclined; }
  // In both, the tag is the number of a part.
  [[nodiscard]] const ReadFailure& failure() const { return failure_; }
  [[nodiscard]] ReadFailure lacking(ff_status status) const;

  [[nodiscard]] Urgency urgency() const { return urgency_; }
  [[nodiscard]] bool has_unconfirmed_hits() const { return stage_ == Stage::kConfirming; }
  [[nodiscard]] std::size_t missed_pieces() const { return missed_pieces_; }
  [[nodiscard]] std::size_t missed_rows(std::size_t part) const {
    return tables_[part].missed_rows;
  }
  [[nodiscard]] std::size_t arrived_bytes() const { return arrived_bytes_ + sums_.arrived_bytes(); }
  [[nodiscard]] std::size_t summed_rows() const { return sums_.summed_rows(); }

 private:
  enum class Stage : std::uint8_t { kLookingUp, kConfirming, kFetching, kDone, kDeclined };
  static constexpr std::uint32_t kNone = ~0U;

  // The bags of one part that are being looked up: at first all, and then those to be done again.
  struct Table {
    [[nodiscard]] std::uint32_t number_of(std::uint32_t bag) const {
      return bag_numbers.empty() ? bag : bag_numbers[bag];
    }

    BagLists lists;                          // Its places are indexes of `pieces`.
    std::vector<std::uint32_t> bag_numbers;  // In the part. These three are unused at first.
    std::vector<std::uint32_t> own_places;
    std::vector<std::uint32_t> own_starts;
    std::optional<RowLookup> lookup;
    std::vector<Piece> pieces;
    std::vector<RowPlace> places;
    std::vector<std::uint32_t> miss_of;  // For each row, or kNone.
    std::vector<Piece> missed;
    std::vector<std::uint8_t> is_cached;  // These three are for each miss.
    std::vector<std::uint8_t> is_alone;
    std::vector<Lessors> lessors;
    std::vector<RowUse> uses;     // Of the misses, by their numbers.
    std::size_t missed_rows = 0;  // In all looks.
    bool has_hits = false;        // That have yet to be confirmed.
    bool is_found_by_tags = false;
    bool has_lost = false;  // A hit has been added that was no good.
  };
  // A row that is fetched by itself, and the first of the bags that want it.
  struct Single {
    Piece piece;
    std::uint32_t part = 0;
    std::uint32_t first_bag = kNone;  // In `wanting_`.
    bool is_cached = false;
  };
  struct Wanting {
    std::uint32_t bag;
    std::uint32_t next;
  };
  struct Way {
    std::uint64_t round = 0;
    ServerId server = kNoServer;
    ServerId other = kNoServer;  // As good a copy, or else the same.
    Lessors lessors;
  };

  // bag_reading.cpp
  void look_up(ReadingDriver& driver);
  static void cut(const BagPart& part, Table& table);
  void find(const BagPart& part, Table& table, bool may_hit);
  [[nodiscard]] bool belongs_in_blocks(const BagPart& part, const Table& table) const;
  void add_hits(const BagPart& part, Table& table);
  void confirm_hits(ReadingDriver& driver);
  // Leaves only the bags that have lost a hit, and of those only the rows that were hits.
  void keep_spoilt_bags(Table& table, bool keeps_all);
  void want(std::uint32_t single, std::uint32_t bag) {
    const auto next = static_cast<std::uint32_t>(wanting_.size());
    wanting_.push_back({bag, std::exchange(singles_[single].first_bag, next)});
  }
  Nanos fetch(ReadingDriver& driver);
  void send_sub_batches(ReadingDriver& driver);
  Nanos advance(Fetch& sub_batch, ReadingDriver& driver);
  void take(const Delivery& delivery);

  // bag_reading_plans.cpp
  void list_misses(const BagPart& part, Table& table);
  // Sets `is_alone` and the uses' servers. Returns the bytes that sums would save.
  std::size_t plan(const BagPart& part, Table& table, Nanos now);
  const Way& way_to(const RegionInfo& region, std::uint32_t block, Nanos now);
  void choose_copies(Table& table);
  void order(std::uint32_t number, Table& table, bool takes_sums);

  HeldRequestBuffer* request_buffer_ = nullptr;
  std::span<const BagPart> parts_;
  Stage stage_ = Stage::kDone;
  int looks_ = 0;
  Urgency urgency_ = Urgency::kBatch;
  ReadFailure failure_;
  std::vector<Table> tables_;  // Those beyond the parts only keep their memory.

  std::vector<Single> singles_;
  std::vector<Wanting> wanting_;
  std::uint32_t sent_ = 0;  // The singles before this one have been given to sub-batches.
  std::vector<std::unique_ptr<Fetch>> flying_;
  std::vector<std::unique_ptr<Fetch>> spare_sub_batches_;
  SumFetch sums_;

  std::size_t missed_pieces_ = 0;
  std::size_t flying_bytes_ = 0;
  std::size_t bytes_to_cache_ = 0;  // That no room has been made for.
  std::size_t arrived_bytes_ = 0;

  // Of one call's plans.
  BagCover cover_;
  std::uint64_t round_ = 0;
  Epoch sealed_epoch_ = 0;                // The newest of its regions'.
  std::vector<std::array<Way, 2>> ways_;  // By shard: for writable regions, and for sealed ones.
  std::vector<ServerId> asked_;           // Those that the ways lead to.
  // Scratch space.
  std::vector<std::uint32_t> turns_;
  Table spare_table_;
  std::vector<Piece> missed_;
  std::vector<RowUse> listed_;
  std::vector<const std::byte*> addresses_;
  std::vector<RowHeader> headers_;
  std::vector<std::byte> joined_;
  std::vector<std::uint32_t> counts_;
  std::vector<std::array<ServerId, 2>> copies_;
  std::vector<std::uint32_t> votes_ =
      std::vector<std::uint32_t>(kMaxServers);  // Zeros between bags.
};

}  // namespace ff
