// What the operator's commands share.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "config/config.h"

namespace ff {

// DIRECTORY/cluster.toml, for the default directory. Throws if there is none.
std::filesystem::path local_cluster_file(std::string_view otherwise = {});

// Adds a subcommand that takes --config FILE, and gives `action` the cluster file.
CLI::App* add_config_command(CLI::App& parent, const std::string& name,
                             const std::string& description,
                             std::function<void(const std::filesystem::path&)> action);

// The same, for an operator's `action` on that cluster.
CLI::App* add_cluster_command(CLI::App& parent, const std::string& name,
                              const std::string& description,
                              std::function<void(const ClusterConfig&)> action);

// Adds an option such as --quota 2GiB.
CLI::Option* add_size_option(CLI::App& command, const std::string& name,
                             std::optional<std::uint64_t>& bytes, const std::string& description);

void print_json(const nlohmann::json& value);

}  // namespace ff
