#include "mount/requests.h"

#include <absl/cleanup/cleanup.h>

#include <cstring>
#include <filesystem>

#include "controller/catalog.h"
#include "mount/callers.h"
#include "mount/read_buffer.h"
#include "mount/unmappable.h"

namespace ff::mount {
namespace {

constexpr std::size_t kMostReadBytes = 1 << 20;  // The kernel cuts longer reads.
constexpr double kForEverSeconds = 1e9;

Served& served(fuse_req_t request) { return *static_cast<Served*>(fuse_req_userdata(request)); }
Tree& tree(fuse_req_t request) { return served(request).tree; }
pid_t caller(fuse_req_t request) { return fuse_req_ctx(request)->pid; }
OpenFile& file_of(const fuse_file_info* info) { return *reinterpret_cast<OpenFile*>(info->fh); }
OpenFolder& folder_of(const fuse_file_info* info) {
  return *reinterpret_cast<OpenFolder*>(info->fh);
}

int errno_of(const fairfetch::Error& error) {
  switch (error.status()) {
    case FF_INVALID:
      return EINVAL;
    case FF_NOT_FOUND:
      return ENOENT;
    case FF_EXISTS:
      return EEXIST;
    case FF_DENIED:
    case FF_READ_ONLY:
      return EACCES;
    case FF_FULL:
      return ENOSPC;
    case FF_LIMIT:  // Only the message says which. All of a mount's programs share its handles.
      return std::strstr(error.what(), "regions open at once") != nullptr ? ENFILE : EDQUOT;
    default:
      return EIO;
  }
}

// Under --allow-other the others may only read. The kernel could check that by the modes, but would
// then ask for the attributes of each folder on each path, which may take a listing.
void refuse_unless_owner(fuse_req_t request) {
  const uid_t user = fuse_req_ctx(request)->uid;
  if (user != getuid() && user != 0) refuse(EACCES);
}

bool is_unmounted(fuse_req_t request) { return fuse_session_exited(served(request).session) != 0; }

// A signal that merely has a handler, as a timer's does, must not make a file seem missing.
bool is_given_up(fuse_req_t request, Nanos began_at) {
  if (is_unmounted(request)) return true;
  if (!Patience::has_met_outage()) return false;
  if (Patience::is_insisting() && !served(request).is_ending) return false;
  const pid_t thread = caller(request);
  const bool is_over = served(request).is_ending || Exits::has_waited_enough(thread, began_at) ||
                       is_told_to_end(thread).value_or(fuse_req_interrupted(request) != 0);
  if (is_over) served(request).exits.let_go(thread);
  return is_over;
}

// For changes that the kernel hands over for no caller, and won't hand over again.
Patience patience_of_kernel(fuse_req_t request) {
  return Patience([request] {
    const bool is_ending = served(request).is_ending || is_unmounted(request);
    if (!is_ending || !Patience::has_met_outage()) return false;
    report("a file's last changes may be lost, since the mount ends in an outage");
    served(request).has_lost_changes = true;
    return true;
  });
}

// Each handler either replies or throws.
template <auto kHandler, typename... Arguments>
void guarded(fuse_req_t request, Arguments... arguments) {
  try {
    const Patience patience([request, now = clock_now()] { return is_given_up(request, now); });
    kHandler(request, arguments...);
  } catch (const std::system_error& error) {
    if (error.code().category() == std::system_category()) report(error.what());
    fuse_reply_err(request, error.code().value());
  } catch (const fairfetch::Error& error) {
    report(error.what());
    fuse_reply_err(request, errno_of(error));
  } catch (const std::exception& error) {
    report(error.what());
    fuse_reply_err(request, EIO);
  }
}

// Another mount may have had the lock since, so what its holder has written must not be published.
void end_if_lock_is_lost(fuse_req_t request, const OpenFile& file) {
  for (const auto& claim : served(request).locks.claims_on(file.lockable.get())) {
    if (!served(request).cluster_locks.is_lost(*claim)) continue;
    const auto cause = std::make_exception_ptr(std::system_error(
        EIO, std::system_category(),
        "a file's lock has gone to another mount, while this one was stopped or cut off"));
    file.draft->give_up(cause);
    std::rethrow_exception(cause);
  }
}

// Other mounts can't see this one's drafts. If one fails, its own writers get the error.
void publish_under(Served& all, const OpenFile& file,
                   absl::FunctionRef<bool(const Lock&)> is_ending) try {
  std::optional<Lock> ending;
  all.locks.latest_grant(file.lockable.get(), [&](const Lock& held) {
    if (held.type == F_WRLCK && is_ending(held)) ending = held;
    return false;
  });
  if (ending && ending->claim && !all.cluster_locks.is_lost(*ending->claim))
    all.tree.publish_for_next_holder(file, ending->asker);
} catch (const std::exception& error) {
  report(error.what());
}

void drop_locks(Served& all, const OpenFile& file,
                const std::function<bool(const Lock&)>& has_ended) {
  publish_under(all, file, has_ended);
  if (all.locks.drop(file.lockable.get(), has_ended)) all.cluster_locks.give_back();
}

// All that changes or publishes a draft for a descriptor goes through here. ESTALE asks the program
// to repeat its changes, so it must mean that none of the unconfirmed ones is in the file. But a
// publication for any writer takes along those of all.
void for_writer(fuse_req_t request, const OpenFile& file, absl::FunctionRef<void()> step) try {
  end_if_lock_is_lost(request, file);
  step();
} catch (const std::system_error& error) {
  if (error.code().value() != ESTALE || !file.draft->may_keep_changes_of(&file)) throw;
  throw std::system_error(
      EIO, std::system_category(),
      std::string("a writer's changes may be published in part or in whole, so it must check the "
                  "file before it repeats them: ") +
          error.what());
}

// For a step whose success tells the program that its changes so far are published.
void flush_for_writer(fuse_req_t request, const OpenFile& file, absl::FunctionRef<void()> step) {
  for_writer(request, file, step);
  file.draft->confirm(&file);
}

fuse_entry_param entry_of(const Facts& facts) {
  static const uid_t user = getuid();
  static const gid_t group = getgid();
  fuse_entry_param entry{.ino = facts.number};
  const bool are_kept = facts.kind == Facts::kSealed && !facts.has_been_locked && !facts.is_paged;
  entry.attr_timeout = are_kept ? kForEverSeconds : 0;
  struct stat& status = entry.attr;
  status.st_ino = facts.shown_number;
  status.st_mode = facts.kind == Facts::kFolder ? S_IFDIR | 0755 : S_IFREG | 0644;
  if (facts.kind == Facts::kShared) status.st_mode &= ~S_IWUSR;
  status.st_nlink = facts.is_unlinked ? 0 : 1;
  status.st_uid = user;
  status.st_gid = group;
  status.st_size = static_cast<off_t>(facts.size_bytes);
  if (facts.known_ends) facts.known_ends->note_reply(facts.size_bytes);
  status.st_blocks = (status.st_size + S_BLKSIZE - 1) / S_BLKSIZE;
  status.st_blksize = kExtentBlocks * kBlockBytes;
  status.st_atim = status.st_mtim = status.st_ctim = facts.time;
  if (facts.modified_at) status.st_mtim = as_timespec(*facts.modified_at);
  return entry;
}

void reply_entry(fuse_req_t request, const Facts& facts) {
  Tree& inodes = tree(request);  // A reply frees its request.
  const fuse_entry_param entry = entry_of(facts);
  if (fuse_reply_entry(request, &entry) != 0) inodes.forget(facts.number, 1);
}

// 0 if the kernel allows none.
std::int32_t unmappable_id(fuse_req_t request) {
  static const auto id = register_unmappable_file(fuse_session_fd(served(request).session));
  return id.value_or(0);
}

std::unique_ptr<OpenFile> new_file(fuse_req_t request) {
  static std::atomic<std::uint32_t> streams;
  auto file = std::make_unique<OpenFile>();
  file->opener = caller(request);
  file->stream = ++streams;
  file->can_refuse_mappings = unmappable_id(request) != 0;
  return file;
}

// The reply must follow.
void attach(fuse_req_t request, std::unique_ptr<OpenFile> file, fuse_file_info* info) {
  if (file->draft) file->process = process_of(file->opener);
  info->direct_io = file->is_paged() ? 0 : 1;
  info->keep_cache = info->noflush = file->is_paged() ? 1 : 0;
  if (file->unsealed_region || (file->draft && file->mapping->is_refused))
    next_backing_id = unmappable_id(request);
  info->fh = reinterpret_cast<std::uint64_t>(file.release());
}

void on_init(void* /*served*/, fuse_conn_info* connection) {
  connection->max_readahead = 0;
  connection->want |= FUSE_CAP_AUTO_INVAL_DATA;  // It asks for attributes before a cached read.
  // The parts of one asynchronous append would come at once, and so in any order.
  connection->want &= ~FUSE_CAP_ASYNC_DIO;
  connection->max_write = kMostReadBytes;
  // Past this many, the kernel would hold releases back, and later requests would overtake them.
  connection->max_background = std::numeric_limits<std::uint16_t>::max();
}

void on_lookup(fuse_req_t request, fuse_ino_t parent, const char* name) {
  reply_entry(request, tree(request).look_up(parent, name, caller(request)));
}

void on_forget(fuse_req_t request, fuse_ino_t inode, std::uint64_t references) {
  if (tree(request).forget(inode, references)) {
    served(request).parquet->forget(inode);
    served(request).watch->forget(inode);
  }
  fuse_reply_none(request);
}

void reply_attributes(fuse_req_t request, const Facts& facts) {
  const fuse_entry_param entry = entry_of(facts);
  fuse_reply_attr(request, &entry.attr, entry.attr_timeout);
}

// A lock's holder must not miss what the holders before it have written. The lock itself can't be
// refused, since many take it only to exclude others, and then open the file again.
void check_after_lock(fuse_req_t request, OpenFile& file,
                      absl::FunctionRef<bool(const Lock&)> is_callers) {
  const std::uint64_t grant = served(request).locks.latest_grant(
      file.lockable.get(),
      [&](const Lock& held) { return held.handle == &file || is_callers(held); });
  if (grant <= file.checked_grant) return;
  tree(request).refuse_if_outdated(file);
  file.checked_grant = grant;
  served(request).locks.note_read(file.lockable.get(), &file);
}

// The kernel doesn't say which descriptor an fstat is of, so a lock's holder is known by its
// process. It does name the one of a read from its cache, before each of which it asks. So that
// read is refused here, if its file has been deleted or the credential has been changed.
void on_getattr(fuse_req_t request, fuse_ino_t inode, fuse_file_info* info) {
  const Facts facts = tree(request).facts(inode);
  const bool is_for_read = info != nullptr && facts.is_paged && file_of(info).is_paged();
  if (is_for_read) check_readable(*file_of(info).version);
  if (facts.has_been_locked) {
    const pid_t process = process_of(caller(request));
    if (is_for_read) {
      check_after_lock(request, file_of(info),
                       [&](const Lock& held) { return !held.is_flock && held.asker == process; });
    }
    const void* file = served(request).locks.unread_file(inode, process);
    if (file != nullptr) tree(request).refuse_if_resized(inode, file);
  }
  reply_attributes(request, facts);
}

// truncate(1) opens a file only to cut it, so it has neither read nor written what it drops.
void resize_open_file(fuse_req_t request, const OpenFile& file, std::uint64_t size_bytes) {
  const bool is_blind =
      *file.mode == O_WRONLY && file.draft->share_of({&file}) == Draft::Share::kNothing;
  if (is_blind && size_bytes < file.draft->size_bytes())
    tree(request).refuse_to_drop_unread_bytes(file.draft->path(), kUnknownCaller);
  for_writer(request, file, [&] { file.draft->resize({&file}, size_bytes); });
}

// Modes, owners and times of access are not stored. Refusing them would fail most programs that
// copy.
void on_setattr(fuse_req_t request, fuse_ino_t inode, struct stat* wanted, int fields,
                fuse_file_info* info) {
  if (info == nullptr) refuse_unless_owner(request);
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
    info != nullptr ? resize_open_file(request, file_of(info), wanted->st_size)
                    : tree(request).resize(inode, wanted->st_size, caller(request));
  } else if ((fields & FUSE_SET_ATTR_MTIME) != 0) {
    const bool is_now = (fields & FUSE_SET_ATTR_MTIME_NOW) != 0;
    tree(request).set_time(inode, is_now ? std::nullopt : std::optional(as_ns(wanted->st_mtim)));
  }
  Facts facts = tree(request).facts(inode);
  facts.is_paged =
      facts.may_be_paged;  // The kernel would keep these, though an open overtook them.
  reply_attributes(request, facts);
}

void on_access(fuse_req_t request, fuse_ino_t inode, int wanted) {
  const Facts::Kind kind = tree(request).kind_of(inode);
  if ((wanted & W_OK) != 0) refuse_unless_owner(request);
  if ((wanted & W_OK) != 0 && kind == Facts::kShared) refuse(EACCES);
  if ((wanted & X_OK) != 0 && kind != Facts::kFolder) refuse(EACCES);
  fuse_reply_err(request, 0);
}

void on_mkdir(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t /*mode*/) {
  refuse_unless_owner(request);
  reply_entry(request, tree(request).make_folder(parent, name));
}

void drop_attributes(fuse_req_t request, InodeNumber inode) {
  constexpr off_t kNoPages = -1;
  fuse_lowlevel_notify_inval_inode(served(request).session, inode, kNoPages, 0);
}

void reply_unlinked(fuse_req_t request, const std::set<InodeNumber>& inodes) {
  for (const InodeNumber inode : inodes) drop_attributes(request, inode);
  fuse_reply_err(request, 0);
}

void on_unlink(fuse_req_t request, fuse_ino_t parent, const char* name) {
  refuse_unless_owner(request);
  reply_unlinked(request, tree(request).unlink(parent, name, caller(request)));
}

void on_rmdir(fuse_req_t request, fuse_ino_t parent, const char* name) {
  refuse_unless_owner(request);
  tree(request).remove_folder(parent, name);
  fuse_reply_err(request, 0);
}

void on_rename(fuse_req_t request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
               const char* new_name, unsigned flags) {
  refuse_unless_owner(request);
  if ((flags & ~RENAME_NOREPLACE) != 0) refuse(EINVAL);
  const auto unlinked =
      tree(request).rename(parent, name, new_parent, new_name, flags == 0, caller(request));
  served(request).cluster_locks.follow_new_files();
  reply_unlinked(request, unlinked);
}

void on_open(fuse_req_t request, fuse_ino_t inode, fuse_file_info* info) {
  if (opens_to_write(info->flags)) refuse_unless_owner(request);
  auto file = new_file(request);
  tree(request).open(inode, info->flags, *file);
  if (file->is_paged()) drop_attributes(request, inode);
  if (is_sealed(file->version))
    file->watched = served(request).watch->note_opening(inode, file->version);
  if (file->unsealed_region && file->can_refuse_mappings && (info->flags & O_DIRECT) != 0)
    refuse_direct_opening();
  attach(request, std::move(file), info);
  if (fuse_reply_open(request, info) != 0) delete &file_of(info);
}

void on_create(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t /*mode*/,
               fuse_file_info* info) {
  refuse_unless_owner(request);
  Tree& inodes = tree(request);
  auto file = new_file(request);
  const Facts facts = inodes.create(parent, name, info->flags, *file);
  const fuse_entry_param entry = entry_of(facts);
  attach(request, std::move(file), info);
  if (fuse_reply_create(request, &entry, info) == 0) return;
  delete &file_of(info);
  inodes.forget(facts.number, 1);
}

// The kernel asks for several pages at once only on a program's advice. One that calls read(2), as
// pyarrow does, would never see them there.
bool is_vain_advice(OpenFile& file, bool is_for_cache, std::size_t size) {
  if (!is_for_cache) file.has_read = true;
  if (is_for_cache && std::cmp_less_equal(size, getpagesize())) file.has_faulted = true;
  return is_for_cache && file.has_read && !file.has_faulted && file.version;
}

// After EINVAL programs that splice use read(2). The kernel drops a draft's pages at each mmap, so
// one that can write finds none of those that were given before it was opened.
void refuse_unless_mappable(fuse_req_t request, const OpenFile& file) {
  if (file.unsealed_region) {
    throw std::system_error(EINVAL, std::system_category(),
                            "a region that is not sealed can't be mapped or spliced, since its "
                            "pages would miss later writes: read it, or map a snapshot");
  }
  if (!file.draft) return;
  tree(request).await_releases_of(file.draft);
  if (!file.draft->is_open_to_read_and_write()) return;
  throw std::system_error(EINVAL, std::system_category(),
                          "a file that is open to read and write can't be mapped or spliced, since "
                          "a mapping's changes could be lost: use write, or map a local file and "
                          "then copy it here");
}

void on_read(fuse_req_t request, fuse_ino_t inode, std::size_t size, off_t offset,
             fuse_file_info* info) {
  OpenFile& file = file_of(info);
  ff_set_stream(file.stream);
  // The kernel names an owner unless it reads for its own cache.
  const bool is_for_cache = info->lock_owner == 0;
  const auto reply = [&](Bytes bytes) {
    fuse_reply_buf(request, reinterpret_cast<const char*>(bytes.data()), bytes.size());
  };
  const auto check_locks = [&] {
    check_after_lock(request, file,
                     [&](const Lock& held) { return held.owner == info->lock_owner; });
  };
  if (is_for_cache) served(request).watch->note_pages(inode);
  if (is_for_cache && file.is_paged()) {
    check_locks();
    const auto begin = static_cast<std::uint64_t>(offset);
    return served(request).parquet->read(file, {inode, begin, begin + size}, reply);
  }
  const MappedPages::Range pages{inode, static_cast<std::uint64_t>(offset), size};
  if (is_vain_advice(file, is_for_cache, size)) {
    served(request).pages->add(pages);  // The kernel keeps them, though they are empty.
    hint_version(*file.version, offset, size);
    fuse_reply_err(request, EAGAIN);  // No program sees it: a fault asks for its page again.
    return;
  }
  if (is_for_cache) refuse_unless_mappable(request, file);
  check_locks();
  const std::span out = read_buffer(size);
  const std::size_t length =
      file.draft ? file.draft->read(offset, out) : read_version(*file.version, offset, out);
  if (is_for_cache) served(request).pages->add(pages);
  if (!file.draft) served(request).parquet->note_other_read(length);
  reply(out.first(length));
}

void on_write(fuse_req_t request, fuse_ino_t /*inode*/, const char* bytes, std::size_t size,
              off_t offset, fuse_file_info* info) {
  const Bytes all = std::as_bytes(std::span(bytes, size));
  const OpenFile& file = file_of(info);
  if (info->writepage != 0) refuse(EIO);  // No mapping that can write gets a page.
  std::optional<std::uint64_t> place;     // The end that the kernel knows may be old.
  if ((info->flags & O_APPEND) == 0) place = offset;
  file.known_ends->note_use(&file);
  if (!place && !file.known_ends->contains(offset)) {
    throw std::system_error(EOPNOTSUPP, std::system_category(),
                            "RWF_NOAPPEND is not supported: open the file without O_APPEND");
  }
  std::size_t written = 0;
  for_writer(request, file, [&] {
    if (!place) tree(request).publish_earlier_appends(file);
    written = file.draft->write({&file, info->lock_owner}, place, all);
  });
  if ((info->flags & O_DSYNC) != 0)
    flush_for_writer(request, file, [&] { file.draft->sync_changes_of(&file); });
  file.known_ends->note_write(offset + written);
  fuse_reply_write(request, written);
}

// Whether the process that closes it may have unpublished changes.
bool may_have_changed(const fuse_file_info* info) {
  const OpenFile& file = file_of(info);
  const Draft::Share share = file.draft->share_of({&file, info->lock_owner});
  // A child's close has given up, and told nobody.
  if (share == Draft::Share::kOthersWrites) return file.draft->is_overdue();
  return share != Draft::Share::kNothing;
}

// The kernel reports the closing of every descriptor, also of one that a child has merely
// inherited, or that a shell has just duplicated for `command > file`.
bool ends_changes(fuse_req_t request, const fuse_file_info* info) {
  const OpenFile& file = file_of(info);
  if (file.draft->share_of({&file, info->lock_owner}) == Draft::Share::kOwnWrites) return true;
  if (!may_have_changed(info)) return false;
  if (are_of_one_process(caller(request), file.process)) {
    if (file.draft->size_bytes() != 0) return true;
    tree(request).await_releases_of(file.draft);
    if (file.mode.use_count() > 1) return true;  // A like opening would pass for a duplicate.
  }
  return !has_open(file.process, file.draft->shown_number(), *file.mode);
}

// A caller that can't be seen may be exiting, and then no signal would end its wait.
void publish_for_close(fuse_req_t request, const fuse_file_info* info) {
  const auto publish = [&] {
    const OpenFile& file = file_of(info);
    flush_for_writer(request, file,
                     [&] { file.draft->publish_if([&] { return may_have_changed(info); }); });
  };
  if (caller(request) != kUnknownCaller) return publish();
  const Nanos began_at = clock_now();
  const auto is_overdue = [&] { return Patience::has_met_outage() && Exits::is_overdue(began_at); };
  const Patience patience([&] { return is_overdue() || is_given_up(request, began_at); });
  try {
    publish();
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::interrupted || !is_overdue()) throw;
    // Programs take EINTR from a close for success.
    throw std::system_error(EIO, std::system_category(),
                            "a close has waited too long, and its file will be published later");
  }
}

