// Start-time fair queueing. It only orders flows: it holds no requests and knows no rate.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

namespace ff {

using Flow = std::uint32_t;  // Small and dense: used as an index.

// Each flow has a tag in virtual time, which a turn advances by bytes / weight. The waiting flow
// with the lowest tag goes next. Over any period, two waiting flows' bytes per weight differ by at
// most one turn of each, plus the credit that one of them came back with.
class FairQueue {
 public:
  // The flow has work. Harmless if it is already waiting. A flow that was away may catch up on its
  // share of the last `credit_bytes` that the link carried, and on nothing earlier.
  void wake(Flow flow, double weight, double credit_bytes);
  // The same for one that had work all along. It may catch up even if no other waits just now.
  void resume(Flow flow, double weight, double credit_bytes);
  // Ends this flow's turn. `more`: it is still waiting.
  void served(Flow flow, std::uint32_t bytes, bool more);
  // The new weight counts from now, not from the flow's next turn, which may be far off.
  void reweigh(Flow flow, double weight);

  [[nodiscard]] bool is_waiting(Flow flow) const {
    return flow < flows_.size() && flows_[flow].weight > 0;
  }
  [[nodiscard]] bool empty() const { return heap_.empty(); }
  [[nodiscard]] Flow front() const { return heap_.front().flow; }
  // The first flow that suits, of those whose turn is within `bytes` of the link. Else front().
  template <typename Suits>
  [[nodiscard]] Flow near_front(double bytes, const Suits& suits) const {
    Entry best{heap_.front().tag + bytes / waiting_weight_, front()};
    for (const Entry& entry : std::span(heap_).first(std::min(heap_.size(), kNearPlaces))) {
      if (entry.tag < best.tag && suits(entry.flow)) best = entry;
    }
    return best.flow;
  }
  [[nodiscard]] double waiting_weight() const { return waiting_weight_; }
  // A waiting flow's part of the weight of all waiting flows.
  [[nodiscard]] double share(Flow flow) const { return flows_[flow].weight / waiting_weight_; }

 private:
  static constexpr std::size_t kNearPlaces = 31;  // The heap's first five levels.

  struct Entry {
    double tag = 0;
    Flow flow = 0;
  };
  struct State {
    double tag = 0;         // While it is not waiting.
    double weight = 0;      // Its part of waiting_weight_. 0: not waiting.
    std::size_t place = 0;  // In the heap.
  };

  void shorten_leads(double credit);
  double earliest_tag(double credit);
  void settle_at(std::size_t hole, Entry entry);
  void rebase();

  std::vector<Entry> heap_;
  std::vector<State> flows_;
  double virtual_time_ = 0;  // The highest tag that has been served.
  double waiting_weight_ = 0;
};

}  // namespace ff
