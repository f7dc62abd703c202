#include "table/restore_plan.h"

#include <set>

#include "client/state_names.h"
#include "table/table_reading.h"

namespace ff {

RestorePlan::RestorePlan(ff_job& job, std::span<const ff_restore_part> parts, RestoreTime time)
    : job_(job) {
  std::set<FullRegionId> seen;
  for (const ff_restore_part& part : parts) {
    targets_.push_back(part.region);
    if (seen.insert(part.saved->handle->full_id).second) sources_.push_back(part.saved);
  }
  const std::vector<RegionInfo> targets = describe_to_ends(job_, targets_);
  describe_to_ends(job_, sources_);
  for (std::size_t at = 0; at < parts.size(); ++at) {
    // The owner's restore deletes them: see Catalog::swap_restore_mark.
    if (targets[at].has_others_states && (time == RestoreTime::kLater || targets[at].grant)) {
      fail(FF_INVALID,
           "can't restore '{}' with all its optimizers' states: another tenant trains it, and only "
           "that one can save, restore or delete its own",
           parts[at].region->handle->name);
    }
    if (time == RestoreTime::kLater) keyed::require_whole_index(*parts[at].saved);
    tables_.emplace_back(parts[at], time);
  }
  if (!parts.empty()) add_states(parts);
  if (time == RestoreTime::kLater) return;
  for (const RestoredTable& table : tables_) table.require_whole_snapshot();
}

void RestorePlan::add_states(std::span<const ff_restore_part> parts) {
  const std::vector<ListedState> own = list_states(job_, targets_);
  const std::vector<ListedState> saved = list_states(job_, sources_);
  states_ = open_states(job_, own, /*writable=*/true);
  saved_states_ = open_states(job_, saved, /*writable=*/false);
  describe_to_ends(job_, joined(joined({}, states_), saved_states_));
  for (std::size_t at = 0; at < own.size(); ++at) {
    tables_[own[at].table].add_state(own[at].rule, states_[at].get(), /*is_saved=*/false);
  }
  for (std::size_t at = 0; at < saved.size(); ++at) {
    const FullRegionId source = sources_[saved[at].table]->handle->full_id;
    for (std::size_t table = 0; table < parts.size(); ++table) {
      if (parts[table].saved->handle->full_id != source) continue;
      tables_[table].add_state(saved[at].rule, saved_states_[at].get(), /*is_saved=*/true);
    }
  }
}

bool RestorePlan::has_all_states() const {
  if (std::ranges::any_of(describe_to_ends(job_, targets_), &RegionInfo::has_others_states))
    return false;
  std::vector<std::size_t> counts(tables_.size());
  for (const ListedState& state : list_states(job_, targets_)) {
    if (std::ranges::count(kRuleNames, state.rule) != 0) ++counts[state.table];
  }
  return std::ranges::equal(counts, tables_, {}, {}, &RestoredTable::state_count);
}

}  // namespace ff
