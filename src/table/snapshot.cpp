#include "table/snapshot.h"

#include <set>

#include "client/state_names.h"

namespace ff {
namespace {

std::vector<TableSnapshot::Copy> checked_copies(std::vector<TableSnapshot::Copy> copies) {
  if (copies.empty()) fail(FF_INVALID, "a snapshot needs a region");
  if (copies.size() > kMostCutRegions)
    fail(FF_LIMIT, "a snapshot has {} regions at most", kMostCutRegions);
  std::set<FullRegionId> seen;
  std::set<std::string_view> seen_names;
  for (const auto& [source, name, replaces] : copies) {
    check_length(name, "region's name");
    if (source->job != copies[0].source->job)
      fail(FF_INVALID, "the regions belong to different jobs");
    if (!seen.insert(source->handle->full_id).second)
      fail(FF_INVALID, "region '{}' is in the snapshot twice", source->handle->name);
    if (!seen_names.insert(name).second) fail(FF_INVALID, "two copies are to be named '{}'", name);
  }
  if (copies[0].source->job->client.cursor().call().is_open())
    fail(FF_INVALID, "a thread can't take a snapshot within its own step");
  return copies;
}

}  // namespace

TableSnapshot::TableSnapshot(std::vector<Copy> copies, bool writable)
    : wanted_(checked_copies(std::move(copies))),
      job_(*wanted_.front().source->job),
      writable_(writable) {
  for (const Copy& each : wanted_) tables_.push_back(each.source);
  check_replacing();
}

bool TableSnapshot::advance() {
  if (stage_ == Stage::kCopied) return true;
  if (stage_ == Stage::kIdle) {
    mark();
  } else {
    ask({CutStep::kAsk});
  }
  if (stage_ == Stage::kMarked) copy();
  if (stage_ == Stage::kIdle || stage_ == Stage::kCopied) end_try();
  if (stage_ != Stage::kCopied) cut_.pause();
  return stage_ == Stage::kCopied;
}

Regions TableSnapshot::with_states(Regions copies) const {
  if (stage_ != Stage::kCopied) fail(FF_INVALID, "the snapshot's copies are not whole yet");
  return joined(std::move(copies), state_copies_);
}

TableSnapshot::Facts TableSnapshot::facts_of(std::span<const RegionInfo> sources) {
  Facts facts;
  for (const RegionInfo& each : sources) facts.emplace_back(each.size_bytes, restore_mark_of(each));
  return facts;
}

void TableSnapshot::check_replacing() const {
  if (std::ranges::none_of(wanted_, &Copy::replaces) || tables_.size() == 1) return;
  for (ff_region* table : tables_) {
    require_ok(ff_refresh(table));
    if (table->handle->info().sealed_epoch != 0) continue;
    fail(FF_INVALID,
         "a snapshot of several writable tables can't replace another, since a program that is "
         "opening that one could get half of each: give it new names, and then delete the old "
         "ones");
  }
}

void TableSnapshot::mark() {
  states_ = list_states(job_, tables_);
  opened_states_ = open_states(job_, states_, /*writable=*/false);
  facts_ = facts_of(describe_to_ends(job_, joined(tables_, opened_states_)));
  stage_ = Stage::kMarking;
  ask({.step = CutStep::kMark, .sources = handles_of(joined(tables_, opened_states_))});
}

// What the catalog says both before and after the marks was true at their moment. Otherwise they
// are made again while the writers are held back, since a new try would wait for another step.
bool TableSnapshot::keep_marks(Facts facts) {
  const Facts before = std::exchange(facts_, std::move(facts));
  const bool has_changed = before != facts_;
  for (std::size_t at = 0; at < tables_.size(); ++at) {
    if (!is_unfinished(facts_[at].second) || facts_[at].second != before[at].second) continue;
    fail(FF_UNAVAILABLE,
         "nothing was copied, since a restore has not ended, so '{}' may have rows of two moments: "
         "repeat it, or give `fairfetch checkpoint` --force to keep the tables as they are",
         tables_[at]->handle->name);
  }
  stage_ = Stage::kMarking;
  ask({has_changed ? CutStep::kMark : CutStep::kKeep});
  if (has_changed && stage_ != Stage::kIdle) {
    stage_ = Stage::kMarking;
    cut_.note_obstacle("its regions keep growing, or being restored");
  }
  return stage_ == Stage::kMarked;
}

void TableSnapshot::copy() {
  const auto sources = describe_to_ends(job_, joined(tables_, opened_states_));
  if (!keep_marks(facts_of(sources))) return;
  if (list_states(job_, tables_) != states_) {
    cut_.note_obstacle("its tables keep getting new optimizers");
    stage_ = Stage::kIdle;
    return;
  }
  const std::span tables = std::span(sources).first(tables_.size());
  const std::span states = std::span(sources).subspan(tables_.size());
  copies_ = open_all(job_, tables.size(), [&](std::size_t at) {
    return creation(tables[at], wanted_[at].name, wanted_[at].replaces, {tables[at].full_id()});
  });
  state_copies_ = open_all(job_, states.size(), [&](std::size_t at) {
    const ff_region& table = *copies_[states_[at].table];
    const FullRegionId id = table.handle->full_id;
    return creation(states[at], '/' + state_prefix(table) + states_[at].rule,
                    wanted_[states_[at].table].replaces, {id, id, states[at].extents});
  });
  stage_ = Stage::kCopying;
  ask({CutStep::kCopy, 0, handles_of(joined(tables_, opened_states_)),
       handles_of(joined(joined({}, copies_), state_copies_))});
}

void TableSnapshot::end_try() {
  cut_.drop();
  opened_states_.clear();
  if (stage_ == Stage::kCopied) return;
  state_copies_.clear();
  copies_.clear();
}

JobCall TableSnapshot::creation(const RegionInfo& model, std::string name, bool replaces,
                                Likeness like) const {
  return {.verb = JobVerb::kCreate,
          .name = std::move(name),
          .size_bytes = model.size_bytes,
          .kind = writable_ ? RegionKind::kShared : RegionKind::kSealed,
          .replace = replaces,
          .hidden = true,
          .block_bytes = model.block_bytes,
          .first_block_bytes = model.first_block_bytes,
          .like = like,
          .inline_states = model.inline_states};
}

// Moves on to the next stage if this one has ended, or back to the first if the try has failed.
void TableSnapshot::ask(SnapshotCall step) {
  const ff_status status = cut_.ask(std::move(step));
  if (status == FF_OK) stage_ = stage_ == Stage::kMarking ? Stage::kMarked : Stage::kCopied;
  if (status == FF_UNAVAILABLE) stage_ = Stage::kIdle;
}

}  // namespace ff
