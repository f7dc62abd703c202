// For tests that stop, copy and restore parts of a cluster.
#pragma once

#include <absl/strings/escaping.h>

#include <fstream>

#include "base/files.h"
#include "control/control_fixture.h"
#include "controller_daemon/etcd_client.h"

namespace ff {

inline testing::AssertionResult has_problem(const LocalCluster& cluster, const std::string& words) {
  std::string problems;
  const bool found = wait_until(kPatience, [&] {
    problems = cluster.status()["problems"].dump();
    return problems.find(words) != std::string::npos;
  });
  return testing::AssertionResult(found) << problems;
}

inline bool succeeds_in_time(const std::function<void()>& call) {
  return wait_until(kPatience, [&] {
    try {
      call();
    } catch (const Error&) {
      return false;
    }
    return true;
  });
}

inline void kill_daemons(LocalCluster& cluster) {
  for (const auto& [role, id] : all_daemons(cluster.config())) {
    if (role != Role::kEtcd) cluster.kill(role, id);
  }
}

inline void start_daemons(LocalCluster& cluster) {
  for (const auto& [role, id] : all_daemons(cluster.config())) {
    if (role != Role::kEtcd) cluster.start(role, id);
  }
}

inline std::string text_of(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  return {std::istreambuf_iterator(in), {}};
}

class DeploymentTest : public ControlTest {
 protected:
  Json etcd(const std::string& path, const Json& request) {
    EtcdClient client(patient(cluster->config()));
    return answer_to([&] { return client.call(path, request); });
  }
  void set_etcd_full(bool is_full) {
    const Json member = etcd("maintenance/status", Json::object())["header"]["member_id"];
    const char* action = is_full ? "ACTIVATE" : "DEACTIVATE";
    etcd("maintenance/alarm", {{"action", action}, {"alarm", "NOSPACE"}, {"memberID", member}});
  }
  // Values are in base64.
  Json back_up() {
    Json backup;
    for (const Json& entry : etcd("kv/range", every_key).value("kvs", Json::array())) {
      std::string key;
      absl::Base64Unescape(entry["key"].get<std::string>(), &key);
      backup[key] = entry["value"];
    }
    return backup;
  }
  void restore(const Json& backup) {
    etcd("kv/deleterange", every_key);
    for (const auto& [key, value] : backup.items()) {
      etcd("kv/put", {{"key", absl::Base64Escape(key)}, {"value", value}});
    }
  }
  void forget_mark() {
    cluster->kill(Role::kController, 0);
    std::filesystem::remove(directory / "controller-0.mark");
  }
  // For the daemons that start from now on.
  void change_config(const std::function<void(ClusterConfig&)>& change) {
    ClusterConfig config = load_config(directory / "cluster.toml");
    change(config);
    write_private_file(directory / "cluster.toml", config_text(config));
  }
  bool logs(const std::filesystem::path& log, const std::string& words) {
    return wait_until(kPatience,
                      [&] { return text_of(directory / log).find(words) != std::string::npos; });
  }

  const Json every_key{{"key", "AA=="}, {"range_end", "AA=="}};
};

}  // namespace ff
