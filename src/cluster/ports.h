// Keeps the local clusters of one machine off each other's loopback ports.
//
// Ports come in blocks, whose first is a guard on which nobody listens. A cluster takes a block by
// binding its guard alone, and each of its processes then binds it too. So the block is the
// cluster's for as long as any of them lives, and a stopped daemon finds its ports free.
#pragma once

#include <set>

#include "base/file_descriptor.h"
#include "config/config.h"

namespace ff {

class PortReservations {
 public:
  // Returns "127.0.0.1:PORT". While this object lives, only SO_REUSEADDR can bind it.
  std::string reserve();
  // Lets reserve() use what a running cluster has left of its blocks.
  void adopt(const ClusterConfig& config);

 private:
  bool hold(std::uint16_t port);
  void take_block();

  std::set<std::uint16_t> spare_;
  std::vector<FileDescriptor> sockets_;
};

std::set<std::uint16_t> guard_ports(const ClusterConfig& config);
// Holds a guard until this process ends, across an exec. Makes only system calls.
void share_guard(std::uint16_t port);

}  // namespace ff
