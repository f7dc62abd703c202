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

  // The process has the sources open, and may write the targets.
  SnapshotProgress answer(const SnapshotCall& call, std::span<const RegionId> source_ids,
                          std::span<const RegionId> target_ids, Nanos deadline);

 private:
  CutId mark(std::span<const RegionInfo> sources);
  void copy(CutId cut, std::span<const RegionInfo> sources, std::span<const RegionInfo> targets);
  CutId restore(const SnapshotCall& call, std::span<const RegionInfo> sources,
                std::span<const RegionInfo> targets, Nanos deadline);
  void drop(CutId cut);
  [[nodiscard]] std::size_t shard_count() const;
  [[nodiscard]] std::vector<ShardId> shards_of(std::span<const RegionInfo> regions) const;

  AttachedJob& job_;
  std::set<CutId> cuts_;
};

}  // namespace ff
