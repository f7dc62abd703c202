#include "link/admission/admission.h"

#include <absl/container/btree_set.h>

#include <array>
#include <deque>

#include "base/invariant.h"
#include "link/admission/allowances.h"
#include "link/admission/arrivals.h"
#include "link/admission/job_window.h"
#include "link/admission/unprotected.h"
#include "link/pacer.h"
#include "link/shares.h"

namespace ff {
namespace {

// A turn may overdraw the pacer, since each costs a send and the servers spread the answers out.
constexpr std::uint32_t kSharedTurnBytes = 16 * kWireBlockBytes;
constexpr std::uint32_t kLoneTurnBytes = 32 * kWireBlockBytes;
constexpr Nanos kReadsMemoryNs = kSecond;

// Whether more than one job, or tenant, has lately wanted the link.
class Company {
 public:
  void note(std::uint64_t asker, Nanos now) {
    if (std::exchange(last_, asker).value_or(asker) != asker) until_ = now + kMemoryNs;
  }
  [[nodiscard]] bool is_shared(Nanos now) const { return now < until_; }

 private:
  static constexpr Nanos kMemoryNs = 200 * kMillisecond;

  std::optional<std::uint64_t> last_;
  Nanos until_ = 0;
};

class FairAdmission final : public Admission {
 public:
  FairAdmission(double gbps, std::uint64_t seed) : pacer_(gbps), seed_(mix(seed)) {}

  void add_job(JobId id, TenantId tenant) override {
    const Flow flow = shares_.flow_of(tenant);
    for (Queue& queue : queues_) queue.ready.resize(shares_.flows());
    jobs_[id] = {.flow = flow, .program = id};
  }
  void set_program(JobId id, std::uint64_t program) override { jobs_.at(id).program = program; }

  void remove_job(JobId id) override {
    const Job* job = find(id);
    if (job == nullptr) return;
    for (Queue& queue : queues_) std::erase(queue.ready[job->flow], id);
    pauses_.erase({job->paused_until, id});
    jobs_.erase(id);
  }

  void offer(JobId id, Nanos now, TrafficClass traffic) override {
    Job* job = find(id);
    if (job == nullptr) return;
    now_ = std::max(now_, now);
    if (traffic == TrafficClass::kBatch) tenants_.note(job->flow, now);
    job->askers[index_of(traffic)].has_more = true;
    enqueue(id, *job, traffic);
  }

  std::optional<Turn> next(Nanos now) override {
    now_ = std::max(now_, now);
    pacer_.advance(now_);
    end_pauses();
    if (batch_due() > now_) return std::nullopt;
    if (const auto turn = next_in(TrafficClass::kBatch)) return turn;
    return pacer_.bulk_room() > 0 ? next_in(TrafficClass::kPrefetch) : std::nullopt;
  }

  void asked(const Turn& turn, std::uint32_t bytes, Nanos now) override {
    now_ = std::max(now_, now);
    pacer_.spend(Lane::kBulk, price(turn.traffic) * bytes - turn.bytes);
    Job* job = find(turn.job);
    if (job == nullptr) return;
    Asker& asker = job->askers[index_of(turn.traffic)];
    FF_ASSERT(asker.place == Place::kInTurn);
    asker.place = Place::kNowhere;
    asker.has_more |= bytes >= turn.bytes;
    if (turn.traffic == TrafficClass::kPrefetch) job->window.asked(bytes, now_ - asker.since);
    jobs_asking_.note(job->program, now_);
    (turn.traffic == TrafficClass::kBatch ? tenants_ : prefetchers_).note(job->flow, now_);
    Queue& queue = queues_[index_of(turn.traffic)];
    enqueue(turn.job, *job, turn.traffic);
    wake(job->flow, turn.traffic);
    queue.order.served(job->flow, bytes, !queue.ready[job->flow].empty());
  }

  void expect(std::int64_t bytes, Nanos now) override {
    now_ = std::max(now_, now);
    pacer_.advance(now_);
    pacer_.spend(Lane::kBulk, static_cast<double>(bytes));
  }

