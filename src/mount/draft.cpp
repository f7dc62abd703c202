#include "mount/draft.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <random>
#include <utility>

#include "mount/file_attributes.h"

namespace ff::mount {
namespace {

constexpr std::size_t kCopyBytes = 1 << 20;

ByteSource bytes_of(const FileDescriptor& file) {
  return std::bind_front(read_at, std::cref(file));
}

void append_range(const ByteSource& source, std::uint64_t begin, std::uint64_t end,
                  const FileDescriptor& file) {
  std::vector<std::byte> bytes;
  for (std::uint64_t offset = begin; offset < end; offset += bytes.size()) {
    bytes.resize(std::min(kCopyBytes, end - offset));
    source(offset, bytes);
    checked(write_fully(file.get(), bytes));
  }
}

std::uint64_t size_of(const Version& version) { return version ? version->info().size_bytes : 0; }
std::uint64_t id_of(const Version& version) { return version ? version->id() : 0; }
std::uint64_t file_id_of(const Version& version) { return version ? version->file_id() : 0; }
Nanos time_of(const Version& version) {
  return version ? version->modified_at().value_or(kNever) : kNever;
}

std::exception_ptr loss_of_name(const std::string& path) {
  return std::make_exception_ptr(std::system_error(
      ESTALE, std::system_category(),
      "'" + path + "' has been changed, renamed or removed elsewhere since it was opened"));
}

}  // namespace

Draft::Draft(Store& store, const Outcomes& outcomes, std::string path, Version base,
             std::uint64_t shown_number)
    : store_(store),
      outcomes_(outcomes),
      shown_number_(shown_number),
      size_bytes_(size_of(base)),
      version_id_(id_of(base)),
      file_id_(file_id_of(base)),
      path_(std::move(path)),
      version_(std::move(base)) {
  modified_at_ = time_of(version_);
}

// Until now its openers could read the other pages.
Draft::~Draft() {
  if (is_set_aside_ && state_ == State::kEnded) written_.free_others(file_, size_of(version_));
}

void Draft::check_alive() const {
  if (cause_of_end_) std::rethrow_exception(cause_of_end_);
}

void Draft::end(std::exception_ptr cause, Remains remains) {
  if (state_ == State::kEnded) return;
  if (is_in_doubt_) count_changes_as_published();
  cause_of_end_ = std::move(cause);
  if (state_.exchange(State::kEnded) == State::kChanged && remains == Remains::kSetAside)
    set_aside();
  room_ = {};
}

void Draft::take_version(Version version) {
  version_id_ = id_of(version);
  file_id_ = file_id_of(version);
  version_ = std::move(version);
  is_emptied_ = false;
}

void Draft::or_end(const std::function<void()>& step, Remains remains) {
  check_alive();
  try {
    step();
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::interrupted) end(std::current_exception(), remains);
    throw;
  } catch (const std::exception&) {
    end(std::current_exception(), remains);
    throw;
  }
}

void Draft::displace() {
  const std::scoped_lock lock(mutex_);
  lose_name();
}

// A mere creation replaces nothing, so it has nothing left to publish, and its close can't fail.
// Appends go to whatever file has the name when they are published.
void Draft::lose_name() {
  if (state_ == State::kCreated) note_publication();
  if (!has_only_appends_ || !is_open_only_to_append()) end(loss_of_name(path_));
  has_lost_name_ = true;
}

SharedMode Draft::open(const void* handle, int mode) {
  const std::scoped_lock lock(users_mutex_);
  openings_[handle] = {};
  SharedMode shared = modes_[mode].lock();
  if (!shared) modes_[mode] = shared = std::make_shared<int>(mode);
  return shared;
}

void Draft::close(const void* handle) {
  const std::scoped_lock lock(users_mutex_);
  openings_.erase(handle);
}

void Draft::confirm(const void* handle) {
  const std::scoped_lock lock(users_mutex_);
  openings_.at(handle).has_published_changes = false;
}

// Only appends can still be published after a conflict.
bool Draft::may_keep_changes_of(const void* handle) {
  const std::scoped_lock lock(users_mutex_);
  const Opening& opening = openings_.at(handle);
  return opening.has_published_changes ||
         (opening.has_unpublished_changes && has_only_appends_ && state_ == State::kChanged);
}

