// A file that is open for writing. Versions are sealed, so its bytes gather in a nameless file in
// $TMPDIR, and each publication makes a whole new version.
#pragma once

#include <atomic>
#include <mutex>

#include "base/errno_error.h"
#include "base/file_descriptor.h"
#include "base/types.h"
#include "mount/store.h"

namespace ff::mount {

// Thread-safe.
class Draft {
 public:
  // It starts with the bytes of `base`, which is null for a new file.
  Draft(const Store& store, std::string path, Version base);

  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }
  // Those that a publication has refused don't count, since their writer has been told so.
  [[nodiscard]] bool has_changes() const { return state_ == State::kChanged; }
  // Whether it has changes, or else the bytes of its name's latest version.
  bool is_current();

  std::size_t read(std::uint64_t offset, std::span<std::byte> out);
  // Returns how many it has taken, which is fewer if $TMPDIR fills up. If it throws, it took none.
  std::size_t write(std::uint64_t offset, Bytes bytes);
  void resize(std::uint64_t size_bytes);
  // Does nothing if it is published or has no name. After a failure it can be tried again.
  void publish();
  // The version that has its name now, or null.
  Version latest();
  // Calls `change` while no publication runs, and then takes the path. An empty one is no name.
  void move(std::string path, const std::function<void()>& change);

 private:
  enum class State : std::uint8_t { kPublished, kChanged, kRefused };

  // Copies so much of the base to the file. A draft that is never changed needs neither.
  void take_base(std::uint64_t kept_bytes);

  const Store& store_;
  std::atomic<std::uint64_t> size_bytes_;
  std::atomic<State> state_;

  std::mutex mutex_;
  std::string path_;
  std::uint64_t version_id_;  // Of the base, or of the last publication.
  Version base_;
  FileDescriptor file_;
};

}  // namespace ff::mount
