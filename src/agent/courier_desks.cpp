// The part of Courier that takes parcels from the jobs' desks, checks them and ends them.
#include "agent/courier.h"
#include "base/bits.h"
#include "protocol/job_counters.h"

namespace ff {
namespace {

// What one job gets of a turn, so that it can't hold up the others.
constexpr std::size_t kLooksPerVisit = 64;
constexpr int kSinglesPerVisit = 4;
// What it can make a courier keep.
constexpr std::size_t kMostWaiting = 8192;
constexpr std::uint32_t kMostJobFlights = 1024;
constexpr std::uint64_t kMostJobBytes = 32 << 20;
// A tenant that waits for more than this at once is after throughput. As single reads, which need
// no turn, it would take more than its share of the node's link and hold up others at both ends.
constexpr std::uint32_t kMostSingles = 16;
constexpr std::uint64_t kMostSingleBytes = std::uint64_t{8} * kWireBlockBytes;
constexpr std::uint32_t kMostSinglePieces = most_answer_bytes(Urgency::kSingle) / kLeastPieceBytes;

// The compiler must not read the original again in place of the copy.
template <typename T>
T copy_of(const void* shared) {
  T copy;
  std::memcpy(&copy, shared, sizeof copy);
  asm volatile("" : "+m"(copy) : : "memory");
  return copy;
}

bool lies_in_room(std::uint32_t at, std::uint64_t bytes) { return at + bytes <= kDeskRoomBytes; }

bool makes_sense(const ParcelHead& head, Urgency urgency) {
  return head.parts != 0 && head.parts <= kMostGatherParts && head.pieces != 0 &&
         head.pieces <= std::min<std::size_t>(kMostGatherPieces, head.answer_bytes) &&
         head.answer_bytes <= most_answer_bytes(urgency) &&
         lies_in_room(head.parts_at, head.parts * sizeof(ParcelPart)) &&
         lies_in_room(head.pieces_at, head.pieces * sizeof(RoutedPiece)) &&
         lies_in_room(head.answer_at, head.answer_bytes) && lies_in_room(head.gaps_at, head.pieces);
}

template <typename Visit>
void take_bits(std::span<std::atomic<std::uint64_t>> words, Visit visit) {
  for (std::size_t word = 0; word < words.size(); ++word) {
    if (words[word] == 0) continue;
    for_each_bit(words[word].exchange(0),
                 [&](int bit) { visit(static_cast<std::uint16_t>(word * 64 + bit)); });
  }
}

}  // namespace

void Courier::start_polling(Job& job) {
  job.has_worked = true;
  if (std::exchange(job.is_polled, true)) return;
  pigeonhole(job).is_polled.store(1, std::memory_order_relaxed);
  polled_.push_back(&job);
}

// A program posts and then reads the flag, so one of the two sees the other.
bool Courier::stop_polling(Job& job) {
  pigeonhole(job).is_polled = 0;
  job.is_polled = take_mail(job) || (urgency_ == Urgency::kSingle && !job.waiting.empty());
  if (job.is_polled) pigeonhole(job).is_polled.store(1, std::memory_order_relaxed);
  return !job.is_polled;
}

bool Courier::take_mail(Job& job) const {
  if (!job.unseen_desks.empty()) return true;
  Desks& desks = job.shared->desks;
  take_bits(std::span(pigeonhole(job).desks).first((desks.used() + 63) / 64),
            [&](std::uint16_t desk) {
              if (desk < desks.used()) job.unseen_desks.push_back(desk);
            });
  return !job.unseen_desks.empty();
}

void Courier::visit(Job& job, Nanos now) {
  const bool has_mail = take_mail(job);
  job.has_worked |= has_mail;
  for (std::size_t looks = 0; looks < kLooksPerVisit && !job.unseen_desks.empty();) {
    looks += 1 + look_at(job, job.unseen_desks.back(), now);
    job.unseen_desks.pop_back();
  }
  if (urgency_ == Urgency::kSingle) {
    for (int left = kSinglesPerVisit; left > 0 && !job.waiting.empty(); --left) take_next(job, now);
  } else if (has_mail && !job.waiting.empty()) {
    admission_->offer(job.id, now, class_of(urgency_));
  }
}

std::size_t Courier::look_at(Job& job, std::uint16_t number, Nanos now) {
  Desk& desk = job.shared->desks[number];
  absl::InlinedVector<Waiting, 8> found;
  take_bits(desk.trays[number_].parcels, [&](std::uint16_t parcel) {
    found.push_back({number, parcel, desk.parcels[parcel].order, now});
  });
  const std::uint32_t newest = found.size() > 1 ? desk.posts.load() : 0;
  std::ranges::sort(found, {}, [&](const Waiting& each) { return each.order - newest; });
  for (const Waiting& each : found) {
    Parcel& parcel = desk.parcels[each.parcel];
    if (const std::uint32_t state = parcel.state; (state & kParcelSent) != 0) {
      const auto sent = job.prefetches.find(&parcel);
      if (sent == job.prefetches.end() || (state & (kParcelAwaited | kParcelUnwanted)) == 0)
        continue;
      apply(Expedite{sent->second, (state & kParcelUnwanted) != 0}, now);
      continue;
    }
    // Parcels that were taken back would otherwise pile up while the job gets no turn.
    for (int left = 2; left > 0 && !job.waiting.empty() && !is_posted(job, job.waiting.front());
         --left) {
      job.waiting.pop_front();
    }
    if (job.waiting.size() < kMostWaiting) {
      job.waiting.push_back(each);
    } else if (claim(job, each)) {
      end_parcel({.end = {FF_UNAVAILABLE}, .job = &job, .desk = &desk, .parcel = &parcel}, now);
    }
  }
  return found.size();
}

bool Courier::is_posted(const Job& job, const Waiting& waiting) const {
  const Parcel& parcel = job.shared->desks[waiting.desk].parcels[waiting.parcel];
  return parcel.state == (kParcelPosted | number_) && parcel.order == waiting.order;
}

bool Courier::claim(const Job& job, const Waiting& waiting) const {
  std::uint32_t posted = kParcelPosted | number_;
  Parcel& parcel = job.shared->desks[waiting.desk].parcels[waiting.parcel];
  return is_posted(job, waiting) &&
         parcel.state.compare_exchange_strong(posted, kParcelSent | number_);
}

std::uint32_t Courier::use_turn(Job& job, std::uint32_t most_bytes, Nanos now) {
  std::uint32_t bytes = 0;
  for (std::size_t looks = 0; bytes < most_bytes && !job.waiting.empty(); ++looks) {
    // Each parcel that ends makes a new offer.
    if (job.load.parcels >= kMostJobFlights || job.load.bytes >= kMostJobBytes) break;
    if (looks == kLooksPerVisit) {
      admission_->offer(job.id, now, class_of(urgency_));
      break;
    }
    bytes += take_next(job, now);
  }
  return bytes;
}

std::uint32_t Courier::take_next(Job& job, Nanos now) {
  const Waiting waiting = job.waiting.front();
  job.waiting.pop_front();
  if (!claim(job, waiting)) return 0;
  read_notices(now);  // See agent/couriers.h.

  Desk& desk = job.shared->desks[waiting.desk];
  Parcel& parcel = desk.parcels[waiting.parcel];
  const auto head = copy_of<ParcelHead>(&parcel.head);
  Flight flight{
      .head = head, .job = &job, .desk = &desk, .parcel = &parcel, .seen_at = waiting.since};
  const bool is_sound = makes_sense(head, urgency_) && head.server < peers_.size();
  if (is_sound && urgency_ == Urgency::kSingle && pass_on_as_batch(job, waiting, head)) return 0;
  flight.end = is_sound ? vouch_for(flight, std::get<Gather>(gather_), now) : ParcelEnd{FF_INVALID};
  if (flight.end.status == FF_OK &&
      !has_room(job, head.answer_bytes + head.pieces * sizeof(RoutedPiece))) {
    flight.end.status = FF_LIMIT;
  }
  if (flight.end.status != FF_OK || !launch(++last_id_, flight, gather_, now)) {
    if (flight.end.status == FF_OK) flight.end.status = FF_UNAVAILABLE;
    if (!is_sound) flight.head = {};
    end_parcel(flight, now);
    return 0;
  }
  if (urgency_ == Urgency::kPrefetch) job.prefetches[&parcel] = last_id_;
  const std::uint32_t bytes = job.shared->wire_bytes(head.answer_bytes);
  for (Load* load : {&job.load, &job.owner->load}) *load = {load->parcels + 1, load->bytes + bytes};
  return bytes;
}

bool Courier::has_room(Job& job, std::size_t bytes) {
  constexpr std::size_t kBytesPerAudit = 2 << 20;
  constexpr std::size_t kPartlyUsedBytes = 4 * kBlockBytes;  // The pages at the ends of its parts.
  job.unaudited_bytes += bytes + kPartlyUsedBytes;
  if (job.unaudited_bytes >= kBytesPerAudit && job.shared->has_room()) job.unaudited_bytes = 0;
  return job.unaudited_bytes < kBytesPerAudit;
}

// Those that went on as a batch count too. Otherwise each single read that ended would make room
// for another, and a flood would keep the threads for single reads as busy as they can be.
Courier::Load Courier::singles_under_way(Tenant& tenant) {
  const auto is_under_way = [](const Tenant::Passed& each) {
    return !each.parcel->has_ended() && each.parcel->order == each.order;
  };
  tenant.passed.erase(tenant.passed.begin(), std::ranges::find_if(tenant.passed, is_under_way));
  Load load = tenant.load;
  for (const auto& each : tenant.passed) load = {load.parcels + 1, load.bytes + each.bytes};
  return load;
}

bool Courier::pass_on_as_batch(const Job& job, const Waiting& waiting, const ParcelHead& head) {
  if (head.pieces <= kMostSinglePieces) {
    const Load load = singles_under_way(*job.owner);
    if (load.parcels < kMostSingles && load.bytes < kMostSingleBytes) return false;
    auto& passed = job.owner->passed;
    if (passed.size() == kMostSingles) passed.erase(passed.begin());
    passed.push_back({&job, &job.shared->desks[waiting.desk].parcels[waiting.parcel], waiting.order,
                      job.shared->wire_bytes(head.answer_bytes)});
  }
  job.shared->desks.hand_to(couriers_.staff().courier_for(Urgency::kBatch, head.server),
                            waiting.desk, waiting.parcel);
  return true;
}

ParcelEnd Courier::vouch_for(Flight& flight, Gather& gather, Nanos now) const {
  const ParcelHead& head = flight.head;
  const Bytes room = flight.desk->room;
  const bool has_rows = head.answer_bytes < head.pieces * flight.job->shared->block_bytes();
  std::uint64_t pieces = 0;
  gather.parts.clear();
  for (std::size_t index = 0; index < head.parts; ++index) {
    const auto part = copy_of<ParcelPart>(&room[head.parts_at + index * sizeof(ParcelPart)]);
    const auto found = flight.job->rights.find(part.region);
    if (found == flight.job->rights.end()) return {FF_NOT_FOUND, part.region};
    notice::Right& right = found->second;
    if (right.refusal != FF_OK) return {right.refusal, part.region};
    if (has_rows && !std::exchange(right.is_read_as_rows, true)) {
      couriers_.report(report::ReadsRows{flight.job->id, part.region});
    }
    gather.parts.push_back({part.region, right.sealed_epoch, right.blocks, part.pieces,
                            part.is_uncached != 0, part.summed_as});
    flight.regions.push_back(part.region);
    flight.is_sealed |= right.sealed_epoch != 0;
    pieces += part.pieces;
  }
  if (pieces != head.pieces) return {FF_INVALID};
  if (!leases_.has_permit(now)) return {FF_UNAVAILABLE};
  gather.tenant = flight.job->tenant;
  gather.answer_bytes = head.answer_bytes;
  gather.checks = head.checks != 0;
  gather.takes_relay = head.takes_relay != 0;
  gather.place = head.place;
  gather.pieces = {room.subspan(head.pieces_at, head.pieces * sizeof(RoutedPiece))};
  return {};
}

void Courier::end_parcel(const Flight& flight, Nanos now) {
  Job& job = *flight.job;
  JobDesks& shared = *job.shared;
  if (flight.was_rerouted) couriers_.report(report::Rerouted{});
  ParcelOutcome outcome{job.tenant, flight.end.status, now - flight.seen_at};
  shared.fetched_bytes.fetch_add(flight.arrived_bytes, std::memory_order_relaxed);
  if (urgency_ == Urgency::kPrefetch) {
    const std::uint32_t dropped_bytes = flight.head.answer_bytes - flight.arrived_bytes;
    shared.prefetched_bytes += flight.arrived_bytes;
    shared.dropped_bytes += dropped_bytes;
    outcome.dropped_blocks = shared.blocks_of(dropped_bytes);
  } else if (flight.sent_at != 0) {
    shared.desks.counters().note_answer(flight.head.server, flight.arrived_bytes,
                                        now - flight.sent_at);
  }
  start_polling(job);  // Its next parcel is often a moment away.
  flight.parcel->end = flight.end;
  flight.parcel->state.store(kParcelEnded, std::memory_order_release);
  const std::uint32_t flags = flight.desk->endings.fetch_add(Desk::kEnding) % Desk::kEnding;
  if (flags != 0) flight.desk->endings &= ~flags;
  host_.on_ended(shared, *flight.desk, flags, outcome);
}

}  // namespace ff
