// Finds and copies single pieces of an order, with no lock. See spec/lock_free_reads.pml.
#pragma once

#include <absl/base/dynamic_annotations.h>

#include "base/expect_pages.h"
#include "server/read_access.h"

namespace ff {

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
  // A piece's slot in the index, its block and its bytes are each a wait for memory. So many pieces
  // take each of those steps together, and the waits overlap.
  static constexpr std::size_t kGroupPieces = 32;
  // A change takes some tens of nanoseconds, unless its thread has lost its core.
  static constexpr int kMostTries = 8;

  struct Outcome {
    enum class Kind : std::uint8_t {
      kRead,
      kRefused,
      kAbsent,
      kChanged,
      kUnsettled,
      kLooksDamaged
    };

    Kind kind = Kind::kRead;
    Reason reason = Reason::kRetry;  // If it is refused.

    bool operator==(const Outcome&) const = default;
  };
  using Kind = Outcome::Kind;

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

  // Calls use(index, block) for each piece in turn, with null if it has no block that may be read.
  // Meanwhile the next group's bytes are being loaded, and the blocks of the one after it.
  template <typename Use>
  void for_each(std::span<const RoutedPiece> pieces, bool will_copy, Use use) const {
    std::array<std::array<Block*, kGroupPieces>, 4> blocks;
    const std::size_t groups = (pieces.size() + kGroupPieces - 1) / kGroupPieces;
    const auto group = [&](std::size_t number) {
      const auto rest = pieces.subspan(number * kGroupPieces);
      return rest.first(std::min(rest.size(), kGroupPieces));
    };
    const auto blocks_of = [&](std::size_t number) {
      return blocks[number % blocks.size()].data();
    };
    for (std::size_t step = 0; step < groups + 2; ++step) {
      if (step < groups) find_all(group(step), blocks_of(step));
      if (will_copy && step - 1 < groups) expect_bytes_of(group(step - 1), blocks_of(step - 1));
      for (std::size_t at = 0; step >= 2 && at < group(step - 2).size(); ++at) {
        use((step - 2) * kGroupPieces + at, blocks_of(step - 2)[at]);
      }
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

  // For a piece that its asker will never see, and so can't check. False unless it was read and is
  // sound.
  bool read_checked(RoutedPiece piece, Block* block, std::byte* out) {
    Bytes page;
    std::uint32_t sum = 0;
    return read(piece, block, out, page, sum).kind == Kind::kRead &&
           answer_sum(key_of(piece), piece.offset, {out, piece.length}, block_bytes_) == sum;
  }

 private:
  [[nodiscard]] bool is_leased() const { return part_.sealed_epoch == 0; }
  [[nodiscard]] bool is_shared() const { return is_leased() && !part_.is_uncached; }
  [[nodiscard]] BlockKey key_of(RoutedPiece piece) const { return {part_.region, piece.block}; }
  [[nodiscard]] Block* find(const ExtentIndex& index, RoutedPiece piece) const {
    Extent* extent = index.find(extent_of(key_of(piece)));
    return extent != nullptr ? &(*extent)[piece.block % kExtentBlocks] : nullptr;
  }

  void find_all(std::span<const RoutedPiece> pieces, Block** blocks) const {
    std::array<const ExtentIndex*, kGroupPieces> indexes;
    for (std::size_t at = 0; at < pieces.size(); ++at) {
      indexes[at] = index_for(pieces[at]);
      if (indexes[at] != nullptr) indexes[at]->expect(extent_of(key_of(pieces[at])));
    }
    std::array<const void*, 2 * kGroupPieces> lines;
    std::size_t count = 0;
    for (std::size_t at = 0; at < pieces.size(); ++at) {
      blocks[at] = indexes[at] != nullptr ? find(*indexes[at], pieces[at]) : nullptr;
      if (blocks[at] == nullptr) continue;
      lines[count++] = &blocks[at]->state;
      lines[count++] = &blocks[at]->crc;
    }
    expect_pages(std::span(lines).first(count));
  }

  // With the rest of the sectors that they lie in.
  void expect_bytes_of(std::span<const RoutedPiece> pieces, Block* const* blocks) const {
    std::array<const void*, 2 * kGroupPieces> firsts;
    std::array<Bytes, kGroupPieces> rests;
    std::size_t count = 0;
    for (std::size_t at = 0; at < pieces.size(); ++at) {
      if (blocks[at] == nullptr) continue;
      const Piece piece = pieces[at].piece();
      const FramePool::Id frame = blocks[at]->frame;
      const Bytes block = frames_.at(frame);
      const std::size_t first = piece.offset - piece.offset % kSectorBytes;
      const std::size_t end =
          (piece.offset + piece.length + kSectorBytes - 1) / kSectorBytes * kSectorBytes;
      firsts[2 * count] = block.data() + first;
      firsts[2 * count + 1] =
          piece.length != block_bytes_ ? sums_.place_of(frame, piece) : firsts[2 * count];
      rests[count++] = block.subspan(first, std::min(end, block.size()) - first);
    }
    expect_pages(std::span(firsts).first(2 * count));
    for (const Bytes bytes : std::span(rests).first(count)) expect_bytes(bytes);
  }

  Outcome read_unwritten(RoutedPiece piece, std::byte* out, Bytes& page, std::uint32_t& sum) const {
    static constexpr std::array<std::byte, kBlockBytes> kZeros{};
    if (shards_[piece.shard].is_partial) return {Kind::kAbsent};
    if (map_.is_lost(piece.shard, {part_.region, piece.block})) {
      const bool may_be_on_disk = !is_leased() && access_.options.storage != nullptr;
      return may_be_on_disk ? Outcome{Kind::kAbsent} : Outcome{Kind::kRefused, Reason::kLost};
    }
    page = Bytes(kZeros).first(piece.length);
    if (out != nullptr) std::copy_n(page.data(), page.size(), out);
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
    const Bytes copy(buffer.data(), std::copy_n(page.data(), page.size(), buffer.data()));
    if (checksum(key_of(piece), copy) != block.crc) return {Kind::kLooksDamaged};
    if (!block.is_still(state)) return {Kind::kChanged};
    access_.store.offer_sums(key_of(piece), block, state, copy);
    auto& unsummed = access_.unsummed_regions[part_.region % access_.unsummed_regions.size()];
    if (unsummed == 0) unsummed = part_.region;
    const Bytes bytes = copy.subspan(piece.offset, piece.length);
    std::copy_n(bytes.data(), bytes.size(), out);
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

// Calls read(reader, first piece, end) for each part that the range has pieces of.
template <typename Read>
void for_each_part(ReadAccess& access, const ReadView& view, const ReadOrder& order,
                   AnswerRange range, Read read) {
  const std::size_t end = range.first_piece + range.pieces;
  for (std::size_t next = range.first_piece; next < end;) {
    const std::size_t part = order.part_of(next);
    PartReader reader(access, view, order, part);
    const std::size_t part_end = std::min<std::size_t>(end, order.part_ends[part]);
    read(reader, std::exchange(next, part_end), part_end);
  }
}

}  // namespace ff
