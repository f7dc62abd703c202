#include <set>

#include "client/state_names.h"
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

template <typename Value>
std::map<std::string, Value> take_folder(std::map<std::string, Value>& values,
                                         const std::string& folder) {
  std::map<std::string, Value> taken;
  for (auto at = values.lower_bound(folder); at != values.end() && at->first.starts_with(folder);) {
    taken.insert(values.extract(at++));
  }
  return taken;
}

// Where a path is once the folder `from` has become `to`.
std::string moved_path(const std::string& path, const std::string& from, const std::string& to) {
  return path.starts_with(from) ? to + path.substr(from.size()) : path;
}

// A renaming that was given up might take effect all the same, and leave these drafts behind.
void rename_with(const std::vector<Draft::Move>& moves, const std::function<void()>& change) {
  Draft::move(moves, [&] { moves.empty() ? change() : Patience::insist(change); });
}

}  // namespace

std::set<InodeNumber> Tree::move_file(const std::string& from, const std::string& to,
                                      const std::function<void()>& change,
                                      std::uint64_t replaced_id) {
  const std::scoped_lock naming(naming_);
  std::vector<Draft::Move> moves;
  plan_moves(to, "", moves);
  plan_moves(from, to, moves);
  rename_with(moves, change);
  const std::scoped_lock lock(mutex_);
  move_key(drafts_, from, to);
  move_key(earlier_drafts_, from, to);
  auto unlinked = end_identity(to, replaced_id);
  move_key(identities_, from, to);
  return unlinked;
}

// The new folder was empty. So a draft that is there has lost its file to another node, and stays.
void Tree::move_open_files(const std::string& from, const std::string& to) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [path, drafts] : take_folder(earlier_drafts_, from)) {
    std::ranges::copy(drafts, std::back_inserter(earlier_drafts_[moved_path(path, from, to)]));
  }
  for (const auto& [path, draft] : take_folder(drafts_, from)) {
    const std::string new_path = moved_path(path, from, to);
    earlier_drafts_[new_path].push_back(std::exchange(drafts_[new_path], draft));
  }
  for (const auto& [path, identity] : take_folder(identities_, from)) {
    if (!identity.expired()) identities_[moved_path(path, from, to)] = identity;
  }
}

void Tree::move_inodes(const std::string& from, const std::string& to) {
  const std::scoped_lock lock(mutex_);
  stamps_.forget_within(from);
  for (auto& [number, known] : inodes_) {
    auto& [identity, inode] = known;
    if (!inode.path.starts_with(from)) continue;
    inode.path = moved_path(inode.path, from, to);
    if (inode.facts.kind != Facts::kFolder) continue;
    const auto listed = numbers_.find(identity);
    if (listed == numbers_.end() || listed->second != number) continue;  // It has been removed.
    numbers_.erase(listed);
    numbers_[identity = inode.path] = number;
  }
}

// Each region is renamed, since a copy would lack its later writes, its optimizers' states and its
// revocations. A file that is being written goes along unpublished.
std::exception_ptr Tree::rename_folder(const std::string& from, const std::string& to,
                                       bool replaces) {
  if (to.starts_with(from)) refuse(EINVAL);
  if (from.starts_with(to)) refuse(ENOTEMPTY);
  const auto cleared = moving_folders_.clear({from, to});
  releases_.await([](const OpenFile* file) { return file->draft != nullptr; });
  if (!drafts_within(to).empty()) refuse(ENOTEMPTY);
  if (!drafts_within(from).empty()) keep_folder(from);
  const auto destination_of = [&](const std::string& path) {
    std::string moved = moved_path(path, from, to);
    if (moved.size() > kMaxPathBytes) refuse(ENAMETOOLONG);
    return moved;
  };
  const std::vector<Entry> entries = store_.list(from, Listed::kAllBelow);
  for (const Entry& entry : entries) {
    if (is_state_name(entry.path)) refuse(EINVAL);  // Its table finds it by that name.
    destination_of(entry.path);
  }
  std::vector<Draft::Move> moves;
  for (const std::string& path : paths_of_drafts(from)) {
    if (!all_drafts_of(path).empty()) plan_moves(path, destination_of(path), moves);
  }
  std::exception_ptr failure;
  rename_with(moves, [&] { failure = store_.rename_folder(from, to, replaces); });
  move_open_files(from, to);
  move_inodes(from, to);
  coming_writers_.follow(from, to);
  return failure;
}

std::set<InodeNumber> Tree::rename(InodeNumber parent, const std::string& name,
                                   InodeNumber new_parent, const std::string& new_name,
                                   bool replaces, pid_t caller) {
  const auto in_use = use_paths_of({parent, new_parent});
  const std::string folder = path_of_folder(parent);
  const std::string from = folder + name;
  const std::string to = path_of_folder(new_parent) + new_name;
  if (from == to) return {};  // The kernel misses that if its two lookups meet two versions.
  const bool is_unpublished = publish_before_renaming(from, to, caller);
  const bool is_file = store_.find(from).has_value();
  const std::uint64_t replaced_id = is_file && replaces ? refuse_to_end_open_region(to) : 0;
  if (is_file && replaces) refuse_to_drop_unread_bytes(to, caller);
  if (parent != new_parent) keep_folder(folder);
  const std::array excuses{excuse_witnesses(from), excuse_witnesses(to)};
  std::set<InodeNumber> unlinked;
  std::exception_ptr failure;
  if (is_unpublished) {
    Room trial;
    store_.reserve(trial, to, 0);  // That checks the name.
    const auto change = [&] {
      if (store_.find(from)) failure = store_.rename(from, to, replaces);
    };
    unlinked = move_file(from, to, change, replaced_id);
  } else if (is_file) {
    const auto change = [&] { failure = store_.rename(from, to, replaces); };
    unlinked = move_file(from, to, change, replaced_id);
  } else {
    failure = rename_folder(from + '/', to + '/', replaces);
  }
  for (const InodeNumber each : {parent, new_parent}) touch(each);
  if (failure) std::rethrow_exception(failure);
  return unlinked;
}

}  // namespace ff::mount
