// Looks pieces up while the agent changes the log, with no lock and no system call.
//
// A lookup waits for memory twice, for a bucket and for a record. Callers take many pieces through
// each step together, and `expect` starts the loads.
#pragma once

#include "base/expect.h"
#include "cache/piece_layout.h"

namespace ff {

// A lookup that races with the agent may miss a piece that is there, and never finds a wrong one.
class PieceReader {
 public:
  // What holds for a group of lookups in one region.
  struct View {
    RegionId region = 0;
    Position floor = 0;
    std::uint32_t buckets = 0;
  };

  static constexpr int kTagShift = 40;
  static constexpr std::uint64_t kNumberMask = (std::uint64_t{1} << kTagShift) - 1;

  PieceReader(const PieceLayout& layout, const PieceMemory& memory)
      : memory_(memory),
        state_(reinterpret_cast<PieceLogState*>(memory.cache + layout.tables_offset())),
        ring_(reinterpret_cast<std::atomic<Page>*>(memory.cache + layout.pages_offset())),
        index_(reinterpret_cast<PieceBucket*>(memory.cache + layout.index_offset())),
        stamps_(reinterpret_cast<BlockStamp*>(memory.cache + layout.stamps_offset())),
        page_shift_(std::countr_zero(layout.page_bytes())),
        ring_mask_(layout.ring_pages() - 1),
        most_bytes_((layout.ring_pages() + 1) * layout.page_bytes()),
        most_numbers_(std::min<std::size_t>(most_bytes_ / sizeof(PieceHeader), ~0U)),
        stamp_mask_(layout.stamps() - 1),
        mark_mask_(layout.marks() - 1) {}

  static std::uint64_t hash(RegionId region, Piece piece) {
    return mix(piece.bits() + region * 0x9e3779b97f4a7c15) | std::uint64_t{1} << kTagShift;
  }

  [[nodiscard]] View view(RegionId region) const {
    return {region, floor(region), state_->buckets.load(std::memory_order_relaxed)};
  }
  // The region's records below this are dead.
  [[nodiscard]] Position floor(RegionId region) const {
    return std::max(state_->tail.load(std::memory_order_acquire),
                    floor_of(region).load(std::memory_order_acquire));
  }

  [[nodiscard]] Position going() const { return state_->going.load(std::memory_order_relaxed); }

  void expect(const View& view, std::uint64_t hash) const {
    expect_read(&bucket(view.buckets, hash));
  }
  // Where the piece probably is, or kNoPosition.
  [[nodiscard]] Position find(const View& view, std::uint64_t hash) const {
    const Position position = find_first(view, hash);
    return position == kNoPosition && may_have_moved(view, hash) ? find_moved(view, hash)
                                                                 : position;
  }
  // Its steps, for a group. The first finds nearly all, and has no branch.
  [[nodiscard]] Position find_first(const View& view, std::uint64_t hash) const {
    return find_in(bucket(view.buckets, hash), view, hash);
  }
  [[nodiscard]] bool may_have_moved(const View& view, std::uint64_t hash) const {
    const Words floor = Words{} + static_cast<std::uint32_t>(view.floor / sizeof(PieceHeader));
    const Halves cells = halves(bucket(view.buckets, hash));
    const auto is_dead = [&](int part) {
      return (cells.high[part] == 0) | (cells.low[part] - floor > most_numbers_);
    };
    if (fold(is_dead(0) | is_dead(1)) != 0) return false;
    expect_read(&second_bucket(view.buckets, hash));
    return true;
  }
  [[nodiscard]] Position find_moved(const View& view, std::uint64_t hash) const {
    return find_in(second_bucket(view.buckets, hash), view, hash);
  }

  // Whether a read would probably hit.
  [[nodiscard]] bool holds(const View& view, Piece piece, bool is_leased) const {
    const Position position = find(view, hash(view.region, piece));
    return position != kNoPosition &&
           !(is_leased && is_invalidated(position, {view.region, piece.block}));
  }

