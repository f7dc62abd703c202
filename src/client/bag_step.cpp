#include "client/bag_step.h"

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <numeric>

#include "base/invariant.h"
#include "reading/bag_cover.h"

namespace ff {
namespace {

// Bags must save one byte in so many, since they also move work to the servers.
constexpr std::size_t kBytesPerSaving = 8;
// What one more message to a server is worth.
constexpr std::size_t kMessageBytes = kBlockBytes;
// Shorter gradients save too little beside their patches' heads.
constexpr std::size_t kLeastVectorBytes = 32;
// The rest of a batch is for its sections.
constexpr std::size_t kMostVectorBytes = kMostBagBatchBytes / 8 * 5;
constexpr std::size_t kMostListBytes = kMostBagBatchBytes / 4;
// Once expanded. A section has an eighth of kMaxWriteBytes or more, but for each route's last.
constexpr std::size_t kMostRowsBytes = kMostBagSections / 2 * (kMaxWriteBytes / 8);
constexpr std::size_t kRowHeadsBytes = sizeof(BlockHead) + sizeof(PatchHead);
static_assert(kMostVectorBytes / kLeastVectorBytes <= std::numeric_limits<VectorNumber>::max());

}  // namespace

BagStep::BagStep(const RowPart& rows, const StepTerms& terms, const ff_bags& bags,
                 const LeaseTable& leases)
    : terms_(terms), element_(terms.real_bytes() == sizeof(double) ? FF_FLOAT64 : FF_FLOAT32) {
  const std::size_t count = rows.ids.size();
  bags_.assign(bags, count, terms.input_bytes(), element_);
  counts_.resize(count);
  list_bags_of_rows();
  if (choose(rows, leases) &&
      have_finite_sums(bags_.vectors(), bags.count, terms.columns, element_ == FF_FLOAT64)) {
    sort_by_server();
    numbers_.resize(bags.count);
    return;
  }
  rows_gradients_ = std::make_unique_for_overwrite<std::byte[]>(count * terms.input_bytes());
  sum_gradients(0, count, rows_gradients_.get());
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

bool BagStep::choose(const RowPart& rows, const LeaseTable& leases) {
  const BagLists lists = bags_.lists();
  const std::size_t bytes = terms_.input_bytes();
  const std::size_t count = counts_.size();
  const std::uint32_t shards = leases.routes.shard_count();
  if (lists.starts[lists.bags] <= lists.bags || bytes < kLeastVectorBytes || shards == 0 ||
      count * bytes <= kDemandLaneBytes) {
    return false;
  }
  // A server's vectors may not fit one batch, and then a row of many bags would send each again.
  const std::size_t most_uses =
      lists.bags * bytes <= kMostVectorBytes * 3 / 4 ? kMostRowVectors : 1;
  const ByteLayout layout = rows.region->layout();
  std::bitset<kMaxServers> servers;
  rows_.resize(count);
  is_alone_.resize(count);
  for (std::size_t at = 0; at < count; ++at) {
    Row& row = rows_[at];
    row.piece = piece_at(layout, rows.offset(at), rows.row_bytes);
    row.shard = rows.region->shard_of(row.piece.block, shards);
    if (row.shard >= shards) return false;  // The agent has yet to hear of it.
    row.server = leases.copies(row.shard).first % kMaxServers;
    servers.set(row.server);
    is_alone_[at] = counts_[at] == 0 || counts_[at] > most_uses ? 1 : 0;
  }
  std::vector<RowUse> uses(lists.starts[lists.bags]);
  for (std::uint32_t bag = 0; bag < lists.bags; ++bag) {
    for (std::uint32_t at = lists.starts[bag]; at < lists.starts[bag + 1]; ++at) {
      uses[at] = {bag, lists.places[at], rows_[lists.places[at]].server};
    }
  }
  const std::size_t groups = BagCover().choose(uses, counts_.data(), is_alone_.data());
  std::size_t bags_bytes = groups * bytes + servers.count() * kMessageBytes;
  for (std::size_t at = 0; at < count; ++at) {
    bags_bytes += is_alone_[at] != 0 ? bytes : counts_[at] * sizeof(VectorNumber);
  }
  return bags_bytes + count * bytes / kBytesPerSaving < count * bytes;
}

// Rows keep their order, which as a rule is that of their first bags.
void BagStep::sort_by_server() {
  std::array<std::uint32_t, kMaxServers> starts{};
  for (const Row& row : rows_) ++starts[row.server];
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
  order_.resize(rows_.size());
  for (std::uint32_t at = 0; at < rows_.size(); ++at) order_[starts[rows_[at].server]++] = at;
}

std::size_t BagStep::plan_batch(const SectionHead& head, RouteOf route_of,
                                WritePlan::OnBlock on_block) {
  for (const Vector& vector : vectors_) {
    if (!vector.is_of_row) numbers_[vector.number] = 0;
  }
  vectors_.clear();
  lists_.clear();
  // The cuts point into it.
  lists_.reserve(std::min(row_bags_.size() + rows_.size(), kMostListBytes));
  SectionHead own = head;
  own.role = SectionRole::kUsesVectors;
  WritePlan plan({own});
  absl::flat_hash_map<ShardId, WritePlan::Pile*> piles;
  const std::size_t bytes = terms_.input_bytes();
  const ServerId server = rows_[order_[next_]].server;
  for (std::size_t rows = 1; has_batch() && rows_[order_[next_]].server == server; ++rows) {
    const std::uint32_t at = order_[next_];
    const std::size_t uses = is_alone_[at] != 0 ? 1 : counts_[at];
    if ((vectors_.size() + uses) * bytes > kMostVectorBytes ||
        rows * kRowHeadsBytes + (lists_.size() + uses) * sizeof(VectorNumber) > kMostListBytes ||
        rows * (kRowHeadsBytes + bytes) > kMostRowsBytes || piles.size() == kMostBagSections / 2) {
      break;
    }
    ++next_;
    if (is_alone_[at] != 0) {
      lists_.push_back(vectors_.size());
      vectors_.push_back({at, true});
    } else {
      for (const std::uint32_t bag : bags_of(at)) {
        if (numbers_[bag] == 0) {
          vectors_.push_back({bag});
          numbers_[bag] = vectors_.size();
        }
        lists_.push_back(numbers_[bag] - 1);
      }
    }
    const Row& row = rows_[at];
    WritePlan::Pile*& pile = piles[row.shard];
    if (pile == nullptr) pile = &plan.pile(route_of(row.shard));
    const Bytes list = std::as_bytes(std::span(lists_).last(uses));
    pile->add(0, {list.data(), row.piece.block, row.piece.offset,
                  static_cast<std::uint16_t>(list.size())});
  }
  sections_.clear();
  const auto room = std::make_unique_for_overwrite<std::byte[]>(kMaxWriteBytes);
  while (plan.has_batch()) {
    const std::size_t used = plan.pack({room.get(), kMaxWriteBytes}, on_block);
    sections_.insert(sections_.end(), room.get(), room.get() + used);
  }
  FF_ASSERT(plan.is_packed());
  return sizeof(SectionHead) + vectors_.size() * bytes + sizeof(std::uint32_t) + sections_.size();
}

// The checksum is of the copy, so that it fits even if another thread is changing the gradients.
void BagStep::pack_batch(std::span<std::byte> room) const {
  const std::size_t bytes = terms_.input_bytes();
  const std::span vectors = room.subspan(sizeof(SectionHead), vectors_.size() * bytes);
  for (std::byte* next = vectors.data(); const Vector& vector : vectors_) {
    if (vector.is_of_row) {
      sum_gradients(vector.number, 1, next);
    } else {
      std::memcpy(next, bags_.vectors()[vector.number], bytes);
    }
    next += bytes;
  }
  const std::uint32_t crc = vectors_checksum(vectors);
  const SectionHead head{.bytes = static_cast<std::uint32_t>(vectors.size() + sizeof crc),
                         .role = SectionRole::kHasVectors};
  std::memcpy(room.data(), &head, sizeof head);
  std::memcpy(vectors.data() + vectors.size(), &crc, sizeof crc);
  std::memcpy(&room[sizeof head + head.bytes], sections_.data(), sections_.size());
}

}  // namespace ff
