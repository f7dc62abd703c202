#include "protocol/desks.h"

#include "protocol/job_counters.h"

namespace ff {
namespace {

struct AfterDesks {
  DeskIndex index;
  JobCounters counters;
};

// False if it was set already.
bool set_bit(std::span<std::atomic<std::uint64_t>> words, std::uint32_t index) {
  const std::uint64_t bit = std::uint64_t{1} << index % 64;
  return (words[index / 64].fetch_or(bit) & bit) == 0;
}

}  // namespace

FileDescriptor Desks::make_file() {
  return make_shared_file("fairfetch-desks", Array::kBytes + sizeof(AfterDesks));
}

JobCounters& Desks::counters() const {
  return reinterpret_cast<AfterDesks*>(index_.data())->counters;
}

Desks::Desks(int file, Staff staff, Ring ring)
    : desks_(file),
      index_(map_part(file, Array::kBytes, sizeof(AfterDesks))),
      staff_(staff),
      ring_(std::move(ring)) {}

bool Desks::try_take(std::uint32_t desk, MemberId member) const {
  std::atomic<MemberId>& owner = index().owners[desk];
  MemberId was = owner.load(std::memory_order_relaxed);
  if ((was != 0 && was != kDeserted) || !owner.compare_exchange_strong(was, member)) return false;
  if (was == 0 || std::ranges::all_of(desks_[desk].parcels, &Parcel::has_ended)) return true;
  owner = kDeserted;
  return false;
}

std::uint32_t Desks::take(MemberId member, std::uint32_t usual, Around around_mapping) {
  std::uint32_t used = index().desks_used.load(std::memory_order_acquire);
  if (usual < std::min(used, desks_.size()) && try_take(usual, member)) return usual;
  for (std::uint32_t desk = 0; desk < kMaxDesks; ++desk) {
    if (desk >= desks_.size()) {
      const auto map = [&] { desks_.cover(desk + 1); };
      around_mapping != nullptr ? around_mapping(map) : map();
    }
    // Counted first, so that the agent finds it if this process is killed.
    while (used <= desk && !index().desks_used.compare_exchange_weak(used, desk + 1)) {
    }
    if (try_take(desk, member)) return desk;
  }
  fail(FF_LIMIT, "one job has more than {} reads under way", kMaxDesks);
}

void Desks::desert(std::uint32_t desk, MemberId member) const {
  if (index().owners[desk] != member) return;
  for (std::uint32_t parcel = 0; parcel < kDeskParcels; ++parcel) cancel(desk, parcel);
  index().owners[desk].compare_exchange_strong(member, kDeserted);
}

std::uint32_t Desks::lay(std::uint32_t desk, std::uint32_t parcel) const {
  Parcel& posted = desks_[desk].parcels[parcel];
  posted.order.store(desks_[desk].posts.fetch_add(1, std::memory_order_relaxed),
                     std::memory_order_relaxed);
  const std::uint32_t courier = staff_.courier_for(posted.head.urgency, posted.head.server);
  put_in_tray(courier, desk, parcel);
  return courier;
}

void Desks::hand_to(std::uint32_t courier, std::uint32_t desk, std::uint32_t parcel) const {
  put_in_tray(courier, desk, parcel);
  announce(courier, desk);
}

void Desks::put_in_tray(std::uint32_t courier, std::uint32_t desk, std::uint32_t parcel) const {
  desks_[desk].parcels[parcel].state.store(kParcelPosted | courier, std::memory_order_release);
  set_bit(desks_[desk].trays[courier].parcels, parcel);
}

// A courier says that it is leaving and then looks for parcels, so one of the two sees the other.
// Each desk rings for itself, so nobody counts on a process that may stop before it has rung.
void Desks::announce(std::uint32_t courier, std::uint32_t desk) const {
  Pigeonhole& pigeonhole = index().pigeonholes[courier];
  if (set_bit(pigeonhole.desks, desk) && pigeonhole.is_polled == 0) ring_(courier);
}

bool Desks::take_back_or_flag(std::uint32_t desk, std::uint32_t parcel, std::uint32_t flag) const {
  std::atomic<std::uint32_t>& state = desks_[desk].parcels[parcel].state;
  std::uint32_t was = state.load(std::memory_order_acquire);
  if ((was & kParcelPosted) != 0 && state.compare_exchange_strong(was, kParcelEnded)) return true;
  // If this fails, it has ended.
  if ((was & (kParcelSent | flag)) == kParcelSent &&
      state.compare_exchange_strong(was, was | flag)) {
    const std::uint32_t courier = (was & kParcelCourier) % staff_.size();
    set_bit(desks_[desk].trays[courier].parcels, parcel);
    announce(courier, desk);
  }
  return false;
}

bool Desks::promote(std::uint32_t desk, std::uint32_t parcel) const {
  ParcelHead& head = desks_[desk].parcels[parcel].head;
  if (head.urgency != Urgency::kPrefetch || !take_back_or_flag(desk, parcel, kParcelAwaited)) {
    return false;
  }
  head.urgency = Urgency::kBatch;
  post(desk, parcel);
  return true;
}

void Desks::cancel(std::uint32_t desk, std::uint32_t parcel) const {
  if (take_back_or_flag(desk, parcel, kParcelUnwanted)) {
    desks_[desk].parcels[parcel].end = {FF_UNAVAILABLE};
  }
}

}  // namespace ff
