#include "runtime/net/memory_reserve.h"

#include <cstdlib>
#include <new>

namespace ff::net {
namespace {

// They come from the thread's own heap, where freeing them serves its next allocations, and they
// fit the holes of one that has been full. Untouched, they take address space and little memory.
constexpr std::size_t kParts = 16;
constexpr std::size_t kPartBytes = std::size_t{512} << 10;

thread_local MemoryReserve* this_reserve = nullptr;

}  // namespace

MemoryReserve::MemoryReserve() {
  parts_.reserve(kParts);
  refill();
  this_reserve = this;
  std::set_new_handler(&on_failure);
}

MemoryReserve::~MemoryReserve() {
  this_reserve = nullptr;
  spend();
}

// NOLINTBEGIN(cppcoreguidelines-no-malloc): `new` would call on_failure.
void MemoryReserve::refill() {
  while (parts_.size() < kParts) {
    void* part = std::malloc(kPartBytes);
    if (part == nullptr) return spend();
    parts_.push_back(part);
  }
}

void MemoryReserve::spend() {
  for (void* part : parts_) std::free(part);
  parts_.clear();
}
// NOLINTEND(cppcoreguidelines-no-malloc)

void MemoryReserve::on_failure() {
  if (this_reserve == nullptr || this_reserve->is_spent()) throw std::bad_alloc();
  this_reserve->spend();
}

}  // namespace ff::net
