// Looks a batch of one region's rows up, with no lock, no system call and no locked instruction.
//
// It takes three steps, so that the caller can send for the misses before it copies the hits, and
// read the clock once: `find`, `read` and `confirm`. The bytes that `read` hands out may be torn
// or stale, and mean nothing until `confirm` has passed them.
#pragma once

#include <optional>
#include <vector>

#include "cache/row_cache.h"

namespace ff {

// What `find` says of one piece.
class RowPlace {
 public:
  RowPlace() {}  // NOLINT(modernize-use-equals-default): arrays of them are left as they are.

  [[nodiscard]] bool is_found() const { return (where_ & kFound) != 0; }
  // A hint brought it, and nobody had read it.
  [[nodiscard]] bool is_unread() const { return (where_ & kUnread) != 0; }
  void forget() { where_ = 0; }

 private:
  friend class RowLookup;

  static constexpr std::uint64_t kFound = 1, kUnread = 2, kSplit = 4, kPinned = 8;
  static constexpr int kAddressShift = 8;

  RowPlace(std::size_t address, std::uint64_t flags, Stamp asked)
      : where_(address << kAddressShift | flags), asked_(asked) {}
  [[nodiscard]] std::size_t address() const { return where_ >> kAddressShift; }

  std::uint64_t where_;
  Stamp asked_;
};

// It serves one batch, and is cheap to make. One that is kept for longer loses more rows.
class RowLookup {
 public:
  enum class Purpose : std::uint8_t {
    kRead,  // Counts as a use.
    kHint,  // Keeps what it finds until that is read.
    kPeek,  // Changes nothing.
  };

  // A region is leased unless it is sealed.
  RowLookup(const RowCache& cache, RegionId region, bool is_leased)
      : cache_(&cache),
        region_(region),
        is_leased_(is_leased),
        dropped_(cache.stamps.dropped(region)),
        written_(is_leased ? cache.stamps.any_written(region) : 0),
        reuses_(cache.state->reuses),
        unpins_(cache.state->unpins),
        pin_(cache.pin_of(region)),
        refills_(pin_.blocks.empty() ? 0 : cache.state->refills.load()) {}

  // If so, it is only cached whole, so a miss should fetch all of it.
  [[nodiscard]] bool is_pinned(std::uint32_t block = 0) const { return block < pin_.blocks.size(); }

  // For reading a sealed region's pinned blocks directly. What has been copied from them is good if
  // `is_undisturbed` then says so.
  [[nodiscard]] std::span<PinnedBlock> pinned() const { return pin_.blocks; }
  [[nodiscard]] Stamp dropped() const { return pin_.dropped; }
  [[nodiscard]] bool is_undisturbed() const {
    std::atomic_thread_fence(std::memory_order_acquire);
    return are_all_whole() && dropped_ == cache_->stamps.dropped(region_);
  }

  // Sets a place for each piece. Returns the bytes of those that are unread.
  std::size_t find(std::span<const Piece> pieces, RowPlace* places, Purpose purpose);

  // Whether none of the region's rows has been outdated, so that a tag in the index is hardly ever
  // wrong: for a few misses in a million.
  [[nodiscard]] bool can_find_by_tags() const {
    return !is_pinned() && dropped_ == 0 && written_ == 0;
  }
  // In place of `find`, for a read. It leaves the headers to be loaded with their rows, which saves
  // a wait for memory. Those must then be given to `check_headers`, before `confirm`.
  std::size_t find_by_tags(std::span<const Piece> pieces, RowPlace* places);
  // Comes after the rows were read. Forgets each piece whose header names another row, or whose
  // page has been used again. False if there was one.
  [[nodiscard]] bool check_headers(std::span<const Piece> pieces, RowPlace* places,
                                   const RowHeader* headers);

  // Calls sink(index, bytes) for each piece that was found, in order.
  template <typename Sink>
  void read(std::span<const Piece> pieces, const RowPlace* places, Sink&& sink) const {
    if (pieces.empty()) return;
    const std::byte* const bytes = cache_->bytes;
    const auto expect = [&](std::size_t at) {
      if (places[at].is_found()) expect_bytes({bytes + places[at].address(), pieces[at].length});
    };
    const std::size_t ahead =
        kLookAheadBytes / std::clamp<std::size_t>(pieces[0].length, 128, kLookAheadBytes / 4);
    const std::size_t unexpected = pieces.size() > kShortBatch ? pieces.size() : 0;
    for (std::size_t at = 0; at < std::min(ahead, unexpected); ++at) expect(at);
    std::array<std::byte, kBlockBytes> joined;
    for (std::size_t at = 0; at < pieces.size(); ++at) {
      if (at + ahead < unexpected) expect(at + ahead);
      const RowPlace place = places[at];
      if (!place.is_found()) continue;
      const std::byte* row = bytes + place.address();
      if ((place.where_ & RowPlace::kSplit) != 0) [[unlikely]] {
        row = join(place, std::span(joined).first(pieces[at].length));
      }
      sink(at, row);
    }
  }

  // In place of `read`, for pieces of one length: gives each its address, or `absent`. Those that
  // lie in two pages are copied to `joined`, each after its header.
  void locate(std::span<const Piece> pieces, const RowPlace* places, const std::byte* absent,
              const std::byte** addresses, std::vector<std::byte>& joined) const;

