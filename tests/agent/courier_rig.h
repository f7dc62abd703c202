// One courier of each urgency, between jobs and a server that a test plays.
#pragma once

#include "agent/courier.h"
#include "link/admission/shared_admission.h"

namespace ff {

class CourierRig {
 public:
  static constexpr RegionId kSealed = 1;
  static constexpr RegionId kWritable = 2;
  static constexpr std::uint32_t kBlocks = 1000;
  static constexpr std::uint64_t kSession = 77;

  // A message that has not been answered.
  struct Sent {
    Courier* courier = nullptr;
    LinkId line = kNoLink;
    Gather gather;  // Without its pieces.
    std::uint32_t pieces = 0;

    [[nodiscard]] AnswerRange whole() const { return {0, pieces, 0, gather.answer_bytes}; }
  };

  CourierRig() {
    for (std::uint32_t number = 0; number < couriers.staff().size(); ++number) {
      runners_.emplace_back(*this, number);
    }
    leases->set_permit_end(kNever);
    change_map([](ClusterMap& map) {
      map.servers = {{.incarnation = 1, .up = true}, {.incarnation = 2, .up = true}};
      map.shards = {{.epoch = 1, .primary = 0, .backup = 1}};
    });
    couriers.tell_all(notice::Session{0, kSession});
  }

  void change_map(absl::FunctionRef<void(ClusterMap&)> change) {
    const auto next = std::make_shared<ClusterMap>(*map_);
    ++next->epoch;
    change(*next);
    couriers.on_map(*std::exchange(map_, next), next);
  }

  // Jobs are numbered from 1, and have both regions open.
  JobDesks& attach(TenantId tenant) {
    const auto id = static_cast<JobId>(jobs_.size() + 1);
    const auto ring = [this, id](std::uint32_t to) { couriers.tell(to, notice::Rouse{id}); };
    jobs_.push_back(
        std::make_shared<JobDesks>(kNoFile, couriers.staff(), ring, [this] { return has_room; }));
    couriers.tell_all(notice::Attached{id, tenant, jobs_.back()});
    couriers.tell_all(notice::Entitled{id, kSealed, {FF_OK, 1, kBlocks}});
    couriers.tell_all(notice::Entitled{id, kWritable, {FF_OK, 0, kBlocks}});
    jobs_.back()->desks.take(1);
    return *jobs_.back();
  }

  // Writes a parcel for server 0, of pieces of 128 bytes. All of a desk's share one answer's room.
  static Parcel& write(JobDesks& job, std::uint32_t number, RegionId region, Urgency urgency,
                       std::uint32_t pieces = 2, std::uint32_t desk = 0) {
    const ParcelPart part{region, static_cast<std::uint16_t>(pieces)};
    const auto parts_at = static_cast<std::uint32_t>(number * sizeof part);
    std::memcpy(&job.desks[desk].room[parts_at], &part, sizeof part);
    Parcel& parcel = job.desks[desk].parcels[number];
    parcel.head = {.urgency = urgency,
                   .parts = 1,
                   .parts_at = parts_at,
                   .pieces = pieces,
                   .pieces_at = 1 << 16,
                   .answer_bytes = pieces * 128,
                   .answer_at = 1 << 20,
                   .gaps_at = 1 << 15};
    return parcel;
  }
  Parcel& post(JobDesks& job, std::uint32_t number, RegionId region,
               Urgency urgency = Urgency::kSingle, std::uint32_t pieces = 2) {
    Parcel& parcel = write(job, number, region, urgency, pieces);
    job.desks.post(0, number);
    run();
    return parcel;
  }

  // Runs the couriers that have been woken or are due, for so long.
  void run(Nanos duration_ns = 0) {
    for (const Nanos end = now + duration_ns;;) {
      Runner& first = *std::ranges::min_element(runners_, {}, &Runner::due);
      now = std::clamp(first.due, now, end);
      if (first.due > end) return;
      first.due = kNever;
      first.courier.advance(now);
      const Nanos next = first.courier.rest(now);
      first.due = std::min(first.due, next);
    }
  }

  void deliver(const Sent& to, const Message& message) {
    to.courier->on_message(to.line, message, now);
    for (Runner& runner : runners_) runner.due = &runner.courier == to.courier ? 0 : runner.due;
    run();
  }
  // With bytes of this value, which is the fragment's sum too.
  void answer(const Sent& to, AnswerRange range, std::uint8_t value) {
    const std::vector<std::byte> data(range.bytes, std::byte{value});
    deliver(to, Fragment{to.gather.id, range, value, 0, {data}});
  }
  Sent take_sent() {
    Sent first = std::move(sent.at(0));
    sent.pop_front();
    return first;
  }

  const std::unique_ptr<LeaseTable> leases = std::make_unique<LeaseTable>();
  Couriers couriers{{.wake_courier = [this](std::uint32_t number) { runners_[number].due = 0; }}};
  Nanos now = kSecond;
  bool has_room = true;
  std::deque<Sent> sent;
  std::vector<Expedite> expedites;

 private:
  struct Runner final : CourierHost {
    Runner(CourierRig& owner, std::uint32_t number)
        : rig(owner),
          courier(number, rig.couriers, *rig.leases,
                  rig.admission_.join(class_of(Staff().urgency_of(number)), [this] { due = 0; }),
                  Timing{}, *this) {}

    LinkId connect(const ServerEntry& /*server*/) override { return ++rig.last_line_; }
    void close(LinkId /*line*/) override {}
    void send(LinkId line, const Message& message) override {
      if (const auto* expedite = std::get_if<Expedite>(&message)) {
        return rig.expedites.push_back(*expedite);
      }
      Gather gather = std::get<Gather>(message);
      const std::size_t pieces = pieces_in(std::exchange(gather.pieces, {})).size();
      rig.sent.push_back({&courier, line, std::move(gather), static_cast<std::uint32_t>(pieces)});
    }

    CourierRig& rig;
    Courier courier;
    Nanos due = kNever;
  };

  SharedAdmission admission_{{}, 1};
  std::deque<Runner> runners_;
  std::vector<std::shared_ptr<JobDesks>> jobs_;
  MapPtr map_ = std::make_shared<ClusterMap>();
  LinkId last_line_ = kNoLink;
};

}  // namespace ff
