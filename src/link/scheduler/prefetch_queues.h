// Where prefetches wait for a server's link, and for their nodes' allowances.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "link/fair_queue.h"
#include "link/scheduler/link_scheduler.h"

namespace ff {

// A tenant has a queue for each link, so that a node which can take no more holds up none of its
// others, however much waits for it. The queue with the oldest prefetch goes next.
class PrefetchQueues {
 public:
  // False if the tenant has too many waiting.
  bool push(Flow flow, const Transfer& transfer);
  // These two are as in LinkScheduler.
  bool withdraw(Flow flow, const Transfer& prefetch);
  void expire_if(const std::function<bool(const Transfer&)>& matches);

  [[nodiscard]] std::size_t size(Flow flow) const { return tenants_[flow].transfers; }
  // Whether any of the tenant's queues is not resting.
  [[nodiscard]] bool is_ready(Flow flow) const {
    return flow < tenants_.size() && !tenants_[flow].ready.empty();
  }
  // Of the first of those. kNoLink if there is none.
  [[nodiscard]] LinkId next_link(Flow flow) const {
    return is_ready(flow) ? tenants_[flow].ready.begin()->second : kNoLink;
  }
  // Pops from that queue for as long as `take` accepts the front.
  template <typename Take>
  void pop_while(Flow flow, const Take& take) {
    Tenant& tenant = tenants_[flow];
    const auto queue =
        tenant.queues.find(tenant.ready.extract(tenant.ready.begin()).value().second);
    std::deque<Entry>& entries = queue->second.entries;
    while (!entries.empty() && take(entries.front().transfer)) {
      tenant.uncount(entries.front().transfer);
      entries.pop_front();
    }
    tenant.list(queue);
  }
  // Sets that queue aside.
  void rest(Flow flow, Nanos until);
  [[nodiscard]] Nanos first_rest_ends() const {
    return rests_.empty() ? kNever : rests_.begin()->until;
  }
  // Ends the first rest, and returns whose it was.
  Flow end_rest();

 private:
  struct Entry {
    Transfer transfer;
    std::uint64_t serial = 0;
  };
  struct Queue {
    std::deque<Entry> entries;  // Empty only while it rests.
    bool rests = false;
  };
  struct Tenant {
    using Queues = absl::flat_hash_map<LinkId, Queue>;

    void uncount(const Transfer& transfer) {
      bytes -= transfer.bytes;
      --transfers;
    }
    // For a queue that neither rests nor is in `ready`.
    void list(Queues::iterator queue);

    Queues queues;
    absl::btree_set<std::pair<std::uint64_t, LinkId>> ready;  // By their fronts' serials.
    std::size_t bytes = 0;
    std::size_t transfers = 0;
  };
  struct Rest {
    Nanos until = 0;
    Flow flow = 0;
    LinkId link = kNoLink;

    auto operator<=>(const Rest&) const = default;
  };

  std::vector<Tenant> tenants_;  // By flow.
  absl::btree_set<Rest> rests_;
  std::uint64_t last_serial_ = 0;
};

}  // namespace ff
