// The wheel's `fairfetch` command. Only Python knows where the package is, but it ignores two
// signals as it starts, and forgets whether the caller did. So this tells __main__.py first.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>

int main(int /*argc*/, char** argv) {
  std::string ignored;
  for (const int number : {SIGPIPE, SIGXFSZ}) {
    struct sigaction action {};
    ::sigaction(number, nullptr, &action);
    if (action.sa_handler == SIG_IGN) ignored += std::to_string(number) + " ";
  }
  ::setenv("FAIRFETCH_IGNORED_SIGNALS", ignored.c_str(), 1);
  const auto script =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("fairfetch-python");
  ::execv(script.c_str(), argv);
  std::perror(("fairfetch: can't run " + script.string()).c_str());
  return 1;
}
