// Does things to a cluster, one fault at a time.
#pragma once

#include <functional>
#include <map>

#include "base/random.h"
#include "bench/drills/faults/relay.h"

namespace ff {

struct FaultRecord {
  std::string kind;
  std::string victims;
  Nanos start = 0;
  Nanos end = 0;  // When every shard had both its copies again.
};

class Nemesis {
 public:
  static constexpr std::string_view kServerKill = "kill a server";

  Nemesis(LocalCluster& cluster, Relay& relay);

  // The first kind is kServerKill, and the next few are those that matter most in a short run.
  [[nodiscard]] std::size_t kinds() const { return kinds_.size(); }
  // Injects the fault, undoes it, and waits for the copies to be restored. So a crash never follows
  // another too closely for the promises to apply. Throws if the cluster doesn't recover.
  FaultRecord strike(std::size_t kind) { return strike(kinds_.at(kind).first); }
  FaultRecord strike(std::string_view kind);
  // Throws, with its last words, if a daemon has died by itself.
  void require_everyone() const;

 private:
  using Group = std::vector<Daemon>;
  enum class Ways : std::uint8_t { kBoth, kOutwards, kInwards };

  [[nodiscard]] Group all(Role role) const;
  // But for etcd, which has private sockets that the relay is not in front of.
  [[nodiscard]] Group everyone() const;
  // One that has not been picked in this fault.
  Daemon pick(Role role);
  void wait_leases(double low, double high);
  // From well within a lease to well past it.
  void wait_a_while() { wait_leases(0.4, 2.5); }

  void crash(const Group& victims, double low_leases = 0, double high_leases = 2);
  void restart(const Group& victims);
  void pause(Daemon victim, const std::function<void()>& meanwhile);
  void cut(const Group& side, const Group& others, Ways ways,
           const std::function<void()>& meanwhile);
  void stop_server(Daemon server, const std::function<void(const std::filesystem::path&)>& tamper);
  void return_with_old_disk();
  [[nodiscard]] std::filesystem::path saved_data(Daemon server) const;

  LocalCluster& cluster_;
  Relay& relay_;
  Random random_{1};
  Group picked_;
  std::vector<std::pair<std::string_view, std::function<void()>>> kinds_;
  std::map<std::string_view, std::function<void()>> by_name_;  // Those, and a few more.
};

}  // namespace ff
