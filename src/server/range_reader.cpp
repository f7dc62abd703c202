#include "server/range_reader.h"

#include <absl/base/dynamic_annotations.h>

namespace ff {
namespace {

// A piece's slot in the index, its block and its bytes are each a wait for memory. So many pieces
// take each of those steps together, and the waits overlap.
constexpr std::size_t kGroupPieces = 32;
// A change takes some tens of nanoseconds, unless its thread has lost its core.
constexpr int kMostTries = 8;

struct Outcome {
  enum class Kind : std::uint8_t { kRead, kRefused, kAbsent, kChanged, kUnsettled, kLooksDamaged };

  Kind kind = Kind::kRead;
  Reason reason = Reason::kRetry;  // If it is refused.

  bool operator==(const Outcome&) const = default;
};
using Kind = Outcome::Kind;

// A copy races with changes by design, and is used only if Block::is_still shows that there was
// none.
struct RacyReads {
  RacyReads() { ABSL_ANNOTATE_IGNORE_READS_BEGIN(); }  // NOLINT(modernize-use-equals-default)
  ~RacyReads() { ABSL_ANNOTATE_IGNORE_READS_END(); }   // NOLINT(modernize-use-equals-default)
  RacyReads(const RacyReads&) = delete;
  RacyReads& operator=(const RacyReads&) = delete;
};

// Reads one region's pieces under one view.
class PartReader {
 public:
  PartReader(ReadAccess& access, const ReadView& view, const ReadOrder& order, std::size_t part)
      : access_(access),
        frames_(access.store.frames()),
        sums_(access.store.sums()),
        map_(*view.map),
        shards_(*view.shards),
        order_(order),
        part_(order.head.parts[part]),
        block_bytes_(access.options.block_bytes_of(part_.region)),
        fenced_epoch_(access.sessions.fenced_epoch()),
        slot_(SessionCard::slot_of(order.head.session)) {
    SessionCard* card = is_leased() ? access.sessions.cards().find(order.head.session) : nullptr;
    if (map_.is_deleted(part_.region)) {
      objection_ = Reason::kDeleted;
    } else if (map_.epoch < order.head.epoch || (is_leased() && card == nullptr) ||
               (is_leased() && std::ranges::binary_search(view.withheld, part_.region))) {
      objection_ = Reason::kRetry;
    } else if (card != nullptr) {
      card->note_use(part_.region, map_);
    }
  }

  // Null unless this server may answer for the piece. A shard's epoch is the map in which it last
  // changed, so two maps agree on it if neither has a later change than the other map's own number.
  [[nodiscard]] const ExtentIndex* index_for(RoutedPiece piece) const {
    if (objection_ || piece.shard >= shards_.size()) return nullptr;
    const ReadView::Shard& shard = shards_[piece.shard];
    const bool has_role = is_leased()
                              ? shard.leads_from <= order_.came_at && shard.epoch <= fenced_epoch_
                              : shard.is_full_copy || map_.shards[piece.shard].base_with(
                                                          part_.sealed_epoch) == access_.options.id;
    return has_role && shard.epoch <= order_.head.map_epoch ? shard.extents.get() : nullptr;
  }
  [[nodiscard]] Reason objection() const { return objection_.value_or(Reason::kRetry); }

  // Sets each piece's block, or null if it has none that may be read, and starts loading its bytes.
  void find_all(std::span<const RoutedPiece> pieces, bool will_copy, Block** blocks) const {
    std::array<const ExtentIndex*, kGroupPieces> indexes;
    for (std::size_t at = 0; at < pieces.size(); ++at) {
      indexes[at] = index_for(pieces[at]);
      if (indexes[at] != nullptr) indexes[at]->expect(extent_of(key_of(pieces[at])));
    }
    for (std::size_t at = 0; at < pieces.size(); ++at) {
      blocks[at] = indexes[at] != nullptr ? find(*indexes[at], pieces[at]) : nullptr;
      if (blocks[at] == nullptr) continue;
      expect_read(&blocks[at]->state);
      expect_read(&blocks[at]->crc);
    }
    for (std::size_t at = 0; at < pieces.size() && will_copy; ++at) {
      if (blocks[at] != nullptr) expect(blocks[at]->frame, pieces[at].piece());
    }
  }

  // Copies the piece to `out`, or with none sets `page` to its whole frame, which it freezes.
  Outcome read(RoutedPiece piece, Block* block, std::byte* out, Bytes& page, std::uint32_t& sum) {
    if (block == nullptr) [[unlikely]] {
      const ExtentIndex* index = index_for(piece);
      if (index == nullptr) return {Kind::kRefused, objection()};
      if (is_shared()) access_.store.add_sharer_of_missing(extent_of(key_of(piece)), slot_);
      block = find(*index, piece);
      if (index->is_closed()) return {Kind::kRefused};
      if (block == nullptr) return read_unwritten(piece, out, page, sum);
    }
    for (int tries = 0; tries < kMostTries; ++tries) {
      if (is_shared()) add_sharer(block->sharers, slot_);
      const BlockState state = block->state;
      if (state.is_changing != 0) continue;
      const Outcome outcome = read_in_state(piece, *block, state, out, page, sum);
      if (block->is_still(state)) return outcome;
    }
    return {Kind::kChanged};
  }

