// What a daemon allocates from once the system gives it no more memory, as at a limit on its data
// or its addresses.
//
// No step of a daemon can be left half way: not a state machine's, and not a change to one of
// Abseil's maps. So an allocation that the heap can't serve is served from a reserve that was
// mapped at the start, or else waits. The daemon stops taking on more while most of the reserve is
// left, and the rest lets it answer its operator and save. cli/allocation.cpp sends malloc here.
#pragma once

#include <cstddef>

namespace ff::net {

// Makes the reserve, or throws. Until then, allocations fail as in any program.
void keep_memory_reserve();
// Until this, the daemon has nothing to lose, and ends with an error where it would have to wait.
void note_serving();

// Whether the daemon must take on nothing that makes it grow. It is one load, unless it is true.
[[nodiscard]] bool is_short_of_memory();

// While one exists, this thread's large allocations fail rather than leave the daemon short. It is
// only for code that is safe against std::bad_alloc.
class Refusable {
 public:
  static constexpr std::size_t kLargeBytes = std::size_t{256} << 10;

  Refusable();
  ~Refusable();
  Refusable(const Refusable&) = delete;
  Refusable& operator=(const Refusable&) = delete;

 private:
  bool was_refusable_;
};

// ---- For the allocator. All are thread-safe, and none calls it. ----

// Null if the reserve can't or mustn't serve this.
void* draw_on_reserve(std::size_t bytes, std::size_t alignment);
// After both the heap and the reserve have failed: waits a moment, unless the allocation is to
// fail.
bool wait_for_memory(std::size_t bytes);
// How large an allocation is, or 0 if it is not from the reserve.
std::size_t size_in_reserve(const void* allocation);
// False if it is not from the reserve.
bool return_to_reserve(void* allocation);

}  // namespace ff::net
