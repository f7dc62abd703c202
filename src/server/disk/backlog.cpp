#include "server/disk/backlog.h"

namespace ff {

void Backlog::set(const Seal& seal, const Segment& segment, bool is_waiting) {
  const Key key{seal.number, segment};
  const std::uint32_t bytes = likely_bytes(seal, segment);
  if (!is_waiting) {
    bytes_ -= due_.erase(key) * bytes;
    if (aside_.erase(key) != 0) next_retry_ = 0;  // The next may have turned up with it.
  } else if (!aside_.contains(key) && due_.insert({key, {bytes}}).second) {
    bytes_ += bytes;
    next_round_ = 0;
  }
}

void Backlog::remove(const Seal& seal) {
  const Key first{seal.number, {}};
  const Key end{seal.number + 1, {}};
  for (auto each = due_.lower_bound(first); each != due_.end() && each->first < end;) {
    bytes_ -= each->second.bytes;
    each = due_.erase(each);
  }
  aside_.erase(aside_.lower_bound(first), aside_.lower_bound(end));
}

void Backlog::note(const Seal& seal, const Segment& segment, Finding finding) {
  if (finding != Finding::kStranded && finding != Finding::kLost) return;
  const Key key{seal.number, segment};
  if (!due_.contains(key) && !aside_.contains(key)) return;
  const std::uint32_t bytes = likely_bytes(seal, segment);
  bytes_ -= due_.erase(key) * bytes;
  aside_[key] = {bytes, finding};
}

bool Backlog::is_lost(const Seal& seal, const Segment& segment) const {
  const auto found = aside_.find({seal.number, segment});
  return found != aside_.end() && found->second.finding == Finding::kLost;
}

bool Backlog::retry_all() {
  if (aside_.empty()) return false;
  for (const auto& [key, item] : aside_) bytes_ += item.bytes;
  due_.merge(aside_);
  return true;
}

std::optional<Segment> Backlog::next(Nanos now) {
  if (!aside_.empty() && now >= next_retry_) {
    const auto next = aside_.upper_bound(last_aside_);
    last_aside_ = (next == aside_.end() ? aside_.begin() : next)->first;
    // A try may fetch every damaged copy, so a few segments are not tried without a break.
    constexpr Nanos kRestsAfterRound = 20;
    next_retry_ = now + (last_aside_ == aside_.rbegin()->first ? kRestsAfterRound : 1) * rest_ns_;
    return last_aside_.second;
  }
  if (now < next_round_) return std::nullopt;
  const auto next = due_.upper_bound(last_due_);
  if (next != due_.end()) return (last_due_ = next->first).second;
  last_due_ = {};
  next_round_ = now + rest_ns_;
  return std::nullopt;
}

void Backlog::add_exceptions(DiskReport& report) const {
  for (auto each = aside_.begin(); each != aside_.end();) {
    const SealNumber number = each->first.first;
    const bool is_lost = each->second.finding == Finding::kLost;
    (is_lost ? report.lost : report.stranded).push_back(region_of(number));
    each = aside_.lower_bound({number + 1, {}});
  }
  for (std::vector<RegionId>* regions : {&report.lost, &report.stranded}) {
    std::ranges::sort(*regions);
    regions->erase(std::unique(regions->begin(), regions->end()), regions->end());
  }
}

}  // namespace ff
