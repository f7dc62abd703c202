#pragma once

#include <algorithm>
#include <atomic>
#include <forward_list>
#include <functional>
#include <span>
#include <string>

#include "base/error.h"
#include "client/parquet_footer.h"
#include "protocol/job_control.h"

namespace ff {

// One opening of a region. It outlasts the agent that it was opened at.
struct RegionHandle {
  HandleId number = 0;
  std::string name;
  FullRegionId full_id = 0;
  // For reads and writes. While it is refused this is 0, which no region has: in a restored cluster
  // its own may have passed to another.
  std::atomic<RegionId> id = 0;
  // As last heard. They only grow, and `blocks` does first.
  std::atomic<std::uint64_t> size_bytes = 0;
  std::atomic<std::uint64_t> blocks = 0;
  // Asks the agent, which makes sure if it knows of less than the size that is needed.
  std::function<void(std::uint64_t needed_bytes)> refresh_size = [](std::uint64_t) {};
  ByteLayout layout;
  RegionKind kind = RegionKind::kShared;
  std::atomic<bool> writable = false;
  // It made a private or unpublished region, which goes when it is closed.
  std::atomic<bool> is_owner = false;
  std::atomic<std::uint32_t> users = 1;  // The last one closes it. See cached_opens.h.
  std::atomic<bool> is_closed = false;
  // Why the present agent would not open it again, or FF_OK.
  std::atomic<Status> refusal = FF_OK;
  std::atomic<std::uint64_t> reopenings = 0;
  ServedMap served;  // As in Restoration. It needs a ForkGuard.

  // For hints: it was declared an index; some of its rows have been read as pieces.
  std::atomic<bool> is_index = false;
  std::atomic<bool> has_pieces = false;
  ParquetFooter parquet;

  // What a seal must know, and a new agent doesn't.
  std::atomic<bool> has_unknown_write = false;
  std::atomic<std::uint32_t> loading_writes = 0;  // Pending, if it is to be sealed.

  // As last heard. The reference lasts as long as the handle.
  [[nodiscard]] const RegionInfo& info() const { return *info_.load(std::memory_order_acquire); }
  // Takes what an agent has said, unless it is no news. Only growth needs memory. Once the handle
  // is shared, it needs a ForkGuard.
  void describe(RegionInfo region) {
    const bool is_first = first_.id == 0;
    const bool seals = region.sealed_epoch != 0 && info().sealed_epoch == 0;
    if (!is_first && !seals && region.size_bytes <= size_bytes) return;
    RegionInfo& kept = is_first ? first_ : seals ? sealed_ : grown_.emplace_front();
    kept = std::move(region);
    info_ = &kept;
    blocks = kept.blocks();
    size_bytes = kept.size_bytes;
  }

  // Throws if it is out of range.
  [[nodiscard]] BlockKey key(std::uint64_t block) const {
    if (block >= blocks) require_growth(block);
    return {id, static_cast<std::uint32_t>(block)};
  }
  void check(std::span<const std::uint64_t> wanted) const {
    for (const std::uint64_t block : wanted) {
      if (block >= blocks) require_growth(block);
    }
  }
  void check(std::span<const std::uint64_t> offsets, std::size_t length) const {
    const std::uint64_t last = offsets.empty() ? 0 : std::ranges::max(offsets);
    const auto fits = [&] { return length <= size_bytes && last <= size_bytes - length; };
    if (offsets.empty() || fits()) return;
    refresh_size(last + length);
    if (!fits()) {
      fail(FF_OUT_OF_RANGE, "{} bytes at offset {} are out of range: region '{}' has {} bytes",
           length, last, name, size_bytes);
    }
  }
  void check_writable() const {
    if (writable) return;
    fail(FF_READ_ONLY, "can't write to region '{}': it is {}", name,
         kind == RegionKind::kSealed ? "sealed" : "granted for reading only");
  }
  [[gnu::cold]] void require_growth(std::uint64_t block) const {
    refresh_size(layout.start_of(block) + 1);
    if (block < blocks) return;
    fail(FF_OUT_OF_RANGE, "block {} is out of range: region '{}' has {} blocks", block, name,
         blocks);
  }

 private:
  RegionInfo first_;
  std::forward_list<RegionInfo> grown_;
  RegionInfo sealed_;
  std::atomic<const RegionInfo*> info_ = &first_;
};

}  // namespace ff
