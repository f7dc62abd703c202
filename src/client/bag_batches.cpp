#include "client/bag_batches.h"

#include "base/invariant.h"
#include "base/knob.h"

namespace ff {
namespace {

// Beyond this no further table joins a batch, so that the servers work while the next is packed.
constexpr std::size_t kSharedBatchBytes = 2 * kMaxWriteBytes;
// The rest of a batch is for its sections.
constexpr std::size_t kMostVectorBytes = BagBatches::kUnbrokenVectorBytes + kSharedBatchBytes;
constexpr std::size_t kMostListBytes = kMostBagBatchBytes / 4;
constexpr std::size_t kMostSectionsBytes = kMostListBytes + kMostBagSections * sizeof(SectionHead);
// Once expanded. A section has an eighth of kMaxWriteBytes or more, but for each run's last.
constexpr std::size_t kMostRowsBytes = kMostBagSections / 2 * (kMaxWriteBytes / 8);
constexpr std::size_t kRowHeadsBytes = sizeof(BlockHead) + sizeof(PatchHead);
static_assert(kMostVectorBytes / BagBatches::kLeastVectorBytes <=
              std::numeric_limits<VectorNumber>::max());
static_assert(kMostVectorBytes + kMostSectionsBytes + kBlockBytes <= kMostBagBatchBytes);

}  // namespace

// The longest come first, since they give the servers the most work for their bytes.
void BagBatches::add(std::uint32_t source, const SectionHead& head, const BagStep& step) {
  for (const auto& [server, rows] : step.shares()) {
    std::deque<Rest>& queue = queues_[server];
    const auto order = [&](const BagStep& each) {
      const long k = knob(6, 0), n = each.row_count();
      return std::pair(each.vector_bytes(), k == 1 ? -n : k == 2 ? 0 : k == 3 ? (server % 2 ? n : -n) : n);
    };
    const auto place = std::ranges::upper_bound(
        queue, order(step), std::greater(),
        [&](const Rest& rest) { return order(*tables_[rest.table].step); });
    queue.insert(place, {static_cast<std::uint32_t>(tables_.size()), rows});
  }
  tables_.push_back({source, &step});
  heads_.emplace_back(head).role = SectionRole::kUsesVectors;
}

BagBatches::Queues::iterator BagBatches::next_queue() {
  const auto next = queues_.upper_bound(last_server_);
  return next != queues_.end() ? next : queues_.begin();
}

std::size_t BagBatches::planned_bytes() const {
  return vectors_.size() * vector_bytes_ + rows_ * kRowHeadsBytes + listed_ * sizeof(VectorNumber);
}

std::size_t BagBatches::plan_batch(RouteOf route_of, WritePlan::OnBlock on_block) {
  if (!lists_) {
    lists_ = std::make_unique_for_overwrite<VectorNumber[]>(kMostListBytes / sizeof(VectorNumber));
    sections_ = std::make_unique_for_overwrite<std::byte[]>(kMostSectionsBytes + kMaxWriteBytes);
  }
  const auto entry = next_queue();
  auto& [server, queue] = *entry;
  last_server_ = server;
  vector_bytes_ = tables_[queue.front().table].step->vector_bytes();
  vectors_.clear();
  piles_.clear();
  listed_ = rows_ = runs_ = sections_bytes_ = 0;
  WritePlan plan(heads_);
  while (!queue.empty() && planned_bytes() < (std::size_t)knob(1,256)*1024 &&
         tables_[queue.front().table].step->vector_bytes() == vector_bytes_) {
    take(queue.front(), plan, route_of);
    if (!queue.front().rows.empty()) break;
    queue.pop_front();
  }
  if (queue.empty()) queues_.erase(entry);

  const auto on_own_block = [&](std::uint32_t table, std::uint32_t block, std::size_t bytes) {
    on_block(tables_[table].source, block, bytes);
  };
  while (plan.has_batch()) {
    sections_bytes_ += plan.pack({&sections_[sections_bytes_], kMaxWriteBytes}, on_own_block);
  }
  FF_ASSERT(plan.is_packed() && sections_bytes_ <= kMostSectionsBytes);
  return sizeof(SectionHead) + vectors_.size() * vector_bytes_ + sizeof(std::uint32_t) +
         sections_bytes_;
}

void BagBatches::take(Rest& rest, WritePlan& plan, RouteOf route_of) {
  const BagStep& step = *tables_[rest.table].step;
  const std::size_t first_vector = vectors_.size();
  if (numbers_.size() < step.bag_count()) numbers_.resize(step.bag_count());
  for (; !rest.rows.empty(); rest.rows = rest.rows.subspan(1), ++rows_) {
    const BagStep::Row& row = rest.rows.front();
    const std::span<const std::uint32_t> bags = step.bags_of(row.number);
    const std::size_t uses = row.is_alone ? 1 : bags.size();
    if ((vectors_.size() + uses) * vector_bytes_ > kMostVectorBytes ||
        (rows_ + 1) * kRowHeadsBytes + (listed_ + uses) * sizeof(VectorNumber) > kMostListBytes ||
        (rows_ + 1) * (kRowHeadsBytes + vector_bytes_) > kMostRowsBytes ||
        runs_ == kMostBagSections / 2) {
      break;
    }
    const std::span list(&lists_[std::exchange(listed_, listed_ + uses)], uses);
    if (row.is_alone) {
      list[0] = vectors_.size();
      vectors_.push_back({&step, row.number, true});
    }
    for (std::size_t at = 0; at < uses && !row.is_alone; ++at) {
      std::uint32_t& number = numbers_[bags[at]];
      if (number == 0) {
        vectors_.push_back({&step, bags[at]});
        number = vectors_.size();
      }
      list[at] = number - 1;
    }
    if (row.shard >= piles_.size()) piles_.resize(row.shard + 1);
    WritePlan::Pile*& pile = piles_[row.shard];
    if (pile == nullptr) pile = &plan.pile(route_of(row.shard));
    runs_ += pile->ends_with(rest.table) ? 0 : 1;
    pile->add(rest.table, {std::as_bytes(list).data(), row.piece.block, row.piece.offset,
                           static_cast<std::uint16_t>(list.size_bytes())});
  }
  for (const Vector& vector : std::span(vectors_).subspan(first_vector)) {
    if (!vector.is_of_row) numbers_[vector.number] = 0;
  }
}

// The checksum is of the copy, so that it fits even if another thread is changing the gradients.
void BagBatches::pack_batch(std::span<std::byte> room) const {
  const std::span vectors = room.subspan(sizeof(SectionHead), vectors_.size() * vector_bytes_);
  for (std::byte* next = vectors.data(); const auto& [step, number, is_of_row] : vectors_) {
    if (is_of_row) {
      step->sum_gradients(number, 1, next);
    } else {
      std::memcpy(next, step->vector_of_bag(number), vector_bytes_);
    }
    next += vector_bytes_;
  }
  const std::uint32_t crc = vectors_checksum(vectors);
  const SectionHead head{.bytes = static_cast<std::uint32_t>(vectors.size() + sizeof crc),
                         .role = SectionRole::kHasVectors};
  std::memcpy(room.data(), &head, sizeof head);
  std::memcpy(vectors.data() + vectors.size(), &crc, sizeof crc);
  std::memcpy(&room[sizeof head + head.bytes], sections_.get(), sections_bytes_);
}

}  // namespace ff
