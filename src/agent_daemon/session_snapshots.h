// The snapshots that one process is taking or restoring. They end with its connection.
#pragma once

#include <set>

#include "agent_daemon/agent_threads.h"

namespace ff {

class SessionSnapshots {
 public:
  explicit SessionSnapshots(AttachedJob& job) : job_(job) {}
  SessionSnapshots(const SessionSnapshots&) = delete;
  SessionSnapshots& operator=(const SessionSnapshots&) = delete;
  ~SessionSnapshots();

  // The process has the sources open, and opened the targets for writing.
  SnapshotProgress answer(const SnapshotCall& call, std::span<const RegionId> source_ids,
                          std::span<const RegionId> target_ids, Nanos deadline);

 private:
  struct Regions {
    std::vector<RegionInfo> sources;
    std::vector<RegionInfo> targets;
  };
  using Step = std::function<CutId(Snapshots&, Nanos now)>;

  // Takes a step that sets servers to work on the regions, if the job may.
  SnapshotProgress begin(CutId cut, const Regions& regions, std::size_t places, Nanos deadline,
                         const Step& step);
  SnapshotProgress mark(const Regions& regions, Nanos deadline);
  SnapshotProgress copy(CutId cut, const Regions& regions, Nanos deadline);
  SnapshotProgress restore(std::span<const TableRestore> tables, const Regions& regions,
                           Nanos deadline);
  void drop(CutId cut);
  [[nodiscard]] std::size_t shard_count() const;
  [[nodiscard]] std::vector<ShardId> shards_of(std::span<const RegionInfo> regions) const;

  AttachedJob& job_;
  std::set<CutId> cuts_;
};

}  // namespace ff
