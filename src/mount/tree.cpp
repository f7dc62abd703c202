#include "mount/tree.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <algorithm>

#include "client/state_names.h"
#include "controller/catalog.h"
#include "mount/cluster_locks.h"
#include "mount/unmappable.h"

namespace ff::mount {
namespace {

// Twice as many are kept at most, which leaves most of a process's 4,096 handles to open files.
constexpr std::size_t kMostNewlyKept = 256;

using Chance = ComingWriters::Chance;

}  // namespace

bool opens_to_write(int flags) { return (flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC) != 0; }

Tree::Tree(const ff_job_options& options) : store_(options) { refer_to_folder(""); }

Tree::Inode Tree::find(InodeNumber number) {
  const std::scoped_lock lock(mutex_);
  return inodes_.at(number).second;
}

MovingFolders::Hold Tree::use_paths_of(std::initializer_list<InodeNumber> numbers) {
  return moving_folders_.use([&] {
    MovingFolders::Paths paths;
    const std::scoped_lock lock(mutex_);
    for (const InodeNumber number : numbers) paths.push_back(inodes_.at(number).second.path);
    return paths;
  });
}

Facts Tree::refer(const Identity& identity, const std::string& path, const Facts& facts,
                  const Content& content, bool may_be_twin) {
  Kept old;  // They are closed after the lock is released.
  const std::scoped_lock lock(mutex_);
  if (kept_[0].size() >= kMostNewlyKept) old = std::exchange(kept_[1], std::exchange(kept_[0], {}));
  const bool is_twin = may_be_twin && rewritten_.contains(path);
  InodeNumber unlisted = 0;
  InodeNumber& number = is_twin ? unlisted : numbers_[identity];
  if (number == 0 || inodes_.at(number).second.draft.lock() != content.draft) {
    number = ++last_number_;
    Facts made{.number = number};
    clock_gettime(CLOCK_REALTIME, &made.time);
    if (const auto* id = std::get_if<std::uint64_t>(&identity)) {
      made.shown_number = stamps_.number_of(*id);
    } else if (facts.kind == Facts::kFolder) {
      made.shown_number = stamps_.number_of(path);
    }
    inodes_[number] = {identity, {.facts = made, .is_twin = is_twin}};
  }
  Inode& inode = inodes_[number].second;
  if (facts.kind == Facts::kFolder) inode.facts.time = stamps_.time_of(path);
  inode.facts.kind = facts.kind;
  inode.facts.size_bytes = facts.size_bytes;
  if (inode.references != 0 && inode.path != path) inode.other_paths.insert(inode.path);
  inode.path = path;
  ++inode.references;
  if (const auto* id = std::get_if<std::uint64_t>(&identity)) {
    inode.version_id = *id;
    inode.facts.may_be_paged |= facts.kind == Facts::kSealed && path.ends_with(".parquet");
    inode.facts.is_paged = !inode.openings.expired();
    inode.facts.time = stamps_.time_of(*id, content.version ? content.version->published_at() : 0);
    if (content.version) inode.facts.modified_at = content.version->modified_at();
    // It may have been written at any moment. The time rests between lookups, or tar would fail.
    if (facts.kind == Facts::kShared) clock_gettime(CLOCK_REALTIME, &inode.facts.time);
  }
  if (content.draft) {
    inode.facts.modified_at = content.draft->modified_at();
    inode.facts.shown_number = content.draft->shown_number();
  }
  if ((content.draft || is_twin) && !inode.facts.known_ends)
    inode.facts.known_ends = std::make_shared<KnownEnds>();
  const Version known = inode.version.lock();
  const Content& kept = kept_[0][number] = {known ? known : content.version, content.draft};
  inode.version = kept.version;
  inode.draft = kept.draft;
  return inode.facts;
}

Facts Tree::refer_to_draft(const std::string& path, const std::shared_ptr<Draft>& draft) {
  return refer(draft.get(), path, {.kind = Facts::kDraft, .size_bytes = draft->size_bytes()},
               {.draft = draft});
}

Facts Tree::refer_to_version(const std::string& path, const Found& found, bool may_be_twin) {
  const Facts facts{.kind = found.is_sealed ? Facts::kSealed : Facts::kShared,
                    .size_bytes = found.size_bytes};
  return refer(found.id, path, facts, {found.version}, may_be_twin);
}

bool Tree::forget(InodeNumber number, std::uint64_t references) {
  const std::scoped_lock lock(mutex_);
  auto& [identity, inode] = inodes_.at(number);
  inode.references -= references;
  if (inode.references != 0) return false;
  const auto known = numbers_.find(identity);
  if (known != numbers_.end() && known->second == number) numbers_.erase(known);
  inodes_.erase(number);
  return true;
}

void Tree::let_go() {
  Kept old;  // They are closed after the lock is released.
  const std::scoped_lock lock(mutex_);
  old = std::exchange(kept_[1], std::exchange(kept_[0], {}));
  const auto has_expired = [](const auto& each) { return each.second.expired(); };
  std::erase_if(drafts_, has_expired);
  for (auto& [path, drafts] : earlier_drafts_)
    std::erase_if(drafts, std::mem_fn(&std::weak_ptr<Draft>::expired));
  std::erase_if(earlier_drafts_, [](const auto& each) { return each.second.empty(); });
  std::erase_if(identities_, has_expired);
  std::erase_if(unsealed_regions_, has_expired);
  std::erase_if(lockables_, has_expired);
  const Nanos oldest = clock_now() - kMostReturningNs;
  std::erase_if(rewritten_, [&](const auto& each) { return each.second < oldest; });
  coming_writers_.remove_older_than(oldest);
}

void Tree::touch(InodeNumber folder) {
  const std::scoped_lock lock(mutex_);
  stamps_.note_change(inodes_.at(folder).second.path);
}

// Readers follow the writers of a file that has no version before.
bool Tree::is_followed(const std::shared_ptr<Draft>& draft, const std::optional<Found>& latest) {
  return draft && (latest ? draft->is_claimed_by(latest->id) : draft->makes_file());
}

Facts Tree::look_up(InodeNumber parent, const std::string& name, pid_t caller) {
  const auto in_use = use_paths_of({parent});
  const std::string path = path_of_folder(parent) + name;
  if (path.size() > kMaxPathBytes) refuse(ENAMETOOLONG);
  absl::Cleanup on_failure = [&] { coming_writers_.doubt(caller, path); };
  const std::uint64_t earlier_unlinkings = unlinkings_;
  Facts facts = look_up_path(path, caller);
  std::move(on_failure).Cancel();
  const std::scoped_lock lock(mutex_);
  stamps_.note_lookup_in(inodes_.at(parent).second.path);
  // One that is found after it was unlinked had been renamed by another node.
  std::uint64_t& unlinking = inodes_.at(facts.number).second.unlinking;
  if (unlinking <= earlier_unlinkings) unlinking = 0;
  facts.is_unlinked = unlinking != 0;
  return facts;
}

// If a name is both a file's and a folder's, it stays what the kernel has it for.
Facts Tree::look_up_path(const std::string& path, pid_t caller) {
  const std::string folder = path + '/';
  std::unique_lock lock(mutex_);
  const bool was_folder = numbers_.contains(folder);
  lock.unlock();

  const Chance of_writing = coming_writers_.chance_of(caller, path);
  if (of_writing == Chance::kSure) return refer_to_draft(path, draft_for(path));
  if (auto facts = was_folder ? look_up_folder(folder) : std::nullopt) return *facts;
  const auto draft = draft_of(path);
  const bool had_changes = draft && draft->has_changes();
  if (had_changes) await_releases_of(draft);
  auto latest = store_.find(path);
  if (is_followed(draft, latest)) {
    draft->note_follower();
    return refer_to_draft(path, draft);
  }
  if (had_changes) latest = store_.find(path);  // Its first publication may have come in between.
  if (latest && latest->is_sealed && of_writing == Chance::kPossible) {
    if (!had_changes) return refer_to_draft(path, draft_for(path));
    // A reader must not see the changes, and a writer can't be sent back twice. A twin suits both.
    lock.lock();
    rewritten_[path] = clock_now();
    lock.unlock();
    return refer_to_version(path, *latest, /*may_be_twin=*/true);
  }
  if (latest) return refer_to_version(path, *latest, caller == kUnknownCaller);
  if (auto facts = was_folder ? std::nullopt : look_up_folder(folder)) return *facts;
  refuse(ENOENT);
}

Facts Tree::facts(InodeNumber number) {
  Inode inode = find(number);
  inode.facts.is_unlinked = inode.unlinking != 0;
  inode.facts.is_paged = inode.facts.may_be_paged && !inode.openings.expired();
  if (inode.facts.kind == Facts::kFolder) {
    inode.facts.time = time_of_folder(inode.path, !inode.openings.expired());
  }
  if (const auto draft = inode.draft.lock()) {
    inode.facts.size_bytes = draft->size_bytes();
    inode.facts.is_unlinked = draft->is_unlinked();
    inode.facts.modified_at = draft->modified_at();
  }
  if (const auto version = inode.version.lock(); version && inode.facts.kind == Facts::kShared) {
    patiently([&] { version->refresh_to(UINT64_MAX); });
    inode.facts.size_bytes = version->info().size_bytes;
  }
  return inode.facts;
}

std::shared_ptr<Draft> Tree::draft_of(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  const auto found = drafts_.find(path);
  return found == drafts_.end() ? nullptr : found->second.lock();
}

std::shared_ptr<Draft> Tree::draft_for(const std::string& path, const OpenFile* creator,
                                       bool is_exclusive, bool only_appends) {
  if (const auto draft = draft_of(path)) await_releases_of(draft);
  const std::scoped_lock naming(naming_);
  auto known = draft_of(path);
  if (!is_exclusive && known && known->catch_up()) {
    const bool is_idle = !known->has_changes() && !known->has_writer();
    const std::scoped_lock lock(mutex_);
    if (is_idle) known->renumber(stamps_.number_of(known->version_id()));
    return known;
  }
  const Version base = is_exclusive ? store_.claim(path) : store_.open(path);
  if (!base && is_exclusive) refuse(EEXIST);
  if (!base && creator == nullptr && !only_appends) refuse(ENOENT);
  // A copy would take the name from under those who write the region itself.
  if (base && !is_sealed(base)) refuse(EACCES);
  if (is_exclusive && known) known->displace();
  std::unique_lock lock(mutex_);
  const InodeNumber shown_number = base ? stamps_.number_of(base->id()) : stamps_.new_number();
  lock.unlock();
  auto draft = std::make_shared<Draft>(store_, outcomes_, path, base, shown_number);
  if (is_exclusive || (!base && creator != nullptr)) draft->create({creator});
  lock.lock();
  if (known) earlier_drafts_[path].push_back(known);
  drafts_[path] = draft;
  return draft;
}

std::vector<std::shared_ptr<Draft>> Tree::all_drafts_of(const std::string& path) {
  std::vector<std::shared_ptr<Draft>> drafts;
  const std::scoped_lock lock(mutex_);
  for (const auto& each : earlier_drafts_[path]) drafts.push_back(each.lock());
  drafts.push_back(drafts_[path].lock());
  std::erase(drafts, nullptr);
  return drafts;
}

std::set<std::string> Tree::paths_of_drafts(const std::string& folder) {
  std::set<std::string> paths;
  const std::scoped_lock lock(mutex_);
  for (const auto& [path, draft] : drafts_) paths.insert(path);
  for (const auto& [path, drafts] : earlier_drafts_) paths.insert(path);
  std::erase_if(paths, [&](const std::string& path) { return !path.starts_with(folder); });
  return paths;
}

void Tree::plan_moves(const std::string& from, const std::string& to,
                      std::vector<Draft::Move>& moves) {
  for (const auto& draft : all_drafts_of(from)) moves.push_back({draft, to});
}

std::vector<std::string> Tree::drafts_within(const std::string& folder) {
  std::vector<std::string> paths;
  // The end of a draft closes regions, so it must come after the lock is released.
  std::vector<std::shared_ptr<Draft>> seen;
  const std::scoped_lock lock(mutex_);
  for (auto at = drafts_.lower_bound(folder); at != drafts_.end(); ++at) {
    if (!at->first.starts_with(folder)) break;
    const auto& draft = seen.emplace_back(at->second.lock());
    if (draft && draft->makes_file()) paths.push_back(at->first);
  }
  return paths;
}

template <typename Key>
FileIdentity Tree::identity_of(std::map<Key, FileIdentity::weak_type>& known, const Key& key) {
  const std::scoped_lock lock(mutex_);
  FileIdentity identity = known[key].lock();
  if (!identity) known[key] = identity = std::make_shared<FileIdentity::element_type>();
  return identity;
}

void Tree::await_releases_of(const std::shared_ptr<Draft>& draft) {
  releases_.await([&](const OpenFile* file) { return file->draft == draft; });
}

// The first opening decides for all that overlap. If it can't make a writable mapping, they can map
// the file until one that can has come, and then each page is refused.
void Tree::join_inode(InodeNumber number, int flags, OpenFile& file) {
  const bool is_direct = (flags & O_DIRECT) != 0;
  const bool refuses = file.can_refuse_mappings && (flags & O_ACCMODE) == O_RDWR && !is_direct;
  if (refuses || is_direct) await_releases_of(file.draft);
  const std::scoped_lock lock(mutex_);
  Inode& inode = inodes_.at(number).second;
  auto mapping = inode.mapping.lock();
  if (!mapping) inode.mapping = mapping = std::make_shared<Mapping>(Mapping{refuses});
  if (mapping->is_refused && is_direct) refuse_direct_opening();
  file.mapping = std::move(mapping);
  file.known_ends = inode.facts.known_ends;
}

// After ESTALE the kernel looks the name up once more, and opens what it finds then.
std::shared_ptr<Draft> Tree::draft_to_write(const Inode& inode, int flags, pid_t caller) {
  if (inode.facts.kind == Facts::kShared) refuse(EACCES);
  auto draft = inode.draft.lock();
  const bool needs_twin = caller == kUnknownCaller;
  const Chance chance = needs_twin ? Chance::kNone : coming_writers_.remove(caller, inode.path);
  // A busy mount may have let go of the draft that the caller's lookup made.
  const bool has_lost_draft = inode.facts.kind == Facts::kDraft && chance != Chance::kNone;
  const bool has_twin = inode.is_twin && (needs_twin || chance == Chance::kPossible);
  if (!draft && (has_twin || has_lost_draft)) {
    const bool only_appends = (flags & kModeFlags) == (O_WRONLY | O_APPEND);
    draft = draft_for(inode.path, nullptr, /*is_exclusive=*/false, only_appends);
    const std::scoped_lock lock(mutex_);
    Inode& taken = inodes_.at(inode.facts.number).second;
    taken.facts.kind = Facts::kDraft;
    taken.facts.shown_number = draft->shown_number();
    taken.version.reset();
    taken.draft = draft;
  }
  if (draft) return draft;
  const std::scoped_lock lock(mutex_);
  if (needs_twin) {
    rewritten_[inode.path] = clock_now();
  } else if (chance != Chance::kSure) {
    coming_writers_.add(caller, inode.path);
    for (const std::string& path : inode.other_paths) coming_writers_.add(caller, path);
  }
  refuse(ESTALE);
}

Content Tree::content_to_read(const Inode& inode, pid_t caller) {
  if (const auto draft = inode.draft.lock()) {
    const bool may_pass_for_writer =
        caller == kUnknownCaller || coming_writers_.remove(caller, inode.path) != Chance::kNone;
    if (may_pass_for_writer && !is_followed(draft, store_.find(inode.path))) refuse(ESTALE);
    draft->note_follower();
    return {.draft = draft};
  }
  Version version = inode.version.lock();
  if (!version) version = store_.open(inode.path);
  if (!version || version->id() != inode.version_id) refuse(ESTALE);
  const std::scoped_lock lock(mutex_);
  Inode& opened = inodes_.at(inode.facts.number).second;
  opened.version = version;
  opened.is_twin = false;  // A name in /proc could lead a writer to it.
  return {version};
}

void Tree::finish_opening(const std::string& path, int flags, OpenFile& file, InodeNumber number) {
  if (file.draft) file.mode = file.draft->open(&file, flags & kModeFlags);
  if ((flags & (O_TRUNC | O_EXCL)) == O_TRUNC) {
    refuse_to_drop_unread_bytes(path, file.opener);
    file.draft->empty({&file});
    file.known_ends->note_opening(&file, 0);
  }
  file.identity = identity_of(identities_, path);
  if (file.version && !is_sealed(file.version)) {
    file.unsealed_region = identity_of(unsealed_regions_, file.version->id());
  }
  const std::scoped_lock lock(mutex_);
  find_lockable(file);
  if (file.draft) {
    std::erase_if(file.identity->drafts, std::mem_fn(&std::weak_ptr<Draft>::expired));
    file.identity->drafts.insert(file.draft);
    return;
  }
  std::erase_if(file.identity->inodes, [&](InodeNumber each) { return !inodes_.contains(each); });
  file.identity->inodes.insert(number);
  Inode& opened = inodes_.at(number).second;
  if (opened.facts.may_be_paged && is_sealed(file.version) && !file.version->states() &&
      !file.lockable->has_been_locked) {
    file.paged_openings = opened.openings.lock();
    if (!file.is_paged()) opened.openings = file.paged_openings = std::make_shared<InodeNumber>();
  }
  const bool is_overtaken = identities_[path].lock() != file.identity;
  if (is_overtaken) opened.unlinking = ++unlinkings_;
}

std::set<InodeNumber> Tree::end_identity(const std::string& path, std::uint64_t latest_id) {
  std::set<InodeNumber> numbers;
  if (const auto identity = std::exchange(identities_[path], {}).lock()) numbers = identity->inodes;
  if (numbers_.contains(latest_id)) numbers.insert(numbers_.at(latest_id));
  for (const InodeNumber number : numbers) {
    if (inodes_.contains(number)) inodes_.at(number).second.unlinking = ++unlinkings_;
  }
  return numbers;
}

void Tree::open(InodeNumber number, int flags, OpenFile& file) {
  const auto in_use = use_paths_of({number});
  const Inode inode = find(number);
  if (opens_to_write(flags)) {
    file.draft = draft_to_write(inode, flags, file.opener);
  } else {
    static_cast<Content&>(file) = content_to_read(inode, file.opener);
    if (const auto draft = file.draft ? nullptr : draft_of(inode.path)) draft->note_reader();
  }
  if (file.draft) join_inode(number, flags, file);
  finish_opening(inode.path, flags, file, number);
}

Facts Tree::create(InodeNumber parent, const std::string& name, int flags, OpenFile& file) {
  const auto in_use = use_paths_of({parent});
  const std::string path = path_of_folder(parent) + name;
  file.draft = draft_for(path, &file, (flags & O_EXCL) != 0);
  touch(parent);
  Facts made = refer_to_draft(path, file.draft);
  absl::Cleanup on_failure = [&] { forget(made.number, 1); };
  join_inode(made.number, flags, file);
  finish_opening(path, flags, file);
  std::move(on_failure).Cancel();
  made.size_bytes = file.draft->size_bytes();
  file.known_ends->note_opening(&file, made.size_bytes);
  made.modified_at = file.draft->modified_at();
  return made;
}

// By name, it is published at once, since no close may follow.
void Tree::resize(InodeNumber number, std::uint64_t size_bytes, pid_t caller) {
  const auto in_use = use_paths_of({number});
  const Inode inode = find(number);
  auto draft = inode.draft.lock();
  if (!draft) {
    // A name in /proc can lead to a version that no longer has its path.
    const auto latest = store_.find(inode.path);
    if (!latest || latest->id != inode.version_id) refuse(ESTALE);
    draft = draft_for(inode.path);
  }
  if (size_bytes < draft->size_bytes()) refuse_to_drop_unread_bytes(inode.path, caller);
  size_bytes == 0 ? draft->empty({}) : draft->resize({}, size_bytes);
  draft->publish();
}

void Tree::set_time(InodeNumber number, std::optional<Nanos> modified_at) {
  const auto in_use = use_paths_of({number});
  const Inode inode = find(number);
  if (const auto draft = inode.draft.lock()) return draft->set_time(modified_at);
  if (inode.facts.kind != Facts::kSealed) return;
  Version version = inode.version.lock();
  if (!version) version = store_.open(inode.path);
  if (!version || version->id() != inode.version_id) refuse(ESTALE);
  const Nanos time = modified_at.value_or(now_ns());
  // The name leads to the version even while a writer has the file open. Old bytes with the time of
  // the new ones would pass for those.
  const auto writers = draft_of(inode.path);
  if (writers && writers->set_time_of_changes(inode.version_id, time)) return;
  mount::set_time(version, time);
  if (writers && writers->version_id() == inode.version_id) writers->set_time(time);
  const std::scoped_lock lock(mutex_);
  inodes_.at(number).second.facts.modified_at = time;
}

std::vector<Entry> Tree::list(const std::string& path) {
  std::map<std::string, Entry> by_name;
  const auto add = [&](const std::string& whole, std::uint64_t id) {
    const std::string rest = whole.substr(path.size());
    const std::string name = rest.substr(0, rest.find('/'));
    if (name.empty() || name == "." || name == "..") return;
    Entry& entry = by_name.try_emplace(name, Entry{rest.substr(0, name.size() + 1)}).first->second;
    if (entry.path == rest) entry.id = id;
  };
  for (const std::string& draft : drafts_within(path)) add(draft, 0);
  // States follow their tables wherever those go. A program that moved every entry would take them
  // away, by a copy if need be.
  const auto is_state = [](const Entry& each) { return is_state_name(each.path); };
  for (const Entry& entry : store_.list(path)) {
    if (entry.path == kLocksFolder) continue;
    const bool holds_states = path.empty() && entry.path == kStateFolder;
    if (!holds_states || !std::ranges::all_of(store_.list(entry.path), is_state))
      add(entry.path, entry.id);
  }
  std::vector<Entry> entries;
  entries.reserve(by_name.size());
  for (auto& [name, entry] : by_name) entries.push_back(std::move(entry));
  return entries;
}

void Tree::sync_folder(InodeNumber folder) {
  const auto in_use = use_paths_of({folder});
  releases_.await([](const OpenFile* file) { return file->draft != nullptr; });
  store_.sync(path_of_folder(folder));
}

std::uint64_t Tree::refuse_to_end_open_region(const std::string& path) {
  const FileIdentity identity = identity_of(identities_, path);
  releases_.await([&](const OpenFile* file) { return file->identity == identity; });
  const auto latest = store_.find(path);
  if (!latest) return 0;
  if (latest->is_sealed) return latest->id;
  releases_.await([](const OpenFile* file) { return file->unsealed_region != nullptr; });
  const std::scoped_lock lock(mutex_);
  if (!unsealed_regions_[latest->id].expired()) refuse(EBUSY);
  return latest->id;
}

std::set<InodeNumber> Tree::unlink(InodeNumber parent, const std::string& name, pid_t caller) {
  const auto in_use = use_paths_of({parent});
  const std::string folder = path_of_folder(parent);
  const std::string path = folder + name;
  const std::uint64_t latest_id = refuse_to_end_open_region(path);
  refuse_to_drop_unread_bytes(path, caller, /*unlinks=*/true);
  keep_folder(folder);
  const auto excuse = excuse_witnesses(path);
  const std::scoped_lock naming(naming_);
  const auto draft = draft_of(path);
  std::vector<Draft::Move> moves;
  plan_moves(path, "", moves);
  Draft::move(moves, [&] {
    if (!draft || store_.find(path)) store_.remove(path);
  });
  touch(parent);
  const std::scoped_lock lock(mutex_);
  drafts_.erase(path);
  earlier_drafts_.erase(path);
  return end_identity(path, latest_id);
}

}  // namespace ff::mount
