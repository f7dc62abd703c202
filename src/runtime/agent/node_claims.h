// Keeps in the catalog what a node's jobs still need, and gives back what they leave behind,
// however long the controllers are away.
//
// A new start of the agent inherits all that the last one had: the jobs may be about to return.
#pragma once

#include <deque>
#include <mutex>
#include <stop_token>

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
  RegionAnswers create(TenantId tenant, const JobRef& job, std::vector<NewRegion> regions,
                       Nanos deadline, const Signature& process);
  RegionInfo open(TenantId tenant, const std::string& name, const Owner& process);
  RegionAnswers reopen(TenantId tenant, const JobRef& job, const std::vector<FullRegionId>& regions,
                       const Owner& process);
  // The version stays for as long as the roll shows it. Does nothing to a region of another kind.
  void release(TenantId tenant, RegionId region, const Owner& process);
  // It has opened again all that it had open at earlier starts.
  void note_return(TenantId tenant, const Owner& process);

  // Deletes one of the job's private or unpublished regions, unless it lasts longer than `ended`.
  void discard(const JobRef& job, RegionId region, Lifetime ended = Lifetime::kCreator);
  void prolong(const JobRef& job, RegionId region, Lifetime lifetime);

  // Deletes the job's hidden regions that the process made and never heard of: all but those that
  // it `knows`. Returns whether there were any.
  bool discard_leftovers(const JobRef& job, const Owner& process,
                         const std::set<FullRegionId>& knows);

  // Has it deleted once its owner has ended: the agent has lost touch with that.
  void watch(const HiddenRegion& region);
  // Its owner is attached again, and its session will discard it.
  void stop_watching(FullRegionId region);

  // Gives up what processes that are known to have ended have left: hidden regions, and versions
  // that were held for them. From the thread that calls `retry`, which does the work.
  void sweep();
  [[nodiscard]] bool is_in_grace();

  // The agent is stopping, and its jobs are not. Nothing is given back from now on.
  void freeze();
  // Tries again what the controllers have missed. From one thread only.
  // A stop ends it after the deletion that is under way.
  void retry(const std::stop_token& stop = {});

 private:
  using Discard = std::tuple<JobRef, RegionId, Lifetime>;
  using Version = std::pair<TenantId, RegionId>;  // By the tenant that has it open.
  struct Hold {
    std::multiset<Owner> attached;  // One for each handle.
    std::set<Owner> absent;         // Of earlier starts, and heirs.
    bool is_stored = false;
  };

  // False if the region has been deleted.
  bool hold(TenantId tenant, const RegionInfo& region, const Owner& process);
  std::optional<RegionInfo> try_open(TenantId tenant, const std::string& name,
                                     const Owner& process);
  // Drops the hold if nobody needs it.
  void review(const Version& version);
  HoldRecord next_record();
  void store_holds(std::unique_lock<std::mutex>& lock);
  void store_changes();
  void note_hidden(const HiddenRegion& region);
  void list_hidden();
  bool attempt(const Discard& discard);

  CatalogClient& catalog_;
  const Roll& roll_;
  const NodeId node_;
  const std::uint32_t incarnation_;

  std::mutex mutex_;
  std::map<Version, Hold> holds_;
  std::set<RegionId> inherited_holds_;  // Until the grace is over.
  std::uint64_t grace_;
  std::map<FullRegionId, HiddenRegion> watched_;
  std::multiset<JobRef> creating_;  // Their new regions may not be on the roll yet.
  bool is_unsure_ = false;          // A create has failed, and may have left a region.
  std::uint64_t sequence_ = 0;
  bool holds_have_changed_ = false;  // Since they were last stored.
  bool holds_are_stale_ = false;     // An attempt to store them has failed.
  std::deque<Discard> discards_;
  bool is_frozen_ = false;
};

}  // namespace ff
