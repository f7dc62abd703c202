// The places that a table of rows can be read from.
#pragma once

#include <sys/types.h>

#include <cstring>
#include <memory>
#include <string>
#include <vector>

#include "base/types.h"

namespace ff::rows {

using Ids = std::span<const std::uint64_t>;

struct Shape {
  std::uint64_t rows = 0;
  std::size_t row_bytes = 0;   // A multiple of 4.
  std::size_t servers = 0;     // Threads or processes that a peer gets.
  bool is_shared = false;      // In fairfetch, writable rather than sealed.
  std::vector<pid_t> daemons;  // The cluster's agent and servers.

  static std::uint32_t word(std::uint64_t id, std::uint32_t offset) {
    return static_cast<std::uint32_t>(mix(id)) + offset * 0x9e3779b1;
  }
  void fill(std::uint64_t id, std::byte* row) const {
    for (std::uint32_t at = 0; at < row_bytes; at += sizeof at) {
      const std::uint32_t value = word(id, at);
      std::memcpy(row + at, &value, sizeof value);
    }
  }
};

// One thread's way to the rows.
class Reader {
 public:
  virtual ~Reader() = default;
  virtual void read(Ids ids, std::byte* out) = 0;
  // The peers have no such call.
  virtual void hint(Ids /*ids*/) {}
};

// Holds the whole table.
class Store {
 public:
  virtual ~Store() = default;
  // fairfetch's readers share one such cache while they are open. A peer's have one each.
  virtual std::unique_ptr<Reader> open(std::size_t cache_bytes) = 0;
  // Those that work for it, beside this one.
  [[nodiscard]] virtual std::vector<pid_t> processes() const { return {}; }
};

std::unique_ptr<Store> make_local(const Shape& shape);
// In the cluster that FAIRFETCH_DIR names.
std::unique_ptr<Store> make_fairfetch(const Shape& shape);
std::unique_ptr<Store> make_memcached(const Shape& shape);
std::unique_ptr<Store> make_redis(const Shape& shape);
// Takes an array of ids and returns the rows: the floor for reads that were not foreseen.
std::unique_ptr<Store> make_bare_tcp(const Shape& shape);

}  // namespace ff::rows
