#include "agent_daemon/term_record.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <bit>

#include "admin/crypto.h"
#include "agent_daemon/roll.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSharedMemory = "/dev/shm";

// A copy of the cluster in another folder has records of its own.
std::string prefix_of(const fs::path& directory) {
  const std::string folder = weakly_canonical(absolute(directory)) / "";
  return fmt::format("fairfetch-{:016x}-", hash_number(folder));
}

// It has a random part, so that no other user can take it first.
fs::path path_of(const fs::path& directory, std::uint64_t random, const std::string& ending) {
  return fmt::format("{}/{}{:016x}{}", kSharedMemory, prefix_of(directory), random, ending);
}

FileDescriptor create(const fs::path& path) {
  return FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
}

// Any user can make a file there.
FileDescriptor open_own(const fs::path& path) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  const bool is_own = fstat(file.get(), &status) == 0 && status.st_uid == geteuid();
  return is_own ? std::move(file) : FileDescriptor();
}

bool store(const FileDescriptor& file, const ServedTerm& served) {
  const auto bytes = std::bit_cast<std::array<char, sizeof served>>(served);
  return file.get() >= 0 && pwrite(file.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes);
}

// Releases with format 3 noted the terms in which regions that had outlived an agent were written.
ServedMap newest_in_old_notes(const FileDescriptor& notes, ServedMap newest) {
  struct {
    std::uint64_t region;
    Term term;
  } note{};
  while (read(notes.get(), &note, sizeof note) == sizeof note) {
    if (note.term.first > newest.epoch) newest = {note.term.first, note.term.id};
  }
  return newest;
}

}  // namespace

std::vector<fs::path> TermRecord::files_of(const fs::path& directory) {
  const std::string prefix = prefix_of(directory);
  std::error_code missing;
  std::vector<fs::path> files;
  for (const auto& entry : fs::directory_iterator(kSharedMemory, missing)) {
    if (entry.path().filename().string().starts_with(prefix)) files.push_back(entry);
  }
  return files;
}

void TermRecord::erase(const fs::path& directory) {
  if (is_anyone_on_rolls(directory)) return;
  for (const fs::path& file : files_of(directory)) unlink(file.c_str());
}

bool TermRecord::raise_flag(const fs::path& directory, const std::string& name) {
  return create(path_of(directory, random_id(), "-" + name)).get() >= 0;
}

std::vector<fs::path> TermRecord::flags(const fs::path& directory, const std::string& name) {
  std::vector<fs::path> files = files_of(directory);
  std::erase_if(files, [&](const fs::path& path) {
    return !path.string().ends_with("-" + name) || open_own(path).get() < 0;
  });
  return files;
}

TermRecord::TermRecord(const fs::path& directory, NodeId node) {
  const std::string ending = fmt::format("-{}.term", node);
  for (const fs::path& path : files_of(directory)) {
    if (path.string().ends_with(fmt::format("-{}.writes", node))) {
      found_.map = newest_in_old_notes(open_own(path), found_.map);
    }
    if (!path.string().ends_with(ending)) continue;
    FileDescriptor file = open_own(path);
    if (ServedTerm kept; read(file.get(), &kept, sizeof kept) == sizeof kept) {
      found_ = kept;
      file_ = std::move(file);
      return;
    }
  }
  found_.record = random_id();
  const fs::path path = path_of(directory, found_.record, ending);
  file_ = create(path);
  if (store(file_, found_)) return;
  spdlog::warn("can't write {}, which helps to tell a restore from a full stop: {}", path.string(),
               std::generic_category().message(errno));
  unlink(path.c_str());
  file_ = {};
  found_.record = 0;
}

// It overwrites memory that the file already has, so it needs no room.
void TermRecord::note(const ServedMap& map) {
  const std::lock_guard lock(mutex_);
  if (map.epoch <= noted_ || file_.get() < 0) return;
  // An older map would pass for the newest.
  if (!store(file_, {found_.record, map})) std::ignore = ftruncate(file_.get(), 0);
  noted_ = map.epoch;
}

}  // namespace ff
