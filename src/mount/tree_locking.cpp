// Which openings are of one file as far as locks go, and what a lock's holder may read.
#include <algorithm>

#include "mount/tree.h"

namespace ff::mount {
namespace {

[[noreturn]] void refuse_as_outdated() {
  throw std::system_error(ESTALE, std::system_category(),
                          "a file has changed between its opening and its lock: open it again");
}

}  // namespace

// The file id comes first: if another node has moved it over this name, it is another file.
void Tree::find_lockable(OpenFile& file) {
  const std::uint64_t id = file.draft ? file.draft->file_id() : file.version->file_id();
  if (id != 0) file.lockable = lockables_[id].lock();
  if (!file.lockable) file.lockable = file.identity->lockable;
  if (!file.lockable) file.lockable = std::make_shared<Lockable>();
  file.identity->lockable = file.lockable;
  if (id != 0) lockables_[id] = file.lockable;
}

std::set<InodeNumber> Tree::note_lock_on(InodeNumber number, const OpenFile& file) {
  std::set<InodeNumber> numbers;
  if (is_sealed(file.version)) numbers.insert(number);
  const std::scoped_lock lock(mutex_);
  file.lockable->has_been_locked = true;
  const auto add_paged = [&](const FileIdentity& identity) {
    if (!identity || (identity != file.identity && identity->lockable != file.lockable)) return;
    for (const InodeNumber each : identity->inodes) {
      if (inodes_.contains(each) && inodes_.at(each).second.facts.may_be_paged)
        numbers.insert(each);
    }
  };
  add_paged(file.identity);
  for (const auto& [path, known] : identities_) add_paged(known.lock());
  for (const InodeNumber each : numbers) inodes_.at(each).second.facts.has_been_locked = true;
  return numbers;
}

std::vector<Found> Tree::latest_versions_of(const void* lockable) {
  const auto paths = moving_folders_.use([&] {
    MovingFolders::Paths names;
    const std::scoped_lock lock(mutex_);
    for (const auto& [path, known] : identities_) {
      const FileIdentity identity = known.lock();
      if (identity && identity->lockable.get() == lockable) names.push_back(path);
    }
    return names;
  });
  std::vector<Found> versions;
  for (const std::string& path : *paths) {
    if (auto latest = store_.find(path)) versions.push_back(std::move(*latest));
  }
  return versions;
}

void Tree::refuse_if_outdated(const OpenFile& file) {
  std::vector<std::shared_ptr<Draft>> drafts;  // They are closed after the lock is released.
  std::unique_lock lock(mutex_);
  for (const auto& each : file.identity->drafts) drafts.push_back(each.lock());
  for (const auto& [path, known] : identities_) {
    const FileIdentity identity = known.lock();
    if (!identity || identity->lockable != file.lockable) continue;
    for (const auto& each : identity->drafts) drafts.push_back(each.lock());
  }
  lock.unlock();
  // Changes are looked for first, since they may be published in between.
  for (const auto& draft : drafts) {
    if (draft && draft != file.draft && draft->has_changes()) refuse_as_outdated();
  }
  const auto is_known = [&](const Found& latest) {
    return file.draft ? !file.draft->misses(latest.id) : file.version->id() == latest.id;
  };
  const std::vector<Found> latest = latest_versions_of(file.lockable.get());
  if (!latest.empty() && std::ranges::none_of(latest, is_known)) refuse_as_outdated();
}

// Unpublished changes don't count, since a stat by name still leads to this inode.
void Tree::refuse_if_resized(InodeNumber number, const void* lockable) {
  const std::uint64_t size_bytes = find(number).facts.size_bytes;
  const std::vector<Found> latest = latest_versions_of(lockable);
  if (!latest.empty() && std::ranges::count(latest, size_bytes, &Found::size_bytes) == 0) {
    refuse_as_outdated();
  }
}

}  // namespace ff::mount
