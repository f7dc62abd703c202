#include "link/fair_queue.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "link/link.h"

namespace ff {
namespace {

// Below this, a double resolves 2e-6, so 100 bytes still move the tag of a flow of weight 1e6.
constexpr double kRebaseAt = 1e10;
constexpr double kCreditSlack = 1.25;

}  // namespace

void FairQueue::wake(Flow flow, double weight, double credit_bytes) {
  FF_ASSERT(weight > 0 && credit_bytes >= 0);
  if (flow >= flows_.size()) flows_.resize(flow + 1, {.tag = -kRebaseAt});
  State& state = flows_[flow];
  if (state.weight > 0) return;
  state.weight = weight;
  waiting_weight_ += weight;
  if (2 * weight > waiting_weight_ && heap_.size() < kNearPlaces)
    shorten_leads(credit_bytes / waiting_weight_);
  const double earliest = earliest_tag(credit_bytes / waiting_weight_);
  heap_.emplace_back();
  settle_at(heap_.size() - 1, {std::max(state.tag, earliest), flow});
}

void FairQueue::resume(Flow flow, double weight, double credit_bytes) {
  const bool is_alone = heap_.empty();
  wake(flow, weight, credit_bytes);
  if (is_alone)
    heap_.front().tag = std::max(flows_[flow].tag, virtual_time_ - credit_bytes / weight);
}

// A flow that had the link nearly to itself took long turns. Beside a heavier newcomer, it would
// take many times as long to pay for the last of them.
void FairQueue::shorten_leads(double credit) {
  // A lower tag moves only towards the front, past entries that have been seen.
  for (std::size_t place = 0; place < heap_.size(); ++place) {
    const auto [tag, flow] = heap_[place];
    const double latest = virtual_time_ + credit + kWireBlockBytes / flows_[flow].weight;
    if (tag > latest) settle_at(place, {latest, flow});
  }
}

// A newcomer never queues behind another flow's catching up, which may take milliseconds. So a flow
// that came back when the credit was worth more virtual time gives up the difference.
double FairQueue::earliest_tag(double credit) {
  if (heap_.empty()) return virtual_time_;  // There is nobody to catch up with.
  // The slack keeps a crowd of newcomers from each moving all the others.
  while (heap_.front().tag < virtual_time_ - kCreditSlack * credit) {
    settle_at(0, {virtual_time_ - credit, front()});
  }
  return std::min(heap_.front().tag, virtual_time_ - credit);
}

void FairQueue::served(Flow flow, std::uint32_t bytes, bool more) {
  FF_ASSERT(is_waiting(flow) && heap_[flows_[flow].place].flow == flow);
  State& state = flows_[flow];
  Entry entry = heap_[state.place];
  virtual_time_ = std::max(virtual_time_, entry.tag);
  entry.tag += bytes / state.weight;
  if (!more) {
    state.tag = entry.tag;
    waiting_weight_ -= std::exchange(state.weight, 0);
    entry = heap_.back();
    heap_.pop_back();
  }
  if (state.place < heap_.size()) settle_at(state.place, entry);
  if (heap_.empty()) waiting_weight_ = 0;  // Sheds rounding errors.
  if (virtual_time_ > kRebaseAt) rebase();
}

// The flow stays as many bytes ahead or behind as it was.
void FairQueue::reweigh(Flow flow, double weight) {
  if (flow >= flows_.size()) return;
  State& state = flows_[flow];
  if (state.weight == 0 || state.weight == weight) return;
  const double lead_bytes = (heap_[state.place].tag - virtual_time_) * state.weight;
  waiting_weight_ += weight - std::exchange(state.weight, weight);
  settle_at(state.place, {virtual_time_ + lead_bytes / weight, flow});
}

// Fills a hole in the heap with an entry that may belong higher or lower. The standard heap
// functions can't move an entry that is not at the front.
void FairQueue::settle_at(std::size_t hole, Entry entry) {
  const auto fill_from = [&](std::size_t place) {
    heap_[hole] = heap_[place];
    flows_[heap_[hole].flow].place = hole;
    hole = place;
  };
  while (hole > 0 && entry.tag < heap_[(hole - 1) / 2].tag) fill_from((hole - 1) / 2);
  for (std::size_t child = 2 * hole + 1; child < heap_.size(); child = 2 * hole + 1) {
    if (child + 1 < heap_.size()) child += heap_[child + 1].tag < heap_[child].tag ? 1 : 0;
    if (entry.tag < heap_[child].tag) break;
    fill_from(child);
  }
  heap_[hole] = entry;
  flows_[entry.flow].place = hole;
  FF_ASSERT(heap_.front().tag <= entry.tag &&
            heap_[(hole - (hole > 0 ? 1 : 0)) / 2].tag <= entry.tag);
}

void FairQueue::rebase() {
  for (Entry& entry : heap_) entry.tag -= virtual_time_;
  for (State& state : flows_) state.tag -= virtual_time_;
  virtual_time_ = 0;
}

}  // namespace ff
