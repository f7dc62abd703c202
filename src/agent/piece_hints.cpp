#include "agent/piece_hints.h"

namespace ff {
namespace {

constexpr std::size_t kMaxQueuedHints = std::size_t{1} << 18;
// These bound one hold of the lock.
constexpr std::size_t kSettledAtOnce = 512;
// A hit makes no call on the agent, so it looks for uses by itself.
constexpr Nanos kLookPeriod = kMillisecond;
constexpr std::size_t kSampledPieces = 16;

}  // namespace

void PieceHints::queue(Job& job, RegionId region, std::span<const Piece> pieces, Nanos now) {
  JobPieces& state = job.pieces;
  settle(job, now);
  TenantSkips& skips = node_.counters.skips[job.tenant];
  // A program that has stopped reading its hints must not find them in front of its next.
  if (std::exchange(state.is_heedless, false) && !state.hints.empty()) {
    drop(job, state.hints.size() * state.hints.front().piece.length, skips.stale);
    state.hints.clear();
    state.grouped_hints = 0;
  }
  for (const Piece piece : pieces) state.hints.push_back({region, piece});
  drop_excess(job);
  if (may_ask(job)) node_.admission->offer(job.id, now);
}

void PieceHints::requeue(Job& job, RegionId region, const PieceList& pieces, Nanos now) {
  for (std::size_t index = pieces.size(); index-- > 0;) {
    job.pieces.hints.push_front({region, pieces[index]});
  }
  drop_excess(job);
  node_.admission->offer(job.id, now);
}

void PieceHints::drop_excess(Job& job) {
  std::deque<PieceKey>& hints = job.pieces.hints;
  if (hints.size() <= kMaxQueuedHints) return;
  drop(job, (hints.size() - kMaxQueuedHints) * hints.back().piece.length,
       node_.counters.skips[job.tenant].queue_full);
  hints.resize(kMaxQueuedHints);
}

std::size_t PieceHints::window_bytes(const Job& job) {
  const CacheLayout& layout = job.cache.layout();
  const std::size_t pages = job.pieces.cache.pages() + job.cache.free_frames();
  return std::max(pages, layout.capacity() / 32) * layout.block_bytes() / 4;
}

bool PieceHints::may_ask(const Job& job) const {
  return !job.pieces.hints.empty() &&
         (job.pieces.ahead_bytes <= window_bytes(job) || !node_.options.link.protect);
}

void PieceHints::drop(Job& job, std::size_t bytes, std::uint64_t& reason) const {
  const std::uint64_t before = job.stats.dropped_prefetches;
  job.pieces.dropped.add(bytes, job.stats.dropped_prefetches);
  reason += job.stats.dropped_prefetches - before;
}

void PieceHints::await_use(Job& job, const UnsettledPiece& piece) {
  if (job.pieces.unsettled.empty()) unsettled_.insert(job.id);
  job.pieces.unsettled.push_back(piece);
  job.pieces.ahead_bytes += piece.wire_bytes;
}

// One unread piece must not hold up those behind it. So if hints are waiting, and the program has
// come to the middle of the unsettled ones, it is taken to have skipped the oldest quarter's rest.
std::size_t PieceHints::count_passed(const Job& job) const {
  const JobPieces& state = job.pieces;
  if (state.hints.empty() || may_ask(job)) return 0;
  const std::size_t middle = state.unsettled.size() / 2;
  if (state.passed > middle) return middle / 2;
  const std::size_t end = std::min(middle + kSampledPieces, state.unsettled.size());
  for (std::size_t at = middle; at < end; ++at) {
    if (state.cache.is_marked(state.unsettled[at].position)) return middle / 2;
  }
  return 0;
}

void PieceHints::settle(Job& job, Nanos now) {
  JobPieces& state = job.pieces;
  const std::size_t most = std::min(state.unsettled.size(), kSettledAtOnce);
  if (most == 0) return;
  std::size_t count = std::min(count_passed(job), most);
  for (; count < most; ++count) {
    const UnsettledPiece& piece = state.unsettled[count];
    const bool is_used = state.cache.is_marked(piece.position);
    const bool is_expired = now - piece.arrived >= kUseWindow;
    if (!is_used && !is_expired && !state.cache.is_next_to_go(piece.position)) break;
    state.is_heedless = !is_used && is_expired && now - state.used_at >= kUseWindow;
  }
  settle_oldest(job, count, now);
  if (count == kSettledAtOnce) next_look_ = now;
  if (count != 0 && may_ask(job)) node_.admission->offer(job.id, now);
}

void PieceHints::follow_reader(Job& job, Nanos now) {
  JobPieces& state = job.pieces;
  const std::size_t first = state.passed;
  std::size_t end = std::min(first + kSettledAtOnce, state.unsettled.size());
  while (end > first && !state.cache.is_marked(state.unsettled[end - 1].position)) --end;
  state.passed = end;
  for (std::size_t at = first; at < end;) {
    const ServerId server = state.unsettled[at].server;
    Usage usage{.tenant = job.tenant};
    for (; at < end && state.unsettled[at].server == server; ++at) {
      UnsettledPiece& piece = state.unsettled[at];
      usage.arrived_bytes += piece.wire_bytes;
      if (!state.cache.is_marked(piece.position)) continue;
      state.cache.unmark(std::exchange(piece.position, kNoPosition));
      usage.used_bytes += std::exchange(piece.wire_bytes, 0);
    }
    report(job, server, usage, now);
  }
  if (state.passed > first + kSettledAtOnce / 2) next_look_ = now;
  if (state.passed != first && may_ask(job)) node_.admission->offer(job.id, now);
}

void PieceHints::report(Job& job, ServerId server, const Usage& usage, Nanos now) {
  JobPieces& state = job.pieces;
  if (usage.arrived_bytes + usage.used_bytes + usage.wasted_bytes == 0) return;
  if (usage.used_bytes != 0) state.used_at = now;
  state.ahead_bytes -= usage.used_bytes + usage.wasted_bytes;
  state.used.add(usage.used_bytes, job.stats.used_prefetches);
  caches_.report(server, usage, now);
}

void PieceHints::settle_all(Job& job, Nanos now) {
  settle_oldest(job, job.pieces.unsettled.size(), now);
}

// Pieces came a message at a time, so a run of them makes one report.
void PieceHints::settle_oldest(Job& job, std::size_t count, Nanos now) {
  JobPieces& state = job.pieces;
  while (count > 0) {
    const ServerId server = state.unsettled.front().server;
    Usage usage{.tenant = job.tenant};
    for (; count > 0 && state.unsettled.front().server == server; --count) {
      const UnsettledPiece& piece = state.unsettled.front();
      const bool is_used = state.cache.is_marked(piece.position);
      if (is_used) state.cache.unmark(piece.position);
      (is_used ? usage.used_bytes : usage.wasted_bytes) += piece.wire_bytes;
      if (state.passed == 0) usage.arrived_bytes += piece.wire_bytes;
      state.passed -= std::min<std::size_t>(state.passed, 1);
      state.unsettled.pop_front();
    }
    report(job, server, usage, now);
  }
  if (state.unsettled.empty()) unsettled_.erase(job.id);
}

// One job at a time, so that each is looked at once in a period.
void PieceHints::advance(Nanos now) {
  if (now < next_due()) return;
  next_look_ = now + kLookPeriod / static_cast<Nanos>(unsettled_.size());
  const auto next = unsettled_.upper_bound(last_looked_at_);
  last_looked_at_ = next == unsettled_.end() ? *unsettled_.begin() : *next;
  Job& job = node_.jobs.at(last_looked_at_);
  settle(job, now);
  follow_reader(job, now);
}

}  // namespace ff
