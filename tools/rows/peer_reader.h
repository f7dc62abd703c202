// A careful user's client for a key-value store: a CLOCK cache of rows in the program, one
// multi-get for each connection, spinning sockets, and the hits copied while the misses travel.
#pragma once

#include <vector>

#include "base/file_descriptor.h"
#include "store.h"

namespace ff::rows {

// How a store is asked for rows. Keys have one length, so its answers need no parsing.
class Dialect {
 public:
  // The bytes that come before the first row, around each row and after the last.
  struct Framing {
    std::size_t first = 0;
    std::size_t before = 0;
    std::size_t after = 0;
    std::size_t last = 0;
  };

  virtual ~Dialect() = default;
  virtual Framing append_request(Ids ids, std::string& request) const = 0;
  // Whether each connection has only the ids that leave its index as their remainder.
  [[nodiscard]] virtual bool is_sharded() const { return false; }
};

std::unique_ptr<Reader> make_peer_reader(const Shape& shape, std::size_t cache_bytes,
                                         const Dialect& dialect,
                                         std::vector<FileDescriptor> sockets);

}  // namespace ff::rows