void on_flush(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* info) {
  const OpenFile& file = file_of(info);
  absl::Cleanup unlock = [&] {
    drop_locks(served(request), file,
               [&](const Lock& lock) { return lock.owner == info->lock_owner; });
  };
  if (file.draft && ends_changes(request, info)) {
    served(request).exits.has_let_go(caller(request)) ? file.draft->put_off()
                                                      : publish_for_close(request, info);
  } else if (file.draft) {  // The process that wrote may have exited, and so have ignored its
                            // error.
    for_writer(request, file, [&] { file.draft->refuse_if_lost(&file); });
  }
  std::move(unlock).Invoke();
  fuse_reply_err(request, 0);
}

void on_fsync(fuse_req_t request, fuse_ino_t /*inode*/, int /*data_only*/, fuse_file_info* info) {
  const OpenFile& file = file_of(info);
  const bool writes = file.draft && (opens_to_write(*file.mode) ||
                                     file.draft->share_of({&file}) != Draft::Share::kNothing);
  writes ? flush_for_writer(request, file, [&] { file.draft->sync(); })
         : tree(request).sync_for_reader(file, caller(request));
  served(request).cluster_locks.follow_new_files();
  fuse_reply_err(request, 0);
}

// A close may have left changes. Those of other handles are not this one's to publish: a
// release comes late, when the file may have been opened and truncated again.
void on_release(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* info) {
  const std::unique_ptr<OpenFile> file(&file_of(info));
  absl::Cleanup finish = [&] {
    drop_locks(served(request), *file, [&](const Lock& lock) { return lock.handle == file.get(); });
    file->mode.reset();
    file->mapping.reset();
    file->paged_openings.reset();
    tree(request).releases().finish(file.get());
  };
  const auto& draft = file->draft;
  if (draft && draft->has_changes() && draft->share_of({file.get()}) != Draft::Share::kNothing) {
    const Patience patience = patience_of_kernel(request);
    end_if_lock_is_lost(request, *file);
    draft->publish_remains(file.get());
  }
  std::move(finish).Invoke();
  fuse_reply_err(request, 0);
}

