// fairfetch mount: the tenant's regions as files.
#include "mount/mount.h"

#include "cli/command.h"
#include "cli/operator_options.h"
#include "workload/policy.h"

namespace ff {
namespace {

struct MountArguments {
  mount::Options options;
  std::optional<std::uint64_t> local_bytes;
  std::string prefetch = "auto";
};

void add_mount(CLI::App& app) {
  auto arguments = std::make_shared<MountArguments>();
  mount::Options& options = arguments->options;
  CLI::App* command = app.add_subcommand("mount", "Show the tenant's regions as files and folders");
  command->add_option("FOLDER", options.folder, "An empty folder")->required();
  add_size_option(*command, "--local", arguments->local_bytes, "How much of the files stays local")
      ->required();
  command->add_option("--prefetch", arguments->prefetch, "Default: auto")
      ->check(CLI::IsMember({"auto", "off", "readahead", "leap", "leap64"}));
  command->add_option("--node", options.node, "The agent to go through. Default: 0");
  command->add_flag("--allow-other", options.allows_others,
                    "Let this host's other users read them");
  command->callback([arguments] {
    arguments->options.local_bytes = *arguments->local_bytes;
    arguments->options.prefetch = find_policy(arguments->prefetch).prefetch;
    mount::serve(arguments->options);
  });
}

const Command kMount(add_mount);

}  // namespace
}  // namespace ff
