// Copies the next blocks of a file that is read in order out of the job's cache, between requests.
//
// A read is two copies: out of the cache, and then into the program. The kernel sends a file's next
// request only after that, so one thread can't keep up with a link. Here one thread makes the first
// copy while another makes the second. It takes only blocks that are cached, and so leaves all
// fetching to the predictors.
#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>

#include <atomic>
#include <mutex>

#include "base/memory_map.h"
#include "mount/store.h"

namespace ff::mount {

// Thread-safe.
class CopiesAhead {
  struct Slot;

 public:
  static constexpr std::size_t kBytes = 4 << 20;

  // The first bytes of a read. They stay as they are while this lives.
  class Loan {
   public:
    // Counts them as read from the cache.
    Loan(CopiesAhead& copies, const fairfetch::Region& version, std::uint64_t offset,
         std::size_t size);
    Loan(const Loan&) = delete;
    Loan& operator=(const Loan&) = delete;
    ~Loan();

    absl::InlinedVector<iovec, 10> parts;
    std::size_t bytes = 0;

   private:
    absl::InlinedVector<Slot*, 10> slots_;
  };

  // With false it copies nothing, and takes no memory.
  explicit CopiesAhead(bool has_room);

  // The next read is expected at `offset`. It never waits for the network.
  void prepare(const fairfetch::Region& version, std::uint64_t offset) noexcept;

 private:
  static constexpr std::size_t kSlotBytes = kExtentBlocks * kBlockBytes;

  struct Slot {
    std::uint64_t version = 0;  // Its id, or 0 while the slot is free.
    std::uint64_t extent = 0;
    Nanos wanted_until = 0;  // kNever while it is being filled.
    std::atomic<int> loans = 0;
  };

  Slot* find(std::uint64_t version, std::uint64_t extent);
  [[nodiscard]] std::byte* bytes_of(const Slot& slot) const;

  const MemoryMap memory_{kBytes};
  std::mutex mutex_;
  std::vector<Slot> slots_;
};

}  // namespace ff::mount
