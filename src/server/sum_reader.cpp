#include "server/sum_reader.h"

#include "protocol/bag_sums.h"
#include "server/part_reader.h"

namespace ff {
namespace {

class SumReader {
 public:
  SumReader(ReadAccess& access, const ReadOrder& order, AnswerRange range, Outlet& outlet)
      : access_(access),
        order_(order),
        range_(range),
        outlet_(outlet),
        room_(outlet.room(range.bytes)) {}

  // What it found under a view that has since been replaced may have been deleted or moved.
  void read() {
    for (const ReadView* view = nullptr; view != &access_.view();) {
      view = &access_.view();
      std::memset(room_.data(), 0, range_.bytes);
      done_bytes_ = check_ = 0;
      gaps_.clear();
      for_each_part(access_, *view, order_, range_, std::bind_front(&SumReader::read_part, this));
    }
  }

  // The gaps go first, since the asker stops listening once it has all the bytes.
  void send(std::uint32_t waited_us) {
    for (const AnswerRange& gap : gaps_) {
      outlet_.send(Gap{order_.head.id, gap, access_.view().map->epoch, Reason::kDropped});
    }
    outlet_.send(Fragment{order_.head.id, range_, check_, waited_us, {room_.first(range_.bytes)}});
  }

 private:
  void read_part(PartReader& reader, std::size_t first, std::size_t end) {
    const GatherPart& part = order_.head.parts[order_.part_of(first)];
    const auto element = static_cast<ff_element>(part.summed_as);
    const std::size_t row_bytes = order_.pieces[first].length;
    const std::size_t width = row_bytes / stored_bytes(element);
    const std::size_t bytes = sum_bytes(element, row_bytes);
    alignas(kCacheLine) std::array<std::byte, kBlockBytes> row;
    SumCheck check(part.region);
    const auto pieces = std::span(order_.pieces).subspan(first, end - first);
    reader.for_each(pieces, /*will_copy=*/true, [&](std::size_t at, Block* block) {
      std::byte* const sum = &room_[done_bytes_];
      if (reader.read_checked(pieces[at], block, row.data())) {
        add_row(element, width, row.data(), sum);
        check.add(pieces[at].piece());
      } else {
        leave_out(first + at);
      }
      if (at + 1 != pieces.size() && order_.joins_sum[first + at + 1] != 0) return;
      check_ += std::exchange(check, SumCheck(part.region)).of({sum, bytes});
      done_bytes_ += bytes;
    });
  }

  void leave_out(std::uint32_t piece) {
    if (gaps_.empty() || gaps_.back().first_piece + gaps_.back().pieces != piece) {
      gaps_.push_back({.first_piece = piece, .offset = range_.offset});
    }
    ++gaps_.back().pieces;
  }

  ReadAccess& access_;
  const ReadOrder& order_;
  const AnswerRange range_;
  Outlet& outlet_;
  const std::span<std::byte> room_;
  std::uint32_t done_bytes_ = 0;
  std::uint32_t check_ = 0;
  absl::InlinedVector<AnswerRange, 8> gaps_;
};

}  // namespace

void read_sums(ReadAccess& access, const ReadOrder& order, AnswerRange range,
               std::uint32_t waited_us, Outlet& outlet) {
  SumReader reader(access, order, range, outlet);
  reader.read();
  reader.send(waited_us);
}

}  // namespace ff
