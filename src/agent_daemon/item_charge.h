// What it costs the agent to look at a job's channels, or at its request buffers. The program says
// how many are in use, and a look at each takes pages and page tables even if it holds nothing. So
// the agent looks only at those that the tenant has paid for.
#pragma once

#include <atomic>

#include "agent_daemon/charge.h"
#include "base/clock.h"

namespace ff {

// Thread-safe, and nobody waits for another.
class ItemCharge {
 public:
  static constexpr std::uint64_t kBlocksPerItem = 4;
  static constexpr std::uint32_t kFreeItems = Charge::kFreeBlocks / kBlocksPerItem;
  static constexpr std::uint32_t kItemsAtOnce = 64;

  // The allowances must outlive this.
  ItemCharge(Allowance& buffers, Allowance& caches, TenantId tenant)
      : charge_(buffers, caches, tenant) {}

  // How many of these are paid for. The job's lasting charge for their buffers counts towards it.
  std::uint32_t allow(std::uint32_t count, std::uint64_t buffer_blocks) {
    if (count * kBlocksPerItem <= buffer_blocks) return count;
    if (count > paid_.load(std::memory_order_relaxed)) pay_for(count);
    const std::uint64_t paid = paid_.load(std::memory_order_relaxed);
    return std::min<std::uint64_t>(count, std::max(paid, buffer_blocks / kBlocksPerItem));
  }

 private:
  // The allowances have a lock, which a thread that polls must not take each time.
  static constexpr Nanos kRetryNs = kMillisecond;

  void pay_for(std::uint32_t count) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock || clock_now() < refused_at_ + kRetryNs) return;
    while (paid_ < count && charge_.resize((paid_ + kItemsAtOnce) * kBlocksPerItem)) {
      paid_ += kItemsAtOnce;
    }
    if (paid_ < count) refused_at_ = clock_now();
  }

  std::atomic<std::uint32_t> paid_ = kFreeItems;
  std::mutex mutex_;
  Charge charge_;
  Nanos refused_at_ = 0;
};

}  // namespace ff
