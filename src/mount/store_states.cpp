// A table's optimizers' states as the file `.fairfetch-states/NAME` beside it, as `get` writes it.
//
// A program that moves a table to another filesystem only reads it and unlinks it, so its states
// must be a file to go along. While the table has them, that file is made from them as it is read.
// A table that is unlinked is renamed to that file's path, so that the states stay with no copy.
// A file of states gives them to the table beside it, if that has the bytes it was copied with.
#include "client/c_api_sync.h"
#include "client/state_names.h"
#include "controller/catalog.h"
#include "mount/store.h"

namespace ff::mount {
namespace {

// Empty unless the path is in a folder of states.
std::string table_of(const std::string& path) {
  const std::string folder = folder_above(path);
  if (path.ends_with('/') || !is_states_folder(folder)) return "";
  return folder_above(folder) + path.substr(folder.size());
}

struct StatesLeftOut : std::system_error {
  using std::system_error::system_error;
};

bool may_be_a_table(const std::string& path) {
  return !path.ends_with('/') && table_of(path).empty();
}

bool is_table_with_states(const Entry& entry) {
  return entry.may_have_states && may_be_a_table(entry.path);
}

}  // namespace

std::vector<Entry> Store::states_at(const std::string& table) const {
  const std::optional<Found> found = table.empty() ? std::nullopt : find_region(table);
  return found ? list_regions(state_prefix(found->id), Listed::kAllBelow) : std::vector<Entry>();
}

Version Store::open_states(const std::string& path) const {
  const std::string beside = table_of(path);
  if (beside.empty() || !may_be_a_table(beside)) return nullptr;
  const auto open_those_of = [&](const std::string& table_path) -> Version {
    const auto states = states_at(table_path);
    const Version table = states.empty() ? nullptr : open_region(table_path);
    if (!table || states_of(table->id(), states).empty()) return nullptr;
    try {
      return std::make_shared<OpenVersion>(*table, reads_, states,
                                           open_region(states.front().path));
    } catch (const fairfetch::Error& error) {
      if (error.status() != FF_NOT_FOUND) throw;
      return nullptr;  // They have been deleted meanwhile.
    }
  };
  return patiently([&] {
    Version file = open_those_of(beside);
    return file || path.size() > kMaxPathBytes ? file : open_those_of(path);
  });
}

std::vector<Entry> Store::list_states(const std::string& folder) const {
  std::vector<Entry> files;
  for (const Entry& entry : list_regions(folder, Listed::kByFolder)) {
    if (is_table_with_states(entry)) files.push_back({states_path(entry.path)});
  }
  return files;
}

// The files of states come last, and may repeat a region's name.
std::vector<Entry> Store::list(const std::string& folder, Listed listed) const {
  std::vector<Entry> entries = list_regions(folder, listed);
  if (listed == Listed::kAllBelow) return entries;
  if (is_states_folder(folder)) {
    std::ranges::move(list_states(folder_above(folder)), std::back_inserter(entries));
    for (Entry& entry : entries) {
      if (const Version states = open_states(entry.path)) entry.id = states->id();
    }
  } else if (listed == Listed::kByFolder && std::ranges::any_of(entries, is_table_with_states)) {
    entries.push_back({folder + std::string(kLocalStateFolder) + '/'});
  }
  return entries;
}

Version Store::open_states_of(const std::string& table) const {
  return may_be_a_table(table) && has_states(table) ? open_states(states_path(table)) : nullptr;
}

void Store::save_states(const std::string& path) {
  const Version states = open_states(path);
  if (!states) return;
  Room room;
  do {
    load(room, path, states->info().size_bytes, bytes_of(states));
  } while (seal_region(room.region, [] { return std::nullopt; }) != Sealing::kDone);
  if (const auto time = states->modified_at()) mount::set_time(room.region, *time);
}

// The catalog doesn't know that the file replaces the states, which may have been synced.
void Store::prepare_to_replace_states(const std::string& path, const Version& file) const {
  const std::string table = table_of(path);
  if (!file || !has_states(table)) return;
  if (!find_region(table).value_or(Found{.is_sealed = true}).is_sealed) {
    throw std::system_error(EACCES, std::system_category(),
                            fmt::format("'{}' is writable, so its states can't be replaced: "
                                        "remove or replace the table first",
                                        table));
  }
  if (file->info().kind != FF_REGION_SEALED) return;
  patiently([&] {
    ff_region* region = file->region().get();
    check_replacement(guarded([&] { sync_successors({&region, 1}); }));
  });
}

bool Store::adopt(const std::string& table_path, const Version& table, const Version& file) {
  try {
    if (!file || !adopt_states(changes_, '/' + table_path, table->region(), bytes_of(file),
                               file->info().size_bytes))
      return false;
  } catch (const fairfetch::Error& error) {
    // Another call may have brought the other file, and given them first.
    const bool has_disk_failed = has_met_disk_failure();
    if ((is_outage(error) && !has_disk_failed) || has_states(table_path)) throw;
    throw StatesLeftOut(
        error.status() == FF_FULL ? ENOSPC : EIO, std::system_category(),
        fmt::format(
            "'{}' and its file of states are stored, but it has not got the states, since {}",
            table_path, error.what()));
  }
  if (const auto time = table->modified_at()) mount::set_time(open_region(table_path), *time);
  if (const auto time = file->modified_at()) mount::set_time(open_states_of(table_path), *time);
  return true;
}

void Store::delete_states(const std::string& table) {
  for (const Entry& state : states_at(table)) unlink(state.path);
}

void Store::remove(const std::string& path) {
  if (const std::string table = table_of(path); has_states(table)) {
    if (path.size() <= kMaxPathBytes && open_region(path)) unlink(path);
    return delete_states(table);
  }
  if (may_be_a_table(path) && has_states(path))
    return rename_region(path, states_path(path), /*replaces=*/true);
  unlink(path);
}

// The change that it follows has been made. If this fails, the states are still in their file.
std::exception_ptr Store::join_states(const std::string& path, const Version& earlier) try {
  const bool is_table = table_of(path).empty();
  const std::string table_path = is_table ? path : table_of(path);
  const std::string file_path = states_path(table_path);
  if (!may_be_a_table(table_path) || file_path.size() > kMaxPathBytes) return nullptr;
  const Version region = open_region(file_path);
  if (!region && !earlier) return nullptr;
  if (!is_table) delete_states(table_path);  // The new file has replaced theirs.
  const bool is_spent = patiently([&] {
    const Version table = open_region(table_path);
    if (!table) return false;
    if (has_states(table_path))
      return region && (has_states(file_path) || is_file_of_states(region->region()));
    return (region && adopt(table_path, table, open(file_path))) ||
           (adopt(table_path, table, earlier) && !region);
  });
  if (is_spent && region) unlink(file_path);
  return nullptr;
} catch (const StatesLeftOut&) {
  return std::current_exception();
} catch (const std::exception& error) {
  report(fmt::format("the states beside '{}' stay a file, since {}", path, error.what()));
  return nullptr;
}

}  // namespace ff::mount
