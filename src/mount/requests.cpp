#include "mount/requests.h"

#include <cstdio>

#include "base/printable.h"

namespace ff::mount {
namespace {

constexpr std::size_t kMostReadBytes = 1 << 20;  // The kernel cuts longer reads.
constexpr std::size_t kLeastScanBytes = 2 << 20;
constexpr std::uint64_t kMostFaultBytes = kExtentBlocks * kBlockBytes;
constexpr std::uint64_t kLeastFaultsKept = 16;
constexpr double kForEverSeconds = 1e9;

struct Handle {
  OpenFile file;
  bool writes = false;
  std::uint32_t stream = 0;
  std::atomic<bool> has_unflushed_writes = false;
  std::atomic<bool> has_read = false;
  std::atomic<bool> has_faulted = false;
  // Of the latest reads, which each began where the one before ended.
  std::atomic<std::uint64_t> run_start = 0;
  std::atomic<std::uint64_t> run_end = 0;

  bool is_scan(std::uint64_t offset, std::size_t size) {
    if (run_end.exchange(offset + size) != offset) run_start = offset;
    return file.version && offset >= run_start + kLeastScanBytes;
  }

  // The kernel asks for several pages at once on a program's advice, or around a fault. One that
  // calls read(2), as pyarrow does, would never see them there.
  bool is_vain_advice(bool is_for_cache, std::size_t size) {
    if (!is_for_cache) has_read = true;
    if (is_for_cache && std::cmp_less_equal(size, getpagesize())) has_faulted = true;
    return is_for_cache && has_read && !has_faulted && file.version;
  }
};
using Listing = std::vector<Entry>;

Served& served(fuse_req_t request) { return *static_cast<Served*>(fuse_req_userdata(request)); }
Tree& tree(fuse_req_t request) { return served(request).tree; }
pid_t caller(fuse_req_t request) { return fuse_req_ctx(request)->pid; }
Handle& handle_of(const fuse_file_info* info) { return *reinterpret_cast<Handle*>(info->fh); }
Listing& listing_of(const fuse_file_info* info) { return *reinterpret_cast<Listing*>(info->fh); }

int errno_of(ff_status status) {
  switch (status) {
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
    case FF_LIMIT:
      return EDQUOT;
    default:
      return EIO;
  }
}

// An errno says little, so the cause goes to the mount's own output.
int report(const std::exception& error, int number) {
  std::fprintf(stderr, "fairfetch: %s\n", printable(error.what()).c_str());
  return number;
}

// Each handler either replies or throws.
template <auto kHandler, typename... Arguments>
void guarded(fuse_req_t request, Arguments... arguments) {
  try {
    kHandler(request, arguments...);
  } catch (const std::system_error& error) {
    fuse_reply_err(request, error.code().value());
  } catch (const fairfetch::Error& error) {
    fuse_reply_err(request, report(error, errno_of(error.status())));
  } catch (const std::exception& error) {
    fuse_reply_err(request, report(error, EIO));
  }
}

fuse_entry_param entry_of(const Facts& facts) {
  static const uid_t user = getuid();
  static const gid_t group = getgid();
  fuse_entry_param entry{.ino = facts.number};
  entry.attr_timeout = facts.kind == Facts::kSealed ? kForEverSeconds : 0;
  struct stat& status = entry.attr;
  status.st_ino = facts.number;
  status.st_mode = facts.kind == Facts::kFolder ? S_IFDIR | 0755 : S_IFREG | 0644;
  if (facts.kind == Facts::kShared) status.st_mode &= ~S_IWUSR;
  status.st_nlink = 1;
  status.st_uid = user;
  status.st_gid = group;
  status.st_size = static_cast<off_t>(facts.size_bytes);
  status.st_blocks = (status.st_size + S_BLKSIZE - 1) / S_BLKSIZE;
  status.st_blksize = kExtentBlocks * kBlockBytes;
  status.st_atim = status.st_mtim = status.st_ctim = facts.first_seen;
  return entry;
}

void reply_entry(fuse_req_t request, const Facts& facts) {
  Tree& inodes = tree(request);  // A reply frees its request.
  const fuse_entry_param entry = entry_of(facts);
  if (fuse_reply_entry(request, &entry) != 0) inodes.forget(facts.number, 1);
}

void attach(OpenFile file, fuse_file_info* info) {
  static std::atomic<std::uint32_t> streams;
  const bool writes = opens_to_write(info->flags) || (info->flags & O_CREAT) != 0;
  info->fh = reinterpret_cast<std::uint64_t>(new Handle{std::move(file), writes, ++streams});
  info->direct_io = 1;
  info->noflush = writes ? 0 : 1;
}

// Reads pass the kernel's cache by, so it reads ahead only for mappings. Without that each page is
// a request, and some kernels also cut a program's own advice short.
void on_init(void* served, fuse_conn_info* connection) {
  const std::uint64_t mapped_bytes = static_cast<Served*>(served)->pages->most_bytes();
  connection->max_readahead = std::min(kMostFaultBytes, mapped_bytes / kLeastFaultsKept);
  connection->max_write = kMostReadBytes;
}

void on_lookup(fuse_req_t request, fuse_ino_t parent, const char* name) {
  reply_entry(request, tree(request).look_up(parent, name, caller(request)));
}

void on_forget(fuse_req_t request, fuse_ino_t inode, std::uint64_t references) {
  tree(request).forget(inode, references);
  fuse_reply_none(request);
}

void on_getattr(fuse_req_t request, fuse_ino_t inode, fuse_file_info* /*info*/) {
  const fuse_entry_param entry = entry_of(tree(request).facts(inode));
  fuse_reply_attr(request, &entry.attr, entry.attr_timeout);
}

// Modes, owners and times are not stored. Refusing them would fail most programs that copy.
void on_setattr(fuse_req_t request, fuse_ino_t inode, struct stat* wanted, int fields,
                fuse_file_info* info) {
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
    info != nullptr ? handle_of(info).file.draft->resize(wanted->st_size)
                    : tree(request).resize(inode, wanted->st_size);
  }
  on_getattr(request, inode, info);
}

void on_mkdir(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t /*mode*/) {
  reply_entry(request, tree(request).make_folder(parent, name));
}

void on_unlink(fuse_req_t request, fuse_ino_t parent, const char* name) {
  tree(request).unlink(parent, name);
  fuse_reply_err(request, 0);
}

void on_rmdir(fuse_req_t request, fuse_ino_t parent, const char* name) {
  tree(request).remove_folder(parent, name);
  fuse_reply_err(request, 0);
}

void on_rename(fuse_req_t request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
               const char* new_name, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) throw_errno(EINVAL);
  tree(request).rename(parent, name, new_parent, new_name, flags == 0);
  fuse_reply_err(request, 0);
}

