// Partitions between processes on one machine, with no privilege: they dial each other through
// loopback relays, which can hold back what one process sends to another.
#pragma once

#include <condition_variable>
#include <list>
#include <map>
#include <set>
#include <thread>

#include "base/file_descriptor.h"
#include "cluster/local_cluster.h"

namespace ff {

struct Daemon {
  Role role = Role::kServer;
  std::size_t id = 0;

  auto operator<=>(const Daemon&) const = default;
};

// What the first sends to the second.
using Direction = std::pair<Daemon, Daemon>;

// Thread-safe. Bytes that were held back, and a close behind them, arrive late once the way is
// open again, as they do after a short real outage.
class Relay {
 public:
  Relay();
  ~Relay();
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;

  // Returns an address that leads to `listen`.
  std::string front(Daemon target, const std::string& listen);
  // Replaces the partition. A connection's dialler is looked for among `running`.
  void block(std::set<Direction> directions, std::map<pid_t, Daemon> running);
  void heal() { block({}, {}); }

  // How often it has held something back.
  [[nodiscard]] std::uint64_t holds() const { return holds_; }

 private:
  struct Front;
  struct Flow;

  void identify_diallers(std::unique_lock<std::mutex>& lock);
  void accept_all(const Front& front);
  void pump(Flow& flow, bool towards_target);
  void wait_for_way(Flow& flow, bool towards_target);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::set<Direction> blocked_;
  std::map<pid_t, Daemon> running_;
  std::atomic<bool> is_partitioned_ = false;
  std::atomic<std::uint64_t> holds_ = 0;
  std::list<Front> fronts_;
  std::list<Flow> flows_;
};

}  // namespace ff
