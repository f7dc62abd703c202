#include "cluster/ports.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include "admin/crypto.h"
#include "base/error.h"
#include "config/address.h"

namespace ff {
namespace {

constexpr std::uint16_t kBlockPorts = 32;
// Below the kernel's range for outgoing connections, which could take a stopped daemon's port.
constexpr std::uint16_t kFirstBlock = 10240 / kBlockPorts;
constexpr std::uint16_t kBlocks = 32000 / kBlockPorts - kFirstBlock;

bool bind_loopback(int socket, std::uint16_t port) {
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  return bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

int allow_sharing(int socket) {
  const int on = 1;
  return setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
}

std::set<std::uint16_t> daemon_ports(const ClusterConfig& config) {
  std::set<std::uint16_t> ports;
  const auto add = [&](const std::string& address) { ports.insert(Address::parse(address).port); };
  for (const ControllerConfig& controller : config.controllers) {
    add(controller.listen);
    add(controller.admin);
  }
  for (const ServerConfig& server : config.servers) {
    add(server.listen);
    add(server.admin);
  }
  for (const NodeConfig& node : config.nodes) add(node.admin);
  return ports;
}

}  // namespace

std::string PortReservations::reserve() {
  while (true) {
    if (spare_.empty()) take_block();
    const std::uint16_t port = spare_.extract(spare_.begin()).value();
    if (hold(port)) return fmt::format("127.0.0.1:{}", port);
  }
}

void PortReservations::adopt(const ClusterConfig& config) {
  for (const std::uint16_t guard : guard_ports(config)) {
    for (int step = 1; step < kBlockPorts; ++step) spare_.insert(guard + step);
  }
  for (const std::uint16_t port : daemon_ports(config)) spare_.erase(port);
}

bool PortReservations::hold(std::uint16_t port) {
  FileDescriptor holder(check_system(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  // Without SO_REUSEADDR this fails if anyone has the port, another holder included.
  if (!bind_loopback(holder.get(), port)) return false;
  check_system(allow_sharing(holder.get()), "setsockopt");
  sockets_.push_back(std::move(holder));
  return true;
}

void PortReservations::take_block() {
  const std::uint64_t start = (random_id() >> 1) % kBlocks;
  for (std::uint64_t tried = 0; tried < kBlocks; ++tried) {
    const auto guard =
        static_cast<std::uint16_t>((kFirstBlock + (start + tried) % kBlocks) * kBlockPorts);
    if (!hold(guard)) continue;
    for (int step = 1; step < kBlockPorts; ++step) spare_.insert(guard + step);
    return;
  }
  check_system(-1, "can't bind any loopback port", FF_UNAVAILABLE);
}

std::set<std::uint16_t> guard_ports(const ClusterConfig& config) {
  std::set<std::uint16_t> guards;
  for (const std::uint16_t port : daemon_ports(config)) guards.insert(port - port % kBlockPorts);
  return guards;
}

void share_guard(std::uint16_t port) {
  const int holder = socket(AF_INET, SOCK_STREAM, 0);
  if (allow_sharing(holder) < 0 || !bind_loopback(holder, port)) close(holder);
}

}  // namespace ff
