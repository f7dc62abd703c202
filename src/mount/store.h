// The tenant's names, as the mount needs them. A path has no leading '/'. A folder's ends with one,
// and the root's is empty.
//
// A table's optimizers' states are a file beside it: see store_states.cpp.
#pragma once

#include <atomic>
#include <optional>

#include "base/clock.h"
#include "controller/receipts.h"
#include "fairfetch/rows.h"
#include "files/listing.h"
#include "files/states.h"
#include "mount/patience.h"

namespace ff::mount {

// One version of a file, which stays readable while it is open. It is a region's bytes, or the file
// of that region's states.
class OpenVersion {
 public:
  explicit OpenVersion(fairfetch::Region region)
      : region_(std::make_shared<fairfetch::Region>(std::move(region))) {}
  OpenVersion(const OpenVersion& table, const fairfetch::Job& job, std::span<const Entry> states,
              std::shared_ptr<const OpenVersion> first_state)
      : region_(table.region_),
        states_(std::in_place, job, region_, states),
        first_state_(std::move(first_state)) {}

  [[nodiscard]] std::uint64_t id() const { return states_ ? states_->id() : region_->id(); }
  // The same for all versions of one file, through any node's renamings.
  [[nodiscard]] std::uint64_t file_id() const;
  // By the wall clock, or 0 if that is not known.
  [[nodiscard]] Nanos published_at() const;
  // What a program had set when it was opened.
  [[nodiscard]] std::optional<Nanos> modified_at() const;
  [[nodiscard]] ff_region_info info() const {
    if (!states_) return region_->info();
    return {.size_bytes = states_->size_bytes(), .kind = states_->kind()};
  }
  void refresh_to(std::uint64_t needed_bytes) const {
    if (!states_) region_->refresh_to(needed_bytes);
  }
  [[nodiscard]] const fairfetch::Region& region() const { return *region_; }
  [[nodiscard]] const std::optional<StatesFile>& states() const { return states_; }
  // The version whose region keeps its time.
  [[nodiscard]] const OpenVersion& timed() const { return first_state_ ? *first_state_ : *this; }

 private:
  std::shared_ptr<const fairfetch::Region> region_;
  std::optional<StatesFile> states_;
  std::shared_ptr<const OpenVersion> first_state_;
};
using Version = std::shared_ptr<const OpenVersion>;

inline bool is_sealed(const Version& version) {
  return version && version->info().kind == FF_REGION_SEALED;
}

enum class Caching : std::uint8_t { kInJob, kElsewhere };

// Fills as much of `out` as the file has, and returns how much.
std::size_t read_version(const OpenVersion& version, std::uint64_t offset, std::span<std::byte> out,
                         Caching caching = Caching::kInJob);

// Fails if the version may no longer be read.
void check_readable(const OpenVersion& version);

// It must outlast the result.
inline ByteSource bytes_of(const Version& version) {
  return
      [&](std::uint64_t offset, std::span<std::byte> out) { read_version(*version, offset, out); };
}

void hint_version(const OpenVersion& version, std::uint64_t offset, std::size_t bytes);

// Returns once it is on the servers' disks, unless it is null, writable or deleted.
void sync_version(const Version& version);

// For a call that may replace a synced version. Failing disks are no outage to be waited out.
void check_replacement(ff_status status);

// Only a sealed region keeps a time. It does nothing to any other version, or to null.
void set_time(const Version& version, Nanos modified_at);

// For a file or a folder.
inline std::string folder_above(const std::string& path) {
  return path.substr(0, path.size() < 2 ? 0 : path.rfind('/', path.size() - 2) + 1);
}

inline bool is_states_folder(const std::string& folder) {
  return folder == folder_above(folder) + std::string(kLocalStateFolder) + '/';
}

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
  std::string path;                       // Empty once it has been loaded.
  std::shared_ptr<const int> head_start;  // The store counts those that have one by this.
};

// The id of the only version that a publication may replace, or 0 for none. Empty: any. It is asked
// before each try.
using Predecessor = std::function<std::optional<std::uint64_t>()>;

enum class Sealing : std::uint8_t { kDone, kOvertaken, kDeleted, kDamaged };

