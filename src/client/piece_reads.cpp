#include "client/piece_reads.h"

#include "base/bits.h"
#include "base/clock.h"
#include "base/expect.h"
#include "client/thread_state.h"

namespace ff {
namespace {

// Lookups that wait for memory together.
constexpr std::size_t kGroupRanges = 32;
constexpr std::size_t kGroupParts = 2 * kGroupRanges;
constexpr std::size_t kRangesPerView = 64 * kGroupRanges;
// Copies start their loads this far ahead.
constexpr std::size_t kLookAheadBytes = 4096;
// Hits are copied while the misses travel, but so many are copied before the batch goes on.
constexpr std::size_t kMostWaitingHits = 4096;
// The predictors see the ranges of a batch this short. A longer one is its own prediction.
constexpr std::size_t kMostObservedRanges = 8;

// A range's part of one piece.
struct Part {
  Piece piece;
  std::uint64_t at;  // In the output.
  // First the piece's hash. Then its position in the log if it hit, or in the answer once asked
  // for.
  std::uint64_t position;
  std::uint16_t skip;  // Bytes of the piece before it.
  std::uint16_t size;
  union {
    Lessors lessors;       // Of a hit.
    std::uint32_t number;  // Of a miss's piece, in its request.
  };

  Part() {}  // NOLINT(modernize-use-equals-default): arrays of them are left as they are.
};

// One request to the agent, and the parts that wait for it.
struct Leg {
  ff_ticket ticket = 0;
  std::vector<Piece> pieces;
  std::vector<Part> parts;
  std::size_t bytes = 0;
};

// A thread keeps its arrays from one call to the next.
struct Scratch {
  std::vector<Part> hits = std::vector<Part>(kMostWaitingHits + kGroupParts);
  std::vector<PieceReader::Record> records = std::vector<PieceReader::Record>(hits.size());
  std::array<Leg, kSlots> legs;
  std::vector<std::uint16_t> repeats;  // A hash table of the open leg's parts, each plus one.
};

// Takes ranges through the index a group at a time. One group's buckets load while the groups
// before it are sorted into hits and misses.
class LookUp {
 public:
  LookUp(const Cursor& cursor, const RegionHandle& region, Numbers offsets, std::size_t length)
      : cache_(cursor.agent().pieces()),
        blocks_(cursor.agent().cache()),
        may_be_written_(region.kind != RegionKind::kSealed || region.writable),
        view_(cache_.view(region.id)),
        offsets_(offsets),
        length_(length) {
    start_group();
    start_group();
  }

  [[nodiscard]] bool is_done() const { return sizes_[turn_] == 0; }
  // Puts the next group's likely hits at `hits`, which it moves on, and returns its misses.
  std::span<const Part> next(Part*& hits) {
    const auto group = std::span(groups_[turn_]).first(sizes_[turn_]);
    turn_ = (turn_ + 1) % groups_.size();
    if (started_ % kRangesPerView == 0) view_ = cache_.view(view_.region);
    const PieceReader cache = cache_;  // Copies, which stay in registers across stores.
    const PieceReader::View view = view_;
    std::array<Position, kGroupParts> positions;
    const std::uint64_t all = first_bits(group.size());
    std::uint64_t found = bits_where(all, [&](int at) {
      return (positions[at] = cache.find_first(view, group[at].position)) != kNoPosition;
    });
    const std::uint64_t moved = bits_where(
        all & ~found, [&](int at) { return cache.may_have_moved(view, group[at].position); });
    start_group();
    found |= bits_where(moved, [&](int at) {
      return (positions[at] = cache.find_moved(view, group[at].position)) != kNoPosition;
    });
    if (may_be_written_) {
      found = bits_where(
          found, [&](int at) { return !cache.is_invalidated(positions[at], key(group[at])); });
    }
    Part* hit = hits;
    for_each_bit(found, [&](int at) {
      *hit = group[at];
      hit++->position = positions[at];
      cache.expect_page_of(positions[at]);
    });
    hits = hit;
    Part* miss = group.data();
    for_each_bit(all & ~found, [&](int at) { *miss++ = group[at]; });
    const std::span misses(group.data(), miss);
    if (!blocks_.is_empty()) {
      for (const Part& part : misses) blocks_.expect(key(part));
    }
    return misses;
  }

