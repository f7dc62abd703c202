// The C ABI's sums over bags of rows.
#include "base/thread_spare.h"
#include "client/c_api_rows.h"
#include "client/checked_bags.h"
#include "client/keyed/calls.h"
#include "client/row_reads.h"
#include "protocol/state_layout.h"

namespace ff {
namespace {

// A thread keeps its memory for its next call, but not after one of more ids than this.
constexpr std::size_t kMostKeptUses = std::size_t{1} << 21;

class Pooling {
 public:
  void check(std::span<const ff_pooling> given) {
    parts_.clear();
    uses_ = 0;
    if (bags_.size() < given.size()) bags_.resize(given.size());
    if (ids_.size() < given.size()) ids_.resize(given.size());
    for (std::size_t at = 0; at < given.size(); ++at) {
      const ff_pooling& each = given[at];
      if (!is_float(each.element) || each.rows.stops != nullptr) {
        fail(FF_INVALID, "only single rows of floats can be added up");
      }
      const auto element = static_cast<ff_element>(each.element);
      bags_[at].assign(each.bags, each.rows.count, each.rows.row_bytes, element);
      ff_rows rows = each.rows;  // The sums may be written over the ids.
      if (rows.count != 0) require(rows.ids);
      ids_[at].assign(rows.ids, rows.ids + rows.count);
      rows.ids = ids_[at].data();
      RowPart part = checked_part(rows, given[0].rows, /*needs_data=*/false);
      part.row_bytes = rows.row_bytes;
      part.is_uncached = each.will_change != 0 && part.region->sealed_epoch == 0;
      parts_.push_back({part, bags_[at].lists(), element, bags_[at].vectors()});
      uses_ += bags_[at].lists().starts[each.bags.count] + rows.count;
    }
  }

  // False if they must be read as rows.
  bool pool_in_place(std::span<const ff_pooling> given, Cursor& cursor) {
    const auto has_own_pieces = [](const BagPart& part) {
      const RowPart& rows = part.rows;
      return rows.row_bytes >= kLeastPieceBytes && rows.row_bytes <= kBlockBytes &&
             !rows_span_blocks(*rows.region, rows.first_byte, rows.row_bytes);
    };
    if (!std::ranges::all_of(parts_, has_own_pieces)) return false;
    for (std::size_t at = 0; at < given.size(); ++at) {
      cursor.rows().parts().add(parts_[at].rows, given[at].rows.region->handle);
    }
    return cursor.rows().pool(reading_, parts_);
  }

  ff_status pool_copies(std::span<const ff_pooling> given) const {
    std::vector<ff_rows> reads;
    std::vector<std::uint8_t> will_change;
    std::vector<std::unique_ptr<std::byte[]>> copies;
    for (std::size_t at = 0; at < given.size(); ++at) {
      ff_rows& rows = reads.emplace_back(given[at].rows);
      copies.push_back(std::make_unique_for_overwrite<std::byte[]>(rows.count * rows.row_bytes));
      rows.ids = ids_[at].data();
      rows.data = copies.back().get();
      will_change.push_back(given[at].will_change != 0 ? 1 : 0);
    }
    const ff_status status = ff_read_rows_to_change(reads.data(), reads.size(), will_change.data());
    for (std::size_t at = 0; at < parts_.size() && status == FF_OK; ++at) {
      const BagPart& part = parts_[at];
      const Matrix rows{copies[at].get(), static_cast<std::ptrdiff_t>(part.rows.row_bytes)};
      sum_rows(part.lists, part.element, rows, part.out);
    }
    return status;
  }

  [[nodiscard]] bool is_worth_keeping() const { return uses_ <= kMostKeptUses; }

 private:
  std::vector<CheckedBags> bags_;
  std::vector<std::vector<std::uint64_t>> ids_;
  std::vector<BagPart> parts_;
  std::size_t uses_ = 0;
  BagReading reading_;
};

}  // namespace
}  // namespace ff

ff_status ff_pool_rows(const ff_pooling* parts, size_t count) {
  return ff::guarded([&] {
    if (count == 0) return FF_OK;
    ff::require(parts);
    if (ff::keyed::have_keys(parts, count)) return ff::keyed::pool_rows({parts, count});
    ff::Cursor& cursor = ff::begin_rows_call(parts->rows.region);
    auto pooling = ff::ThreadSpare<ff::Pooling>::take();
    const std::span given(parts, count);
    pooling->check(given);
    const ff_status status =
        pooling->pool_in_place(given, cursor) ? FF_OK : pooling->pool_copies(given);
    if (pooling->is_worth_keeping()) ff::ThreadSpare<ff::Pooling>::keep(std::move(pooling));
    return status;
  });
}
