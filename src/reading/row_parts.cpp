#include "reading/row_parts.h"

namespace ff {
namespace {

static_assert(kLeastPieceBytes * kLeastPieceBytes == kBlockBytes);

// `spare` is one less than the alignment.
[[gnu::always_inline]] inline void fill_in(Piece& piece, Excerpt& excerpt, std::uint64_t block,
                                           std::uint64_t within, std::uint64_t size,
                                           std::uint64_t spare, std::uint64_t at) {
  const std::uint64_t begin = within & ~spare;
  const std::uint64_t end = (within + size + spare) & ~spare;
  // Put together in a register, since reading narrow stores back as one word is slow.
  piece = std::bit_cast<Piece>(block | begin << 32 | (end - begin) << 48);
  excerpt = {at, static_cast<std::uint16_t>(within - begin), static_cast<std::uint16_t>(size)};
}

}  // namespace

std::uint64_t RowPart::bytes() const {
  if (stops == nullptr) return ids.size() * row_bytes;
  std::uint64_t total = 0;
  for (std::size_t index = 0; index < ids.size(); ++index) total += length(index);
  return total;
}

OwnedPart::OwnedPart(const RowPart& part, std::shared_ptr<const void> owner)
    : part_(part),
      owner_(std::move(owner)),
      numbers_(std::make_unique_for_overwrite<std::uint64_t[]>((part.stops == nullptr ? 1 : 2) *
                                                               part.ids.size())) {
  std::uint64_t* const after_ids = std::copy_n(part.ids.data(), part.ids.size(), numbers_.get());
  part_.ids = {numbers_.get(), after_ids};
  if (part.stops == nullptr) return;
  std::copy_n(part.stops, part.ids.size(), after_ids);
  part_.stops = after_ids;
}

void Cutter::skip_to(std::size_t range) {
  range_ = range;
  cut_bytes_ = 0;
}

std::size_t Cutter::cut(std::span<Piece> pieces, Excerpt* excerpts) {
  const ByteLayout layout = part_.region->layout();
  if (part_.stops == nullptr && part_.row_bytes != 0 && part_.row_bytes <= layout.block_bytes()) {
    return layout.is_padded() ? cut_short_rows<true>(pieces, excerpts)
                              : cut_short_rows<false>(pieces, excerpts);
  }
  std::size_t count = 0;
  while (!is_done()) {
    const std::uint64_t length = part_.length(range_);
    if (cut_bytes_ == length) {
      skip_to(range_ + 1);
      continue;
    }
    if (count == pieces.size()) break;
    const std::uint64_t offset = part_.offset(range_) + cut_bytes_;
    const std::uint64_t block = layout.block_of(offset);
    const std::uint64_t size = std::min(length - cut_bytes_, layout.start_of(block + 1) - offset);
    fill_in(pieces[count], excerpts[count], block, offset - layout.start_of(block), size,
            length < least_bytes_ ? least_bytes_ - 1 : 0, part_.at);
    ++count;
    cut_bytes_ += size;
    part_.at += size;
  }
  return count;
}

// Each row is one piece or two.
template <bool kIsPadded>
std::size_t Cutter::cut_short_rows(std::span<Piece> pieces, Excerpt* excerpts) {
  const RowPart part = part_;  // Copies, which stay in registers across stores.
  const ByteLayout layout = kIsPadded ? part.region->layout() : ByteLayout();
  const std::uint64_t spare = part.row_bytes < least_bytes_ ? least_bytes_ - 1 : 0;
  std::size_t count = 0;
  std::size_t range = range_;
  std::uint64_t at = part.at;
  for (; range != part.ids.size() && count != pieces.size(); ++range, at += part.row_bytes) {
    const std::uint64_t offset = part.offset(range);
    const std::uint64_t block = layout.block_of(offset);
    const std::uint64_t rest_of_block = layout.start_of(block + 1) - offset;
    const std::uint64_t size = std::min(part.row_bytes, rest_of_block);
    if (size != part.row_bytes && count + 1 == pieces.size()) break;
    fill_in(pieces[count], excerpts[count], block, offset - layout.start_of(block), size, spare,
            at);
    if (spare != 0 && size == part.row_bytes) {
      // The rows that follow it in the same piece, as a list's do, need no lookup of their own.
      std::uint64_t joined = size;
      std::uint64_t room = pieces[count].length - excerpts[count].skip;
      if (kIsPadded) room = std::min(room, rest_of_block);  // A piece may end in the padding.
      for (; range + 1 != part.ids.size() && part.offset(range + 1) == offset + joined &&
             joined + size <= room;
           ++range, at += size) {
        joined += size;
      }
      excerpts[count].size = joined;
    }
    ++count;
    if (size == part.row_bytes) continue;
    fill_in(pieces[count], excerpts[count], block + 1, 0, part.row_bytes - size, spare, at + size);
    ++count;
  }
  range_ = range;
  part_.at = at;
  return count;
}

Piece Cutter::first_of(const RowPart& part, std::size_t index, std::size_t block_bytes) {
  std::array<Piece, 2> pieces;
  std::array<Excerpt, 2> excerpts;
  Cutter(part.slice(index, 1), block_bytes).cut(pieces, excerpts.data());
  return pieces[0];
}

}  // namespace ff