void Draft::refuse_if_lost(const void* handle) {
  if (state_ == State::kEnded && !is_unlinked_ && share_of({handle}) != Share::kNothing)
    check_alive();
}

bool Draft::is_open_to_read_and_write() {
  const std::scoped_lock lock(users_mutex_);
  return std::ranges::any_of(modes_, [](const auto& each) {
    return (each.first & O_ACCMODE) == O_RDWR && !each.second.expired();
  });
}

bool Draft::has_writer() {
  const std::scoped_lock lock(users_mutex_);
  return std::ranges::any_of(modes_, [](const auto& each) {
    return (each.first & O_ACCMODE) != O_RDONLY && !each.second.expired();
  });
}

bool Draft::is_open_only_to_append() {
  const std::scoped_lock lock(users_mutex_);
  return std::ranges::all_of(modes_, [](const auto& each) {
    return each.first == (O_WRONLY | O_APPEND) || each.second.expired();
  });
}

Draft::Share Draft::share_of(const Author& author) {
  const std::scoped_lock lock(users_mutex_);
  const auto found = authors_.find(author.handle);
  if (found == authors_.end()) return Share::kNothing;
  if (found->second.empty()) return Share::kUnsignedChanges;
  return found->second.contains(author.process) ? Share::kOwnWrites : Share::kOthersWrites;
}

bool Draft::catch_up() {
  const std::scoped_lock lock(mutex_);
  if (state_ == State::kEnded) return false;
  if (state_ == State::kPublished && has_followers_ && !has_writer()) return false;
  if (is_emptied_ && !has_only_appends_) return true;
  settle();
  Version latest = store_.open(path_);
  if (state_ == State::kPublished && id_of(latest) == id_of(version_))
    modified_at_ = time_of(latest);
  if (!has_only_appends_) return !misses(id_of(latest));
  if (latest && latest->id() != id_of(version_) && !is_open_only_to_append()) return false;
  if (state_ == State::kChanged) {
    if (is_sealed(latest)) append_to(latest);
    return id_of(latest) == id_of(version_) || (!latest && makes_file());
  }
  if (state_ == State::kCreated && (!latest || latest->id() == id_of(version_))) return true;
  if (!is_sealed(latest)) {
    lose_name();
    return false;
  }
  if (latest->id() != id_of(version_)) {
    take_version(std::move(latest));
    size_bytes_ = size_of(version_);
    modified_at_ = time_of(version_);
    file_ = {};
    state_ = State::kPublished;
  }
  return true;
}

// A refusal drops its author's unfinished changes, but must not take those of others with them.
void Draft::reserve(const Author& author, std::uint64_t size_bytes, Remains remains) {
  check_alive();
  if (path_.empty()) return;
  settle();
  const auto take_room = [&] { store_.reserve(room_, path_, size_bytes); };
  authors_.size() == 1 && authors_.contains(author.handle) ? or_end(take_room, remains)
                                                           : take_room();
}

void Draft::refuse_if_outdated() {
  check_alive();
  if (path_.empty()) return;
  settle();
  if (is_emptied_) return;
  if (!version_ && state_ == State::kChanged) return;  // Each write would ask a controller.
  if (misses(store_.find(path_).value_or(Found{}).id)) std::rethrow_exception(loss_of_name(path_));
}

void Draft::reserve_behind_latest(const Author& author, std::uint64_t more_bytes) {
  check_alive();
  if (path_.empty() || !has_only_appends_) return;
  settle();
  if (!version_ && state_ == State::kChanged) return;  // Each write would ask a controller.
  const auto latest = store_.find(path_);
  if (!latest || latest->id == id_of(version_)) return;
  if (!latest->is_sealed) std::rethrow_exception(loss_of_name(path_));
  reserve(author, latest->size_bytes + (size_bytes() - size_of(version_)) + more_bytes,
          Remains::kSetAside);
}

void Draft::take_base(std::uint64_t kept_bytes) {
  if (file_.get() >= 0) return;
  file_ = patiently([&] {
    FileDescriptor copy = nameless_file();
    append_range(bytes_of(version_), 0, std::min(kept_bytes, size_bytes()), copy);
    return copy;
  });
}

