// The tables of a checkpoint. Each is spelled so that it means the same whatever regions and
// tenants come and go: "/NAME" is the tenant's own, and "OWNER/NAME" is another's.
//
// The region .whole-COUNT has the MessagePack array `["fairfetch checkpoint 1", [names]]`. Up to
// release 0.8.0 it was empty, and only the copies' names told of the tables.
#pragma once

#include <optional>
#include <span>

#include "fairfetch/fairfetch.hpp"

namespace ff {

using TableNames = std::vector<std::string>;

// What the tenant itself calls the folder that it has spelled so. Empty if that is another's.
std::optional<std::string> own_folder(const fairfetch::Job& job, const std::string& folder);
// A name may be a folder's, for all the writable tables below it.
TableNames resolve_tables(const fairfetch::Job& job, std::span<const std::string> names);

inline bool is_own_table(std::string_view table) { return table.starts_with('/'); }
// Within the checkpoint's folder.
inline std::string name_of_copy(const std::string& table) {
  return table.substr(is_own_table(table) ? 1 : 0);
}

// It is hidden, and has yet to be sealed.
fairfetch::Region write_list(const fairfetch::Job& job, const std::string& name,
                             const TableNames& tables);
TableNames read_list(const fairfetch::Job& job, const std::string& name);
// For a checkpoint that has no list. It throws if a copy may be of either of two tables.
TableNames tables_of_copies(const fairfetch::Job& job, const std::string& path,
                            std::span<const std::string> copies);

}  // namespace ff
