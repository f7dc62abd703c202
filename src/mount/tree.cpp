#include "mount/tree.h"

#include <fcntl.h>

#include <algorithm>

namespace ff::mount {
namespace {

// Calls `change` while none of the drafts is being published, and gives them their new path.
void move_drafts(std::span<const std::shared_ptr<Draft>> drafts, const std::string& path,
                 const std::function<void()>& change) {
  if (drafts.empty()) return change();
  drafts.front()->move(path, [&] { move_drafts(drafts.subspan(1), path, change); });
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
    const Facts facts = refer(path, {.draft = draft_for(path, /*creates=*/false)});
    lock.lock();
    coming_writers_.insert(std::move(writer));  // A changed name is looked up twice.
    return facts;
  }
  if (was_folder && is_folder(folder)) return refer(folder, {});
  if (const Version version = store_.open(path)) return refer(path, {version});
  for (const auto& draft : drafts_of(path)) {
    if (draft->has_changes()) return refer(path, {.draft = draft});
  }
  if (was_folder || !is_folder(folder)) throw_errno(ENOENT);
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

std::vector<std::shared_ptr<Draft>> Tree::drafts_of(const std::string& path) {
  std::vector<std::shared_ptr<Draft>> drafts;
  const std::scoped_lock lock(mutex_);
  for (auto [at, end] = drafts_.equal_range(path); at != end; ++at) {
    if (auto draft = at->second.lock()) drafts.push_back(std::move(draft));
  }
  return drafts;
}

// Writers share a draft, unless all that it has is an old version.
std::shared_ptr<Draft> Tree::draft_for(const std::string& path, bool creates) {
  const std::scoped_lock naming(naming_);
  for (const auto& known : drafts_of(path)) {
    if (known->is_current()) return known;
  }
  Version base = store_.open(path);
  if (!base && !creates) throw_errno(ENOENT);
  // A copy would take the name from under those who write the region itself.
  if (base && base->info().kind != FF_REGION_SEALED) throw_errno(EACCES);
  auto draft = std::make_shared<Draft>(store_, path, std::move(base));
  const std::scoped_lock lock(mutex_);
  drafts_.emplace(path, draft);
  return draft;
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
  if (writes && inode.facts.kind == Facts::kShared) throw_errno(EACCES);
  if (writes) {
    const std::scoped_lock lock(mutex_);
    const bool is_last_try = coming_writers_.erase({caller, inode.path}) != 0;
    if (!file.draft && !is_last_try) coming_writers_.emplace(caller, inode.path);
  }
  if (!file.draft && (writes || !file.version)) throw_errno(ESTALE);
  if ((flags & O_TRUNC) != 0) file.draft->resize(0);
  return file;
}

std::pair<Facts, OpenFile> Tree::create(InodeNumber parent, const std::string& name, int flags) {
  const std::string path = find(parent).path + name;
  if ((flags & O_EXCL) != 0) store_.publish(path, /*replaces=*/false);
  const OpenFile file{.draft = draft_for(path, /*creates=*/true)};
  if ((flags & O_TRUNC) != 0) file.draft->resize(0);
  return {refer(path, file), file};
}

// By name, it is published at once, since no close may follow.
void Tree::resize(InodeNumber number, std::uint64_t size_bytes) {
  const Inode inode = find(number);
  auto draft = inode.draft.lock();
  if (!draft) {
    // A name in /proc can lead to a version that no longer has its path.
    const Version meant = inode.version.lock();
    const Version latest = store_.open(inode.path);
    if (!meant || !latest || meant->id() != latest->id()) throw_errno(ESTALE);
    draft = draft_for(inode.path, /*creates=*/false);
  }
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
    throw_errno(ENOTEMPTY);
  }
  keep_folder(folder);
  store_.remove(path);
}

void Tree::unlink(InodeNumber parent, const std::string& name) {
  const std::string folder = find(parent).path;
  const std::string path = folder + name;
  keep_folder(folder);
  const std::scoped_lock naming(naming_);
  const auto drafts = drafts_of(path);
  move_drafts(drafts, "", [&] {
    if (drafts.empty() || store_.open(path)) store_.remove(path);
  });
  const std::scoped_lock lock(mutex_);
  drafts_.erase(path);
}

void Tree::rename(InodeNumber parent, const std::string& name, InodeNumber new_parent,
                  const std::string& new_name, bool replaces) {
  const std::string folder = find(parent).path;
  const std::string from = folder + name;
  const std::string to = find(new_parent).path + new_name;
  if (from == to) return;  // The kernel misses that if its two lookups meet two versions.
  if (const auto drafts = drafts_of(from); !drafts.empty()) drafts.back()->publish();
  if (!store_.open(from)) throw_errno(is_folder(from + '/') ? EXDEV : ENOENT);
  if (parent != new_parent) keep_folder(folder);
  const std::scoped_lock naming(naming_);
  const auto drafts = drafts_of(from);
  move_drafts(drafts_of(to), "",
              [&] { move_drafts(drafts, to, [&] { store_.rename(from, to, replaces); }); });
  const std::scoped_lock lock(mutex_);
  drafts_.erase(from);
  drafts_.erase(to);
  for (const auto& draft : drafts) drafts_.emplace(to, draft);
}

}  // namespace ff::mount