  // Finding a record's page is a wait too, and loads that depend on it start late. So a batch
  // locates all its records before it expects any.
  struct Record {
    Position position;
    const std::byte* start;
  };
  void expect_page_of(Position position) const { expect_read(&page_at(position)); }
  [[nodiscard]] Record locate(Position position) const { return {position, address(position)}; }
  void expect(Record record, std::size_t length) const {
    expect_bytes(
        {record.start, std::min(sizeof(PieceHeader) + length, rest_of_page(record.position))});
    expect_read(&mark(record.position));
  }
  // Copies the piece's bytes from `skip` on, and its lessors. False if the record is another's.
  // They mean nothing unless it is then still at or above the floor, and `is_current` then agrees.
  [[nodiscard]] bool copy(Record record, RegionId region, Piece piece, std::size_t skip,
                          std::span<std::byte> out, Lessors& lessors) const {
    const PieceHeader found = header_at(record.start);
    if (found.piece.bits() != piece.bits() || found.region != region) return false;
    const std::size_t before = sizeof found + skip;
    if (before + out.size() <= rest_of_page(record.position)) {
      std::memcpy(out.data(), record.start + before, out.size());
    } else {
      read(record.position + before, out);
    }
    lessors = found.lessors;
    return true;
  }
  [[nodiscard]] bool copy(Position position, RegionId region, Piece piece, std::size_t skip,
                          std::span<std::byte> out, Lessors& lessors) const {
    return copy(locate(position), region, piece, skip, out, lessors);
  }
  // `now` must be read after the copy. The stamp and the region's floor are checked last, so a
  // lease that was granted after an invalidation or a drop can't vouch for the piece.
  [[nodiscard]] bool is_current(Position position, BlockKey key, Lessors lessors,
                                const LeaseTable& leases, Nanos now) const {
    return !lessors.any() || (leases.covers(lessors, now) && !is_invalidated(position, key) &&
                              position >= floor_of(key.region).load(std::memory_order_acquire));
  }

  void expect(BlockKey key) const { expect_read(&stamp(key)); }
  [[nodiscard]] bool is_invalidated(Position position, BlockKey key) const {
    return position < stamp(key).position.load(std::memory_order_acquire);
  }

  void note_use(Position position) const {
    PieceMark& uses = mark(position);
    const std::uint8_t before = uses.load(std::memory_order_relaxed);
    if (before < kMostMarks) uses.store(before + 1, std::memory_order_relaxed);
  }

 private:
  friend class PieceCache;

  // From a position up to the one that a cell names. Those below it seem very far.
  static std::uint64_t distance(Position from, std::uint64_t cell) {
    return ((cell - from / sizeof(PieceHeader)) & kNumberMask) * sizeof(PieceHeader);
  }

  // A bucket's cells are compared four at a time. They are read loosely for that, so the outcome is
  // only a guess.
  using Words [[gnu::vector_size(16)]] = std::uint32_t;
  struct Halves {
    std::array<Words, 2> low;
    std::array<Words, 2> high;
  };
  __attribute__((no_sanitize("thread"))) static Halves halves(const PieceBucket& bucket) {
    using Aliased [[gnu::may_alias]] = Words;
    const auto* pairs = reinterpret_cast<const Aliased*>(&bucket);
    return {{__builtin_shufflevector(pairs[0], pairs[1], 0, 2, 4, 6),
             __builtin_shufflevector(pairs[2], pairs[3], 0, 2, 4, 6)},
            {__builtin_shufflevector(pairs[0], pairs[1], 1, 3, 5, 7),
             __builtin_shufflevector(pairs[2], pairs[3], 1, 3, 5, 7)}};
  }
  static std::uint32_t fold(auto words) {
    words |= __builtin_shufflevector(words, words, 2, 3, 0, 1);
    return (words | __builtin_shufflevector(words, words, 1, 0, 3, 2))[0];
  }
  [[nodiscard]] Position find_in(const PieceBucket& bucket, const View& view,
                                 std::uint64_t hash) const {
    const auto high = halves(bucket).high;
    const auto has_tag = [&](int part) {
      return high[part] >> (kTagShift - 32) == static_cast<std::uint32_t>(hash >> kTagShift);
    };
    const std::uint32_t at =
        fold((has_tag(0) & Words{0, 1, 2, 3}) | (has_tag(1) & Words{4, 5, 6, 7}));
    const std::uint64_t cell = bucket.cells[at].load(std::memory_order_acquire);
    const std::uint64_t ahead = distance(view.floor, cell);
    const bool is_found = ((cell ^ hash) <= kNumberMask) & (ahead <= most_bytes_);
    return (view.floor + ahead) & -Position{is_found};
  }

