// Keeps a tenant's share from going to others while its node stalls.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "link/fair_queue.h"
#include "protocol/machine.h"

namespace ff {

// A tenant whose prefetches run out has either finished, or its node can't ask. Only in the second
// case do the node's echoes go unanswered. A few milliseconds of a heavy tenant's share are many
// times a light one's, so the link then goes idle before the others have had much too much.
class Absences {
 public:
  void asked(LinkId link, Nanos now) { silent_since_.try_emplace(link, now); }
  void answered(LinkId link, Nanos now) { end_silence(link, now + kReturnNs); }
  void closed(LinkId link) { end_silence(link, 0); }

  // The tenant's last waiting prefetch went on this link, whose answers take up to `usual_ns`.
  void ran_out(Flow flow, double weight, LinkId link, Nanos usual_ns, Nanos now) {
    std::erase_if(absences_, [&](const Absence& each) { return each.until <= now; });
    // A node that has just woken asks in fits.
    if (const auto known = std::ranges::find(absences_, flow, &Absence::flow);
        known != absences_.end()) {
      known->weight = weight;
      return;
    }
    const auto silence = silent_since_.find(link);
    if (silence == silent_since_.end() || now - silence->second <= usual_ns) return;
    const Nanos until = silence->second + kLongestStallNs;
    if (now < until) absences_.push_back({flow, link, weight, now, until});
  }
  void returned(Flow flow, Nanos now) {
    idle_until_ = 0;
    const auto known = std::ranges::find(absences_, flow, &Absence::flow);
    if (known == absences_.end()) return;
    known->weight = 0;
    if (now - known->since < kReturnNs) absences_.erase(known);  // Its node is only slow.
  }

  // Whether the tenants that wait, with this weight in all, must go on waiting.
  bool holds(double waiting_weight, Nanos now) {
    std::erase_if(absences_, [&](const Absence& each) { return each.until <= now; });
    double missed = 0;
    Nanos first_end = kNever;
    for (const Absence& each : absences_) {
      missed += each.weight * static_cast<double>(now - each.since);
      first_end = std::min(first_end, each.until);
    }
    idle_until_ = missed > kLeadNs * waiting_weight ? first_end : 0;
    return idle_until_ != 0;
  }
  // A turn must be as short as if they were there.
  [[nodiscard]] double weight() const {
    double weight = 0;
    for (const Absence& each : absences_) weight += each.weight;
    return weight;
  }
  // When `holds` may next change its answer from true.
  [[nodiscard]] Nanos idle_until() const { return idle_until_; }

 private:
  static constexpr double kLeadNs = 15 * kMillisecond;  // Of the others' shares, in each stall.
  // A node that is silent for longer may be dead.
  static constexpr Nanos kLongestStallNs = 100 * kMillisecond;
  // A node that wakes first takes in what has come, and then asks for more.
  static constexpr Nanos kReturnNs = 20 * kMillisecond;

  struct Absence {
    Flow flow = 0;
    LinkId link = kNoLink;
    double weight = 0;  // 0 while it has prefetches waiting.
    Nanos since = 0;
    Nanos until = 0;
  };

  void end_silence(LinkId link, Nanos absences_end) {
    silent_since_.erase(link);
    for (Absence& each : absences_) {
      if (each.link != link) continue;
      each.until = std::min(each.until, absences_end);
      idle_until_ = 0;
    }
  }

  absl::flat_hash_map<LinkId, Nanos> silent_since_;  // Its first echo since its last answer.
  std::vector<Absence> absences_;
  Nanos idle_until_ = 0;
};

}  // namespace ff