// It waits until the locks of files that have been closed are gone.
Lock lock_of(fuse_req_t request, const fuse_file_info* info, const struct flock& range) {
  const OpenFile& file = file_of(info);
  tree(request).releases().await(
      [&](const OpenFile* other) { return other->lockable == file.lockable; });
  return {.file = file.lockable.get(),
          .handle = &file,
          .owner = info->lock_owner,
          .type = range.l_type,
          .first = range.l_start,
          .last = range.l_len == 0 ? Lock::kNoEnd : range.l_start + range.l_len - 1,
          .process = range.l_pid};
}

// As on NFS, an unlocking publishes what its handle has written, so that the next holder finds it.
void unlock(fuse_req_t request, const OpenFile& file, const Lock& range) {
  const absl::Cleanup in_any_case = [&] {
    publish_under(served(request), file,
                  [&](const Lock& held) { return held.owner == range.owner; });
    served(request).locks.set({range, {}, {}, [](int) {}});
    served(request).cluster_locks.give_back();
  };
  const auto has_changes = [&] { return file.draft->share_of({&file}) != Draft::Share::kNothing; };
  if (!file.draft) return;
  flush_for_writer(request, file, [&] {
    if (has_changes()) file.draft->publish_if(has_changes);
  });
}

ClusterLocks::Check check_of_interruption(fuse_req_t request) {
  return [request] {
    if (fuse_req_interrupted(request) != 0) refuse(EINTR);
    if (served(request).is_ending) refuse(ENOLCK);
  };
}

