// Leads the snapshots that this node's jobs take. It asks every primary to mark the regions, again
// and again, until all have found no call half done twice in a row, with no change in between. All
// the marks then show one moment. spec/snapshots.pml has the rules.
#pragma once

#include "agent/node.h"

namespace ff {

// The shards that these regions' blocks are in, sorted. It takes 30 us for each GiB, so it is not
// for the agent's lock.
std::vector<ShardId> shards_in(std::span<const RegionInfo> regions, std::size_t shard_count);

class Snapshots {
 public:
  explicit Snapshots(Node& node) : node_(node) {}

  // `shards` are those of the regions, which are the sources that are not sealed.
  CutId mark(TenantId tenant, std::vector<RegionId> regions, std::span<const ShardId> shards,
             Nanos now);
  // A mark that has succeeded still holds writers back. This looks for a moment from now on,
  void mark_again(CutId cut, Nanos now);
  // and this lets them go on, as `copy` does.
  void keep(CutId cut);
  // Once the mark has succeeded. The shards are those of the marked regions' targets, and of all.
  void copy(CutId cut, const std::vector<RegionCopy>& copies, std::span<const ShardId> changing,
            std::span<const ShardId> all, Nanos now);
  // The copies are from `plan_restore`, and the shards are their targets'. It goes on only while
  // `progress` is called: see kRestoreTermNs. The caller waits until `awaited_until` at most.
  CutId restore(TenantId tenant, const std::vector<RegionCopy>& copies,
                std::span<const ShardId> shards, Nanos awaited_until, Nanos now);
  // A cut that is not asked about for long fails, since its program has stopped.
  SnapshotProgress progress(CutId cut, Nanos now, Nanos awaited_until = kNever);
  // Every cut ends with this.
  void drop(CutId cut);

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
    Cut order;  // Without what differs between the parts.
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
  void begin_turn(Snapshot& snapshot, Nanos now);
  void end_turn(Snapshot& snapshot, Nanos now);
  void plan_turn(Snapshot& snapshot, Nanos now);
  [[nodiscard]] Nanos expiry_at(const Snapshot& snapshot, ServerId server) const;
  [[nodiscard]] Nanos ask_period_ns(const Snapshot& snapshot) const;
  void tell_all(const Snapshot& snapshot, CutStep step);
  void end(Snapshot& snapshot, ff_status status, std::string reason);

  Node& node_;
  std::map<CutId, Snapshot> snapshots_;
  std::uint32_t last_number_ = 0;
};

}  // namespace ff