// Thread-safe. Failures throw. Calls that are safe to repeat wait out an outage.
class Store {
 public:
  explicit Store(const ff_job_options& options);

  // The latest version. Null if there is none.
  [[nodiscard]] Version open(const std::string& path) const;
  [[nodiscard]] std::optional<Found> find(const std::string& path) const;
  // The first page of the regions in the folder or below it.
  [[nodiscard]] std::vector<Entry> first_within(const std::string& folder) const;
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
  Sealing seal(const Version& loaded, const Predecessor& predecessor,
               std::optional<Nanos> modified_at);
  // Publishes an empty version. Null if the name is taken.
  Version claim(const std::string& path, Room room = {});
  // These two return the error of `join_states`, which comes after the renaming.
  [[nodiscard]] std::exception_ptr rename(const std::string& from, const std::string& to,
                                          bool replaces);
  // It replaces only an empty folder.
  [[nodiscard]] std::exception_ptr rename_folder(const std::string& from, const std::string& to,
                                                 bool replaces);
  void remove(const std::string& path);

  // Has the job's cache leave so many of its bytes free, and returns how many it does. Empty in an
  // outage. One thread at a time.
  std::optional<std::uint64_t> lend_cache(std::uint64_t bytes);

  // Another way into the job, whose calls wait for none of these.
  [[nodiscard]] fairfetch::Job join_job() const {
    return fairfetch::Job::join(reads_.token(), credential_);
  }

 private:
  // These know only of regions, and nothing of the files of states.
  [[nodiscard]] Version open_region(const std::string& path) const;
  [[nodiscard]] std::optional<Found> find_region(const std::string& path) const;
  [[nodiscard]] std::vector<Entry> list_regions(const std::string& prefix, Listed listed) const;
  Sealing seal_region(const Version& loaded, const Predecessor& predecessor);
  void rename_region(const std::string& from, const std::string& to, bool replaces);
  void unlink(const std::string& path);

  // It takes no handle, and always asks a controller.
  [[nodiscard]] std::optional<Found> find_listed(const std::string& path) const;
  void change_once(const std::function<void(const ChangeId&)>& try_once);
  // Tries again after FF_FULL while the room of a version that this mount has ended may come free.
  void with_freed_room(const std::function<void()>& call) const;
  // Makes a hidden region in place of the room's.
  void exchange(Room& room, const std::string& path, std::uint64_t size_bytes, bool replaces);
  void grow(Room& room, const std::string& path, std::uint64_t size_bytes);

  // The states of the table that has this path.
  [[nodiscard]] std::vector<Entry> states_at(const std::string& table) const;
  [[nodiscard]] bool has_states(const std::string& table) const {
    return !states_at(table).empty();
  }
  // Null unless this is the path of a file of states that is made from a table's.
  [[nodiscard]] Version open_states(const std::string& path) const;
  // The same for the table that has this path, at the cost of one lookup if there is none.
  [[nodiscard]] Version open_states_of(const std::string& table) const;
  // The files of states of the tables that lie directly in the folder.
  [[nodiscard]] std::vector<Entry> list_states(const std::string& folder) const;
  // Makes a region of the file of states at this path, if there is one.
  void save_states(const std::string& path);
  // Comes before `file` takes this path, from the states that it may mean.
  void prepare_to_replace_states(const std::string& path, const Version& file) const;
  void delete_states(const std::string& table);
  // For a region that has just got this path. `earlier` has the states of the table that it has
  // replaced, if any. It never throws, but returns the error if states that are the table's own
  // have to stay a file, since an optimizer would then start afresh.
  [[nodiscard]] std::exception_ptr join_states(const std::string& path, const Version& earlier);
  // False if they are not this table's. Both files keep their times.
  bool adopt(const std::string& table_path, const Version& table, const Version& file);

  const char* const credential_;
  // Three ways into one job. Each makes one call at a time, and no lookup should wait for a commit.
  fairfetch::Job reads_;
  fairfetch::Job changes_;
  fairfetch::Job loans_;
  std::unique_ptr<ff_reservation, void (*)(ff_reservation*)> loan_{nullptr, ff_reservation_free};
  const std::shared_ptr<const int> head_starts_ = std::make_shared<int>();
  std::atomic<Nanos> last_change_at_ = 0;
};

}  // namespace ff::mount