// Empty if no other mount can have the file open.
std::optional<WantedClaim> wanted_claim(fuse_req_t request, InodeNumber inode, const OpenFile& file,
                                        const Lock& lock) {
  WantedClaim wanted{.is_flock = lock.is_flock, .is_exclusive = lock.type == F_WRLCK};
  if (file.draft) {
    wanted.path = file.draft->path();
    wanted.file_id = [known = std::weak_ptr(file.draft)] {
      const auto draft = known.lock();
      return draft ? draft->file_id() : 0;
    };
    wanted.later_path = [known = std::weak_ptr(file.draft)] {
      const auto draft = known.lock();
      return draft ? draft->path() : "";
    };
  } else {
    wanted.path = tree(request).last_path_of(inode);
    wanted.file_id = [id = file.version->file_id()] { return id; };
  }
  if (wanted.path.empty() && wanted.file_id() == 0) return std::nullopt;
  return wanted;
}

// No mount is told when another's claim goes, so one that waits keeps asking.
std::shared_ptr<const Claim> claim_for(fuse_req_t request, InodeNumber inode, const OpenFile& file,
                                       const Lock& lock, bool waits) {
  using std::chrono::milliseconds;
  constexpr milliseconds kLongestPause{200};
  const auto wanted = wanted_claim(request, inode, file, lock);
  if (!wanted) return nullptr;
  const ClusterLocks::Check check = check_of_interruption(request);
  for (milliseconds pause{5};; pause = std::min(2 * pause, kLongestPause)) {
    if (auto claim = served(request).cluster_locks.try_take(*wanted, check)) return claim;
    // flock(2) gives up the old lock first, so that two who both upgrade don't wait for each other.
    drop_locks(served(request), file, [&](const Lock& held) {
      return lock.is_flock && held.is_flock && held.owner == lock.owner;
    });
    if (!waits) refuse(EAGAIN);
    check();
    Patience::next_check();
    std::this_thread::sleep_for(pause);
  }
}

