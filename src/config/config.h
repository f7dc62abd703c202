// The cluster file that every daemon reads.
#pragma once

#include <algorithm>
#include <filesystem>
#include <string>
#include <vector>

#include "link/link.h"
#include "protocol/machine.h"

namespace ff {

// Addresses are "HOST:PORT".
struct ControllerConfig {
  std::string address;  // Links: heartbeats and maps.
  std::string admin;    // HTTP: the catalog, status and metrics.
  std::string listen;   // What to bind for links. Usually the address.
};

struct ServerConfig {
  std::string address;
  std::string admin;
  std::string host;
  std::uint64_t capacity_blocks = 0;
  std::string listen;  // What to bind for links. Usually the address.
  std::string rack;    // Empty: unnamed.
};

struct NodeConfig {
  std::string admin;
  std::uint64_t cache_limit_blocks = 0;  // For all its jobs together.
  // Of the cache, and the places for processes, that other tenants leave: what one may hold.
  double tenant_share = 0.75;
};

// How a daemon uses the processor.
struct CpuOptions {
  // Threads that carry prefetches. With none, the daemon's main thread does. So does an agent's
  // with one, until it has too much work.
  int bulk_threads = 1;
  int planner_threads = 0;  // Agents only. With none, the main thread runs the predictors.
  // Threads with steady work claim a core each, and those that programs wait for take precedence.
  bool spin = true;
  int demand_threads = 1;  // Servers only. They divide the demand connections between them.
  // Agents only: into how many parts their threads for single reads divide the servers. Batches
  // have half as many threads. 0: as the cores allow.
  int partitions = 0;
};

inline constexpr int kMaxPartitions = 8;

// Single reads may take a quarter of a node's cores. Four threads keep up with four of a program's.
constexpr int partitions_for(std::size_t cores) {
  return static_cast<int>(std::clamp<std::size_t>(cores / 4, 1, 4));
}

// What a server needs to fill 25 Gb/s towards many nodes, and keep its demand reads from queueing.
inline constexpr CpuOptions kFullRateServer{.bulk_threads = 3, .demand_threads = 2};

// An etcd endpoint is "http://HOST:PORT", "https://HOST:PORT", or this and a socket's path.
inline constexpr std::string_view kUnixScheme = "unix:";

// PEM files, for https endpoints.
struct EtcdTls {
  std::string authority;
  std::string certificate;
  std::string key;
};

inline constexpr double kMinGbps = 0.001;
inline constexpr double kMaxGbps = 10000;
inline constexpr double kMaxDelayUs = 1e6;

struct ClusterConfig {
  std::filesystem::path directory;  // This host's sockets and saved data.
  std::string secret;
  std::string secret_file = "secret";  // As the cluster file spells it.
  std::string name;  // Keeps its records apart from other clusters' in one etcd. May be empty.
  std::vector<std::string> etcd;
  EtcdTls etcd_tls;
  std::size_t shards = 0;  // For a new cluster. 0: chosen from the number of servers.
  std::vector<ControllerConfig> controllers;
  std::vector<ServerConfig> servers;  // Indexed by ServerId.
  std::vector<NodeConfig> nodes;      // Indexed by NodeId.
  Timing timing;
  // How long an agent must be known dead before its jobs' private regions are deleted.
  Nanos reap_after_ns = 60 * kSecond;
  LinkOptions link;
  bool emulate = false;  // Impose link.gbps and delay_ns on the wire.
  Nanos delay_ns = 0;    // One way.
  Nanos jitter_ns = 0;   // The median of a further delay, which has a long tail.
  CpuOptions server_cpu;
  CpuOptions agent_cpu;

  [[nodiscard]] std::vector<std::string> controller_addresses() const {
    std::vector<std::string> addresses;
    addresses.reserve(controllers.size());
    for (const ControllerConfig& controller : controllers) addresses.push_back(controller.address);
    return addresses;
  }
};

// Relative paths in the file start from its folder. Throws FF_INVALID with the file and line.
ClusterConfig load_config(const std::filesystem::path& file);
// The text of a file that loads as `config`, if it is put in config.directory. It has no
// `etcd_tls`.
std::string config_text(const ClusterConfig& config);

}  // namespace ff
