// How an agent follows the catalog. Controllers tell it of changes to what its node has opened. If
// they hear no confirmation, they put those in a map, or say there how much it must have heard.
#include "agent/agent.h"

namespace ff {

void Agent::on_news(const CatalogNews& news, Nanos now) {
  if (!news.map.fits(node_.map()) || news.map.epoch > node_.maps.epoch()) return;
  node_.catalog->on_news(news, now);
  if (news.from > heard_ || news.to <= heard_) return;
  // A call may be waiting, unless this only answers a heartbeat.
  if (!news.changes.empty() || news.names_until == 0) next_heartbeat_ = now;
  apply(news.changes, now);
  note_heard(news.to);
}

void Agent::catch_up(std::span<const RegionChange> changes, Sequence sequence, Nanos now) {
  apply(changes, now);
  note_heard(sequence);
  next_heartbeat_ = now;
}

void Agent::note_heard(Sequence sequence) {
  heard_ = std::max(heard_, sequence);
  node_.servers.note_heard(heard_);
}

void Agent::take_recalls(const ClusterMap& old, Nanos now) {
  note_heard(heard_);
  const std::vector<RegionChange>& recalls = node_.map().recalls;
  if (recalls == old.recalls) return;
  node_.catalog->on_changes(recalls, heard_);
  apply(recalls, now);
}

void Agent::apply(std::span<const RegionChange> changes, Nanos now) {
  for (const RegionChange& change : changes) {
    const auto readers = node_.readers.find(change.subject);
    if (!change.concerns_handles() || readers == node_.readers.end()) continue;
    for (Job* job : readers->second) {
      const auto open = job->regions.find(change.subject);
      if (open == job->regions.end()) continue;  // Closed, and being reclaimed already.
      open->second.grown_to = std::max(open->second.grown_to, change.size_bytes);
      if (change.growth) {
        const auto grown = change.growth->applied_to(open->second.info, change.size_bytes);
        if (grown) update(*job, *grown, now);
      }
      if (change.kind == ChangeKind::kDeleted) cut_off(*job, change.subject, FF_NOT_FOUND, now);
    }
  }
}

std::vector<RegionId> Agent::open_regions() const {
  std::vector<RegionId> regions;
  regions.reserve(node_.readers.size());
  for (const auto& [region, readers] : node_.readers) regions.push_back(region);
  return regions;
}

}  // namespace ff
