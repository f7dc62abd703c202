// The rows of the keys that a process has met. A key keeps its row within one generation, so
// nothing here is stale, and anything may be forgotten. No thread ever waits, so a fork may come at
// any time.
#pragma once

#include "base/memory_map.h"
#include "client/keyed/layout.h"

namespace ff::keyed {

class KnownKeys {
 public:
  // It takes memory as it fills, up to about so much.
  explicit KnownKeys(std::size_t most_bytes);

  // Gives 0 for a key that it doesn't know, and returns whether it knew all.
  bool find(std::span<const Key> keys, std::uint64_t* rows) const;
  void add(Key key, Place row);
  // Gives its memory back. What `find` says from then on may be wrong.
  void discard() const { memory_.advise(MADV_DONTNEED); }

 private:
  struct Line;

  [[nodiscard]] Line& line(std::size_t index) const;
  void put(Key key, Place row);
  void spread(std::size_t old_lines);

  const MemoryMap memory_;
  std::atomic<std::size_t> lines_;  // In use. A power of two.
  std::atomic<std::size_t> count_ = 0;
};

}  // namespace ff::keyed
