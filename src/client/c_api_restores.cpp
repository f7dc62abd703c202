// The C ABI's restores. Every write gives a row the same bytes, so a try that fails is just made
// again. But no write of an earlier try may come after the call has returned.
#include <absl/cleanup/cleanup.h>

#include <set>
#include <thread>

#include "client/c_api_snapshots.h"
#include "client/restore_marks.h"
#include "client/restored_table.h"
#include "client/state_names.h"

namespace ff {
namespace {

// Each of two clocks may be 1% off.
constexpr Nanos kStraysEndNs = kRestoreTermNs + kRestoreTermNs / 20;

void check_restore(std::span<const ff_restore_part> parts) {
  if (parts.size() > kMostCutRegions) {
    fail(FF_LIMIT, "a restore has {} regions at most", kMostCutRegions);
  }
  std::set<FullRegionId> restored;
  for (const ff_restore_part& part : parts) {
    require(part.region, part.saved);
    if (part.region->job != parts[0].region->job || part.saved->job != part.region->job) {
      fail(FF_INVALID, "the regions belong to different jobs");
    }
    if (!restored.insert(part.region->handle->full_id).second) {
      fail(FF_INVALID, "region '{}' is in the restore twice", part.region->handle->name);
    }
  }
  for (const ff_restore_part& part : parts) {
    if (!restored.contains(part.saved->handle->full_id)) continue;
    fail(FF_INVALID, "region '{}' can't be restored and be a snapshot", part.saved->handle->name);
  }
}

[[noreturn]] void fail_half_way(const std::exception& error) {
  const Status status = status_of(error);
  fail_surely(status == FF_TIMEOUT || status == FF_UNAVAILABLE ? FF_WRITE_UNKNOWN : status, [&] {
    return fmt::format("the restore stopped half-way, and must be repeated: {}", error.what());
  });
}

class Restore {
 public:
  explicit Restore(std::span<const ff_restore_part> parts)
      : job_(*parts.front().region->job), parts_(parts.begin(), parts.end()) {
    for (const ff_restore_part& part : parts) {
      targets_.push_back(part.region);
      if (std::ranges::count(sources_, part.saved) == 0) sources_.push_back(part.saved);
    }
  }
  Restore(const Restore&) = delete;
  Restore& operator=(const Restore&) = delete;
  ~Restore() { outwait_servers(); }

  // Takes a moment. True once all is restored.
  bool advance() try {
    if (stage_ == Stage::kUnplanned) plan();
    if (stage_ == Stage::kAtServers) ask_servers();
    if (stage_ == Stage::kAtNode) copy_some();
    if (stage_ == Stage::kDone) outwait_servers();
    return stage_ == Stage::kDone;
  } catch (const std::exception& error) {
    outwait_servers();
    if (!has_written_) throw;
    fail_half_way(error);
  }

 private:
  enum class Stage : std::uint8_t { kUnplanned, kAtServers, kAtNode, kDone };

  void plan() {
    tables_.clear();
    describe_to_ends(job_, targets_);
    describe_to_ends(job_, sources_);
    for (const ff_restore_part& part : parts_) tables_.emplace_back(part);
    add_states();
    for (RestoredTable& table : tables_) table.make_room();
    has_written_ = true;
    for (const ff_region* table : targets_) mark_restore_begun(*table);
    for (RestoredTable& table : tables_) table.write_head();
    order_ = {CutStep::kRestore};
    const std::size_t shard_count = job_.client.cursor().agent().leases().routes.shard_count();
    for (RestoredTable& table : tables_) table.divide(order_, shard_count);
    next_table_ = 0;
    stage_ = order_.restores.empty() ? Stage::kAtNode : Stage::kAtServers;
  }

  void add_states() {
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
      for (std::size_t table = 0; table < parts_.size(); ++table) {
        if (parts_[table].saved->handle->full_id != source) continue;
        tables_[table].add_state(saved[at].rule, saved_states_[at].get(), /*is_saved=*/true);
      }
    }
  }

  void ask_servers() {
    const std::atomic<std::uint64_t>& reopenings = targets_.front()->handle->reopenings;
    const std::uint64_t before = reopenings;
    const bool is_new_try = !std::exchange(is_trying_, true);
    const ff_status status = cut_.ask(is_new_try ? order_ : SnapshotCall{});
    // The last agent may have begun it too.
    if (status == FF_UNAVAILABLE || reopenings != before) strays_end_ = clock_now() + kStraysEndNs;
    if (status != FF_PENDING) {
      is_trying_ = false;
      cut_.drop();
    }
    if (status != FF_OK) return cut_.pause();
    stage_ = Stage::kAtNode;
  }

