// Each command has a file of its own, which ends with
//
//   const Command kName(add_name);
//
// A command fails by throwing: run prints the message, and exits with 1.
#pragma once

#include <CLI/CLI.hpp>

namespace ff {

class Command {
 public:
  // Adds a subcommand, with a callback that runs it.
  using Adder = void (*)(CLI::App& app);

  explicit Command(Adder adder) noexcept : adder_(adder) { first = this; }

  // Runs the command that the words name, and returns the exit status.
  static int run(int argc, char** argv);

 private:
  static inline const Command* first = nullptr;
  Adder adder_;
  const Command* next_ = first;
};

}  // namespace ff
