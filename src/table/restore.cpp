#include "table/restore.h"

#include <set>

#include "table/table_reading.h"

namespace ff {
namespace {

// Each of two clocks may be 1% off.
constexpr Nanos kStraysEndNs = kRestoreTermNs + kRestoreTermNs / 20;
// A call lapses only after some seconds of silence, or a loss.
constexpr Nanos kMarksCheckNs = kSecond;

const std::string& name_in(const RestoreRequest& request) {
  return request.part.region != nullptr ? request.part.region->handle->name : request.name;
}

std::vector<RestoreRequest> checked_requests(std::vector<RestoreRequest> requests) {
  if (requests.empty()) fail(FF_INVALID, "a restore needs a region");
  if (requests.size() > kMostCutRegions)
    fail(FF_LIMIT, "a restore has {} regions at most", kMostCutRegions);
  for (const RestoreRequest& each : requests) {
    require(each.part.saved);
    const ff_job* job = requests[0].part.saved->job;
    if (each.part.saved->job != job ||
        (each.part.region != nullptr && each.part.region->job != job))
      fail(FF_INVALID, "the regions belong to different jobs");
  }
  return requests;
}

// Each has a region, unless it is missing.
void require_distinct(std::span<const ff_restore_part> parts) {
  std::set<FullRegionId> restored;
  for (const ff_restore_part& part : parts) {
    if (part.region == nullptr || restored.insert(part.region->handle->full_id).second) continue;
    fail(FF_INVALID, "region '{}' is in the restore twice", part.region->handle->name);
  }
  for (const ff_restore_part& part : parts) {
    if (!restored.contains(part.saved->handle->full_id)) continue;
    fail(FF_INVALID, "region '{}' can't be restored and be a snapshot", part.saved->handle->name);
  }
}

// A restore takes whole regions, so rows that are only a part of one can go back only to theirs.
void require_whole_region(const RestoreRequest& request) {
  const auto& [region, saved, first_byte, row_bytes, element_bytes, least_rows] = request.part;
  if (request.saved_first_byte == 0 || request.saved_first_byte == npy_header_bytes(*saved)) return;
  if (region != nullptr && first_byte == request.saved_first_byte &&
      are_related(region->handle->info(), saved->handle->info())) {
    return;
  }
  fail(FF_INVALID,
       "can't restore '{}' from '{}', which holds more than those rows: store them as a table",
       name_in(request), saved->handle->name);
}

bool is_passing(ff_status status) {
  return status == FF_TIMEOUT || status == FF_UNAVAILABLE || status == FF_WRITE_UNKNOWN;
}

[[noreturn]] void fail_half_way(const std::exception& error) {
  const Status status = status_of(error);
  fail_surely(is_passing(status) ? FF_WRITE_UNKNOWN : status, [&] {
    return fmt::format("the restore stopped half-way, and must be repeated: {}", error.what());
  });
}

}  // namespace

Restore::Restore(std::vector<RestoreRequest> requests)
    : requests_(checked_requests(std::move(requests))),
      job_(*requests_.front().part.saved->job),
      cut_(job_, fmt::format("can't restore '{}'", name_in(requests_.front()))) {}

bool Restore::advance() try {
  take_step();
  progress_at_ = clock_now();
  return stage_ == Stage::kDone;
} catch (const std::exception& error) {
  if (may_repeat(error)) return false;
  stop(CallEnd::kFailed);
  if (stage_ < Stage::kHeads) throw;
  fail_half_way(error);
}

void Restore::take_step() {
  switch (stage_) {
    case Stage::kFinding:
      find_tables();
      stage_ = Stage::kAwaitingOthers;
      return;
    case Stage::kAwaitingOthers:
      if (!marks_.value().await_others()) return;
      plan_.emplace(job_, parts_, RestoreTime::kNow);
      stage_ = Stage::kMaking;
      return;
    case Stage::kMaking:
      if (remade_.value().advance()) begin();
      return;
    case Stage::kHeads:
      return write_heads();
    case Stage::kAtServers:
      return ask_servers();
    case Stage::kAtNode:
      return copy_some();
    case Stage::kFinishing:
      outwait_servers();
      marks_.value().finish();
      stage_ = Stage::kDone;
      return stop(CallEnd::kStep);
    case Stage::kDone:
      return;
  }
}

// Each name is looked up once.
void Restore::find_tables() {
  plan_.reset();
  marks_.reset();
  remade_.emplace();
  parts_.clear();
  found_.clear();
  std::vector<std::string> names;
  for (const RestoreRequest& each : requests_) {
    require_whole_region(each);
    if (each.part.region == nullptr) names.push_back(each.name);
  }
  found_ = open_named(job_, names, /*needs_all=*/false);
  std::vector<ff_restore_part> all;
  Regions sources;
  for (auto found = found_.begin(); const RestoreRequest& each : requests_) {
    ff_restore_part& part = all.emplace_back(each.part);
    if (part.region == nullptr) part.region = (found++)->get();
    sources.push_back(part.saved);
  }
  require_distinct(all);
  describe_to_ends(job_, sources);
  Regions tables;
  auto found = found_.begin();
  for (std::size_t at = 0; at < all.size(); ++at) {
    const RestoreRequest& request = requests_[at];
    const ff_restore_part& part = all[at];
    const bool is_anothers = part.region != nullptr && part.region->handle->info().grant;
    if (request.is_anothers && !is_anothers)
      fail(FF_INVALID, "'{}' was another tenant's table, and names none now", request.name);
    const auto named = request.part.region == nullptr ? found++ : found_.end();
    if (named == found_.end() || (*named && !RestoredTable::needs_replacing(part))) {
      parts_.push_back(part);
      tables.push_back(part.region);
      continue;
    }
    if (is_anothers) {
      fail(FF_DENIED,
           "can't restore '{}': it has lost blocks, and the snapshot is another table's, so only "
           "its owner can replace it",
           request.name);
    }
    remade_->add({part.saved, request.name, part.region != nullptr}, part.row_bytes,
                 /*is_table=*/part.row_bytes != 0 || request.saved_first_byte != 0);
    named->reset();
  }
  marks_.emplace(job_, std::move(tables));
}

void Restore::begin() {
  RestoreMarks& marks = marks_.value();
  for (RestoredTable& table : plan_.value().tables()) table.make_room();
  if (!caller_) job_.client.cursor().call().begin();
  caller_ = std::this_thread::get_id();
  open_call();
  if (!marks.take()) {
    stop(CallEnd::kStep);
    stage_ = Stage::kFinding;
    if (job_.client.cursor().call().is_open())
      fail(FF_UNAVAILABLE, "nothing has changed, since another restore of the tables has begun");
    cut_.note_obstacle("other restores keep beginning");
    return cut_.pause();
  }
  checked_at_ = clock_now();
  const ff_status status = guarded([&] { remade_.value().publish(); });
  if (status == FF_OK || is_passing(status)) stage_ = Stage::kHeads;
  if (status != FF_OK) throw FinalFailure(status, ff_last_error());
  remade_.reset();
}

// It can't be open on a table whose first block is lost.
void Restore::open_call() {
  bool is_open = true;
  for (RestoredTable& table : plan_.value().tables()) is_open = table.touch() && is_open;
  may_have_lapsed_ = !is_open;
}

void Restore::keep_marks() {
  if (may_have_lapsed_) {
    open_call();
    marks_.value().renew();
  } else if (clock_now() - checked_at_ >= kMarksCheckNs) {
    marks_.value().check();
  } else {
    return;
  }
  checked_at_ = clock_now();
}

void Restore::write_heads() {
  if (!plan_) plan_.emplace(job_, parts_, RestoreTime::kNow);
  for (RestoredTable& table : plan_->tables()) {
    if (plans_ != 0) table.make_room();
    table.write_head();
  }
  // This renews the marks, which tells the catalog that other tenants' states are out of date.
  may_have_lapsed_ = true;
  keep_marks();
  order_ = {CutStep::kRestore};
  const std::size_t shard_count = job_.client.cursor().agent().leases().routes.shard_count();
  for (RestoredTable& table : plan_->tables()) table.divide(order_, shard_count);
  next_table_ = 0;
  stage_ = order_.restores.empty() ? Stage::kAtNode : Stage::kAtServers;
}

void Restore::ask_servers() {
  if (!is_trying_) keep_marks();
  const std::atomic<std::uint64_t>& reopenings = parts_.front().region->handle->reopenings;
  const std::uint64_t before = reopenings;
  const bool is_new_try = !std::exchange(is_trying_, true);
  const ff_status status = cut_.ask(is_new_try ? order_ : SnapshotCall{});
  if (status == FF_UNAVAILABLE || reopenings != before) {
    strays_end_ = clock_now() + kStraysEndNs;  // The last agent may have begun it too.
    may_have_lapsed_ = may_have_lapsed_ || reopenings != before;
  }
  if (status != FF_PENDING) {
    is_trying_ = false;
    cut_.drop();
  }
  if (status == FF_OK) {
    stage_ = Stage::kAtNode;
  } else if (const ff_status waited = guarded([&] { cut_.pause(); }); waited != FF_OK) {
    throw FinalFailure(waited, ff_last_error());
  }
}

void Restore::copy_some() {
  keep_marks();
  std::deque<RestoredTable>& tables = plan_.value().tables();
  if (next_table_ < tables.size()) {
    if (tables[next_table_].copy_some()) return;
    tables[next_table_].finish();
    ++next_table_;
    return;
  }
  // A state that was made meanwhile may have a step that its row has lost.
  if (plan_->has_all_states()) {
    stage_ = Stage::kFinishing;
    return;
  }
  constexpr std::size_t kMostPlans = 4;
  if (++plans_ == kMostPlans)
    throw FinalFailure(FF_UNAVAILABLE, "its tables keep getting new optimizers");
  plan_.reset();
  stage_ = Stage::kHeads;
}

// A failed server or agent ends the writes that are under way, but no stage.
bool Restore::may_repeat(const std::exception& error) {
  const bool is_writing = stage_ >= Stage::kHeads || (stage_ == Stage::kMaking && caller_);
  if (!is_writing || is_trying_ || !is_passing(status_of(error)) ||
      dynamic_cast<const FinalFailure*>(&error) != nullptr ||
      clock_now() - progress_at_ >= job_.client.link().identity().timeout_ns()) {
    return false;
  }
  may_have_lapsed_ = true;
  std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return true;
}

void Restore::outwait_servers() noexcept {
  if (std::exchange(is_trying_, false)) strays_end_ = clock_now() + kStraysEndNs;
  cut_.drop();
  while (clock_now() < strays_end_) {
    std::this_thread::sleep_for(std::chrono::nanoseconds(strays_end_ - clock_now()));
  }
}

// The marks keep snapshots from dividing the restore, so it doesn't matter if the call's end fails.
void Restore::stop(CallEnd how) noexcept {
  outwait_servers();
  if (stage_ < Stage::kHeads && marks_) marks_->give_back();
  if (std::exchange(caller_, std::nullopt) != std::this_thread::get_id()) return;
  try {
    job_.client.cursor().end_call(how);
  } catch (const std::exception&) {
    return;
  }
}

void restore(std::vector<RestoreRequest> requests) {
  const CallScope scope;
  Restore restoring(std::move(requests));
  while (!restoring.advance()) continue;
}

}  // namespace ff
