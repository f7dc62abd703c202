#include "server/range_reader.h"

#include "server/part_reader.h"

namespace ff {
namespace {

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
      for_each_part(access_, *view, order_, range_, std::bind_front(&RangeReader::read_part, this));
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
  using Outcome = PartReader::Outcome;
  using Kind = PartReader::Kind;

  // Neighbours with the same outcome. A piece that is referred stands alone.
  struct Run {
    AnswerRange range;
    Outcome outcome;
    std::uint32_t sum = 0;
  };

  void read_part(PartReader& reader, std::size_t first, std::size_t end) {
    const auto pieces = std::span(order_.pieces).subspan(first, end - first);
    reader.for_each(pieces, room_ != nullptr, [&](std::size_t at, Block* block) {
      const AnswerRange& last = runs_.back().range;
      const AnswerRange range{last.first_piece + last.pieces, 1, last.offset + last.bytes,
                              pieces[at].length};
      std::byte* out = room_ != nullptr ? room_ + (range.offset - range_.offset) : nullptr;
      Bytes page;
      std::uint32_t sum = 0;
      const Outcome outcome = reader.read(pieces[at], block, out, page, sum);
      if (room_ == nullptr) pages_[range.first_piece - range_.first_piece] = page;
      note({range, outcome, sum});
    });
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
