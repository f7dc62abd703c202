#include "cluster/adoption.h"

#include "admin/wait_until.h"
#include "base/error.h"
#include "controller_daemon/commit_log.h"
#include "controller_daemon/etcd_client.h"
#include "controller_daemon/rollback_check.h"

namespace ff {
namespace {

// Long enough to try each member of etcd, and for those to choose a leader.
constexpr Nanos kPatience = 10 * kSecond;

}  // namespace

// It is no commit: the sequence and the token stay, so an old etcd is refused as before.
std::optional<std::vector<std::string>> adopt_records(const ClusterConfig& config) {
  EtcdClient etcd(config);
  std::optional<std::vector<std::string>> before;
  std::string problem;
  const bool is_done = wait_until(kPatience, [&] {
    try {
      const auto records = etcd.read({{kHeadKey}});
      if (records.empty()) return true;
      const std::string& stored = records.at(kHeadKey);
      Head head = unpack_head(stored);
      if (!before) before = head.controllers;
      const std::string seal = seal_of(head.history, config.secret);
      if (head.seal == seal && head.controllers == config.controller_addresses()) return true;
      head.seal = seal;
      head.controllers = config.controller_addresses();
      ++head.adoptions;
      problem = "controllers keep committing first: stop them";
      return etcd.commit_if({kHeadKey, stored},
                            {{kHeadKey, pack_head(head)}, {kGuardKey, std::nullopt}});
    } catch (const Error& error) {
      problem = error.what();
      return false;
    }
  });
  if (!is_done) throw Error(FF_UNAVAILABLE, problem);
  return before;
}

}  // namespace ff
