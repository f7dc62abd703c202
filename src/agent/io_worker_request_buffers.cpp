// The part of IoWorker that takes requests from the jobs' request buffers, checks them and ends
// them.
#include "agent/io_worker.h"
#include "base/bits.h"
#include "protocol/job_counters.h"

namespace ff {
namespace {

// What one job gets of a turn, so that it can't hold up the others.
constexpr std::size_t kLooksPerVisit = 64;
constexpr int kSinglesPerVisit = 4;
// What it can make an I/O worker keep.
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

bool lies_in_room(std::uint32_t at, std::uint64_t bytes) { return at + bytes <= kRequestRoomBytes; }

bool makes_sense(const RequestHead& head, Urgency urgency) {
  return head.parts != 0 && head.parts <= kMostGatherParts && head.pieces != 0 &&
         head.pieces <= std::min<std::size_t>(kMostGatherPieces, head.answer_bytes) &&
         head.answer_bytes <= most_answer_bytes(urgency) &&
         lies_in_room(head.parts_at, head.parts * sizeof(RequestPart)) &&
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

void IoWorker::start_polling(Job& job) {
  job.has_worked = true;
  if (std::exchange(job.is_polled, true)) return;
  mailbox(job).is_polled.store(1, std::memory_order_relaxed);
  polled_.push_back(&job);
}

// A program posts and then reads the flag, so one of the two sees the other.
bool IoWorker::stop_polling(Job& job) {
  mailbox(job).is_polled = 0;
  job.is_polled = take_mail(job) || (urgency_ == Urgency::kSingle && !job.waiting.empty());
  if (job.is_polled) mailbox(job).is_polled.store(1, std::memory_order_relaxed);
  return !job.is_polled;
}

bool IoWorker::take_mail(Job& job) const {
  if (!job.unseen_request_buffers.empty()) return true;
  RequestBuffers& request_buffers = job.shared->request_buffers;
  take_bits(std::span(mailbox(job).request_buffers).first((request_buffers.used() + 63) / 64),
            [&](std::uint16_t request_buffer) {
              if (request_buffer < request_buffers.used())
                job.unseen_request_buffers.push_back(request_buffer);
            });
  return !job.unseen_request_buffers.empty();
}

void IoWorker::visit(Job& job, Nanos now) {
  const bool has_mail = take_mail(job);
  job.has_worked |= has_mail;
  for (std::size_t looks = 0; looks < kLooksPerVisit && !job.unseen_request_buffers.empty();) {
    looks += 1 + look_at(job, job.unseen_request_buffers.back(), now);
    job.unseen_request_buffers.pop_back();
  }
  if (urgency_ == Urgency::kSingle) {
    for (int left = kSinglesPerVisit; left > 0 && !job.waiting.empty(); --left) take_next(job, now);
  } else if (has_mail && !job.waiting.empty()) {
    admission_->offer(job.id, now, class_of(urgency_));
  }
}

std::size_t IoWorker::look_at(Job& job, std::uint16_t number, Nanos now) {
  RequestBuffer& request_buffer = job.shared->request_buffers[number];
  absl::InlinedVector<Waiting, 8> found;
  take_bits(request_buffer.submissions[number_].requests, [&](std::uint16_t request) {
    found.push_back({number, request, request_buffer.requests[request].order, now});
  });
  const std::uint32_t newest = found.size() > 1 ? request_buffer.posts.load() : 0;
  std::ranges::sort(found, {}, [&](const Waiting& each) { return each.order - newest; });
  for (const Waiting& each : found) {
    Request& request = request_buffer.requests[each.request];
    if (const std::uint32_t state = request.state; (state & kRequestSent) != 0) {
      const auto sent = job.prefetches.find(&request);
      if (sent == job.prefetches.end() || (state & (kRequestAwaited | kRequestUnwanted)) == 0)
        continue;
      apply(Expedite{sent->second, (state & kRequestUnwanted) != 0}, now);
      continue;
    }
    // Requests that were taken back would otherwise pile up while the job gets no turn.
    for (int left = 2; left > 0 && !job.waiting.empty() && !is_posted(job, job.waiting.front());
         --left) {
      job.waiting.pop_front();
    }
    if (job.waiting.size() < kMostWaiting) {
      job.waiting.push_back(each);
    } else if (claim(job, each)) {
      end_request({.end = {FF_UNAVAILABLE},
                   .job = &job,
                   .request_buffer = &request_buffer,
                   .request = &request},
                  now);
    }
  }
  return found.size();
}

bool IoWorker::is_posted(const Job& job, const Waiting& waiting) const {
  const Request& request =
      job.shared->request_buffers[waiting.request_buffer].requests[waiting.request];
  return request.state == (kRequestPosted | number_) && request.order == waiting.order;
}

bool IoWorker::claim(const Job& job, const Waiting& waiting) const {
  std::uint32_t posted = kRequestPosted | number_;
  Request& request = job.shared->request_buffers[waiting.request_buffer].requests[waiting.request];
  return is_posted(job, waiting) &&
         request.state.compare_exchange_strong(posted, kRequestSent | number_);
}

std::uint32_t IoWorker::use_turn(Job& job, std::uint32_t most_bytes, Nanos now) {
  std::uint32_t bytes = 0;
  for (std::size_t looks = 0; bytes < most_bytes && !job.waiting.empty(); ++looks) {
    // Each request that ends makes a new offer.
    if (job.load.requests >= kMostJobFlights || job.load.bytes >= kMostJobBytes) break;
    if (looks == kLooksPerVisit) {
      admission_->offer(job.id, now, class_of(urgency_));
      break;
    }
    bytes += take_next(job, now);
  }
  return bytes;
}

std::uint32_t IoWorker::take_next(Job& job, Nanos now) {
  const Waiting waiting = job.waiting.front();
  job.waiting.pop_front();
  if (!claim(job, waiting)) return 0;
  read_notices(now);  // See agent/io_workers.h.

  RequestBuffer& request_buffer = job.shared->request_buffers[waiting.request_buffer];
  Request& request = request_buffer.requests[waiting.request];
  const auto head = copy_of<RequestHead>(&request.head);
  Flight flight{.head = head,
                .job = &job,
                .request_buffer = &request_buffer,
                .request = &request,
                .seen_at = waiting.since};
  const bool is_sound = makes_sense(head, urgency_) && head.server < peers_.size();
  if (is_sound && urgency_ == Urgency::kSingle && pass_on_as_batch(job, waiting, head)) return 0;
  flight.end =
      is_sound ? vouch_for(flight, std::get<Gather>(gather_), now) : RequestEnd{FF_INVALID};
  if (flight.end.status == FF_OK &&
      !has_room(job, head.answer_bytes + head.pieces * sizeof(RoutedPiece))) {
    flight.end.status = FF_LIMIT;
  }
  if (flight.end.status != FF_OK || !launch(++last_id_, flight, gather_, now)) {
    if (flight.end.status == FF_OK) flight.end.status = FF_UNAVAILABLE;
    if (!is_sound) flight.head = {};
    end_request(flight, now);
    return 0;
  }
  if (urgency_ == Urgency::kPrefetch) job.prefetches[&request] = last_id_;
  const std::uint32_t bytes = job.shared->wire_bytes(head.answer_bytes);
  for (Load* load : {&job.load, &job.owner->load})
    *load = {load->requests + 1, load->bytes + bytes};
  return bytes;
}

bool IoWorker::has_room(Job& job, std::size_t bytes) {
  constexpr std::size_t kBytesPerAudit = 2 << 20;
  constexpr std::size_t kPartlyUsedBytes = 4 * kBlockBytes;  // The pages at the ends of its parts.
  job.unaudited_bytes += bytes + kPartlyUsedBytes;
  if (job.unaudited_bytes >= kBytesPerAudit && job.shared->has_room()) job.unaudited_bytes = 0;
  return job.unaudited_bytes < kBytesPerAudit;
}

// Those that went on as a batch count too. Otherwise each single read that ended would make room
// for another, and a flood would keep the threads for single reads as busy as they can be.
IoWorker::Load IoWorker::singles_under_way(Tenant& tenant) {
  const auto is_under_way = [](const Tenant::Passed& each) {
    return !each.request->has_ended() && each.request->order == each.order;
  };
  tenant.passed.erase(tenant.passed.begin(), std::ranges::find_if(tenant.passed, is_under_way));
  Load load = tenant.load;
  for (const auto& each : tenant.passed) load = {load.requests + 1, load.bytes + each.bytes};
  return load;
}

bool IoWorker::pass_on_as_batch(const Job& job, const Waiting& waiting, const RequestHead& head) {
  if (head.pieces <= kMostSinglePieces) {
    const Load load = singles_under_way(*job.owner);
    if (load.requests < kMostSingles && load.bytes < kMostSingleBytes) return false;
    auto& passed = job.owner->passed;
    if (passed.size() == kMostSingles) passed.erase(passed.begin());
    passed.push_back(
        {&job, &job.shared->request_buffers[waiting.request_buffer].requests[waiting.request],
         waiting.order, job.shared->wire_bytes(head.answer_bytes)});
  }
  job.shared->request_buffers.hand_to(
      io_workers_.worker_counts().io_worker_for(Urgency::kBatch, head.server),
      waiting.request_buffer, waiting.request);
  return true;
}

RequestEnd IoWorker::vouch_for(Flight& flight, Gather& gather, Nanos now) const {
  const RequestHead& head = flight.head;
  const Bytes room = flight.request_buffer->room;
  const bool has_rows = head.answer_bytes < head.pieces * flight.job->shared->block_bytes();
  std::uint64_t pieces = 0;
  gather.parts.clear();
  for (std::size_t index = 0; index < head.parts; ++index) {
    const auto part = copy_of<RequestPart>(&room[head.parts_at + index * sizeof(RequestPart)]);
    const auto found = flight.job->rights.find(part.region);
    if (found == flight.job->rights.end()) return {FF_NOT_FOUND, part.region};
    notice::Right& right = found->second;
    if (right.refusal != FF_OK) return {right.refusal, part.region};
    if (has_rows && !std::exchange(right.is_read_as_rows, true)) {
      io_workers_.report(report::ReadsRows{flight.job->id, part.region});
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

void IoWorker::end_request(const Flight& flight, Nanos now) {
  Job& job = *flight.job;
  JobRequestBuffers& shared = *job.shared;
  if (flight.was_rerouted) io_workers_.report(report::Rerouted{});
  RequestOutcome outcome{job.tenant, flight.end.status, now - flight.seen_at};
  shared.fetched_bytes.fetch_add(flight.arrived_bytes, std::memory_order_relaxed);
  if (urgency_ == Urgency::kPrefetch) {
    const std::uint32_t dropped_bytes = flight.head.answer_bytes - flight.arrived_bytes;
    shared.prefetched_bytes += flight.arrived_bytes;
    shared.dropped_bytes += dropped_bytes;
    outcome.dropped_blocks = shared.blocks_of(dropped_bytes);
  } else if (flight.sent_at != 0) {
    shared.request_buffers.counters().note_answer(flight.head.server, flight.arrived_bytes,
                                                  now - flight.sent_at);
  }
  start_polling(job);  // Its next request is often a moment away.
  flight.request->end = flight.end;
  flight.request->state.store(kRequestEnded, std::memory_order_release);
  const std::uint32_t flags =
      flight.request_buffer->endings.fetch_add(RequestBuffer::kEnding) % RequestBuffer::kEnding;
  if (flags != 0) flight.request_buffer->endings &= ~flags;
  host_.on_ended(shared, *flight.request_buffer, flags, outcome);
}

}  // namespace ff
