// Keeps the private and unpublished regions that a node's jobs still need, and deletes those that
// they leave behind, however long the controllers are away.
//
// A new start of the agent inherits all that the last one had: the jobs may be about to return.
#pragma once

#include <deque>
#include <mutex>
#include <stop_token>

#include "agent_daemon/roll.h"
#include "daemon/catalog_client.h"

namespace ff {

// Thread-safe.
class OwnedRegions {
 public:
  static constexpr std::ptrdiff_t kDiscardsInACall = 512;

  // What earlier starts have left stays for `grace` sweeps that reach a controller, at least.
  OwnedRegions(CatalogClient& catalog, const Registration& registration, const Roll& roll,
               std::uint64_t grace);

  // The process owns the new regions on the roll.
  RegionAnswers create(TenantId tenant, const JobRef& job, std::vector<NewRegion> regions,
                       Nanos deadline, const Signature& process);

  // Deletes one of the job's private or unpublished regions, unless it lasts longer than `ended`.
  void discard(const JobRef& job, RegionId region, Lifetime ended = Lifetime::kCreator);
  void prolong(const JobRef& job, RegionId region, Lifetime lifetime);

  // Deletes the job's hidden regions that the process made and never heard of: all but those that
  // it `knows`. Returns whether there were any.
  bool discard_leftovers(TenantId tenant, const JobRef& job, const Owner& process,
                         const std::set<FullRegionId>& knows);
  // Deletes those of these that are the job's hidden regions, whatever their lifetimes.
  void discard_undone(TenantId tenant, const JobRef& job, const std::set<FullRegionId>& regions);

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
  // A stop ends it after the call that is under way.
  void retry(const std::stop_token& stop = {});

 private:
  struct Watch {
    HiddenRegion region;
    std::uint64_t creations = 0;  // So many had begun when it was first seen.
  };

  // Any tenant can attach under a job's name.
  [[nodiscard]] std::vector<HiddenRegion> made_by(TenantId tenant, const JobRef& job) const;
  void note_hidden(const HiddenRegion& region);
  void list_hidden();
  // Whether the call that made it may be under way, so that it is not on the roll yet.
  [[nodiscard]] bool may_be_new(const Watch& watch) const;
  bool attempt(const std::vector<Discard>& discards, std::unique_lock<std::mutex>& lock);

  CatalogClient& catalog_;
  const Roll& roll_;
  const std::uint32_t incarnation_;

  std::mutex mutex_;
  std::uint64_t grace_;
  std::map<FullRegionId, Watch> watched_;
  std::uint64_t creations_ = 0;
  std::set<std::pair<JobRef, std::uint64_t>> creating_;  // Each with its number.
  bool is_unsure_ = false;  // A create has failed, and may have left a region.
  std::deque<Discard> discards_;
  bool is_failing_ = false;  // The last attempt has, so no job waits for another.
  bool is_frozen_ = false;
};

}  // namespace ff
