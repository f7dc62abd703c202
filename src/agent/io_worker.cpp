// An I/O worker's turn, and what it makes of the Agent's notices.
#include "agent/io_worker.h"

namespace ff {
namespace {

// A job is no longer polled after one whole period without work. Its next request then costs it a
// system call.
constexpr Nanos kSiftingPeriod = 4 * kMillisecond;
// A hit makes no call on the agent, so the I/O worker looks for uses by itself.
constexpr Nanos kReportPeriod = 2 * kMillisecond;
constexpr int kTurnsAtOnce = 8;

}  // namespace

IoWorker::IoWorker(std::uint32_t number, IoWorkers& io_workers, LeaseTable& leases,
                   std::unique_ptr<Admission> admission, const Timing& timing, IoWorkerHost& host)
    : number_(number),
      urgency_(io_workers.worker_counts().urgency_of(number)),
      io_workers_(io_workers),
      notices_(io_workers.notices(number)),
      leases_(leases),
      admission_(std::move(admission)),
      timing_(timing),
      host_(host) {}

void IoWorker::on_bell(JobId job, Nanos now) {
  read_notices(now);
  apply(notice::Rouse{job}, now);
}

bool IoWorker::advance(Nanos now) {
  const std::uint64_t launches = launches_;
  read_notices(now);
  // A visit may add to them.
  for (std::size_t left = polled_.size(); left > 0; --left) visit(*polled_[left - 1], now);
  for (int left = kTurnsAtOnce; left > 0 && admission_->next_due() <= now; --left) {
    const auto turn = admission_->next(now);
    if (!turn) break;
    if (urgency_ == Urgency::kPrefetch) leases_.routes.advise_prefetch_bytes(turn->longest_bytes);
    admission_->asked(*turn, use_turn(jobs_.at(turn->job), turn->bytes, now), now);
  }
  if (now >= next_check_) {
    land_if([&](Flight& flight) { return is_overdue(flight, now); }, FF_UNAVAILABLE, now);
    next_check_ = flights_.empty() ? kNever : now + timing_.retry_ns;
  }
  if (now >= next_sifting_) {
    next_sifting_ = now + kSiftingPeriod;
    std::erase_if(polled_, [&](Job* job) {
      return !std::exchange(job->has_worked, false) && stop_polling(*job);
    });
  }
  if (!leavers_.empty()) forget_leavers(now);
  if (now >= next_report_) report_usage(now);
  plan_report(now);
  return launches_ != launches;
}

Nanos IoWorker::rest(Nanos now) {
  std::erase_if(polled_, [&](Job* job) { return stop_polling(*job); });
  plan_report(now);
  if (!polled_.empty() || !leavers_.empty()) return now;
  return std::min({flights_.empty() ? kNever : next_check_, next_report_, admission_->next_due()});
}

void IoWorker::read_notices(Nanos now) {
  notices_.drain([&](Notice& notice) { std::visit([&](auto& one) { apply(one, now); }, notice); });
}

void IoWorker::apply(const notice::Map& notice, Nanos now) {
  const notice::Map old = std::exchange(map_, notice);
  const std::size_t known = peers_.size();
  peers_.resize(map_.map->servers.size());
  for (std::size_t id = 0; id < known; ++id) {
    if (old.map->servers[id].incarnation != map_.map->servers[id].incarnation) {
      hang_up(static_cast<ServerId>(id), now);
    }
  }
  // It may be dead. Any other server answers, if only to say that the map has changed.
  land_if(
      [&](Flight& flight) { return (*map_.servers)[flight.head.server].demoted > old.map->epoch; },
      FF_UNAVAILABLE, now);
  if (!old.map || old.map->weights != map_.map->weights) admission_->set_weights(map_.map->weights);
}

// Only links are probed for a peer that has vanished, so a read link goes with its server's link.
// Those for demand also come with it, so that no read waits for a handshake, or needs a descriptor.
void IoWorker::apply(const notice::Session& notice, Nanos now) {
  peers_[notice.server].session = notice.id;
  if (notice.id == 0) return hang_up(notice.server, now);
  const bool is_its_own =
      io_workers_.worker_counts().io_worker_for(urgency_, notice.server) == number_;
  if (is_its_own && urgency_ != Urgency::kPrefetch) dial(notice.server, now);
}

void IoWorker::apply(const notice::Attached& notice, Nanos /*now*/) {
  jobs_[notice.job] = {notice.job, notice.tenant, notice.request_buffers, &tenants_[notice.tenant]};
  admission_->add_job(notice.job, notice.tenant);
}

// Notices are read in the middle of a job's turn too. Its rights have ended already.
void IoWorker::apply(const notice::Detached& notice, Nanos /*now*/) {
  if (jobs_.contains(notice.job)) leavers_.push_back(&jobs_.at(notice.job));
}

void IoWorker::forget_leavers(Nanos now) {
  for (Job* job : std::exchange(leavers_, {})) {
    land_if([&](Flight& flight) { return flight.job == job; }, FF_UNAVAILABLE, now);
    settle(*job, kNever);
    std::erase_if(job->owner->passed, [&](const auto& passed) { return passed.job == job; });
    std::erase(polled_, job);
    std::erase(with_ledgers_, job);
    admission_->remove_job(job->id);
    jobs_.erase(jobs_.find(job->id));
  }
}

void IoWorker::apply(const notice::Entitled& notice, Nanos now) {
  if (!jobs_.contains(notice.job)) return;
  Job& job = jobs_.at(notice.job);
  if (notice.right.refusal == FF_NOT_FOUND) {
    job.rights.erase(notice.region);
  } else {
    job.rights[notice.region] = notice.right;
  }
  if (notice.right.refusal == FF_OK || job.load.requests == 0) return;
  land_if(
      [&](Flight& flight) {
        if (flight.job != &job || std::ranges::count(flight.regions, notice.region) == 0)
          return false;
        flight.end.region = notice.region;
        return true;
      },
      notice.right.refusal, now);
}

void IoWorker::apply(const notice::Rouse& notice, Nanos /*now*/) {
  if (const auto job = jobs_.find(notice.job); job != jobs_.end()) start_polling(job->second);
}

void IoWorker::apply(notice::Order& order, Nanos now) {
  const std::uint64_t id = order.head.id;
  Flight flight{.head = {.server = order.server,
                         .pieces = static_cast<std::uint32_t>(order.pieces.size()),
                         .answer_bytes = order.head.answer_bytes},
                .sink = order.sink,
                .is_sealed = std::ranges::any_of(order.head.parts, &GatherPart::sealed_epoch)};
  order.head.pieces = as_payload(order.pieces);
  if (Message gather = std::move(order.head); !launch(id, flight, gather, now)) {
    order.sink->on_end(false, now);
  }
}

void IoWorker::apply(const Expedite& expedite, Nanos now) {
  const auto found = flights_.find(expedite.id);
  if (found == flights_.end() || urgency_ != Urgency::kPrefetch) return;
  Flight& flight = found->second;
  if (flight.sink) {  // The Agent names a few blocks at a time, and a read has come to each.
    flight.awaited_since = std::min(flight.awaited_since, now);
    return host_.send(peers_[flight.head.server].read_link, expedite);
  }
  if (flight.is_cancelled || flight.awaited_since != kNever) return;
  flight.is_cancelled = expedite.cancels;
  if (!expedite.cancels) flight.awaited_since = now;
  host_.send(peers_[flight.head.server].read_link, expedite);
}

void IoWorker::settle(Job& job, Nanos as_of) {
  job.ledger.settle(job.shared->request_buffers.counts(), as_of,
                    [&](ServerId server, const Usage& usage) {
                      usages_[{server, job.tenant}].add(usage);
                    });
}

void IoWorker::plan_report(Nanos now) {
  if (next_report_ == kNever && (!with_ledgers_.empty() || !usages_.empty())) {
    next_report_ = now + kReportPeriod;
  }
}

void IoWorker::report_usage(Nanos now) {
  next_report_ = kNever;
  std::erase_if(with_ledgers_, [&](Job* job) {
    settle(*job, now);
    return job->ledger.empty();
  });
  report::Usages report;
  for (const auto& [of, usage] : std::exchange(usages_, {})) {
    report.emplace_back(of.first, usage).second.tenant = of.second;
  }
  if (!report.empty()) io_workers_.report(std::move(report));
}

}  // namespace ff
