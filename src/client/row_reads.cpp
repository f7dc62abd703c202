#include "client/row_reads.h"

#include <absl/cleanup/cleanup.h>

#include "client/block_reads.h"
#include "client/row_prefetcher.h"

namespace ff {
namespace {

// The predictors see the ranges of a call this short. A longer one is its own prediction.
constexpr std::size_t kMostObservedRanges = 8;
constexpr std::size_t kMostKeptFromBlocks = 4096;

// The predictors would fetch its blocks again, into the block cache. But they follow an index.
bool is_pinned_table(const Cursor& cursor, const RowParts& rows) {
  return rows.parts.size() == 1 && !rows.handles.front()->is_index &&
         begins_in_pin(cursor, rows.parts.front());
}

}  // namespace

bool begins_in_pin(const Cursor& cursor, const RowPart& part) {
  const std::size_t pinned = cursor.agent().rows().pinned(part.region->id).size();
  return pinned != 0 && part.region->layout().block_of(part.offset(0)) < pinned;
}

const AgentView& RowReads::agent() {
  ReadSite& site = call_.site();
  if (site.agent() != cursor_.attachment()) site.move_to(cursor_.attachment());
  return site.request_buffer().agent();
}

void RowReads::read(Fetching fetching) {
  fetching_ = fetching;
  const bool is_predictable = parts_.ranges <= kMostObservedRanges &&
                              fetching != Fetching::kUnobserved &&
                              std::ranges::none_of(parts_.parts, &RowPart::is_uncached) &&
                              !is_pinned_table(cursor_, parts_);
  is_observed_ = is_predictable || cursor_.is_tracing();
  from_blocks_.clear();
  note_pieces();
  ReadPatience patience(cursor_.call_deadline());
  read_pieces(patience);
  if (!is_observed_) cursor_.count_misses(call_.reading().missed_pieces());
  if (!from_blocks_.empty()) read_blocks(patience.deadline());
}

bool RowReads::pool(BagReading& reading, std::span<const BagPart> bags) {
  using enum ReadPatience::Verdict;
  if (cursor_.is_tracing()) return false;
  cursor_.begin_gather();
  ReadSite& site = call_.site();
  const absl::Cleanup end = [&] {
    site.request_buffer().release();
    cursor_.end_gather(reading.has_declined() ? 0 : parts_.ranges);
  };
  const auto start = [&] {
    call_.name_parts(parts_.parts, parts_.handles.data());
    reading.start(site.request_buffer(), bags);
  };
  note_pieces();
  ReadPatience patience(cursor_.call_deadline());
  for (start(); !reading.is_done();) {
    const auto pause = site.step([&] { return reading.advance(*this); });
    if (reading.failure().status != FF_OK) call_.fail_with(reading.failure());
    if (!pause) continue;
    const ReadPatience::Verdict verdict = patience.judge(site, reading.arrived_bytes());
    if (verdict == kWait) {
      pause->take(reading.urgency(), patience.next_ns());
    } else if (verdict == kMoved) {
      start();
      cursor_.follow_if_replaced();
    } else {
      call_.fail_with(reading.lacking(verdict == kTimedOut ? FF_TIMEOUT : FF_UNAVAILABLE));
    }
  }
  cursor_.count_misses(reading.missed_pieces());
  for (std::size_t part = 0; part < bags.size() && !reading.has_declined(); ++part) {
    cursor_.call_counts().miss_of_part(part, reading.missed_rows(part) * bags[part].rows.row_bytes,
                                       /*is_batched=*/true);
  }
  return !reading.has_declined();
}

void RowReads::note_pieces() {
  for (const auto* region : parts_.regions) {
    if (!(*region)->has_pieces.load(std::memory_order_relaxed)) (*region)->has_pieces = true;
  }
  cursor_.prefetcher().overtake(parts_.parts, agent());
}

void RowReads::read_pieces(ReadPatience& patience) {
  const absl::Cleanup release = [&] { call_.site().request_buffer().release(); };
  call_.start(parts_.parts, parts_.handles.data(), true);
  SinkOf<CopyRows> sink;
  while (const auto pause = call_.advance(*this, sink)) {
    if (call_.may_wait(patience)) {
      pause->take(call_.reading().urgency(), patience.next_ns());
    } else {
      from_blocks_.clear();
      cursor_.follow_if_replaced();
    }
  }
}

void RowReads::read_blocks(Nanos deadline) {
  for (auto next = from_blocks_.begin(); next != from_blocks_.end();) {
    const std::uint32_t part = next->part;
    BlockReads reads(cursor_, *parts_.regions[part], deadline);
    while (next != from_blocks_.end() && next->part == part) {
      FromBlock joined = *next++;
      for (; next != from_blocks_.end() && next->follows(joined); ++next) {
        joined.bytes.length += next->bytes.length;
      }
      reads.add(joined.bytes.block, joined.bytes.offset, joined.bytes.length,
                CopyRows::address_of(joined.at));
    }
    reads.finish();
  }
  if (from_blocks_.size() > kMostKeptFromBlocks) from_blocks_ = std::vector<FromBlock>();
}

bool RowReads::may_hit() {
  return cursor_.has_permit() && !call_.site().agent()->has_dropped_cache();
}

std::size_t RowReads::screen(const LookedUp& looked_up, std::span<std::uint16_t> missed) {
  const AgentView& agent = call_.site().request_buffer().agent();
  const RegionHandle& region = *parts_.handles[looked_up.part];
  const RegionId id = parts_.parts[looked_up.part].region->id;
  const auto key = [&](std::size_t index) { return BlockKey{id, looked_up.pieces[index].block}; };
  bool takes_blocks = false;
  if (fetching_ == Fetching::kByDensity && !missed.empty()) {
    for (const std::uint16_t index : missed) cursor_.density().note(id, looked_up.pieces[index]);
    takes_blocks = cursor_.density().is_dense(id);
  }
  if (takes_blocks || (!agent.blocks->is_empty() && !looked_up.is_pinned)) {
    for (const std::uint16_t index : missed) agent.blocks->expect(key(index));
    std::size_t left = 0;
    for (const std::uint16_t index : missed) {
      if (!takes_blocks && !agent.has_block(key(index))) {
        missed[left++] = index;
        continue;
      }
      Piece bytes = looked_up.pieces[index];
      const Excerpt excerpt = looked_up.excerpts[index];
      bytes.offset += excerpt.skip;
      bytes.length = excerpt.size;
      from_blocks_.push_back({static_cast<std::uint32_t>(looked_up.part), bytes, excerpt.at});
    }
    missed = missed.first(left);
  }
  if (!missed.empty()) {
    cursor_.call_counts().miss_of_part(looked_up.part, looked_up.bytes_of(missed),
                                       parts_.ranges > kMostObservedRanges);
  }
  if (!is_observed_) return missed.size();
  for (std::size_t index = 0, next_miss = 0; index < looked_up.pieces.size(); ++index) {
    const std::size_t bytes = looked_up.pieces[index].length;
    if (looked_up.places[index].is_found()) {
      cursor_.observe(EventKind::kHit, region, key(index), bytes);
    } else if (next_miss < missed.size() && missed[next_miss] == index) {
      cursor_.observe(EventKind::kMiss, region, key(missed[next_miss++]), bytes);
    }
  }
  return missed.size();
}

}  // namespace ff