void set_lock(fuse_req_t request, InodeNumber inode, const OpenFile& file, Lock lock, bool waits) {
  if (lock.type == F_UNLCK) {
    unlock(request, file, lock);
    fuse_reply_err(request, 0);
    return;
  }
  if (lock.type == F_RDLCK)
    publish_under(served(request), file,
                  [&](const Lock& held) { return held.owner == lock.owner; });
  if (is_sealed(file.version)) lock.unread_inode = inode;
  lock.asker = process_of(caller(request));
  lock.claim = claim_for(request, inode, file, lock, waits);
  const std::set<InodeNumber> inodes = tree(request).note_lock_on(inode, file);
  for (const InodeNumber each : inodes) drop_attributes(request, each);
  Served& all = served(request);  // A reply frees its request.
  // The holder's mappings and splices must come here, where an old version is refused.
  const auto answer = [request, inodes, &all](int error) {
    all.cluster_locks.give_back();  // The lock may have been refused, or have weakened another.
    if (error == 0) {
      for (const InodeNumber each : inodes) all.parquet->drop_all(each);
    }
    fuse_reply_err(request, error);
  };
  const auto interrupt = [](fuse_req_t id, void* locks) {
    static_cast<Locks*>(locks)->interrupt(id);
  };
  if (waits) fuse_req_interrupt_func(request, interrupt, &all.locks);
  const auto reason_not_to_wait = [=] {
    if (!waits) return EAGAIN;
    return fuse_req_interrupted(request) != 0 ? EINTR : 0;
  };
  all.locks.set({std::move(lock), request, reason_not_to_wait, answer});
}

