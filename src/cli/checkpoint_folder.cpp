#include "cli/checkpoint_folder.h"

#include <set>

#include "client/c_api_snapshots.h"
#include "client/c_api_sync.h"
#include "client/cut_calls.h"
#include "client/keyed/restoring.h"
#include "client/restore_marks.h"
#include "protocol/checkpoint_names.h"

namespace ff {
namespace {

std::string without_outer_slashes(std::string name) {
  name.erase(0, name.find_first_not_of('/'));
  name.erase(name.find_last_not_of('/') + 1);
  return name;
}

// With the slash, each is the tenant's own whatever other tenants are called.
std::vector<std::string> own_names(const std::string& folder, std::vector<std::string> names) {
  for (std::string& name : names) name.insert(0, '/' + folder);
  return names;
}

std::vector<const char*> c_strings(const std::vector<std::string>& names) {
  std::vector<const char*> strings(names.size());
  std::ranges::transform(names, strings.begin(), &std::string::c_str);
  return strings;
}

OwnedRegions owning(const Regions& regions) { return {regions.begin(), regions.end()}; }

// One that is not found is null, if that is allowed.
OwnedRegions open_named(ff_job* job, const std::vector<std::string>& names, bool needs_all) {
  Regions regions(names.size());
  std::vector<ff_status> statuses(names.size());
  const ff_status first =
      ff_open_many(job, c_strings(names).data(), names.size(), regions.data(), statuses.data());
  OwnedRegions owned = owning(regions);
  if (needs_all || first != FF_NOT_FOUND) require_ok(first);
  for (std::size_t at = 0; at < names.size(); ++at) {
    if (statuses[at] == FF_OK || statuses[at] == FF_NOT_FOUND) continue;
    fail(statuses[at], "can't open '{}'", names[at]);
  }
  return owned;
}

OwnedRegions snapshot_as(const Regions& regions, const std::vector<std::string>& names,
                         const ff_snapshot_options& options) {
  Regions copies(regions.size());
  require_ok(ff_snapshot(regions.data(), c_strings(names).data(), regions.size(), &options,
                         copies.data()));
  return owning(copies);
}

// Throws if a restore of one has not finished. Otherwise it gives what each restore changes.
std::vector<RestoreMark> last_restores(ff_job& job, const Regions& tables) {
  std::vector<RestoreMark> marks = read_restore_marks(job, tables);
  for (std::size_t at = 0; at < marks.size(); ++at) {
    if (marks[at] != kRestoreUnfinished) continue;
    fail(FF_UNAVAILABLE,
         "a restore has not ended, so '{}' may have rows of two moments: if it has stopped, repeat "
         "it, or give `checkpoint` --force to keep the tables as they are",
         tables[at]->handle->name);
  }
  return marks;
}

}  // namespace

CheckpointFolder::CheckpointFolder(fairfetch::Job job, std::string folder)
    : job_(std::move(job)), folder_(without_outer_slashes(std::move(folder)) + '/') {
  if (folder_ == "/") fail(FF_INVALID, "checkpoints need a folder of their own");
}

std::map<std::string, CheckpointFolder::Checkpoint> CheckpointFolder::subfolders() const {
  std::map<std::string, Checkpoint> found;
  job_.list(folder_ + std::string(kCheckpointPrefix), false, [&](const ff_entry& entry) {
    const std::string_view name = std::string_view(entry.name).substr(folder_.size());
    const std::size_t slash = name.find('/');
    const auto number = number_after(kCheckpointPrefix, name.substr(0, slash));
    if (!number || slash == std::string_view::npos || slash + 1 == name.size()) return;
    const std::string path = folder_ + std::string(name.substr(0, slash + 1));
    Checkpoint& checkpoint = found.try_emplace(path, Checkpoint{*number, path}).first->second;
    const std::string rest(name.substr(slash + 1));
    (is_checkpoints_mark(rest) ? checkpoint.marks : checkpoint.tables).push_back(rest);
    if (const auto count = number_after(kWholeMarkPrefix, rest)) checkpoint.count = count;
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

std::vector<std::string> CheckpointFolder::tables_in(const std::vector<std::string>& names) const {
  std::set<std::string> tables;
  for (const std::string& given : names) {
    const std::string name = without_outer_slashes(given);
    if (is_checkpoints_mark(name)) fail(FF_INVALID, "rename '{}' first", name);
    std::vector<std::string> below;
    job_.list(name + '/', false, [&](const ff_entry& entry) {
      if (entry.kind == FF_REGION_SHARED) below.emplace_back(entry.name);
    });
    if (below.empty()) below = {name};
    tables.insert(below.begin(), below.end());
  }
  return {tables.begin(), tables.end()};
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

void CheckpointFolder::add_mark(const std::string& name) const {
  job_.create('/' + name, {.kind = FF_REGION_SEALED, .replace = 1}).seal();
}

CheckpointFolder::Checkpoint CheckpointFolder::take(const std::vector<std::string>& names) const {
  Checkpoint made = next_checkpoint();
  made.tables = tables_in(names);
  made.marks = {std::string(kBegunMark)};
  try {
    take_snapshot(made);
  } catch (const Error& error) {
    if (error.status() != FF_FULL) throw;
    std::vector<Checkpoint> left_over = list();
    std::erase_if(left_over, [](const Checkpoint& each) { return each.count.has_value(); });
    if (left_over.empty()) throw;
    for (const Checkpoint& each : left_over) remove(each);
    take_snapshot(made);
  }
  made.count = made.tables.size();
  made.marks.push_back(fmt::format("{}{}", kWholeMarkPrefix, made.tables.size()));
  add_mark(made.path + made.marks.back());
  remove(made.path, {std::string(kBegunMark)});
  return made;
}

void CheckpointFolder::accept_as_they_are(const std::vector<std::string>& names) const {
  const OwnedRegions tables = open_named(job_.get(), tables_in(names), /*needs_all=*/true);
  const std::vector<RestoreMark> marks = read_restore_marks(*job_.get(), joined({}, tables));
  for (std::size_t at = 0; at < marks.size(); ++at) {
    const bool is_shared = tables[at]->handle->kind == RegionKind::kShared;
    if (is_shared && marks[at] == kRestoreUnfinished) mark_restore_finished(*tables[at]);
  }
}

void CheckpointFolder::take_snapshot(const Checkpoint& checkpoint) const {
  const OwnedRegions tables = open_named(job_.get(), checkpoint.tables, /*needs_all=*/true);
  for (const auto& table : tables) {
    if (table->handle->kind == RegionKind::kShared) continue;
    fail(FF_INVALID, "'{}' is sealed, so it needs no checkpoint", table->handle->name);
  }
  const std::vector<RestoreMark> restores = last_restores(*job_.get(), joined({}, tables));
  add_mark(checkpoint.path + std::string(kBegunMark));
  OwnedRegions copies;
  try {
    copies = snapshot_as(joined({}, tables), own_names(checkpoint.path, checkpoint.tables), {});
    // A restore may have failed before the snapshot's moment, and been repeated since.
    if (last_restores(*job_.get(), joined({}, tables)) != restores)
      fail(FF_UNAVAILABLE, "the tables were restored while it was taken");
    sync_regions(joined({}, copies));
  } catch (const Error& error) {
    // A later prune takes what is left. Tables that may yet get their names need the mark for that.
    const ff_status status = error.status();
    if (!copies.empty()) {
      std::ignore = guarded([&] { remove(checkpoint); });
      fail(status, "the checkpoint has not reached the disks: {}", error.what());
    }
    if (status != FF_TIMEOUT && status != FF_UNAVAILABLE && status != FF_WRITE_UNKNOWN) {
      std::ignore = guarded([&] { remove(checkpoint.path, checkpoint.marks); });
    }
    throw;
  }
}

void CheckpointFolder::prune(std::size_t kept) const {
  std::size_t whole = 0;
  for (const Checkpoint& each : list()) {
    if (!each.has_others() && (each.is_whole() ? ++whole > kept : whole != 0)) remove(each);
  }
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
  remove(checkpoint.path, checkpoint.tables);
  remove(checkpoint.path, checkpoint.marks);
}

void CheckpointFolder::restore(const Checkpoint& checkpoint) const {
  const OwnedRegions saved =
      open_named(job_.get(), own_names(checkpoint.path, checkpoint.tables), /*needs_all=*/true);
  const OwnedRegions tables = open_named(job_.get(), checkpoint.tables, /*needs_all=*/false);
  std::vector<ff_restore_part> parts;
  Regions models;
  std::vector<std::string> missing;
  bool replaces = false;
  for (std::size_t at = 0; at < tables.size(); ++at) {
    if (tables[at] && !keyed::is_beyond_restoring(*tables[at], *saved[at])) {
      parts.push_back({tables[at].get(), saved[at].get()});
    } else {
      replaces = replaces || tables[at];
      models.push_back(saved[at].get());
      missing.push_back(checkpoint.tables[at]);
    }
  }
  ff::restore(parts,
              [&] { snapshot_as(models, missing, {.writable = 1, .replace = replaces ? 1 : 0}); });
}

}  // namespace ff