  void copy_some() {
    if (next_table_ < tables_.size()) {
      if (!tables_[next_table_].copy_some()) tables_[next_table_++].write_counts();
      return;
    }
    // A state that was made meanwhile may have a step that its row has lost.
    std::vector<std::size_t> counts(tables_.size());
    for (const ListedState& state : list_states(job_, targets_)) {
      if (std::ranges::count(kRuleNames, state.rule) != 0) ++counts[state.table];
    }
    const bool is_same = std::ranges::equal(counts, tables_, {}, {}, &RestoredTable::state_count);
    if (!is_same && ++plans_ == kRuleNames.size()) {
      fail(FF_UNAVAILABLE, "its tables keep getting new optimizers");
    }
    stage_ = is_same ? Stage::kDone : Stage::kUnplanned;
  }

  void outwait_servers() noexcept {
    if (std::exchange(is_trying_, false)) strays_end_ = clock_now() + kStraysEndNs;
    cut_.drop();
    while (clock_now() < strays_end_) {
      std::this_thread::sleep_for(std::chrono::nanoseconds(strays_end_ - clock_now()));
    }
  }

  ff_job& job_;
  const std::vector<ff_restore_part> parts_;
  Regions targets_;
  Regions sources_;
  OwnedRegions states_;
  OwnedRegions saved_states_;
  std::deque<RestoredTable> tables_;
  SnapshotCall order_;
  CutCalls cut_{job_, fmt::format("can't restore '{}'", parts_.front().region->handle->name)};
  Stage stage_ = Stage::kUnplanned;
  std::size_t next_table_ = 0;
  std::size_t plans_ = 0;
  bool has_written_ = false;
  bool is_trying_ = false;  // The servers may be at work.
  Nanos strays_end_ = 0;    // Until then, they may go on with a try that has failed.
};

}  // namespace
}  // namespace ff

struct ff_restoring : ff::Restore {
  using Restore::Restore;
};

namespace ff {
namespace {

void restore_in_place(std::span<const ff_restore_part> parts) {
  ff_restoring* restore = nullptr;
  require_ok(ff_restore_start(parts.data(), parts.size(), &restore));
  const std::unique_ptr<ff_restoring> owned(restore);
  Cursor& cursor = parts.front().region->job->client.cursor();
  cursor.call().begin();
  absl::Cleanup failed = [&] { cursor.end_call(CallEnd::kFailed); };
  for (bool is_done = false; !is_done;) is_done = restore->advance();
  std::move(failed).Cancel();
  cursor.end_call(CallEnd::kStep);
}

void finish_restore(std::span<const ff_restore_part> parts) {
  for (const ff_restore_part& part : parts) mark_restore_finished(*part.region);
}

}  // namespace

void restore(std::span<const ff_restore_part> parts, const std::function<void()>& make_others) {
  if (parts.empty()) return make_others();
  restore_in_place(parts);
  try {
    make_others();
    finish_restore(parts);
  } catch (const std::exception& error) {
    fail_half_way(error);
  }
}

}  // namespace ff

ff_status ff_restore_start(const ff_restore_part* parts, size_t count, ff_restoring** restore) {
  return ff::guarded([&] {
    ff::require(parts, restore);
    if (count == 0) ff::fail(FF_INVALID, "a restore needs a region");
    ff::check_restore({parts, count});
    *restore = new ff_restoring({parts, count});
  });
}

ff_status ff_restore_advance(ff_restoring* restore) {
  return ff::guarded([&] {
    ff::require(restore);
    return restore->advance() ? FF_OK : FF_PENDING;
  });
}

void ff_restore_free(ff_restoring* restore) {
  const ff::CallScope scope;
  delete restore;
}

ff_status ff_restore_finish(const ff_restore_part* parts, size_t count) {
  return ff::guarded([&] { ff::finish_restore({parts, count}); });
}

ff_status ff_restore(const ff_restore_part* parts, size_t count) {
  return ff::guarded([&] {
    if (count != 0) ff::require(parts);
    ff::restore({parts, count}, [] {});
  });
}
