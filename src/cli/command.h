// Each command has a file of its own, which ends with
//
//   const Command kName(add_name);
//
// A command fails by throwing: main prints the message, and exits with 1.
#pragma once

#include <CLI/CLI.hpp>

namespace ff {

class Command {
 public:
  // Adds a subcommand, with a callback that runs it.
  using Adder = void (*)(CLI::App& app);

  explicit Command(Adder adder) noexcept : adder_(adder) { first = this; }

  static void add_all(CLI::App& app) {
    for (const Command* command = first; command != nullptr; command = command->next_) {
      command->adder_(app);
    }
  }

 private:
  static inline const Command* first = nullptr;
  Adder adder_;
  const Command* next_ = first;
};

}  // namespace ff