void on_getlk(fuse_req_t request, fuse_ino_t inode, fuse_file_info* info, struct flock* range) {
  const OpenFile& file = file_of(info);
  const Lock asked = lock_of(request, info, *range);
  Lock found = served(request).locks.obstacle_to(asked).value_or(Lock{});
  const auto wanted = wanted_claim(request, inode, file, asked);
  if (found.type == F_UNLCK && wanted) {
    const auto is_exclusive =
        served(request).cluster_locks.find_obstacle(*wanted, check_of_interruption(request));
    if (is_exclusive) found.type = *is_exclusive ? F_WRLCK : F_RDLCK;
  }
  range->l_type = static_cast<decltype(range->l_type)>(found.type);
  range->l_start = found.first;
  range->l_len = found.last == Lock::kNoEnd ? 0 : found.last - found.first + 1;
  range->l_pid = found.process;
  fuse_reply_lock(request, range);
}

void on_setlk(fuse_req_t request, fuse_ino_t inode, fuse_file_info* info, struct flock* range,
              int waits) {
  set_lock(request, inode, file_of(info), lock_of(request, info, *range), waits != 0);
}

void on_flock(fuse_req_t request, fuse_ino_t inode, fuse_file_info* info, int operation) {
  Lock lock = lock_of(request, info, {.l_type = F_UNLCK});
  lock.is_flock = true;
  if ((operation & LOCK_SH) != 0) lock.type = F_RDLCK;
  if ((operation & LOCK_EX) != 0) lock.type = F_WRLCK;
  set_lock(request, inode, file_of(info), lock, (operation & LOCK_NB) == 0);
}

