// The C ABI's snapshots. Each try marks the sources, makes hidden regions like them, and has the
// servers fill those. A try that fails closes its regions, which deletes them.
#include "client/c_api_snapshots.h"

#include <absl/cleanup/cleanup.h>

#include <map>
#include <set>
#include <thread>

#include "client/c_api_regions.h"
#include "client/forks.h"
#include "client/many_calls.h"
#include "client/state_names.h"

namespace ff {
namespace {

// So many handles fit in one call to the agent, twice over.
constexpr std::size_t kMostRegions = 2000;
// Copying puts the deadline off only for so many tries.
constexpr int kMostCopies = 8;

struct CloseRegion {
  void operator()(ff_region* region) const { ff_close(region); }
};
using OwnedRegions = std::vector<std::unique_ptr<ff_region, CloseRegion>>;
using Regions = std::vector<ff_region*>;

void check(ff_status status) {
  if (status != FF_OK) fail(status, "{}", ff_last_error());
}

Regions joined(Regions regions, const OwnedRegions& more) {
  for (const auto& region : more) regions.push_back(region.get());
  return regions;
}

std::vector<HandleId> handles_of(const Regions& regions) {
  std::vector<HandleId> handles;
  for (const ff_region* region : regions) handles.push_back(region->handle->number);
  return handles;
}

std::vector<const RegionInfo*> describe_anew(const Regions& regions) {
  std::vector<const RegionInfo*> infos;
  for (ff_region* region : regions) {
    check(ff_refresh(region));
    infos.push_back(&region->handle->info());
  }
  return infos;
}

// As after ff_refresh_to for the end of each, with one call to a controller for many.
std::vector<const RegionInfo*> describe_to_ends(ff_job& job, const Regions& regions) {
  Regions shared = regions;
  std::erase_if(shared, [](const auto* each) { return each->handle->kind != RegionKind::kShared; });
  const ff_status status = ManyCalls(shared.size(), nullptr).run([&](ManyCalls& many) {
    many.send(
        [&](std::size_t at) {
          return JobCall{.verb = JobVerb::kRefresh,
                         .handle = shared[at]->handle->number,
                         .size_bytes = UINT64_MAX};
        },
        [&](std::span<const std::size_t> /*places*/, std::vector<JobCall> calls) {
          const JobCall call{.verb = JobVerb::kEach, .parts = std::move(calls)};
          return job.client.link().call(call, job.client.call_deadline()).parts;
        });
  });
  if (status == FF_INVALID) describe_anew(regions);  // It tells why a new agent has refused one.
  check(status);
  return describe_anew(regions);
}

std::vector<std::uint64_t> sizes_of(const std::vector<const RegionInfo*>& infos) {
  std::vector<std::uint64_t> sizes(infos.size());
  std::ranges::transform(infos, sizes.begin(), &RegionInfo::size_bytes);
  return sizes;
}

// The tenant's, and the private ones that this process has made, with their names.
std::set<std::pair<std::string, FullRegionId>> all_states(ff_job& job) {
  std::set<std::pair<std::string, FullRegionId>> states;
  JobCall call{.verb = JobVerb::kList, .query = {.prefix = std::string(kStateFolder)}};
  for (bool has_more = true; has_more;) {
    const ListPage page = job.client.link().call(call, job.client.call_deadline()).listed;
    for (const ListedName& each : page.names) {
      states.emplace(each.name, each.id);
      call.query.after = each.name;
    }
    has_more = page.has_more;
  }
  const ForkGuard guard;
  for (const ff_region& region : job.regions) {
    const RegionHandle& handle = *region.handle;
    if (handle.kind == RegionKind::kPrivate && handle.info().state_of != 0 && !handle.is_closed &&
        handle.name.starts_with('/')) {
      states.emplace(handle.name.substr(1), handle.full_id);
    }
  }
  return states;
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
  Snapshot(const Snapshot&) = delete;
  Snapshot& operator=(const Snapshot&) = delete;
  ~Snapshot() { drop_cut(); }

  // Waits for a moment at most. True once the copies are whole.
  bool advance() {
    if (stage_ == Stage::kCopied) return true;
    if (stage_ == Stage::kIdle) {
      mark();
    } else {
      ask({CutStep::kAsk, cut_});
    }
    if (stage_ == Stage::kMarked) copy();
    if (stage_ == Stage::kIdle || stage_ == Stage::kCopied) end_try();
    if (stage_ != Stage::kCopied) pause();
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
  struct State {
    std::size_t table = 0;
    std::string rule;
    FullRegionId id = 0;

    bool operator==(const State&) const = default;
  };

  void check_replacing() const {
    if (options_.replace == 0 || tables_.size() == 1) return;
    for (ff_region* table : tables_) {
      check(ff_refresh(table));
      if (table->handle->info().sealed_epoch != 0) continue;
      fail(FF_INVALID,
           "a snapshot of several writable tables can't replace another, since a program that is "
           "opening that one could get half of each: give it new names, and then delete the old "
           "ones");
    }
  }

  void mark() {
    states_ = list_states();
    opened_states_ = open_all(states_.size(), [&](std::size_t at) {
      return JobCall{.verb = JobVerb::kReopen, .name = states_[at].rule, .region = states_[at].id};
    });
    sizes_ = sizes_of(describe_anew(joined(tables_, opened_states_)));
    stage_ = Stage::kMarking;
    ask({.step = CutStep::kMark, .sources = handles_of(joined(tables_, opened_states_))});
  }

  // What the catalog says both before and after the marks was true at their moment. Otherwise they
  // are made again while the writers are held back, since a new try would wait for another step.
  bool keep_marks(const std::vector<std::uint64_t>& sizes) {
    const bool has_grown = std::exchange(sizes_, sizes) != sizes;
    stage_ = Stage::kMarking;
    ask({has_grown ? CutStep::kMark : CutStep::kKeep, cut_});
    if (has_grown && stage_ != Stage::kIdle) {
      stage_ = Stage::kMarking;
      obstacle_ = "its regions keep growing";
    }
    return stage_ == Stage::kMarked;
  }

  void copy() {
    const auto sources = describe_to_ends(job_, joined(tables_, opened_states_));
    if (!keep_marks(sizes_of(sources))) return;
    if (list_states() != states_) {
      obstacle_ = "its tables keep getting new optimizers";
      stage_ = Stage::kIdle;
      return;
    }
    const std::span tables = std::span(sources).first(tables_.size());
    const std::span states = std::span(sources).subspan(tables_.size());
    copies_ = open_all(tables.size(), [&](std::size_t at) {
      return creation(*tables[at], names_[at], {tables[at]->full_id()});
    });
    state_copies_ = open_all(states.size(), [&](std::size_t at) {
      const ff_region& table = *copies_[states_[at].table];
      const FullRegionId id = table.handle->full_id;
      return creation(*states[at], '/' + state_prefix(table) + states_[at].rule,
                      {id, id, states[at]->extents});
    });
    ++copyings_;
    stage_ = Stage::kCopying;
    ask({CutStep::kCopy, cut_, handles_of(joined(tables_, opened_states_)),
         handles_of(joined(joined({}, copies_), state_copies_))});
  }

  void end_try() {
    drop_cut();
    opened_states_.clear();
    if (stage_ == Stage::kCopied) return;
    state_copies_.clear();
    copies_.clear();
  }

  std::vector<State> list_states() {
    std::map<std::string, std::size_t, std::less<>> tables;  // By their states' prefix.
    for (std::size_t at = 0; at < tables_.size(); ++at) tables[state_prefix(*tables_[at])] = at;
    std::vector<State> states;
    for (const auto& [name, id] : all_states(job_)) {
      const std::size_t rule = name.find('.', kStateFolder.size()) + 1;
      const auto table = tables.find(name.substr(0, rule));
      if (table == tables.end()) continue;
      const State state{table->second, name.substr(rule), id};
      if (!states.empty() && states.back().table == state.table &&
          states.back().rule == state.rule) {
        fail(FF_INVALID,
             "private region '{}' has two states for {}, and its copy can have only one",
             tables_[state.table]->handle->name, state.rule);
      }
      states.push_back(state);
    }
    return states;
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

  OwnedRegions open_all(std::size_t count, const ManyCalls::Make& make) {
    OwnedRegions owned(count);
    Regions regions(count);
    if (count == 0) return owned;
    const ff_status status = open_each(&job_, count, regions.data(), make);
    for (std::size_t at = 0; at < count; ++at) owned[at].reset(regions[at]);
    check(status);
    return owned;
  }

  // Moves on to the next stage if this one has ended, or back to the first if the try has failed.
  void ask(SnapshotCall step) {
    if (step.step != CutStep::kAsk) blocks_ = 0;
    const JobCall call{.verb = JobVerb::kSnapshot, .snapshot = std::move(step)};
    SnapshotProgress progress = job_.client.link().call(call, job_.client.call_deadline()).snapshot;
    cut_ = progress.cut;
    obstacle_ = std::move(progress.reason);
    if (progress.status == FF_OK) {
      pause_ns_ = 0;
      stage_ = stage_ == Stage::kMarking ? Stage::kMarked : Stage::kCopied;
    } else if (progress.status == FF_UNAVAILABLE) {
      stage_ = Stage::kIdle;
    } else if (progress.status != FF_PENDING) {
      give_up(static_cast<ff_status>(progress.status));
    } else if (std::exchange(blocks_, progress.blocks) != progress.blocks &&
               copyings_ <= kMostCopies) {
      waited_ns_ = 0;
    }
  }

  // Time for which the program was stopped hardly counts. It outlasts the claims of a dead node's
  // writers, if all have the default timeout.
  void pause() {
    if (waited_ns_ >= job_.client.link().identity().timeout_ns() / 4 * 5) give_up(FF_TIMEOUT);
    pause_ns_ = std::clamp(pause_ns_ + pause_ns_ / 4, 200 * kMicrosecond, 10 * kMillisecond);
    std::this_thread::sleep_for(std::chrono::nanoseconds(pause_ns_));
    const Nanos now = clock_now();
    waited_ns_ += std::min(now - std::exchange(paused_at_, now), 100 * kMillisecond);
  }

  [[noreturn]] void give_up(ff_status status) const {
    fail(status, "can't take the snapshot '{}': {}", names_.front(), obstacle_);
  }

  void drop_cut() noexcept try {
    if (cut_ == 0) return;
    const JobCall call{.verb = JobVerb::kSnapshot,
                       .snapshot = {CutStep::kDrop, std::exchange(cut_, 0)}};
    job_.client.link().call(call, std::min(job_.client.call_deadline(), clock_now() + kSecond));
  } catch (const std::exception&) {
    return;  // It ends with the connection, or once nobody asks about it.
  }

  ff_job& job_;
  const Regions tables_;
  const std::vector<std::string> names_;
  const ff_snapshot_options options_;
  Stage stage_ = Stage::kIdle;
  std::vector<State> states_;
  OwnedRegions opened_states_;
  std::vector<std::uint64_t> sizes_;  // Of the tables and those, before the marks.
  OwnedRegions copies_;
  OwnedRegions state_copies_;
  CutId cut_ = 0;
  std::string obstacle_;
  int copyings_ = 0;
  std::uint64_t blocks_ = 0;  // That this try has copied.
  Nanos pause_ns_ = 0;
  Nanos paused_at_ = clock_now();
  Nanos waited_ns_ = 0;  // With no progress.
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
    if (count > ff::kMostRegions) {
      ff::fail(FF_LIMIT, "a snapshot has {} regions at most", ff::kMostRegions);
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
    ff::check(ff_snapshot_start(regions, names, count, options, &snapshot));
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
