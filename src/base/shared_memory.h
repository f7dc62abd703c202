// Memory that the agent makes and hands to a program as a file descriptor.
#pragma once

#include "base/file_descriptor.h"
#include "base/memory_map.h"

namespace ff {

inline constexpr std::size_t kHugePage = std::size_t{2} << 20;

enum class Sharing : std::uint8_t { kReadOnly, kReadWrite };

// The size of a file that holds so many bytes: whole pages, of any size that a machine may have.
constexpr std::size_t shared_file_bytes(std::size_t bytes) {
  const std::size_t page = bytes > kHugePage ? kHugePage : std::size_t{64} << 10;
  return (bytes + page - 1) / page * page;
}

// The holder of the descriptor can't resize it, so the agent's mapping never faults.
struct SharedMemory {
  SharedMemory(const char* name, std::size_t bytes, Sharing sharing);

  FileDescriptor file;
  MemoryMap memory;
};

// One range of addresses over two files. Others can write the first, and only read the second.
struct PartlyWritableMemory {
  // `writable_bytes` is a shared_file_bytes.
  PartlyWritableMemory(const char* name, std::size_t writable_bytes, std::size_t bytes);

  FileDescriptor writable_file;
  FileDescriptor read_only_file;
  MemoryMap memory;
};

// A file that is writable for all, and not yet mapped.
FileDescriptor make_shared_file(const char* name, std::size_t bytes);
// With no size, up to the end. A forked child does not get it.
MemoryMap map_shared(int fd, Sharing sharing, std::size_t offset = 0, std::size_t bytes = 0);
// Puts a file, or new zeros if `fd` is -1, in the place of a part of a mapping. False if it can't.
bool map_over(std::span<std::byte> part, int fd, Sharing sharing);

}  // namespace ff
