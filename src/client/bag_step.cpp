#include "client/bag_step.h"

#include <bitset>
#include <numeric>

#include "client/bag_batches.h"
#include "reading/bag_cover.h"

namespace ff {
namespace {

// Bags must save one byte in so many, since they also move work to the servers.
constexpr std::size_t kBytesPerSaving = 8;
// What one more message to a server is worth.
constexpr std::size_t kMessageBytes = kBlockBytes;

}  // namespace

BagStep::BagStep(const RowPart& rows, const StepTerms& terms, const ff_bags& bags)
    : ranges_(rows),
      terms_(terms),
      element_(terms.real_bytes() == sizeof(double) ? FF_FLOAT64 : FF_FLOAT32),
      counts_(rows.ids.size()) {
  bags_.assign(bags, rows.ids.size(), terms.input_bytes(), element_);
  list_bags_of_rows();
}

// A table that saves nothing goes along with the others, since it then needs no messages of its
// own.
void BagStep::plan(std::span<BagStep* const> steps, const LeaseTable& leases) {
  std::size_t rows_bytes = 0;
  for (const BagStep* step : steps) rows_bytes += step->row_count() * step->vector_bytes();
  if (rows_bytes <= kDemandLaneBytes || std::ranges::none_of(steps, &BagStep::has_long_bags))
    return;
  std::size_t bytes = 0;
  std::bitset<kMaxServers> servers;
  for (BagStep* step : steps) {
    bytes += step->divide(leases);
    for (const Share& share : step->shares_) servers.set(share.server);
  }
  if (bytes + servers.count() * kMessageBytes + rows_bytes / kBytesPerSaving < rows_bytes) return;
  for (BagStep* step : steps) step->shares_.clear();
}

const std::byte* BagStep::rows_gradients() {
  rows_gradients_ = std::make_unique_for_overwrite<std::byte[]>(row_count() * vector_bytes());
  sum_gradients(0, row_count(), rows_gradients_.get());
  return rows_gradients_.get();
}

void BagStep::list_bags_of_rows() {
  const BagLists lists = bags_.lists();
  const std::span places(lists.places, lists.starts[lists.bags]);
  for (const std::uint32_t row : places) ++counts_[row];
  // Each row's entry moves from the start of its list to the start of the next one's.
  row_starts_.resize(counts_.size() + 1);
  std::exclusive_scan(counts_.begin(), counts_.end(), row_starts_.begin() + 1, 0U);
  row_bags_.resize(places.size() + kRowsAhead);
  for (std::uint32_t bag = 0; bag < lists.bags; ++bag) {
    for (std::uint32_t at = lists.starts[bag]; at < lists.starts[bag + 1]; ++at) {
      row_bags_[row_starts_[places[at] + 1]++] = bag;
    }
  }
}

void BagStep::sum_gradients(std::size_t first_row, std::size_t rows, std::byte* out) const {
  const BagLists lists{.places = row_bags_.data(),
                       .starts = &row_starts_[first_row],
                       .bags = rows,
                       .width = terms_.columns};
  sum_rows(lists, element_, bags_.vectors(),
           {out, static_cast<std::ptrdiff_t>(terms_.input_bytes())});
}

std::size_t BagStep::divide(const LeaseTable& leases) {
  const std::size_t bytes = vector_bytes();
  const std::size_t count = row_count();
  const std::uint32_t shards = leases.routes.shard_count();
  if (bytes < BagBatches::kLeastVectorBytes || shards == 0 ||
      !have_finite_sums(bags_.vectors(), bag_count(), terms_.columns, element_ == FF_FLOAT64)) {
    return count * bytes;
  }
  const RowPart ranges = ranges_;  // Copies, which stay in registers across stores.
  const ByteLayout layout = ranges.region->layout();
  std::vector<Row> rows(count);
  std::vector<ServerId> servers(count);
  std::array<std::uint32_t, kMaxServers> starts{};
  for (std::uint32_t at = 0; at < count; ++at) {
    const Piece piece = piece_at(layout, ranges.offset(at), ranges.row_bytes);
    const ShardId shard = ranges.region->shard_of(piece.block, shards);
    if (shard >= shards) return count * bytes;  // The agent has yet to hear of it.
    rows[at] = {piece, at, shard};
    ++starts[servers[at] = leases.copies(shard).first % kMaxServers];
  }
  std::vector<std::uint8_t> is_alone(count, 1);
  std::size_t total = cover(servers, is_alone) * bytes;

  rows_.resize(count);
  for (std::uint32_t server = 0, start = 0; start < count; ++server) {
    const auto own = std::span(rows_).subspan(start, starts[server]);
    if (!own.empty()) shares_.push_back({static_cast<ServerId>(server), own});
    start += std::exchange(starts[server], start);
  }
  for (std::size_t at = 0; at < count; ++at) {
    Row& row = rows_[starts[servers[at]]++] = rows[at];
    row.is_alone = is_alone[at] != 0;
    total += row.is_alone ? bytes + sizeof(VectorNumber) : counts_[at] * sizeof(VectorNumber);
  }
  return total;
}

std::size_t BagStep::cover(std::span<const ServerId> servers,
                           std::span<std::uint8_t> is_alone) const {
  if (!has_long_bags()) return 0;
  const BagLists lists = bags_.lists();
  // A server's vectors may not fit one batch, and then a row of many bags would send each again.
  const std::size_t most_uses =
      lists.bags * vector_bytes() <= BagBatches::kUnbrokenVectorBytes ? kMostRowVectors : 1;
  for (std::size_t at = 0; at < counts_.size(); ++at) {
    is_alone[at] = counts_[at] == 0 || counts_[at] > most_uses ? 1 : 0;
  }
  const std::size_t count = lists.starts[lists.bags];
  const auto uses = std::make_unique_for_overwrite<RowUse[]>(count);
  for (std::uint32_t bag = 0; bag < lists.bags; ++bag) {
    for (std::uint32_t at = lists.starts[bag]; at < lists.starts[bag + 1]; ++at) {
      uses[at] = {bag, lists.places[at], servers[lists.places[at]]};
    }
  }
  return BagCover().choose({uses.get(), count}, counts_.data(), is_alone.data());
}

}  // namespace ff
