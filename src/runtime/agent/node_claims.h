// Keeps in the catalog what a node's jobs still need, and gives back what they leave behind,
// however long the controllers are away.
//
// A new start of the agent inherits all that the last one had: the jobs may be about to return.
#pragma once

#include <deque>
#include <mutex>
#include <stop_token>

#include "runtime/agent/heirs.h"
#include "runtime/agent/roll.h"
#include "runtime/catalog_client.h"

namespace ff {

// Thread-safe.
class NodeClaims {
 public:
  // What earlier starts have left stays for `grace` sweeps that reach a controller, at least.
  NodeClaims(CatalogClient& catalog, const Registration& registration, const Roll& roll,
             std::uint64_t grace);

  // Each of these three holds a sealed region's version, until one `release`.
  // The process owns the new region on the roll.
  RegionInfo create(TenantId tenant, const JobRef& job, NewRegion region, Nanos deadline,
                    const Signature& process);
  RegionInfo open(TenantId tenant, const std::string& name);
  std::vector<Reopened> reopen(TenantId tenant, const JobRef& job,
                               const std::vector<FullRegionId>& regions);
  // Does nothing to a region of another kind.
  void release(RegionId region);
  // The same, once no worker of the tenant has the region only by inheritance.
  void release_after_heirs(TenantId tenant, RegionId region);
  int heirs_file(TenantId tenant);

  // Deletes one of the job's private or unpublished regions.
  void discard(const JobRef& job, RegionId region);

  // Has it deleted once its owner has ended: the agent has lost touch with that.
  void watch(const HiddenRegion& region);
  // Its owner is attached again, and its session will discard it.
  void stop_watching(FullRegionId region);

  // Gives up what processes that are known to have ended have left: hidden regions, and versions
  // that an earlier start held for them. From the thread that calls `retry`, which does the work.
  void sweep();
  [[nodiscard]] bool is_in_grace();

  // The agent is stopping, and its jobs are not. Nothing is given back from now on.
  void freeze();
  // Tries again what the controllers have missed. From one thread only.
  // A stop ends it after the deletion that is under way.
  void retry(const std::stop_token& stop = {});

 private:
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
  void list_hidden();
  void release_what_heirs_left();
  bool attempt(const Discard& discard);

  CatalogClient& catalog_;
  const Roll& roll_;
  const NodeId node_;
  const std::uint32_t incarnation_;

  std::mutex mutex_;
  std::map<RegionId, Hold> holds_;
  std::set<RegionId> inherited_holds_;
  Heirs heirs_;
  std::set<std::pair<TenantId, RegionId>> left_to_heirs_;  // Each counts as one handle.
  std::uint64_t grace_;
  std::map<FullRegionId, HiddenRegion> watched_;
  std::multiset<JobRef> creating_;  // Their new regions may not be on the roll yet.
  bool is_unsure_ = false;          // A create has failed, and may have left a region.
  std::uint64_t sequence_ = 0;
  bool holds_are_stale_ = false;  // The catalog may list more than the node holds.
  std::deque<Discard> discards_;
  bool is_frozen_ = false;
};

}  // namespace ff
