#pragma once

#include <cstddef>

namespace ff {

// Fails one of a thread's requests for memory, a mapping or a socket, and if it lasts, all later
// ones too.
struct Shortage {
  std::size_t granted = 0;  // So many come first.
  bool lasts = false;
  bool has_struck = false;

  template <typename Call>
  auto during(const Call& call) {
    current = this;
    const auto result = call();
    current = nullptr;
    return result;
  }

  static constinit inline thread_local Shortage* current = nullptr;
};

}  // namespace ff
