#include "cli/command.h"

#include <fmt/core.h>

#include <span>
#include <system_error>

#include "base/standard_streams.h"

namespace ff {
namespace {

// The parser reports what is missing before what it could not place, which is the real mistake.
// What follows "--" is another program's.
std::string find_mistake(const CLI::App& app, const CLI::ParseError& error,
                         std::span<char*> words) {
  const std::vector<std::string> unknown = app.remaining(true);
  for (const std::string_view word : words) {
    if (word == "--") break;
    if (std::ranges::count(unknown, word) != 0) return fmt::format("unknown argument '{}'", word);
  }
  return error.what();
}

// By itself the parser reads "010" as 8, and "", as from an unset variable, as 0.
// Numbers are known by their types' names, so label one with `option_text`, and not `type_name`.
void make_numbers_decimal(CLI::App& app) {
  const CLI::Validator decimal(
      [](std::string& word) {
        while (word.size() > 1 && word[0] == '0' && std::isdigit(word[1]) != 0) word.erase(0, 1);
        return word.empty() ? "a number is needed" : "";
      },
      "");
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name();
    if (type.starts_with("INT") || type.starts_with("UINT") || type.starts_with("FLOAT"))
      option->transform(decimal);
  }
  for (CLI::App* command : app.get_subcommands({})) make_numbers_decimal(*command);
}

void finish_output() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
    throw std::runtime_error("the command ran, but its output could not be written");
}

// The standard library's own words for these name neither the cause nor the cure.
const char* describe(const std::exception& error) {
  const auto* system = dynamic_cast<const std::system_error*>(&error);
  if (system != nullptr && system->code() == std::errc::resource_unavailable_try_again) {
    return "can't start a thread: raise the limit on threads, data or addresses";
  }
  if (dynamic_cast<const std::bad_alloc*>(&error) != nullptr) {
    return "out of memory: raise the limit on data or addresses";
  }
  return error.what();
}

}  // namespace

// Errors go through stdio, since fmt throws once the reader of a pipe has gone.
int Command::run(int argc, char** argv) {
  try {
    reserve_standard_streams();
    CLI::App app("A prefetch service for disaggregated memory.", "fairfetch");
    app.set_version_flag("--version", FAIRFETCH_VERSION);
    app.require_subcommand(1);
    for (const Command* command = first; command != nullptr; command = command->next_) {
      command->adder_(app);
    }
    make_numbers_decimal(app);
    try {
      app.parse(argc, argv);
      finish_output();
      return 0;
    } catch (const CLI::Success& request) {
      return app.exit(request);
    } catch (const CLI::ParseError& error) {
      const std::string mistake = find_mistake(app, error, {argv + 1, argv + argc});
      std::fprintf(stderr, "fairfetch: %s (see --help)\n", mistake.c_str());
      return 2;
    }
  } catch (const std::exception& error) {
    std::fprintf(stderr, "fairfetch: %s\n", describe(error));
    return 1;
  }
}

}  // namespace ff
