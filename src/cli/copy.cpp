// fairfetch put and get.
#include <csignal>
#include <optional>

#include "base/error.h"
#include "base/interrupt.h"
#include "cli/command.h"
#include "files/folders.h"
#include "files/local_files.h"
#include "files/states.h"
#include "files/whole_regions.h"

namespace ff {
namespace {

constexpr std::uint64_t kCacheBlocks = 8192;

struct CopyArguments {
  std::string region;
  std::string file;
  std::uint32_t node = 0;
  PutShape shape;
};

fairfetch::Job attach(const CopyArguments& arguments, const char* name) {
  return fairfetch::Job({.node = arguments.node,
                         .name = name,
                         .cache_blocks = kCacheBlocks,
                         .prefetch = FF_PREFETCH_OFF});
}

// The name changes hands last, so whatever stops a `put`, readers find one whole file.
void put(const CopyArguments& arguments) {
  std::error_code ignored;  // Opening it gives the better message.
  if (arguments.file != "-" && std::filesystem::is_directory(arguments.file, ignored)) {
    return put_folder(attach(arguments, "put"), arguments.region, arguments.file, arguments.shape);
  }
  const Input input(find_place(arguments.file, STDIN_FILENO));
  const ByteSource bytes = std::bind_front(&Input::read, &input);
  const fairfetch::Job job = attach(arguments, "put");
  require_no_state(job, arguments.region);
  if (const auto states = states_path(arguments.file); arguments.file != "-" && exists(states)) {
    check_states(arguments.file);
    return put_with_states(job, arguments.region, arguments.shape.options_for(input), bytes,
                           states);
  }
  const std::size_t row_bytes = arguments.shape.row_bytes_of(input);
  const fairfetch::Region region =
      job.create_hidden(arguments.region, arguments.shape.options_for(input), row_bytes);
  load_region(region, bytes);
  arguments.shape.seals ? region.seal() : region.publish();
}

void get(const CopyArguments& arguments) {
  LocalPlace place = find_place(arguments.file, STDOUT_FILENO);
  const fairfetch::Job job = attach(arguments, "get");
  std::optional<fairfetch::Region> region;
  try {
    if (!arguments.region.ends_with('/')) region = job.open(arguments.region);
  } catch (const Error& error) {
    if (error.status() != FF_NOT_FOUND || !has_folder(job, arguments.region)) throw;
  }
  // So that the unfinished file is removed.
  catch_interrupts();
  std::signal(SIGXFSZ, SIG_IGN);
  if (!region) return get_folder(job, arguments.region, arguments.file);
  Output output(std::move(place));
  unload_region(*region, std::bind_front(&Output::append, &output));
  output.commit();
}

constexpr const char* kPutHelp = R"(
It loads a hidden region, and then swaps it in for any old one of that name. So
it needs room for both, a failure changes nothing, and only the owner can do it.
Open handles of the old region give FF_NOT_FOUND, unless it was sealed: then its
readers keep it until they close it.

A file may have any length, zero included. An unsealed region is padded so that
no row of up to 4 KB spans blocks. A .npy file states its rows' size, and
--row-bytes does for bare rows. `get` gives the same file back.

Given a folder, it copies all that is below it to names that begin with NAME/.
Each file appears whole or not at all, and replaces any of its name, so an
interrupted copy can be run again. Other regions stay. Links to files are
followed. A link to a folder, a special file, or a name that no region can have
stops it before it copies anything.

A table's optimizers' states come back from the file .fairfetch-states/NAME
beside it. They are refused if the table's file has other bytes than they were
copied with, as it may after a killed `get`.)";

constexpr const char* kGetHelp = R"(
It replaces a file only once it has every byte, and writes straight to a pipe, a
device or a descriptor such as /dev/fd/3. The file keeps its mode and ACL, and
its owner and group where the user may give them. The copy is no snapshot, since
each block is read at its own moment.

In a folder, a table's optimizers' states go to the file .fairfetch-states/NAME
beside it.)";

void add_copy(CLI::App& app) {
  auto arguments = std::make_shared<CopyArguments>();
  const auto add = [&](const char* name, const char* description,
                       void (*run)(const CopyArguments&)) {
    CLI::App* command = app.add_subcommand(name, description);
    command->add_option("REGION", arguments->region, "NAME, or TENANT/NAME")->required();
    command
        ->add_option("FILE", arguments->file, "A file, a folder, or - for standard input or output")
        ->required();
    command->add_option("--node", arguments->node, "The agent to go through. Default: 0");
    return command->callback([arguments, run] { run(*arguments); });
  };
  CLI::App* command =
      add("put", "Copy a file or a folder into regions, creating or replacing them", put)
          ->footer(kPutHelp);
  command->add_flag("--seal", arguments->shape.seals,
                    "Make it read-only, which makes it faster to read");
  command
      ->add_option("--row-bytes", arguments->shape.row_bytes,
                   "The file is bare rows of this size: keep each within one block")
      ->check(CLI::Range(std::size_t{1}, kBlockBytes));
  add("get", "Copy a region to a file, or a folder of them", get)->footer(kGetHelp);
}

const Command kCopy(add_copy);

}  // namespace
}  // namespace ff
