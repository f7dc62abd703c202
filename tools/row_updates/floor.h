// The least that a store with two copies must do for a write, over the same TCP. A primary passes
// each message on as it came, applies it meanwhile, and answers once its backup has. Each copy has
// a thread of its own and memory that is already resident, and sums what it stores. There is no
// agent, and there are no leases, retries, rights or shares.
#pragma once

#include <deque>

#include "../data_path/memcached.h"
#include "base/memory_map.h"

namespace ff {

class Floor {
 public:
  Floor(std::size_t servers, std::size_t bytes);

  [[nodiscard]] std::vector<FileDescriptor> connect() const;
  [[nodiscard]] const std::byte* backup_bytes() const { return copies_[1].data(); }

 private:
  std::array<MemoryMap, 2> copies_;
  std::vector<std::string> primaries_;
  std::deque<std::jthread> threads_;
};

// One thread's connections.
class FloorClient {
 public:
  explicit FloorClient(const Floor& floor) : sockets_(floor.connect()), places_(sockets_.size()) {}

  void set(std::span<const std::uint32_t> ids, std::uint32_t row_bytes, const std::byte* rows);
  // Whole extents, from the store's first byte on.
  void load(Bytes data);

 private:
  void await_oldest();

  std::vector<FileDescriptor> sockets_;
  std::vector<std::vector<std::uint32_t>> places_;             // In the batch, for each server.
  std::deque<std::pair<std::size_t, std::uint32_t>> awaited_;  // Servers, and the sums they owe.
  std::vector<std::uint32_t> ids_;
  std::vector<std::byte> rows_;
};

}  // namespace ff
