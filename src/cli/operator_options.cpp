#include "cli/operator_options.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "base/directory.h"
#include "base/error.h"
#include "base/printable.h"
#include "base/size.h"
#include "cluster/own_addresses.h"

namespace ff {

std::filesystem::path local_cluster_file(std::string_view otherwise) {
  std::filesystem::path file = default_directory() / "cluster.toml";
  if (!std::filesystem::exists(file)) {
    fail(FF_NOT_FOUND, "there is no cluster in {}: `fairfetch cluster up` starts one{}",
         file.parent_path().string(), otherwise);
  }
  return file;
}

CLI::App* add_config_command(CLI::App& parent, const std::string& name,
                             const std::string& description,
                             std::function<void(const std::filesystem::path&)> action) {
  CLI::App* command = parent.add_subcommand(name, description);
  auto file = std::make_shared<std::string>();
  command->add_option("--config", *file, "The cluster file. Default: $FAIRFETCH_DIR/cluster.toml")
      ->envname("FAIRFETCH_CONFIG")
      ->check(CLI::ExistingFile.description(""))
      ->type_name("FILE");
  command->callback([file, action = std::move(action)] {
    constexpr std::string_view kOtherwise = ", or name a cluster file with --config";
    action(file->empty() ? local_cluster_file(kOtherwise) : std::filesystem::path(*file));
  });
  return command;
}

CLI::App* add_cluster_command(CLI::App& parent, const std::string& name,
                              const std::string& description,
                              std::function<void(const ClusterConfig&)> action) {
  return add_config_command(parent, name, description,
                            [action = std::move(action)](const std::filesystem::path& file) {
                              const ClusterConfig config = load_config(file);
                              require_own_addresses(config);
                              action(config);
                            });
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name,
                             std::optional<std::uint64_t>& bytes, const std::string& description) {
  const auto parse = [&bytes](const std::string& text) { bytes = parse_size(text); };
  return command.add_option_function<std::string>(name, parse, description)->type_name("SIZE");
}

void print_json(const nlohmann::json& value) {
  // JSON itself lets DEL and the controls from U+0080 through.
  const std::string text = value.dump(2, ' ', false, nlohmann::json::error_handler_t::replace);
  for (const auto line : std::views::split(text, '\n')) {
    fmt::print("{}\n", printable({line.begin(), line.end()}));
  }
}

}  // namespace ff
