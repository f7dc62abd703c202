// Starts, stops and waits for the processes of a cluster on this machine.
#pragma once

#include <optional>

#include "cluster/cluster_directory.h"
#include "cluster/local_etcd.h"
#include "cluster/operator_client.h"

namespace ff {

struct SaveState;

// Calls with a namesake in LocalCluster do as that does.
class LocalDaemons {
 public:
  // The first three outlive it, and are loaded before any other call.
  LocalDaemons(const ClusterConfig& config, const std::optional<OperatorClient>& operators,
               const ClusterDirectory& directory, const std::filesystem::path& program,
               bool detached);

  [[nodiscard]] Process process(Role role, std::size_t id) const;
  // In order.
  [[nodiscard]] std::vector<std::pair<Role, std::size_t>> running() const;
  // Of each daemon, or 0.
  [[nodiscard]] std::vector<pid_t> pids() const;
  [[nodiscard]] bool is_running() const;
  // Whether an agent or a controller has no admin port, which it closes first when it stops.
  [[nodiscard]] bool may_be_stopping() const;
  // As after a start that was cut short.
  [[nodiscard]] bool has_unjoined_server() const;
  [[nodiscard]] bool has_saved_data(std::size_t server) const;

  void start(Role role, std::size_t id);
  void start_etcd() { etcd_.start_all(); }
  // Ends its members, and deletes their data.
  void empty_etcd() const;
  void start_role(Role role);
  void kill(Role role, std::size_t id) const;
  void stop(Role role, std::size_t id) const;
  void require_room_to_save() const;
  // Controllers stop before the servers, so that the map stays put. Returns what went wrong.
  std::vector<std::string> stop_all() const;

  void wait_ready(Role role, std::size_t id) const;
  void wait_for_role(Role role, Readiness wanted) const;
  // Moving data takes as long as it takes, so the wait starts again with each sign of progress.
  void wait_healthy() const;
  // Until the servers have loaded the sealed regions, or get no further with that.
  void await_loads() const;
  // Until no server is saving.
  void await_saves() const;
  // Until no server is giving back lost shards.
  void await_salvage() const;

 private:
  void wait_for(Role role, std::size_t id, Readiness wanted) const;
  // Empty if it does not answer, as while it loads.
  [[nodiscard]] std::optional<SaveState> save_state(std::size_t id) const;
  // Waits until the server has ended, or is not saving and has failed to so many times. Returns the
  // last cause then.
  std::optional<std::string> await_save(std::size_t id, std::uint64_t failures) const;
  void stop_server(std::size_t id) const;
  void require_etcd_intact() const;
  void forget_predecessors() const;
  void stop_forgotten_servers() const;
  [[nodiscard]] bool is_healthy(const Json& status) const;

  const ClusterConfig& config_;
  const std::optional<OperatorClient>& operators_;
  const ClusterDirectory& directory_;
  const std::filesystem::path program_;
  Launcher launcher_;
  LocalEtcd etcd_{config_, launcher_};
};

}  // namespace ff
