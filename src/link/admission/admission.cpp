#include "link/admission/admission.h"

#include <absl/container/btree_set.h>

#include <deque>

#include "link/admission/intake.h"
#include "link/admission/job_window.h"
#include "link/admission/unprotected.h"
#include "link/shares.h"
#include "link/turns.h"

namespace ff {
namespace {

// A job that has had the node to itself for this long may queue as much as it likes, since that
// delays nobody else, and keeps a busy thread from ever waiting.
constexpr Nanos kSharedNs = 200 * kMillisecond;
// A turn may overdraw the pacer, since each costs a send and the servers spread the answers out.
constexpr std::uint32_t kSharedTurnBytes = 16 * kWireBlockBytes;
constexpr std::uint32_t kLoneTurnBytes = 32 * kWireBlockBytes;

class FairAdmission final : public Admission {
 public:
  FairAdmission(double gbps, std::uint64_t seed) : pacer_(gbps), seed_(mix(seed)) {}

  void add_job(JobId id, TenantId tenant) override {
    const Flow flow = shares_.flow_of(tenant);
    if (flow >= ready_.size()) {
      ready_.resize(flow + 1);
      batchers_.resize(flow + 1);
    }
    jobs_[id] = {.flow = flow};
  }

  void remove_job(JobId id) override {
    const Job* job = find(id);
    if (job == nullptr) return;
    std::erase(ready_[job->flow], id);
    std::erase(batchers_[job->flow], id);
    pauses_.erase({job->paused_until, id});
    jobs_.erase(id);
  }

  void offer(JobId id, Nanos now, TrafficClass traffic) override {
    Job* job = find(id);
    if (job == nullptr) return;
    if (traffic == TrafficClass::kBatch) {
      if (std::exchange(job->batching, true)) return;
      batchers_[job->flow].push_back(id);
      return batch_order_.wake(job->flow, shares_.demand_weight(job->flow),
                               pacer_.bytes_in(kCreditNs));
    }
    job->offering = true;
    enqueue(id, *job, now);
  }

  std::optional<Turn> next(Nanos now, WireLoad wire) override {
    now_ = now;
    pacer_.observe(now, wire);
    end_pauses(now);
    while (!batch_order_.empty() && pacer_.batch_room() > 0) {
      const std::deque<JobId>& jobs = batchers_[batch_order_.front()];
      if (!jobs.empty()) return Turn{jobs.front(), TrafficClass::kBatch, kSharedTurnBytes};
      batch_order_.served(batch_order_.front(), 0, false);
    }
    while (!order_.empty() && pacer_.bulk_room() > 0 && now >= intake_.due()) {
      const std::deque<JobId>& ready = ready_[order_.front()];
      if (ready.empty()) {
        order_.served(order_.front(), 0, false);
        continue;
      }
      Job& job = *find(ready.front());
      if (job.may_ask()) {
        const std::uint32_t most = now < shared_until_ ? kSharedTurnBytes : kLoneTurnBytes;
        return Turn{ready.front(), TrafficClass::kPrefetch,
                    turn_bytes(order_.share(job.flow), pacer_, std::min(most, job.window.room()))};
      }
      end_turn(job, 0, now);  // A drop came while it waited.
    }
    return std::nullopt;
  }

  void asked(const Turn& turn, std::uint32_t bytes, Nanos now) override {
    Job& job = *find(turn.job);
    pacer_.spend(bytes);
    if (turn.traffic == TrafficClass::kBatch) {
      std::deque<JobId>& jobs = batchers_[job.flow];
      job.batching = bytes >= turn.bytes;
      if (job.batching) jobs.push_back(jobs.front());
      jobs.pop_front();
      return batch_order_.served(job.flow, bytes, !jobs.empty());
    }
    job.window.asked(bytes, now - job.ready_since);
    job.offering = bytes >= turn.bytes;
    if (turn.job != std::exchange(last_asker_, turn.job)) shared_until_ = now + kSharedNs;
    if (now < shared_until_) intake_.asked(bytes / kWireBlockBytes, now);
    end_turn(job, bytes, now);
  }

