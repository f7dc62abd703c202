// A whole cluster on this machine, each daemon its own process, on free loopback ports.
//
// Its directory holds cluster.toml, the default tenant's `credential`, agent-N.sock, server-N.data
// and logs/ROLE-N.log.
#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "cluster/processes.h"
#include "config/config.h"

namespace ff {

using Json = nlohmann::json;

struct LocalOptions {
  // Empty: a fresh temporary one, which goes with the cluster.
  std::filesystem::path directory;
  // The fairfetch binary. Empty: the one in this program's own folder.
  std::filesystem::path program;
  std::size_t servers = 3;
  std::size_t nodes = 2;
  std::size_t controllers = 1;  // 1 or 3, and as many etcd members.
  LinkOptions link;
  bool emulate = false;  // Impose link.gbps and delay_ns on the wire.
  Nanos delay_ns = 0;
  Nanos jitter_ns = 0;
  Nanos slowdown = 1;  // Stretches every timeout.
  // For each server and each node. 0: a part of this machine's memory.
  std::uint64_t capacity_blocks = 0;
  std::uint64_t cache_limit_blocks = 0;
  // Cores to leave for the jobs when choosing the daemons' threads.
  std::size_t job_threads = 1;
  std::optional<CpuOptions> server_cpu;  // Default: what the cores allow.
  std::optional<CpuOptions> agent_cpu;
  // For drills that put a relay in front of each listener. It is given the address that a server or
  // controller binds, or etcd's "unix:PATH", and returns what the others are to call instead.
  std::function<std::string(Role role, std::size_t id, const std::string& listen)> front;
  // The daemons outlive this object and this process. Otherwise they die with either.
  bool detached = false;
  // The servers take so many racks in turn. 0: they name none. Empty: as in the last cluster here.
  std::optional<std::size_t> racks;
};

// Thread-safe, but for calls that start or stop the same process. Failures throw.
class LocalCluster {
 public:
  // Returns once every daemon is ready and every shard has all its copies. A directory that held a
  // cluster before keeps its tenants and regions.
  explicit LocalCluster(const LocalOptions& options);
  // Takes charge of the detached cluster in this directory, whatever of it is running.
  static LocalCluster attach(const std::filesystem::path& directory);
  // Unless detached, kills the daemons, and saves nothing.
  ~LocalCluster();
  LocalCluster(const LocalCluster&) = delete;
  LocalCluster& operator=(const LocalCluster&) = delete;

  [[nodiscard]] const ClusterConfig& config() const;
  // For ff_job_options::directory.
  [[nodiscard]] const std::filesystem::path& directory() const { return config().directory; }

  // ---- Processes ----

  // 0 if it is not running.
  [[nodiscard]] pid_t pid(Role role, std::size_t id) const;
  [[nodiscard]] bool is_running() const;
  // Such as SIGSTOP or SIGCONT.
  void signal(Role role, std::size_t id, int signal_number);
  // These send SIGKILL and SIGTERM, and wait for the process to end. A stopped server saves, and
  // one that can't goes on running.
  void kill(Role role, std::size_t id);
  void stop(Role role, std::size_t id);
  // Starts a process that has ended, on its old ports, and does not wait for it. An etcd member
  // with no data or old data is removed and added anew, and gets its vote once it has caught up.
  void start(Role role, std::size_t id);
  void wait_ready(Role role, std::size_t id) const;
  // Waits until every running server is up in the map, and no shard is degraded.
  void wait_healthy() const;
  // Starts one more server, which takes its share of the shards. Not thread-safe.
  ServerId add_server();
  // Starts whatever is not running, and waits until the cluster is healthy. Returns how many, and
  // starts none if nothing is running.
  std::size_t revive();
  // Stops everything in the order that keeps the regions. Refuses if they won't fit on the disk.
  // After a failure, either down() or revive() can follow.
  void down();
  // Kills everything, and deletes the regions, the tenants and the rest of the cluster's files.
  void erase();
  // To a folder that is missing or empty, where it must be started anew. False if it is running,
  // or its folder holds a link.
  bool move_to(const std::filesystem::path& target);

  // ---- Tenants ----

  // Returns the credential. A quota of 0 is no limit. The tenant "default" exists from the start.
  std::string add_tenant(const std::string& name, double weight = 1, std::uint64_t quota_bytes = 0);
  void set_weight(const std::string& name, double weight);
  // Lets `grantee` open "OWNER/REGION". A region of "*" stands for all, future ones included.
  void grant(const std::string& owner, const std::string& region, const std::string& grantee,
             bool writable);

  // ---- Admin endpoints ----

  // What `fairfetch status --json` prints.
  [[nodiscard]] Json status() const;
  [[nodiscard]] Json stats(Role role, std::size_t id) const;
  Json call(Role role, std::size_t id, const std::string& path, const Json& request) const;
  // Changes the emulated rate of a server's wire: POST /throttle {"gbps": G}.
  void throttle(ServerId server, double gbps) const;

 private:
  class Impl;
  explicit LocalCluster(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace ff
