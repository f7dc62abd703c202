// Two kinds of file can't be mapped. The pages of a region that is not sealed would miss later
// writes. And what a program writes to a mapping would reach the mount late or never, with no call
// left to fail: see journal/mappings-on-the-mount.md.
//
// FUSE doesn't ask whether a file may be mapped, so all that a mount can refuse is each page, with
// SIGBUS. But the kernel passes mmap(2) on to an opening's backing file, while direct reads still
// come to the mount. A backing file that can't be mapped therefore makes mmap give ENODEV.
//
// That needs Linux 6.12 and CAP_SYS_ADMIN. Debian's libfuse and headers don't know it yet.
#pragma once

#include <fcntl.h>
#include <linux/fuse.h>
#include <mqueue.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <cstddef>
#include <cstring>
#include <optional>
#include <random>
#include <string>
#include <system_error>
#include <utility>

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

// Gives the id of a backing file that can't be mapped, if the kernel allows one. It is a message
// queue, since the kernel opens it to write if the program does.
inline std::optional<std::int32_t> register_unmappable_file(int device) {
  struct BackingMap {
    std::int32_t descriptor = 0;
    std::uint32_t flags = 0;
    std::uint64_t padding = 0;
  };
  const std::string name = "/fairfetch-" + std::to_string(std::random_device()());
  const mq_attr least{.mq_maxmsg = 1, .mq_msgsize = 1};
  const FileDescriptor file(mq_open(name.c_str(), O_RDWR | O_CREAT | O_EXCL, 0600, &least));
  if (file.get() < 0) return std::nullopt;
  mq_unlink(name.c_str());
  const BackingMap map{file.get()};
  const int id = ioctl(device, _IOW(FUSE_DEV_IOC_MAGIC, 1, BackingMap), &map);
  return id > 0 ? std::optional(id) : std::nullopt;
}

// The kernel would open the backing file with O_DIRECT too, which that doesn't take.
[[noreturn]] inline void refuse_direct_opening() {
  throw std::system_error(EINVAL, std::system_category(),
                          "a region that is not sealed, or a file that is open to read and write "
                          "without O_DIRECT, takes no O_DIRECT, and needs none");
}

// If it is not 0, this thread's next reply is to an open or a create, and is to name that file.
inline thread_local std::int32_t next_backing_id = 0;

// For the last part of each reply. Both kinds end with the kernel's fuse_open_out.
inline void name_backing_file(const iovec& part) {
  constexpr std::uint32_t kPassthrough = 1 << 7;
  if (next_backing_id == 0) return;
  const struct {
    std::uint32_t flags = FOPEN_DIRECT_IO | kPassthrough;
    std::int32_t backing_id = std::exchange(next_backing_id, 0);
  } tail;
  std::memcpy(static_cast<char*>(part.iov_base) + part.iov_len - sizeof tail, &tail, sizeof tail);
}

}  // namespace ff::mount
