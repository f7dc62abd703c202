// What snapshots and restores share in a program: their regions' states, and the calls by which it
// has its agent lead a cut.
#pragma once

#include "client/c_api_regions.h"

namespace ff {

// So many handles fit in one call to the agent, twice over.
inline constexpr std::size_t kMostCutRegions = 2000;

struct CloseRegion {
  void operator()(ff_region* region) const { ff_close(region); }
};
using OwnedRegions = std::vector<std::unique_ptr<ff_region, CloseRegion>>;
using Regions = std::vector<ff_region*>;

// Throws the failure of a call of the C ABI.
void require_ok(ff_status status);
Regions joined(Regions regions, const OwnedRegions& more);
std::vector<HandleId> handles_of(const Regions& regions);
std::vector<const char*> c_strings(const std::vector<std::string>& names);
// As after ff_refresh_to for the end of each, with one call to a controller for many. Unlike their
// handles, the results have what that says of shared regions' marks and states.
std::vector<RegionInfo> describe_to_ends(ff_job& job, const Regions& regions);
// One that is not found is null, if that is allowed.
OwnedRegions open_named(ff_job& job, const std::vector<std::string>& names, bool needs_all);
OwnedRegions open_all(ff_job& job, std::size_t count, const ManyCalls::Make& make);

struct ListedState {
  std::size_t table = 0;  // Its place among those that were given.
  std::string rule;
  FullRegionId id = 0;

  bool operator==(const ListedState&) const = default;
};
std::vector<ListedState> list_states(ff_job& job, const Regions& tables);
OwnedRegions open_states(ff_job& job, std::span<const ListedState> states, bool writable);

class CutCalls {
 public:
  // `what` begins the message of a failure.
  CutCalls(ff_job& job, std::string what) : job_(job), what_(std::move(what)) {}
  CutCalls(const CutCalls&) = delete;
  CutCalls& operator=(const CutCalls&) = delete;
  ~CutCalls() { drop(); }

  // It fills in the cut. FF_OK: the step has ended. FF_PENDING: ask again. FF_UNAVAILABLE: this try
  // has failed. It throws any other outcome.
  ff_status ask(SnapshotCall step);
  void note_obstacle(std::string obstacle) { obstacle_ = std::move(obstacle); }
  // Waits for a moment. It throws once there has long been no progress.
  void pause();
  void drop() noexcept;

 private:
  [[noreturn]] void give_up(ff_status status) const;

  ff_job& job_;
  const std::string what_;
  CutId cut_ = 0;
  std::string obstacle_;
  int copyings_ = 0;
  std::uint64_t blocks_ = 0;  // That this try has copied.
  Nanos pause_ns_ = 0;
  Nanos paused_at_ = clock_now();
  Nanos waited_ns_ = 0;  // With no progress.
};

}  // namespace ff
