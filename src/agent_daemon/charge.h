// What some of a job's buffers have of the node's memory. Buffers have an allowance of their own,
// since caches may take all of theirs, and then use what the caches have left.
#pragma once

#include <array>

#include "agent_daemon/allowance.h"

namespace ff {

// For one thread at a time.
class Charge {
 public:
  // So that a job whose tenant has no room left can still keep one thread busy.
  static constexpr std::uint64_t kFreeBlocks = (8 << 20) / kBlockBytes;

  // The allowances must outlive this.
  Charge(Allowance& buffers, Allowance& caches, TenantId tenant)
      : sources_{{{&buffers}, {&caches}}}, tenant_(tenant) {}
  Charge(const Charge&) = delete;
  Charge& operator=(const Charge&) = delete;
  ~Charge() { resize(0); }

  [[nodiscard]] std::uint64_t blocks() const { return blocks_; }
  // False, and nothing changes, if the tenant has no room for so many.
  bool resize(std::uint64_t blocks) {
    const std::uint64_t owed = blocks - std::min(blocks, kFreeBlocks);
    const std::uint64_t paid = sources_[0].taken + sources_[1].taken;
    if (owed > paid && !take(owed - paid)) return false;
    if (owed < paid) give_back(paid - owed);
    blocks_ = blocks;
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
  void give_back(std::uint64_t count) {
    for (auto source = sources_.rbegin(); count != 0; ++source) {
      const std::uint64_t part = std::min(count, source->taken);
      source->blocks->give_back(tenant_, part);
      source->taken -= part;
      count -= part;
    }
  }

  std::array<Source, 2> sources_;
  TenantId tenant_;
  std::uint64_t blocks_ = 0;
};

}  // namespace ff
