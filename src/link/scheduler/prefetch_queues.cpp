#include "link/scheduler/prefetch_queues.h"

#include <algorithm>

namespace ff {
namespace {

// A tenant's requests come from all its jobs on all nodes.
constexpr std::size_t kMostPrefetchBytes = 32768UL * kWireBlockBytes;
constexpr std::size_t kMostPrefetches = 65536;  // However small they are.

}  // namespace

void PrefetchQueues::Tenant::list(Queues::iterator queue) {
  if (queue->second.entries.empty()) return queues.erase(queue);
  ready.emplace(queue->second.entries.front().serial, queue->first);
}

bool PrefetchQueues::push(Flow flow, const Transfer& transfer) {
  if (flow >= tenants_.size()) tenants_.resize(flow + 1);
  Tenant& tenant = tenants_[flow];
  if (tenant.bytes >= kMostPrefetchBytes || tenant.transfers >= kMostPrefetches) return false;
  tenant.bytes += transfer.bytes;
  ++tenant.transfers;
  const auto [queue, is_new] = tenant.queues.try_emplace(transfer.link);
  queue->second.entries.push_back({transfer, ++last_serial_});
  if (is_new) tenant.list(queue);
  return true;
}

bool PrefetchQueues::withdraw(Flow flow, const Transfer& prefetch) {
  if (flow >= tenants_.size()) return false;
  Tenant& tenant = tenants_[flow];
  const auto queue = tenant.queues.find(prefetch.link);
  if (queue == tenant.queues.end()) return false;
  auto& [entries, rests] = queue->second;
  // Tasks rise, so the search for one that has been sent ends early.
  const auto found = std::ranges::find_if(entries, [&](const Entry& each) {
    return each.transfer.kind == prefetch.kind && each.transfer.task >= prefetch.task;
  });
  if (found == entries.end() || found->transfer.task != prefetch.task) return false;
  tenant.ready.erase({entries.front().serial, prefetch.link});
  tenant.uncount(found->transfer);
  entries.erase(found);
  if (!rests) tenant.list(queue);
  return true;
}

void PrefetchQueues::expire_if(const std::function<bool(const Transfer&)>& matches) {
  for (Tenant& tenant : tenants_) {
    for (auto& [link, queue] : tenant.queues) {
      for (Entry& entry : queue.entries) {
        if (matches(entry.transfer)) entry.transfer.deadline = 0;
      }
    }
  }
}

void PrefetchQueues::rest(Flow flow, Nanos until) {
  Tenant& tenant = tenants_[flow];
  const LinkId link = tenant.ready.extract(tenant.ready.begin()).value().second;
  tenant.queues.at(link).rests = true;
  rests_.insert({until, flow, link});
}

Flow PrefetchQueues::end_rest() {
  const Rest rest = rests_.extract(rests_.begin()).value();
  Tenant& tenant = tenants_[rest.flow];
  const auto queue = tenant.queues.find(rest.link);
  queue->second.rests = false;
  tenant.list(queue);
  return rest.flow;
}

}  // namespace ff
