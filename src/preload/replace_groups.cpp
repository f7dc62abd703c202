// Where `run` leads the job's process group, the program would have, and may take its own id for
// the group's. If it asks for that group, it gets a new one and takes the terminal along, unless
// the other commands of a pipeline need that too.
#include <sys/syscall.h>

#include <cerrno>

#include "mapping/terminal.h"
#include "preload/next.h"

namespace ff::paging {
namespace {

pid_t job_group = 0;
bool is_alone = false;
pid_t leader = 0;

// Before the program can change its environment.
__attribute__((constructor)) void find_leader() {
  char* text = std::getenv(kLeaderVariable);
  if (text == nullptr) return;
  const auto number = [&] { return static_cast<pid_t>(std::strtol(text, &text, 10)); };
  job_group = number();
  is_alone = number() != 0;
  leader = number();
}

pid_t real_group(pid_t group) {
  if (leader <= 0 || group != leader) return group;
  const int saved = errno;
  const bool exists = ::syscall(SYS_kill, -group, 0) == 0 || errno != ESRCH;
  errno = saved;
  return exists ? group : job_group;
}

}  // namespace

FF_REPLACE int setpgid(pid_t process, pid_t group) noexcept {
  const pid_t before = ::getpgrp();
  const pid_t moved = process != 0 ? process : ::getpid();
  if (moved != leader) group = real_group(group);
  const int saved = errno;
  const bool takes_lead = moved == leader && ::getpid() == leader &&
                          (group == 0 || group == leader) && before == job_group;
  if (::syscall(SYS_setpgid, process, group) != 0) return -1;
  if (takes_lead && is_alone) pass_terminal(before, leader);
  errno = saved;
  return 0;
}

FF_REPLACE int setpgrp() noexcept { return setpgid(0, 0); }

FF_REPLACE int kill(pid_t process, int signal) noexcept {
  return next().kill(process == -leader ? -real_group(leader) : process, signal);
}

FF_REPLACE int killpg(pid_t group, int signal) noexcept {
  return next().killpg(real_group(group), signal);
}

FF_REPLACE int tcsetpgrp(int terminal, pid_t group) noexcept {
  return next().tcsetpgrp(terminal, real_group(group));
}

}  // namespace ff::paging
