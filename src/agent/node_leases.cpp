#include "agent/node_leases.h"

namespace ff {
namespace {

// A lease ends only with its region, or with a collection. So one is due after this many, beyond
// twice what the last one listed. That bounds the names that a node keeps too.
constexpr std::int64_t kSpareLeases = 1 << 18;
// A controller that is heard may still not answer calls, and is then tried ever less often.
constexpr Nanos kShortestCollectionGap = 100 * kMillisecond;
constexpr Nanos kLongestCollectionGap = 60 * kSecond;

}  // namespace

NodeLeases::Opening::Opening(NodeLeases& leases) : leases_(leases) {
  const std::lock_guard lock(leases_.mutex_);
  leases_.openings_.insert(began_ = ++leases_.step_);
}

NodeLeases::Opening::~Opening() {
  const std::lock_guard lock(leases_.mutex_);
  auto& order = leases_.recent_order_;
  leases_.openings_.erase(began_);
  const std::uint64_t oldest = leases_.openings_.empty() ? UINT64_MAX : *leases_.openings_.begin();
  for (; !order.empty() && order.front().second < oldest; order.pop_front()) {
    leases_.recent_.erase(order.front());
  }
}

std::optional<RegionInfo> NodeLeases::Opening::look_up(const TenantLosses& losses,
                                                       const std::string& name, Nanos now) const {
  const Name key{losses.tenant, name};
  const std::lock_guard lock(leases_.mutex_);
  const auto found = leases_.names_.meanings.find(key);
  if (found == leases_.names_.meanings.end() || now >= leases_.names_until_) return std::nullopt;
  const auto& [region, asked] = found->second;
  if (asked < leases_.new_folders_[losses.tenant]) return std::nullopt;
  if (region.grant && region.grant->lost_grants < losses.grants) return std::nullopt;
  ++leases_.spare_leases_;  // This opening takes no new one.
  return region;
}

void NodeLeases::Opening::remember(TenantId tenant, const std::string& name,
                                   const RegionInfo& region) const {
  // Nobody is told when a grant for reading becomes one for writing.
  if (region.sealed_epoch == 0 && !region.writable) return;
  const std::lock_guard lock(leases_.mutex_);
  const auto change = leases_.recent_.lower_bound({region.id, began_});
  if (change != leases_.recent_.end() && change->first.first == region.id) return;
  if (began_ < leases_.collection_step_) return;
  auto& [meanings, by_region] = leases_.names_;
  const auto [entry, is_new] = meanings.try_emplace({tenant, name});
  if (!is_new) {
    auto& of_old = by_region.at(entry->second.region.id);
    of_old.erase(std::ranges::find(of_old, &entry->first));
  }
  entry->second = {region, began_};
  by_region[region.id].push_back(&entry->first);
}

std::vector<RegionChange> NodeLeases::Opening::changes_to(RegionId region) const {
  const std::lock_guard lock(leases_.mutex_);
  --leases_.spare_leases_;
  std::vector<RegionChange> found;
  for (auto change = leases_.recent_.lower_bound({region, began_});
       change != leases_.recent_.end() && change->first.first == region; ++change) {
    found.push_back(change->second);
  }
  return found;
}

Sequence NodeLeases::heard() const {
  const std::lock_guard lock(mutex_);
  return heard_;
}

void NodeLeases::on_news(const CatalogNews& news, Nanos now) {
  const std::lock_guard lock(mutex_);
  if (news.names_until != 0) controllers_[news.controller] = {now, news.has_leases};
  if (news.from > heard_) {
    if (news.is_needed) waiting_controller_ = news.controller;
    return;
  }
  for (const RegionChange& change : news.changes) {
    if (change.sequence > heard_) note(change);
  }
  advance_to(news.to);
  names_until_ = std::max(names_until_, news.names_until);
  if (shown_ != nullptr) shown_->set_lease_end(names_until_);
}

void NodeLeases::on_changes(std::span<const RegionChange> changes, Sequence heard) {
  const std::lock_guard lock(mutex_);
  for (const RegionChange& change : changes) {
    if (change.sequence > heard) note(change);
  }
}

void NodeLeases::forget_names(TenantId tenant) {
  const std::lock_guard lock(mutex_);
  outdate_names(tenant);
}

void NodeLeases::outdate_names(TenantId tenant) {
  new_folders_[tenant] = ++step_;
  if (shown_ != nullptr) shown_->note_all();
}

void NodeLeases::note(const RegionChange& change) {
  if (change.kind == ChangeKind::kNewFolder) return outdate_names(change.subject);
  ++step_;
  if (shown_ != nullptr) shown_->note(change.subject);
  if (const auto outdated = names_.by_region.extract(change.subject)) {
    for (const Name* name : outdated.mapped()) names_.meanings.erase(names_.meanings.find(*name));
  }
  if (!openings_.empty()) recent_[recent_order_.emplace_back(change.subject, step_)] = change;
  const bool may_hold = held_.contains(change.subject) || !openings_.empty();
  if (change.kind == ChangeKind::kReplaced && may_hold)
    unsettled_.push_back({change.subject, step_, heard_});
}

// Until the first collection, nobody has said which of the inherited versions were replaced.
void NodeLeases::advance_to(Sequence heard) {
  heard_ = std::max(heard_, heard);
  if (has_collected_ && unsettled_.empty()) settled_ = heard_;
}

Sequence NodeLeases::settled() const {
  const std::lock_guard lock(mutex_);
  return settled_;
}

void NodeLeases::hold(RegionId region) {
  const std::lock_guard lock(mutex_);
  ++held_[region];
}

void NodeLeases::let_go(RegionId region) {
  const std::lock_guard lock(mutex_);
  if (--held_.at(region) == 0) held_.erase(region);
}

// An opening from before a replacement may yet come to hold that version.
std::optional<NodeLeases::Settlement> NodeLeases::begin_settlement() const {
  const std::lock_guard lock(mutex_);
  Settlement settlement{.settled = has_collected_ ? heard_ : 0};
  for (const Replacement& replacement : unsettled_) {
    if (!openings_.empty() && *openings_.begin() < replacement.step) {
      settlement.settled = std::min(settlement.settled, replacement.heard_before);
      break;
    }
    settlement.replaced.push_back(replacement.region);
  }
  return settlement.replaced.empty() ? std::nullopt : std::optional(std::move(settlement));
}

void NodeLeases::end_settlement(const Settlement& settlement) {
  const std::lock_guard lock(mutex_);
  unsettled_.erase(unsettled_.begin(), unsettled_.begin() + std::ssize(settlement.replaced));
  settled_ = std::max(settled_, settlement.settled);
  advance_to(heard_);
}

std::optional<std::uint32_t> NodeLeases::next_lessor(Nanos now) {
  const std::lock_guard lock(mutex_);
  if (waiting_controller_) return std::exchange(waiting_controller_, std::nullopt);
  std::erase_if(controllers_,
                [&](const auto& one) { return now - one.second.heard_at > kNameLeaseNs / 2; });
  if (controllers_.empty() || now < next_collection_) return std::nullopt;
  const auto& [first, known] = *controllers_.begin();
  if (has_collected_ && known.has_leases && spare_leases_ > 0) {
    if (now > next_collection_ + kNameLeaseNs) collection_gap_ns_ = 0;
    return std::nullopt;
  }
  collection_gap_ns_ =
      std::clamp(2 * collection_gap_ns_, kShortestCollectionGap, kLongestCollectionGap);
  next_collection_ = now + collection_gap_ns_;
  return first;
}

void NodeLeases::begin_collection() {
  Names dropped;  // It takes long to free.
  const std::lock_guard lock(mutex_);
  std::swap(dropped, names_);
  collection_step_ = ++step_;
  if (shown_ != nullptr) shown_->note_all();
}

bool NodeLeases::has_older_openings() const {
  const std::lock_guard lock(mutex_);
  return !openings_.empty() && *openings_.begin() < collection_step_;
}

std::vector<RegionId> NodeLeases::held() const {
  const std::lock_guard lock(mutex_);
  std::vector<RegionId> regions;
  regions.reserve(held_.size());
  for (const auto& [region, count] : held_) regions.push_back(region);
  return regions;
}

void NodeLeases::end_collection(std::span<const RegionChange> changes, Sequence sequence,
                                std::size_t listed) {
  const std::lock_guard lock(mutex_);
  for (const RegionChange& change : changes) note(change);
  // Nothing says when they were replaced.
  for (Replacement& replacement : unsettled_) replacement.heard_before = settled_;
  has_collected_ = true;
  advance_to(sequence);
  spare_leases_ = kSpareLeases + 2 * static_cast<std::int64_t>(listed);
  waiting_controller_.reset();
  // Its next news will tell if another has them instead.
  if (!controllers_.empty()) controllers_.begin()->second.has_leases = true;
}

}  // namespace ff
