#include "controller/lease_book.h"

namespace ff {
namespace {

// A node that is further behind asks about all that it has open.
constexpr std::size_t kMostEntries = 1 << 14;
constexpr std::size_t kMostRecalls = 512;

}  // namespace

void LeaseBook::Log::add(const Entry& entry) {
  entries.push_back(entry);
  if (entries.size() > kMostEntries) forget_first();
}

void LeaseBook::Log::forget_first() {
  whole_after = entries.front().sequence;
  whole_since = entries.front().known_at;
  entries.pop_front();
}

auto LeaseBook::Log::after(Sequence sequence) const -> std::deque<Entry>::const_iterator {
  return std::ranges::upper_bound(entries, sequence, {}, &Entry::sequence);
}

void LeaseBook::restart(Sequence sequence, const NodeStandings& nodes,
                        std::span<const RegionId> replaced, Nanos now) {
  const std::lock_guard lock(mutex_);
  sequence_ = sequence;
  log_ = {.whole_after = sequence, .whole_since = now};
  nodes_.clear();
  for (const auto& [id, standing] : nodes) nodes_[id].standing = standing;
  replaced_.clear();
  for (const RegionId version : replaced) replaced_[version] = sequence;
}

Sequence LeaseBook::sequence() const {
  const std::lock_guard lock(mutex_);
  return sequence_;
}

void LeaseBook::on_commit(const NodeStandings& nodes, std::span<const CatalogChange> changes,
                          Nanos now) {
  const std::lock_guard lock(mutex_);
  ++sequence_;
  std::vector<Log::Entry> entries;
  for (CatalogChange change : changes) {
    change.sequence = sequence_;
    if (change.kind == ChangeKind::kReplaced) replaced_[change.subject] = sequence_;
    if (change.kind == ChangeKind::kDeleted) replaced_.erase(change.subject);
    log_.add(entries.emplace_back(Log::Entry{change, now}));
  }
  for (const auto& [id, standing] : nodes) {
    Node& node = nodes_[id];
    Leases& leases = node.leases;
    node.standing = standing;
    if (!leases.is_collected) continue;
    if (leases.token != standing.lease_token) {
      leases = {};
      continue;
    }
    for (const Log::Entry& entry : entries) {
      if (entry.kind != ChangeKind::kNewFolder && !leases.regions.contains(entry.subject)) continue;
      leases.log.add(entry);
      if (entry.kind == ChangeKind::kDeleted) leases.regions.erase(entry.subject);
    }
  }
}

// Nobody has waited for an absent node, so it must catch up before it serves again.
void LeaseBook::reflect_in(const ClusterMap& old, ClusterMap& next) const {
  const std::lock_guard lock(mutex_);
  next.catalog_floor = std::max(next.catalog_floor, old.catalog_floor);
  const Sequence last = log_.entries.empty() ? log_.whole_after : log_.entries.back().sequence;
  for (const Absence& absence : old.absences) {
    if (!next.is_absent(absence.node)) next.catalog_floor = std::max(next.catalog_floor, last);
  }
  std::vector<RegionChange> all;
  std::ranges::set_union(old.recalls, next.recalls, std::back_inserter(all));
  if (all.size() > kMostRecalls)
    next.catalog_floor = std::max(next.catalog_floor, all.rbegin()[kMostRecalls].sequence);
  std::erase_if(all, [&](const RegionChange& one) { return one.sequence <= next.catalog_floor; });
  next.recalls = std::move(all);
}

bool LeaseBook::lease(NodeId node, std::uint64_t token, RegionId region) {
  return token == 0 || collect(node, token, {&region, 1}, /*is_last=*/false);
}

void LeaseBook::begin(NodeId node, std::uint64_t token) {
  const std::lock_guard lock(mutex_);
  nodes_[node].leases = {.token = token};
}

bool LeaseBook::collect(NodeId node, std::uint64_t token, std::span<const RegionId> regions,
                        bool is_last) {
  const std::lock_guard lock(mutex_);
  Node& known = nodes_[node];
  Leases& leases = known.leases;
  if (token == 0 || leases.token != token) return false;
  leases.regions.insert(regions.begin(), regions.end());
  if (!is_last || std::exchange(leases.is_collected, true)) return true;
  const Sequence heard = std::min(known.confirmed, sequence_);
  leases.log = {{log_.after(heard), log_.entries.cend()},
                std::max(log_.whole_after, heard),
                log_.whole_since};
  return true;
}

void LeaseBook::heard(NodeId node, Sequence confirmed, Sequence settled) {
  const std::lock_guard lock(mutex_);
  Node& known = nodes_[node];
  known.confirmed = std::max(known.confirmed, confirmed);
  known.settled = std::max(known.settled, settled);
  Log& own = known.leases.log;
  while (!own.entries.empty() && own.entries.front().sequence <= confirmed) own.forget_first();
}

void LeaseBook::note_unheld(NodeId node, std::set<RegionId> versions) {
  const std::lock_guard lock(mutex_);
  std::set<RegionId>& unheld = nodes_[node].unheld;
  unheld.merge(versions);
  std::erase_if(unheld, [&](RegionId id) { return !replaced_.contains(id); });
}

CatalogNews LeaseBook::news(NodeId node, Sequence heard, Sequence floor) const {
  const std::lock_guard lock(mutex_);
  CatalogNews news{.from = sequence_, .to = sequence_};
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return news;
  news.has_leases = found->second.leases.is_collected;
  news.is_needed = news.has_leases || heard < std::max(found->second.awaited, floor);
  if (!news.is_needed || heard >= sequence_) return news;
  const Log& log = log_of(found->second);
  news.from = std::max(heard, log.whole_after);
  news.changes.assign(log.after(news.from), log.entries.end());
  return news;
}

auto LeaseBook::owed(const Node& node, const Concerns& concerns) const -> std::vector<Log::Entry> {
  const Log& log = log_of(node);
  std::vector<Log::Entry> found;
  if (node.confirmed >= concerns.up_to) return found;
  std::copy_if(log.after(node.confirmed), log.after(concerns.up_to), std::back_inserter(found),
               [&](const Log::Entry& entry) {
                 return concerns.is_everything || concerns.subjects.contains(entry.name) ||
                        concerns.subjects.contains(entry.subject) ||
                        concerns.owners.contains(entry.owner);
               });
  return found;
}

Debts LeaseBook::pursue(const Concerns& concerns, Nanos now) {
  const std::lock_guard lock(mutex_);
  Debts debts;
  for (auto& [id, node] : nodes_) {
    if (!node.standing.may_serve || node.confirmed >= concerns.up_to) continue;
    const bool has_gap = node.confirmed < log_of(node).whole_after;
    Nanos names_end = has_gap ? log_of(node).whole_since + kNameLeaseNs : now;
    bool has_handles = has_gap;
    for (const Log::Entry& entry : owed(node, concerns)) {
      names_end = entry.known_at + kNameLeaseNs;
      has_handles |= entry.concerns_handles();
    }
    has_handles &= concerns.ends_handles;
    if (names_end > now) debts.names[id] = names_end;
    if (has_handles) debts.handles.push_back(id);
    if (names_end > now || has_handles) node.awaited = std::max(node.awaited, concerns.up_to);
  }
  return debts;
}

bool LeaseBook::recall(const Concerns& concerns, std::span<const NodeId> nodes,
                       ClusterMap& map) const {
  const std::lock_guard lock(mutex_);
  const Sequence floor = map.catalog_floor;
  std::set all(map.recalls.begin(), map.recalls.end());
  for (const NodeId id : nodes) {
    const Node& node = nodes_.at(id);
    if (node.confirmed < log_of(node).whole_after)
      map.catalog_floor = std::max(map.catalog_floor, log_of(node).whole_after);
    for (const RegionChange& change : owed(node, concerns)) {
      if (change.concerns_handles() && change.sequence > floor) all.insert(change);
    }
  }
  const bool adds = all.size() != map.recalls.size() || map.catalog_floor != floor;
  map.recalls.assign(all.begin(), all.end());
  return adds;
}

// The replacement may have been decided on, and not committed yet.
bool LeaseBook::may_hold(const Node& node, RegionId version) const {
  const auto replaced = replaced_.find(version);
  return node.standing.may_hold && !node.unheld.contains(version) &&
         (replaced == replaced_.end() || node.settled < replaced->second) &&
         (!node.leases.is_collected || node.leases.regions.contains(version));
}

bool LeaseBook::may_hold(NodeId node, RegionId version) const {
  const std::lock_guard lock(mutex_);
  return nodes_.contains(node) && may_hold(nodes_.at(node), version);
}

bool LeaseBook::may_be_held(RegionId version) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(nodes_,
                             [&](const auto& node) { return may_hold(node.second, version); });
}

}  // namespace ff
