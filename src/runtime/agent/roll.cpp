#include "runtime/agent/roll.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>

#include "base/error.h"

namespace ff {
namespace {

// Byte n stands for the agent's start n. Bookings and regions lie beyond.
constexpr off_t kBookings = off_t{1} << 60;
constexpr off_t kRegions = off_t{1} << 61;

off_t byte_of(FullRegionId region) { return kRegions + static_cast<off_t>(region % kRegions); }

flock range(short type, off_t first, off_t count) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = first, .l_len = count};
}

void lock_byte(const FileDescriptor& file, off_t byte) {
  const flock lock = range(F_RDLCK, byte, 1);
  check_system(fcntl(file.get(), F_OFD_SETLK, &lock), "can't lock the agent's roll");
}

// An error is no proof that a process has ended.
bool is_locked(const FileDescriptor& file, off_t first, off_t count = 1) {
  flock lock = range(F_WRLCK, first, count);
  return fcntl(file.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type != F_UNLCK;
}

FileDescriptor open_file(const std::filesystem::path& path, int flags = 0) {
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC | flags, 0600));
}

bool may_be_locked(const std::filesystem::path& path, off_t first, off_t count) {
  const FileDescriptor file = open_file(path);
  return file.get() >= 0 ? is_locked(file, first, count) : errno != ENOENT;
}

// A later file may get the same inode. None is ever written, so its time is that of its making.
FileId id_of(const FileDescriptor& file) {
  struct stat status {};
  check_system(fstat(file.get(), &status), "can't examine the agent's roll");
  return {status.st_dev, status.st_ino, status.st_mtim.tv_sec * kSecond + status.st_mtim.tv_nsec};
}

std::string read_boot() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return boot;
}

FileId read_pid_space() {
  struct stat status {};
  return stat("/proc/self/ns/pid", &status) == 0 ? FileId{status.st_dev, status.st_ino} : FileId{};
}

}  // namespace

void Signature::own(FullRegionId region) const { lock_byte(file_, byte_of(region)); }

// If this fails, the lock ends with the process.
void Signature::disown(FullRegionId region) const {
  const flock lock = range(F_UNLCK, byte_of(region), 1);
  fcntl(file_.get(), F_OFD_SETLK, &lock);
}

Roll::Roll(const std::filesystem::path& directory, NodeId node, std::uint32_t incarnation)
    : stem_(directory / fmt::format("agent-{}.roll-", node)),
      incarnation_(incarnation),
      boot_(read_boot()),
      pid_space_(read_pid_space()) {
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
    if (!path.filename().string().starts_with(stem_.filename().string())) continue;
    const FileDescriptor file = open_file(path);
    if (file.get() < 0) continue;
    inherited_.push_back(path);
    paths_[id_of(file)] = path;
  }
}

std::filesystem::path Roll::path_of(TenantId tenant) const {
  return stem_.string() + std::to_string(tenant);
}

Signature Roll::sign(TenantId tenant, pid_t pid, std::uint32_t booking) {
  const std::filesystem::path path = path_of(tenant);
  FileDescriptor file = open_file(path, O_CREAT);
  check_system(file.get(), "can't open the agent's roll");
  lock_byte(file, incarnation_);
  lock_byte(file, kBookings + booking);
  Owner owner{id_of(file), boot_, pid_space_, pid};
  const std::lock_guard lock(mutex_);
  paths_[owner.roll] = path;
  return {std::move(file), std::move(owner)};
}

bool Roll::has_ended(const Owner& owner, FullRegionId region) const {
  if (owner.roll == FileId{}) return true;  // Processes of release 0.1 can't come back.
  const std::lock_guard lock(mutex_);
  if (const auto path = paths_.find(owner.roll); path != paths_.end()) {
    const FileDescriptor file = open_file(path->second);
    if (file.get() >= 0 && id_of(file) == owner.roll) {
      // If that file was moved aside for a time, the process has signed another since. Other
      // tenants' locks mean nothing.
      const auto tenant_of = [&](const std::string& name) {
        return name.substr(0, name.find_first_not_of("0123456789", stem_.string().size()));
      };
      return !is_locked(file, byte_of(region)) &&
             std::ranges::none_of(paths_, [&](const auto& other) {
               return tenant_of(other.second) == tenant_of(path->second) &&
                      may_be_locked(other.second, byte_of(region), 1);
             });
    }
  }
  // The file that it signed was deleted, or is on another machine.
  if (owner.boot != boot_) return !owner.boot.empty() && !boot_.empty();
  const bool can_see = owner.pid > 0 && pid_space_ != FileId{} && owner.pid_space == pid_space_;
  return can_see && kill(owner.pid, 0) != 0 && errno == ESRCH;
}

bool Roll::is_absent(TenantId tenant, std::uint32_t booking) const {
  return may_be_locked(path_of(tenant), kBookings + booking, 1);
}

bool Roll::has_absentees() const {
  return std::ranges::any_of(
      inherited_, [&](const auto& path) { return may_be_locked(path, 0, incarnation_); });
}

}  // namespace ff
