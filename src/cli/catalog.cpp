// fairfetch tenant and region.
#include <nlohmann/json.hpp>

#include "admin/crypto.h"
#include "base/error.h"
#include "base/size.h"
#include "base/table.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "cluster/operator_client.h"

namespace ff {
namespace {

struct CatalogArguments {
  std::string tenant;
  std::string region;
  std::optional<RegionId> region_id;
  std::set<NodeId> kept_for;
  TenantSettings settings;
  bool new_credential = false;
  bool delete_regions = false;
  bool write = false;
  bool json = false;
};

using Action = void (*)(const OperatorClient&, const CatalogArguments&);

void add_tenant(const OperatorClient& cluster, const CatalogArguments& arguments) {
  fmt::print("{}\n", cluster.add_tenant(arguments.tenant, arguments.settings));
}

void set_tenant(const OperatorClient& cluster, const CatalogArguments& arguments) {
  TenantSettings settings = arguments.settings;
  if (arguments.new_credential) settings.credential = random_token();
  if (!settings.weight && !settings.quota_bytes && !settings.credential) {
    fail(FF_INVALID, "say what to change: --weight, --quota or --new-credential");
  }
  const auto print_credential = [&] {
    if (settings.credential) fmt::print("{}\n", *settings.credential);
  };
  try {
    cluster.set_tenant(arguments.tenant, settings);
  } catch (const Error& error) {
    if (std::string_view(error.what()).starts_with(kChangeIsMade)) print_credential();
    throw;
  }
  print_credential();
}

void remove_tenant(const OperatorClient& cluster, const CatalogArguments& arguments) {
  cluster.remove_tenant(arguments.tenant, arguments.delete_regions);
}

void list_tenants(const OperatorClient& cluster, const CatalogArguments& arguments) {
  const Json tenants = cluster.tenants();
  if (arguments.json) return print_json(tenants);
  Table table;
  table.rows.push_back({"tenant", "id", "weight", "used", "quota", "grants"});
  for (const Json& tenant : tenants) {
    table.rows.push_back({tenant["name"], tenant["id"].dump(), tenant["weight"].dump(),
                          format_size(tenant["used_bytes"]),
                          tenant["quota_bytes"] == 0 ? "none" : format_size(tenant["quota_bytes"]),
                          std::to_string(tenant["grants"].size())});
  }
  fmt::print("{}", format_table(table));
}

void list_regions(const OperatorClient& cluster, const CatalogArguments& arguments) {
  const Json regions = cluster.regions();
  if (arguments.json) return print_json(regions);
  Table table;
  table.rows.push_back(
      {"region", "id", "kind", "size", "servers", "lost blocks", "hidden on node"});
  for (const Json& region : regions) {
    table.rows.push_back(
        {region["tenant"].get<std::string>() + "/" + region["name"].get<std::string>(),
         region["id"].dump(),
         region["kind"].get<std::string>() + (region["replaced"] ? ", replaced" : ""),
         format_size(region["size_bytes"]), std::to_string(region["servers"].size()),
         region["lost_blocks"].dump(), region["published"] ? "" : region["node"].dump()});
  }
  fmt::print("{}", format_table(table));
}

void delete_region(const OperatorClient& cluster, const CatalogArguments& arguments) {
  if (!arguments.kept_for.empty()) {
    const std::size_t count = cluster.remove_versions_kept_for(arguments.kept_for);
    return fmt::print("Deleted {} replaced version{}.\n", count, count == 1 ? "" : "s");
  }
  if (arguments.region_id) {
    const auto is_it = [&](const Json& region) { return region["id"] == *arguments.region_id; };
    if (std::ranges::none_of(cluster.regions_after(*arguments.region_id - 1), is_it)) {
      fail(FF_NOT_FOUND, "no region has id {}", *arguments.region_id);
    }
    return cluster.remove_region(*arguments.region_id);
  }
  if (arguments.region.empty()) fail(FF_INVALID, "name a region, or give its --id");
  const auto [owner, name] = cluster.locate(arguments.region);
  cluster.remove_region(owner, name);
}

void set_permission(const OperatorClient& cluster, const CatalogArguments& arguments,
                    Permission permission) {
  const auto [owner, name] = cluster.locate(arguments.region);
  if (cluster.grant(owner, name, arguments.tenant, permission)) return;
  fmt::print(stderr, "no right has changed: tenant '{}' had {} to '{}/{}'\n", arguments.tenant,
             permission == Permission::kNone ? "no right" : "that right", owner, name);
}

void grant(const OperatorClient& cluster, const CatalogArguments& arguments) {
  set_permission(cluster, arguments, arguments.write ? Permission::kWrite : Permission::kRead);
}

void revoke(const OperatorClient& cluster, const CatalogArguments& arguments) {
  set_permission(cluster, arguments, Permission::kNone);
}

class CatalogCommands {
 public:
  void add_tenant_commands(CLI::App& app) {
    CLI::App& group = *app.add_subcommand("tenant", "Manage tenants")->require_subcommand(1);
    with_settings(add(group, "add", "Add a tenant, and print its credential", add_tenant));
    with_settings(add(group, "set", "Change a tenant, while its jobs run", set_tenant))
        .add_flag("--new-credential", arguments_->new_credential,
                  "Replace it, and print the new one");
    with_tenant(add(group, "remove", "Remove a tenant", remove_tenant))
        .add_flag("--delete-regions", arguments_->delete_regions, "Delete its regions too");
    with_json(add(group, "list", "List the tenants", list_tenants));
  }

