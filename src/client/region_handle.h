#pragma once

#include <algorithm>
#include <atomic>
#include <span>
#include <string>

#include "base/error.h"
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
  std::uint64_t size_bytes = 0;
  std::uint64_t blocks = 0;
  ByteLayout layout;
  RegionKind kind = RegionKind::kShared;
  std::atomic<bool> writable = false;
  // It made a private or unpublished region, which goes when it is closed.
  std::atomic<bool> is_owner = false;
  std::atomic<bool> is_closed = false;
  // Why the present agent would not open it again, or FF_OK.
  std::atomic<Status> refusal = FF_OK;

  // What a seal must know, and a new agent doesn't.
  std::atomic<bool> has_unknown_write = false;
  std::atomic<bool> was_reopened = false;
  std::atomic<std::uint32_t> loading_writes = 0;  // Pending, if it is to be sealed.

  // Throws if it is out of range.
  [[nodiscard]] BlockKey key(std::uint64_t block) const {
    if (block >= blocks) fail_out_of_range(block);
    return {id, static_cast<std::uint32_t>(block)};
  }
  void check(std::span<const std::uint64_t> wanted) const {
    for (const std::uint64_t block : wanted) {
      if (block >= blocks) fail_out_of_range(block);
    }
  }
  void check(std::span<const std::uint64_t> offsets, std::size_t length) const {
    const std::uint64_t last = offsets.empty() ? 0 : std::ranges::max(offsets);
    if (!offsets.empty() && (length > size_bytes || last > size_bytes - length)) {
      fail(FF_OUT_OF_RANGE, "{} bytes at offset {} are out of range: region '{}' has {} bytes",
           length, last, name, size_bytes);
    }
  }
  void check_writable() const {
    if (writable) return;
    fail(FF_READ_ONLY, "can't write to region '{}': it is {}", name,
         kind == RegionKind::kSealed ? "sealed" : "granted for reading only");
  }
  [[noreturn]] void fail_out_of_range(std::uint64_t block) const {
    fail(FF_OUT_OF_RANGE, "block {} is out of range: region '{}' has {} blocks", block, name,
         blocks);
  }
};

}  // namespace ff
