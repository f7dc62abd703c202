#include <set>

#include "controller/catalog.h"
#include "mount/tree.h"

namespace ff::mount {
namespace {

template <typename Value>
void move_key(std::map<std::string, Value>& values, const std::string& from,
              const std::string& to) {
  values.erase(to);
  if (auto moved = values.extract(from)) values.emplace(to, std::move(moved.mapped()));
}

// Where a path is once the folder `from` has become `to`.
std::string moved_path(const std::string& path, const std::string& from, const std::string& to) {
  return path.starts_with(from) ? to + path.substr(from.size()) : path;
}

}  // namespace

void Tree::publish_changes(const std::string& path) {
  if (const auto draft = draft_of(path); draft && draft->has_changes()) draft->publish();
}

std::set<InodeNumber> Tree::move_file(const std::string& from, const std::string& to,
                                      const std::function<void()>& change,
                                      std::uint64_t replaced_id) {
  const std::scoped_lock naming(naming_);
  move_drafts(to, "", [&] { move_drafts(from, to, change); });
  const std::scoped_lock lock(mutex_);
  move_key(drafts_, from, to);
  move_key(earlier_drafts_, from, to);
  auto unlinked = end_identity(to, replaced_id);
  move_key(identities_, from, to);
  return unlinked;
}

void Tree::move_inodes(const std::string& from, const std::string& to) {
  const std::scoped_lock lock(mutex_);
  for (auto& [number, known] : inodes_) {
    auto& [identity, inode] = known;
    if (!inode.path.starts_with(from)) continue;
    inode.path = moved_path(inode.path, from, to);
    if (inode.facts.kind != Facts::kFolder) continue;
    inode.inhabitant.clear();
    const auto listed = numbers_.find(identity);
    if (listed == numbers_.end() || listed->second != number) continue;  // It has been removed.
    numbers_.erase(listed);
    numbers_[identity = inode.path] = number;
  }
}

// Each region is renamed, since a copy would lack its later writes, its optimizers' states and its
// revocations. The new folder is made first: only one node can do that, and Python's shutil.move,
// which copies after any error, doesn't copy into a folder that exists.
void Tree::rename_folder(const std::string& from, const std::string& to) {
  releases_.await([](const OpenFile* file) { return file->draft != nullptr; });
  const std::vector<std::string> drafts = drafts_within(from);
  std::set<std::string> paths(drafts.begin(), drafts.end());
  for (const Entry& entry : store_.list(from, Listed::kAllBelow)) paths.insert(entry.path);
  if (paths.empty()) refuse(ENOENT);
  for (const std::string& path : paths) {
    if (moved_path(path, from, to).size() > kMaxPathBytes) refuse(ENAMETOOLONG);
  }
  refuse_unless_empty(to);
  if (!store_.claim(to)) refuse(EEXIST);  // An empty one may be another node's claim.
  for (const std::string& path : paths) publish_changes(path);
  for (const std::string& path : paths) {
    const std::string new_path = moved_path(path, from, to);
    move_file(path, new_path, [&] { store_.rename_if_there(path, new_path, path == from); });
  }
  move_inodes(from, to);
}

std::set<InodeNumber> Tree::rename(InodeNumber parent, const std::string& name,
                                   InodeNumber new_parent, const std::string& new_name,
                                   bool replaces) {
  const std::string folder = find(parent).path;
  const std::string from = folder + name;
  const std::string to = find(new_parent).path + new_name;
  if (from == to) return {};  // The kernel misses that if its two lookups meet two versions.
  publish_changes(from);
  const bool is_file = store_.find(from).has_value();
  const std::uint64_t replaced_id = is_file && replaces ? refuse_to_end_open_region(to) : 0;
  if (parent != new_parent) keep_folder(folder);
  if (is_file) {
    return move_file(
        from, to, [&] { store_.rename(from, to, replaces); }, replaced_id);
  }
  rename_folder(from + '/', to + '/');
  return {};
}

}  // namespace ff::mount
