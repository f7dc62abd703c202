#include "agent_daemon/roll.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/stat.h>

#include <csignal>
#include <utility>

#include "base/error.h"
#include "daemon/machine_ids.h"
#include "protocol/lock_bytes.h"

namespace ff {
namespace {

constexpr off_t kAnyByte = -1;

flock range(short type, off_t byte, off_t count = 1) {
  if (byte == kAnyByte) return {.l_type = type, .l_whence = SEEK_SET};
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = byte, .l_len = count};
}

void lock_byte(const FileDescriptor& file, off_t byte) {
  const flock lock = range(F_RDLCK, byte);
  check_system(fcntl(file.get(), F_OFD_SETLK, &lock), "can't lock the agent's roll");
}

// If this fails, the lock ends with the process.
void unlock_byte(const FileDescriptor& file, off_t byte) {
  const flock lock = range(F_UNLCK, byte);
  fcntl(file.get(), F_OFD_SETLK, &lock);
}

// An error is no proof that a process has ended.
bool is_locked(const FileDescriptor& file, off_t byte, off_t count = 1) {
  flock lock = range(F_WRLCK, byte, count);
  return fcntl(file.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type != F_UNLCK;
}

// The kernel shows any one lock of a range. A process could lock them all, so there is a limit.
std::vector<RegionId> regions_locked_in(const FileDescriptor& file) {
  std::vector<RegionId> found;
  std::vector<std::pair<off_t, off_t>> unseen{
      {hold_byte(1), hold_byte(std::numeric_limits<RegionId>::max())}};
  while (!unseen.empty() && found.size() < kMaxRegionsPerTenant) {
    const auto [first, end] = unseen.back();
    unseen.pop_back();
    flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = first, .l_len = end - first};
    if (first == end || fcntl(file.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK)
      continue;
    const off_t from = std::max(first, lock.l_start);
    const off_t to = lock.l_len == 0 ? end : std::min(end, lock.l_start + lock.l_len);
    unseen.insert(unseen.end(), {{to, end}, {first, from}});
    // The kernel joins one process's adjacent locks. A longer one was not taken for handles.
    if (lock.l_len == 0 || std::cmp_greater(lock.l_len, kMaxOpenHandles)) continue;
    for (off_t byte = from; byte < to; ++byte)
      found.push_back(static_cast<RegionId>(byte - hold_byte(0)));
  }
  return found;
}

FileDescriptor open_file(const std::filesystem::path& path, int flags = 0) {
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC | flags, 0600));
}

bool may_be_locked(const std::filesystem::path& path, off_t byte) {
  const FileDescriptor file = open_file(path);
  return file.get() >= 0 ? is_locked(file, byte) : errno != ENOENT;
}

// A later file may get the same inode. None is ever written, so its time is that of its making.
FileId id_of(const FileDescriptor& file) {
  struct stat status {};
  check_system(fstat(file.get(), &status), "can't examine the agent's roll");
  return {status.st_dev, status.st_ino, status.st_mtim.tv_sec * kSecond + status.st_mtim.tv_nsec};
}

FileId read_pid_space() {
  struct stat status {};
  return stat("/proc/self/ns/pid", &status) == 0 ? FileId{status.st_dev, status.st_ino} : FileId{};
}

}  // namespace

void Signature::own(FullRegionId region) const { lock_byte(file_, owned_byte(region)); }

void Signature::disown(FullRegionId region) const { unlock_byte(file_, owned_byte(region)); }
void Signature::join(const JobRef& job) const { lock_between_looks(job_byte(job.key)); }
void Signature::hold(RegionId region) const { lock_between_looks(hold_byte(region)); }
void Signature::let_go(RegionId region) const { unlock_byte(file_, hold_byte(region)); }
void Signature::hold_more() const { lock_byte(file_, more_byte(owner_.link)); }

// An heir that joins gives up its own locks next. A look that had passed the roll would miss both.
void Signature::lock_between_looks(off_t byte) const {
  const std::lock_guard lock(*looking_);
  lock_byte(file_, byte);
}

