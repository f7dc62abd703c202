// Keeps the private and unpublished regions that a node's jobs still need, and deletes those that
// they leave behind, however long the controllers are away.
//
// A new start of the agent inherits all that the last one had: the jobs may be about to return.
#pragma once

#include <deque>
#include <mutex>
#include <stop_token>

#include "runtime/catalog_client.h"
#include "runtime/directory/roll.h"

namespace ff {

// Thread-safe.
class NodeClaims {
 public:
  // What earlier starts have left stays for `grace` sweeps that reach a controller, at least.
  NodeClaims(CatalogClient& catalog, const Registration& registration, const Roll& roll,
             std::uint64_t grace);

  // The process owns the new regions on the roll.
  RegionAnswers create(TenantId tenant, const JobRef& job, std::vector<NewRegion> regions,
                       Nanos deadline, const Signature& process);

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

  // Gives up what processes that are known to have ended have left. From the thread that calls
  // `retry`, which does the work.
  void sweep();
  [[nodiscard]] bool is_in_grace();

  // The agent is stopping, and its jobs are not. Nothing is given back from now on.
  void freeze();
  // Tries again what the controllers have missed. From one thread only.
  // A stop ends it after the deletion that is under way.
  void retry(const std::stop_token& stop = {});

 private:
  using Discard = std::tuple<JobRef, RegionId, Lifetime>;

  void note_hidden(const HiddenRegion& region);
  void list_hidden();
  bool attempt(const Discard& discard);

  CatalogClient& catalog_;
  const Roll& roll_;
  const std::uint32_t incarnation_;

  std::mutex mutex_;
  std::uint64_t grace_;
  std::map<FullRegionId, HiddenRegion> watched_;
  std::multiset<JobRef> creating_;  // Their new regions may not be on the roll yet.
  bool is_unsure_ = false;          // A create has failed, and may have left a region.
  std::deque<Discard> discards_;
  bool is_frozen_ = false;
};

}  // namespace ff
