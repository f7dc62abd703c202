#include "mapping/last_thread.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <charconv>
#include <string_view>

namespace ff::paging {
namespace {

constexpr int kLookPeriodMs = 250;

// Numbered as in proc(5), in what follows the name.
int field(std::string_view fields, int number) {
  for (int at = 3; at < number; ++at) fields.remove_prefix(fields.find(' ') + 1);
  int value = 0;
  std::from_chars(fields.begin(), fields.end(), value);
  return value;
}

}  // namespace

// glibc exports it for debuggers. Linking to it would tie the package to one build of glibc.
unsigned count_threads(int change) {
  static auto* const count = static_cast<unsigned*>(::dlsym(RTLD_DEFAULT, "__nptl_nthreads"));
  return count != nullptr ? std::atomic_ref(*count) += change : 0;
}

LastThreadWatch::LastThreadWatch() : stat_(::open("/proc/self/stat", O_RDONLY | O_CLOEXEC)) {}

void LastThreadWatch::await(const FileDescriptor& descriptor) const {
  constexpr int kThreads = 20;
  constexpr int kExitCode = 52;
  for (pollfd awaited{descriptor.get(), POLLIN}; ::poll(&awaited, 1, kLookPeriodMs) <= 0;) {
    std::array<char, 2048> line;
    const ssize_t length = ::pread(stat_.get(), line.data(), line.size(), 0);
    if (length <= 0) return;
    std::string_view fields(line.data(), length);
    fields.remove_prefix(fields.rfind(')') + 2);
    // The first thread is counted until the process ends.
    if (fields.starts_with('Z') && field(fields, kThreads) == 2) {
      const int status = field(fields, kExitCode);
      ::_exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
    }
  }
}

}  // namespace ff::paging
