#include "base/shared_memory.h"

#include <fcntl.h>
#include <sys/stat.h>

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

}  // namespace

SharedMemory::SharedMemory(const char* name, std::size_t bytes, Sharing sharing)
    : file(make_unsealed(name, bytes)), memory(map_shared(file.get(), Sharing::kReadWrite)) {
  seal(file, kSizeSeals | (sharing == Sharing::kReadOnly ? F_SEAL_FUTURE_WRITE : 0));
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
  const int protection = sharing == Sharing::kReadOnly ? PROT_READ : PROT_READ | PROT_WRITE;
  MemoryMap memory = MemoryMap::of_file(fd, bytes, protection, kHugePage, offset);
  memory.advise(MADV_DONTFORK);
  return memory;
}

}  // namespace ff
