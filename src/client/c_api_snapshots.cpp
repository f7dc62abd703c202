// The C ABI's snapshots. Each try marks the sources, makes hidden regions like them, and has the
// servers fill those. A try that fails closes its regions, which deletes them.
#include <set>
#include <thread>

#include "client/c_api_regions.h"
#include "client/state_names.h"
#include "fairfetch/snapshots.h"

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

Regions joined(Regions regions, const OwnedRegions& more) {
  for (const auto& region : more) regions.push_back(region.get());
  return regions;
}

std::vector<HandleId> handles_of(const Regions& regions) {
  std::vector<HandleId> handles;
  for (const ff_region* region : regions) handles.push_back(region->handle->number);
  return handles;
}

class Snapshot {
 public:
  Snapshot(Regions tables, std::vector<std::string> names, const ff_snapshot_options& options)
      : job_(*tables.front()->job),
        tables_(std::move(tables)),
        names_(std::move(names)),
        options_(options) {}
  Snapshot(const Snapshot&) = delete;
  Snapshot& operator=(const Snapshot&) = delete;
  ~Snapshot() { drop_cut(); }

  OwnedRegions take() {
    for (pause_ns_ = 0; !try_once(); drop_cut()) {
      state_copies_.clear();
      copies_.clear();
      pause();
    }
    publish();
    return std::move(copies_);
  }

 private:
  struct State {
    std::size_t table = 0;
    std::string rule;
    FullRegionId id = 0;

    bool operator==(const State&) const = default;
  };

  // Only from sealed sources can a second call finish what a first began.
  void check_replacing() const {
    if (options_.replace == 0 || tables_.size() == 1) return;
    for (ff_region* table : tables_) {
      pass_on(ff_refresh(table));
      if (table->handle->info().sealed_epoch != 0) continue;
      fail(FF_LIMIT,
           "these {} tables can't replace others in one commit, and a crash could leave half of "
           "each: "
           "give them new names, and then delete the old ones",
           tables_.size());
    }
  }

  bool try_once() {
    const std::vector<State> states = list_states();
    const OwnedRegions opened = open_all(states.size(), [&](std::size_t at) {
      return JobCall{.verb = JobVerb::kReopen, .name = states[at].rule, .region = states[at].id};
    });
    const Regions sources = joined(tables_, opened);
    if (!run({.step = CutStep::kMark, .sources = handles_of(sources)})) return false;
    obstacle_ = "its tables keep getting new optimizers";
    if (list_states() != states) return false;
    for (ff_region* source : sources) pass_on(ff_refresh(source));
    copies_ = open_all(tables_.size(), [&](std::size_t at) {
      return creation(*tables_[at], names_[at], /*state_of=*/0);
    });
    state_copies_ = open_all(states.size(), [&](std::size_t at) {
      const ff_region& table = *copies_[states[at].table];
      return creation(*opened[at], state_prefix(table) + states[at].rule, table.handle->full_id);
    });
    ++copyings_;
    return run({CutStep::kCopy, cut_, handles_of(sources),
                handles_of(joined(joined({}, copies_), state_copies_))});
  }

  std::vector<State> list_states() {
    std::vector<std::string> prefixes;
    for (const ff_region* table : tables_) prefixes.push_back(state_prefix(*table));
    std::vector<State> states;
    JobCall call{.verb = JobVerb::kList, .query = {.prefix = std::string(kStateFolder)}};
    for (bool has_more = true; has_more;) {
      const ListPage page = job_.client.link().call(call, job_.client.call_deadline()).listed;
      for (const ListedName& each : page.names) {
        for (std::size_t table = 0; table < prefixes.size(); ++table) {
          if (!each.name.starts_with(prefixes[table])) continue;
          states.push_back({table, each.name.substr(prefixes[table].size()), each.id});
        }
        call.query.after = each.name;
      }
      has_more = page.has_more;
    }
    return states;
  }

  [[nodiscard]] JobCall creation(const ff_region& source, std::string name,
                                 FullRegionId state_of) const {
    const RegionInfo& model = source.handle->info();
    return {.verb = JobVerb::kCreate,
            .name = std::move(name),
            .size_bytes = model.size_bytes,
            .kind = options_.writable != 0 ? RegionKind::kShared : RegionKind::kSealed,
            .replace = options_.replace != 0,
            .hidden = true,
            .block_bytes = model.block_bytes,
            .first_block_bytes = model.first_block_bytes,
            .like = {model.full_id(), state_of}};
  }