 private:
  [[nodiscard]] bool is_leased() const { return part_.sealed_epoch == 0; }
  [[nodiscard]] bool is_shared() const { return is_leased() && !part_.is_uncached; }
  [[nodiscard]] BlockKey key_of(RoutedPiece piece) const { return {part_.region, piece.block}; }
  [[nodiscard]] Block* find(const ExtentIndex& index, RoutedPiece piece) const {
    Extent* extent = index.find(extent_of(key_of(piece)));
    return extent != nullptr ? &(*extent)[piece.block % kExtentBlocks] : nullptr;
  }

  // With the rest of the sectors that it lies in.
  void expect(FramePool::Id frame, Piece piece) const {
    const Bytes block = frames_.at(frame);
    const std::size_t first = piece.offset - piece.offset % kSectorBytes;
    const std::size_t end =
        (piece.offset + piece.length + kSectorBytes - 1) / kSectorBytes * kSectorBytes;
    expect_bytes(block.subspan(first, std::min(end, block.size()) - first));
    if (piece.length != block_bytes_) sums_.expect(frame, piece);
  }

  Outcome read_unwritten(RoutedPiece piece, std::byte* out, Bytes& page, std::uint32_t& sum) const {
    static constexpr std::array<std::byte, kBlockBytes> kZeros{};
    if (shards_[piece.shard].is_partial) return {Kind::kAbsent};
    if (map_.is_lost(piece.shard, {part_.region, piece.block})) {
      const bool may_be_on_disk = !is_leased() && access_.options.storage != nullptr;
      return may_be_on_disk ? Outcome{Kind::kAbsent} : Outcome{Kind::kRefused, Reason::kLost};
    }
    page = Bytes(kZeros).first(piece.length);
    if (out != nullptr) std::ranges::copy(page, out);
    sum = answer_sum(key_of(piece), piece.offset, page, block_bytes_);
    return {};
  }

  Outcome read_in_state(RoutedPiece piece, Block& block, BlockState state, std::byte* out,
                        Bytes& page, std::uint32_t& sum) {
    if (state.is_suspect != 0) return {Kind::kLooksDamaged};
    if (state.unsettled != 0 && is_leased() &&
        (state.unsettled & SectorSums::covering(piece.offset, piece.length)) != 0) {
      return {Kind::kUnsettled};
    }
    const FramePool::Id frame = block.frame;
    if (frame == FramePool::kZeros) return read_unwritten(piece, out, page, sum);
    const RacyReads racy;
    page = frames_.at(frame);
    if (out != nullptr) {
      std::memcpy(out, page.data() + piece.offset, piece.length);
    } else {
      frames_.freeze(frame);
    }
    if (piece.length == block_bytes_) {
      sum = block.crc;
      const bool checks = order_.head.checks || (is_leased() && shards_[piece.shard].has_bases);
      return {checks && checksum(key_of(piece), page) != sum ? Kind::kLooksDamaged : Kind::kRead};
    }
    const auto known = state.has_sums != 0 && !order_.head.checks
                           ? sums_.sum(frame, key_of(piece), page, piece.piece())
                           : std::nullopt;
    if (!known) [[unlikely]]
      return read_checking(piece, block, state, page, out, sum);
    sum = *known;
    return {};
  }

  // The sums come from the very bytes that have passed the writer's checksum.
  [[gnu::noinline]] Outcome read_checking(RoutedPiece piece, Block& block, BlockState state,
                                          Bytes page, std::byte* out, std::uint32_t& sum) {
    std::array<std::byte, kBlockBytes> buffer;
    const Bytes copy(buffer.data(), std::ranges::copy(page, buffer.data()).out);
    if (checksum(key_of(piece), copy) != block.crc) return {Kind::kLooksDamaged};
    if (!block.is_still(state)) return {Kind::kChanged};
    access_.store.offer_sums(key_of(piece), block, state, copy);
    auto& unsummed = access_.unsummed_regions[part_.region % access_.unsummed_regions.size()];
    if (unsummed == 0) unsummed = part_.region;
    const Bytes bytes = copy.subspan(piece.offset, piece.length);
    std::ranges::copy(bytes, out);
    sum = piece_sum(key_of(piece), piece.offset, bytes);
    return {};
  }