bool is_anyone_on_rolls(const std::filesystem::path& directory) {
  const auto has_lock = [](const std::filesystem::path& folder, const char* pattern) {
    std::error_code missing;
    return std::ranges::any_of(std::filesystem::directory_iterator(folder, missing),
                               [&](const auto& entry) {
                                 return fnmatch(pattern, entry.path().filename().c_str(), 0) == 0 &&
                                        may_be_locked(entry.path(), kAnyByte);
                               });
  };
  return has_lock(directory, "agent-*.roll-*") || has_lock(directory / "heirs", "agent-*");
}

Roll::Roll(const std::filesystem::path& directory, NodeId node)
    : stem_(directory / fmt::format("agent-{}.roll-", node)),
      heirs_stem_(directory / "heirs" / fmt::format("agent-{}.", node)),
      boot_(read_boot()),
      machine_(read_machine()),
      pid_space_(read_pid_space()) {
  for (const std::filesystem::path& stem : {stem_, heirs_stem_}) {
    if (!exists(stem.parent_path())) continue;
    for (const std::filesystem::path& path :
         std::filesystem::directory_iterator(stem.parent_path())) {
      if (!path.filename().string().starts_with(stem.filename().string())) continue;
      const FileDescriptor file = open_file(path);
      if (file.get() >= 0) paths_[id_of(file)] = path;
    }
  }
}

std::filesystem::path Roll::path_of(TenantId tenant) const {
  return stem_.string() + std::to_string(tenant);
}

std::filesystem::path Roll::heirs_path_of(TenantId tenant) const {
  return heirs_stem_.string() + std::to_string(tenant);
}

Signature Roll::sign(TenantId tenant, pid_t pid, std::uint32_t booking, std::uint64_t link) {
  const std::filesystem::path path = path_of(tenant);
  const std::lock_guard lock(*mutex_);
  FileDescriptor file = open_file(path, O_CREAT);
  check_system(file.get(), "can't open the agent's roll");
  lock_byte(file, kBookingBytes + booking);
  Owner owner{id_of(file), boot_, pid_space_, pid, link};
  paths_[owner.roll] = path;
  return {std::move(file), std::move(owner), mutex_};
}

// An heir of any user opens it anew, through the descriptor. Only its folder keeps others out.
int Roll::child_locks_file(TenantId tenant) {
  mkdir(heirs_stem_.parent_path().c_str(), 0700);
  FileDescriptor file = open_file(heirs_path_of(tenant), O_CREAT);
  check_system(file.get(), "can't open the agent's roll of heirs");
  check_system(fchmod(file.get(), 0444), "can't share the agent's roll of heirs");
  const FileId id = id_of(file);
  const std::lock_guard lock(*mutex_);
  paths_[id] = heirs_path_of(tenant);
  return child_locks_files_[tenant].try_emplace(id, std::move(file)).first->second.get();
}

TenantId Roll::tenant_of(const std::filesystem::path& file) const {
  const auto& stem = file.native().starts_with(stem_.native()) ? stem_ : heirs_stem_;
  return static_cast<TenantId>(std::strtoul(file.c_str() + stem.native().size(), nullptr, 10));
}

void Roll::forget_removed_tenants(const ClusterMap& map) {
  const std::lock_guard lock(*mutex_);
  std::map<TenantId, bool> is_vacant;
  for (const auto& [id, path] : paths_) {
    if (map.losses_of(tenant_of(path)).credentials != UINT64_MAX) continue;
    is_vacant.try_emplace(tenant_of(path), true).first->second &= !may_be_locked(path, kAnyByte);
  }
  std::erase_if(child_locks_files_, [&](const auto& files) { return is_vacant[files.first]; });
  std::erase_if(paths_, [&](const auto& file) {
    return is_vacant[tenant_of(file.second)] &&
           (unlink(file.second.c_str()) == 0 || errno == ENOENT);
  });
}

FileDescriptor Roll::file_of(const Owner& owner) const {
  const auto path = paths_.find(owner.roll);
  if (path == paths_.end()) return {};
  FileDescriptor file = open_file(path->second);
  return file.get() >= 0 && id_of(file) == owner.roll ? std::move(file) : FileDescriptor();
}