  OwnedRegions open_all(std::size_t count, const ManyCalls::Make& make) {
    OwnedRegions owned(count);
    Regions regions(count);
    if (count == 0) return owned;
    const ff_status status = open_each(&job_, count, regions.data(), make);
    for (std::size_t at = 0; at < count; ++at) owned[at].reset(regions[at]);
    pass_on(status);
    return owned;
  }

  // Waits for the step to end. False if the snapshot must begin again.
  bool run(SnapshotCall step) {
    std::uint64_t blocks = 0;
    for (;; pause()) {
      const JobCall call{.verb = JobVerb::kSnapshot, .snapshot = std::move(step)};
      SnapshotProgress progress =
          job_.client.link().call(call, job_.client.call_deadline()).snapshot;
      cut_ = progress.cut;
      obstacle_ = std::move(progress.reason);
      if (progress.status == FF_OK) pause_ns_ = 0;
      if (progress.status == FF_OK || progress.status == FF_UNAVAILABLE) {
        return progress.status == FF_OK;
      }
      if (progress.status != FF_PENDING) give_up(static_cast<ff_status>(progress.status));
      if (std::exchange(blocks, progress.blocks) != progress.blocks && copyings_ <= kMostCopies) {
        waited_ns_ = 0;
      }
      step = {CutStep::kAsk, cut_};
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

  // A state is found by its table and deleted with it, so only the tables' names matter.
  void publish() {
    const Regions states = joined({}, state_copies_);
    if (!states.empty()) pass_on(ff_publish_many(states.data(), states.size(), nullptr));
    const Regions tables = joined({}, copies_);
    if (publish_as_one(tables)) return;
    check_replacing();
    publish_one_by_one(tables);
  }

  // False if they don't fit in one commit.
  bool publish_as_one(const Regions& tables) {
    const JobCall call{.verb = JobVerb::kPublish, .snapshot = {.targets = handles_of(tables)}};
    const ff_status status =
        guarded([&] { job_.client.link().call(call, job_.client.call_deadline()); });
    if (status == FF_LIMIT) return false;
    pass_on(status);
    for (const ff_region* table : tables) {
      table->handle->writable = options_.writable != 0;
      table->handle->is_owner = false;
    }
    for (ff_region* table : tables) {
      if (ff_refresh(table) == FF_OK) continue;
      fail(FF_UNAVAILABLE, "the snapshot '{}' has taken effect, but can't be opened: {}",
           names_.front(), ff_last_error());
    }
    return true;
  }

  void publish_one_by_one(const Regions& tables) {
    std::vector<ff_status> statuses(tables.size());
    try {
      pass_on(ff_publish_many(tables.data(), tables.size(), statuses.data()));
    } catch (const Error&) {
      for (std::size_t at = 0; at < tables.size() && options_.replace == 0; ++at) {
        if (statuses[at] == FF_OK) std::ignore = ff_delete(&job_, names_[at].c_str());
      }
      throw;
    }
  }

  ff_job& job_;
  const Regions tables_;
  const std::vector<std::string> names_;
  const ff_snapshot_options options_;
  OwnedRegions copies_;
  OwnedRegions state_copies_;
  CutId cut_ = 0;
  std::string obstacle_;
  int copyings_ = 0;
  Nanos pause_ns_ = 0;
  Nanos paused_at_ = clock_now();
  Nanos waited_ns_ = 0;  // With no progress.
};

}  // namespace
}  // namespace ff

ff_status ff_snapshot(ff_region* const* regions, const char* const* names, size_t count,
                      const ff_snapshot_options* options, ff_region** copies) {
  return ff::guarded([&] {
    if (count == 0) return;
    ff::require(regions, names, copies);
    std::fill_n(copies, count, nullptr);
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
    ff::Snapshot snapshot({regions, regions + count}, {names, names + count},
                          options != nullptr ? *options : ff_snapshot_options{});
    for (auto& copy : snapshot.take()) *copies++ = copy.release();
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
