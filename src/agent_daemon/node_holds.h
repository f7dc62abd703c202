// The sealed versions that a node's processes have open. The catalog is told of one only once it
// has been replaced, since no other can be deleted for want of a holder.
//
// A new start of the agent inherits all that the last one had: the jobs may be about to return.
#pragma once

#include <condition_variable>

#include "agent/node_leases.h"
#include "agent_daemon/holds_file.h"
#include "daemon/catalog_client.h"

namespace ff {

// Thread-safe.
class NodeHolds {
 public:
  NodeHolds(CatalogClient& catalog, const Registration& registration, const Roll& roll,
            NodeLeases& leases, HoldsFile file);

  // Until one `release`. It comes within the Opening that has given the region.
  void hold(TenantId tenant, RegionId region, const Owner& process);
  // For held versions that had been replaced before they were opened. Returns those that have been
  // deleted since.
  std::vector<RegionId> secure(const std::vector<RegionId>& replaced);
  // The version stays for as long as the roll shows it. A process that `may_return` has only lost
  // its connection. Does nothing to a region that it does not hold.
  void release(TenantId tenant, RegionId region, const Owner& process, bool may_return = false);
  // It has opened again all that it had open at earlier starts.
  void note_return(TenantId tenant, const Owner& process);

  // Tells the catalog what is due, unless the controllers have been away. After each opening and
  // release, so that a version's room is free when its last close returns.
  void settle();
  // The same, whatever has failed before.
  void retry();
  // Gives up what was held for processes that are known to have ended.
  void sweep(bool is_in_grace);
  // The agent is stopping, and its jobs are not. Nothing is given back from now on.
  void freeze();
  [[nodiscard]] bool is_empty();

 private:
  using Version = std::pair<RegionId, TenantId>;  // With the tenant that has it open.
  struct Presence {
    std::uint32_t handles = 0;  // None for a process of an earlier start, or for heirs.
    HoldsFile::Slot slot = 0;
  };
  using Processes = std::map<Owner, Presence>;
  // One attempt to store the record. All who ask while one is under way share the next.
  struct Round {
    bool needs_record = false;  // Even if it has not changed.
    bool skips_if_stale = true;
    bool is_over = false;
    std::optional<Error> failure;
    std::vector<RegionId> deleted;
  };

  Processes& processes_of(const Version& version);
  Presence& presence(const Version& version, const Owner& process);
  // For a process that has no handle of it. The last one leaves by a review.
  void leave(const Version& version, const Owner& process);
  // Drops the hold if nobody needs it. The `leaver` is known not to.
  void review(const Version& version, const Owner* leaver = nullptr);
  void note_change(const Version& version) { has_changed_ |= replaced_.contains(version.first); }
  void note_replaced(const std::vector<RegionId>& regions);
  HoldRecord next_record();
  // Waits for a round that begins after this call. Returns the listed versions that it has found
  // to be deleted.
  std::vector<RegionId> join_round(bool needs_record, bool skips_if_stale);
  std::vector<RegionId> store(bool needs_record);
  [[nodiscard]] bool are_stored(const std::vector<RegionId>& versions);
  void try_to_store(bool unless_stale);

  CatalogClient& catalog_;
  const Roll& roll_;
  NodeLeases& leases_;
  const NodeId node_;
  const std::uint32_t incarnation_;

  std::mutex rounds_mutex_;
  std::condition_variable round_has_ended_;
  std::shared_ptr<Round> next_round_;
  std::atomic<bool> is_stale_ = false;  // The last attempt to store has failed.
  std::atomic<bool> is_storing_ = false;

  std::mutex mutex_;
  HoldsFile file_;
  std::map<Version, Processes> holds_;
  std::set<Version> unattended_;  // Those with a process that has no handle.
  std::set<RegionId> replaced_;
  std::vector<RegionId> stored_;  // Sorted. Every record since the last stored one has them.
  std::set<RegionId> inherited_;  // From the catalog. They stay until the grace is over.
  std::uint64_t sequence_ = 0;
  bool has_changed_ = false;  // The record, since it was last stored.
  bool is_frozen_ = false;
};

}  // namespace ff
