// What a job has of its tenant's part of the node's memory: its cache, and the buffers in its rings
// that its requests have used. Those could grow to tens of GiB, at a pace that the program sets.
#pragma once

#include <bitset>

#include "runtime/agent/allowance.h"
#include "runtime/agent/ring_reader.h"

namespace ff {

class MemoryCharge {
 public:
  // So that a job whose cache takes all of its tenant's room can still keep one thread busy.
  static constexpr std::uint64_t kFreeBlocks = (8 << 20) / kBlockBytes;
  static_assert(sizeof(Channel) <= kFreeBlocks * kBlockBytes);

  // `cache_blocks` have been taken from the allowance, which must outlive this.
  MemoryCharge(Allowance& blocks, TenantId tenant, std::uint64_t cache_blocks)
      : blocks_(blocks), tenant_(tenant), taken_(cache_blocks) {}
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() { blocks_.give_back(tenant_, taken_); }

  // False if its buffer is new, and the tenant has no room for it. From one thread at a time.
  bool admit(const RingRequest& request) {
    const bool uses_slot = request.slot != nullptr && (request.kind == RequestKind::kReadPieces ||
                                                       request.kind == RequestKind::kPatch);
    auto is_paid = (uses_slot ? paid_slots_ : paid_blocks_)[request.token];
    if (is_paid) return true;
    const std::uint64_t cost = uses_slot ? sizeof(PieceSlot) / kBlockBytes : 1;
    const std::uint64_t free = std::min(cost, free_);
    if (free != cost && !blocks_.take(tenant_, cost - free)) return false;
    free_ -= free;
    taken_ += cost - free;
    is_paid = true;
    return true;
  }

 private:
  Allowance& blocks_;
  TenantId tenant_;
  std::uint64_t taken_;
  std::uint64_t free_ = kFreeBlocks;
  // By token.
  std::bitset<std::size_t{kMaxChannels} * kTickets> paid_blocks_;
  std::bitset<std::size_t{kMaxChannels} * kTickets> paid_slots_;
};

}  // namespace ff
