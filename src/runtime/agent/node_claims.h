// Keeps in the catalog what a node's jobs still need, and gives back what they leave behind,
// however long the controllers are away.
//
// A new start of the agent inherits all that the last one had: the jobs may be about to return.
#pragma once

#include <deque>
#include <mutex>

#include "runtime/agent/heirs.h"
#include "runtime/agent/roll.h"
#include "runtime/catalog_client.h"

namespace ff {

// Thread-safe.
class NodeClaims {
 public:
  NodeClaims(CatalogClient& catalog, const Registration& registration);

  // Each of these three holds a sealed region's version, until one `release`.
  RegionInfo create(TenantId tenant, const JobRef& job, const NewRegion& region, Nanos deadline);
  RegionInfo open(TenantId tenant, const std::string& name);
  RegionInfo reopen(TenantId tenant, const JobRef& job, FullRegionId region);
  // Does nothing to a region of another kind.
  void release(RegionId region);
  // The same, once no worker of the tenant has the region only by inheritance.
  void release_after_heirs(TenantId tenant, RegionId region);
  int heirs_file(TenantId tenant);

  // Deletes one of the job's private or unpublished regions.
  void discard(const JobRef& job, RegionId region);

  // For jobs with no process left: deletes what their failed `create` calls may have left.
  void end_unsure_jobs(const Roll& roll);
  // The same for all that jobs of earlier starts have left, and the versions that they held.
  void end_earlier_jobs(const Roll& roll);

  // The agent is stopping, and its jobs are not. Nothing is given back from now on.
  void freeze();
  // Tries again what the controllers have missed. From one thread only.
  void retry();

 private:
  static constexpr RegionId kAllRegions = 0;
  using Discard = std::pair<JobRef, RegionId>;
  struct Hold {
    std::size_t handles = 0;
    bool is_stored = false;
  };

  // False if the region has been deleted.
  bool hold(const RegionInfo& region);
  std::optional<RegionInfo> try_open(TenantId tenant, const std::string& name);
  HoldRecord next_record();
  void store_holds(std::unique_lock<std::mutex>& lock);
  void end_gone(std::set<JobRef>& jobs, const Roll& roll);
  void release_what_heirs_left();
  bool attempt(const Discard& discard);

  CatalogClient& catalog_;
  const NodeId node_;
  const std::uint32_t incarnation_;

  std::mutex mutex_;
  std::map<RegionId, Hold> holds_;
  std::set<RegionId> inherited_holds_;
  Heirs heirs_;
  std::set<std::pair<TenantId, RegionId>> left_to_heirs_;  // Each counts as one handle.
  std::set<JobRef> earlier_jobs_;
  std::set<JobRef> unsure_jobs_;  // They may own regions that they never learned of.
  std::uint64_t sequence_ = 0;
  bool holds_are_stale_ = false;  // The catalog may list more than the node holds.
  std::deque<Discard> discards_;
  bool is_frozen_ = false;
};

}  // namespace ff