 private:
  [[nodiscard]] BlockKey key(const Part& part) const { return {view_.region, part.piece.block}; }

  void start_group() {
    const std::size_t number = groups_started_++ % groups_.size();
    Part* end = groups_[number].data();
    const std::size_t length = length_;
    const PieceReader cache = cache_;
    const PieceReader::View view = view_;
    const Numbers offsets =
        offsets_.subspan(started_, std::min(kGroupRanges, offsets_.size() - started_));
    std::uint64_t at = std::exchange(started_, started_ + offsets.size()) * length;
    const auto add = [&](Piece piece, std::size_t skip, std::size_t size) {
      end->piece = piece;
      end->at = std::exchange(at, at + size);
      end->position = PieceReader::hash(view.region, piece);
      cache.expect(view, end->position);
      end->skip = skip;
      end++->size = size;
    };
    for (const std::uint64_t offset : offsets) {
      const Span span = covering(offset, length);
      const std::size_t skip = offset - span.begin;
      const Piece first = first_piece(span);
      const std::size_t size = std::min(first.length - skip, length);
      add(first, skip, size);
      if (size < length) add(first_piece({span.begin + first.length, span.end}), 0, length - size);
    }
    const std::span group(groups_[number].data(), end);
    sizes_[number] = group.size();
    if (!may_be_written_) return;
    for (const Part& part : group) cache_.expect(key(part));
  }

  const PieceReader& cache_;
  const CacheReader& blocks_;
  const bool may_be_written_;
  PieceReader::View view_;
  const Numbers offsets_;
  const std::size_t length_;
  std::size_t started_ = 0;
  std::array<std::array<Part, kGroupParts>, 4> groups_;
  std::array<std::size_t, 4> sizes_{};
  std::size_t groups_started_ = 0;
  std::size_t turn_ = 0;
};

bool has_block(const Cursor& cursor, BlockKey key) {
  const CacheReader& blocks = cursor.agent().cache();
  return !blocks.is_empty() && blocks.find(key) != kNoEntry;
}

// The cursor has left the cache and the slots that a PieceGather was using.
struct Moved : std::exception {
  explicit Moved(Nanos call_deadline) : deadline(call_deadline) {}
  Nanos deadline;
};

class PieceGather {
 public:
  PieceGather(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, std::size_t length,
              std::byte* out, Scratch& scratch)
      : cursor_(cursor), region_(region), length_(length), out_(out), scratch_(scratch) {}
  PieceGather(const PieceGather&) = delete;
  PieceGather& operator=(const PieceGather&) = delete;
  ~PieceGather() {
    while (oldest_ != next_) cursor_.abandon(leg(oldest_++).ticket);
  }

  Leftover run(Numbers offsets, Fetching fetching, Nanos deadline) {
    fetching_ = fetching;
    deadline_ = deadline;
    is_observed_ = offsets.size() <= kMostObservedRanges || cursor_.is_tracing();
    table_size_ =
        std::bit_ceil(4 * std::min({2 * offsets.size(), kSlotPieces, 2 * kSlotBytes / length_}));
    for (LookUp look_up(cursor_, *region_, offsets, length_); !look_up.is_done();) {
      for (const Part& part : look_up.next(hits_end_)) miss(part);
      if (hits_end_ >= &scratch_.hits[kMostWaitingHits]) copy_hits();
    }
    send();
    copy_hits();
    send();
    while (oldest_ != next_) receive();
    std::ranges::sort(left_);
    left_.erase(std::ranges::unique(left_).begin(), left_.end());
    return {std::move(left_), deadline_};
  }

 private:
  Leg& leg(std::size_t number) { return scratch_.legs[number % kSlots]; }
  [[nodiscard]] BlockKey key(const Part& part) const { return {region_->id, part.piece.block}; }

