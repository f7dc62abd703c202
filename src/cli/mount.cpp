// fairfetch mount: the tenant's regions as files.
#include "mount/mount.h"

#include "cli/command.h"
#include "cli/operator_options.h"
#include "workload/policy.h"

namespace ff {
namespace {

constexpr const char* kMountDetails =
    R"(The mount stays in the foreground, outlasts a restart of its agent, and prints the cause of
each error that it gives a program. If it and its child are both killed, the folder gives ENOTCONN
until the next mount there or `fusermount3 -u`.

Reading:
  An open file keeps its version, even after an unlink. If the region is deleted by ff_delete or
  `fairfetch region delete`, reads give ESTALE, and mapped pages go within a second. Lost data
  gives EIO. A shared mapping, as from numpy.load with mmap_mode, needs Linux 6.6. Mapped pages get
  an eighth of --local, and Parquet files up to 15/16 of it, whatever --prefetch says.

  A region that is not sealed, and a file that is open to read and write, can only be read with
  `read`. sendfile, splice and copy_file_range give EINVAL, after which programs fall back. With
  CAP_SYS_ADMIN on Linux 6.12 or later, mmap gives ENODEV, and O_DIRECT gives EINVAL unless the
  file's first writer has it too. Otherwise the first touch of a mapped page gives SIGBUS. While
  such a region is open here, unlinking or replacing it gives EBUSY.

Writing:
  Each close, fsync or unlock after a change publishes the file. Until then, readers get the
  version before, or if there is none, those on this mount follow its writers until the last has
  closed. A process that has changed nothing publishes nothing. RWF_NOAPPEND gives EOPNOTSUPP.

  A publication replaces only the version that its writers have seen, and otherwise the write or
  the close gives ESTALE. But the first one after O_TRUNC replaces any version, appends go behind
  the latest, and a node that has only created the file replaces nothing. The error is EIO if any
  change since the descriptor's last successful close, fsync or unlock may be in the file.

  fsync, O_SYNC and O_DSYNC also wait for the servers' disks. `sync FILE` saves the changes of
  this mount's writers, or gives EBUSY while one is changing published bytes. `sync FOLDER` saves
  the folder's published files. syncfs and a plain `sync` never reach the mount.

  If the cluster has no room, `write` gives ENOSPC until the file is opened again, and that
  writer's unpublished changes are dropped. If a publication fails, or the mount ends while a file
  is being written, the written pages are kept at their offsets in $TMPDIR/fairfetch-unfinished-*,
  and the mount exits with 1. A writer that is killed may leave a part of its file.

  Renaming a file that another program is writing publishes what was added at its end, so that a
  rotated log keeps its lines. A new file moves to a free name unpublished. Any other gives EBUSY.
  So does emptying or removing a file whose last reader here has missed such additions.

Names and attributes:
  A folder's renaming takes along its tables, optimizer states and revocations, and this mount's
  open files. What another node is creating or appending there is published under the old name.
  A working directory or an open folder gives ENOENT or ESTALE once another node has moved it. So
  does one that no mkdir has made, once others have removed or replaced its first and last files.
  A sealed file keeps the time that a program gives it, and otherwise has that of its publication.
  An unsealed region's time changes at each lookup, and a folder's after each listing, so that no
  program takes them for unchanged. Times of access are not kept. The free space is $TMPDIR's.
  st_nlink is 1 until this mount unlinks or replaces the file, and st_ctime is the publication's.
  Truncating by name gives ESTALE if others keep replacing the file meanwhile.
  The mount's programs together can have 4,096 versions open, and then get ENFILE.

Locks:
  A folder's lock holds on one mount only, since the kernel grants it without asking. A file's
  holds on all mounts, and follows the file if it is replaced or renamed. Between mounts a lock
  counts for the whole file, whatever its range, and no deadlock is detected. Each mount keeps its
  locks as empty regions in .fairfetch-locks. One that has been dead, stopped or cut off for 15 s
  loses those that others ask for, and its writers of those files then get EIO. If a file has
  changed between its opening and the lock, reads under the lock give ESTALE. So open it to read
  and write, or open it again once you have the lock. The fcntl locks of a Parquet file that was
  opened to read while nobody had locked it end only with its last close.

Optimizer states:
  A table's states are the file .fairfetch-states/NAME beside it. Keep nothing else in that folder.
  They follow the table's renaming, and go when it is replaced by other bytes or when that file is
  unlinked or replaced. After the table's unlinking, it keeps its room until that file goes too.
  Those of a writable table can't be replaced. Once both files have been copied in, in either
  order, the table has its states again, on disk, and a writable snapshot of it trains on. They are
  not read at one moment, so copy a snapshot of a table that is being trained. If the table can't
  get them, as for lack of room, both files stay, and the close or the renaming fails.

Outages:
  Lookups, listings, writes, closes and renamings wait for the cluster. Ctrl-C, a signal that kills
  the program, or unmounting ends the wait within 30 s, or 50 s if the program is already exiting.
  What it had written is published once the cluster is back, unless another version has come.

Callers in another PID namespace, as when the mount has a container of its own:
  The mount can't tell them apart. Renaming a file whose published bytes are being changed gives
  EBUSY unless the writer calls fsync first, and renaming a new file over another publishes what it
  has so far. A shell's `>` publishes the empty file before its command writes.
  In an outage, a close gives EIO after 20 to 50 s, and the file is published later.)";

struct MountArguments {
  mount::Options options;
  std::optional<std::uint64_t> local_bytes;
  std::string prefetch = "auto";
};

void add_mount(CLI::App& app) {
  auto arguments = std::make_shared<MountArguments>();
  mount::Options& options = arguments->options;
  CLI::App* command = app.add_subcommand("mount", "Show the tenant's regions as files and folders");
  command->footer(kMountDetails);
  command->add_option("FOLDER", options.folder, "An empty folder")->required();
  add_size_option(*command, "--local", arguments->local_bytes, "How much of the files stays local")
      ->required();
  command->add_option("--prefetch", arguments->prefetch, "Default: auto")
      ->check(CLI::IsMember({"auto", "off", "readahead", "leap", "leap64"}));
  command->add_option("--node", options.node, "The agent to go through. Default: 0");
  command->add_flag("--allow-other", options.allows_others,
                    "Let every user of this host read every file, whatever its mode");
  command->callback([arguments] {
    arguments->options.local_bytes = *arguments->local_bytes;
    arguments->options.prefetch = find_policy(arguments->prefetch).prefetch;
    mount::serve(arguments->options);
  });
}

const Command kMount(add_mount);

}  // namespace
}  // namespace ff
