#include "agent/snapshots.h"

#include <fmt/format.h>

#include "agent/call_gate.h"
#include "base/error.h"

namespace ff {
namespace {

// Most calls end within this. Each round that fails makes the next twice as long.
constexpr Nanos kFirstHoldNs = kLongestHoldNs / 8;
constexpr Nanos kAsksPerLease = 4;
constexpr Nanos kUnwantedAfterNs = 30 * kSecond;
// A tenant's cuts count for their marks and copies, and for a few more each. That is about 1,000
// snapshots of one table at once, or four of the most regions that a process can have open.
constexpr std::size_t kMostPlacesPerTenant = 1 << 15;
constexpr std::size_t kPlacesPerCut = 32;

std::string explain(ff_status status, ServerId server) {
  if (status == FF_NOT_FOUND) return "one of its regions has been deleted";
  if (status == FF_DATA_LOST) return "some blocks of its regions are lost";
  if (status == FF_CORRUPT) return "a block of its regions is damaged in every copy";
  if (status == FF_INVALID) return "its regions don't fit each other";
  if (status == FF_FULL) return fmt::format("server {} or one of its backups is full", server);
  return fmt::format("the shards of server {} are changing", server);
}

}  // namespace

std::vector<ShardId> shards_in(std::span<const RegionInfo> regions, std::size_t shard_count) {
  std::vector<bool> is_used(ClusterMap::kMaxShards);
  for (const RegionInfo& region : regions) {
    if (region.blocks() == 0) continue;
    const std::uint32_t last = region.extents.of(static_cast<std::uint32_t>(region.blocks() - 1));
    for (std::uint32_t extent = 0; extent <= last; ++extent) {
      is_used[region.shard_of_extent(extent, shard_count)] = true;
    }
  }
  std::vector<ShardId> shards;
  for (std::size_t shard = 0; shard < is_used.size(); ++shard) {
    if (is_used[shard]) shards.push_back(static_cast<ShardId>(shard));
  }
  return shards;
}

bool Snapshots::has_room(TenantId tenant, std::size_t regions) const {
  std::size_t places = kPlacesPerCut + regions;
  for (const auto& [id, each] : snapshots_) {
    const Cut& order = each.order;
    if (order.tenant == tenant) places += kPlacesPerCut + order.marked.size() + order.copies.size();
  }
  return places <= kMostPlacesPerTenant;
}

CutId Snapshots::mark(const Job& job, std::vector<RegionId> regions,
                      std::span<const ShardId> shards, Nanos now) {
  const CutId id =
      CutId{node_.options.id} << 52 ^ CutId { node_.options.incarnation } << 32 ^ ++last_number_;
  std::ranges::sort(regions);
  regions.erase(std::unique(regions.begin(), regions.end()), regions.end());
  Snapshot& snapshot = snapshots_[id];
  snapshot.job = job.id;
  snapshot.regions = {regions.begin(), regions.end()};
  snapshot.order = {.id = id, .step = CutStep::kMark, .marked = std::move(regions)};
  snapshot.order.tenant = job.tenant;
  snapshot.marked_shards.assign(shards.begin(), shards.end());
  snapshot.wanted_at = now;
  if (shards.empty()) {
    snapshot.stage = Stage::kMarked;
  } else if (divide(snapshot, shards, now)) {
    for (auto& [server, part] : snapshot.parts) part.is_marked = true;
    begin_turn(snapshot, now);
  }
  return id;
}

void Snapshots::mark_again(CutId cut, Nanos now) {
  Snapshot& snapshot = snapshots_.at(cut);
  if (snapshot.stage != Stage::kMarked || snapshot.parts.empty()) return;
  snapshot.stage = Stage::kMarking;
  plan_turn(snapshot, now);
}

void Snapshots::keep(CutId cut) { tell_all(snapshots_.at(cut), CutStep::kKeep); }

void Snapshots::copy(CutId cut, const std::vector<RegionCopy>& copies,
                     std::span<const ShardId> changing, std::span<const ShardId> all, Nanos now,
                     const std::set<RegionId>& sealed) {
  Snapshot& snapshot = snapshots_.at(cut);
  if (snapshot.stage != Stage::kMarked) return;
  std::set<RegionId> targets;
  for (const RegionCopy& each : copies) {
    // A server would copy any other as it is by then.
    if (!sealed.contains(each.source) &&
        !std::ranges::binary_search(snapshot.order.marked, each.source)) {
      fail(FF_INVALID, "a snapshot copies only regions that it has marked, or that are sealed");
    }
    if (!targets.insert(each.target.id).second) fail(FF_INVALID, "a copy is named twice");
  }
  if (!std::ranges::includes(snapshot.marked_shards, changing)) {
    return end(snapshot, FF_UNAVAILABLE, "its regions keep growing");
  }
  keep(cut);
  begin_copies(snapshot, copies, all, now);
}

void Snapshots::begin_copies(Snapshot& snapshot, const std::vector<RegionCopy>& copies,
                             std::span<const ShardId> shards, Nanos now) {
  if (!divide(snapshot, shards, now)) return;
  if (snapshot.parts.empty()) return end(snapshot, FF_OK, {});
  snapshot.stage = Stage::kCopying;
  snapshot.order.step = CutStep::kCopy;
  snapshot.order.copies = copies;
  for (const auto& [source, target, pass] : copies) {
    snapshot.regions.insert({source, target.id});
    if (pass) snapshot.regions.insert({pass->source_state, pass->state.id});
  }
  begin_turn(snapshot, now);
}

// The primaries only read the blocks that are right already. As for any read, the leases that
// `divide` requires show that they have every write which ended before this.
CutId Snapshots::restore(const Job& job, const std::vector<RegionCopy>& copies,
                         std::span<const ShardId> shards, Nanos awaited_until, Nanos now) {
  const CutId cut = mark(job, {}, {}, std::min(now, awaited_until));
  snapshots_.at(cut).is_restore = true;
  begin_copies(snapshots_.at(cut), copies, shards, now);
  return cut;
}

Nanos Snapshots::expiry_at(const Snapshot& snapshot, ServerId server) const {
  if (!snapshot.is_restore) return kNever;
  const Nanos permit_end = node_.servers.leases().permit_end();
  return node_.servers.by_clock_of(server,
                                   std::min(snapshot.wanted_at + kRestoreTermNs, permit_end));
}

Nanos Snapshots::ask_period_ns(const Snapshot& snapshot) const {
  const Nanos lease_ns = node_.options.timing.lease_ns;
  return std::min(lease_ns, snapshot.is_restore ? kRestoreTermNs : kNever) / kAsksPerLease;
}

bool Snapshots::divide(Snapshot& snapshot, std::span<const ShardId> shards, Nanos now) {
  const ClusterMap& map = node_.map();
  snapshot.order.map_epoch = map.epoch;
  for (auto& [server, part] : snapshot.parts) part.shards.clear();
  for (const ShardId shard : shards) {
    if (shard >= map.shards.size() || !node_.servers.lessors(shard, now)) {
      end(snapshot, FF_UNAVAILABLE, fmt::format("the servers of shard {} don't answer", shard));
      return false;
    }
    const ServerId primary = map.shards[shard].primary;
    snapshot.parts[primary].link = node_.servers[primary].link;
    snapshot.parts[primary].shards.push_back(shard);
  }
  return true;
}

void Snapshots::begin_turn(Snapshot& snapshot, Nanos now) {
  HoldRound& round = snapshot.order.round;
  if (round.number == 0 || now >= snapshot.round_at + round.lasts_ns) {
    round = {round.number + 1, std::clamp(2 * round.lasts_ns, kFirstHoldNs, kLongestHoldNs)};
    snapshot.round_at = now;
  }
  ++snapshot.order.turn;
  snapshot.next_turn = kNever;
  snapshot.next_ask = now + ask_period_ns(snapshot);
  for (auto& [server, part] : snapshot.parts) {
    part.report = {};
    Cut order = snapshot.order;
    order.shards = part.shards;
    order.expires_at = expiry_at(snapshot, server);
    if (!part.is_marked) order.marked.clear();
    node_.network.send(part.link, Lane::kDemand, std::move(order));
  }
}

void Snapshots::on_report(ServerId server, const CutReport& report, Nanos now) {
  const auto found = snapshots_.find(report.id);
  if (found == snapshots_.end() || !found->second.parts.contains(server)) return;
  Snapshot& snapshot = found->second;
  if (report.status != FF_OK && report.status != FF_PENDING) {
    for (const ff_status status : {FF_NOT_FOUND, FF_DATA_LOST, FF_CORRUPT, FF_FULL, FF_INVALID}) {
      if (report.status == status) return end(snapshot, status, explain(status, server));
    }
    return end(snapshot, FF_UNAVAILABLE, explain(FF_UNAVAILABLE, server));
  }
  Part& part = snapshot.parts.at(server);
  if (report.turn != snapshot.order.turn || part.report.status == FF_OK) return;
  const std::uint64_t before = std::exchange(part.report, report).count;
  if (snapshot.stage == Stage::kCopying) {
    snapshot.outcome.blocks += report.status == FF_OK ? 1 : report.count - before;
    if (report.status == FF_OK) snapshot.parts.erase(server);
    if (snapshot.parts.empty()) end(snapshot, FF_OK, {});
  } else if (std::ranges::all_of(snapshot.parts, [](const auto& each) {
               return each.second.report.status == FF_OK;
             })) {
    end_turn(snapshot, now);
  }
}

void Snapshots::end_turn(Snapshot& snapshot, Nanos now) {
  bool is_one_moment = true;
  for (auto& [server, part] : snapshot.parts) {
    const CutReport before = std::exchange(part.last_turn, part.report);
    const bool is_still = before.count == part.report.count;
    is_one_moment = is_one_moment && is_still && before.is_clear && part.report.is_clear;
  }
  if (!is_one_moment) return plan_turn(snapshot, now);
  // As for a read, the leases show that no other server has served these shards meanwhile.
  if (!divide(snapshot, snapshot.marked_shards, now)) return;
  snapshot.stage = Stage::kMarked;
}

// After a round, the writers get as long again to themselves.
void Snapshots::plan_turn(Snapshot& snapshot, Nanos now) {
  const Nanos lasts_ns = snapshot.order.round.lasts_ns;
  if (now < snapshot.round_at + lasts_ns) return begin_turn(snapshot, now);
  snapshot.next_turn = snapshot.round_at + 2 * lasts_ns;
}

void Snapshots::tell_all(const Snapshot& snapshot, CutStep step) {
  for (const auto& [server, part] : snapshot.parts) {
    node_.network.send(
        part.link, Lane::kDemand,
        Cut{.id = snapshot.order.id, .step = step, .expires_at = expiry_at(snapshot, server)});
  }
}

// A server may not hear of the end before it has written more.
void Snapshots::note_strays(const Snapshot& snapshot) {
  if (snapshot.is_restore) {
    strays_end_ = std::max(strays_end_, snapshot.wanted_at + kRestoreTermNs);
    return;
  }
  const auto job = node_.jobs.find(snapshot.job);
  if (job == node_.jobs.end()) return;
  for (const RegionCopy& copy : snapshot.order.copies) {
    if (OpenRegion* open = job->second.region_of({copy.target.id, 0}))
      open->has_unknown_write = true;
  }
}

void Snapshots::end(Snapshot& snapshot, ff_status status, std::string reason) {
  if (snapshot.stage == Stage::kCopying && status != FF_OK) note_strays(snapshot);
  tell_all(snapshot, CutStep::kDrop);
  snapshot.parts.clear();
  snapshot.stage = Stage::kEnded;
  snapshot.next_turn = snapshot.next_ask = kNever;
  snapshot.outcome.status = status;
  snapshot.outcome.reason = std::move(reason);
}

SnapshotProgress Snapshots::progress(CutId cut, Nanos now, Nanos awaited_until) {
  Snapshot& snapshot = snapshots_.at(cut);
  snapshot.wanted_at = std::max(snapshot.wanted_at, std::min(now, awaited_until));
  SnapshotProgress progress = snapshot.outcome;
  progress.cut = cut;
  if (snapshot.stage == Stage::kMarked) progress.status = FF_OK;
  if (progress.status != FF_PENDING) return progress;
  progress.reason = "calls that write its regions keep overlapping";
  for (const auto& [server, part] : snapshot.parts) {
    if (part.report.status == FF_OK) continue;
    if (snapshot.stage == Stage::kCopying) {
      progress.reason = fmt::format("server {} is not getting on with its copy", server);
    } else if (part.report.turn != 0) {
      progress.reason = fmt::format(
          "a program on node {} may be in the middle of a write or a step", part.report.awaited);
    }
  }
  return progress;
}

void Snapshots::drop(CutId cut) {
  end(snapshots_.at(cut), FF_UNAVAILABLE, {});
  snapshots_.erase(cut);
}

void Snapshots::end_using(const Job& job, RegionId region) {
  for (auto& [id, each] : snapshots_) {
    if (each.job != job.id || each.stage == Stage::kEnded || !each.regions.contains(region))
      continue;
    end(each, FF_UNAVAILABLE, "one of its regions was closed or deleted, or a grant has ended");
  }
}

bool Snapshots::is_filling(const Job& job, RegionId region) const {
  return std::ranges::any_of(snapshots_, [&](const auto& entry) {
    const Snapshot& each = entry.second;
    return each.job == job.id && each.stage == Stage::kCopying &&
           std::ranges::any_of(each.order.copies,
                               [&](const RegionCopy& copy) { return copy.target.id == region; });
  });
}

void Snapshots::on_closed(LinkId link) {
  for (auto& [id, snapshot] : snapshots_) {
    const auto part = std::ranges::find_if(
        snapshot.parts, [&](const auto& each) { return each.second.link == link; });
    if (part == snapshot.parts.end()) continue;
    end(snapshot, FF_UNAVAILABLE, fmt::format("the link to server {} has closed", part->first));
  }
}

void Snapshots::on_map() {
  for (auto& entry : snapshots_) {
    Snapshot& snapshot = entry.second;
    const auto has_changed = [&](ShardId shard) {
      return node_.map().shards[shard].epoch > snapshot.order.map_epoch;
    };
    const auto part = std::ranges::find_if(snapshot.parts, [&](const auto& each) {
      return std::ranges::any_of(each.second.shards, has_changed);
    });
    if (part == snapshot.parts.end()) continue;
    end(snapshot, FF_UNAVAILABLE, explain(FF_UNAVAILABLE, part->first));
  }
}

void Snapshots::advance(Nanos now) {
  for (auto& [id, snapshot] : snapshots_) {
    if (now >= snapshot.next_turn) begin_turn(snapshot, now);
    if (now < snapshot.next_ask) continue;
    snapshot.next_ask = now + ask_period_ns(snapshot);
    tell_all(snapshot, CutStep::kAsk);
    if (snapshot.stage != Stage::kCopying && now > snapshot.wanted_at + kUnwantedAfterNs) {
      end(snapshot, FF_UNAVAILABLE, "the program that takes it had stopped");
    }
  }
}

Nanos Snapshots::next_due() const {
  Nanos due = kNever;
  for (const auto& [id, each] : snapshots_) due = std::min({due, each.next_turn, each.next_ask});
  return due;
}

}  // namespace ff
