// The state behind the C library functions that this library replaces.
#pragma once

#include "preload/heap.h"
#include "preload/next.h"

namespace ff::paging {

struct Far {
  explicit Far(std::string pager_name) : arena(std::move(pager_name)) {}

  Arena arena;
  Heap heap{arena};
  // If not, the program has an allocator of its own, and only what that maps goes far.
  bool has_heap = false;
};

// Null until the library has started, and in a process that `fairfetch run` can't serve.
extern Far* far;

// Null also in a process that has left far memory.
inline Arena* far_arena() noexcept {
  return far != nullptr && far->arena.is_far() ? &far->arena : nullptr;
}

// Parts of the start, in the files of their replacements.
void start_heap();
void register_fork_handlers();
void find_fork_flag();
void redirect_fork_handlers();
void redirect_mapping_calls();
// Whenever the evictor has taken on the calling thread's ids.
void note_evictors_ids();

}  // namespace ff::paging
