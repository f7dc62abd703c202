// Objects of whole pages. The pages of a freed one are kept for the next, since a loop that makes
// temporary arrays would otherwise have each page dropped and mapped again in every round.
//
// Once evicted, a kept page would be stored and fetched for nothing. So only the pages of objects
// that came and went within one of the pager's epochs are kept, and only while that lasts.
#pragma once

#include "preload/arena.h"

namespace ff::paging {

// Thread-safe. Sizes and alignments are whole pages.
class LargeObjects {
 public:
  explicit LargeObjects(Arena& arena) : arena_(arena) {}

  // Null if there is no room.
  void* allocate(std::size_t size, std::size_t alignment, bool zeroed);
  bool owns(const void* object);
  void free(void* object);
  std::size_t size_of(const void* object);
  // False if the object would have to move.
  bool resize(void* object, std::size_t size);
  // Moves a very large object without touching its unused pages. Null if it hasn't.
  void* move_sparse(void* object, std::size_t size);

  // Around a fork.
  void lock() { mutex_.lock(); }
  void unlock() { mutex_.unlock(); }

 private:
  struct Object {
    std::size_t size = 0;
    std::uint32_t epoch = 0;
  };

  // These need the lock.
  void follow_epoch();
  void release(Arena::Pages pages, std::uint32_t epoch);
  bool extend(Arena::Pages pages);
  void drop_spare();

  Arena& arena_;
  std::mutex mutex_;
  std::map<const void*, Object> objects_;
  std::uint32_t epoch_ = 0;
  Extents spare_;  // The arena takes them to be in use.
};

}  // namespace ff::paging
