#include "sim/catalog_store.h"

namespace ff::sim {

void CatalogStore::commit(std::vector<CatalogChange> changes) {
  for (const CatalogChange& change : changes) {
    if (change.kind == ChangeKind::kReplaced) replaced_.push_back(change.subject);
    if (change.kind != ChangeKind::kDeleted) continue;
    std::erase(replaced_, change.subject);
    deleted_.add(runs_of({change.subject}));
  }
  book_.on_commit(nodes_, changes, 0);
  commits_.emplace_back(nodes_, std::move(changes));
}

void CatalogStore::seal(Seal seal) {
  seals_[sequence()] = std::move(seal);
  commit({});
}

void CatalogStore::set_lease_token(NodeId node, std::uint64_t token) {
  nodes_.at(node).lease_token = token;
  commit({});
}

std::vector<RegionChange> CatalogStore::states_of(std::span<const RegionId> regions) const {
  std::vector<RegionChange> states;
  for (const RegionId region : regions) {
    if (deleted_.contains(region)) states.push_back({sequence(), region, ChangeKind::kDeleted});
    if (std::ranges::count(replaced_, region) != 0)
      states.push_back({sequence(), region, ChangeKind::kReplaced});
  }
  return states;
}

void CatalogStore::restart(CatalogFeed& feed, Nanos now) const {
  feed.leases.restart(sequence(), nodes_, replaced_, now);
  feed.deletions.restart(deleted_);
  for (const auto& [commit, seal] : seals_) {
    if (!deleted_.contains(seal.region())) feed.seals.add({seal});
  }
}

void CatalogStore::pass_on(Sequence sequence, CatalogFeed& feed, Nanos now) const {
  for (Sequence next = feed.leases.sequence(); next < sequence; ++next) {
    if (seals_.contains(next)) feed.seals.add({seals_.at(next)});
    feed.on_commit(commits_[next].first, commits_[next].second, now);
  }
}

void CatalogStore::reflect_in(const ClusterMap& old, ClusterMap& next) const {
  next.deletions = deleted_.size();
  book_.reflect_in(old, next);
}

}  // namespace ff::sim
