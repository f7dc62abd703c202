#include "mapping/prefetcher.h"

namespace ff::paging {
namespace {

constexpr std::size_t kMaxTrackedPages = 16384;
constexpr std::size_t kLeastStreak = 4;

}  // namespace

Prefetcher::Prefetcher(ff_prefetch policy, const ProgramView& view, std::size_t local_pages)
    : has_streams_(policy == FF_PREFETCH_AUTO),
      lookahead_(make_predictor(policy, local_pages), view.pages(),
                 std::min(local_pages / 2, kMaxTrackedPages)),
      streams_(view.pages(), local_pages),
      pointers_(view) {}

Plan Prefetcher::on_fault(const Fault& fault, bool fetched, Nanos now, const Residency& residency) {
  Plan plan;
  if (has_streams_) {
    if (streams_.on_fault(fault, fetched, residency, plan)) return plan;
    if (std::unique_ptr<Course> walk = pointers_.on_stray(streams_.strays())) {
      streams_.follow(std::move(walk), residency, plan);
      return plan;
    }
  }
  const Lookahead::Streak streak = lookahead_.on_fault(fault, fetched, now, residency, plan);
  if (has_streams_ && streak.pages >= kLeastStreak) {
    plan.clear();
    const std::int64_t step_bytes = streak.direction * std::int64_t{kBlockBytes};
    streams_.follow(streams_.line(fault, step_bytes), residency, plan);
  }
  return plan;
}

}  // namespace ff::paging
