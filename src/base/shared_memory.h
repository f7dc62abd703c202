// Memory that the agent makes and hands to a program as a file descriptor.
#pragma once

#include "base/file_descriptor.h"
#include "base/memory_map.h"

namespace ff {

inline constexpr std::size_t kHugePage = std::size_t{2} << 20;

enum class Sharing : std::uint8_t { kReadOnly, kReadWrite };

// The holder of the descriptor can't resize it, so the agent's mapping never faults.
struct SharedMemory {
  SharedMemory(const char* name, std::size_t bytes, Sharing sharing);

  FileDescriptor file;
  MemoryMap memory;
};

// The same, writable for all, and not yet mapped.
FileDescriptor make_shared_file(const char* name, std::size_t bytes);
// With no size, up to the end. A forked child does not get it.
MemoryMap map_shared(int fd, Sharing sharing, std::size_t offset = 0, std::size_t bytes = 0);

}  // namespace ff
