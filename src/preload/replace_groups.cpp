// Takes the terminal along when the program makes the process group that it would have had.
#include <sys/syscall.h>

#include <charconv>
#include <string_view>

#include "mapping/terminal.h"
#include "preload/next.h"

namespace ff::paging {
namespace {

pid_t leader = 0;

// Before the program can change its environment.
__attribute__((constructor)) void find_leader() {
  if (const char* variable = std::getenv(kLeaderVariable)) {
    const std::string_view text = variable;
    std::from_chars(text.begin(), text.end(), leader);
  }
}

}  // namespace

FF_REPLACE int setpgid(pid_t process, pid_t group) noexcept {
  const pid_t before = ::getpgrp();
  if (::syscall(SYS_setpgid, process, group) != 0) return -1;
  if (::getpid() == leader && ::getpgrp() == leader && before == ::getppid()) {
    const int saved = errno;
    pass_terminal(before, leader);
    errno = saved;
  }
  return 0;
}

FF_REPLACE int setpgrp() noexcept { return setpgid(0, 0); }

}  // namespace ff::paging
