#include "client/child_locks_file.h"

#include <fcntl.h>

#include "protocol/lock_bytes.h"

namespace ff {
namespace {

// The places in `sorted` at which a run begins: the first, and those after the longest gaps.
struct RunStarts {
  std::vector<std::size_t> places;
  bool is_exact = true;
};

RunStarts starts_of_runs(const std::vector<RegionId>& sorted) {
  const auto gap_before = [&](std::size_t at) {
    return at == 0 ? std::numeric_limits<RegionId>::max() : sorted[at] - sorted[at - 1];
  };
  RunStarts starts;
  for (std::size_t at = 0; at < sorted.size(); ++at) {
    if (gap_before(at) > 1) starts.places.push_back(at);
  }
  if (starts.places.size() <= ChildLocksFile::kMostRuns) return starts;
  const auto end = starts.places.begin() + ChildLocksFile::kMostRuns;
  std::ranges::nth_element(starts.places, end, std::greater(), gap_before);
  starts.places.erase(end, starts.places.end());
  std::ranges::sort(starts.places);
  starts.is_exact = false;
  return starts;
}

void lock_range(const FileDescriptor& file, off_t first, off_t last) {
  const flock range{
      .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = first, .l_len = last - first + 1};
  check_system(fcntl(file.get(), F_OFD_SETLK, &range), "can't inherit the job", FF_LIMIT);
}

}  // namespace

ChildLocksFile::ChildLocksFile(FileDescriptor file) : file_(std::move(file)) {
  check_system(fstat(file_.get(), &identity_), "fstat");
}

// Opening something else could have an effect, or wait.
FileDescriptor ChildLocksFile::open_if_same(const std::filesystem::path& path) const {
  struct stat found {};
  const auto is_same = [&] {
    return found.st_dev == identity_.st_dev && found.st_ino == identity_.st_ino;
  };
  if (stat(path.c_str(), &found) != 0 || !is_same()) return {};
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (file.get() < 0 && (errno == EMFILE || errno == ENFILE))
    check_system(-1, "can't inherit the job", FF_LIMIT);
  return fstat(file.get(), &found) == 0 && is_same() ? std::move(file) : FileDescriptor();
}

// A child may have closed the descriptor, and given its number to something else. Only the agent's
// own user may look into the folder.
FileDescriptor ChildLocksFile::open_anew(const JobIdentity& job) const {
  for (const std::string& process : {std::string("thread-self"), std::to_string(getppid())}) {
    FileDescriptor file = open_if_same(fmt::format("/proc/{}/fd/{}", process, file_.get()));
    if (file.get() >= 0) return file;
  }
  std::error_code refused;
  for (const auto& entry : std::filesystem::directory_iterator(job.directory / "heirs", refused)) {
    FileDescriptor file = open_if_same(entry.path());
    if (file.get() >= 0) return file;
  }
  fail(FF_INVALID,
       "can't inherit the job: call ff_inherit before descriptors are closed, with /proc mounted");
}

// The locks belong to one opening of the file, which a mapping keeps alive.
MemoryMap ChildLocksFile::lock(const JobIdentity& job, std::vector<RegionId> regions) const {
  const FileDescriptor own = open_anew(job);
  lock_range(own, job_byte(job.attach.job.key), job_byte(job.attach.job.key));
  std::ranges::sort(regions);
  const auto [places, is_exact] = starts_of_runs(regions);
  for (std::size_t run = 0; run < places.size(); ++run) {
    const std::size_t end = run + 1 < places.size() ? places[run + 1] : regions.size();
    lock_range(own, hold_byte(regions[places[run]]), hold_byte(regions[end - 1]));
  }
  if (!is_exact) lock_range(own, more_byte(1), more_byte(1));
  return MemoryMap::of_file(own.get(), 1, PROT_NONE, MemoryMap::page_bytes());
}

}  // namespace ff
