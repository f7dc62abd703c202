#include "mount/locks.h"

#include <algorithm>
#include <cerrno>

namespace ff::mount {
namespace {

bool overlap(const Lock& one, const Lock& other) {
  return one.is_flock == other.is_flock && one.first <= other.last && other.first <= one.last;
}

}  // namespace

const Lock* Locks::find_obstacle(const Lock& wanted) const {
  const auto file = held_.find(wanted.file);
  if (file == held_.end() || wanted.type == F_UNLCK) return nullptr;
  const auto found = std::ranges::find_if(file->second, [&](const Lock& held) {
    return held.owner != wanted.owner && overlap(held, wanted) &&
           (held.type == F_WRLCK || wanted.type == F_WRLCK);
  });
  return found == file->second.end() ? nullptr : &*found;
}

bool Locks::would_deadlock(const Lock& wanted) const {
  const Lock* obstacle = wanted.is_flock ? nullptr : find_obstacle(wanted);
  for (std::size_t steps = 0; obstacle != nullptr && steps <= waiting_.size(); ++steps) {
    if (obstacle->owner == wanted.owner) return true;
    const auto next = std::ranges::find(waiting_, obstacle->owner,
                                        [](const Request& each) { return each.lock.owner; });
    obstacle = next == waiting_.end() ? nullptr : find_obstacle(next->lock);
  }
  return false;
}

void Locks::apply(const Lock& change) {
  std::vector<Lock> kept;
  for (const Lock& held : held_[change.file]) {
    if (held.owner != change.owner || !overlap(held, change)) {
      kept.push_back(held);
      continue;
    }
    if (held.first < change.first) kept.emplace_back(held).last = change.first - 1;
    if (held.last > change.last) kept.emplace_back(held).first = change.last + 1;
  }
  if (change.type != F_UNLCK) kept.emplace_back(change).grant = ++grants_;
  held_.erase(change.file);
  if (!kept.empty()) held_.emplace(change.file, std::move(kept));
}

// A lock that is admitted may weaken one that its owner had, and so admit an earlier request.
void Locks::admit_waiting(std::unique_lock<std::mutex> guard) {
  std::vector<std::function<void(int)>> answers;
  for (auto each = waiting_.begin(); each != waiting_.end();) {
    if (find_obstacle(each->lock) != nullptr) {
      ++each;
      continue;
    }
    apply(each->lock);
    answers.push_back(std::move(each->answer));
    waiting_.erase(each);
    each = waiting_.begin();
  }
  guard.unlock();
  for (const auto& answer : answers) answer(0);
}

void Locks::set(Request request) {
  std::unique_lock guard(mutex_);
  const Lock& wanted = request.lock;
  // flock(2) gives up the old lock first, so that two who both upgrade don't wait for each other.
  if (wanted.is_flock) apply({.file = wanted.file, .owner = wanted.owner, .is_flock = true});
  int error = 0;
  if (find_obstacle(wanted) == nullptr) {
    apply(wanted);
  } else {
    error = request.reason_not_to_wait();
    if (error == 0 && would_deadlock(wanted)) error = EDEADLK;
    if (error == 0) {
      waiting_.push_back(std::move(request));
      return admit_waiting(std::move(guard));
    }
  }
  request.lock.claim.reset();
  admit_waiting(std::move(guard));
  request.answer(error);
}

void Locks::interrupt(const void* id) {
  std::unique_lock guard(mutex_);
  const auto found = std::ranges::find(waiting_, id, &Request::id);
  if (found == waiting_.end()) return;
  const auto answer = std::move(found->answer);
  waiting_.erase(found);
  guard.unlock();
  answer(EINTR);
}

std::optional<Lock> Locks::obstacle_to(const Lock& wanted) {
  const std::scoped_lock guard(mutex_);
  const Lock* obstacle = find_obstacle(wanted);
  return obstacle == nullptr ? std::nullopt : std::optional(*obstacle);
}

std::uint64_t Locks::latest_grant(const void* file, absl::FunctionRef<bool(const Lock&)> counts) {
  const std::scoped_lock guard(mutex_);
  const auto found = held_.find(file);
  if (found == held_.end()) return 0;
  std::uint64_t latest = 0;
  for (const Lock& held : found->second) {
    if (counts(held)) latest = std::max(latest, held.grant);
  }
  return latest;
}

void Locks::note_read(const void* file, const void* handle) {
  const std::scoped_lock guard(mutex_);
  const auto found = held_.find(file);
  if (found == held_.end()) return;
  for (Lock& held : found->second) {
    if (held.handle == handle) held.unread_inode = 0;
  }
}

const void* Locks::unread_file(std::uint64_t inode, pid_t process) {
  const auto is_it = [&](const Lock& held) {
    return held.unread_inode == inode && held.asker == process;
  };
  const std::scoped_lock guard(mutex_);
  for (const auto& [file, locks] : held_) {
    if (std::ranges::any_of(locks, is_it)) return file;
  }
  return nullptr;
}

std::vector<std::shared_ptr<const Claim>> Locks::claims_on(const void* file) {
  std::vector<std::shared_ptr<const Claim>> claims;
  const std::scoped_lock guard(mutex_);
  const auto found = held_.find(file);
  if (found == held_.end()) return claims;
  for (const Lock& held : found->second) {
    if (held.claim && std::ranges::count(claims, held.claim) == 0) claims.push_back(held.claim);
  }
  return claims;
}

bool Locks::drop(const void* file, const std::function<bool(const Lock&)>& has_ended) {
  std::unique_lock guard(mutex_);
  const auto found = held_.find(file);
  if (found == held_.end() || std::erase_if(found->second, has_ended) == 0) return false;
  if (found->second.empty()) held_.erase(found);
  admit_waiting(std::move(guard));
  return true;
}

}  // namespace ff::mount
