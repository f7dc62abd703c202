// Listings as programs get them, and the folders' times that tell them when to list again.
#include <absl/hash/hash.h>

#include "mount/tree.h"

namespace ff::mount {
namespace {

std::uint64_t digest_of(const std::vector<Entry>& entries) {
  std::uint64_t digest = 0;
  for (const Entry& entry : entries) digest = absl::HashOf(digest, entry.path, entry.id);
  return digest;
}

}  // namespace

InodeNumber Tree::shown_number_of(const std::string& folder) {
  const auto known = numbers_.find(folder);
  return known == numbers_.end() ? stamps_.number_of(folder)
                                 : inodes_.at(known->second).second.facts.shown_number;
}

OpenFolder Tree::open_folder(InodeNumber folder) {
  const std::scoped_lock lock(mutex_);
  Inode& inode = inodes_.at(folder).second;
  auto openings = inode.openings.lock();
  if (openings) return {openings};
  // That spares opendir's own fstat a listing.
  if (stamps_.digest_of(inode.path)) stamps_.note_change(inode.path);
  inode.openings = openings = std::make_shared<InodeNumber>(folder);
  return {openings};
}

std::vector<Child> Tree::read_folder(InodeNumber folder) {
  const auto in_use = use_paths_of({folder});
  const std::string path = path_of_folder(folder);
  const std::vector<Entry> entries = list(path);
  std::map<std::string, std::shared_ptr<Draft>> followed;
  for (const Entry& entry : entries) {
    const auto draft = draft_of(path + entry.path);
    if (draft && (entry.id == 0 || draft->is_claimed_by(entry.id))) followed[entry.path] = draft;
  }
  const std::scoped_lock lock(mutex_);
  stamps_.note_listing(path, digest_of(entries));
  const std::string above = path.substr(0, path.find_last_of('/', path.size() - 2) + 1);
  std::vector<Child> children{{".", true, shown_number_of(path)},
                              {"..", true, shown_number_of(above)}};
  for (const Entry& entry : entries) {
    InodeNumber number = stamps_.number_of(entry.id);
    if (entry.is_folder()) number = shown_number_of(path + entry.path);
    if (followed.contains(entry.path)) number = followed.at(entry.path)->shown_number();
    children.push_back({entry.path.substr(0, entry.path.find('/')), entry.is_folder(), number});
  }
  return children;
}

// A listing that programs have may be out of date, and finding out costs as much as making another.
// So the time just moves on, unless the folder is open: tar fails if it changes while tar reads.
timespec Tree::time_of_folder(const std::string& path, bool is_open) {
  std::unique_lock lock(mutex_);
  const auto listed = stamps_.digest_of(path);
  lock.unlock();
  std::optional<std::vector<Entry>> entries;
  if (listed && is_open) Patience::unless_in_outage([&] { entries = list(path); });
  const auto present = entries ? std::optional(digest_of(*entries)) : std::nullopt;
  lock.lock();
  // A stat needs no controller, so in an outage the folder counts as changed.
  if (present != listed) stamps_.note_change(path);
  if (entries) stamps_.note_comparison(path, entries->size());
  return stamps_.time_of(path);
}

}  // namespace ff::mount
