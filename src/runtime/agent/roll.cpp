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
    : path_(directory / fmt::format("agent-{}.roll", node)),
      incarnation_(incarnation),
      is_new_(!exists(path_)),
      inherited_(open_file()),
      boot_(read_boot()),
      pid_space_(read_pid_space()) {
  files_[id_of(inherited_)] = FileDescriptor(
      check_system(fcntl(inherited_.get(), F_DUPFD_CLOEXEC, 0), "can't open " + path_.string()));
}

FileDescriptor Roll::open_file() const {
  return FileDescriptor(check_system(open(path_.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600),
                                     "can't open " + path_.string()));
}

Signature Roll::sign(pid_t pid, std::uint32_t booking) {
  const std::lock_guard lock(mutex_);
  FileDescriptor file = open_file();
  // A descriptor doesn't see its own locks, so the one that tests a new file must be another.
  while (!files_.contains(id_of(file))) {
    const FileId id = id_of(file);
    files_[id] = std::exchange(file, open_file());
  }
  lock_byte(file, incarnation_);
  lock_byte(file, kBookings + booking);
  Owner owner{id_of(file), boot_, pid_space_, pid};
  return {std::move(file), std::move(owner)};
}

bool Roll::has_ended(const Owner& owner, FullRegionId region) const {
  if (owner.roll == FileId{}) return true;  // Processes of release 0.1 can't come back.
  const std::lock_guard lock(mutex_);
  const bool is_locked_anywhere = std::ranges::any_of(
      files_, [&](const auto& file) { return is_locked(file.second, byte_of(region)); });
  if (is_locked_anywhere) return false;
  if (files_.contains(owner.roll)) return true;
  // The file that it signed was deleted, or is on another machine.
  if (owner.boot != boot_) return !owner.boot.empty() && !boot_.empty();
  const bool can_see = owner.pid > 0 && pid_space_ != FileId{} && owner.pid_space == pid_space_;
  return can_see && kill(owner.pid, 0) != 0 && errno == ESRCH;
}

bool Roll::is_absent(std::uint32_t booking) const {
  return is_locked(inherited_, kBookings + booking);
}

bool Roll::has_absentees() const { return is_locked(inherited_, 0, incarnation_); }

}  // namespace ff
