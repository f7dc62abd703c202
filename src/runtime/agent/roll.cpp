#include "runtime/agent/roll.h"

#include <fcntl.h>

#include "base/error.h"

namespace ff {
namespace {

// Byte n stands for the agent's start n. The jobs' bytes lie beyond them, since no start is 0.
off_t byte_of(const JobRef& job) { return static_cast<off_t>(job.incarnation) << 32 | job.job; }

flock range(short type, off_t first, off_t count) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = first, .l_len = count};
}

}  // namespace

Roll::Roll(const std::filesystem::path& directory, NodeId node, std::uint32_t incarnation)
    : path_(directory / fmt::format("agent-{}.roll", node)),
      incarnation_(incarnation),
      file_(check_system(open(path_.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600),
                         "can't open " + path_.string())) {}

FileDescriptor Roll::sign(const JobRef& job) const {
  FileDescriptor file(check_system(open(path_.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600),
                                   "can't open " + path_.string()));
  for (const off_t byte : {byte_of(job), off_t{incarnation_}}) {
    const flock lock = range(F_RDLCK, byte, 1);
    check_system(fcntl(file.get(), F_OFD_SETLK, &lock), "can't lock " + path_.string());
  }
  return file;
}

bool Roll::has(const JobRef& job) const { return is_locked(byte_of(job), 1); }

bool Roll::has_absentees() const { return is_locked(0, incarnation_); }

// An error is no proof that a job has ended.
bool Roll::is_locked(off_t first, off_t count) const {
  flock lock = range(F_WRLCK, first, count);
  return fcntl(file_.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type != F_UNLCK;
}

}  // namespace ff
