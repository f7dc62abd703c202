// An optimizer's state is found by its table's id, and lies beside the table's rows. A copy of the
// table has another id and other servers. So in a local folder a table's states are in one file
// that is named after it, with the layouts from which `put` makes them all again.
#pragma once

#include "files/listing.h"
#include "files/local_files.h"
#include "files/whole_regions.h"

namespace ff {

// Those of that table, from a listing of all the states.
std::span<const Entry> states_of(std::uint64_t table, std::span<const Entry> all);

// It lies beside the tables' files. A table that is in it has been unlinked on the mount, and is
// kept only for its states: it stands for their file.
inline constexpr std::string_view kLocalStateFolder = ".fairfetch-states";

inline std::filesystem::path states_path(const std::filesystem::path& table) {
  return table.parent_path() / kLocalStateFolder / table.filename();
}

// The table's bytes go to `append_rows`. They come last, so that no state has more rows.
void get_with_states(const fairfetch::Job& job, const fairfetch::Region& table,
                     std::span<const Entry> states, const std::filesystem::path& path,
                     const std::function<void(Bytes)>& append_rows);

// That file, made from the regions as it is read. Thread-safe.
class StatesFile {
 public:
  StatesFile(const fairfetch::Job& job, std::shared_ptr<const fairfetch::Region> table,
             std::span<const Entry> states);

  // Sealed if the table and all its states are.
  [[nodiscard]] ff_region_kind kind() const { return kind_; }
  // The latest of the table's and its states' times, as in RegionInfo.
  [[nodiscard]] std::int64_t published_at() const { return published_at_; }
  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }
  // It changes with the table's states and their sizes, and not with their bytes.
  [[nodiscard]] std::uint64_t id() const { return id_; }
  // Fills as much of `out` as the file has, and returns how much. For its last bytes, which have
  // the table's checksum, it reads the whole table.
  [[nodiscard]] std::size_t read(std::uint64_t offset, std::span<std::byte> out) const;

 private:
  std::shared_ptr<const fairfetch::Region> table_;
  std::vector<std::pair<fairfetch::Region, std::uint64_t>> states_;  // Each with its size.
  std::string tail_;                                                 // With no true checksum.
  std::uint64_t size_bytes_ = 0;
  std::int64_t published_at_ = 0;
  ff_region_kind kind_ = FF_REGION_SEALED;
  std::uint64_t id_ = 0;
};

// Whether the tenant has a state of this name. Its bytes alone could never be put back.
bool is_state(const fairfetch::Job& job, const std::string& name);
// For a name that is about to get a plain region.
void require_no_state(const fairfetch::Job& job, const std::string& name);

bool is_file_of_states(const fairfetch::Region& region);

// Gives a published table the states in a file, and replaces a sealed one if they need another
// layout. False if they were copied with other bytes, or it has been replaced meanwhile.
bool adopt_states(const fairfetch::Job& job, const std::string& name,
                  const fairfetch::Region& table, const ByteSource& file, std::uint64_t file_bytes);

// Throws unless the states beside that file were copied with the very bytes that it has.
void check_states(const std::filesystem::path& table);

// The table and its states get their names at one moment.
void put_with_states(const fairfetch::Job& job, const std::string& name,
                     const ff_region_options& options, const ByteSource& table,
                     const std::filesystem::path& path);

}  // namespace ff
