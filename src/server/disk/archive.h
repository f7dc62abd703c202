// Keeps a server's share of the sealed regions on its disk, and serves them again from any disk.
//
// It stands beside the protocol that keeps a shard's copies alike, and changes nothing in it. After
// a loss of power the shards are reset as before. But a block of a sealed region that would then
// read as lost is first looked for on the disks. spec/disks.pml has the rules.
#pragma once

#include "server/disk/loader.h"
#include "server/disk/segment_source.h"
#include "server/disk/surplus.h"

namespace ff {

// Without ServerOptions::storage it does nothing.
class Archive {
 public:
  explicit Archive(Replica& replica);

  // What to tell a reader who has found no such block: kUnwritten, kLost or kRetry.
  Reason why_missing(ShardId shard, BlockKey key, bool is_sealed, Nanos now);
  // For a sealed block that is damaged in every memory. False if the disks have no sound one
  // either.
  bool may_repair(ShardId shard, BlockKey key, Nanos now);

  // The same, but false too unless it knows that the region is sealed.
  bool is_repairing(ShardId shard, BlockKey key, Nanos now);

  // How many of the blocks in memory a save is likely to leave out.
  [[nodiscard]] std::uint64_t omissible_blocks() const;
  // What a save may leave out, and what the last one has.
  [[nodiscard]] std::vector<Omission> omissions(
      const std::function<bool(const Segment&)>& is_in_place) const;
  void add(Omission omission) { residence_.add(std::move(omission)); }
  // Counts those that are still to be loaded.
  void add_to(std::vector<Holding>& holdings) const { residence_.add_to(holdings); }
  // For what an earlier process's save has left out. Its files may have gone to other servers.
  void find(const Segment& segment, Nanos now, Finder::Then then) {
    finder_.find(segment, replica_.maps.epoch(), Finder::Scope::kCluster, now, std::move(then));
  }

  void on_message(LinkId link, const Message& message, Nanos now);
  void on_closed(LinkId link);
  // Before the map is published.
  void on_map(const ClusterMap& old);
  void on_deletions(const IdRuns& runs);
  void serve(const Transfer& transfer, Nanos now) { source_.serve(transfer, now); }
  void pause_loads(bool is_paused) { loader_.pause(is_paused); }
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const;

  // Whether a `sync` may be waiting for the next report.
  bool take_news() { return std::exchange(has_news_, false); }
  DiskReport report(Nanos now);
  // As in DiskReport.
  void note_needed_save(bool has_one) { has_needed_save_ = has_one; }

 private:
  [[nodiscard]] bool has_disk() const { return replica_.options.storage != nullptr; }
  [[nodiscard]] bool may_save() const;
  [[nodiscard]] bool is_on_its_way(const Seal& seal, const Segment& segment) const;
  // These two are as in DiskState.
  [[nodiscard]] bool is_emptied() const;
  bool is_failing(SealNumber heard, Nanos now);
  void save(Nanos now);
  void scrub(Nanos now);

  Replica& replica_;
  OwnDisk disk_{replica_};
  Residence residence_{replica_};
  Duties duties_{replica_, disk_, residence_};
  Finder finder_{replica_, disk_, residence_};
  SegmentLoader loader_{replica_, residence_, duties_, finder_};
  SegmentSource source_{replica_, disk_, residence_, finder_};
  Surplus surplus_{replica_, disk_, duties_};
  bool is_active_ = false;
  absl::btree_set<Segment> saving_;
  std::size_t saving_bytes_ = 0;
  Segment last_scrubbed_;
  Nanos next_scrub_ = 0;
  Nanos next_step_ = 0;
  bool has_news_ = false;
  bool has_needed_save_ = false;
  // The last seal that it had heard of when the disk failed, until the disk has caught up with it.
  std::optional<SealNumber> failed_at_;
};

}  // namespace ff
