// The C ABI's snapshots. Each try marks the sources, makes hidden regions like them, and has the
// servers fill those. A try that fails closes its regions, which deletes them.
#include "client/c_api_snapshots.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "client/cut_calls.h"
#include "client/state_names.h"

namespace ff {
namespace {

std::vector<std::uint64_t> sizes_of(const std::vector<const RegionInfo*>& infos) {
  std::vector<std::uint64_t> sizes(infos.size());
  std::ranges::transform(infos, sizes.begin(), &RegionInfo::size_bytes);
  return sizes;
}

class Snapshot {
 public:
  Snapshot(Regions tables, std::vector<std::string> names, const ff_snapshot_options& options)
      : job_(*tables.front()->job),
        tables_(std::move(tables)),
        names_(std::move(names)),
        options_(options) {
    check_replacing();
  }

  // Waits for a moment at most. True once the copies are whole.
  bool advance() {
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

  // They are still hidden, and must stay open until `publish`.
  void hand_over(ff_region** copies) {
    for (auto& copy : copies_) *copies++ = copy.release();
  }

  // The one point at which a snapshot takes effect.
  void publish(ff_region* const* copies) {
    if (stage_ != Stage::kCopied) fail(FF_INVALID, "the snapshot's copies are not whole yet");
    publish_all(joined({copies, copies + tables_.size()}, state_copies_));
  }

 private:
  enum class Stage : std::uint8_t { kIdle, kMarking, kMarked, kCopying, kCopied };

  void check_replacing() const {
    if (options_.replace == 0 || tables_.size() == 1) return;
    for (ff_region* table : tables_) {
      require_ok(ff_refresh(table));
      if (table->handle->info().sealed_epoch != 0) continue;
      fail(FF_INVALID,
           "a snapshot of several writable tables can't replace another, since a program that is "
           "opening that one could get half of each: give it new names, and then delete the old "
           "ones");
    }
  }

  void mark() {
    states_ = list_states(job_, tables_);
    opened_states_ = open_states(job_, states_, /*writable=*/false);
    sizes_ = sizes_of(describe_anew(joined(tables_, opened_states_)));
    stage_ = Stage::kMarking;
    ask({.step = CutStep::kMark, .sources = handles_of(joined(tables_, opened_states_))});
  }

  // What the catalog says both before and after the marks was true at their moment. Otherwise they
  // are made again while the writers are held back, since a new try would wait for another step.
  bool keep_marks(const std::vector<std::uint64_t>& sizes) {
    const bool has_grown = std::exchange(sizes_, sizes) != sizes;
    stage_ = Stage::kMarking;
    ask({has_grown ? CutStep::kMark : CutStep::kKeep});
    if (has_grown && stage_ != Stage::kIdle) {
      stage_ = Stage::kMarking;
      cut_.note_obstacle("its regions keep growing");
    }
    return stage_ == Stage::kMarked;
  }

  void copy() {
    const auto sources = describe_to_ends(job_, joined(tables_, opened_states_));
    if (!keep_marks(sizes_of(sources))) return;
    if (list_states(job_, tables_) != states_) {
      cut_.note_obstacle("its tables keep getting new optimizers");
      stage_ = Stage::kIdle;
      return;
    }
    const std::span tables = std::span(sources).first(tables_.size());
    const std::span states = std::span(sources).subspan(tables_.size());
    copies_ = open_all(job_, tables.size(), [&](std::size_t at) {
      return creation(*tables[at], names_[at], {tables[at]->full_id()});
    });
    state_copies_ = open_all(job_, states.size(), [&](std::size_t at) {
      const ff_region& table = *copies_[states_[at].table];
      const FullRegionId id = table.handle->full_id;
      return creation(*states[at], '/' + state_prefix(table) + states_[at].rule,
                      {id, id, states[at]->extents});
    });
    stage_ = Stage::kCopying;
    ask({CutStep::kCopy, 0, handles_of(joined(tables_, opened_states_)),
         handles_of(joined(joined({}, copies_), state_copies_))});
  }

  void end_try() {
    cut_.drop();
    opened_states_.clear();
    if (stage_ == Stage::kCopied) return;
    state_copies_.clear();
    copies_.clear();
  }

  [[nodiscard]] JobCall creation(const RegionInfo& model, std::string name, Likeness like) const {
    return {.verb = JobVerb::kCreate,
            .name = std::move(name),
            .size_bytes = model.size_bytes,
            .kind = options_.writable != 0 ? RegionKind::kShared : RegionKind::kSealed,
            .replace = options_.replace != 0,
            .hidden = true,
            .block_bytes = model.block_bytes,
            .first_block_bytes = model.first_block_bytes,
            .like = like,
            .inline_states = model.inline_states};
  }

  // Moves on to the next stage if this one has ended, or back to the first if the try has failed.
  void ask(SnapshotCall step) {
    const ff_status status = cut_.ask(std::move(step));
    if (status == FF_OK) stage_ = stage_ == Stage::kMarking ? Stage::kMarked : Stage::kCopied;
    if (status == FF_UNAVAILABLE) stage_ = Stage::kIdle;
  }

  ff_job& job_;
  const Regions tables_;
  const std::vector<std::string> names_;
  const ff_snapshot_options options_;
  Stage stage_ = Stage::kIdle;
  std::vector<ListedState> states_;
  OwnedRegions opened_states_;
  std::vector<std::uint64_t> sizes_;  // Of the tables and those, before the marks.
  OwnedRegions copies_;
  OwnedRegions state_copies_;
  CutCalls cut_{job_, fmt::format("can't take the snapshot '{}'", names_.front())};
};

}  // namespace
}  // namespace ff

struct ff_snapshotting : ff::Snapshot {
  using Snapshot::Snapshot;
};

ff_status ff_snapshot_start(ff_region* const* regions, const char* const* names, size_t count,
                            const ff_snapshot_options* options, ff_snapshotting** snapshot) {
  return ff::guarded([&] {
    ff::require(regions, names, snapshot);
    if (count == 0) ff::fail(FF_INVALID, "a snapshot needs a region");
    if (count > ff::kMostCutRegions) {
      ff::fail(FF_LIMIT, "a snapshot has {} regions at most", ff::kMostCutRegions);
    }
    std::set<ff::FullRegionId> seen;
    std::set<std::string_view> seen_names;
    for (size_t at = 0; at < count; ++at) {
      ff::require(regions[at], names[at]);
      ff::check_length(names[at], "region's name");
      const ff::RegionHandle& handle = *regions[at]->handle;
      if (regions[at]->job != regions[0]->job) {
        ff::fail(FF_INVALID, "the regions belong to different jobs");
      }
      if (!seen.insert(handle.full_id).second) {
        ff::fail(FF_INVALID, "region '{}' is in the snapshot twice", handle.name);
      }
      if (!seen_names.insert(names[at]).second) {
        ff::fail(FF_INVALID, "two copies are to be named '{}'", names[at]);
      }
    }
    if (regions[0]->job->client.cursor().call().is_open()) {
      ff::fail(FF_INVALID, "a thread can't take a snapshot within its own step");
    }
    *snapshot = new ff_snapshotting({regions, regions + count}, {names, names + count},
                                    options != nullptr ? *options : ff_snapshot_options{});
  });
}

ff_status ff_snapshot_advance(ff_snapshotting* snapshot, ff_region** copies) {
  return ff::guarded([&] {
    ff::require(snapshot, copies);
    if (!snapshot->advance()) return FF_PENDING;
    snapshot->hand_over(copies);
    return FF_OK;
  });
}

ff_status ff_snapshot_publish(ff_snapshotting* snapshot, ff_region* const* copies) {
  return ff::guarded([&] {
    ff::require(snapshot, copies);
    snapshot->publish(copies);
  });
}

void ff_snapshot_free(ff_snapshotting* snapshot) {
  const ff::CallScope scope;
  delete snapshot;
}

ff_status ff_snapshot(ff_region* const* regions, const char* const* names, size_t count,
                      const ff_snapshot_options* options, ff_region** copies) {
  return ff::guarded([&] {
    if (count == 0) return;
    ff::require(copies);
    std::fill_n(copies, count, nullptr);
    ff_snapshotting* snapshot = nullptr;
    ff::require_ok(ff_snapshot_start(regions, names, count, options, &snapshot));
    absl::Cleanup close_copies = [&] {
      for (ff_region*& copy : std::span(copies, count)) ff_close(std::exchange(copy, nullptr));
    };
    const std::unique_ptr<ff_snapshotting> owned(snapshot);
    for (bool is_copied = false; !is_copied;) is_copied = snapshot->advance();
    snapshot->hand_over(copies);
    snapshot->publish(copies);
    std::move(close_copies).Cancel();
  });
}

ff_status ff_begin_step(ff_job* job) {
  return ff::guarded([&] {
    ff::require(job);
    job->client.cursor().call().begin();
  });
}

ff_status ff_end_step(ff_job* job) {
  return ff::guarded([&] {
    ff::require(job);
    ff::Cursor& cursor = job->client.cursor();
    if (!cursor.call().is_open()) ff::fail(FF_INVALID, "this thread has begun no step");
    cursor.end_call(ff::CallEnd::kStep);
  });
}
