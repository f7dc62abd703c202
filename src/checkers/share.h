// Checks the promise on shares from the daemons' tallies, taking nothing from the scheduler.
#pragma once

#include <vector>

#include "link/tally.h"

namespace ff {

// One daemon's tallies in order of time, at most 10 ms apart. All use the same clock.
using Timeline = std::vector<Tally>;

// The tallies on either side of a moment, and how far it lies from the first to the second.
struct Blend {
  const Tally* before = nullptr;
  const Tally* after = nullptr;
  double part = 0;
};
// The timeline must not be empty. Outside it, the nearest tally stands.
Blend blend_at(const Timeline& timeline, Nanos at);

// A tenant, and the period in which it was backlogged.
struct Contender {
  TenantId tenant = 0;
  double weight = 1;
  Nanos from = 0;
  Nanos until = kNever;
};

// One tenant at each of the server's samples.
struct ShareTrack {
  Contender contender;
  std::vector<double> accuracy;
  std::vector<double> got;  // Prefetched blocks so far.
  std::vector<double> due;  // Its part so far of what backlogged tenants got.
};

// The worst tenant in the worst window. An error of 0.1 is 10%.
struct ShareErrors {
  static constexpr double kPromisedFromBlocks = 20;  // Below this, a block is over 5%.
  static constexpr double kLargeFromBlocks = 67;     // From this, two blocks are under 3%.

  double promised = 0;        // Among shares of kPromisedFromBlocks or more.
  double large = 0;           // Among shares of kLargeFromBlocks or more.
  double small_blocks = 0;    // Among smaller shares, in blocks.
  TenantId worst_tenant = 0;  // Where `promised` was found.
  Nanos worst_from = 0;
  std::size_t windows = 0;  // Judged, over all tenants.

  void merge(const ShareErrors& other);
};

// Bytes come from what the server handed to its wire, and accuracy from the uses that the agents
// saw. A tenant may have one contender.
class ShareLedger {
 public:
  ShareLedger(const Timeline& server, const std::vector<Timeline>& agents,
              const std::vector<Contender>& contenders);

  // Slides a window, one sample at a time, over each contender's period from `from` on.
  [[nodiscard]] ShareErrors errors(Nanos from = 0, Nanos window_ns = kSecond) const;
  [[nodiscard]] const std::vector<Nanos>& times() const { return times_; }
  // In the order of the contenders.
  [[nodiscard]] const std::vector<ShareTrack>& tracks() const { return tracks_; }

 private:
  void apportion();

  std::vector<Nanos> times_;
  std::vector<ShareTrack> tracks_;
};

}  // namespace ff