  ReadAccess& access_;
  FramePool& frames_;
  const SectorSums& sums_;
  const ClusterMap& map_;
  const std::span<const ReadView::Shard> shards_;
  const ReadOrder& order_;
  const GatherPart part_;
  const std::size_t block_bytes_;
  const Epoch fenced_epoch_;
  const SessionSlot slot_;
  std::optional<Reason> objection_;
};

class RangeReader {
 public:
  RangeReader(ReadAccess& access, const ReadOrder& order, AnswerRange range, Outlet& outlet)
      : access_(access), order_(order), range_(range), outlet_(outlet) {
    const bool lends =
        order.is_sealed_blocks && access.store.frames().is_paged() && range.pieces <= pages_.size();
    if (!lends) room_ = outlet.room(range.bytes).data();
  }

  // What it found under a view that has since been replaced may have been deleted or moved.
  void read() {
    for (const ReadView* view = nullptr; view != &access_.view();) {
      view = &access_.view();
      runs_.assign(1, {{.first_piece = range_.first_piece, .offset = range_.offset}});
      const std::size_t end = range_.first_piece + range_.pieces;
      for (std::size_t next = range_.first_piece; next < end;) {
        const std::size_t part = order_.part_of(next);
        PartReader reader(access_, *view, order_, part);
        const std::size_t part_end = std::min<std::size_t>(end, order_.part_ends[part]);
        read_part(reader, std::exchange(next, part_end), part_end);
      }
    }
  }

  std::vector<Referral::Item> send(std::uint32_t waited_us) {
    std::vector<Referral::Item> referred;
    for (const auto& [range, outcome, sum] : runs_) {
      if (range.pieces == 0) continue;
      Fragment fragment{order_.head.id, range, sum, waited_us};
      if (outcome.kind == Kind::kRefused) {
        outlet_.send(Gap{order_.head.id, range, access_.view().map->epoch, outcome.reason});
      } else if (outcome.kind != Kind::kRead) {
        referred.push_back(
            {range, outcome.kind == Kind::kLooksDamaged, outcome.kind == Kind::kAbsent});
      } else if (room_ != nullptr) {
        fragment.data = {Bytes(room_ + (range.offset - range_.offset), range.bytes)};
        outlet_.send(fragment);
      } else {
        outlet_.send_frozen(fragment, std::span(pages_).subspan(
                                          range.first_piece - range_.first_piece, range.pieces));
      }
    }
    return referred;
  }

 private:
  // Neighbours with the same outcome. A piece that is referred stands alone.
  struct Run {
    AnswerRange range;
    Outcome outcome;
    std::uint32_t sum = 0;
  };

  void read_part(PartReader& reader, std::size_t first, std::size_t end) {
    std::array<Block*, kGroupPieces> blocks;
    for (; first < end; first += kGroupPieces) {
      const auto pieces =
          std::span(order_.pieces).subspan(first, std::min(kGroupPieces, end - first));
      reader.find_all(pieces, room_ != nullptr, blocks.data());
      for (std::size_t at = 0; at < pieces.size(); ++at) {
        const AnswerRange& last = runs_.back().range;
        const AnswerRange range{last.first_piece + last.pieces, 1, last.offset + last.bytes,
                                pieces[at].length};
        std::byte* out = room_ != nullptr ? room_ + (range.offset - range_.offset) : nullptr;
        Bytes page;
        std::uint32_t sum = 0;
        const Outcome outcome = reader.read(pieces[at], blocks[at], out, page, sum);
        if (room_ == nullptr) pages_[range.first_piece - range_.first_piece] = page;
        note({range, outcome, sum});
      }
    }
  }

  void note(const Run& piece) {
    Run& last = runs_.back();
    if (piece.outcome != last.outcome || piece.outcome.kind > Kind::kRefused) [[unlikely]] {
      return runs_.push_back(piece);
    }
    ++last.range.pieces;
    last.range.bytes += piece.range.bytes;
    last.sum += piece.sum;
  }

  ReadAccess& access_;
  const ReadOrder& order_;
  const AnswerRange range_;
  Outlet& outlet_;
  std::byte* room_ = nullptr;  // Null if the frames themselves are sent.
  std::array<Bytes, kMostFragmentBytes / kBlockBytes> pages_;
  absl::InlinedVector<Run, 4> runs_;
};

}  // namespace

std::vector<Referral::Item> read_range(ReadAccess& access, const ReadOrder& order,
                                       AnswerRange range, std::uint32_t waited_us, Outlet& outlet) {
  RangeReader reader(access, order, range, outlet);
  reader.read();
  return reader.send(waited_us);
}

std::optional<Reason> objection_to_piece(ReadAccess& access, const ReadOrder& order,
                                         std::size_t piece) {
  const PartReader reader(access, access.view(), order, order.part_of(piece));
  if (reader.index_for(order.pieces[piece]) != nullptr) return std::nullopt;
  return reader.objection();
}

}  // namespace ff
