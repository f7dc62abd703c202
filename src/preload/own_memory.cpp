// The linker sends this library's own allocations here, those of its C++ runtime included. It runs
// inside the program's allocator, in signal handlers and in the children of a bare clone, so it can
// neither use that allocator nor take a lock.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <cstring>

namespace ff::paging {
namespace {

constexpr std::size_t kChunkBytes = 64 << 10;  // A block that is as large is a mapping of its own.

// Comes before each object.
struct alignas(16) Block {
  std::size_t size = 0;  // With this header. A power of two.
  std::atomic<std::uintptr_t> next = 0;
};

// The top bits of its head count the changes, so that a thread that was held up notices them.
class FreeList {
 public:
  void push(Block* block) {
    std::uintptr_t head = head_;
    do {
      block->next = head & kAddress;
    } while (!head_.compare_exchange_weak(head, after(head, std::bit_cast<std::uintptr_t>(block))));
  }
  Block* pop() {
    for (std::uintptr_t head = head_; (head & kAddress) != 0;) {
      auto* block = std::bit_cast<Block*>(head & kAddress);
      if (head_.compare_exchange_weak(head, after(head, block->next))) return block;
    }
    return nullptr;
  }

 private:
  static constexpr std::uintptr_t kAddress = (std::uintptr_t{1} << 48) - 1;

  static std::uintptr_t after(std::uintptr_t head, std::uintptr_t address) {
    return ((head | kAddress) + 1) | address;
  }

  std::atomic<std::uintptr_t> head_ = 0;
};

constinit std::array<FreeList, std::countr_zero(kChunkBytes)> free_lists;

FreeList& list_for(std::size_t size) { return free_lists[std::countr_zero(size)]; }

// Not where Linux would put it, which may be a hole that the program has made and will map over.
// These addresses lie just below the program's file, where sanitizers allow them.
std::uintptr_t next_address(std::size_t size) {
  constexpr std::uintptr_t kZone = (std::uintptr_t{85} << 40) + (std::uintptr_t{257} << 30);
  constexpr std::size_t kZoneBytes = std::size_t{64} << 30;
  static constinit std::atomic<std::size_t> used = 0;
  const std::size_t at = std::bit_cast<std::uintptr_t>(&used) + used.fetch_add(size);
  return kZone + at % kZoneBytes / kChunkBytes * kChunkBytes;
}

long map(std::size_t bytes, int flags) {
  return ::syscall(SYS_mmap, next_address(bytes), bytes, long{PROT_READ | PROT_WRITE},
                   long{MAP_PRIVATE | MAP_ANONYMOUS | flags}, -1L, 0L);
}

Block* take(std::size_t size) {
  if (Block* block = size < kChunkBytes ? list_for(size).pop() : nullptr) return block;
  const std::size_t bytes = std::max(size, kChunkBytes);
  long chunk = map(bytes, 0);
  // A call such as fork must work when the program has used up its limit on data, which counts no
  // stack.
  if (chunk == -1) chunk = map(bytes, MAP_GROWSDOWN);
  if (chunk == -1) return nullptr;
  auto* start = reinterpret_cast<std::byte*>(chunk);
  for (std::size_t at = size; at < kChunkBytes; at += size) {
    list_for(size).push(new (start + at) Block{size});
  }
  return new (start) Block{size};
}

}  // namespace

extern "C" {

void* __wrap_malloc(std::size_t size) {
  Block* block = size < SIZE_MAX / 4 ? take(std::bit_ceil(size + sizeof(Block))) : nullptr;
  return block != nullptr ? block + 1 : nullptr;
}

void __wrap_free(void* object) {
  if (object == nullptr) return;
  Block* block = static_cast<Block*>(object) - 1;
  if (block->size < kChunkBytes) return list_for(block->size).push(block);
  ::syscall(SYS_munmap, block, block->size);
}

void* __wrap_realloc(void* object, std::size_t size) {
  void* moved = __wrap_malloc(size);
  if (object == nullptr || moved == nullptr) return moved;
  std::memcpy(moved, object,
              std::min(size, (static_cast<Block*>(object) - 1)->size - sizeof(Block)));
  __wrap_free(object);
  return moved;
}
}

}  // namespace ff::paging
