// FUSE doesn't ask whether a file may be mapped, so all that a mount can refuse is each page, with
// SIGBUS. But the kernel passes mmap(2) on to an opening's backing file, while direct reads still
// come to the mount. A backing file that can't be mapped therefore makes mmap give ENODEV.
//
// That needs Linux 6.12 and CAP_SYS_ADMIN. Debian's libfuse and headers don't know it yet.
#pragma once

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/ioctl.h>

#include <cstddef>
#include <cstring>
#include <optional>

#include "base/file_descriptor.h"

namespace ff::mount {

// Amends the mount's first reply.
inline void allow_backing_files(fuse_init_out& reply) {
  constexpr unsigned kPassthroughBit = 37;
  constexpr std::uint32_t kStackDepth = 1;  // It is the member after flags2.
  reply.flags2 |= 1U << (kPassthroughBit - 32);
  std::memcpy(
      reinterpret_cast<char*>(&reply) + offsetof(fuse_init_out, flags2) + sizeof reply.flags2,
      &kStackDepth, sizeof kStackDepth);
}

// Gives the id of a backing file that can be neither mapped nor read, if the kernel allows one.
inline std::optional<std::int32_t> register_unmappable_file(int device) {
  struct BackingMap {
    std::int32_t descriptor = 0;
    std::uint32_t flags = 0;
    std::uint64_t padding = 0;
  };
  const FileDescriptor file(open("/proc/self/ns/user", O_RDONLY | O_CLOEXEC));
  const BackingMap map{file.get()};
  const int id = ioctl(device, _IOW(FUSE_DEV_IOC_MAGIC, 1, BackingMap), &map);
  return id > 0 ? std::optional(id) : std::nullopt;
}

// The kernel's fuse_open_out, for such an opening.
struct UnmappableOpening {
  static constexpr std::uint32_t kPassthrough = 1 << 7;

  std::uint64_t handle = 0;
  std::uint32_t flags = FOPEN_DIRECT_IO | kPassthrough;
  std::int32_t backing_id = 0;
};

}  // namespace ff::mount
