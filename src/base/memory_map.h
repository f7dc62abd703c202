#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <cstddef>
#include <memory>
#include <span>

#include "base/error.h"

namespace ff {

// Owns a mapping.
class MemoryMap {
 public:
  MemoryMap() = default;
  // Zeros, which take memory only once touched.
  explicit MemoryMap(std::size_t bytes) : MemoryMap(bytes, PROT_READ | PROT_WRITE) {}
  MemoryMap(std::size_t bytes, int protection)
      : bytes_(map(nullptr, bytes, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1)),
        reservation_(bytes_.data(), Unmap{bytes}) {}

  // The same, but shared memory, which a limit on a process's data doesn't count.
  static MemoryMap shared(std::size_t bytes) {
    MemoryMap result(bytes, PROT_NONE);
    map(result.data(), bytes, PROT_READ | PROT_WRITE,
        MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED, -1);
    result.advise(MADV_DONTFORK);
    return result;
  }
  static MemoryMap of_file(int fd, std::size_t bytes, int protection, std::size_t alignment,
                           std::size_t offset = 0) {
    MemoryMap result(bytes + alignment, PROT_NONE);
    void* start = result.data();
    std::size_t room = result.size();
    std::align(alignment, bytes, start, room);
    result.bytes_ = map(start, bytes, protection, MAP_SHARED | MAP_FIXED, fd, offset);
    return result;
  }

  [[nodiscard]] std::byte* data() const { return bytes_.data(); }
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }
  static std::size_t page_bytes() { return getpagesize(); }
  // Gives whole pages of a private mapping back. They are new, and zero, when next touched.
  void discard(std::size_t offset, std::size_t bytes) const {
    check_system(::madvise(data() + offset, bytes, MADV_DONTNEED), "madvise");
  }
  void advise(int advice) const { ::madvise(data(), size(), advice); }

 private:
  struct Unmap {
    std::size_t bytes;
    void operator()(std::byte* start) const { ::munmap(start, bytes); }
  };

  static std::span<std::byte> map(void* at, std::size_t bytes, int protection, int flags, int fd,
                                  std::size_t offset = 0) {
    void* start = ::mmap(at, bytes, protection, flags, fd, static_cast<off_t>(offset));
    if (start == MAP_FAILED) check_system(-1, fmt::format("can't map {} bytes", bytes), FF_FULL);
    return {static_cast<std::byte*>(start), bytes};
  }

  std::span<std::byte> bytes_;
  std::unique_ptr<std::byte, Unmap> reservation_{nullptr, Unmap{0}};
};

}  // namespace ff
