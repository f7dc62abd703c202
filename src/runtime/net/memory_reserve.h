// Memory that a thread keeps back, so that the step in which an allocation fails can still end. A
// state machine can't be left half way through one.
#pragma once

#include <cstddef>
#include <vector>

namespace ff::net {

// For the thread that makes it, and one at a time. When `new` fails there, it is freed.
class MemoryReserve {
 public:
  MemoryReserve();
  ~MemoryReserve();
  MemoryReserve(const MemoryReserve&) = delete;
  MemoryReserve& operator=(const MemoryReserve&) = delete;

  [[nodiscard]] bool is_spent() const { return parts_.empty(); }
  // It stays spent unless all of it can be had.
  void refill();

 private:
  static void on_failure();
  void spend();

  std::vector<void*> parts_;
};

}  // namespace ff::net
