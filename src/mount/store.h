// The tenant's names, as the mount needs them. A path has no leading '/'. A folder's ends with one,
// and the root's is empty.
#pragma once

#include <atomic>
#include <optional>

#include "base/clock.h"
#include "controller/receipts.h"
#include "files/listing.h"
#include "files/whole_regions.h"
#include "mount/patience.h"

namespace ff::mount {

// One version of a file, which stays readable while it is open.
using Version = std::shared_ptr<const fairfetch::Region>;

inline bool is_sealed(const Version& version) {
  return version && version->info().kind == FF_REGION_SEALED;
}

// Fills as much of `out` as the file has, and returns how much.
std::size_t read_version(const fairfetch::Region& version, std::uint64_t offset,
                         std::span<std::byte> out);

void hint_version(const fairfetch::Region& version, std::uint64_t offset, std::size_t bytes);

// Returns once it is on the servers' disks, unless it is null, writable or deleted.
void sync_version(const Version& version);

// What a name means at one moment.
struct Found {
  std::uint64_t id = 0;
  std::uint64_t size_bytes = 0;
  bool is_sealed = false;
  Version version;  // Null if the mount has all the regions open that it may.
};

// A hidden region that keeps room for a file's next version, and becomes it if it is not too large.
struct Room {
  Version region;
  std::string path;  // Empty once it has been loaded.
};

// The id of the only version that a publication may replace, or 0 for none. Empty: any. It is asked
// before each try.
using Predecessor = std::function<std::optional<std::uint64_t>()>;

enum class Sealing : std::uint8_t { kDone, kOvertaken, kDeleted };

// Thread-safe. Failures throw. Calls that are safe to repeat wait out an outage.
class Store {
 public:
  explicit Store(const ff_job_options& options);

  // The latest version. Null if there is none.
  [[nodiscard]] Version open(const std::string& path) const;
  [[nodiscard]] std::optional<Found> find(const std::string& path) const;
  // The path of anything that keeps the folder in being. Empty if nothing does.
  [[nodiscard]] std::string any_within(const std::string& folder) const;
  // What lies in the folder, and the folder itself if it has a name of its own.
  [[nodiscard]] std::vector<Entry> list(const std::string& folder,
                                        Listed listed = Listed::kByFolder) const;

  // Returns once the files that lie directly in it are on the servers' disks.
  void sync(const std::string& folder) const;

  // Makes the room at least this large.
  void reserve(Room& room, const std::string& path, std::uint64_t size_bytes);
  // Makes the room a hidden version with these bytes.
  void load(Room& room, const std::string& path, std::uint64_t size_bytes,
            const ByteSource& source);
  // Gives a loaded version its name. After an interruption, a repeat says what has become of it.
  Sealing seal(const Version& loaded, const Predecessor& predecessor);
  // Publishes an empty version. Null if the name is taken.
  Version claim(const std::string& path, Room room = {});
  void rename(const std::string& from, const std::string& to, bool replaces);
  // It replaces only an empty folder.
  void rename_folder(const std::string& from, const std::string& to, bool replaces);
  void remove(const std::string& path);

 private:
  // It takes no handle, and always asks a controller.
  [[nodiscard]] std::optional<Found> find_listed(const std::string& path) const;
  void change_once(const std::function<void(const ChangeId&)>& try_once);
  // Tries again after FF_FULL while the room of a version that this mount has ended may come free.
  void with_freed_room(const std::function<void()>& call) const;
  // Makes a hidden region in place of the room's.
  void exchange(Room& room, const std::string& path, std::uint64_t size_bytes, bool replaces);
  void grow(Room& room, const std::string& path, std::uint64_t size_bytes);

  // Two ways into one job. Each makes one call at a time, and no lookup should wait for a commit.
  fairfetch::Job reads_;
  fairfetch::Job changes_;
  std::atomic<Nanos> last_change_at_ = 0;
};

}  // namespace ff::mount
