#include "server/payment.h"

namespace ff {
namespace {

struct Item {
  std::int64_t offset = 0;
  Bytes bytes;
  BlockHead owner;
};

// They were when the payment began. But a repair replaces a block's debts, and those are due only
// once it has been committed again.
bool are_due(const BlockDebts& debts, RegionId table, const PaidBlock& block) {
  const BlockKey key{table, block.head.block};
  Bytes others = debts.of(key).subspan(debts.due(key).size());
  const auto first = take_debt(others);
  return !first || first->head.sequence > block.sequence;
}

// By rising offset, and only the last for each.
std::optional<std::vector<Item>> due_items(const BlockDebts& debts, const Paid& paid) {
  std::vector<Item> items;
  items.reserve(2 * paid.blocks.size());
  for (const PaidBlock& block : paid.blocks) {
    if (!are_due(debts, paid.region, block)) return std::nullopt;
    const std::ptrdiff_t first = std::ssize(items);
    for (Bytes rest = debts.due({paid.region, block.head.block});
         const auto debt = take_debt(rest);) {
      if (!debt->is_intact()) return std::nullopt;
      if (debt->head.state == paid.state)
        items.push_back({debt->head.offset, debt->bytes(), block.head});
    }
    std::sort(items.begin() + first, items.end(), [](const Item& left, const Item& right) {
      return std::pair(left.offset, right.bytes.data()) <
             std::pair(right.offset, left.bytes.data());
    });
  }
  items.erase(
      std::unique(items.begin(), items.end(),
                  [](const Item& left, const Item& right) { return left.offset == right.offset; }),
      items.end());
  return items;
}

class PatchWriter {
 public:
  PatchWriter(RegionId region, std::size_t bytes) : region_(region) { patches_.reserve(bytes); }

  void add(const BlockHead& head, std::size_t offset, Bytes bytes) {
    if (patches_.empty() || head.block != last_.block) {
      last_at_ = patches_.size();
      append_head(patches_, last_ = head);
    }
    append_head(
        patches_,
        PatchHead{static_cast<std::uint16_t>(offset), static_cast<std::uint16_t>(bytes.size()),
                  patch_checksum({region_, head.block}, PatchOp::kSet, offset, bytes)});
    patches_.insert(patches_.end(), bytes.begin(), bytes.end());
    last_.bytes += sizeof(PatchHead) + bytes.size();
    std::memcpy(&patches_[last_at_], &last_, sizeof last_);
  }
  std::vector<std::byte> take() { return std::move(patches_); }

 private:
  RegionId region_;
  std::vector<std::byte> patches_;
  BlockHead last_;
  std::size_t last_at_ = 0;
};

}  // namespace

std::optional<std::vector<std::byte>> Payment::patches(const BlockDebts& debts,
                                                       const RegionShape& shape, Bytes left) {
  const auto items = due_items(debts, paid);
  if (!items) return std::nullopt;
  if (items->empty()) return std::vector<std::byte>();
  const bool is_first = !std::exchange(has_begun, true);
  std::vector<std::uint32_t> unpaid;
  for (PatchReader reader(left); const auto block = reader.next();)
    unpaid.push_back(block->head.block);

  PatchWriter writer(paid.state, items->size() * (sizeof(BlockHead) + sizeof(PatchHead) +
                                                  items->front().bytes.size()));
  std::int64_t end = 0;
  for (const Item& item : *items) {
    if (item.offset < end) return std::nullopt;  // Only a program that mixes up layouts does that.
    end = item.offset + std::ssize(item.bytes);
    Bytes rest = item.bytes;
    shape.layout().for_each_part(
        item.offset, rest.size(), [&](std::uint32_t block, std::size_t offset, std::size_t length) {
          if (is_first || std::ranges::binary_search(unpaid, block)) {
            writer.add({block, item.owner.epoch, item.owner.shard}, offset, rest.first(length));
          }
          rest = rest.subspan(length);
        });
  }
  return writer.take();
}

}  // namespace ff
