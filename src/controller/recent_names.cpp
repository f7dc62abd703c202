#include "controller/recent_names.h"

namespace ff {

void RecentNames::on_commit(std::span<const Path> names, Nanos now) {
  for (; !by_time_.empty() && by_time_.front().first <= now; by_time_.pop_front()) {
    const auto old = recent_until_.find(by_time_.front().second);
    if (old != recent_until_.end() && old->second <= now) recent_until_.erase(old);
  }
  for (const auto& [owner, name] : names) {
    recent_until_[{owner, name}] = now + kNameLeaseNs;
    by_time_.emplace_back(now + kNameLeaseNs, Name{owner, name});
  }
}

bool RecentNames::may_include(const ShownNames& shown, Nanos now) const {
  const Name asked{shown.path.owner, shown.path.name};
  const auto is_recent = [&](const Name& name) {
    const auto found = recent_until_.find(name);
    return found != recent_until_.end() && now < found->second;
  };
  if (now < unknown_until_ || is_recent({asked.first, ""})) return true;
  if (!shown.is_prefix) return is_recent(asked);
  for (auto next = recent_until_.lower_bound(asked); next != recent_until_.end(); ++next) {
    const auto& [owner, name] = next->first;
    if (owner != asked.first || !name.starts_with(asked.second)) break;
    if (now < next->second) return true;
  }
  return false;
}

}  // namespace ff