  void answered(const Answer& answer, Nanos now) override {
    const JobId id = answer.job;
    now_ = now;
    if (!answer.dropped) pacer_.landed(answer.bytes);
    Job* job = find(id);
    if (job == nullptr || answer.traffic == TrafficClass::kBatch) return;
    if (!answer.dropped) {
      job->window.arrived(answer.bytes, answer.round_trip_ns, now);
    } else if (const Nanos mean_ns = job->window.dropped(answer.bytes, answer.round_trip_ns, now);
               mean_ns > 0) {
      pause(id, *job, now + jittered(mean_ns));
    }
    enqueue(id, *job, now);
  }

  void lagged(Nanos lag_ns, Nanos now) override { intake_.arrived(lag_ns, now); }

  [[nodiscard]] Nanos next_due() const override {
    if (!batch_order_.empty()) return pacer_.batch_due();
    return std::min(order_.empty() ? kNever : std::max(pacer_.bulk_due(), intake_.due()),
                    pauses_.empty() ? kNever : pauses_.begin()->first);
  }

  void set_weights(const std::vector<TenantWeight>& weights) override {
    shares_.set_weights(weights);
    for (Flow flow = 0; flow < shares_.flows(); ++flow) {
      batch_order_.reweigh(flow, shares_.demand_weight(flow));
      order_.reweigh(flow, shares_.prefetch_weight(flow));
    }
  }
  void settle(const Usage& usage, Nanos now) override { shares_.settle(usage, now, order_); }

  [[nodiscard]] float pressure(JobId id) const override {
    const auto found = jobs_.find(id);
    return found == jobs_.end() ? 0 : found->second.window.pressure(now_);
  }

 private:
  struct Job {
    Flow flow = 0;
    bool batching = false;  // It is in batchers_.
    bool offering = false;
    bool ready = false;  // It is in ready_.
    Nanos ready_since = 0;
    Nanos paused_until = 0;  // Nonzero while it is in pauses_.
    JobWindow window;

    [[nodiscard]] bool may_ask() const {
      return offering && paused_until == 0 && window.room() > 0;
    }
  };

  Job* find(JobId id) {
    const auto found = jobs_.find(id);
    return found == jobs_.end() ? nullptr : &found->second;
  }

  void enqueue(JobId id, Job& job, Nanos now) {
    if (job.ready || !job.may_ask()) return;
    job.ready = true;
    job.ready_since = now;
    ready_[job.flow].push_back(id);
    order_.wake(job.flow, shares_.prefetch_weight(job.flow), pacer_.bytes_in(kCreditNs));
  }

  // A tenant's jobs take its turns in rotation.
  void end_turn(Job& job, std::uint32_t bytes, Nanos now) {
    std::deque<JobId>& ready = ready_[job.flow];
    job.ready = job.may_ask();
    job.ready_since = now;
    if (job.ready) ready.push_back(ready.front());
    ready.pop_front();
    order_.served(job.flow, bytes, !ready.empty());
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

  void end_pauses(Nanos now) {
    while (!pauses_.empty() && pauses_.begin()->first <= now) {
      const JobId id = pauses_.begin()->second;
      pauses_.erase(pauses_.begin());
      Job& job = *find(id);
      job.paused_until = 0;
      enqueue(id, job, now);
    }
  }

  Shares shares_;
  Pacer pacer_;
  Intake intake_;
  JobId last_asker_ = 0;
  Nanos shared_until_ = 0;
  FairQueue batch_order_;
  std::vector<std::deque<JobId>> batchers_;  // By flow.
  FairQueue order_;
  std::vector<std::deque<JobId>> ready_;  // By flow.
  absl::flat_hash_map<JobId, Job> jobs_;
  absl::btree_set<std::pair<Nanos, JobId>> pauses_;
  std::uint64_t seed_;
  Nanos now_ = 0;
};

}  // namespace

std::unique_ptr<Admission> make_admission(const LinkOptions& options, std::uint64_t seed) {
  if (!options.protect) return make_unprotected_admission();
  return std::make_unique<FairAdmission>(options.gbps, seed);
}

}  // namespace ff
