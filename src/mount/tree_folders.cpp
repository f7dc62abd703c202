// Which folder an inode stands for. The catalog knows folders only as the beginnings of names, so
// once another node has moved a folder away and another into its place, a program that works in the
// first would work in the second. A folder is therefore known by its *witnesses*: the region that
// mkdir has made for it, or else the first and the last that a listing of it has given. Once none
// is in its place, the inode has lost its folder for good.
#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "mount/tree.h"

namespace ff::mount {

// That this mount takes a witness away itself says nothing about the folder.
std::shared_ptr<const void> Tree::excuse_witnesses(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  const auto excuse = excused_paths_.insert(path);
  return {nullptr, [this, excuse](const void* /*none*/) {
            const std::scoped_lock ending(mutex_);
            for (std::string folder = *excuse; !folder.empty();) {
              folder = folder_above(folder);
              const auto known = numbers_.find(folder);
              if (known == numbers_.end()) continue;
              std::vector<Witness>& witnesses = inodes_.at(known->second).second.witnesses;
              if (is_any_excused(folder, witnesses)) witnesses.clear();
            }
            excused_paths_.erase(excuse);
          }};
}

bool Tree::is_any_excused(const std::string& folder, const std::vector<Witness>& witnesses) const {
  return std::ranges::any_of(witnesses, [&](const Witness& witness) {
    const std::string whole = folder + witness.name;
    return std::ranges::any_of(excused_paths_, [&](const std::string& path) {
      return whole == path || whole.starts_with(path.ends_with('/') ? path : path + '/');
    });
  });
}

std::vector<Tree::Witness> Tree::list_witnesses(const std::string& folder) {
  const std::vector<Entry> entries = store_.first_within(folder);
  if (entries.empty()) return {};
  const auto witness = [&](const Entry& entry) {
    return Witness{entry.path.substr(folder.size()), entry.id};
  };
  if (entries.size() == 1 || entries.front().path == folder) return {witness(entries.front())};
  return {witness(entries.front()), witness(entries.back())};
}

// A file that has been rewritten is still a witness.
bool Tree::is_in_place(const std::string& folder, Witness& witness) {
  const std::optional<Found> found = store_.find(folder + witness.name);
  if (!found) return false;
  if (!found->version) return true;  // It has no handle left with which to tell.
  if (found->id == witness.id) witness.id = found->version->file_id();
  return found->version->file_id() == witness.id;
}

Tree::Presence Tree::look_for_folder(InodeNumber number) {
  while (true) {
    const Inode inode = find(number);
    if (inode.has_lost_folder) return Presence::kLost;
    std::vector<Witness> now = inode.witnesses;
    const auto holds = [&](Witness& witness) { return is_in_place(inode.path, witness); };
    bool is_same = true;
    if (now.empty() || !holds(now.front())) {
      // In this order, since one that is still in place vouches for those that were listed before.
      std::vector<Witness> listed = list_witnesses(inode.path);
      is_same = now.empty() || (now.size() > 1 && holds(now.back()));
      now = std::move(listed);
    }
    const std::scoped_lock lock(mutex_);
    auto& [identity, known] = inodes_.at(number);
    if (known.path != inode.path || known.witnesses != inode.witnesses) continue;
    if (is_same || is_any_excused(inode.path, inode.witnesses)) {
      known.witnesses = std::move(now);
      return known.witnesses.empty() ? Presence::kUnnamed : Presence::kNamed;
    }
    known.has_lost_folder = true;
    const auto listed = numbers_.find(identity);
    if (listed != numbers_.end() && listed->second == number) numbers_.erase(listed);
    stamps_.forget_folder(inode.path);
  }
}

// After ESTALE the kernel looks a whole path up again, so only a working directory or a descriptor
// leads to that error.
std::string Tree::path_of_folder(InodeNumber number) {
  std::string path = find(number).path;
  if (path.empty() || is_states_folder(path) || look_for_folder(number) != Presence::kLost)
    return path;
  refuse(store_.first_within(path).empty() ? ENOENT : ESTALE);
}

std::optional<Facts> Tree::look_up_folder(const std::string& path) {
  if (is_states_folder(path)) {
    if (drafts_within(path).empty() && store_.list(path, Listed::kFirstPage).empty()) return {};
    return refer_to_folder(path);
  }
  std::unique_lock lock(mutex_);
  const bool was_known = numbers_.contains(path);
  lock.unlock();
  if (was_known) {
    Facts facts = refer_to_folder(path);
    absl::Cleanup unless_found = [&] { forget(facts.number, 1); };
    const Presence presence = look_for_folder(facts.number);
    if (presence == Presence::kUnnamed && drafts_within(path).empty()) return std::nullopt;
    if (presence != Presence::kLost) {
      std::move(unless_found).Cancel();
      return facts;
    }
  }
  const bool has_drafts = !drafts_within(path).empty();
  std::vector<Witness> witnesses = list_witnesses(path);
  if (witnesses.empty() && !has_drafts) return std::nullopt;
  return refer_to_folder(path, std::move(witnesses));
}

Facts Tree::refer_to_folder(const std::string& path, std::vector<Witness> witnesses) {
  Facts facts = refer(path, path, {}, {});
  const std::scoped_lock lock(mutex_);
  Inode& inode = inodes_.at(facts.number).second;
  if (inode.references == 1) inode.witnesses = std::move(witnesses);
  return facts;
}

Facts Tree::make_folder(InodeNumber parent, const std::string& name) {
  const auto in_use = use_paths_of({parent});
  const std::string path = path_of_folder(parent) + name + '/';
  const Version made = store_.claim(path);
  if (!made) refuse(EEXIST);
  touch(parent);
  return refer_to_folder(path, {{"", made->id()}});
}

void Tree::keep_folder(const std::string& path) {
  try {
    if (!path.empty() && !store_.find(path)) store_.claim(path);
  } catch (const fairfetch::Error& error) {  // A tenant with no room left must be able to delete.
    if (error.status() != FF_FULL && error.status() != FF_LIMIT) throw;
  }
}

void Tree::refuse_unless_empty(const std::string& folder) {
  const auto is_other = [&](const Entry& entry) { return entry.path != folder; };
  if (!drafts_within(folder).empty() || std::ranges::any_of(store_.list(folder), is_other)) {
    refuse(ENOTEMPTY);
  }
}

void Tree::remove_folder(InodeNumber parent, const std::string& name) {
  const auto in_use = use_paths_of({parent});
  const std::string folder = path_of_folder(parent);
  const std::string path = folder + name + '/';
  refuse_unless_empty(path);
  keep_folder(folder);
  const auto excuse = excuse_witnesses(path);
  store_.remove(path);
  touch(parent);
  const std::scoped_lock lock(mutex_);
  numbers_.erase(path);  // The kernel holds that inode for dead, so a new folder needs another.
}

}  // namespace ff::mount
