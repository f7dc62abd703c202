// A page of a region's bytes. It is one block, unless the region's blocks are padded: then it is
// put together from parts of several. Only sealed regions, which nobody writes, may be padded.
#pragma once

#include <absl/container/inlined_vector.h>

#include "fairfetch/fairfetch.hpp"

namespace ff::paging {

struct Location {
  using Blocks = absl::InlinedVector<std::uint64_t, 3>;

  ff_region* region = nullptr;
  std::uint64_t block = 0;  // As it would be numbered without padding.

  [[nodiscard]] Location after(std::uint64_t pages) const { return {region, block + pages}; }
  [[nodiscard]] bool is_padded() const;
  // Those that hold its bytes.
  [[nodiscard]] Blocks blocks() const;
  // False unless all of it is in the job's cache. `content` may be null.
  [[nodiscard]] bool peek(std::byte* content) const;
  // Waits for it, and throws if that fails.
  void read(std::byte* content) const;
  // As ff_touch and ff_pass.
  void touch() const;
  void pass() const;
};

}  // namespace ff::paging
