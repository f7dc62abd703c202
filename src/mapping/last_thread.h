// A process ends with its last thread, and a thread that the program doesn't know of must not
// count.
#pragma once

#include <functional>

#include "base/file_descriptor.h"

namespace ff::paging {

// Changes the C library's count of threads, and returns it. The one that takes it to zero calls
// exit(0).
unsigned count_threads(int change);

// `start` starts one thread, or throws. That thread must hold an Uncounted from start to end.
void start_uncounted(const std::function<void()>& start);

struct Uncounted {
  Uncounted() = default;
  Uncounted(const Uncounted&) = delete;
  Uncounted& operator=(const Uncounted&) = delete;
  ~Uncounted();
};

// For threads that end without the C library: by the exit system call, or killed by a filter.
class LastThreadWatch {
 public:
  LastThreadWatch();

  // Waits a quarter of a second at most, and returns whether the descriptor can be read. Ends the
  // process if every other thread has.
  [[nodiscard]] bool await(const FileDescriptor& descriptor) const;

 private:
  FileDescriptor stat_;
};

}  // namespace ff::paging