  void miss(Part part) {
    if (fetching_ == Fetching::kNone || has_block(cursor_, key(part)))
      return left_.push_back(part.at / length_);
    if (open_ != nullptr &&
        (open_->parts.size() == kSlotPieces || open_->pieces.size() == table_size_ / 2 ||
         open_->bytes + part.piece.length > kSlotBytes)) {
      send();
    }
    if (open_ == nullptr && !open()) return left_.push_back(part.at / length_);
    Leg& open_leg = *open_;
    std::size_t cell = part.position;
    while (const std::uint16_t other = scratch_.repeats[cell &= table_size_ - 1]) {
      if (open_leg.parts[other - 1].piece == part.piece) break;
      ++cell;
    }
    if (const std::uint16_t same = scratch_.repeats[cell]) {
      part.number = open_leg.parts[same - 1].number;
      part.position = open_leg.parts[same - 1].position;
    } else {
      scratch_.repeats[cell] = open_leg.parts.size() + 1;
      part.number = open_leg.pieces.size();
      part.position = std::exchange(open_leg.bytes, open_leg.bytes + part.piece.length);
      open_leg.pieces.push_back(part.piece);
    }
    open_leg.parts.push_back(part);
  }

  // False if the thread's other operations hold every slot.
  bool open() {
    while (!cursor_.has_free_slot()) {
      if (oldest_ == next_) return false;
      receive();
    }
    open_ = &leg(next_);
    open_->pieces.clear();
    open_->parts.clear();
    open_->bytes = 0;
    scratch_.repeats.assign(table_size_, 0);
    return true;
  }

  void send() {
    if (open_ == nullptr) return;
    // Each leg's own timeout runs from its start, so none may queue behind more than that allows.
    while (flying_bytes_ + open_->bytes > kMostReadBytesAhead) receive();
    Leg& full = *std::exchange(open_, nullptr);
    flying_bytes_ += full.bytes;
    if (!is_observed_) cursor_.count_reads(full.parts.size(), full.parts.size());
    cursor_.set_next_queued(flying_bytes_ > kBytesPerTimeout);
    full.ticket = cursor_.start_pieces(region_, full.pieces);
    if (next_++ == 0) deadline_ = std::min(deadline_, cursor_.deadline(full.ticket));
    if (!is_observed_) return;
    for (const Part& part : full.parts) cursor_.observe(EventKind::kMiss, *region_, key(part));
  }

  void receive() {
    const Leg& sent = leg(oldest_++);
    cursor_.limit(sent.ticket, deadline_);
    cursor_.wait(sent.ticket);
    if (cursor_.moves() != moves_) throw Moved(deadline_);
    const PieceSlot& slot = cursor_.slot(sent.ticket);
    for (std::size_t expected = 0; const Part& part : sent.parts) {
      for (; expected < std::min(part.position + kLookAheadBytes, sent.bytes);
           expected += kCacheLine) {
        expect_read(&slot.bytes[expected]);
      }
      if (slot.skipped[part.number] != 0) {
        left_.push_back(part.at / length_);
      } else {
        std::memcpy(out_ + part.at, &slot.bytes[part.position + part.skip], part.size);
      }
    }
    flying_bytes_ -= sent.bytes;
    if (moved_bytes_ += sent.bytes; moved_bytes_ < kBytesPerTimeout) return;
    moved_bytes_ = 0;
    deadline_ = clock_now() + cursor_.timeout_ns();
  }

  void copy_hits() {
    try_hits(false);
    if (hits_end_ != scratch_.hits.data()) try_hits(true);
  }

  // The agent moves the records that are read most, and may have moved this one since its lookup.
  void look_again(Part hit, bool is_last_try) {
    const PieceReader& cache = cursor_.agent().pieces();
    const std::uint64_t hash = PieceReader::hash(region_->id, hit.piece);
    const Position position = is_last_try ? kNoPosition : cache.find(cache.view(region_->id), hash);
    const bool has_moved = position > hit.position;
    hit.position = has_moved ? position : hash;
    has_moved ? void(*hits_end_++ = hit) : miss(hit);
  }

