#include "client/piece_reads.h"

#include "base/clock.h"

namespace ff {
namespace {

// Lookups that wait for memory together.
constexpr std::size_t kGroupRanges = 64;
constexpr std::size_t kLookAhead = 12;
// Hits are copied while the misses travel, but so many are copied before the batch goes on.
constexpr std::size_t kMostWaitingHits = 4096;
// The predictors see the ranges of a batch this short. A longer one is its own prediction.
constexpr std::size_t kMostObservedRanges = 8;

// A range's part of one piece.
struct Part {
  Piece piece;
  std::uint64_t hash;
  std::uint64_t at;    // In the output.
  Position position;   // In the log if it hit, else in the answer.
  std::uint16_t skip;  // Bytes of the piece before it.
  std::uint16_t size;
  std::uint16_t number;  // Of its piece in the request.
  Lessors lessors;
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
  std::vector<Part> hits;
  std::array<Leg, kSlots> legs;
  std::vector<std::uint16_t> repeats;  // A hash table of the open leg's parts, each plus one.
};

// Takes the ranges through the index a group at a time, and calls visit(part) for each part, with
// the position at which it probably is.
template <typename Visit>
void look_up(Cursor& cursor, const RegionHandle& region, Numbers offsets, std::size_t length,
             Visit visit) {
  const PieceReader& cache = cursor.agent().pieces();
  const bool may_be_written = region.kind != RegionKind::kSealed || region.writable;
  std::array<Part, 2 * kGroupRanges> group;
  for (std::size_t first = 0; first < offsets.size(); first += kGroupRanges) {
    const PieceReader::View view = cache.view(region.id);
    Part* end = group.data();
    for (std::size_t i = first; i < std::min(first + kGroupRanges, offsets.size()); ++i) {
      const Span span = covering(offsets[i], length);
      std::size_t skip = offsets[i] - span.begin;
      std::size_t done = 0;
      for_each_piece(span, [&](Piece piece) {
        end->piece = piece;
        end->hash = PieceReader::hash(region.id, piece);
        end->at = i * length + done;
        end->skip = std::exchange(skip, 0);
        end->size = std::min<std::size_t>(piece.length - end->skip, length - done);
        done += end->size;
        cache.expect(view, end++->hash);
        if (may_be_written) cache.expect({region.id, piece.block});
      });
    }
    for (Part& part : std::span(group.data(), end)) {
      part.position = cache.find(view, part.hash);
      if (may_be_written && cache.is_invalidated(part.position, {region.id, part.piece.block})) {
        part.position = kNoPosition;
      }
      if (part.position == kNoPosition) {
        cursor.agent().cache().expect({region.id, part.piece.block});
      } else {
        cache.expect_page(part.position);
      }
    }
    for (const Part& part : std::span(group.data(), end)) visit(part);
  }
}

// The cursor has left the cache and the slots that a Gather was using.
struct Moved : std::exception {
  explicit Moved(Nanos call_deadline) : deadline(call_deadline) {}
  Nanos deadline;
};

class Gather {
 public:
  Gather(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, std::size_t length,
         std::byte* out, Scratch& scratch)
      : cursor_(cursor), region_(region), length_(length), out_(out), scratch_(scratch) {}
  Gather(const Gather&) = delete;
  Gather& operator=(const Gather&) = delete;
  ~Gather() {
    while (oldest_ != next_) cursor_.abandon(leg(oldest_++).ticket);
  }

  std::vector<std::size_t> run(Numbers offsets, Nanos deadline) {
    deadline_ = deadline;
    is_observed_ = offsets.size() <= kMostObservedRanges || cursor_.is_tracing();
    table_size_ = std::bit_ceil(4 * std::min(2 * offsets.size(), kSlotPieces));
    scratch_.hits.clear();
    look_up(cursor_, *region_, offsets, length_, [&](const Part& part) {
      if (part.position == kNoPosition) return miss(part);
      scratch_.hits.push_back(part);
      if (scratch_.hits.size() == kMostWaitingHits) copy_hits();
    });
    send();
    copy_hits();
    send();
    while (oldest_ != next_) receive();
    std::ranges::sort(left_);
    left_.erase(std::ranges::unique(left_).begin(), left_.end());
    return std::move(left_);
  }

 private:
  Leg& leg(std::size_t number) { return scratch_.legs[number % kSlots]; }
  [[nodiscard]] BlockKey key(const Part& part) const { return {region_->id, part.piece.block}; }

