// What a job has of the node's memory for the buffers in its rings that its requests have used.
// Those could grow to tens of GiB, at a pace that the program sets. They have an allowance of their
// own, since caches may take all of theirs, and then use what the caches have left.
#pragma once

#include <bitset>

#include "runtime/agent/allowance.h"
#include "runtime/agent/ring_reader.h"

namespace ff {

class MemoryCharge {
 public:
  // So that a job whose tenant has no room left can still keep one thread busy.
  static constexpr std::uint64_t kFreeBlocks = (8 << 20) / kBlockBytes;
  static_assert(sizeof(Channel) <= kFreeBlocks * kBlockBytes);

  // The allowances must outlive this.
  MemoryCharge(Allowance& buffers, Allowance& caches, TenantId tenant)
      : sources_{{{&buffers}, {&caches}}}, tenant_(tenant) {}
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() {
    for (const auto& [blocks, taken] : sources_) blocks->give_back(tenant_, taken);
  }

  // False if its buffer is new, and the tenant has no room for it. From one thread at a time.
  bool admit(const RingRequest& request) {
    const bool uses_slot = request.slot != nullptr && (request.kind == RequestKind::kReadPieces ||
                                                       request.kind == RequestKind::kPatch);
    auto is_paid = (uses_slot ? paid_slots_ : paid_blocks_)[request.token];
    if (is_paid) return true;
    const std::uint64_t cost = uses_slot ? sizeof(PieceSlot) / kBlockBytes : 1;
    const std::uint64_t free = std::min(cost, free_);
    if (free != cost && !take(cost - free)) return false;
    free_ -= free;
    is_paid = true;
    return true;
  }

 private:
  struct Source {
    Allowance* blocks = nullptr;
    std::uint64_t taken = 0;
  };

  bool take(std::uint64_t count) {
    for (Source& source : sources_) {
      if (!source.blocks->take(tenant_, count)) continue;
      source.taken += count;
      return true;
    }
    return false;
  }

  std::array<Source, 2> sources_;
  TenantId tenant_;
  std::uint64_t free_ = kFreeBlocks;
  // By token.
  std::bitset<std::size_t{kMaxChannels} * kTickets> paid_blocks_;
  std::bitset<std::size_t{kMaxChannels} * kTickets> paid_slots_;
};

}  // namespace ff
