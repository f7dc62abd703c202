// Which openings are of one file as far as locks go, and what a lock's holder may read.
#include <algorithm>

#include "mount/tree.h"

namespace ff::mount {

// The version comes first: if another node has moved it over this name, it is another file.
void Tree::find_lockable(OpenFile& file) {
  const std::uint64_t id = file.draft ? file.draft->version_id() : file.version->id();
  if (id != 0) file.lockable = lockables_[id].lock();
  if (!file.lockable) file.lockable = file.identity->lockable;
  if (!file.lockable) file.lockable = std::make_shared<Lockable>();
  file.identity->lockable = file.lockable;
  if (id != 0) lockables_[id] = file.lockable;
}

void Tree::note_publication(const std::string& path, std::uint64_t version_id) {
  const std::scoped_lock lock(mutex_);
  if (const auto identity = identities_[path].lock()) lockables_[version_id] = identity->lockable;
}

void Tree::refuse_if_outdated(const OpenFile& file) {
  std::vector<std::shared_ptr<Draft>> drafts;  // They are closed after the lock is released.
  const auto paths = moving_folders_.use([&] {
    MovingFolders::Paths names;
    const std::scoped_lock lock(mutex_);
    for (const auto& each : file.identity->drafts) drafts.push_back(each.lock());
    for (const auto& [path, known] : identities_) {
      const FileIdentity identity = known.lock();
      if (!identity || identity->lockable != file.lockable) continue;
      names.push_back(path);
      for (const auto& each : identity->drafts) drafts.push_back(each.lock());
    }
    return names;
  });
  // Changes are looked for first, since they may be published in between.
  bool is_outdated = std::ranges::any_of(drafts, [&](const auto& draft) {
    return draft && draft != file.draft && draft->has_changes();
  });
  bool has_name = false;
  bool is_latest = false;
  for (const std::string& path : *paths) {
    const auto latest = store_.find(path);
    if (!latest) continue;
    has_name = true;
    is_latest |= file.draft ? !file.draft->misses(latest->id) : file.version->id() == latest->id;
  }
  is_outdated |= has_name && !is_latest;
  if (!is_outdated) return;
  throw std::system_error(ESTALE, std::system_category(),
                          "a file has changed between its opening and its lock: open it again");
}

}  // namespace ff::mount
