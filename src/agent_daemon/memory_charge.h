// What a job has of the node's memory for the buffers in its rings that its requests have used.
// Those could grow to tens of GiB, at a pace that the program sets.
#pragma once

#include <bitset>

#include "agent_daemon/charge.h"
#include "agent_daemon/ring_reader.h"

namespace ff {

class MemoryCharge {
 public:
  static constexpr std::uint64_t kFreeBlocks = Charge::kFreeBlocks;
  static_assert(sizeof(Channel) <= kFreeBlocks * kBlockBytes);

  // The allowances must outlive this.
  MemoryCharge(Allowance& buffers, Allowance& caches, TenantId tenant)
      : rings_(buffers, caches, tenant), desks_(buffers, caches, tenant) {}

  [[nodiscard]] Charge& for_desks() { return desks_; }
  // False if its buffer is new, and the tenant has no room for it. From one thread at a time.
  bool admit(const RingRequest& request) {
    const bool uses_slot = request.kind == RequestKind::kPatch;
    const std::uint32_t slot = std::bit_cast<PatchRequest>(request.crc).slot % kSlots;
    auto is_paid = uses_slot ? paid_slots_[request.token / kTickets * kSlots + slot]
                             : paid_blocks_[request.token];
    if (is_paid) return true;
    const std::uint64_t cost = uses_slot ? sizeof(PieceSlot) / kBlockBytes : 1;
    if (!rings_.resize(rings_.blocks() + cost)) return false;
    is_paid = true;
    return true;
  }

 private:
  Charge rings_;
  Charge desks_;
  std::bitset<std::size_t{kMaxChannels} * kTickets> paid_blocks_;
  std::bitset<std::size_t{kMaxChannels} * kTickets> paid_slots_;
};

}  // namespace ff
