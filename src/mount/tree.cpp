#include "mount/tree.h"

#include <fcntl.h>

#include <algorithm>

namespace ff::mount {
namespace {

// Calls `change`, and gives the draft its new path, if there is a draft.
void move_draft(const std::shared_ptr<Draft>& draft, const std::string& path,
                const std::function<void()>& change) {
  draft ? draft->move(path, change) : change();
}

}  // namespace

bool opens_to_write(int flags) { return (flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC) != 0; }

Tree::Tree(const ff_job_options& options) : store_(options) { refer("", {}); }

Tree::Inode Tree::find(InodeNumber number) {
  const std::scoped_lock lock(mutex_);
  return inodes_.at(number).second;
}

Facts Tree::refer(const std::string& path, const OpenFile& file) {
  Identity identity = path;
  Facts facts;
  if (file.draft) {
    identity = file.draft.get();
    facts = {.kind = Facts::kDraft, .size_bytes = file.draft->size_bytes()};
  } else if (file.version) {
    identity = file.version->id();
    const ff_region_info info = file.version->info();
    facts = {.kind = info.kind == FF_REGION_SEALED ? Facts::kSealed : Facts::kShared,
             .size_bytes = info.size_bytes};
  }
  const std::scoped_lock lock(mutex_);
  InodeNumber& number = numbers_[identity];
  if (number == 0 || inodes_.at(number).second.draft.lock() != file.draft) {
    number = ++last_number_;
    inodes_[number].first = identity;
    clock_gettime(CLOCK_REALTIME, &inodes_[number].second.facts.first_seen);
  }
  Inode& inode = inodes_[number].second;
  inode.facts = {number, facts.kind, facts.size_bytes, inode.facts.first_seen};
  inode.path = path;
  ++inode.references;
  const Version known = inode.version.lock();
  const OpenFile& kept = kept_[0][number] = {known ? known : file.version, file.draft};
  inode.version = kept.version;
  inode.draft = kept.draft;
  return inode.facts;
}

void Tree::forget(InodeNumber number, std::uint64_t references) {
  const std::scoped_lock lock(mutex_);
  auto& [identity, inode] = inodes_.at(number);
  inode.references -= references;
  if (inode.references != 0) return;
  const auto known = numbers_.find(identity);
  if (known != numbers_.end() && known->second == number) numbers_.erase(known);
  inodes_.erase(number);
}

void Tree::let_go() {
  std::map<InodeNumber, OpenFile> old;  // They are closed after the lock is released.
  const std::scoped_lock lock(mutex_);
  old = std::exchange(kept_[1], std::exchange(kept_[0], {}));
  std::erase_if(drafts_, [](const auto& each) { return each.second.expired(); });
}

bool Tree::is_folder(const std::string& path) {
  if (path.empty() || !drafts_within(path).empty()) return true;
  const auto exchange_inhabitant = [&](const std::string* next) {
    const std::scoped_lock lock(mutex_);
    const auto known = numbers_.find(path);
    if (known == numbers_.end()) return std::string();
    std::string& inhabitant = inodes_.at(known->second).second.inhabitant;
    return next == nullptr ? inhabitant : std::exchange(inhabitant, *next);
  };
  const std::string last = exchange_inhabitant(nullptr);
  if (!last.empty() && store_.open(last)) return true;
  const std::string found = store_.any_within(path);
  exchange_inhabitant(&found);
  return !found.empty();
}

// If a name is both a file's and a folder's, it stays what the kernel has it for.
Facts Tree::look_up(InodeNumber parent, const std::string& name, pid_t caller) {
  const std::string path = find(parent).path + name;
  const std::string folder = path + '/';
  std::unique_lock lock(mutex_);
  const bool was_folder = numbers_.contains(folder);
  auto writer = coming_writers_.extract({caller, path});
  lock.unlock();

  if (writer) {
    const Facts facts = refer(path, {.draft = draft_for(path)});
    lock.lock();
    coming_writers_.insert(std::move(writer));  // A changed name is looked up twice.
    return facts;
  }
  if (was_folder && is_folder(folder)) return refer(folder, {});
  if (const Version version = store_.open(path)) return refer(path, {version});
  const auto draft = find_draft(path);
  if (draft && draft->has_changes()) return refer(path, {.draft = draft});
  if (was_folder || !is_folder(folder)) refuse(ENOENT);
  return refer(folder, {});
}

Facts Tree::facts(InodeNumber number) {
  Inode inode = find(number);
  if (const auto draft = inode.draft.lock()) inode.facts.size_bytes = draft->size_bytes();
  if (const auto version = inode.version.lock(); version && inode.facts.kind == Facts::kShared) {
    fairfetch::check(ff_refresh(version->get()));
    inode.facts.size_bytes = version->info().size_bytes;
  }
  return inode.facts;
}

std::shared_ptr<Draft> Tree::find_draft(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  const auto found = drafts_.find(path);
  return found == drafts_.end() ? nullptr : found->second.lock();
}

// Writers share a draft, unless all that it has is an old version.
std::shared_ptr<Draft> Tree::draft_for(const std::string& path) {
  while (true) {
    auto known = find_draft(path);
    if (known && known->is_current()) return known;
    Version base = store_.open(path);
    // A copy would take the name from under those who write the region itself.
    if (base && base->info().kind != FF_REGION_SEALED) refuse(EACCES);
    auto draft = std::make_shared<Draft>(store_, path, std::move(base));
    const std::scoped_lock lock(mutex_);
    if (drafts_[path].lock() != known) continue;
    drafts_[path] = draft;
    return draft;
  }
}

std::vector<std::string> Tree::drafts_within(const std::string& folder) {
  std::vector<std::string> paths;
  const std::scoped_lock lock(mutex_);
  for (auto at = drafts_.lower_bound(folder); at != drafts_.end(); ++at) {
    if (!at->first.starts_with(folder)) break;
    const auto draft = at->second.lock();
    if (draft && draft->has_changes()) paths.push_back(at->first);
  }
  return paths;
}

// After ESTALE the kernel looks the name up once more, and opens what it finds then.
OpenFile Tree::open(InodeNumber number, int flags, pid_t caller) {
  const Inode inode = find(number);
  OpenFile file{inode.version.lock(), inode.draft.lock()};
  const bool writes = opens_to_write(flags);
  if (writes && inode.facts.kind == Facts::kShared) refuse(EACCES);
  if (writes) {
    const std::scoped_lock lock(mutex_);
    coming_writers_.erase({caller, inode.path});
    if (!file.draft) coming_writers_.emplace(caller, inode.path);
  }
  if (!file.draft && (writes || !file.version)) refuse(ESTALE);
  if ((flags & O_TRUNC) != 0) file.draft->resize(0);
  return file;
}

std::pair<Facts, OpenFile> Tree::create(InodeNumber parent, const std::string& name, int flags) {
  const std::string path = find(parent).path + name;
  if ((flags & O_EXCL) != 0) store_.publish(path, /*replaces=*/false);
  const OpenFile file{.draft = draft_for(path)};
  if ((flags & O_TRUNC) != 0) file.draft->resize(0);
  return {refer(path, file), file};
}

// By name, it is published at once, since no close may follow.
void Tree::resize(InodeNumber number, std::uint64_t size_bytes) {
  const auto draft = draft_for(find(number).path);
  draft->resize(size_bytes);
  draft->publish();
}

std::vector<Entry> Tree::list(InodeNumber folder) {
  const std::string path = find(folder).path;
  std::map<std::string, Entry> by_name;
  const auto add = [&](const std::string& whole) {
    const std::string rest = whole.substr(path.size());
    const std::string name = rest.substr(0, rest.find('/'));
    if (!name.empty()) by_name.try_emplace(name, Entry{rest.substr(0, name.size() + 1)});
  };
  for (const std::string& draft : drafts_within(path)) add(draft);
  for (const Entry& entry : store_.list(path)) add(entry.path);
  std::vector<Entry> entries;
  entries.reserve(by_name.size());
  for (auto& [name, entry] : by_name) entries.push_back(std::move(entry));
  return entries;
}

Facts Tree::make_folder(InodeNumber parent, const std::string& name) {
  const std::string path = find(parent).path + name + '/';
  store_.publish(path, /*replaces=*/false);
  return refer(path, {});
}

void Tree::keep_folder(const std::string& path) {
  try {
    if (!path.empty() && !store_.open(path)) store_.publish(path, /*replaces=*/false);
  } catch (const fairfetch::Error& error) {  // A tenant with no room left must be able to delete.
    if (!std::set{FF_EXISTS, FF_FULL, FF_LIMIT}.contains(error.status())) throw;
  }
}

void Tree::remove_folder(InodeNumber parent, const std::string& name) {
  const std::string folder = find(parent).path;
  const std::string path = folder + name + '/';
  const auto is_other = [&](const Entry& entry) { return entry.path != path; };
  if (!drafts_within(path).empty() || std::ranges::any_of(store_.list(path), is_other)) {
    refuse(ENOTEMPTY);
  }
  keep_folder(folder);
  store_.remove(path);
}

void Tree::unlink(InodeNumber parent, const std::string& name) {
  const std::string folder = find(parent).path;
  const std::string path = folder + name;
  keep_folder(folder);
  const std::scoped_lock renaming(renaming_);
  const auto draft = find_draft(path);
  move_draft(draft, "", [&] {
    if (!draft || store_.open(path)) store_.remove(path);
  });
  const std::scoped_lock lock(mutex_);
  drafts_.erase(path);
}

void Tree::rename(InodeNumber parent, const std::string& name, InodeNumber new_parent,
                  const std::string& new_name, bool replaces) {
  const std::string folder = find(parent).path;
  const std::string from = folder + name;
  const std::string to = find(new_parent).path + new_name;
  const auto draft = find_draft(from);
  if (draft) draft->publish();
  if (!store_.open(from)) refuse(is_folder(from + '/') ? EXDEV : ENOENT);
  if (parent != new_parent) keep_folder(folder);
  const std::scoped_lock renaming(renaming_);
  move_draft(find_draft(to), "",
             [&] { move_draft(draft, to, [&] { store_.rename(from, to, replaces); }); });
  const std::scoped_lock lock(mutex_);
  drafts_.erase(from);
  drafts_[to] = draft;
}

}  // namespace ff::mount