void on_opendir(fuse_req_t request, fuse_ino_t inode, fuse_file_info* info) {
  info->fh = reinterpret_cast<std::uint64_t>(new OpenFolder(tree(request).open_folder(inode)));
  if (fuse_reply_open(request, info) != 0) delete &folder_of(info);
}

void on_readdir(fuse_req_t request, fuse_ino_t inode, std::size_t size, off_t next,
                fuse_file_info* info) {
  std::vector<Child>& listing = folder_of(info).listing;
  if (next == 0) listing = tree(request).read_folder(inode);
  std::vector<char> reply(size);
  std::size_t used = 0;
  while (next < std::ssize(listing)) {
    const Child& child = listing[next++];
    struct stat status {};
    status.st_ino = child.shown_number;
    status.st_mode = child.is_folder ? S_IFDIR : S_IFREG;
    const std::size_t needed = fuse_add_direntry(request, reply.data() + used, size - used,
                                                 child.name.c_str(), &status, next);
    if (needed > size - used) break;
    used += needed;
  }
  fuse_reply_buf(request, reply.data(), used);
}

void on_releasedir(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* info) {
  delete &folder_of(info);
  fuse_reply_err(request, 0);
}

void on_fsyncdir(fuse_req_t request, fuse_ino_t inode, int /*data_only*/,
                 fuse_file_info* /*info*/) {
  tree(request).sync_folder(inode);
  fuse_reply_err(request, 0);
}

