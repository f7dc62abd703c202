// A local cluster's etcd members. They use sockets in a private folder, so that no other user of
// this machine can reach them.
#pragma once

#include "cluster/processes.h"

namespace ff {

class LocalEtcd {
 public:
  // Both must outlive it.
  LocalEtcd(const ClusterConfig& config, Launcher& launcher)
      : config_(config), launcher_(launcher) {}

  static std::string endpoint(const std::filesystem::path& directory, std::size_t id);

  // Those that are not running.
  void start_all();
  void start(std::size_t id);
  // The data of a member that is not running.
  void erase(std::size_t id) const;
  // Whether it answers. Gives it its vote, if its replacement was cut short.
  [[nodiscard]] bool is_ready(std::size_t id) const;

 private:
  [[nodiscard]] bool answers(std::size_t id) const;
  [[nodiscard]] std::filesystem::path folder() const { return config_.directory / "etcd"; }
  [[nodiscard]] bool has_data(std::size_t id) const;
  [[nodiscard]] std::size_t members_with_data() const;
  void launch(std::size_t id, const std::string& state);
  void replace(std::size_t id);

  const ClusterConfig& config_;
  Launcher& launcher_;
};

}  // namespace ff
