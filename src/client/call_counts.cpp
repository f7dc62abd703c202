#include "client/call_counts.h"

namespace ff {

void CallCounts::note_size(TableNumber table, std::uint64_t size_bytes) const {
  std::atomic<std::uint64_t>& known = writer_.counters().tables[table].size_bytes;
  if (table != kOtherTables && known.load(std::memory_order_relaxed) < size_bytes) {
    known.store(size_bytes, std::memory_order_relaxed);
  }
}

// A call that starts over with the next agent has lost its parts.
void CallCounts::miss_of_part(std::size_t part, std::uint64_t bytes, bool is_batched) {
  if (part >= shares_.size()) return;
  note_size(shares_[part].table, shares_[part].size_bytes);
  shares_[part].missed_bytes += bytes;
  writer_.add(shares_[part].table, Count::kMissedBytes, bytes);
  if (is_batched) writer_.add(shares_[part].table, Count::kBatchedBytes, bytes);
}

void CallCounts::add_to_parts(Count what, std::uint64_t amount) const {
  const auto weight =
      std::ranges::any_of(shares_, &Share::missed_bytes) ? &Share::missed_bytes : &Share::bytes;
  std::uint64_t left = 0;
  for (const Share& share : shares_) left += share.*weight;
  for (const Share& share : shares_) {
    if (left == 0) return;
    const auto part = static_cast<std::uint64_t>(__uint128_t{amount} * (share.*weight) / left);
    writer_.add(share.table, what, part);
    amount -= part;
    left -= share.*weight;
  }
}

void CallCounts::charge_parts(Nanos waited_ns) const {
  add_to_parts(Count::kReadWaitNs, waited_ns);
  for (const Share& share : shares_) {
    if (share.missed_bytes != 0) writer_.add(share.table, Count::kWaitingReads, 1);
  }
}

void CallCounts::charge(const RegionHandle& region, Count wait) const {
  const Nanos waited_ns = take_waited_ns();
  if (waited_ns == 0) return;
  add(region, wait, waited_ns);
  if (wait == Count::kReadWaitNs) add(region, Count::kWaitingReads, 1);
}

}  // namespace ff
