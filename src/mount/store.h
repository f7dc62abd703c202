// The tenant's names, as the mount needs them. A path has no leading '/'. A folder's ends with one,
// and the root's is empty.
#pragma once

#include "files/listing.h"
#include "files/whole_regions.h"

namespace ff::mount {

// One version of a file, which stays readable while it is open.
using Version = std::shared_ptr<const fairfetch::Region>;

// Fills as much of `out` as the file has, and returns how much.
std::size_t read_version(const fairfetch::Region& version, std::uint64_t offset,
                         std::span<std::byte> out);

// The same, by way of the whole blocks that the bytes lie in. Returns their place in `buffer`,
// which must be two blocks longer than `size`.
std::span<std::byte> read_by_blocks(const fairfetch::Region& version, std::uint64_t offset,
                                    std::size_t size, std::span<std::byte> buffer);

void hint_version(const fairfetch::Region& version, std::uint64_t offset, std::size_t bytes);

// Returns once it is on the servers' disks, unless it is writable or has been deleted.
void sync_version(const fairfetch::Region& version);

// Thread-safe. Failures throw.
class Store {
 public:
  explicit Store(const ff_job_options& options);

  // The latest version. Null if there is none.
  [[nodiscard]] Version open(const std::string& path) const;
  // The path of anything that keeps the folder in being. Empty if nothing does.
  [[nodiscard]] std::string any_within(const std::string& folder) const;
  // What lies directly in the folder, and the folder itself if it has a name of its own.
  [[nodiscard]] std::vector<Entry> list(const std::string& folder) const;

  // Returns the new version's id.
  std::uint64_t publish(const std::string& path, bool replaces, std::uint64_t size_bytes = 0,
                        const ByteSource& source = {}) const;
  void rename(const std::string& from, const std::string& to, bool replaces) const;
  void remove(const std::string& path) const;

 private:
  // Two ways into one job. Each makes one call at a time, and no lookup should wait for a commit.
  fairfetch::Job reads_;
  fairfetch::Job changes_;
};

}  // namespace ff::mount