// It leaves no hole, so that a program which sizes its file first learns then that it can't.
void Draft::extend_file(std::uint64_t size_bytes) {
  if (size_bytes <= size_bytes_) return;
  const auto end = static_cast<off_t>(size_bytes_);
  if (const int error = posix_fallocate(file_.get(), end, static_cast<off_t>(size_bytes) - end)) {
    checked(ftruncate(file_.get(), end));
    fail_locally(error);
  }
}

void Draft::note_author(const Author& author) {
  const std::scoped_lock lock(users_mutex_);
  std::set<std::uint64_t>& processes = authors_[author.handle];
  if (author.process != 0) processes.insert(author.process);
}

void Draft::note_change(const Author& author, bool is_append) {
  has_only_appends_ = has_only_appends_ && is_append;
  needs_base_ = has_only_appends_ ? size_of(version_) != 0 : version_ && !is_emptied_;
  state_ = State::kChanged;
  modified_at_ = kNever;
  note_author(author);
  const std::scoped_lock lock(users_mutex_);
  if (const auto found = openings_.find(author.handle); found != openings_.end())
    found->second.has_unpublished_changes = true;
}

std::optional<Nanos> Draft::modified_at() const {
  const Nanos time = modified_at_;
  return time != kNever ? std::optional(time) : std::nullopt;
}

void Draft::set_time(std::optional<Nanos> modified_at) {
  const std::scoped_lock lock(mutex_);
  if (state_ == State::kPublished) {
    modified_at = modified_at.value_or(now_ns());
    mount::set_time(version_, *modified_at);
  }
  modified_at_ = modified_at.value_or(kNever);
}

bool Draft::set_time_of_changes(std::uint64_t version_id, Nanos modified_at) {
  const std::scoped_lock lock(mutex_);
  if (state_ != State::kChanged || (misses(version_id) && !has_only_appends_)) return false;
  modified_at_ = modified_at;
  return true;
}

std::string Draft::path() {
  const std::scoped_lock lock(users_mutex_);
  return path_;
}

void Draft::give_up(std::exception_ptr cause) {
  const std::scoped_lock lock(mutex_);
  end(std::move(cause));
}

void Draft::create(const Author& author) {
  const std::scoped_lock lock(mutex_);
  if (!version_) reserve(author, 0);  // That checks the name too.
  claim_id_ = id_of(version_);
  note_author(author);
  state_ = State::kCreated;
}

std::size_t Draft::read(std::uint64_t offset, std::span<std::byte> out) {
  const std::scoped_lock lock(mutex_);
  if (offset >= size_bytes()) return 0;
  if (file_.get() < 0) return read_version(*version_, offset, out);
  out = out.first(std::min(out.size(), size_bytes() - offset));
  read_at(file_, offset, out);
  return out.size();
}

std::size_t Draft::write(const Author& author, std::optional<std::uint64_t> offset, Bytes bytes) {
  const std::scoped_lock lock(mutex_);
  offset ? refuse_if_outdated() : reserve_behind_latest(author, bytes.size());
  const std::uint64_t begin = offset.value_or(size_bytes());
  reserve(author, std::max(size_bytes(), begin + bytes.size()));
  take_base(size_bytes());
  extend_file(begin);
  written_.add(begin, bytes.size());
  const std::size_t written =
      checked(pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(begin)));
  size_bytes_ = std::max(size_bytes(), begin + written);
  if (begin < size_of(version_)) has_changed_versions_bytes_ = true;
  note_change(author, !offset);
  return written;
}

void Draft::resize(const Author& author, std::uint64_t size_bytes) {
  const std::scoped_lock lock(mutex_);
  refuse_if_outdated();
  // Each holder of a lock file may empty it, and a new version would outdate the others' openings.
  if (state_ == State::kPublished && size_bytes == 0 && size_bytes_ == 0) return;
  resize_locked(author, size_bytes);
}

void Draft::empty(const Author& author) {
  const std::scoped_lock lock(mutex_);
  resize_locked(author, 0);
  is_emptied_ = true;
  needs_base_ = false;
}

