#include "mapping/lookahead.h"

#include <algorithm>

namespace ff::paging {
namespace {

constexpr std::size_t kMaxRunPages = 64;
constexpr PageIndex kMaxStep = 4;  // Between neighbours in a run.
constexpr std::size_t kMarkersInChain = 2;
constexpr std::size_t kMaxChain = kMarkersInChain * kMaxRunPages;
// The predictor hears of reads late and in bursts, so it must run further ahead than the network
// alone would ask.
constexpr Conditions kConditions{.round_trip_ns = 200 * kMicrosecond};

}  // namespace

// Adds the pages that this fault has already decided to fetch.
class Lookahead::WithAccepted final : public Residency {
 public:
  WithAccepted(const Residency& others, const Lookahead& owner) : others_(others), owner_(owner) {}

  [[nodiscard]] bool contains(BlockKey key) const override {
    if (others_.contains(key)) return true;
    const auto found = owner_.ahead_.find(key.block);
    return found != owner_.ahead_.end() && found->second.serial >= owner_.first_accepted_;
  }

 private:
  const Residency& others_;
  const Lookahead& owner_;
};

Lookahead::Lookahead(std::unique_ptr<Predictor> predictor, PageIndex pages, std::size_t max_pages)
    : predictor_(std::move(predictor)), pages_(pages), max_pages_(max_pages) {}

Lookahead::Streak Lookahead::on_fault(const Fault& fault, bool fetched, Nanos now,
                                      const Residency& residency, Plan& plan) {
  accepted_.clear();
  first_accepted_ = first_serial_ + by_serial_.size();
  const auto entry = ahead_.extract(fault.page);
  const Ahead own = entry && fetched ? entry.mapped() : Ahead{};

  std::vector<PageIndex> trail;
  if (own.direction >= 0) trail = trail_to(fault.page, 1, residency);
  if (own.direction <= 0 && trail.empty()) trail = trail_to(fault.page, -1, residency);
  const Streak streak{trail.size(), trail.empty() || trail.front() < fault.page ? 1 : -1};

  const WithAccepted known(residency, *this);
  const Nanos step_ns = (now - last_fault_) / (std::ssize(trail) + 1);
  for (const PageIndex page : trail) {
    const Outcome outcome = ahead_.erase(page) != 0 ? Outcome::kPrefetchHit : Outcome::kHit;
    observe({page, fault.thread}, outcome, last_fault_ += step_ns, known);
  }
  const Outcome prefetched = own.marker_for > 0 ? Outcome::kPrefetchHit : Outcome::kPrefetchLate;
  observe(fault, fetched ? prefetched : Outcome::kMiss, last_fault_ = now, known);

  form_runs(fault.page);
  while (by_serial_.size() > max_pages_) forget_oldest();
  plan.insert(plan.end(), accepted_.begin(), accepted_.end());
  return streak;
}

// The pages that a program must have read on its way to `page`, in order: those fetched for a run
// in this direction, and those between them that were there already. A marker that took no fault
// shows that it didn't come that way.
std::vector<PageIndex> Lookahead::trail_to(PageIndex page, int direction,
                                           const Residency& residency) const {
  std::vector<PageIndex> trail;
  std::size_t certain = 0;
  for (PageIndex last = page; (last - page) * direction < kMaxStep;) {
    page -= direction;
    const auto found = ahead_.find(page);
    const bool fetched = found != ahead_.end();
    if (fetched && (found->second.direction != direction || found->second.marker_for > 0)) break;
    if (fetched || (page < pages_ && residency.contains({kPagesRegion, page})))
      trail.push_back(page);
    if (fetched) {
      certain = trail.size();
      last = page;
    }
  }
  trail.resize(certain);
  std::ranges::reverse(trail);
  return trail;
}

void Lookahead::observe(const Fault& fault, Outcome outcome, Nanos time,
                        const Residency& residency) {
  proposals_.clear();
  predictor_->observe({{kPagesRegion, fault.page}, pages_, fault.thread, time, outcome},
                      kConditions, residency, proposals_);
  for (const BlockKey key : proposals_) accept(key.block, residency);
}

void Lookahead::accept(PageIndex page, const Residency& residency) {
  if (page >= pages_ || accepted_.size() == max_pages_ || residency.contains({kPagesRegion, page}))
    return;
  ahead_[page] = {.serial = first_serial_ + by_serial_.size()};
  by_serial_.push_back(page);
  accepted_.push_back({page});
}

void Lookahead::form_runs(PageIndex fault) {
  std::vector<PageIndex> sorted(by_serial_.end() - std::ssize(accepted_), by_serial_.end());
  std::ranges::sort(sorted);
  for (auto first = sorted.begin(); first != sorted.end();) {
    auto end = std::adjacent_find(
        first, sorted.end(), [](PageIndex low, PageIndex high) { return high - low > kMaxStep; });
    if (end != sorted.end()) ++end;
    // A long run is cut into equal parts.
    for (auto parts = (end - first - 1) / kMaxRunPages + 1; parts > 0; --parts) {
      const std::span<const PageIndex> part(first, (end - first) / parts);
      form_run(part, fault);
      first += std::ssize(part);
    }
  }
  for (Fetch& fetch : accepted_) fetch.stands_for = ahead_[fetch.page].marker_for;
}

// The fetched pages that lead up to `page` with no wide gap, the nearest first.
std::vector<PageIndex> Lookahead::chain_behind(PageIndex page, int direction) const {
  std::vector<PageIndex> chain;
  for (PageIndex last = page; (last - page) * direction < kMaxStep && chain.size() < kMaxChain;) {
    page -= direction;
    const auto found = ahead_.find(page);
    if (found == ahead_.end() || found->second.direction != direction) continue;
    chain.push_back(page);
    last = page;
  }
  return chain;
}

// The fault's trail may have taken a page out again, so any lookup here may move the entries.
void Lookahead::form_run(std::span<const PageIndex> pages, PageIndex fault) {
  const auto serial_of = [&](PageIndex page) { return ahead_[page].serial; };
  const auto is_marker = [&](PageIndex page) { return ahead_[page].marker_for > 0; };
  const std::vector<PageIndex> below = chain_behind(pages.front(), 1);
  const std::vector<PageIndex> above = chain_behind(pages.back(), -1);
  bool up = pages.front() > fault;
  if (pages.size() > 1) up = serial_of(pages.front()) < serial_of(pages.back());
  if (below.size() != above.size()) up = below.size() > above.size();
  const std::vector<PageIndex>& chain = up ? below : above;
  for (const PageIndex page : pages) ahead_[page].direction = up ? 1 : -1;

  // Each marker brings one fault, and each fault brings new runs. If every run had a marker, a
  // stream that had once broken into short runs would stay that way.
  const auto marker = std::ranges::find_if(chain, is_marker);
  const std::size_t unmarked = marker - chain.begin() + pages.size();
  const std::size_t spacing =
      std::min((chain.size() + pages.size()) / kMarkersInChain, kMaxRunPages);
  if (marker != chain.end() && unmarked < spacing) return;

  std::size_t stands_for = pages.size();
  for (const PageIndex page : chain)
    stands_for += std::exchange(ahead_[page].sampled, true) ? 0 : 1;
  for (const PageIndex page : pages) ahead_[page].sampled = true;
  ahead_[pages[random_() % pages.size()]].marker_for = stands_for;
}

void Lookahead::forget_oldest() {
  const auto found = ahead_.find(by_serial_.front());
  if (found != ahead_.end() && found->second.serial == first_serial_) ahead_.erase(found);
  by_serial_.pop_front();
  ++first_serial_;
}

}  // namespace ff::paging
