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

// It lies beside the tables' files.
inline constexpr std::string_view kLocalStateFolder = ".fairfetch-states";

inline std::filesystem::path states_path(const std::filesystem::path& table) {
  return table.parent_path() / kLocalStateFolder / table.filename();
}

// The table's bytes go to `append_rows`. They come last, so that no state has more rows.
void get_with_states(const fairfetch::Job& job, const fairfetch::Region& table,
                     std::span<const Entry> states, const std::filesystem::path& path,
                     const std::function<void(Bytes)>& append_rows);

// Throws unless the states beside that file were copied with the very bytes that it has.
void check_states(const std::filesystem::path& table);

// The table and its states get their names at one moment.
void put_with_states(const fairfetch::Job& job, const std::string& name,
                     const ff_region_options& options, const ByteSource& table,
                     const std::filesystem::path& path);

}  // namespace ff
