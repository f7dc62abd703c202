#include "mapping/last_thread.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <charconv>
#include <string_view>
#include <thread>

#include "mapping/readable.h"

namespace ff::paging {
namespace {

constexpr timespec kLookPeriod{.tv_nsec = 250'000'000};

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

// The caller may be uncounted itself, and the program's last thread may end meanwhile.
void start_uncounted(const std::function<void()>& start) {
  const bool was_running = count_threads(1) > 1;
  try {
    start();
  } catch (const std::exception&) {
    count_threads(-1);
    throw;
  }
  if (count_threads(-2) == 0 && was_running) std::thread([] {}).detach();  // That one calls exit.
}

// If the count was zero, this thread ends during exit, and must not call that again.
Uncounted::~Uncounted() {
  if (count_threads(1) == 1) count_threads(1);
}

LastThreadWatch::LastThreadWatch() : stat_(::open("/proc/self/stat", O_RDONLY | O_CLOEXEC)) {}

bool LastThreadWatch::await(const FileDescriptor& descriptor) const {
  constexpr int kThreads = 20;
  constexpr int kExitCode = 52;
  pollfd awaited{descriptor.get(), POLLIN};
  if (await_readable({&awaited, 1}, &kLookPeriod)) return true;
  std::array<char, 2048> line;
  const ssize_t length = ::pread(stat_.get(), line.data(), line.size(), 0);
  if (length <= 0) return false;
  std::string_view fields(line.data(), length);
  fields.remove_prefix(fields.rfind(')') + 2);
  // The first thread is counted until the process ends.
  if (fields.starts_with('Z') && field(fields, kThreads) == 2) {
    const int status = field(fields, kExitCode);
    ::_exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
  }
  return false;
}

}  // namespace ff::paging