  void answered(const Answer& answer, Nanos now) override {
    now_ = std::max(now_, now);
    if (answer.traffic == TrafficClass::kDemand && !answer.dropped) {
      pacer_.advance(now_);
      pacer_.spend(Lane::kDemand, answer.bytes);
      has_reads_until_ = now_ + kReadsMemoryNs;
    }
    if (!answer.dropped) {
      arrivals_.add(answer, jobs_asking_.is_shared(now), pacer_, now);
      allowances_.add(answer, pacer_.control().bytes_per_ns(), now_);
    }
    Job* job = answer.traffic == TrafficClass::kPrefetch ? find(answer.job) : nullptr;
    if (job == nullptr) return;
    if (!answer.dropped) {
      job->window.arrived(answer, now, prefetchers_.is_shared(now) && now < has_reads_until_);
    } else if (const Nanos mean_ns = job->window.dropped(answer, now); mean_ns > 0) {
      pause(answer.job, *job, now + jittered(mean_ns));
    }
    enqueue(answer.job, *job, TrafficClass::kPrefetch);
  }

  [[nodiscard]] Nanos next_due() const override {
    const auto waits = [&](TrafficClass traffic) {
      return !queues_[index_of(traffic)].order.empty();
    };
    if (waits(TrafficClass::kBatch)) return batch_due();
    return std::min(waits(TrafficClass::kPrefetch) ? pacer_.bulk_due() : kNever,
                    pauses_.empty() ? kNever : pauses_.begin()->first);
  }

  void set_payload_part(double part) override { pacer_.set_payload_part(part); }
  void set_weights(const std::vector<TenantWeight>& weights) override {
    shares_.set_weights(weights);
    for (const TrafficClass traffic : {TrafficClass::kBatch, TrafficClass::kPrefetch}) {
      for (Flow flow = 0; flow < shares_.flows(); ++flow) {
        queues_[index_of(traffic)].order.reweigh(flow, shares_.weight(flow, traffic));
      }
    }
  }
  void settle(const Usage& usage, Nanos now) override {
    shares_.settle(usage, now, queues_[index_of(TrafficClass::kPrefetch)].order);
  }

  [[nodiscard]] float pressure(JobId id) const override {
    const auto found = jobs_.find(id);
    return found == jobs_.end() ? 0 : found->second.window.pressure(now_);
  }
  [[nodiscard]] std::uint64_t allowed_bytes_per_second(ServerId source) const override {
    return static_cast<std::uint64_t>(allowances_.of(source, now_) * kSecond);
  }
  [[nodiscard]] double limit_bytes_per_ns() const override { return pacer_.control().limit(); }

 private:
  enum class Place : std::uint8_t { kNowhere, kQueued, kInTurn };

  // One class of a job's requests.
  struct Asker {
    bool has_more = false;
    Place place = Place::kNowhere;
    Nanos since = 0;  // In queue.
  };
  struct Job {
    Flow flow = 0;
    std::uint64_t program = 0;
    std::array<Asker, 2> askers;
    // Only prefetches have these. A job's batches are bounded by its readers.
    Nanos paused_until = 0;  // Nonzero while it is in pauses_.
    JobWindow window;

    [[nodiscard]] std::uint32_t room(TrafficClass traffic) const {
      if (traffic == TrafficClass::kBatch) return kLoneTurnBytes;
      return paused_until == 0 ? window.room() : 0;
    }
  };
  // One class. Tenants take turns by weight, and a tenant's jobs take its turns in rotation.
  struct Queue {
    FairQueue order;
    std::vector<std::deque<JobId>> ready;  // By flow.
  };

  static std::size_t index_of(TrafficClass traffic) {
    FF_ASSERT(traffic == TrafficClass::kBatch || traffic == TrafficClass::kPrefetch);
    return traffic == TrafficClass::kBatch ? 0 : 1;
  }

  Job* find(JobId id) {
    const auto found = jobs_.find(id);
    return found == jobs_.end() ? nullptr : &found->second;
  }

