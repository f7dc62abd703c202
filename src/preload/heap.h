// malloc over an Arena. Objects up to 1 MiB come from slabs of one size, so that freeing them needs
// no word with the pager. Larger ones are whole pages.
#pragma once

#include <bit>
#include <vector>

#include "preload/large_objects.h"

namespace ff::paging {

// Thread-safe.
class Heap {
 public:
  // Smaller objects stay in the C library's heap. Among them are its own, which it touches in a
  // forked child before the pager knows the child.
  static constexpr std::size_t kMinBytes = 1024;

  explicit Heap(Arena& arena) : arena_(arena), large_(arena) {}

  // `alignment` is a power of two. Null if there is no room.
  void* allocate(std::size_t size, std::size_t alignment, bool zeroed);
  bool owns(const void* object);
  void free(void* object);
  std::size_t usable_size(const void* object);
  // False if the object would have to move.
  bool resize(void* object, std::size_t size);
  // Moves a very large object without touching its unused pages. Null if it hasn't.
  void* move_sparse(void* object, std::size_t size);

  // Before a limit on data is set, which counts every page that could be written.
  void close_unused();

  // Around a fork.
  void lock_all();
  void unlock_all();

 private:
  static constexpr std::size_t kMaxSlabObjectBytes = 1 << 20;
  // From this size the C library may map an object by itself, and unmap it when it is freed.
  static constexpr std::size_t kLeastMappedBytes = 128 << 10;
  static constexpr std::size_t kSlabBytes = 4 << 20;
  static constexpr std::size_t kStepsInDoubling = 16;
  static constexpr std::size_t kClasses =
      kStepsInDoubling * std::countr_zero(kMaxSlabObjectBytes / kMinBytes) + 1;

  struct SizeClass {
    std::mutex mutex;
    std::vector<void*> freed;  // Not a list through the objects, which would fetch them.
    Arena::Pages unused;       // What is left of the newest slab.
    Arena::Pages closed;       // The end of that, which is inaccessible.
  };

  static std::size_t class_of(std::size_t size);
  static std::size_t size_of(std::size_t size_class);
  static void close_unused(SizeClass& size_class);
  void* allocate_from_slab(std::size_t size_class, bool zeroed);
  // Zero for a large object, else its class and one.
  std::uint8_t& slab_tag(const void* object);

  Arena& arena_;
  std::array<SizeClass, kClasses> classes_;
  MemoryMap slab_tags_{Arena::kBytes / kSlabBytes};
  LargeObjects large_;
};

}  // namespace ff::paging