  void miss(Part part) {
    if (cursor_.agent().cache().find(key(part)) != kNoEntry)
      return left_.push_back(part.at / length_);
    if (is_open_ && (leg(next_).parts.size() == kSlotPieces ||
                     leg(next_).bytes + part.piece.length > kSlotBytes)) {
      send();
    }
    if (!is_open_ && !open()) return left_.push_back(part.at / length_);
    Leg& open_leg = leg(next_);
    std::size_t cell = part.hash >> 16;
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
    Leg& open_leg = leg(next_);
    open_leg.pieces.clear();
    open_leg.parts.clear();
    open_leg.bytes = 0;
    scratch_.repeats.assign(table_size_, 0);
    return is_open_ = true;
  }

  void send() {
    if (!std::exchange(is_open_, false)) return;
    Leg& full = leg(next_);
    if (!is_observed_) cursor_.count_reads(full.parts.size(), full.parts.size());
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
    for (const Part& part : sent.parts) {
      if (slot.skipped[part.number] != 0) {
        left_.push_back(part.at / length_);
      } else {
        std::memcpy(out_ + part.at, &slot.bytes[part.position + part.skip], part.size);
      }
    }
    if (moved_bytes_ += sent.bytes; moved_bytes_ < kBytesPerTimeout) return;
    moved_bytes_ = 0;
    deadline_ = clock_now() + cursor_.timeout_ns();
  }

  // All are copied, and then all are checked, for one reading of the clock.
  void copy_hits() {
    const PieceReader& cache = cursor_.agent().pieces();
    std::vector<Part>& hits = scratch_.hits;
    bool needs_leases = false;
    for (std::size_t i = 0, expected = 0; i < hits.size(); ++i) {
      for (; expected < std::min(i + kLookAhead, hits.size()); ++expected) {
        cache.expect(hits[expected].position, hits[expected].piece.length);
      }
      Part& hit = hits[i];
      if (!cache.copy(hit.position, region_->id, hit.piece, hit.skip, {out_ + hit.at, hit.size},
                      hit.lessors)) {
        hit.position = kNoPosition;
        continue;
      }
      needs_leases |= hit.lessors.any();
      cache.note_use(hit.position);
    }
    std::atomic_thread_fence(std::memory_order_acquire);
    const Nanos now = needs_leases ? cursor_.lease_time() : 0;
    const Position floor = std::max(cache.floor(region_->id), kNoPosition + 1);
    std::size_t confirmed = 0;
    for (const Part& hit : hits) {
      if (hit.position < floor ||
          !cache.is_current(hit.position, key(hit), hit.lessors, cursor_.agent().leases(), now) ||
          cursor_.agent().is_retired()) {
        miss(hit);
      } else if (is_observed_) {
        cursor_.observe(EventKind::kHit, *region_, key(hit));
      } else {
        ++confirmed;
      }
    }
    cursor_.count_reads(confirmed, 0);
    hits.clear();
  }

  Cursor& cursor_;
  const std::shared_ptr<RegionHandle>& region_;
  std::size_t length_;
  std::byte* out_;
  Scratch& scratch_;
  std::uint32_t moves_ = cursor_.moves();
  bool is_observed_ = false;
  std::size_t table_size_ = 0;
  // Legs before next_ have been sent, and those before oldest_ received.
  std::size_t oldest_ = 0;
  std::size_t next_ = 0;
  bool is_open_ = false;
  Nanos deadline_ = 0;
  std::size_t moved_bytes_ = 0;
  std::vector<std::size_t> left_;
};

}  // namespace

std::vector<std::size_t> gather_pieces(Cursor& cursor, const std::shared_ptr<RegionHandle>& region,
                                       Numbers offsets, std::size_t length, std::byte* out) {
  thread_local Scratch scratch;
  for (Nanos deadline = kNever;;) {
    try {
      return Gather(cursor, region, length, out, scratch).run(offsets, deadline);
    } catch (const Moved& moved) {
      deadline = moved.deadline;
    }
  }
}

void hint_pieces(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
                 std::size_t length) {
  std::vector<Piece> absent;
  look_up(cursor, *region, offsets, length, [&](const Part& part) {
    const bool is_absent = part.position == kNoPosition &&
                           cursor.agent().cache().find({region->id, part.piece.block}) == kNoEntry;
    if (is_absent) absent.push_back(part.piece);
  });
  cursor.hint_pieces(region, absent);
}

}  // namespace ff