void Draft::resize_locked(const Author& author, std::uint64_t size_bytes) {
  // It would cut the file that has the name now.
  if (has_lost_name_ && is_open_only_to_append()) std::rethrow_exception(loss_of_name(path_));
  if (state_ == State::kCreated && size_bytes == 0) {
    note_author(author);
    return;
  }
  reserve(author, size_bytes);
  take_base(size_bytes);
  extend_file(size_bytes);
  checked(ftruncate(file_.get(), static_cast<off_t>(size_bytes)));
  size_bytes_ = size_bytes;
  if (size_bytes < size_of(version_)) has_changed_versions_bytes_ = true;
  note_change(author, /*is_append=*/false);
}

// Nobody who appends means to replace what another node has put under the name meanwhile, or to
// bring back what it has taken away.
void Draft::append_to(Version latest) {
  if (id_of(latest) == id_of(version_)) return;
  if (latest && !is_sealed(latest)) std::rethrow_exception(loss_of_name(path_));
  file_ = patiently([&] {
    FileDescriptor joined = nameless_file();
    append_range(bytes_of(latest), 0, size_of(latest), joined);
    append_range(bytes_of(file_), size_of(version_), size_bytes(), joined);
    return joined;
  });
  size_bytes_ = size_bytes() - size_of(version_) + size_of(latest);
  take_version(std::move(latest));
  needs_base_ = size_of(version_) != 0;
}

Sealing Draft::seal_room(const Predecessor& predecessor) {
  is_in_doubt_ = true;
  const Sealing outcome = store_.seal(room_.region, predecessor, modified_at());
  // It may have been published and replaced, while this node was long away.
  const bool is_gone = outcome == Sealing::kDeleted && id_of(store_.open(path_)) != version_id_;
  if (is_gone) std::rethrow_exception(loss_of_name(path_));
  is_in_doubt_ = false;
  if (outcome == Sealing::kDone) {
    take_version(room_.region);
    note_publication();
  }
  return outcome;
}

// A hidden region may be deleted while its node is cut off, and lose blocks with its servers.
bool Draft::replace(const Predecessor& predecessor) {
  for (;; Patience::pause_for_outage()) {
    store_.load(room_, path_, size_bytes(), bytes_of(file_));
    const Sealing outcome = seal_room(predecessor);
    if (outcome == Sealing::kDone || outcome == Sealing::kOvertaken)
      return outcome == Sealing::kDone;
  }
}

// A second publication would append its bytes twice, or erase what has been done to the first.
void Draft::settle() {
  if (is_in_doubt_) or_end([&] { seal_room([&] { return version_id(); }); });
}

void Draft::publish_appends() {
  while (true) {
    append_to(store_.open(path_));
    if (replace([&] { return version_id(); })) return;
    Patience::next_check();
  }
}

void Draft::publish() {
  const std::scoped_lock lock(mutex_);
  publish_locked(/*is_awaited=*/true);
}

void Draft::publish_if(const std::function<bool()>& is_due) {
  const std::scoped_lock lock(mutex_);
  if (is_due()) publish_locked(/*is_awaited=*/true);
}

void Draft::publish_remains(const void* handle) {
  const std::scoped_lock lock(mutex_);
  if (share_of({handle}) != Share::kNothing) publish_locked(/*is_awaited=*/false);
}

bool Draft::publish_unless(const std::function<bool(Change)>& must_wait) {
  const std::scoped_lock lock(mutex_);
  Change change = Change::kAddsToEnd;
  if (!has_only_appends_ && size_of(version_) == 0) change = Change::kWritesFirstBytes;
  if (has_changed_versions_bytes_) change = Change::kOverwrites;
  if (state_ == State::kChanged && !path_.empty() && must_wait(change)) return false;
  publish_locked(/*is_awaited=*/true);
  return true;
}

void Draft::publish_if_appended() {
  const std::scoped_lock lock(mutex_);
  if (state_ == State::kChanged && has_only_appends_) publish_locked(/*is_awaited=*/true);
}

