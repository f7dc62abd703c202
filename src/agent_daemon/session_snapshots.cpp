#include "agent_daemon/session_snapshots.h"

#include "protocol/restore_plan.h"

namespace ff {
namespace {

constexpr std::size_t kMostCuts = 64;

// False if the catalog has yet to say.
bool may_read_all(const Agent& agent, const Job& job, std::span<const RegionInfo> regions,
                  Nanos now) {
  return agent.has_permit(now) && std::ranges::all_of(regions, [&](const RegionInfo& region) {
           const OpenRegion& open = job.regions.at(region.id);
           if (open.refusal == FF_OK) return open.is_in_use();
           fail(open.refusal, "a region of the snapshot was deleted, or is granted no more");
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
  std::vector<RegionInfo> sources;
  std::vector<RegionInfo> targets;
  const bool may_read = job_.threads->locked([&](Agent& agent, Nanos now) {
    for (const RegionId id : source_ids) sources.push_back(job_.state->regions.at(id).info);
    for (const RegionId id : target_ids) targets.push_back(job_.state->regions.at(id).info);
    if (call.step == CutStep::kMark) require_tables_with_states(*job_.state, source_ids);
    return may_read_all(agent, *job_.state, sources, now);
  });
  if (!may_read && !sources.empty()) {
    return {call.cut, FF_UNAVAILABLE, "the node is cut off from the cluster"};
  }
  CutId cut = call.cut;
  if (cut == 0 && cuts_.size() == kMostCuts) {
    fail(FF_LIMIT, "a process takes {} snapshots at once", kMostCuts);
  }
  if (cut == 0 && call.step == CutStep::kMark) cut = mark(sources);
  if (cut == 0 && call.step == CutStep::kRestore) cut = restore(call, sources, targets, deadline);
  if (call.step == CutStep::kDrop && cuts_.contains(cut)) drop(cut);
  if (!cuts_.contains(cut)) return {0, FF_UNAVAILABLE, "the agent has started again"};
  if (call.step == CutStep::kCopy) copy(cut, sources, targets);
  return job_.threads->locked([&](Agent& agent, Nanos now) {
    if (call.step == CutStep::kMark && call.cut != 0) agent.snapshots().mark_again(cut, now);
    if (call.step == CutStep::kKeep) agent.snapshots().keep(cut);
    return agent.snapshots().progress(cut, now, deadline);
  });
}

CutId SessionSnapshots::mark(std::span<const RegionInfo> sources) {
  std::vector<RegionInfo> changing;
  std::vector<RegionId> ids;
  for (const RegionInfo& source : sources) {
    if (source.sealed_epoch != 0) continue;
    if (source.kind == RegionKind::kSealed) {
      fail(FF_INVALID, "a region that is still being loaded can't be in a snapshot: seal it first");
    }
    changing.push_back(source);
    ids.push_back(source.id);
  }
  const std::vector<ShardId> shards = shards_of(changing);
  const CutId cut = job_.threads->locked([&](Agent& agent, Nanos now) {
    return agent.snapshots().mark(job_.tenant, std::move(ids), shards, now);
  });
  cuts_.insert(cut);
  return cut;
}

void SessionSnapshots::copy(CutId cut, std::span<const RegionInfo> sources,
                            std::span<const RegionInfo> targets) {
  if (sources.size() != targets.size()) fail(FF_INVALID, "each region needs one copy");
  std::vector<RegionCopy> copies;
  std::vector<RegionInfo> changing;
  for (std::size_t at = 0; at < sources.size(); ++at) {
    copies.push_back({sources[at].id, targets[at]});
    if (sources[at].sealed_epoch == 0) changing.push_back(targets[at]);
  }
  const std::vector<ShardId> changing_shards = shards_of(changing);
  const std::vector<ShardId> all_shards = shards_of(targets);
  job_.threads->locked([&](Agent& agent, Nanos now) {
    agent.snapshots().copy(cut, copies, changing_shards, all_shards, now);
  });
}

CutId SessionSnapshots::restore(const SnapshotCall& call, std::span<const RegionInfo> sources,
                                std::span<const RegionInfo> targets, Nanos deadline) {
  const std::vector<RegionCopy> copies =
      plan_restore(call.restores, sources, targets, shard_count());
  const std::vector<ShardId> shards = shards_of(targets);
  const CutId cut = job_.threads->locked([&](Agent& agent, Nanos now) {
    return agent.snapshots().restore(job_.tenant, copies, shards, deadline, now);
  });
  cuts_.insert(cut);
  return cut;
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