  void add_region_commands(CLI::App& app) {
    CLI::App& group = *app.add_subcommand("region", "Manage regions")->require_subcommand(1);
    with_json(add(group, "list", "List every tenant's regions", list_regions));
    CLI::App& remove = add(group, "delete", "Delete a region", delete_region);
    CLI::Option* name = remove.add_option("REGION", arguments_->region, "TENANT/NAME");
    CLI::Option* id =
        remove.add_option("--id", arguments_->region_id, "For one that is hidden")->excludes(name);
    remove
        .add_option("--kept-for", arguments_->kept_for,
                    "The replaced versions that stay only because these nodes may have them open")
        ->type_name("NODE")
        ->excludes(name, id);
    with_grant(add(group, "grant", "Let another tenant open a region", grant))
        .add_flag("--write", arguments_->write, "For writing too");
    with_grant(add(group, "revoke", "Stop another tenant from opening a region", revoke));
  }

 private:
  CLI::App& add(CLI::App& group, const char* name, const char* description, Action action) {
    return *add_cluster_command(group, name, description,
                                [action, arguments = arguments_](const ClusterConfig& config) {
                                  action(OperatorClient(config), *arguments);
                                });
  }

  CLI::App& with_tenant(CLI::App& command) {
    command.add_option("TENANT", arguments_->tenant)->required();
    return command;
  }

  CLI::App& with_settings(CLI::App& command) {
    command.add_option("--weight", arguments_->settings.weight,
                       "Its share of a busy link. At first 1");
    add_size_option(command, "--quota", arguments_->settings.quota_bytes,
                    "The most that its regions may take. At first 0, for no limit");
    return with_tenant(command);
  }

  CLI::App& with_grant(CLI::App& command) {
    command.add_option("REGION", arguments_->region, "OWNER/NAME, or 'OWNER/*' for all")
        ->required();
    return with_tenant(command);
  }

  void with_json(CLI::App& command) {
    command.add_flag("--json", arguments_->json, "Print it as JSON");
  }

  std::shared_ptr<CatalogArguments> arguments_ = std::make_shared<CatalogArguments>();
};

void add_catalog(CLI::App& app) {
  CatalogCommands commands;
  commands.add_tenant_commands(app);
  commands.add_region_commands(app);
}

const Command kCatalog(add_catalog);

}  // namespace
}  // namespace ff
