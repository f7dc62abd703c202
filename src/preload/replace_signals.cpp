// The fence turns a direct drop of far pages into SIGSYS. This library's handler makes the call,
// and passes every other SIGSYS on as the program has asked, so that the program sees no
// difference.
#include <ucontext.h>

#include "preload/far.h"
#include "preload/replace_mmap.h"

namespace ff::paging {
namespace {

using Handler = void (*)(int, siginfo_t*, void*);
using Action = struct sigaction;

bool is_catching = false;
// They count only while `pass_to_program` is in place. A child of vfork shares them, and may set
// its signals back to their defaults.
std::atomic<Handler> programs_handler;
std::atomic<int> programs_flags;

// False if the signal has another cause.
bool make_trapped_drop(const siginfo_t& cause, void* context) {
  constexpr int kFromFilter = 1;  // SYS_SECCOMP, which Debian 12's C library lacks.
  if (cause.si_code != kFromFilter || cause.si_errno != kDropTrap) return false;
  mcontext_t& machine = static_cast<ucontext_t*>(context)->uc_mcontext;
#ifdef __x86_64__
  const Arguments words{machine.gregs[REG_RDI], machine.gregs[REG_RSI], machine.gregs[REG_RDX]};
  auto& result = machine.gregs[REG_RAX];
#else
  const Arguments words{long(machine.regs[0]), long(machine.regs[1]), long(machine.regs[2])};
  auto& result = machine.regs[0];
#endif
  const int saved = errno;
  result = drop_directly(words) == 0 ? 0 : -errno;
  errno = saved;
  return true;
}

void pass_to_program(int number, siginfo_t* cause, void* context) {
  if (!make_trapped_drop(*cause, context)) programs_handler.load()(number, cause, context);
}

void pass_to_default(int number, siginfo_t* cause, void* context) {
  if (make_trapped_drop(*cause, context)) return;
  next().signal(number, SIG_DFL);
  std::raise(number);
}

// An ignored signal stays so, since later programs inherit that.
Action with_own_handler(Action action) {
  if (action.sa_handler == SIG_IGN) return action;
  if (action.sa_handler == SIG_DFL) {
    action.sa_flags = SA_ONSTACK | SA_NODEFER;
    action.sa_sigaction = pass_to_default;
  } else {
    programs_flags = action.sa_flags;
    programs_handler = std::exchange(action.sa_sigaction, pass_to_program);
  }
  action.sa_flags |= SA_SIGINFO;
  return action;
}

Action as_the_program_set(Action action) {
  if (action.sa_sigaction == pass_to_default) return {};
  if (action.sa_sigaction != pass_to_program) return action;
  action.sa_sigaction = programs_handler;
  action.sa_flags = programs_flags;
  return action;
}

int set_action(const Action* wanted, Action* before) {
  Action installed{};
  next().sigaction(SIGSYS, nullptr, &installed);
  const Action seen = as_the_program_set(installed);
  if (wanted != nullptr) {
    installed = with_own_handler(*wanted);
    if (next().sigaction(SIGSYS, &installed, nullptr) != 0) return -1;
  }
  if (before != nullptr) *before = seen;
  return 0;
}

}  // namespace

void catch_direct_drops() {
  Action action{};
  is_catching = set_action(nullptr, &action) == 0 && set_action(&action, nullptr) == 0;
}

FF_REPLACE int sigaction(int number, const Action* wanted, Action* before) noexcept {
  return number == SIGSYS && is_catching ? set_action(wanted, before)
                                         : next().sigaction(number, wanted, before);
}

FF_REPLACE sighandler_t signal(int number, sighandler_t handler) noexcept {
  if (number != SIGSYS || !is_catching || handler == SIG_ERR) return next().signal(number, handler);
  Action action{};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART;
  return set_action(&action, &action) == 0 ? action.sa_handler : SIG_ERR;
}

}  // namespace ff::paging
