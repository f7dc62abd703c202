// What each tenant is entitled to on one link.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "link/accuracy.h"
#include "link/fair_queue.h"
#include "protocol/messages.h"

namespace ff {

// Gives each tenant one flow, however many jobs, nodes or connections it has. Flows are numbered
// from 0 and outlive connections, so reconnecting resets nothing.
class Shares {
 public:
  Flow flow_of(TenantId tenant) {
    const auto [entry, added] = flows_.try_emplace(tenant, static_cast<Flow>(tenants_.size()));
    if (added) tenants_.emplace_back();
    return entry->second;
  }
  // A tenant that is not listed has weight 1.
  void set_weights(const std::vector<TenantWeight>& weights) {
    for (Tenant& tenant : tenants_) tenant.weight = 1;
    for (const TenantWeight& entry : weights) {
      const Flow flow = flow_of(entry.tenant);
      tenants_[flow].weight = entry.weight > kLeastWeight ? entry.weight : kLeastWeight;
    }
  }
  // Tells the queue the tenant's new prefetch weight.
  void settle(const Usage& usage, Nanos now, FairQueue& prefetch) {
    const Flow flow = flow_of(usage.tenant);
    tenants_[flow].accuracy.add(usage.arrived_bytes, usage.used_bytes, now);
    prefetch.reweigh(flow, weight(flow, TrafficClass::kPrefetch));
  }

  [[nodiscard]] Flow flows() const { return static_cast<Flow>(tenants_.size()); }
  [[nodiscard]] double weight(Flow flow, TrafficClass traffic) const {
    const Tenant& tenant = tenants_[flow];
    return tenant.weight * (traffic == TrafficClass::kPrefetch ? tenant.accuracy.value() : 1);
  }
  [[nodiscard]] double accuracy(TenantId tenant) const {
    const auto entry = flows_.find(tenant);
    return entry == flows_.end() ? Accuracy().value() : tenants_[entry->second].accuracy.value();
  }

 private:
  static constexpr double kLeastWeight = 1e-3;  // The fair queue divides by weights.

  struct Tenant {
    double weight = 1;
    Accuracy accuracy;
  };

  absl::flat_hash_map<TenantId, Flow> flows_;
  std::vector<Tenant> tenants_;
};

}  // namespace ff
