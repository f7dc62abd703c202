#include "mapping/launch.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/error.h"

namespace ff::paging {
namespace {

namespace fs = std::filesystem;

void raise_limit(__rlimit_resource resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(resource, &limit);
}

// A pipe must see its end when the program closes it.
void let_go_of_inherited_descriptors() {
  const FileDescriptor null(::open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const auto& entry : fs::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if (descriptor != STDERR_FILENO && ::fcntl(descriptor, F_GETFD) == 0) {
      ::dup2(null.get(), descriptor);
    }
  }
}

bool adopts_orphans() {
  int is_subreaper = 0;
  ::prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper);
  return is_subreaper != 0 || ::getpid() == 1;
}

// Empty if it can't be read.
std::string read_all(const fs::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

// Zero for a process that has ended.
int count_filters(const fs::path& process) {
  constexpr std::string_view kField = "\nSeccomp_filters:";
  const std::string status = read_all(process / "status");
  const std::size_t at = status.find(kField);
  if (at == std::string::npos || status.find("\nState:\tZ") != std::string::npos) return 0;
  return std::stoi(status.substr(at + kField.size()));
}

// A process shows neither an environment nor arguments in the middle of an exec, or of its end.
bool is_fenced_with(const fs::path& process, std::string_view entry, int own_filters) {
  constexpr int kMostLooks = 1000;
  for (int looks = 0; looks < kMostLooks && count_filters(process) > own_filters; ++looks) {
    std::string environment = read_all(process / "environ");
    if (environment.empty() && read_all(process / "cmdline").empty()) {
      ::usleep(1000);
      continue;
    }
    if (environment.empty()) environment = read_all(process / "environ");
    return environment.find(entry) != std::string::npos;
  }
  return false;
}

}  // namespace

// The process in between ends with no signal, so only a wait with __WALL sees it. It stays as the
// pager's parent if that would else come back to the program as an orphan.
bool detach() {
  const bool stays = adopts_orphans();
  const auto between = static_cast<pid_t>(
      check_system(::syscall(SYS_clone, 0L, 0L, 0L, 0L, 0L), "can't start the pager", FF_LIMIT));
  if (between != 0) {
    if (!stays) TEMP_FAILURE_RETRY(::waitpid(between, nullptr, __WALL));
    return false;
  }
  if (::getpid() == 1) {  // The namespace would end with this process.
    fail(FF_INVALID, "the pager can't start in an empty PID namespace: give unshare --fork");
  }
  sigset_t all;
  sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, nullptr);
  ::setsid();
  const pid_t pager = check_system(::fork(), "can't start the pager", FF_LIMIT);
  if (pager != 0) {
    ::close_range(0, ~0U, 0);
    if (stays) ::waitpid(pager, nullptr, 0);
    ::_exit(0);
  }
  for (const auto resource : {RLIMIT_NOFILE, RLIMIT_FSIZE}) raise_limit(resource);
  let_go_of_inherited_descriptors();
  return true;
}

void become(std::vector<std::string> command) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  ::execvp(arguments[0], arguments.data());
  fail(FF_INVALID, "can't run {}: {}", command[0], std::generic_category().message(errno));
}

FileDescriptor watch_process(pid_t process) {
  return FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, process, 0)));
}

FileDescriptor watch_any_process_with(std::string_view entry) {
  const int own_filters = count_filters("/proc/self");
  std::error_code ignored;
  for (const auto& folder : fs::directory_iterator("/proc", ignored)) {
    pid_t process = 0;
    if (std::istringstream(folder.path().filename()) >> process &&
        is_fenced_with(folder.path(), entry, own_filters)) {
      if (FileDescriptor found = watch_process(process); found.get() >= 0) return found;
    }
  }
  return {};
}

}  // namespace ff::paging
