// Faults memory in on a thread of its own, so that neither its maker nor its user waits for that.
// The memory may be used meanwhile. See journal/attaching.md.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "base/memory_map.h"
#include "base/types.h"

namespace ff {

// Thread-safe. It takes the parts in turn, a step at a time.
class Warmer {
 public:
  // While one lives, what its thread gets from `allocate` is added to the warmer.
  class Scope {
   public:
    explicit Scope(Warmer& warmer);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();
  };

  // Private zeros. Null if they can't be mapped.
  static std::shared_ptr<const MemoryMap> allocate(std::size_t bytes);

  // The huge pages that cover this range of shared memory, which must outlive the warmer.
  void add(const MemoryMap& shared, std::size_t begin, std::size_t end);
  // Its work slows the making of other memory. Unless it `stays`, later parts are ignored.
  void start(bool stays);

  // The size of the next step in shared memory, after one that took so much of a core's time.
  static std::size_t step_after(std::size_t bytes, Nanos took_ns);

 private:
  struct Part {
    std::span<std::byte> bytes;
    std::shared_ptr<const MemoryMap> owner;  // Null for shared memory.
  };

  void add(Part part);
  void run(const std::stop_token& stop, bool stays);

  std::mutex mutex_;
  std::condition_variable_any added_;
  std::deque<Part> parts_;
  std::jthread thread_;
};

}  // namespace ff
