// Makes locks hold between mounts. A mount that has locks on a file keeps a *claim* in the catalog:
// an empty region whose name says which file, which mount, and whether the claim is exclusive. It
// makes its claim first and lists the file's claims afterwards, so of two that conflict, at least
// one sees the other and withdraws. Claims are on whole files, whatever the locks' ranges.
//
// A claim is on the file's id. A new file has none until it is published, so its claim is on its
// path, and gets a second name later. Each mount therefore lists the claims on both.
//
// A mount that has claims keeps changing the time of one more region, its *pulse*. Another that has
// watched it stand still for long enough removes the claim that is in its way. spec/mount_locks.pml
// has a model, and journal/locks-between-mounts.md the other designs.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "base/types.h"
#include "files/listing.h"
#include "files/locks_folder.h"
#include "mount/patience.h"
#include "protocol/region.h"

namespace ff::mount {

// A lock, as far as other mounts go.
struct WantedClaim {
  std::string path;
  std::function<std::uint64_t()> file_id;   // 0 while it has none. It never waits.
  std::function<std::string()> later_path;  // Of a file that may have none. It never waits.
  bool is_flock = false;                    // The two kinds ignore each other.
  bool is_exclusive = false;
};

struct Claim {
  PatientMutex taking;
  std::atomic<bool> is_held = false;
  // The table's mutex guards the rest.
  std::vector<std::string> names;  // Any may be in the catalog.
  std::vector<std::string> made_names;
  std::optional<WantedClaim> of_new_file;
};

// Thread-safe. Calls wait out an outage.
class ClusterLocks {
 public:
  // Throws if its caller no longer wants to wait.
  using Check = std::function<void()>;

  explicit ClusterLocks(fairfetch::Job job);
  ~ClusterLocks();

  // Null if another mount is in the way. It lasts until a `give_back` finds it unused.
  std::shared_ptr<const Claim> try_take(const WantedClaim& wanted, const Check& check);
  // Whether another mount is in the way, and if so, whether its claim is exclusive.
  std::optional<bool> find_obstacle(const WantedClaim& wanted, const Check& check);
  // Whether another mount has taken this one for dead.
  bool is_lost(const Claim& claim);
  // Extends the claims of new files to the ids or paths that they have got. It never throws.
  void follow_new_files(bool asks_catalog = false);
  // Removes the claims that nobody uses. In an outage it leaves them for later, and never throws.
  void give_back();

 private:
  using Key =
      std::pair<std::string, bool>;  // The folder of a file's claims, and if it is exclusive.

  std::vector<std::string> list_obstacles(const WantedClaim& wanted);
  // Of the file, or if it is new, of any that has taken its path. 0 if there is none.
  std::uint64_t present_id(const WantedClaim& wanted);
  std::optional<RegionInfo> look_up(const std::string& name);
  void add_name(Claim& claim, const Key& key);
  // It takes as long as that mount's pulse stands still.
  bool is_alive(const std::string& claim, const Check& check);
  // The time that it was given, or else that of its making. Empty if it is not there.
  std::optional<Nanos> time_of(const std::string& name);
  fairfetch::Region make(const std::string& name);
  void remove(const std::string& name);
  void withdraw(Claim& claim);
  void keep_pulse();

  const fairfetch::Job job_;
  const std::string mount_;  // Random.
  std::atomic<std::uint64_t> serials_ = 0;
  PatientMutex giving_back_;
  std::optional<fairfetch::Region> pulse_;  // The keeper's.

  std::mutex mutex_;
  std::map<Key, std::shared_ptr<Claim>> claims_;
  std::vector<std::string> leftovers_;  // Names that are to be removed.
  std::jthread keeper_;
};

}  // namespace ff::mount
