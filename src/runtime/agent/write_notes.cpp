#include "runtime/agent/write_notes.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/files.h"
#include "runtime/agent/roll.h"
#include "runtime/control/crypto.h"

namespace ff {
namespace {

// No map ever has it, whereas a term that was lost passes for an old one in the end.
constexpr Term kLost{std::numeric_limits<Epoch>::max(), 1};

constexpr const char* kSharedMemory = "/dev/shm";

// A copy of the cluster in another folder has notes of its own.
std::string prefix_of(const std::filesystem::path& directory) {
  const std::string folder = weakly_canonical(absolute(directory)) / "";
  return fmt::format("fairfetch-{:016x}-", hash_number(folder));
}

}  // namespace

std::vector<std::filesystem::path> WriteNotes::files_of(const std::filesystem::path& directory) {
  const std::string prefix = prefix_of(directory);
  std::error_code missing;
  std::vector<std::filesystem::path> files;
  for (const auto& entry : std::filesystem::directory_iterator(kSharedMemory, missing)) {
    if (entry.path().filename().string().starts_with(prefix)) files.push_back(entry);
  }
  return files;
}

void WriteNotes::erase(const std::filesystem::path& directory) {
  if (is_anyone_on_rolls(directory)) return;
  for (const std::filesystem::path& file : files_of(directory)) unlink(file.c_str());
}

WriteNotes::WriteNotes(const std::filesystem::path& directory, const Registration& start)
    : start_(start),
      name_(
          fmt::format("/{}{:016x}-{}.writes", prefix_of(directory), start.cluster_id, start.node)) {
  try {
    open_file(0);
  } catch (const Error& error) {
    spdlog::warn("can't tell whether a restore has undone programs' writes: {}", error.what());
  }
  std::vector<Note> notes;
  for (Note note; read(file_.get(), &note, sizeof note) == sizeof note;) {
    if (covers(note.region)) latest_[note.region] = note.written_in;
    notes.push_back(note);
  }
  if (notes.size() > 2 * kKeptNotes) shorten(std::span(notes).last(kKeptNotes));
  for (const auto& [region, term] : latest_) {
    if (term != kLost && start_.has_lost(term)) add({region, kLost});
  }
}

// Any user can make a file there.
void WriteNotes::open_file(int flags) {
  FileDescriptor file(shm_open(name_.c_str(), O_RDWR | O_APPEND | flags, 0600));
  if (file.get() < 0 && errno == ENOENT && flags == 0) return;
  struct stat status {};
  check_system(file.get() < 0 ? -1 : fstat(file.get(), &status), "/dev/shm" + name_);
  if (status.st_uid != geteuid()) fail(FF_DENIED, "/dev/shm{} is another user's", name_);
  file_ = std::move(file);
}

// A region that is gone may come back with a backup, so the newest of those stay too.
void WriteNotes::shorten(std::span<const Note> newest) try {
  std::vector<Note> kept(newest.begin(), newest.end());
  for (const auto& [region, term] : latest_) kept.push_back({region, term});
  write_private_file(kSharedMemory + name_,
                     {reinterpret_cast<const char*>(kept.data()), kept.size() * sizeof(Note)});
  file_ = {};
} catch (const std::exception& error) {
  spdlog::warn("can't shorten the notes of programs' writes: {}", error.what());
  file_ = {};
}

bool WriteNotes::covers(FullRegionId region) const {
  return std::ranges::binary_search(start_.hidden, region);
}

WriteNotes::Verdict WriteNotes::verdict(FullRegionId region) const {
  const std::lock_guard lock(mutex_);
  const auto found = latest_.find(region);
  if (found == latest_.end()) return Verdict::kUnknown;
  return found->second == kLost ? Verdict::kRolledBack : Verdict::kWhole;
}

void WriteNotes::note_opening(FullRegionId region) {
  const std::lock_guard lock(mutex_);
  if (covers(region) && !latest_.contains(region)) add({region});
}

void WriteNotes::note_write(FullRegionId region) {
  const std::lock_guard lock(mutex_);
  if (covers(region) && latest_[region] != start_.term) add({region, start_.term});
}

void WriteNotes::add(const Note& note) try {
  static_assert(sizeof note == 24);
  latest_[note.region] = note.written_in;
  if (file_.get() < 0) open_file(O_CREAT);
  if (write(file_.get(), &note, sizeof note) != sizeof note) fail(FF_FULL, "/dev/shm is full");
} catch (const Error& error) {
  // Notes with a gap would vouch for a region that has been written.
  shm_unlink(name_.c_str());
  file_ = {};
  spdlog::warn("a restore may undo programs' writes unnoticed: {}", error.what());
}

}  // namespace ff
