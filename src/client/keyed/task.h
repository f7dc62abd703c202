// Work on a keyed table's index that does no I/O itself. So the tasks of many tables share their
// round trips, and a test can interleave tasks and abandon them anywhere.
#pragma once

#include <vector>

#include "client/keyed/layout.h"

namespace ff::keyed {

struct Access {
  enum Kind : std::uint8_t {
    kRead,
    kWrite,
    kSwap,  // Each range has the expected bytes, and then the desired ones.
    kGrow,  // To at least `length` bytes.
  };

  Kind kind = kRead;
  std::vector<std::uint64_t> offsets;
  std::size_t length = 0;  // Of each range.
  void* data = nullptr;    // The task's own.
};

using Accesses = std::vector<Access>;

class Task {
 public:
  Task() = default;
  Task(const Task&) = delete;
  Task& operator=(const Task&) = delete;
  virtual ~Task() = default;

  // Gives what must have succeeded, in any order, before the next call. Nothing once it has ended.
  virtual Accesses advance() = 0;
};

inline Access reading_of(Space& space) {
  return {Access::kRead, {kHeaderBytes}, sizeof space, &space};
}

}  // namespace ff::keyed
