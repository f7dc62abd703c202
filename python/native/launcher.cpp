// The wheel's `fairfetch` command. Only Python knows where the package is, but on the way to it the
// caller's state is lost: Python ignores two signals, and the shell that pip uses for a long path
// or one with a space resets others and drops variables. So this writes it down for __main__.py.
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

// The numbers of the ignored signals and then each variable, with a zero byte before each variable.
std::string callers_state() {
  std::string state;
  for (int number = 1; number < NSIG; ++number) {
    struct sigaction action {};
    ::sigaction(number, nullptr, &action);
    if (action.sa_handler == SIG_IGN) state += std::to_string(number) + " ";
  }
  for (char** entry = environ; *entry != nullptr; ++entry) (state += '\0') += *entry;
  return state;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const auto script =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("fairfetch-python");
  const std::string state = callers_state();
  const int file = ::memfd_create("fairfetch-caller", 0);
  if (file >= 0 && ::pwrite(file, state.data(), state.size(), 0) == std::ssize(state)) {
    ::setenv("FAIRFETCH_CALLER", std::to_string(file).c_str(), 1);
    ::execv(script.c_str(), argv);
  }
  std::perror(("fairfetch: can't run " + script.string()).c_str());
  return 1;
}
