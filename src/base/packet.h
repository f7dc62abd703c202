// Whole messages over a local SOCK_SEQPACKET socket, with file descriptors attached.
#pragma once

#include <span>
#include <vector>

#include "base/file_descriptor.h"

namespace ff {

inline constexpr std::size_t kMaxPacketDescriptors = 32;

// False if the peer has gone, or if a non-blocking socket is full. Raises no SIGPIPE.
bool send_packet(int socket, std::span<const std::byte> packet,
                 std::span<const int> descriptors = {});

// Returns the packet's length, or 0 if the peer has gone or none came in the socket's time limit.
// Descriptors that came with it are appended to `descriptors`, or closed if that is null.
std::size_t receive_packet(int socket, std::span<std::byte> buffer,
                           std::vector<FileDescriptor>* descriptors = nullptr);

}  // namespace ff
