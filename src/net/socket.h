// Non-blocking TCP sockets. Addresses are "HOST:PORT". Failures throw.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/types.h"

namespace ff::net {

// A sockaddr of any family.
struct SocketAddress {
  std::string bytes;

  bool operator==(const SocketAddress&) const = default;
};

// One at least, the preferred first. It may wait long for a name server.
std::vector<SocketAddress> resolve(const std::string& address);
// Nothing if the host is a name.
std::optional<SocketAddress> parse_numeric(const std::string& address);

// On the first of a name's addresses that this host has. "127.0.0.1:0" takes any free port.
FileDescriptor listen_on(const std::string& address);
// Starts to connect. The socket turns readable if that fails.
FileDescriptor dial(const SocketAddress& address);
inline FileDescriptor dial(const std::string& address) { return dial(resolve(address).front()); }
// Holds no socket if none is waiting.
FileDescriptor accept_from(int listener);

// Whether the peer is on another host.
bool is_remote(int socket);
// What one full packet of a connected socket carries. 0 if the kernel does not say.
std::size_t segment_bytes(int socket);
// Makes a connected socket fail once its peer has taken nothing for 4 s, or two leases if that is
// longer. The kernel then has no need to probe a link on which leases are being renewed.
void limit_silence(int socket, Nanos lease_ns, bool even_when_idle);
std::string local_address(int socket);
// Lets a host or a network that has priorities send other traffic first.
void mark_as_bulk(int socket);

void raise_descriptor_limit();

}  // namespace ff::net
