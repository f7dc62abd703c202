// Asks the controllers about tenants and regions.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/error.h"
#include "controller/catalog.h"
#include "runtime/config.h"

namespace ff {

struct TenantInfo {
  TenantId id = 0;
  std::string name;
  std::uint64_t lost_credentials = 0;  // Before the one that it has shown.
};

// A start of a node's agent, and what its earlier starts have left in the catalog.
struct Registration {
  NodeId node = 0;
  std::uint32_t incarnation = 0;  // Below 2^24, and higher than for any earlier start.
  std::vector<RegionId> held;
  std::uint64_t cluster_id = 0;  // No other cluster takes this start's calls.
  std::vector<Holder> holders;
  // The newest, and never one of a backup that the cluster has been restored from.
  ServedMap map;

  FF_FIELDS(node, incarnation, held, cluster_id, holders, map)
};

struct Opened {
  RegionInfo region;
  bool is_held = false;  // The record has been stored, with this region added.

  FF_FIELDS(region, is_held)
};

struct Reopened {
  Status status = FF_OK;  // Or FF_NOT_FOUND, or FF_DENIED.
  std::string refusal;
  RegionInfo region;

  FF_FIELDS(status, refusal, region)
};

// Thread-safe. A call tries every controller until its deadline, takes effect at most once, sees
// every call that returned before it began, and throws an Error that a tenant may be shown. One
// that is given a deadline is not decided on after it.
class CatalogClient {
 public:
  virtual ~CatalogClient() = default;

  // Comes before any other call. The incarnation is above `previous`, whatever the catalog recalls.
  virtual Registration register_agent(NodeId node, std::uint32_t previous,
                                      const ServedTerm& served) = 0;
  // Comes once the host has noted the registration's term, and before any job is served.
  virtual void confirm_agent() = 0;
  // See Catalog::end_agent. Tries each controller once.
  virtual void end_agent() = 0;
  virtual TenantInfo authenticate(const std::string& credential) = 0;
  virtual RegionInfo create(TenantId tenant, const JobRef& job, const NewRegion& region,
                            Nanos deadline) = 0;
  // A sealed region that the tenant lacks in `holds` is added to the last holder there, and held
  // in the same step.
  virtual Opened open(TenantId tenant, const std::string& name,
                      const std::optional<HoldRecord>& holds) = 0;
  // What `open` or `create` gave the job before, with the rights that the tenant has now.
  virtual std::vector<Reopened> reopen(TenantId tenant, const JobRef& job,
                                       const std::vector<FullRegionId>& regions) = 0;
  // The tenant's next published regions by name, as many as fit in one reply to a job.
  virtual std::vector<ListedRegion> list(TenantId tenant, const std::string& after) = 0;
  // Gives a hidden region its name. A sealed one gets a sealed_epoch of at least map_epoch.
  virtual RegionInfo publish(const JobRef& job, RegionId region, Epoch map_epoch,
                             Nanos deadline) = 0;
  virtual void remove(TenantId tenant, const std::string& name, Nanos deadline) = 0;
  // Deletes one of the job's private or unpublished regions. Does nothing to any other region.
  // Nor to one whose lifetime is longer than the one that has `ended`.
  virtual void discard(const JobRef& job, RegionId region, Lifetime ended) = 0;
  virtual HiddenRegion prolong(const JobRef& job, RegionId region, Lifetime lifetime) = 0;
  // All that the node's jobs have. If it `settles`, no create that has failed takes effect later.
  virtual std::vector<HiddenRegion> hidden_regions(bool settles) = 0;
  // Returns those of the regions that have been deleted.
  virtual std::vector<RegionId> hold(const HoldRecord& record) = 0;
  // The same, but it asks each controller only once.
  virtual void try_hold(const HoldRecord& record) = 0;
  // Makes sure that no call that has failed takes effect later, if a controller can be reached.
  virtual void settle() = 0;
};

// `node_map` gives the agent's map, or null. Calls are refused unless the catalog's descends from
// it.
std::unique_ptr<CatalogClient> make_catalog_client(
    const ClusterConfig& config, std::function<MapPtr()> node_map = [] { return nullptr; });

}  // namespace ff
