#include "controller/domains.h"

#include <map>
#include <set>

namespace ff {

// Each has the number of its first server.
Domains::Domains(const std::vector<ServerEntry>& servers) {
  using Numbers = std::map<std::string_view, std::size_t>;
  Numbers racks;
  Numbers hosts;
  Numbers lone_hosts;
  for (const ServerEntry& server : servers) {
    const std::size_t id = hosts_.size();
    const auto number = [id](Numbers& numbers, std::string_view name) {
      return name.empty() ? id : numbers.try_emplace(name, id).first->second;
    };
    hosts_.push_back(number(hosts, server.host));
    racks_.push_back(server.rack.empty() ? number(lone_hosts, server.host)
                                         : number(racks, server.rack));
  }
}

int Domains::least_closeness(ServerId server) const {
  int least = closeness(server, server);
  for (std::size_t other = 0; other < racks_.size(); ++other) {
    least = std::min(least, closeness(server, static_cast<ServerId>(other)));
  }
  return least;
}

bool Domains::has_shared_hosts() const {
  const std::size_t hosts = std::set(hosts_.begin(), hosts_.end()).size();
  return hosts > 1 && hosts < hosts_.size();
}

}  // namespace ff