  static std::uint32_t first_bucket(std::uint32_t buckets, std::uint64_t hash) {
    return std::uint64_t{static_cast<std::uint32_t>(hash)} * buckets >> 32;
  }
  // Each of a piece's two buckets follows from the other and its tag, which `cell` has.
  static std::uint32_t other_bucket(std::uint32_t buckets, std::uint32_t one, std::uint64_t cell) {
    const std::uint32_t sum = first_bucket(buckets, mix(cell >> kTagShift));
    return sum >= one ? sum - one : sum + buckets - one;
  }
  [[nodiscard]] PieceBucket& bucket(std::uint32_t buckets, std::uint64_t hash) const {
    return index_[first_bucket(buckets, hash)];
  }
  [[nodiscard]] const PieceBucket& second_bucket(std::uint32_t buckets, std::uint64_t hash) const {
    return index_[other_bucket(buckets, first_bucket(buckets, hash), hash)];
  }
  [[nodiscard]] std::atomic<Position>& floor_of(RegionId region) const {
    return state_->region_floors[region % state_->region_floors.size()];
  }
  // A region's blocks have stamps side by side, so they share none while there are enough.
  [[nodiscard]] BlockStamp& stamp(BlockKey key) const {
    return stamps_[(mix(key.region) + key.block) & stamp_mask_];
  }
  [[nodiscard]] PieceMark& mark(Position position) const {
    return memory_.marks[position / kLeastPieceBytes & mark_mask_];
  }
  [[nodiscard]] std::size_t page_bytes() const { return std::size_t{1} << page_shift_; }
  [[nodiscard]] std::atomic<Page>& page_at(Position position) const {
    return ring_[position >> page_shift_ & ring_mask_];
  }
  [[nodiscard]] std::byte* address(Position position) const {
    const std::size_t page = page_at(position).load(std::memory_order_relaxed);
    return memory_.cache + (page << page_shift_) + (position & (page_bytes() - 1));
  }
  [[nodiscard]] std::size_t rest_of_page(Position position) const {
    return page_bytes() - (position & (page_bytes() - 1));
  }
  static PieceHeader header_at(const std::byte* start) {
    std::array<std::byte, sizeof(PieceHeader)> raw;
    std::memcpy(raw.data(), start, sizeof raw);
    return std::bit_cast<PieceHeader>(raw);
  }
  // Calls visit(address, bytes before it, size) for the range's part of each page.
  template <typename Visit>
  void for_each_part(Position position, std::size_t bytes, Visit visit) const {
    for (std::size_t done = 0; done < bytes;) {
      const Position at = position + done;
      const std::size_t size = std::min(bytes - done, rest_of_page(at));
      visit(address(at), done, size);
      done += size;
    }
  }
  void read(Position position, std::span<std::byte> out) const {
    for_each_part(position, out.size(), [&](std::byte* part, std::size_t done, std::size_t size) {
      std::memcpy(out.data() + done, part, size);
    });
  }

  PieceMemory memory_;
  PieceLogState* state_;
  std::atomic<Page>* ring_;
  PieceBucket* index_;
  BlockStamp* stamps_;
  int page_shift_;
  std::size_t ring_mask_;
  // How far a live record can be from the floor.
  std::size_t most_bytes_;
  std::uint32_t most_numbers_;
  std::size_t stamp_mask_;
  std::size_t mark_mask_;
};

}  // namespace ff
