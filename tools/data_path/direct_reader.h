// The design that fairfetch does not use: the reading thread asks the servers for itself.
#pragma once

#include <array>

#include "base/file_descriptor.h"
#include "config/config.h"
#include "net/inbox.h"
#include "protocol/region.h"

namespace ff::data_path {

// Reads a sealed region of a healthy cluster, with no cache. It needs the cluster's secret.
class DirectReader {
 public:
  DirectReader(const ClusterConfig& config, const std::string& credential,
               const std::string& region);

  void read(std::uint32_t block, std::span<std::byte> out);

 private:
  // The reply is valid until the next call.
  Message call(ServerId server, const Message& request);

  std::vector<std::array<FileDescriptor, 2>> links_;
  TenantId tenant_ = 0;
  RegionInfo region_;
  MapPtr map_;
  std::uint64_t requests_ = 0;
  std::string head_;
  net::Inbox inbox_;
};

}  // namespace ff::data_path
