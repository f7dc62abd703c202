// Which servers may fail together.
#pragma once

#include "protocol/cluster_map.h"

namespace ff {

// Numbers the racks and the hosts, each below the number of servers. A server that names no host
// has one of its own, and a host that names no rack is a rack of its own.
class Domains {
 public:
  explicit Domains(const std::vector<ServerEntry>& servers);

  [[nodiscard]] std::size_t rack(std::size_t server) const { return racks_[server]; }
  [[nodiscard]] std::size_t host(std::size_t server) const { return hosts_[server]; }
  // The lower, the better the two suit as a shard's copies.
  [[nodiscard]] int closeness(ServerId one, ServerId other) const {
    return (racks_[one] == racks_[other] ? 2 : 0) + (hosts_[one] == hosts_[other] ? 1 : 0);
  }
  // Of any server to this one. A whole cluster that is in one rack or on one host fails together.
  [[nodiscard]] int least_closeness(ServerId server) const;
  // Whether there are several hosts, and one of them has several servers.
  [[nodiscard]] bool has_shared_hosts() const;

 private:
  std::vector<std::size_t> racks_;
  std::vector<std::size_t> hosts_;
};

}  // namespace ff
