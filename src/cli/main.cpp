// fairfetch: the daemons and the operator's commands. Those that measure and check are in a program
// of their own beside this one, so that no daemon carries them.
#include <unistd.h>

#include <filesystem>

#include "cli/command.h"

namespace {

constexpr auto kLabCommands = std::to_array<std::pair<std::string_view, const char*>>(
    {{"bench", "Replay a scenario on real processes"},
     {"drill", "Stage one failure on real processes, and check the promises"},
     {"sim", "Replay a scenario in the simulator"}});

void list_lab_commands(CLI::App& app) {
  for (const auto& [name, description] : kLabCommands) {
    app.add_subcommand(std::string(name), description);
  }
}

const ff::Command kLab(list_lab_commands);

}  // namespace

int main(int argc, char** argv) {
  const auto is_named = [&](const auto& command) { return command.first == argv[1]; };
  if (argc < 2 || std::ranges::none_of(kLabCommands, is_named)) return ff::Command::run(argc, argv);
  const auto lab =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("fairfetch-lab");
  execv(lab.c_str(), argv);
  std::perror(("fairfetch: can't run " + lab.string()).c_str());
  return 1;
}