  // All are copied, and then all are checked, for one reading of the clock.
  void try_hits(bool is_last_try) {
    // These are copies, which the compiler can keep in registers across stores.
    const PieceReader cache = cursor_.agent().pieces();
    const RegionId region = region_->id;
    const std::span hits(scratch_.hits.data(), std::exchange(hits_end_, scratch_.hits.data()));
    PieceReader::Record* const records = scratch_.records.data();
    for (std::size_t i = 0; i < hits.size(); ++i) records[i] = cache.locate(hits[i].position);
    bool needs_leases = false;
    Position lowest = std::numeric_limits<Position>::max();
    for (std::size_t i = 0, expected = 0; i < hits.size(); ++i) {
      for (; expected < std::min(i + look_ahead_, hits.size()); ++expected) {
        cache.expect(records[expected], hits[expected].piece.length);
      }
      Part& hit = hits[i];
      if (cache.copy(records[i], region, hit.piece, hit.skip, {out_ + hit.at, hit.size},
                     hit.lessors)) {
        needs_leases |= hit.lessors.any();
        cache.note_use(hit.position);
      } else {
        hit.position = kNoPosition;
      }
      lowest = std::min(lowest, hit.position);
    }
    std::atomic_thread_fence(std::memory_order_acquire);
    const Nanos now = needs_leases ? cursor_.lease_time() : 0;
    const Position floor = std::max(cache.floor(region_->id), kNoPosition + 1);
    const bool may_hit = cursor_.may_hit(*region_);
    if (may_hit && !needs_leases && lowest >= floor && !cursor_.agent().has_dropped_cache() &&
        !is_observed_) {
      return cursor_.count_reads(hits.size(), 0);
    }
    std::size_t confirmed = 0;
    for (const Part& hit : hits) {
      if (!may_hit || hit.position < floor ||
          !cache.is_current(hit.position, key(hit), hit.lessors, cursor_.agent().leases(), now) ||
          cursor_.agent().has_dropped_cache()) {
        look_again(hit, is_last_try);
      } else if (is_observed_) {
        cursor_.observe(EventKind::kHit, *region_, key(hit));
      } else {
        ++confirmed;
      }
    }
    cursor_.count_reads(confirmed, 0);
  }

  Cursor& cursor_;
  const std::shared_ptr<RegionHandle>& region_;
  std::size_t length_;
  std::byte* out_;
  Scratch& scratch_;
  std::uint32_t moves_ = cursor_.moves();
  Part* hits_end_ = scratch_.hits.data();
  const std::size_t look_ahead_ =
      kLookAheadBytes / std::clamp(length_, 2 * kCacheLine, 16 * kCacheLine);
  Fetching fetching_ = Fetching::kPieces;
  bool is_observed_ = false;
  std::size_t table_size_ = 0;
  // Legs before next_ have been sent, and those before oldest_ received.
  std::size_t oldest_ = 0;
  std::size_t next_ = 0;
  Leg* open_ = nullptr;  // The next, once it has parts.
  Nanos deadline_ = 0;
  std::size_t flying_bytes_ = 0;
  std::size_t moved_bytes_ = 0;
  std::vector<std::size_t> left_;
};

}  // namespace

Leftover gather_pieces(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
                       std::size_t length, std::byte* out, Fetching fetching) {
  std::any& kept = ThreadState::current().gather_scratch;
  Scratch& scratch = kept.has_value() ? std::any_cast<Scratch&>(kept) : kept.emplace<Scratch>();
  for (Nanos deadline = kNever;;) {
    try {
      return PieceGather(cursor, region, length, out, scratch).run(offsets, fetching, deadline);
    } catch (const Moved& moved) {
      deadline = moved.deadline;
    }
  }
}

void hint_pieces(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
                 std::size_t length) {
  std::vector<Piece> absent;
  std::array<Part, kGroupParts> hits;
  const PieceReader& cache = cursor.agent().pieces();
  const Position going = cache.going();
  for (LookUp look_up(cursor, *region, offsets, length); !look_up.is_done();) {
    Part* end = hits.data();
    for (const Part& part : look_up.next(end)) {
      if (!has_block(cursor, {region->id, part.piece.block})) absent.push_back(part.piece);
    }
    // One that went before it was read would cost its whole batch a round trip.
    for (const Part& hit : std::span(hits.data(), end)) {
      if (hit.position < going) cache.note_use(hit.position);
    }
  }
  cursor.hint_pieces(region, absent);
}

}  // namespace ff
