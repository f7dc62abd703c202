#include "table/checkpoint_folder.h"

#include "client/c_api_sync.h"
#include "protocol/checkpoint_names.h"
#include "table/restore.h"

namespace ff {
namespace {

// Release 0.7.0 kept this in the folder while a restore had not ended, and marked no table.
constexpr const char* kFoldersRestoreMark = ".restoring";

// With the slash, each is the tenant's own whatever other tenants are called.
std::vector<std::string> own_names(const std::string& folder, std::vector<std::string> names) {
  for (std::string& name : names) name.insert(0, '/' + folder);
  return names;
}

std::vector<std::string> names_of_copies(TableNames tables) {
  for (std::string& table : tables) table = name_of_copy(table);
  return tables;
}

std::string whole_mark(std::size_t count) { return fmt::format("{}{}", kWholeMarkPrefix, count); }

// Another tenant's folder can't be written, so such a name makes one of the same spelling.
std::string folder_named(const fairfetch::Job& job, std::string name) {
  name.erase(name.find_last_not_of('/') + 1);
  std::string folder = own_folder(job, name + '/').value_or(name + '/');
  if (folder.empty()) fail(FF_INVALID, "checkpoints need a folder of their own");
  return folder;
}

OwnedRegions open_writable_tables(ff_job& job, const TableNames& names) {
  OwnedRegions tables = open_named(job, names, /*needs_all=*/true);
  for (std::size_t at = 0; at < names.size(); ++at) {
    const RegionInfo& table = tables[at]->handle->info();
    if (table.kind != RegionKind::kShared)
      fail(FF_INVALID, "'{}' is sealed, so it needs no checkpoint", name_of_copy(names[at]));
    if (is_own_table(names[at]) == table.grant.has_value())
      fail(FF_UNAVAILABLE, "'{}' has just come to mean another table", names[at]);
  }
  return tables;
}

void require_restorable(ff_job& job, const OwnedRegions& tables, const OwnedRegions& copies) try {
  std::vector<ff_restore_part> parts;
  parts.reserve(tables.size());
  for (std::size_t at = 0; at < tables.size(); ++at)
    parts.push_back({tables[at].get(), copies[at].get()});
  const RestorePlan plan(job, parts, RestoreTime::kLater);
} catch (const Error& error) {
  if (error.status() != FF_INVALID) throw;
  fail(FF_INVALID, "no checkpoint is kept, since its restore would fail: {}", error.what());
}

}  // namespace

CheckpointFolder::CheckpointFolder(fairfetch::Job job, const std::string& folder)
    : job_(std::move(job)), folder_(folder_named(job_, folder)) {}

std::map<std::string, CheckpointFolder::Checkpoint> CheckpointFolder::subfolders() const {
  std::map<std::string, Checkpoint> found;
  job_.list(folder_ + std::string(kCheckpointPrefix), false, [&](const ff_entry& entry) {
    const std::string_view name = std::string_view(entry.name).substr(folder_.size());
    const std::size_t slash = name.find('/');
    const auto number = number_after(kCheckpointPrefix, name.substr(0, slash));
    if (!number || slash == std::string_view::npos) return;
    const std::string path = folder_ + std::string(name.substr(0, slash + 1));
    Checkpoint& checkpoint = found.try_emplace(path, Checkpoint{*number, path}).first->second;
    const std::string rest(name.substr(slash + 1));
    auto& others = is_checkpoints_mark(rest) ? checkpoint.marks : checkpoint.folders;
    (may_be_checkpoints_table(rest) ? checkpoint.copies : others).push_back(rest);
    if (const auto count = number_after(kWholeMarkPrefix, rest)) {
      checkpoint.count = count;
      checkpoint.has_list = entry.size_bytes != 0;
    }
  });
  return found;
}

std::vector<CheckpointFolder::Checkpoint> CheckpointFolder::list() const {
  std::vector<Checkpoint> all;
  for (auto& [path, each] : subfolders()) {
    if (!each.marks.empty()) all.push_back(std::move(each));
  }
  std::ranges::sort(all, std::greater(), &Checkpoint::number);
  return all;
}

CheckpointFolder::Checkpoint CheckpointFolder::next_checkpoint() const {
  const std::map<std::string, Checkpoint> taken = subfolders();
  Checkpoint next;
  for (const auto& [path, each] : taken) {
    if (!each.marks.empty()) next.number = std::max(next.number, each.number);
  }
  do {
    if (++next.number == 0) fail(FF_LIMIT, "'{}' has no number left for a checkpoint", folder_);
    next.path = fmt::format("{}{}{:06}/", folder_, kCheckpointPrefix, next.number);
  } while (taken.contains(next.path));
  return next;
}

bool CheckpointFolder::has_folders_mark() const {
  const auto mark = open_named(*job_.get(), own_names(folder_, {kFoldersRestoreMark}), false);
  return mark.front() != nullptr;
}

std::string CheckpointFolder::take(const std::vector<std::string>& names, std::size_t kept) const {
  const TableNames tables = resolve_tables(job_, names);
  if (has_folders_mark()) {
    fail(FF_UNAVAILABLE,
         "a restore has not ended, so the tables may have rows of two moments: repeat it, or give "
         "--force to keep them as they are");
  }
  try {
    return take_once(tables);
  } catch (const Error& error) {
    if (error.status() != FF_FULL || !free_room(kept)) throw;
  }
  return take_once(tables);
}

std::string CheckpointFolder::take_once(const TableNames& names) const {
  ff_job& job = *job_.get();
  Checkpoint made = next_checkpoint();
  made.copies = names_of_copies(names);
  made.marks = {std::string(kBegunMark)};
  const OwnedRegions tables = open_writable_tables(job, names);
  std::vector<TableSnapshot::Copy> wanted;
  wanted.reserve(tables.size());
  for (std::size_t at = 0; at < tables.size(); ++at)
    wanted.push_back({tables[at].get(), '/' + made.path + made.copies[at]});
  std::optional<TableSnapshot> snapshot(std::in_place, std::move(wanted), /*writable=*/false);
  while (!snapshot->advance()) continue;
  const OwnedRegions copies = snapshot->take_copies();
  const auto list = write_list(job_, '/' + made.path + whole_mark(names.size()), names);

  job_.create('/' + made.path + made.marks.front(), {.kind = FF_REGION_SEALED}).seal();
  try {
    publish_all(snapshot->with_states(joined({}, copies)));
    snapshot.reset();
    require_restorable(job, tables, copies);
    const ff_status status = guarded([&] { sync_regions(joined({list.get()}, copies)); });
    if (status != FF_OK)
      fail(status, "the checkpoint has not reached the disks: {}", ff_last_error());
  } catch (const Error& error) {
    // A later prune takes what is left. Tables that may yet get their names need the mark for that.
    const ff_status status = error.status();
    if (!snapshot) {
      std::ignore = guarded([&] { remove(made); });
    } else if (status != FF_TIMEOUT && status != FF_UNAVAILABLE && status != FF_WRITE_UNKNOWN) {
      std::ignore = guarded([&] { remove(made.path, made.marks); });
    }
    throw;
  }
  list.seal();
  remove(made.path, made.marks);
  return made.path;
}

void CheckpointFolder::accept_as_they_are(const std::vector<std::string>& names) const {
  const OwnedRegions tables = open_writable_tables(*job_.get(), resolve_tables(job_, names));
  RestoreMarks marks(*job_.get(), joined({}, tables));
  while (!marks.await_others()) continue;
  marks.give_up_others();
  remove(folder_, {kFoldersRestoreMark});
}

void CheckpointFolder::prune(std::size_t kept) const {
  std::size_t whole = 0;
  for (const Checkpoint& each : list()) {
    if (!each.has_others() && (each.is_whole() ? ++whole > kept : whole != 0)) remove(each);
  }
}

bool CheckpointFolder::free_room(std::size_t kept) const {
  std::size_t whole = 0;
  bool has_freed = false;
  for (const Checkpoint& each : list()) {
    if (each.has_others() || (each.is_whole() && ++whole <= kept)) continue;
    remove(each);
    has_freed = true;
  }
  return has_freed;
}

void CheckpointFolder::remove(const std::string& path,
                              const std::vector<std::string>& names) const {
  const std::vector<std::string> all = own_names(path, names);
  std::vector<ff_status> statuses(all.size());
  const ff_status first =
      ff_delete_many(job_.get(), c_strings(all).data(), all.size(), statuses.data());
  if (first != FF_NOT_FOUND) return require_ok(first);
  for (std::size_t at = 0; at < all.size(); ++at) {
    if (statuses[at] == FF_OK || statuses[at] == FF_NOT_FOUND) continue;
    fail(statuses[at], "can't delete '{}'", all[at]);
  }
}

// It stops counting with its first table.
void CheckpointFolder::remove(const Checkpoint& checkpoint) const {
  remove(checkpoint.path, checkpoint.copies);
  remove(checkpoint.path, checkpoint.folders);
  remove(checkpoint.path, checkpoint.marks);
}

TableNames CheckpointFolder::tables_of(const Checkpoint& checkpoint) const {
  const std::size_t count = checkpoint.count.value_or(0);
  if (checkpoint.has_list) return read_list(job_, '/' + checkpoint.path + whole_mark(count));
  if (checkpoint.has_others()) {
    fail(FF_INVALID, "'{}' has {} regions, but only {} are its tables: move the others out of it",
         checkpoint.path, checkpoint.copies.size(), count);
  }
  return tables_of_copies(job_, checkpoint.path, checkpoint.copies);
}

void CheckpointFolder::restore(const Checkpoint& checkpoint, const TableNames& tables) const {
  const OwnedRegions saved = open_named(
      *job_.get(), own_names(checkpoint.path, names_of_copies(tables)), /*needs_all=*/true);
  std::vector<RestoreRequest> requests;
  for (std::size_t at = 0; at < tables.size(); ++at) {
    const bool is_anothers = checkpoint.has_list && !is_own_table(tables[at]);
    requests.push_back({{.saved = saved[at].get()}, tables[at], is_anothers});
  }
  try {
    ff::restore(requests);
  } catch (const Error& error) {
    if (error.status() != FF_FULL || !free_room(SIZE_MAX)) throw;
    ff::restore(requests);
  }
  if (has_folders_mark()) remove(folder_, {kFoldersRestoreMark});
}

void CheckpointFolder::require_restored(const TableNames& tables) const {
  OwnedRegions found = open_named(*job_.get(), tables, /*needs_all=*/false);
  std::erase(found, nullptr);
  const std::vector<RegionInfo> infos = describe_to_ends(*job_.get(), joined({}, found));
  for (std::size_t at = 0; at < infos.size(); ++at) {
    if (!is_unfinished(restore_mark_of(infos[at]))) continue;
    fail(FF_DATA_LOST, "'{}' is left half restored, since only a later checkpoint had it",
         name_of_copy(found[at]->handle->name));
  }
}

}  // namespace ff