  // A node can't tell a server's queue from its own for sure, so its guess holds back no demand. A
  // lone tenant's batches can wait at the servers or on the wire as well as here. Others'
  // prefetches are no company: they must not make a batch slower than it is without them.
  [[nodiscard]] Nanos batch_due() const {
    return tenants_.is_shared(now_) ? pacer_.wire_due() : now_;
  }

  // No server knows of a slow hop before this node.
  [[nodiscard]] double price(TrafficClass traffic) const {
    if (traffic != TrafficClass::kPrefetch) return 1;
    return std::max(allowances_.price(now_), pacer_.control().limit() > 0 ? 1.0 : 0.0);
  }

  void wake(Flow flow, TrafficClass traffic) {
    queues_[index_of(traffic)].order.wake(flow, shares_.weight(flow, traffic),
                                          pacer_.credit_bytes());
  }

  void enqueue(JobId id, Job& job, TrafficClass traffic) {
    Asker& asker = job.askers[index_of(traffic)];
    if (asker.place != Place::kNowhere || !asker.has_more || job.room(traffic) == 0) return;
    asker.place = Place::kQueued;
    asker.since = now_;
    queues_[index_of(traffic)].ready[job.flow].push_back(id);
    wake(job.flow, traffic);
  }

  std::optional<Turn> next_in(TrafficClass traffic) {
    Queue& queue = queues_[index_of(traffic)];
    while (!queue.order.empty()) {
      const Flow flow = queue.order.front();
      std::deque<JobId>& ready = queue.ready[flow];
      if (ready.empty()) {
        queue.order.served(flow, 0, false);
        continue;
      }
      const JobId id = ready.front();
      ready.pop_front();
      Job& job = jobs_.at(id);
      Asker& asker = job.askers[index_of(traffic)];
      FF_ASSERT(asker.place == Place::kQueued && asker.has_more);
      asker.place = Place::kNowhere;
      if (job.room(traffic) == 0) continue;  // A drop came while it waited.
      asker.place = Place::kInTurn;
      asker.has_more = false;
      const std::uint32_t most = jobs_asking_.is_shared(now_) ? kSharedTurnBytes : kLoneTurnBytes;
      const std::uint32_t longest =
          traffic == TrafficClass::kBatch ? most : std::min(most, pacer_.longest_turn_bytes());
      const std::uint32_t room = std::min(longest, job.room(traffic));
      const std::uint32_t bytes = pacer_.turn_bytes(queue.order.share(flow), room);
      pacer_.spend(Lane::kBulk, bytes);
      return Turn{id, traffic, bytes, longest};
    }
    return std::nullopt;
  }

  // From half to one and a half times the mean, so that jobs dropped together return apart.
  Nanos jittered(Nanos mean_ns) {
    return mean_ns / 2 + static_cast<Nanos>(mix(++seed_) % static_cast<std::uint64_t>(mean_ns));
  }

  void pause(JobId id, Job& job, Nanos until) {
    pauses_.erase({job.paused_until, id});
    job.paused_until = until;
    pauses_.insert({until, id});
  }

  void end_pauses() {
    while (!pauses_.empty() && pauses_.begin()->first <= now_) {
      const JobId id = pauses_.begin()->second;
      pauses_.erase(pauses_.begin());
      Job& job = jobs_.at(id);
      job.paused_until = 0;
      enqueue(id, job, TrafficClass::kPrefetch);
    }
  }

  Shares shares_;
  Pacer pacer_;
  Arrivals arrivals_;
  Allowances allowances_;
  Company jobs_asking_;
  Company tenants_;      // With batches.
  Company prefetchers_;  // Tenants too.
  Nanos has_reads_until_ = 0;
  std::array<Queue, 2> queues_;
  absl::flat_hash_map<JobId, Job> jobs_;
  absl::btree_set<std::pair<Nanos, JobId>> pauses_;
  std::uint64_t seed_;
  Nanos now_ = 0;  // The latest that any caller has given.
};

}  // namespace

std::unique_ptr<Admission> make_admission(const LinkOptions& options, std::uint64_t seed) {
  if (!options.protect) return make_unprotected_admission();
  return std::make_unique<FairAdmission>(options.gbps, seed);
}

}  // namespace ff
