// One I/O worker of each urgency, between jobs and a server that a test plays.
#pragma once

#include "agent/io_worker.h"
#include "link/admission/shared_admission.h"

namespace ff {

class IoWorkerRig {
 public:
  static constexpr RegionId kSealed = 1;
  static constexpr RegionId kWritable = 2;
  static constexpr std::uint32_t kBlocks = 1000;
  static constexpr std::uint64_t kSession = 77;

  // A message that has not been answered.
  struct Sent {
    IoWorker* io_worker = nullptr;
    LinkId read_link = kNoLink;
    Gather gather;  // Without its pieces.
    std::uint32_t pieces = 0;

    [[nodiscard]] AnswerRange whole() const { return {0, pieces, 0, gather.answer_bytes}; }
  };

  IoWorkerRig() {
    for (std::uint32_t number = 0; number < io_workers.worker_counts().size(); ++number) {
      runners_.emplace_back(*this, number);
    }
    leases->set_permit_end(kNever);
    change_map([](ClusterMap& map) {
      map.servers = {{.incarnation = 1, .up = true}, {.incarnation = 2, .up = true}};
      map.shards = {{.epoch = 1, .primary = 0, .backup = 1}};
    });
    io_workers.tell_all(notice::Session{0, kSession});
  }

  void change_map(absl::FunctionRef<void(ClusterMap&)> change) {
    const auto next = std::make_shared<ClusterMap>(*map_);
    ++next->epoch;
    change(*next);
    io_workers.on_map(*std::exchange(map_, next), next);
  }

  // Jobs are numbered from 1, and have both regions open.
  JobRequestBuffers& attach(TenantId tenant) {
    const auto id = static_cast<JobId>(jobs_.size() + 1);
    const auto ring = [this, id](std::uint32_t to) { io_workers.tell(to, notice::Rouse{id}); };
    jobs_.push_back(std::make_shared<JobRequestBuffers>(kNoFile, io_workers.worker_counts(), ring,
                                                        [this] { return has_room; }));
    io_workers.tell_all(notice::Attached{id, tenant, jobs_.back()});
    io_workers.tell_all(notice::Entitled{id, kSealed, {FF_OK, 1, kBlocks}});
    io_workers.tell_all(notice::Entitled{id, kWritable, {FF_OK, 0, kBlocks}});
    jobs_.back()->request_buffers.take(1);
    return *jobs_.back();
  }

  // Writes a request for server 0, of pieces of 128 bytes. All of a request buffer's share one
  // answer's room.
  static Request& write(JobRequestBuffers& job, std::uint32_t number, RegionId region,
                        Urgency urgency, std::uint32_t pieces = 2,
                        std::uint32_t request_buffer = 0) {
    const RequestPart part{region, static_cast<std::uint16_t>(pieces)};
    const auto parts_at = static_cast<std::uint32_t>(number * sizeof part);
    std::memcpy(&job.request_buffers[request_buffer].room[parts_at], &part, sizeof part);
    Request& request = job.request_buffers[request_buffer].requests[number];
    request.head = {.urgency = urgency,
                    .parts = 1,
                    .parts_at = parts_at,
                    .pieces = pieces,
                    .pieces_at = 1 << 16,
                    .answer_bytes = pieces * 128,
                    .answer_at = 1 << 20,
                    .gaps_at = 1 << 15};
    return request;
  }
  Request& post(JobRequestBuffers& job, std::uint32_t number, RegionId region,
                Urgency urgency = Urgency::kSingle, std::uint32_t pieces = 2) {
    Request& request = write(job, number, region, urgency, pieces);
    job.request_buffers.post(0, number);
    run();
    return request;
  }

  // Runs the I/O workers that have been woken or are due, for so long.
  void run(Nanos duration_ns = 0) {
    for (const Nanos end = now + duration_ns;;) {
      Runner& first = *std::ranges::min_element(runners_, {}, &Runner::due);
      now = std::clamp(first.due, now, end);
      if (first.due > end) return;
      first.due = kNever;
      first.io_worker.advance(now);
      const Nanos next = first.io_worker.rest(now);
      first.due = std::min(first.due, next);
    }
  }

  void deliver(const Sent& to, const Message& message) {
    to.io_worker->on_message(to.read_link, message, now);
    for (Runner& runner : runners_) runner.due = &runner.io_worker == to.io_worker ? 0 : runner.due;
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
  IoWorkers io_workers{
      {.wake_io_worker = [this](std::uint32_t number) { runners_[number].due = 0; }}};
  Nanos now = kSecond;
  bool has_room = true;
  std::deque<Sent> sent;
  std::vector<Expedite> expedites;

 private:
  struct Runner final : IoWorkerHost {
    Runner(IoWorkerRig& owner, std::uint32_t number)
        : rig(owner),
          io_worker(
              number, rig.io_workers, *rig.leases,
              rig.admission_.join(class_of(WorkerCounts().urgency_of(number)), [this] { due = 0; }),
              Timing{}, *this) {}

    LinkId connect(const ServerEntry& /*server*/) override { return ++rig.last_read_link_; }
    void close(LinkId /*read_link*/) override {}
    void send(LinkId read_link, const Message& message) override {
      if (const auto* expedite = std::get_if<Expedite>(&message)) {
        return rig.expedites.push_back(*expedite);
      }
      Gather gather = std::get<Gather>(message);
      const std::size_t pieces = pieces_in(std::exchange(gather.pieces, {})).size();
      rig.sent.push_back(
          {&io_worker, read_link, std::move(gather), static_cast<std::uint32_t>(pieces)});
    }

    IoWorkerRig& rig;
    IoWorker io_worker;
    Nanos due = kNever;
  };

  SharedAdmission admission_{{}, 1};
  std::deque<Runner> runners_;
  std::vector<std::shared_ptr<JobRequestBuffers>> jobs_;
  MapPtr map_ = std::make_shared<ClusterMap>();
  LinkId last_read_link_ = kNoLink;
};

}  // namespace ff
