#include "mount/callers.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace ff::mount {
namespace {

namespace fs = std::filesystem;

// The kernel adds SIGKILL to any other signal that is going to kill.
constexpr std::array kEndingSignals{SIGKILL, SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGABRT};

fs::path folder_of(pid_t thread) { return fs::path("/proc") / std::to_string(thread); }

std::optional<std::uint64_t> number_after(std::string_view label, const fs::path& file, int base) {
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(label)) return std::stoull(line.substr(label.size()), nullptr, base);
  }
  return std::nullopt;
}

// Ask only about one that is ending, since that file can't be read while an exec closes
// descriptors.
bool was_killed(pid_t thread) {
  constexpr unsigned kSignaledFlag = 0x400;  // The kernel's PF_SIGNALED.
  constexpr int kFieldsBeforeFlags = 6;      // After the name.
  std::string line;
  std::getline(std::ifstream(folder_of(thread) / "stat"), line, '\0');
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  for (int skipped = 0; skipped < kFieldsBeforeFlags; ++skipped) fields >> line;
  unsigned flags = 0;
  fields >> flags;
  return (flags & kSignaledFlag) != 0;
}

}  // namespace

pid_t process_of(pid_t thread) {
  const auto process = number_after("Tgid:", folder_of(thread) / "status", 10);
  return static_cast<pid_t>(process.value_or(kUnknownCaller));
}

// It has given up its memory by the time that it closes its files.
bool is_exiting(pid_t thread) {
  return number_after("", folder_of(thread) / "statm", 10) == std::uint64_t{0};
}

std::optional<bool> is_told_to_end(pid_t thread) {
  const fs::path status = folder_of(thread) / "status";
  const auto own = number_after("SigPnd:", status, 16);
  const auto shared = number_after("ShdPnd:", status, 16);
  const auto blocked = number_after("SigBlk:", status, 16);
  const auto handled = number_after("SigCgt:", status, 16);
  if (!own || !shared || !blocked || !handled) return std::nullopt;
  if (is_exiting(thread) && was_killed(thread)) return true;
  // A handler may let its program go on. But Ctrl-C must end Python, which handles it.
  const std::uint64_t survived = *handled & ~(1ULL << (SIGINT - 1));
  const std::uint64_t waiting = (*own | *shared) & ~*blocked & ~survived;
  return std::ranges::any_of(kEndingSignals,
                             [&](int number) { return (waiting >> (number - 1) & 1) != 0; });
}

// Following the links in fd/ would ask other filesystems, and may wait for an exec to finish.
bool has_open(pid_t thread, std::uint64_t inode, int mode) {
  std::error_code error;
  for (fs::directory_iterator each(folder_of(thread) / "fdinfo", error); each != end(each);
       each.increment(error)) {
    if (number_after("ino:", *each, 10) != inode) continue;
    const auto flags = static_cast<int>(number_after("flags:", *each, 8).value_or(0));
    if ((flags & kModeFlags) == mode) return true;
  }
  return false;
}

bool are_of_one_process(pid_t thread, pid_t other) {
  return access((folder_of(thread) / "task" / std::to_string(other)).c_str(), F_OK) == 0;
}

}  // namespace ff::mount
