// What a job has of the node's memory for the buffers in its rings that its requests have used.
// Those could grow to tens of GiB, at a pace that the program sets.
#pragma once

#include <bitset>

#include "agent_daemon/item_charge.h"
#include "agent_daemon/ring_reader.h"

namespace ff {

class MemoryCharge {
 public:
  static constexpr std::uint64_t kFreeBlocks = Charge::kFreeBlocks;
  static_assert(sizeof(Channel) <= kFreeBlocks * kBlockBytes);

  // The allowances must outlive this.
  MemoryCharge(Allowance& buffers, Allowance& caches, TenantId tenant)
      : rings_(buffers, caches, tenant),
        request_buffers_(buffers, caches, tenant),
        channels_(buffers, caches, tenant),
        buffer_heads_(buffers, caches, tenant) {}

  [[nodiscard]] Charge& for_request_buffers() { return request_buffers_; }
  // How many of so many the agent may look at. Any thread may call these two.
  std::uint32_t allow_channels(std::uint32_t count) {
    return channels_.allow(count, ring_blocks_.load(std::memory_order_relaxed));
  }
  std::uint32_t allow_request_buffers(std::uint32_t count) { return buffer_heads_.allow(count, 0); }
  // False if its buffer is new, and the tenant has no room for it. From one thread at a time.
  bool admit(const RingRequest& request) {
    if (request.kind != RequestKind::kPatch) return pay(paid_blocks_[request.token], 1);
    const auto patches = std::bit_cast<PatchRequest>(request.crc);
    const std::uint32_t first = patches.slot % kSlots;
    for (auto slot = first; slot < std::min(first + slots_for(patches.bytes), kSlots); ++slot) {
      const std::size_t at = request.token / kTickets * kSlots + slot;
      if (!pay(paid_slots_[at], sizeof(PieceSlot) / kBlockBytes)) return false;
    }
    return true;
  }

 private:
  using Paid = std::bitset<std::size_t{kMaxChannels} * kTickets>;

  bool pay(Paid::reference is_paid, std::uint64_t blocks) {
    if (is_paid) return true;
    is_paid = rings_.resize(rings_.blocks() + blocks);
    ring_blocks_.store(rings_.blocks(), std::memory_order_relaxed);
    return is_paid;
  }

  Charge rings_;
  Charge request_buffers_;
  std::atomic<std::uint64_t> ring_blocks_ = 0;
  ItemCharge channels_;
  ItemCharge buffer_heads_;
  Paid paid_blocks_;
  Paid paid_slots_;
};

}  // namespace ff