// A roll may have been moved aside, and another signed since. Other tenants' locks mean nothing.
bool Roll::is_on_roll(const std::filesystem::path& roll, off_t byte) const {
  return may_be_locked(roll, byte) || std::ranges::any_of(paths_, [&](const auto& other) {
           return other.second != roll && tenant_of(other.second) == tenant_of(roll) &&
                  may_be_locked(other.second, byte);
         });
}

std::optional<Owner> Roll::find_heirs(TenantId tenant, off_t byte) const {
  if (const auto own = child_locks_files_.find(tenant); own != child_locks_files_.end()) {
    for (const auto& [id, file] : own->second) {
      if (is_locked(file, byte)) return Owner{id, boot_};
    }
  }
  const FileDescriptor file = open_file(heirs_path_of(tenant));
  if (file.get() < 0) return errno == ENOENT ? std::nullopt : std::optional(Owner{});
  return is_locked(file, byte) ? std::optional(Owner{id_of(file), boot_}) : std::nullopt;
}

// From this machine. This needs no roll, which may have been deleted.
bool Roll::is_gone(const Owner& owner) const {
  if (owner.roll == FileId{}) return true;  // Processes of release 0.1 can't come back.
  if (owner.boot != boot_) return !owner.boot.empty() && !boot_.empty();
  const bool can_see = owner.pid > 0 && pid_space_ != FileId{} && owner.pid_space == pid_space_;
  return can_see && kill(owner.pid, 0) != 0 && errno == ESRCH;
}

bool Roll::has_ended(const HiddenRegion& region) const {
  const Owner& owner = region.owner;
  const bool goes_with_owner = region.lifetime == Lifetime::kCreator;
  const std::lock_guard lock(*mutex_);
  const FileDescriptor file = file_of(owner);
  if (file.get() < 0) {
    // The node's id may have been started here while the process lives on elsewhere.
    if (owner.boot != boot_ && region.machine != 0 && region.machine != machine_) return false;
    // Nothing says who else had signed a file that is lost.
    return is_gone(goes_with_owner ? owner : Owner{owner.roll, owner.boot});
  }
  if (goes_with_owner) {
    const off_t owned = owned_byte(region.id);
    return !is_locked(file, owned) && !is_on_roll(paths_.at(owner.roll), owned);
  }
  const off_t held = hold_byte(static_cast<RegionId>(region.id));
  const off_t byte = region.lifetime == Lifetime::kJob ? job_byte(region.job.key) : held;
  return !is_on_roll(path_of(region.tenant), byte) && !find_heirs(region.tenant, byte);
}

bool Roll::is_absent(TenantId tenant, std::uint32_t booking) const {
  return may_be_locked(path_of(tenant), kBookingBytes + booking);
}

std::set<std::pair<RegionId, TenantId>> Roll::locked_regions() const {
  std::set<std::pair<RegionId, TenantId>> all;
  const std::lock_guard lock(*mutex_);
  for (const auto& [id, path] : paths_) {
    for (const RegionId region : regions_locked_in(open_file(path)))
      all.emplace(region, tenant_of(path));
  }
  return all;
}

bool Roll::shows_every_hold() const {
  const std::lock_guard lock(*mutex_);
  bool has_roll = false;
  for (const auto& [id, path] : paths_) {
    has_roll |= path.native().starts_with(stem_.native());
    if (is_locked(open_file(path), kLinkBytes, kLinkByteCount)) return false;
  }
  return has_roll;
}

// Heirs come last, since one takes its lock while its parent still has its own.
bool Roll::is_held(TenantId tenant, RegionId region, std::set<Owner>& processes) const {
  const off_t byte = hold_byte(region);
  const std::lock_guard lock(*mutex_);
  const bool is_open = is_on_roll(path_of(tenant), byte);
  const auto own = child_locks_files_.find(tenant);
  std::erase_if(processes, [&](const Owner& process) {
    if (own != child_locks_files_.end() && own->second.contains(process.roll))
      return true;  // See below.
    const FileDescriptor file = file_of(process);
    return is_gone(process) ||
           (file.get() >= 0 && !is_locked(file, byte) && !is_locked(file, more_byte(process.link)));
  });
  if (const auto heirs = find_heirs(tenant, byte)) processes.insert(*heirs);
  return is_open || !processes.empty();
}

}  // namespace ff