void Draft::publish_locked(bool is_awaited) {
  if (state_ == State::kPublished || path_.empty()) return;
  // Another's close may have published it just before it ended.
  if (state_ == State::kEnded && authors_.empty()) return;
  const bool was_interrupted = has_tried_to_publish_.exchange(true);
  settle();
  if (state_ == State::kPublished) return;
  const auto predecessor = [&] {
    const bool is_late = was_interrupted || Patience::has_met_outage();
    const bool yields = !is_awaited && authors_.size() <= 1 && is_late;
    return yields || !is_emptied_ ? std::optional(version_id()) : std::nullopt;
  };
  or_end([&] {
    if (state_ == State::kCreated) {
      if (!version_) take_version(store_.claim(path_, std::move(room_)));
      note_publication();
      if (const auto time = modified_at()) mount::set_time(version_, *time);
    } else if (has_only_appends_) {
      publish_appends();
    } else if (!replace(predecessor)) {
      std::rethrow_exception(loss_of_name(path_));
    }
  });
}

void Draft::abandon() {
  const std::scoped_lock lock(mutex_);
  if (state_ == State::kChanged) set_aside();
}

void Draft::set_aside() {
  const bool has_writer = authors_.size() > authors_.count(nullptr);
  if (path_.empty() || !has_writer || std::exchange(is_set_aside_, true)) return;
  std::string outcome;
  try {
    const auto place = std::filesystem::temp_directory_path() /
                       fmt::format("fairfetch-unfinished-{:08x}", std::random_device()());
    const std::string link = fmt::format("/proc/self/fd/{}", file_.get());
    checked(linkat(AT_FDCWD, link.c_str(), AT_FDCWD, place.c_str(), AT_SYMLINK_FOLLOW));
    outcome = (state_ == State::kEnded ? "the pages that were written are in "
                                       : "what it has so far is in ") +
              place.string();
  } catch (const std::exception& error) {
    outcome = error.what();
  }
  report(fmt::format("'{}' has changes that are not published: {}", path_, outcome));
  outcomes_.on_set_aside();
}

void Draft::count_changes_as_published() {
  const std::scoped_lock lock(users_mutex_);
  for (auto& [handle, opening] : openings_)
    opening.has_published_changes |= std::exchange(opening.has_unpublished_changes, false);
}

void Draft::note_publication() {
  count_changes_as_published();
  if (version_) outcomes_.on_published(path_, *this);
  written_ = {};
  is_emptied_ = false;
  room_ = {};
  const std::scoped_lock users(users_mutex_);
  authors_.clear();
  has_only_appends_ = true;
  has_changed_versions_bytes_ = false;
  has_tried_to_publish_ = false;
  has_lost_name_ = false;
  state_ = State::kPublished;
  claim_id_ = 0;
}

// It keeps the lock, so that it can't fail for changes that come after its publication.
void Draft::sync() {
  std::unique_lock lock(mutex_);
  publish_locked(/*is_awaited=*/true);
  if (!path_.empty()) check_alive();
  sync_versions(std::move(lock));
}

void Draft::sync_changes_of(const void* handle) {
  publish_if([&] { return share_of({handle}) != Share::kNothing; });
  sync_versions(std::unique_lock(mutex_));
}

void Draft::sync_published() {
  std::unique_lock lock(mutex_);
  if (!path_.empty()) check_alive();
  sync_versions(std::move(lock));
}

// Another node may have renamed its version, or replaced it.
void Draft::sync_versions(std::unique_lock<PatientMutex> lock) {
  if (path_.empty()) return;
  const Version own = version_;
  const Version latest = store_.open(path_);
  lock.unlock();
  sync_version(own);
  if (id_of(latest) != id_of(own)) sync_version(latest);
}

void Draft::move(const std::vector<Move>& moves, const std::function<void()>& change) {
  std::vector<std::unique_lock<PatientMutex>> locks;
  for (const auto& [draft, path] : moves) {
    locks.emplace_back(draft->mutex_);
    // The room that is in doubt has the old name.
    if (!path.empty() && draft->state_ != State::kEnded) draft->settle();
  }
  change();
  for (const auto& [draft, path] : moves) draft->take_path(path);
}

void Draft::take_path(std::string path) {
  std::unique_lock users(users_mutex_);
  path_ = std::move(path);
  users.unlock();
  if (!path_.empty()) return;
  is_unlinked_ = true;
  room_ = {};
  is_in_doubt_ = false;
}

}  // namespace ff::mount
