#include "cli/command.h"
#include "cli/operator_options.h"
#include "cluster/operator_client.h"

namespace ff {
namespace {

constexpr const char* kSyncHelp = R"(
It covers all that any tenant sealed before it. Those regions then survive a
loss of power everywhere, and any two servers being destroyed with their disks,
or any one in a cluster of two or three. etcd must keep its records too. Regions
are written in the order of their seals, so a small one waits behind an earlier
large one.

It waits for as long as the servers keep writing, and otherwise fails:
  FF_UNAVAILABLE: Disks are full or failing, and too few servers have sound
    ones. Fix them, or add a server.
  FF_TIMEOUT: Such disks hang, or too few servers are up, for 30 s.
  FF_DATA_LOST: Part of a region was lost before it was written. Load it again,
    or delete it. A version that has been replaced fails only its own
    ff_sync_region.

A name that has been synced keeps a version on disk. So a sealed region that
replaces it, by a seal, a snapshot or a renaming, is first synced itself, and if
that fails, the old version stays. A writable region is never on disk, so
replacing a synced region with one gives that up, as a deletion does.

The files are in server-N.sealed, and each takes at least 8 KB. Servers leave a
twentieth of the disk free, or 1 GiB if that is less. Others keep the files of a
disk from its first error, or a wait of 5 s, until it has caught up. A deleted
file is written again at once. A damaged one is when it is needed, or found by a
check that reads about 8 MB a second and rests for an hour between passes. Files
that are copied into a running server's folder are found within two seconds, and
two more for each thousand there.

A sealed block reads as lost only once every server has said that it has no
sound copy. So the read waits, and `status` names the server, while one can't
read its disk, or is down and was neither drained nor forgotten, or was
forgotten only to let a new process take its id.)";

void add_sync(CLI::App& app) {
  add_cluster_command(app, "sync", "Wait until every sealed region is on the servers' disks",
                      [](const ClusterConfig& config) { OperatorClient(config).sync(); })
      ->footer(kSyncHelp);
}

const Command kSync(add_sync);

}  // namespace
}  // namespace ff
