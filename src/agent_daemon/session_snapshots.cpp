#include "agent_daemon/session_snapshots.h"

#include "protocol/restore_plan.h"

namespace ff {
namespace {

constexpr std::size_t kMostCuts = 64;

// False if the catalog has yet to say.
bool may_use_all(const Job& job, std::span<const RegionInfo> regions, bool writes) {
  return std::ranges::all_of(regions, [&](const RegionInfo& region) {
    const OpenRegion& open = job.regions.at(region.id);
    if (open.refusal != FF_OK) {
      fail(open.refusal, "a region of the snapshot was deleted, or is granted no more");
    }
    if (writes && !open.info.writable) fail(FF_READ_ONLY, "a target can be written no more");
    return open.is_in_use();
  });
}

// A step claims only its table, so a state alone has no moment. And no listing shows a private
// state, so the program may have missed one that another of the job's processes holds.
void require_tables_with_states(const Job& job, std::span<const RegionId> ids) {
  const std::set<RegionId> sources(ids.begin(), ids.end());
  for (const auto& [id, open] : job.regions) {
    if (open.info.state_of == 0 || open.is_sealed()) continue;
    const bool has_table = sources.contains(open.info.state_of);
    if (sources.contains(id) && !has_table) {
      fail(FF_INVALID, "an optimizer's state can be in a snapshot only together with its table");
    }
    if (has_table && !sources.contains(id) && open.info.kind == RegionKind::kPrivate) {
      fail(FF_INVALID,
           "another process has made an optimizer for a private table of the snapshot, and only "
           "that process can copy its state");
    }
  }
}

}  // namespace

SessionSnapshots::~SessionSnapshots() {
  while (!cuts_.empty()) drop(*cuts_.begin());
}

SnapshotProgress SessionSnapshots::answer(const SnapshotCall& call,
                                          std::span<const RegionId> source_ids,
                                          std::span<const RegionId> target_ids, Nanos deadline) {
  const bool begins =
      call.cut == 0 && (call.step == CutStep::kMark || call.step == CutStep::kRestore);
  if (begins && cuts_.size() == kMostCuts) {
    fail(FF_LIMIT, "a process takes {} snapshots at once", kMostCuts);
  }
  if (call.step == CutStep::kDrop && cuts_.contains(call.cut)) drop(call.cut);
  if (!begins && !cuts_.contains(call.cut)) {
    return {0, FF_UNAVAILABLE, "the agent has started again"};
  }
  Regions regions;
  job_.threads->locked([&](Agent& /*agent*/, Nanos /*now*/) {
    const Job& job = *job_.state;
    for (const RegionId id : source_ids) regions.sources.push_back(job.regions.at(id).info);
    for (const RegionId id : target_ids) regions.targets.push_back(job.regions.at(id).info);
    if (call.step == CutStep::kMark) require_tables_with_states(job, source_ids);
  });
  if (begins && call.step == CutStep::kMark) return mark(regions, deadline);
  if (begins) return restore(call.restores, regions, deadline);
  if (call.step == CutStep::kCopy) return copy(call.cut, regions, deadline);
  return job_.threads->locked([&](Agent& agent, Nanos now) {
    if (call.step == CutStep::kMark) agent.snapshots().mark_again(call.cut, now);
    if (call.step == CutStep::kKeep) agent.snapshots().keep(call.cut);
    return agent.snapshots().progress(call.cut, now, deadline);
  });
}

// The rights are checked in the same hold of the lock. Once it has begun, their end ends the cut.
SnapshotProgress SessionSnapshots::begin(CutId cut, const Regions& regions, std::size_t places,
                                         Nanos deadline, const Step& step) {
  return job_.threads->locked([&](Agent& agent, Nanos now) -> SnapshotProgress {
    if (!may_use_all(*job_.state, regions.sources, /*writes=*/false) ||
        !may_use_all(*job_.state, regions.targets, /*writes=*/true) || !agent.has_permit(now)) {
      return {cut, FF_UNAVAILABLE, "the node is cut off from the cluster"};
    }
    if (!agent.snapshots().has_room(job_.tenant, places)) {
      return {cut, FF_UNAVAILABLE, "its tenant has too many others under way on this node"};
    }
    const CutId begun = *cuts_.insert(step(agent.snapshots(), now)).first;
    return agent.snapshots().progress(begun, now, deadline);
  });
}

SnapshotProgress SessionSnapshots::mark(const Regions& regions, Nanos deadline) {
  std::vector<RegionInfo> changing;
  std::vector<RegionId> ids;
  for (const RegionInfo& source : regions.sources) {
    if (source.sealed_epoch != 0) continue;
    if (source.kind == RegionKind::kSealed) {
      fail(FF_INVALID, "a region that is still being loaded can't be in a snapshot: seal it first");
    }
    changing.push_back(source);
    ids.push_back(source.id);
  }
  const std::vector<ShardId> shards = shards_of(changing);
  return begin(0, regions, ids.size(), deadline, [&](Snapshots& snapshots, Nanos now) {
    return snapshots.mark(*job_.state, ids, shards, now);
  });
}

SnapshotProgress SessionSnapshots::copy(CutId cut, const Regions& regions, Nanos deadline) {
  const auto& sources = regions.sources;
  const auto& targets = regions.targets;
  if (sources.size() != targets.size()) fail(FF_INVALID, "each region needs one copy");
  std::vector<RegionCopy> copies;
  std::vector<RegionInfo> changing;
  std::set<RegionId> sealed;
  for (std::size_t at = 0; at < sources.size(); ++at) {
    copies.push_back({sources[at].id, targets[at]});
    if (sources[at].sealed_epoch == 0) {
      changing.push_back(targets[at]);
    } else {
      sealed.insert(sources[at].id);
    }
  }
  const std::vector<ShardId> changing_shards = shards_of(changing);
  const std::vector<ShardId> all_shards = shards_of(targets);
  return begin(cut, regions, copies.size(), deadline, [&](Snapshots& snapshots, Nanos now) {
    snapshots.copy(cut, copies, changing_shards, all_shards, now, sealed);
    return cut;
  });
}

SnapshotProgress SessionSnapshots::restore(std::span<const TableRestore> tables,
                                           const Regions& regions, Nanos deadline) {
  const std::vector<RegionCopy> copies =
      plan_restore(tables, regions.sources, regions.targets, shard_count());
  const std::vector<ShardId> shards = shards_of(regions.targets);
  return begin(0, regions, copies.size(), deadline, [&](Snapshots& snapshots, Nanos now) {
    return snapshots.restore(*job_.state, copies, shards, deadline, now);
  });
}

void SessionSnapshots::drop(CutId cut) {
  cuts_.erase(cut);
  job_.threads->locked([&](Agent& agent, Nanos /*now*/) { agent.snapshots().drop(cut); });
}

std::size_t SessionSnapshots::shard_count() const {
  return job_.threads->locked(
      [](Agent& agent, Nanos /*now*/) { return agent.map()->shards.size(); });
}

std::vector<ShardId> SessionSnapshots::shards_of(std::span<const RegionInfo> regions) const {
  return shards_in(regions, shard_count());
}

}  // namespace ff