// With no free space, programs that look before they write would give up. All files pass through
// $TMPDIR, and the cluster says only at each write whether it has room too.
void on_statfs(fuse_req_t request, fuse_ino_t /*inode*/) {
  struct statvfs room {};
  std::error_code unused;
  statvfs(std::filesystem::temp_directory_path(unused).c_str(), &room);
  room.f_namemax = kMaxPathBytes;
  fuse_reply_statfs(request, &room);
}

}  // namespace

fuse_lowlevel_ops operations() {
  return {.init = on_init,
          .lookup = guarded<on_lookup>,
          .forget = on_forget,
          .getattr = guarded<on_getattr>,
          .setattr = guarded<on_setattr>,
          .mkdir = guarded<on_mkdir>,
          .unlink = guarded<on_unlink>,
          .rmdir = guarded<on_rmdir>,
          .rename = guarded<on_rename>,
          .open = guarded<on_open>,
          .read = guarded<on_read>,
          .write = guarded<on_write>,
          .flush = guarded<on_flush>,
          .release = guarded<on_release>,
          .fsync = guarded<on_fsync>,
          .opendir = guarded<on_opendir>,
          .readdir = guarded<on_readdir>,
          .releasedir = on_releasedir,
          .fsyncdir = guarded<on_fsyncdir>,
          .statfs = on_statfs,
          .access = guarded<on_access>,
          .create = guarded<on_create>,
          .getlk = guarded<on_getlk>,
          .setlk = guarded<on_setlk>,
          .flock = guarded<on_flock>};
}

}  // namespace ff::mount
