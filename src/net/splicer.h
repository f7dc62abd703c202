// Sends blocks by handing their pages to the socket. An ordinary write has the kernel allocate,
// zero and fill a page for each block, which is most of what a busy server does.
#pragma once

#include <sys/uio.h>

#include <optional>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/memory_map.h"
#include "base/types.h"

namespace ff::net {

// The kernel may read spliced memory for as long as the peer takes, so it must never be
// overwritten.
class Splicer {
 public:
  // Splicing takes two system calls, which fewer blocks don't pay for.
  static constexpr std::size_t kLeastBlocks = 3;
  static constexpr std::size_t kMaxPieces = 64;
  static constexpr std::size_t kMaxKeptBytes = kBlockBytes;

  // The calling thread's. Null while there is no memory or descriptor for one, or if the system
  // doesn't allow splicing, as some sandboxes don't.
  static Splicer* of_this_thread();

  // A copy of up to kMaxKeptBytes that can be spliced, until the next call.
  const char* keep(std::string_view bytes);
  // Returns what sendmsg would.
  ssize_t send(int socket, std::span<const iovec> pieces);

 private:
  static std::optional<Splicer> make();

  FileDescriptor pipe_out_;
  FileDescriptor pipe_in_;
  FileDescriptor discard_;
  MemoryMap kept_;
  std::size_t kept_bytes_ = 0;
};

}  // namespace ff::net
