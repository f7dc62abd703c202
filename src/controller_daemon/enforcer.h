// Makes a call wait until the daemons act on what it has changed.
#pragma once

#include <atomic>

#include "controller/confirmation.h"
#include "controller_daemon/ledger.h"
#include "net/host.h"

namespace ff {

// A node that has not confirmed a change, and how much longer such nodes may go on without it.
struct Silence {
  NodeId node = 0;
  Nanos wait_ns = 0;
};

// Thread-safe.
class Enforcer {
 public:
  Enforcer(Host& host, Controller& controller, Ledger& ledger, const Timing& timing)
      : host_(host), controller_(controller), ledger_(ledger), timing_(timing) {}

  // For the concerns among all commits so far and, if it `needs_map`, for the stored map. Returns
  // once the nodes act on them, or have had time enough to. Throws FF_UNAVAILABLE if some node may
  // be able to go on without them for any time.
  [[nodiscard]] std::optional<Silence> await_nodes(Concerns concerns, bool needs_map) const;
  // For a call that has shown what names of these tenants mean: until no node opens one by an
  // earlier meaning. It never throws, since nodes forget names by themselves.
  [[nodiscard]] std::optional<Silence> await_names(std::set<TenantId> owners) const;
  // For an agent that takes a node over: until its predecessors can renew no permit, which the
  // stored map forbids them. Throws FF_UNAVAILABLE if too few servers have that.
  void await_voters() const;
  // Whether an agent of the node speaks from now on. False once none has been heard of for long.
  // Throws FF_UNAVAILABLE if it is too soon to tell.
  [[nodiscard]] bool hears_agent(NodeId node) const;
  // Until the servers have made the room of deleted regions, which a new one may need.
  void await_room() const;
  // Until the map has no server up that this controller has stopped hearing, since a region that
  // is placed meanwhile may get shards that have just lost both copies.
  void await_suspects(Nanos most_ns) const;
  // Which nodes some shards wait for with no end in sight, for an operator. Empty if none.
  [[nodiscard]] std::string why_shards_wait() const;

 private:
  // Whether all is in force by now.
  bool look(Confirmation& confirmation, Reach& reach) const;
  void recall(Confirmation& confirmation) const;
  [[noreturn]] void fail_in_doubt(NodeId silent) const;

  Host& host_;
  Controller& controller_;
  Ledger& ledger_;
  const Timing timing_;
  mutable std::atomic<int> waiting_looks_ = 0;  // Threads in await_names.
};

}  // namespace ff
