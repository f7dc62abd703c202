// The socket at which the processes under `fairfetch run` find their pager.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <string_view>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace ff::paging {

// Holds the socket's name, in the abstract namespace.
inline constexpr const char* kPagerVariable = "FAIRFETCH_PAGER";
// Under a lower limit on its addresses, a process has no far memory.
inline constexpr std::uint64_t kLeastAddressLimit = std::uint64_t{2} << 40;

// `use` is ::bind or ::connect.
inline FileDescriptor pager_socket(std::string_view name,
                                   int (*use)(int, const sockaddr*, socklen_t)) {
  FileDescriptor socket(
      check_system(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "can't open a socket"));
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  check_system(use(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
               "can't reach the pager", FF_UNAVAILABLE);
  return socket;
}

}  // namespace ff::paging
