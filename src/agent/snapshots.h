// Leads the snapshots that this node's jobs take. It asks every primary to mark the regions, again
// and again, until all have found no call half done twice in a row, with no change in between. All
// the marks then show one moment. spec/snapshots.pml has the rules.
#pragma once

#include <set>

#include "agent/node.h"

namespace ff {

// The shards that these regions' blocks are in, sorted. It takes 30 us for each GiB, so it is not
// for the agent's lock.
std::vector<ShardId> shards_in(std::span<const RegionInfo> regions, std::size_t shard_count);

class Snapshots {
 public:
  explicit Snapshots(Node& node) : node_(node) {}

  // Whether the tenant may begin a cut, or a cut's copies, of so many regions on this node. That
  // bounds what it makes the agent and the servers keep.
  [[nodiscard]] bool has_room(TenantId tenant, std::size_t regions) const;
  // `shards` are those of the regions, which are the sources that are not sealed.
  CutId mark(const Job& job, std::vector<RegionId> regions, std::span<const ShardId> shards,
             Nanos now);
  // A mark that has succeeded still holds writers back. This looks for a moment from now on,
  void mark_again(CutId cut, Nanos now);
  // and this lets them go on, as `copy` does.
  void keep(CutId cut);
  // Once the mark has succeeded. The shards are those of the marked regions' targets, and of all.
  // Throws unless each source is marked or among the `sealed`, and each target is named once.
  void copy(CutId cut, const std::vector<RegionCopy>& copies, std::span<const ShardId> changing,
            std::span<const ShardId> all, Nanos now, const std::set<RegionId>& sealed = {});
  // The copies are from `plan_restore`, and the shards are their targets'. It goes on only while
  // `progress` is called: see kRestoreTermNs. The caller waits until `awaited_until` at most.
  CutId restore(const Job& job, const std::vector<RegionCopy>& copies,
                std::span<const ShardId> shards, Nanos awaited_until, Nanos now);
  // A cut that is not asked about for long fails, since its program has stopped.
  SnapshotProgress progress(CutId cut, Nanos now, Nanos awaited_until = kNever);
  // Every cut ends with this.
  void drop(CutId cut);
  // The job has closed the region, or may have lost a right to it. Its cuts that use it fail, and
  // the next try finds out why.
  void end_using(const Job& job, RegionId region);
  // Whether the servers are filling the region with a copy for the job.
  [[nodiscard]] bool is_filling(const Job& job, RegionId region) const;
  // Until then, servers may go on with restores that have failed or been dropped.
  [[nodiscard]] Nanos strays_end() const { return strays_end_; }

  void on_report(ServerId server, const CutReport& report, Nanos now);
  void on_closed(LinkId link);
  void on_map();
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const;

 private:
  enum class Stage : std::uint8_t { kMarking, kMarked, kCopying, kEnded };
  // One primary's.
  struct Part {
    LinkId link = kNoLink;
    std::vector<ShardId> shards;
    bool is_marked = false;
    CutReport report;
    CutReport last_turn;
  };
  struct Snapshot {
    JobId job = 0;
    Cut order;                   // Without what differs between the parts.
    std::set<RegionId> regions;  // All that it reads or writes.
    Stage stage = Stage::kMarking;
    std::map<ServerId, Part> parts;
    std::vector<ShardId> marked_shards;
    Nanos round_at = 0;
    Nanos next_turn = kNever;
    Nanos next_ask = kNever;
    Nanos wanted_at = 0;
    bool is_restore = false;
    SnapshotProgress outcome;
  };

  // Gives each shard to its primary. Fails the snapshot unless all are served.
  bool divide(Snapshot& snapshot, std::span<const ShardId> shards, Nanos now);
  void begin_copies(Snapshot& snapshot, const std::vector<RegionCopy>& copies,
                    std::span<const ShardId> shards, Nanos now);
  void begin_turn(Snapshot& snapshot, Nanos now);
  void end_turn(Snapshot& snapshot, Nanos now);
  void plan_turn(Snapshot& snapshot, Nanos now);
  [[nodiscard]] Nanos expiry_at(const Snapshot& snapshot, ServerId server) const;
  [[nodiscard]] Nanos ask_period_ns(const Snapshot& snapshot) const;
  void note_strays(const Snapshot& snapshot);
  void tell_all(const Snapshot& snapshot, CutStep step);
  void end(Snapshot& snapshot, ff_status status, std::string reason);

  Node& node_;
  std::map<CutId, Snapshot> snapshots_;
  std::uint32_t last_number_ = 0;
  Nanos strays_end_ = 0;
};

}  // namespace ff
