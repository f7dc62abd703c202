// Keeps a program's stray writes out of its job's cache, which the job's other processes read.
//
// The library fills the cache from the program's own threads, so it can't be mapped read-only.
// Instead its pages have a protection key, and a thread has the right to write to them only inside
// the few functions that change the cache. Changing a right takes no system call. Where the process
// can get no key, none of this does anything.
#pragma once

#include <cstddef>
#include <span>

namespace ff {

// Gives the process's key to these pages, which are mapped for reading and writing.
void guard_cache(std::span<std::byte> pages) noexcept;

// A thread that is older than the key, or in a signal handler, can't even read until it calls this.
void allow_cache_reads() noexcept;

// While one lives, this thread can write to caches. So it must write through no pointer that the
// program has given. They nest.
class CacheWriting {
 public:
  CacheWriting() noexcept;
  CacheWriting(const CacheWriting&) = delete;
  CacheWriting& operator=(const CacheWriting&) = delete;
  ~CacheWriting();

 private:
  bool is_outermost_;
};

}  // namespace ff
