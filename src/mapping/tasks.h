// The copying that the pager leaves to other threads, so that a fault never waits behind it.
#pragma once

#include <array>

#include "base/types.h"
#include "mapping/gate.h"
#include "mapping/swap.h"

namespace ff::paging {

class Space;
class WriteBack;

// Maps neighbouring pages that no thread has asked for yet.
struct FillTask {
  static constexpr std::uint32_t kAtOnce = 1;
  static constexpr std::size_t kMaxPages = Mapped::kMaxPages;

  [[nodiscard]] FillTask as_of_now() const;
  void start();
  [[nodiscard]] static bool finish() { return true; }
  void map(Bytes content);

  Space* owner = nullptr;
  const Userfault* userfault = nullptr;
  Gate* gate = nullptr;  // Null if the pager runs the task itself.
  // The task is off once this differs from `cancellations_seen`.
  const std::atomic<std::uint32_t>* cancellations = nullptr;
  std::uint32_t cancellations_seen = 0;
  PageIndex first = 0;
  std::uint32_t pages = 0;
  Location from;           // Of the first page, in the job's cache. With no region, they are zeros.
  std::uint32_t uses = 0;  // So many of the blocks are reported to the agent as used.
  Mapped mapped;           // The outcome. A block may have left the cache meanwhile.
};

// The blocks whose writes may not have ended. Only the writer's thread uses it.
class LatestWrites {
 public:
  void add(Location block) { blocks_[count_++ % blocks_.size()] = block; }
  [[nodiscard]] bool contains(Location block) const;

 private:
  std::array<Location, FF_MAX_PENDING> blocks_;
  std::size_t count_ = 0;
};

// Stores one evicted page.
struct WriteTask {
  static constexpr std::uint32_t kAtOnce = FF_MAX_PENDING;

  void start();
  [[nodiscard]] bool finish();
  [[nodiscard]] bool cluster_answers() const;

  WriteBack* owner = nullptr;
  std::uint32_t batch = 0;
  PageIndex page = 0;
  ff_job* job = nullptr;
  LatestWrites* latest = nullptr;
  Location to;
  std::uint64_t region_blocks = 0;
  const std::byte* content = nullptr;
  ff_ticket ticket = 0;
  std::uint32_t failures = 0;
};

// Whether an asynchronous operation has succeeded. Throws if it has failed.
inline bool finished(ff_status status) {
  if (status == FF_PENDING) return false;
  fairfetch::check(status);
  return true;
}

}  // namespace ff::paging
