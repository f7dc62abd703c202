#include "controller/deletion_log.h"

namespace ff {

void DeletionLog::restart(DeletedRegions all) {
  const std::lock_guard lock(mutex_);
  all_ = std::move(all);
  forgotten_ = all_.size();
  commits_.clear();
}

void DeletionLog::add(std::vector<RegionId> regions, std::uint64_t blocks) {
  // A server that is further behind is sent all, and goes through all of its regions.
  constexpr std::uint64_t kMostRemembered = 1 << 16;
  if (regions.empty()) return;
  const std::lock_guard lock(mutex_);
  all_.add(runs_of(regions));
  commits_.push_back({all_.size(), std::move(regions), blocks});
  for (; all_.size() - commits_.front().deletions > kMostRemembered; commits_.pop_front()) {
    forgotten_ = commits_.front().deletions;
  }
}

DeletedRegions DeletionLog::all() const {
  const std::lock_guard lock(mutex_);
  return all_;
}

std::uint64_t DeletionLog::size() const {
  const std::lock_guard lock(mutex_);
  return all_.size();
}

Deletions DeletionLog::after(std::uint64_t known) const {
  const std::lock_guard lock(mutex_);
  if (known == 0 || known < forgotten_) return {.runs = all_.runs()};
  std::vector<RegionId> regions;
  for (auto commit = std::ranges::upper_bound(commits_, known, {}, &Commit::deletions);
       commit != commits_.end(); ++commit) {
    regions.insert(regions.end(), commit->regions.begin(), commit->regions.end());
  }
  return {.after = known, .runs = runs_of(std::move(regions))};
}

std::uint64_t DeletionLog::blocks_between(std::uint64_t known, std::uint64_t later) const {
  const std::lock_guard lock(mutex_);
  if (known < std::min(forgotten_, later)) return UINT64_MAX;
  std::uint64_t blocks = 0;
  for (auto commit = std::ranges::upper_bound(commits_, known, {}, &Commit::deletions);
       commit != commits_.end() && commit->deletions <= later; ++commit) {
    blocks += commit->blocks;
  }
  return blocks;
}

}  // namespace ff
