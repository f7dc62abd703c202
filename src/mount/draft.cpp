#include "mount/draft.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <filesystem>

#include "files/whole_transfers.h"

namespace ff::mount {
namespace {

constexpr std::size_t kCopyBytes = 1 << 20;

FileDescriptor nameless_file() {
  const std::filesystem::path folder = std::filesystem::temp_directory_path();
  return FileDescriptor(check_errno(open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600)));
}

void read_at(const FileDescriptor& file, std::uint64_t offset, std::span<std::byte> out) {
  const ssize_t got = check_errno(read_fully(file.get(), out, static_cast<off_t>(offset)));
  if (got != std::ssize(out)) throw_errno(EIO);
}

}  // namespace

Draft::Draft(const Store& store, std::string path, Version base)
    : store_(store),
      size_bytes_(base ? base->info().size_bytes : 0),
      state_(base ? State::kPublished : State::kChanged),
      path_(std::move(path)),
      version_id_(base ? base->id() : 0),
      base_(std::move(base)) {}

bool Draft::is_current() {
  const std::scoped_lock lock(mutex_);
  if (path_.empty()) return false;
  if (state_ != State::kPublished) return has_changes();
  const Version latest = store_.open(path_);
  return latest && latest->id() == version_id_;
}

void Draft::take_base(std::uint64_t kept_bytes) {
  if (file_.get() >= 0) return;
  FileDescriptor copy = nameless_file();
  kept_bytes = std::min(kept_bytes, size_bytes());
  std::vector<std::byte> bytes(std::min(kCopyBytes, kept_bytes));
  for (std::uint64_t offset = 0; offset < kept_bytes; offset += bytes.size()) {
    check_errno(
        write_fully(copy.get(), std::span(bytes).first(read_version(*base_, offset, bytes))));
  }
  file_ = std::move(copy);
  base_.reset();
}

std::size_t Draft::read(std::uint64_t offset, std::span<std::byte> out) {
  const std::scoped_lock lock(mutex_);
  if (base_) return read_version(*base_, offset, out);
  out = out.first(std::min(out.size(), size_bytes() - std::min(size_bytes(), offset)));
  read_at(file_, offset, out);
  return out.size();
}

std::size_t Draft::write(std::uint64_t offset, Bytes bytes) {
  const std::scoped_lock lock(mutex_);
  take_base(size_bytes());
  const std::size_t written =
      check_errno(pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
  state_ = State::kChanged;
  size_bytes_ = std::max(size_bytes(), offset + written);
  return written;
}

void Draft::resize(std::uint64_t size_bytes) {
  const std::scoped_lock lock(mutex_);
  take_base(size_bytes);
  check_errno(ftruncate(file_.get(), static_cast<off_t>(size_bytes)));
  state_ = State::kChanged;
  size_bytes_ = size_bytes;
}

void Draft::publish() {
  const std::scoped_lock lock(mutex_);
  if (state_ == State::kPublished || path_.empty()) return;
  absl::Cleanup refusal = [&] { state_ = State::kRefused; };
  version_id_ = store_.publish(path_, /*replaces=*/true, size_bytes(),
                               std::bind_front(read_at, std::cref(file_)));
  std::move(refusal).Cancel();
  state_ = State::kPublished;
}

Version Draft::latest() {
  const std::scoped_lock lock(mutex_);
  return path_.empty() ? nullptr : store_.open(path_);
}

void Draft::move(std::string path, const std::function<void()>& change) {
  const std::scoped_lock lock(mutex_);
  change();
  path_ = std::move(path);
}

}  // namespace ff::mount
