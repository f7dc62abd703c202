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

constexpr const char* kTenantSetHelp = R"(
A weight reaches every link with the next map. A quota of 0 is no limit, and a
lower quota refuses new regions but deletes none.

After --new-credential, as after `tenant remove`, every job that attached with
the old credential gets FF_DENIED, also for its private regions. For a local
cluster's tenant `default`, put the new one in the file `credential`.)";

constexpr const char* kRegionListHelp = R"(
Regions are named OWNER/NAME. In other commands, a name with no slash, or with a
leading one, is the tenant `default`'s.

The JSON also gives each region's `servers`, and its `lost_blocks`. Those are
its blocks in shards that have no copy up, or that lost every copy after it was
made. Controllers see no writes, so a lost block still counts after it has been
written again. A sealed region has none while the disks have all of it.)";

constexpr const char* kRegionDeleteHelp = R"(
A name takes its replaced versions with it, and calls on any of them then give
FF_NOT_FOUND. --id is for a replaced version, a private region, or one that is
being loaded.

A replaced version of a sealed region keeps its room, and counts towards the
quota, for as long as a program may have it open, and for reap_after_ms once its
last reader has lost its grant. The cluster can't tell whether a program has it
open if the node has gone silent, if its agent has crashed and lost its folder,
or if its id has been started on another host. A creation, a growth or a drain
that lacks that room gives FF_FULL, and names the nodes.

With --kept-for you state that no program on those nodes needs a version that
the cluster knows nothing of. One that is kept for several nodes goes only if
you name them all, and a program that had it open after all gets FF_NOT_FOUND.
After a lost folder or a move, each region from before then is kept once it is
replaced, until an agent of that id starts on the earlier host after its reboot.
So the command may be needed again.

`region revoke --help` says how long this waits for silent nodes.)";

constexpr const char* kGrantHelp = R"(
A grant survives `put`, and ends when the region is deleted. 'OWNER/*' covers
every region, future ones included. It is refused while TENANT has a folder
OWNER, which would hide it.

A grant or a revocation that names a region overrides one on '*', also for a
table's optimizers' states. An exception that gives less than '*' would be
useless if it ended with the region, so it also binds the next region of that
name, until you grant that name what '*' gives. It follows the region to a new
name too, unless that name has its own entry for the tenant. Once the new name
and its open versions are gone, that copy of the exception is dropped with the
owner's next renaming, deletion or grant.

A snapshot or a checkpoint keeps the exceptions that its table had when it was
taken, and so does a table that a restore makes from it. To lift one, grant that
copy by its name.)";

constexpr const char* kRevokeHelp = R"(
Revoking 'OWNER/*' removes all of the owner's grants to the tenant. A folder
can't be revoked: name its files.

Once this has returned, the tenant's calls on any version of the region give
FF_DENIED, or its writes FF_READ_ONLY if a grant was only narrowed to reading.
That includes cached blocks, but not bytes that are in the program's own memory,
such as a mapping's local pages. On a node that has not heard why, the calls
give FF_TIMEOUT instead. The tenant's calls on other granted regions wait until
a controller has confirmed those grants.

If any node's agent has crashed, is paused or reaches no controller, this takes
5 s. So do deletions, replacements and changes of credentials. They stop waiting
for a node once no daemon has heard it for 35 s, or 5 s after a crash on a
controller's host, and never wait for an agent that was stopped cleanly. If more
than half of the servers can't be reached either, those may be serving that
node, so the command fails with FF_UNAVAILABLE and "the change is made". Repeat
it when they or the node are back.)";

class CatalogCommands {
 public:
  void add_tenant_commands(CLI::App& app) {
    CLI::App& group = *app.add_subcommand("tenant", "Manage tenants")->require_subcommand(1);
    with_settings(add(group, "add", "Add a tenant, and print its credential", add_tenant));
    with_settings(add(group, "set", "Change a tenant, while its jobs run", set_tenant))
        .footer(kTenantSetHelp)
        ->add_flag("--new-credential", arguments_->new_credential,
                   "Replace it, and print the new one");
    with_tenant(add(group, "remove", "Remove a tenant", remove_tenant))
        .add_flag("--delete-regions", arguments_->delete_regions, "Delete its regions too");
    with_json(add(group, "list", "List the tenants", list_tenants));
  }

  void add_region_commands(CLI::App& app) {
    CLI::App& group = *app.add_subcommand("region", "Manage regions")->require_subcommand(1);
    with_json(
        *add(group, "list", "List every tenant's regions", list_regions).footer(kRegionListHelp));
    CLI::App& remove = add(group, "delete", "Delete a region", delete_region);
    remove.footer(kRegionDeleteHelp);
    CLI::Option* name = remove.add_option("REGION", arguments_->region, "TENANT/NAME");
    CLI::Option* id =
        remove.add_option("--id", arguments_->region_id, "For one that is hidden")->excludes(name);
    remove
        .add_option("--kept-for", arguments_->kept_for,
                    "The replaced versions that stay only because these nodes may have them open")
        ->option_text("NODE ...")
        ->excludes(name, id);
    with_grant(add(group, "grant", "Let another tenant open a region", grant))
        .footer(kGrantHelp)
        ->add_flag("--write", arguments_->write, "For writing too");
    with_grant(add(group, "revoke", "Stop another tenant from opening a region", revoke))
        .footer(kRevokeHelp);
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
