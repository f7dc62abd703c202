// A Unix socket that keeps message boundaries and carries file descriptors.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "base/file_descriptor.h"
#include "base/types.h"

namespace ff {

class LocalSocket {
 public:
  static constexpr std::size_t kMaxMessageBytes = 65536;

  struct Packet {
    std::string bytes;
    std::vector<FileDescriptor> files;
  };

  // Replaces whatever is at the path. Anyone who can reach it may connect.
  static LocalSocket listen(const std::filesystem::path& path);
  // Empty, with errno set, if nobody listens.
  static std::optional<LocalSocket> connect(const std::filesystem::path& path);
  // Tells the file at the path from those that had its place before, also with the same inode. All
  // zeros if there is none.
  using FileId = std::tuple<dev_t, ino_t, std::time_t, long>;
  static FileId file_at(const std::filesystem::path& path);
  // Empty once it has been shut down.
  [[nodiscard]] std::optional<LocalSocket> accept() const;

  // Never blocks. False if the peer has gone, or does not read.
  [[nodiscard]] bool send(std::string_view bytes, std::span<const int> files = {}) const;
  // Waits for room. False if the peer has gone.
  [[nodiscard]] bool send_patiently(std::string_view bytes) const;
  // Until there is a message, or the peer has gone. False if the time runs out. It looks even if
  // there is no time.
  [[nodiscard]] bool wait(Nanos timeout_ns) const;
  // Empty if the peer has gone, or the time runs out.
  [[nodiscard]] std::optional<Packet> receive(Nanos timeout_ns) const;
  [[nodiscard]] bool has_hung_up() const;
  // The process that connected, or 0 if it is in a PID namespace that this one can't see into.
  [[nodiscard]] pid_t peer() const;
  [[nodiscard]] int fd() const { return fd_.get(); }
  // Wakes any thread that waits on it.
  void shut_down() const;

 private:
  explicit LocalSocket(int fd) : fd_(fd) {}

  FileDescriptor fd_;
};

}  // namespace ff
