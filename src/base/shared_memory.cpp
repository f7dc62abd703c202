#include "base/shared_memory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

namespace ff {
namespace {

constexpr int kSizeSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;

FileDescriptor make_unsealed(const char* name, std::size_t bytes) {
  FileDescriptor file(
      check_system(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create"));
  if (bytes > kHugePage) bytes = (bytes + kHugePage - 1) / kHugePage * kHugePage;
  check_system(ftruncate(file.get(), static_cast<off_t>(bytes)), "can't size shared memory");
  return file;
}

void seal(const FileDescriptor& file, int seals) {
  check_system(fcntl(file.get(), F_ADD_SEALS, seals), "can't seal shared memory");
}

int protection_for(Sharing sharing) {
  return sharing == Sharing::kReadOnly ? PROT_READ : PROT_READ | PROT_WRITE;
}

}  // namespace

SharedMemory::SharedMemory(const char* name, std::size_t bytes, Sharing sharing)
    : file(make_unsealed(name, bytes)), memory(map_shared(file.get(), Sharing::kReadWrite)) {
  seal(file, kSizeSeals | (sharing == Sharing::kReadOnly ? F_SEAL_FUTURE_WRITE : 0));
}

PartlyWritableMemory::PartlyWritableMemory(const char* name, std::size_t writable_bytes,
                                           std::size_t bytes)
    : writable_file(make_shared_file(name, writable_bytes)),
      read_only_file(make_unsealed(name, shared_file_bytes(bytes - writable_bytes))),
      memory(map_shared(writable_file.get(), Sharing::kReadWrite, 0,
                        writable_bytes + shared_file_bytes(bytes - writable_bytes))) {
  if (!map_over(memory.bytes().subspan(writable_bytes), read_only_file.get(),
                Sharing::kReadWrite)) {
    check_system(-1, "can't map shared memory", FF_FULL);
  }
  seal(read_only_file, kSizeSeals | F_SEAL_FUTURE_WRITE);
}

FileDescriptor make_shared_file(const char* name, std::size_t bytes) {
  FileDescriptor file = make_unsealed(name, bytes);
  seal(file, kSizeSeals);
  return file;
}

MemoryMap map_shared(int fd, Sharing sharing, std::size_t offset, std::size_t bytes) {
  struct stat status {};
  check_system(fstat(fd, &status), "can't size shared memory");
  if (bytes == 0) bytes = static_cast<std::size_t>(status.st_size) - offset;
  MemoryMap memory = MemoryMap::of_file(fd, bytes, protection_for(sharing), kHugePage, offset);
  memory.advise(MADV_DONTFORK);
  return memory;
}

// Not by mmap, which `fairfetch run` and ThreadSanitizer would take for a new allocation.
bool map_over(std::span<std::byte> part, int fd, Sharing sharing) {
  const int flags = MAP_SHARED | MAP_FIXED | (fd < 0 ? MAP_ANONYMOUS | MAP_NORESERVE : 0);
  if (syscall(SYS_mmap, part.data(), part.size(), protection_for(sharing), flags, fd, 0L) == -1) {
    return false;
  }
  madvise(part.data(), part.size(), MADV_DONTFORK);
  return true;
}

}  // namespace ff
