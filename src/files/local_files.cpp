#include "files/local_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "admin/crypto.h"
#include "base/error.h"
#include "base/files.h"
#include "files/draft.h"
#include "files/keyed_files.h"
#include "files/whole_transfers.h"
#include "table/npy_header.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kSpoolBytes = 1 << 20;
constexpr int kMaxLinks = 40;  // As in Linux.
constexpr std::string_view kDraftPrefix = ".fairfetch-get-";

}  // namespace

LocalPlace find_place(const std::string& name, int standard) {
  if (name == "-") return {name, {}, FileDescriptor(check_system(dup(standard), name))};
  fs::path path = fs::absolute(name);
  for (int links = 0; links < kMaxLinks; ++links) {
    const fs::path folder = fs::weakly_canonical(path.parent_path());
    path = folder / path.filename();
    if (folder.filename() == "fd" && folder.string().starts_with("/proc/")) {
      if (!fs::is_symlink(path)) fail(FF_INVALID, "{}: that descriptor is not open", name);
      if (!path.string().starts_with(fs::canonical("/proc/self").string() + "/"))
        return {name, path};
      return {name, path, FileDescriptor(check_system(dup(std::stoi(path.filename())), name))};
    }
    if (!fs::is_symlink(path)) return {name, path};
    path = folder / fs::read_symlink(path);
  }
  fail(FF_INVALID, "{}: too many levels of symbolic links", name);
}

Input::Input(LocalPlace place) : name_(std::move(place.name)), file_(std::move(place.descriptor)) {
  if (file_.get() < 0) file_ = FileDescriptor(check_system(open(name_.c_str(), O_RDONLY), name_));
  struct stat found {};
  check_system(fstat(file_.get(), &found), name_);
  size_bytes_ = found.st_size;
  const bool is_made_up = found.st_blocks == 0 && found.st_size <= getpagesize();
  if (!S_ISREG(found.st_mode) || is_made_up || lseek(file_.get(), 0, SEEK_CUR) != 0) spool();
}

std::size_t Input::row_bytes(std::size_t stated) const {
  std::string start(kMaxNpyHeaderBytes, '\0');
  start.resize(
      check_system(read_fully(file_.get(), std::as_writable_bytes(std::span(start)), 0), name_));
  if (const std::size_t keyed = keyed_block_bytes(std::as_bytes(std::span(start)))) {
    if (stated != 0) fail(FF_INVALID, "{} is a keyed table, which says what its rows are", name_);
    return keyed;
  }
  const std::size_t found = npy_row_bytes(start, size_bytes_);
  if (stated == 0 || stated == found) return found;
  if (found != 0) {
    fail(FF_INVALID, "{} is a .npy file with rows of {} bytes, not {}", name_, found, stated);
  }
  if (size_bytes_ % stated != 0) {
    fail(FF_INVALID, "{} has {} bytes, which are not whole rows of {}", name_, size_bytes_, stated);
  }
  return stated;
}

void Input::read(std::uint64_t offset, std::span<std::byte> out) const {
  if (check_system(read_fully(file_.get(), out, static_cast<off_t>(offset)), name_) !=
      std::ssize(out)) {
    fail(FF_INVALID, "{} got shorter while it was being read", name_);
  }
}

void Input::spool() {
  std::string path = fs::temp_directory_path() / "fairfetch-put-XXXXXX";
  FileDescriptor copy(check_system(mkstemp(path.data()), path));
  unlink(path.c_str());
  std::vector<std::byte> buffer(kSpoolBytes);
  size_bytes_ = 0;
  while (const std::size_t got = check_system(read_fully(file_.get(), buffer), name_)) {
    check_system(write_fully(copy.get(), std::span(buffer).first(got)), path);
    size_bytes_ += got;
  }
  file_ = std::move(copy);
}

Output::Output(LocalPlace place)
    : name_(std::move(place.name)),
      target_(std::move(place.path)),
      file_(std::move(place.descriptor)) {
  if (file_.get() >= 0) return;
  struct stat old {};
  const bool exists = lstat(target_.c_str(), &old) == 0;
  if (exists && !S_ISREG(old.st_mode)) {
    file_ = FileDescriptor(check_system(open(name_.c_str(), O_WRONLY | O_APPEND), name_));
    return;
  }
  if (exists) check_system(access(name_.c_str(), W_OK), name_);
  const fs::path draft = target_.parent_path() / fmt::format("{}{:x}", kDraftPrefix, random_id());
  file_ = make_draft(draft, target_, name_);
  draft_ = draft;
  flock(file_.get(), LOCK_EX);
}

Output::~Output() {
  if (!draft_.empty()) unlink(draft_.c_str());
}

void Output::append(Bytes bytes) const { check_system(write_fully(file_.get(), bytes), name_); }

void Output::commit() {
  if (draft_.empty()) return;
  check_system(fsync(file_.get()), name_);
  check_system(rename(draft_.c_str(), target_.c_str()), name_);
  draft_.clear();
  sync_name(file_.get(), target_);
}

void Output::sweep(const fs::path& folder) {
  for (const fs::path& path : fs::directory_iterator(folder)) {
    if (!path.filename().string().starts_with(kDraftPrefix)) continue;
    const FileDescriptor file(open(path.c_str(), O_WRONLY | O_NONBLOCK | O_NOFOLLOW));
    if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) unlink(path.c_str());
  }
}

}  // namespace ff