  // Forgets each piece that was found but is no good, and calls lost(index). `now` must be read
  // after the rows were. shard_of(block) is called only while a lease or a term is in doubt.
  template <typename ShardOf, typename Lost>
  void confirm(std::span<const Piece> pieces, RowPlace* places, const LeaseTable& leases, Nanos now,
               ShardOf&& shard_of, Lost&& lost) const {
    std::atomic_thread_fence(std::memory_order_acquire);
    // Stamps are read after leases, so a lease that came after a row's end can't vouch for it.
    const Stamps& stamps = cache_->stamps;
    const bool are_covered =
        !is_leased_ || (now < leases.all_until && stamps.any_term_ended() <= oldest_);
    const bool are_whole = are_all_whole();
    const bool are_unwritten = !is_leased_ || stamps.any_written(region_) == written_;
    if (are_covered && are_unwritten && stamps.dropped(region_) == dropped_) {
      if (are_whole) return;
      if (pin_.blocks.empty()) return confirm_pages({places, pieces.size()}, lost);
    }
    const Stamps::OfBlocks writes = stamps.of_blocks(region_);
    const auto is_covered = [&](std::size_t at) {
      const ShardId shard = shard_of(pieces[at].block);
      return leases.covers(leases.lessors(shard), now) &&
             stamps.term_ended(shard) <= places[at].asked_;
    };
    const auto written = [&](std::size_t at) -> Stamp {
      const std::uint32_t block = pieces[at].block;
      return (places[at].where_ & RowPlace::kPinned) != 0 ? pin_.blocks[block].written
                                                          : writes[block];
    };
    for (std::size_t at = 0; at < pieces.size(); ++at) {
      if (!places[at].is_found()) continue;
      if ((are_covered || is_covered(at)) && (are_whole || is_whole(pieces[at], places[at])) &&
          (!is_leased_ || written(at) <= places[at].asked_) && is_still_pinned(places[at]) &&
          stamps.dropped(region_) == dropped_) {
        continue;
      }
      places[at].forget();
      lost(at);
    }
  }

 private:
  static constexpr std::size_t kLookAheadBytes = 4096;
  // For so few rows `find` starts all the loads, which saves one wait for memory in three.
  static constexpr std::size_t kShortBatch = 32;

  struct Group;
  // Returns the buckets that `search` will need.
  std::span<const void* const> hash(std::span<const Piece> pieces, Group& group) const;
  void search(Group& group, std::span<const void* const> next_homes) const;
  void search_further(Group& group) const;
  // A row that starts below this may run on into the tables, which is harmless.
  [[nodiscard]] std::size_t address_limit() const {
    return cache_->layout.page_limit() << cache_->layout.page_shift();
  }
  [[nodiscard]] RowSlot* find_in_earlier_index(std::uint64_t hash) const;
  void expect_headers(const Group& group, bool expects_rows) const;
  // Both set the places, and return a bit for each cell that may need a new mark.
  std::uint32_t check(const Group& group, RowPlace* places);
  static std::uint32_t trust(const Group& group, RowPlace* places);
  // Returns the bytes of those that were unread.
  static std::size_t mark(const Group& group, std::uint32_t which, RowPlace* places,
                          Purpose purpose, std::optional<CacheWriting>& writing);
  static RowPlace place_of(RowCell cell);
  [[nodiscard]] Stamp stamp_of(const RowHeader& header, RowPlace place, bool has_eras) const;
  std::size_t find_indexed(std::span<const Piece> pieces, RowPlace* places, Purpose purpose,
                           bool reads_headers);
  std::size_t find_pinned(std::span<const Piece> pieces, RowPlace* places, Purpose purpose);
  [[nodiscard]] const std::byte* join(RowPlace place, std::span<std::byte> out) const;
  [[nodiscard]] const RowPage& page_of(RowPlace place) const {
    return cache_->pages[(place.address() - sizeof(RowHeader)) >> cache_->layout.page_shift()];
  }

  // The usual case in a full cache that others write too. Each page is a wait for memory, and those
  // overlap only if nothing branches on whether its row was found.
  template <typename Lost>
  void confirm_pages(std::span<RowPlace> places, Lost& lost) const {
    const RowPage* const pages = cache_->pages.data();
    const int shift = cache_->layout.page_shift();
    const std::uint64_t reuses = reuses_;
    for (std::size_t at = 0; at < places.size(); ++at) {
      const std::uint64_t mask = -static_cast<std::uint64_t>(places[at].is_found());
      const std::size_t page = ((places[at].address() - sizeof(RowHeader)) >> shift) & mask;
      if ((pages[page].reused & mask) <= reuses) [[likely]]
        continue;
      places[at].forget();
      lost(at);
    }
  }
  [[nodiscard]] bool are_all_whole() const {
    const RowState& state = *cache_->state;
    return (!has_unchecked_pages_ || state.reuses == reuses_) &&
           (pin_.blocks.empty() || (state.refills == refills_ && state.unpins == unpins_));
  }
  // The stamp of a block whose pin has ended hears of no more writes.
  [[nodiscard]] bool is_still_pinned(RowPlace place) const {
    return (place.where_ & RowPlace::kPinned) == 0 || cache_->state->unpins == unpins_;
  }
  [[nodiscard]] bool is_whole(Piece piece, RowPlace place) const {
    return (place.where_ & RowPlace::kPinned) != 0
               ? pin_.blocks[piece.block].state == place.asked_ + 1
               : page_of(place).reused <= reuses_;
  }

  const RowCache* cache_;
  RegionId region_;
  bool is_leased_;
  bool has_unchecked_pages_ = false;  // Of rows that the index has given.
  // As these stood before the first lookup. `find` has allowed for every event up to them.
  Stamp dropped_;
  Stamp written_;
  std::uint64_t reuses_;
  std::uint64_t unpins_;
  RowCache::Pin pin_;
  std::uint64_t refills_;
  Stamp oldest_ = ~Stamp{0};  // Of the rows that were found.
};

}  // namespace ff