void on_open(fuse_req_t request, fuse_ino_t inode, fuse_file_info* info) {
  attach(tree(request).open(inode, info->flags, caller(request)), info);
  if (fuse_reply_open(request, info) != 0) delete &handle_of(info);
}

void on_create(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t /*mode*/,
               fuse_file_info* info) {
  Tree& inodes = tree(request);
  auto [facts, file] = inodes.create(parent, name, info->flags);
  attach(std::move(file), info);
  const fuse_entry_param entry = entry_of(facts);
  if (fuse_reply_create(request, &entry, info) == 0) return;
  delete &handle_of(info);
  inodes.forget(facts.number, 1);
}

// With room for the whole blocks that the longest read lies in.
std::span<std::byte> buffer() {
  thread_local const MemoryMap memory(kMostReadBytes + 2 * kBlockBytes);
  return memory.bytes();
}

void reply_bytes(fuse_req_t request, Bytes bytes) {
  fuse_reply_buf(request, reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

// It takes its own reference, since the file may be closed as soon as it has replied.
void continue_scan(fuse_req_t request, const OpenFile& file, std::uint64_t offset,
                   std::size_t size) {
  const Version version = file.version;
  CopiesAhead& copies = served(request).copies;
  {
    CopiesAhead::Loan loan(copies, *version, offset, size);
    const auto rest = read_by_blocks(*version, offset + loan.bytes, size - loan.bytes, buffer());
    loan.parts.push_back({rest.data(), rest.size()});
    fuse_reply_iov(request, loan.parts.data(), static_cast<int>(loan.parts.size()));
  }
  copies.prepare(*version, offset + size);
}

void on_read(fuse_req_t request, fuse_ino_t inode, std::size_t size, off_t offset,
             fuse_file_info* info) {
  if (size > kMostReadBytes) throw_errno(EINVAL);
  Handle& handle = handle_of(info);
  const OpenFile& file = handle.file;
  ff_set_stream(handle.stream);
  MappedPages& pages = *served(request).pages;
  const MappedPages::Range range{inode, static_cast<std::uint64_t>(offset), size};
  // The kernel names an owner unless it reads for its own cache.
  const bool is_for_cache = info->lock_owner == 0;
  if (handle.is_vain_advice(is_for_cache, size)) {
    hint_version(*file.version, offset, size);
    fuse_reply_err(request, EAGAIN);  // No program sees it: a fault asks for its page again.
    pages.add(range);                 // The kernel keeps the empty pages.
    return;
  }
  if (!is_for_cache && handle.is_scan(offset, size))
    return continue_scan(request, file, offset, size);
  const Bytes bytes = file.draft ? buffer().first(file.draft->read(offset, buffer().first(size)))
                                 : read_by_blocks(*file.version, offset, size, buffer());
  reply_bytes(request, bytes);
  if (is_for_cache) pages.add(range);
}

void on_write(fuse_req_t request, fuse_ino_t /*inode*/, const char* bytes, std::size_t size,
              off_t offset, fuse_file_info* info) {
  const Bytes all = std::as_bytes(std::span(bytes, size));
  Draft& draft = *handle_of(info).file.draft;
  std::size_t written = draft.write(offset, all);
  handle_of(info).has_unflushed_writes = true;
  // The kernel takes a short write of mapped pages for a whole one.
  while (info->writepage != 0 && written < size) {
    written += draft.write(offset + written, all.subspan(written));
  }
  fuse_reply_write(request, written);
}

void on_flush(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* info) {
  Handle& handle = handle_of(info);
  handle.has_unflushed_writes = false;
  if (handle.writes) handle.file.draft->publish();
  fuse_reply_err(request, 0);
}

void on_fsync(fuse_req_t request, fuse_ino_t /*inode*/, int /*data_only*/, fuse_file_info* info) {
  const auto& [opened, draft] = handle_of(info).file;
  if (draft) draft->publish();
  if (const Version version = draft ? draft->latest() : opened) sync_version(*version);
  fuse_reply_err(request, 0);
}

// A mapping can write after the last close. Other changes are not this handle's to publish: a
// release comes late, when the file may have been opened and truncated again.
void on_release(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* info) {
  const std::unique_ptr<Handle> handle(&handle_of(info));
  if (handle->has_unflushed_writes && handle->file.draft->has_changes())
    handle->file.draft->publish();
  fuse_reply_err(request, 0);
}

void on_opendir(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* info) {
  info->fh = reinterpret_cast<std::uint64_t>(new Listing);
  if (fuse_reply_open(request, info) != 0) delete &listing_of(info);
}

void on_readdir(fuse_req_t request, fuse_ino_t inode, std::size_t size, off_t next,
                fuse_file_info* info) {
  Listing& listing = listing_of(info);
  if (next == 0) {
    listing = tree(request).list(inode);
    listing.insert(listing.begin(), {{"./"}, {"../"}});
  }
  std::vector<char> reply(size);
  std::size_t used = 0;
  while (next < std::ssize(listing)) {
    const Entry& entry = listing[next++];
    struct stat status {};
    status.st_ino = std::numeric_limits<std::uint32_t>::max();  // FUSE's number for "unknown".
    status.st_mode = entry.is_folder() ? S_IFDIR : S_IFREG;
    const std::string name = entry.path.substr(0, entry.path.find('/'));
    const std::size_t needed =
        fuse_add_direntry(request, reply.data() + used, size - used, name.c_str(), &status, next);
    if (needed > size - used) break;
    used += needed;
  }
  fuse_reply_buf(request, reply.data(), used);
}

void on_releasedir(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* info) {
  delete &listing_of(info);
  fuse_reply_err(request, 0);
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
          .create = guarded<on_create>};
}

}  // namespace ff::mount
