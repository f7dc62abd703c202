#include "cli/checkpoint_folder.h"

#include <map>
#include <set>

#include "client/c_api_sync.h"
#include "client/cut_calls.h"
#include "client/keyed/restoring.h"
#include "fairfetch/snapshots.h"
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

}  // namespace

CheckpointFolder::CheckpointFolder(fairfetch::Job job, std::string folder)
    : job_(std::move(job)), folder_(without_outer_slashes(std::move(folder)) + '/') {
  if (folder_ == "/") fail(FF_INVALID, "checkpoints need a folder of their own");
}

std::vector<CheckpointFolder::Checkpoint> CheckpointFolder::list() const {
  std::map<std::string, Checkpoint> found;
  job_.list(folder_ + std::string(kCheckpointPrefix), false, [&](const ff_entry& entry) {
    const std::string_view name = std::string_view(entry.name).substr(folder_.size());
    const std::size_t slash = name.find('/');
    const auto number = number_after(kCheckpointPrefix, name.substr(0, slash));
    if (!number || slash == std::string_view::npos || slash + 1 == name.size()) return;
    const std::string path = folder_ + std::string(name.substr(0, slash + 1));
    Checkpoint& checkpoint = found.try_emplace(path, Checkpoint{*number, path}).first->second;
    const std::string rest(name.substr(slash + 1));
    (number_after(kWholeMarkPrefix, rest) ? checkpoint.mark : checkpoint.tables.emplace_back()) =
        rest;
  });
  std::vector<Checkpoint> all;
  for (auto& [path, each] : found) {
    each.is_whole = number_after(kWholeMarkPrefix, each.mark) == each.tables.size();
    all.push_back(std::move(each));
  }
  std::ranges::sort(all, std::greater(), &Checkpoint::number);
  return all;
}

std::vector<std::string> CheckpointFolder::tables_in(const std::vector<std::string>& names) const {
  std::set<std::string> tables;
  for (const std::string& given : names) {
    const std::string name = without_outer_slashes(given);
    if (number_after(kWholeMarkPrefix, name)) fail(FF_INVALID, "rename '{}' first", name);
    std::vector<std::string> below;
    job_.list(name + '/', false, [&](const ff_entry& entry) {
      if (entry.kind == FF_REGION_SHARED) below.emplace_back(entry.name);
    });
    if (below.empty()) below = {name};
    tables.insert(below.begin(), below.end());
  }
  return {tables.begin(), tables.end()};
}

CheckpointFolder::Checkpoint CheckpointFolder::take(const std::vector<std::string>& names) const {
  const std::vector<Checkpoint> earlier = list();
  const std::uint64_t number = earlier.empty() ? 1 : earlier.front().number + 1;
  Checkpoint made{number, fmt::format("{}{}{:06}/", folder_, kCheckpointPrefix, number),
                  tables_in(names)};
  try {
    take_snapshot(made);
  } catch (const Error& error) {
    const auto is_left_over = [](const Checkpoint& each) { return each.mark.empty(); };
    if (error.status() != FF_FULL || std::ranges::none_of(earlier, is_left_over)) throw;
    for (const Checkpoint& each : earlier) {
      if (is_left_over(each)) remove(each);
    }
    take_snapshot(made);
  }
  made.mark = fmt::format("{}{}", kWholeMarkPrefix, made.tables.size());
  job_.create('/' + made.path + made.mark, {.kind = FF_REGION_SEALED}).seal();
  made.is_whole = true;
  return made;
}

void CheckpointFolder::take_snapshot(const Checkpoint& checkpoint) const {
  const OwnedRegions tables = open_named(job_.get(), checkpoint.tables, /*needs_all=*/true);
  for (const auto& table : tables) {
    if (table->handle->kind == RegionKind::kShared) continue;
    fail(FF_INVALID, "'{}' is sealed, so it needs no checkpoint", table->handle->name);
  }
  const OwnedRegions copies =
      snapshot_as(joined({}, tables), own_names(checkpoint.path, checkpoint.tables), {});
  try {
    sync_regions(joined({}, copies));
  } catch (const Error& error) {
    const std::vector<std::string> all = own_names(checkpoint.path, checkpoint.tables);
    ff_delete_many(job_.get(), c_strings(all).data(), all.size(), nullptr);  // Or a later prune.
    fail(error.status(), "the checkpoint has not reached the disks: {}", error.what());
  }
}

void CheckpointFolder::prune(std::size_t kept) const {
  std::size_t whole = 0;
  for (const Checkpoint& each : list()) {
    if (each.is_whole ? ++whole > kept : whole != 0) remove(each);
  }
}

void CheckpointFolder::remove(const Checkpoint& checkpoint) const {
  const auto remove_all = [&](const std::vector<std::string>& names) {
    const std::vector<std::string> all = own_names(checkpoint.path, names);
    const ff_status status = ff_delete_many(job_.get(), c_strings(all).data(), all.size(), nullptr);
    if (status != FF_NOT_FOUND) require_ok(status);
  };
  if (!checkpoint.mark.empty()) remove_all({checkpoint.mark});
  remove_all(checkpoint.tables);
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
  require_ok(ff_restore(parts.data(), parts.size()));
  try {
    snapshot_as(models, missing, {.writable = 1, .replace = replaces ? 1 : 0});
  } catch (const Error& error) {
    fail(error.status(), "the restore stopped half-way, and must be repeated: {}", error.what());
  }
}

}  // namespace ff
