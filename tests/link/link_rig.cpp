#include "link/link_rig.h"

#include <algorithm>

#include "link/echo.h"
#include "link/emulator/jitter.h"

namespace ff {
namespace {

constexpr Nanos kSampleNs = 5 * kMillisecond;
constexpr Nanos kClockGainsOneIn = 10'000;  // A node's, on the servers'.
constexpr auto kFrameBytes = static_cast<std::uint64_t>(kWireBlockBytes);

// Job 0 must not be kNoLink.
LinkId link_of(std::uint32_t job) { return LinkId{job} + 1; }
std::uint32_t job_of(LinkId link) { return static_cast<std::uint32_t>(link - 1); }

}  // namespace

LinkRig::LinkRig(const RigOptions& options)
    : options_(options),
      random_(options.seed),
      last_arrivals_(4 * options.servers * options.nodes) {
  for (std::size_t i = 0; i < options.servers; ++i) {
    servers_.push_back({make_link_scheduler(options.server_link), WireEmulator(options.wire_gbps)});
  }
  for (std::size_t i = 0; i < options.nodes; ++i) {
    nodes_.push_back({make_admission(options.node_link, i), WireEmulator(options.wire_gbps)});
    nodes_.back().admission->set_payload_part(options.payload_part);
  }
  schedule({.at = now_, .kind = Kind::kSample});
}

JobId LinkRig::add_job(const RigJob& job) {
  const auto id = static_cast<JobId>(jobs_.size());
  jobs_.push_back({job});
  nodes_[job.node].admission->add_job(id, job.tenant);
  set_active(id, job.active);
  return id;
}

void LinkRig::set_active(JobId job, bool active) {
  jobs_[job].spec.active = active;
  if (active) nodes_[node_of(job)].admission->offer(job, now_, jobs_[job].spec.traffic);
}

void LinkRig::set_weights(const std::vector<TenantWeight>& weights) {
  for (const Server& server : servers_) server.scheduler->set_weights(weights);
  for (const Node& node : nodes_) node.admission->set_weights(weights);
}

void LinkRig::start_probe(std::size_t node, Nanos mean_gap_ns) {
  probe_gap_ns_ = static_cast<double>(mean_gap_ns);
  probe_node_ = node;
  schedule({.at = now_, .kind = Kind::kProbe});
}

void LinkRig::keep_waiting(TrafficClass traffic, TenantId tenant, std::size_t blocks) {
  const Transfer transfer{.link = link_of(kProbeJob),
                          .kind = TransferKind::kFill,
                          .tenant = tenant,
                          .task = 1 + static_cast<unsigned>(traffic)};
  for (std::size_t i = 0; i < blocks; ++i) servers_[0].scheduler->push(traffic, transfer, now_);
}

void LinkRig::run_for(Nanos period) {
  const Nanos end = now_ + period;
  for (Nanos due = next_due(); due <= end; due = next_due()) {
    now_ = std::max(now_, due);
    while (events_.top().at <= now_) {
      const Event event = events_.top();
      events_.pop();
      handle(event);
    }
    for (Server& server : servers_) {
      advance(server, Lane::kDemand);
      advance(server, Lane::kBulk);
    }
    for (Node& node : nodes_) advance(node);
  }
  now_ = end;
}

Nanos LinkRig::next_due() const {
  Nanos due = events_.top().at;
  for (const Server& server : servers_) {
    due = std::min(
        {due, server.scheduler->next_due(Lane::kDemand), server.scheduler->next_due(Lane::kBulk)});
  }
  for (const Node& node : nodes_)
    due = std::min(due, std::max(node.admission->next_due(), node.asks_from));
  return due;
}

void LinkRig::schedule(Event event) {
  event.order = ++scheduled_;
  events_.push(event);
}

void LinkRig::handle(const Event& event) {
  switch (event.kind) {
    case Kind::kSample:
      tally_.at = now_;
      timeline_.push_back(tally_);
      schedule({.at = now_ + kSampleNs, .kind = Kind::kSample});
      break;
    case Kind::kProbe: {
      schedule({cross(0, probe_node_, Lane::kDemand, false, now_), 0, Kind::kRequest, kProbeJob,
                now_, 0, 1});
      const double gap_ns = std::exponential_distribution<>(1 / probe_gap_ns_)(random_);
      schedule({.at = now_ + static_cast<Nanos>(gap_ns), .kind = Kind::kProbe});
      break;
    }
    case Kind::kRequest:
      request(event);
      break;
    case Kind::kReachNode: {
      Node& node = nodes_[node_of(event.job)];
      Event answer = event;
      answer.kind = Kind::kAnswer;
      answer.at = cross(
          event.server, node_of(event.job), event.job == kProbeJob ? Lane::kDemand : Lane::kBulk,
          true, std::max(node.hop.carry(kFrameBytes, now_), node.wire.carry(kFrameBytes, now_)));
      if (event.job != kProbeJob && options_.intake_ns > 0) {
        answer.at = node.thread_free_at =
            std::max(answer.at, node.thread_free_at) + options_.intake_ns;
      }
      schedule(answer);
      break;
    }
    case Kind::kAnswer:
    case Kind::kDrop:
      answer(event);
      break;
    case Kind::kEchoNearNode:
    case Kind::kEchoAtNode:
      pass_echo(event);
      break;
    case Kind::kEchoBack:
      servers_[event.server].scheduler->answered(link_of(event.job), event.echo, now_);
      break;
  }
}

// The transfer's link holds the job, and its id the time at which it was asked for.
void LinkRig::request(const Event& event) {
  const bool probe = event.job == kProbeJob;
  const Transfer transfer{.link = link_of(event.job),
                          .kind = TransferKind::kPrefetchSlice,
                          .tenant = probe ? kProbeTenant : jobs_[event.job].spec.tenant,
                          .deadline = now_ + options_.patience_ns,
                          .task = static_cast<std::uint64_t>(event.asked_at)};
  for (std::uint32_t i = 0; i < event.blocks; ++i) {
    const TrafficClass traffic = probe ? TrafficClass::kDemand : jobs_[event.job].spec.traffic;
    if (servers_[event.server].scheduler->push(traffic, transfer, now_)) continue;
    schedule({now_ + options_.delay_ns, 0, Kind::kDrop, event.job, event.asked_at});
  }
}

void LinkRig::answer(const Event& event) {
  Admission& admission = *nodes_[node_of(event.job)].admission;
  admission.answered(
      {.job = event.job,
       .traffic = event.job == kProbeJob ? TrafficClass::kDemand : jobs_[event.job].spec.traffic,
       .dropped = event.kind == Kind::kDrop,
       .round_trip_ns = now_ - event.asked_at,
       .waited_ns = event.waited_ns,
       .server = static_cast<ServerId>(event.server)},
      now_);
  if (event.job == kProbeJob) return probe_waits_.push_back(now_ - event.asked_at);
  Job& job = jobs_[event.job];
  TenantTally& tally = tally_of(job.spec.tenant);
  if (event.kind == Kind::kDrop) {
    ++tally.dropped;
    return;
  }
  const Nanos lag_ns = now_ - event.picked_at - options_.delay_ns - options_.intake_ns;
  lags_.record(lag_ns);
  job.uses_owed += job.spec.accuracy;
  const bool used = job.uses_owed >= 1;
  job.uses_owed -= used ? 1 : 0;
  tally.arrived_bytes += kFrameBytes;
  (used ? tally.used_bytes : tally.wasted_bytes) += kFrameBytes;
  if (!options_.report_usage) return;
  const Usage usage{job.spec.tenant, kFrameBytes, used ? kFrameBytes : 0};
  admission.settle(usage, now_);
  for (const Server& server : servers_) server.scheduler->settle(usage, now_);
  // Each job has a link of its own here, so this binds only a node's one job at that server.
  servers_[event.server].scheduler->allow(
      link_of(event.job), admission.allowed_bytes_per_second(static_cast<ServerId>(event.server)),
      now_);
}

void LinkRig::advance(Server& server, Lane lane) {
  if (server.scheduler->next_due(lane) > now_) return;
  send_.clear();
  dropped_.clear();
  const WireLoad load{server.wire.load().offered_bytes, options_.payload_part};
  if (const auto question = server.scheduler->pick(lane, now_, load, send_, dropped_)) {
    send_echo(server, *question);
  }
  for (const Transfer& transfer : send_) transmit(server, transfer);
  for (const Transfer& transfer : dropped_) {
    schedule({now_ + options_.delay_ns, 0, Kind::kDrop, job_of(transfer.link),
              static_cast<Nanos>(transfer.task)});
  }
}

void LinkRig::transmit(Server& server, const Transfer& transfer) {
  const Nanos carried = server.hop.carry(kFrameBytes, server.wire.carry(kFrameBytes, now_));
  tally_.wire_bytes += kFrameBytes;
  if (transfer.kind == TransferKind::kFill) {
    const auto traffic = static_cast<TrafficClass>(transfer.task - 1);
    (traffic == TrafficClass::kRebuild ? tally_.rebuild_bytes
                                       : tally_of(transfer.tenant).demand_bytes) += kFrameBytes;
    server.scheduler->push(traffic, transfer, now_);
    return;
  }
  const auto job = job_of(transfer.link);
  if (job != kProbeJob) tally_of(transfer.tenant).prefetch_bytes += kFrameBytes;
  schedule({carried, 0, Kind::kReachNode, job, static_cast<Nanos>(transfer.task),
            static_cast<std::uint32_t>(&server - servers_.data()), 0, now_,
            options_.patience_ns - (transfer.deadline - now_) / kMicrosecond * kMicrosecond});
}

void LinkRig::advance(Node& node) {
  if (std::max(node.admission->next_due(), node.asks_from) > now_) return;
  while (const auto turn = node.admission->next(now_)) {
    Job& job = jobs_[turn->job];
    const std::uint32_t blocks = job.spec.active ? turn->bytes / kWireBlockBytes : 0;
    const auto server =
        static_cast<std::uint32_t>(job.spec.server.value_or(job.turns++ % servers_.size()));
    schedule({cross(server, job.spec.node, Lane::kBulk, false, now_), 0, Kind::kRequest, turn->job,
              now_, server, blocks});
    node.admission->asked(*turn, blocks * kWireBlockBytes, now_);
  }
}

void LinkRig::send_echo(Server& server, const Question& question) {
  const auto job = job_of(question.link);
  schedule({.at = server.hop.carry(0, server.wire.carry(0, now_)),
            .kind = Kind::kEchoNearNode,
            .job = job,
            .server = static_cast<std::uint32_t>(&server - servers_.data()),
            .echo = question.echo,
            .lane = question.lane});
}

void LinkRig::pass_echo(Event event) {
  const std::size_t index = node_of(event.job);
  Node& node = nodes_[index];
  if (node.echo_delay_ns == kNever) return;
  if (event.kind == Kind::kEchoNearNode) {
    event.kind = Kind::kEchoAtNode;
    event.at = cross(event.server, index, event.lane, true,
                     std::max(node.hop.carry(0, now_), node.wire.carry(0, now_)));
    if (event.lane == Lane::kBulk && options_.intake_ns > 0)
      event.at = std::max(event.at, node.thread_free_at);
    event.at += node.echo_delay_ns;
  } else {
    event.kind = Kind::kEchoBack;
    event.at = cross(event.server, index, event.lane, false, now_);
    event.echo.answered_us = echo_stamp_us(now_ + now_ / kClockGainsOneIn + kSecond);
  }
  schedule(event);
}

Nanos LinkRig::cross(std::size_t server, std::size_t node, Lane lane, bool is_outward, Nanos at) {
  const std::size_t path = 2 * (server * nodes_.size() + node) + (is_outward ? 1 : 0);
  at += options_.delay_ns + (is_outward ? 0 : request_delay_ns_);
  at +=
      jitter_at(at + static_cast<Nanos>(options_.seed) * 1000 * kSecond, options_.jitter_ns, path);
  if (options_.even_jitter_ns > 0)
    at += std::uniform_int_distribution<Nanos>(0, options_.even_jitter_ns)(random_);
  Nanos& last = last_arrivals_[2 * path + static_cast<std::size_t>(lane)];
  return last = std::max(last, at);
}

std::size_t LinkRig::node_of(std::uint32_t job) const {
  return job == kProbeJob ? probe_node_ : jobs_[job].spec.node;
}

TenantTally& LinkRig::tally_of(TenantId tenant) {
  while (tally_.tenants.size() <= tenant) {
    tally_.tenants.push_back({.tenant = static_cast<TenantId>(tally_.tenants.size())});
  }
  return tally_.tenants[tenant];
}

std::vector<Nanos> LinkRig::take_waits() {
  std::ranges::sort(probe_waits_);
  return std::exchange(probe_waits_, {});
}

double LinkRig::take_p99_ratio() {
  const std::vector<Nanos> waits = take_waits();
  return static_cast<double>(waits.at(waits.size() * 99 / 100)) /
         static_cast<double>(2 * options_.delay_ns);
}

double LinkRig::utilization(Nanos period, double gbps) const {
  const Tally& first = timeline_.at(timeline_.size() - 1 - period / kSampleNs);
  const Tally& last = timeline_.back();
  return static_cast<double>(last.wire_bytes - first.wire_bytes) * 8 / gbps /
         static_cast<double>(last.at - first.at);
}

}  // namespace ff
