#include "agent_daemon/courier_thread.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include "base/futex.h"
#include "link/echo.h"
#include "net/socket.h"

#include "base/trial.h"

namespace ff {
namespace {

// A delay this long is dated. Real transit is too small a part of it to be missed.
constexpr Nanos kLongDelayNs = 200 * kMicrosecond;
// Parts of a thread's time. The gap between them keeps a guest from moving to and fro.
constexpr float kOverloaded = 0.8F;
constexpr float kUnderloaded = 0.25F;
constexpr Nanos kLeastStayNs = 20 * kMillisecond;
constexpr int kReceivesPerTurn = 4;  // Of one line.
constexpr std::size_t kMostUnsentBytes = std::size_t{4} << 20;

constexpr std::array kThreadNames{"ff-demand", "ff-batch", "ff-bulk"};
constexpr std::array kDuties{Duty::kSingleReads, Duty::kDemand, Duty::kPrefetches};

// A line's tag is its address, which is even.
void* tag_of(JobId job) { return std::bit_cast<void*>(2 * std::uint64_t{job} + 1); }

}  // namespace

CourierThread::CourierThread(std::uint32_t number, const Shared& shared,
                             std::unique_ptr<Admission> admission)
    : number_(number),
      shared_(shared),
      courier_(number, shared.couriers, shared.leases, std::move(admission), shared.config.timing,
               *this),
      delay_ns_(shared.config.emulate ? shared.config.delay_ns : 0),
      has_dated_delay_(!shared.config.agent_cpu.spin && delay_ns_ >= kLongDelayNs),
      delay_line_(shared.wire, delay_ns_, has_dated_delay_),
      last_line_(number) {}

void CourierThread::start() {
  may_move_out_ = true;
  thread_ = std::thread([this] { run(); });
}

void CourierThread::stop() {
  place_ = Place::kNowhere;
  place_.notify_one();
  wake();
  if (thread_.joinable()) thread_.join();
  lines_.clear();
}

// A waker publishes its work and then reads is_asleep_. A sleeper does the opposite, so one of them
// sees the other.
void CourierThread::wake() {
  is_woken_ = true;
  if (is_asleep_) poller_.interrupt();
}

void CourierThread::watch(int bell, JobId job) {
  poller_.add(bell, EPOLLIN | EPOLLET, tag_of(job));
}

void CourierThread::adopt(LinkId line, FileDescriptor socket) {
  adopted_.push({line, std::move(socket)});
  wake();
}

void CourierThread::add_meters(std::map<TenantId, TenantMeter>& totals, bool takes_latencies) {
  add_each_meter(meters_, totals, takes_latencies, [&] { return std::scoped_lock(meters_mutex_); });
}

void CourierThread::forget(TenantId tenant) {
  const std::scoped_lock lock(meters_mutex_);
  meters_.erase(tenant);
}

// ---- For the courier ----

LinkId CourierThread::connect(const ServerEntry& server) {
  const LinkId id = last_line_ += kMaxCouriers;
  lines_[id] = std::make_unique<Line>(id, courier_, delay_line_);
  shared_.connector.request(id, server.address, server.incarnation, courier_.urgency());
  shared_.connector.wake();
  return id;
}

void CourierThread::close(LinkId line) {
  Line& closed = *ended_.emplace_back(std::move(lines_.extract(line).mapped()));
  closed.has_ended = true;
  poller_.remove(closed.socket.get());
  closed.socket = {};
  std::erase(unflushed_, &closed);
}

void CourierThread::send(LinkId line, const Message& message) {
  Line& to = *lines_.at(line);
  if (const auto* gather = std::get_if<Gather>(&message); gather != nullptr && gather->urgency == Urgency::kSingle) {
    trial::stamp(0, gather->session, gather->id);
  }
  const Bytes payload = encode(message, head_);
  if (shared_.wire.is_emulated()) stamp_times(head_, clock_now(), 0);
  to.outbox.push(head_, payload, net::Custody::kCopied);
  if (std::exchange(to.unsent_bytes, to.unsent_bytes + head_.size() + payload.size()) == 0 &&
      to.socket.get() >= 0) {
    unflushed_.push_back(&to);
  }
}

bool CourierThread::is_clogged(LinkId line) const {
  return lines_.at(line)->unsent_bytes > kMostUnsentBytes;
}

void CourierThread::on_ended(JobDesks& job, Desk& desk, std::uint32_t flags,
                             const ParcelOutcome& outcome) {
  if (flags != 0) futex_wake_all(desk.endings);
  if ((flags & Desk::kMakingWay) != 0) owes_its_core = true;
  // The program reads that cache line at each miss, so it is written only if it has changed.
  std::atomic<std::int32_t>& core = job.desks.index().cores[number_];
  if (core != claimed_core + 1) core = claimed_core + 1;

  const std::scoped_lock lock(meters_mutex_);
  TenantMeter& meter = meters_[outcome.tenant];
  if (courier_.urgency() == Urgency::kPrefetch) {
    (outcome.status == FF_OK ? meter.dropped_by_server : meter.skipped_unavailable) +=
        outcome.dropped_blocks;
  } else if (outcome.status == FF_OK) {
    meter.miss_times.record(outcome.elapsed_ns);
    meter.demand_ns.record(outcome.elapsed_ns);
  } else if (outcome.status != FF_UNAVAILABLE) {
    ++meter.errors;
  }
}

// ---- The thread ----

void CourierThread::run() {
  const auto urgency = static_cast<std::size_t>(courier_.urgency());
  pthread_setname_np(pthread_self(), kThreadNames[urgency]);
  prctl(PR_SET_TIMERSLACK, kMicrosecond);
  polling_.emplace(Polling::Options{.duty = kDuties[urgency],
                                    .may_claim = shared_.config.agent_cpu.spin,
                                    .stands_ground = courier_.urgency() == Urgency::kSingle,
                                    .delay_ns = delay_ns_});
  while (place_ != Place::kNowhere) {
    place_.wait(Place::kHostsThread);
    work_alone();
    polling_->let_go();
  }
  polling_.reset();
}

void CourierThread::work_alone() {
  const Nanos stays_until = host_ == nullptr ? kNever : clock_now() + kLeastStayNs;
  while (place_ == Place::kOwnThread) {
    const Nanos now = clock_now();
    polling_->begin_turn(now);
    do_due_work();
    if (now >= stays_until && polling_->load(now) < kUnderloaded && move_in()) return;
    if (should_poll(now)) {
      look();
      polling_->end_poll(now);
    } else {
      sleep(clock_now());
    }
  }
}

void CourierThread::move_out() {
  host_->unwatch(hosts_thread_, poller_.descriptor());
  has_unread_ = false;
  place_ = Place::kOwnThread;
  place_.notify_one();
}

bool CourierThread::move_in() {
  try {
    host_->watch(hosts_thread_, poller_.descriptor());
  } catch (const Error&) {  // The kernel is short of memory.
    return false;
  }
  has_unread_ = true;
  Place place = Place::kOwnThread;
  if (place_.compare_exchange_strong(place, Place::kHostsThread)) host_->wake(hosts_thread_);
  return true;
}

void CourierThread::note_work(Nanos now) {
  worked_at_ = now;
  if (!is_guest()) polling_->note_work();
}

void CourierThread::do_due_work() {
  std::erase_if(ended_, [](const auto& line) { return line->held_frames == 0; });
  adopted_.drain([&](auto& adopted) { open(adopted.first, std::move(adopted.second)); });
  release_held(clock_now());
  const Nanos now = clock_now();
  if (courier_.advance(now)) note_work(now);
  flush();
}

void CourierThread::lodge_with(Host& host, Host::Thread thread) {
  place_ = Place::kHostsThread;
  host_ = &host;
  hosts_thread_ = thread;
  host.add_source(thread, *this);
  host.watch(thread, poller_.descriptor());
}

void CourierThread::on_bell(int fd) {
  if (fd == poller_.descriptor() && is_guest()) has_unread_ = true;
}

bool CourierThread::poll(Nanos now) {
  if (!is_guest()) return false;
  // A look may receive for as long as a new request takes to reach its server.
  if (is_woken_.load(std::memory_order_relaxed) && is_woken_.exchange(false)) do_due_work();
  if (has_unread_ || courier_.has_flights()) {
    has_unread_ = look();
  } else {
    last_look_.set(now);
  }
  do_due_work();
  if (worked_at_ < now) return false;
  // Without an idle core, a second thread would only add its wake-ups.
  if (may_move_out_ && Polling::of_this_thread().load(now) > kOverloaded &&
      !IdleCores::of_this_process().are_scarce()) {
    move_out();
  }
  return true;
}

void CourierThread::open(LinkId id, FileDescriptor socket) {
  const auto found = lines_.find(id);
  if (found == lines_.end()) return;
  if (socket.get() < 0) return courier_.on_closed(id, clock_now());
  Line& line = *found->second;
  try {
    line.is_remote = net::is_remote(socket.get());
    if (line.is_remote) net::limit_silence(socket.get(), shared_.config.timing.lease_ns, false);
    if (line.is_remote && line.lane == Lane::kBulk) net::mark_as_bulk(socket.get());
    poller_.add(socket.get(), EPOLLIN, &line);
  } catch (const Error&) {  // The kernel is short of memory.
    return courier_.on_closed(id, clock_now());
  }
  line.socket = std::move(socket);
  line.outbox.open(line.socket.get());
  unflushed_.push_back(&line);
}

void CourierThread::flush() {
  std::erase_if(unflushed_, [&](Line* line) {
    const auto flushed = line->outbox.flush();
    if (flushed == net::Outbox::Flushed::kDone) line->unsent_bytes = 0;
    if (flushed == net::Outbox::Flushed::kBlocked) {
      poller_.change(line->socket.get(), EPOLLIN | EPOLLOUT, line);
    }
    return flushed != net::Outbox::Flushed::kMore;
  });
}

bool CourierThread::look() {
  const Nanos now = clock_now();
  const auto events = poller_.wait(0);
  handle(events);
  last_look_.set(now);
  return !events.empty();
}

void CourierThread::handle(std::span<const epoll_event> events) {
  for (const epoll_event& event : events) {
    if (event.data.u64 % 2 == 1) {
      courier_.on_bell(static_cast<JobId>(event.data.u64 / 2), clock_now());
      continue;
    }
    auto* line = static_cast<Line*>(event.data.ptr);
    if (line == nullptr || line->has_ended) continue;
    if ((event.events & EPOLLOUT) != 0) {
      poller_.change(line->socket.get(), EPOLLIN, line);
      line->outbox.unblock();
      unflushed_.push_back(line);
    }
    if (event.events != EPOLLOUT) receive(*line);
  }
}

void CourierThread::receive(Line& line) {
  auto received = Line::Received::kSome;
  for (int left = kReceivesPerTurn;
       left > 0 && received == Line::Received::kSome && !line.has_ended; --left) {
    try {
      received = line.receive(scratch_.bytes(), last_look_.at());
    } catch (const Error& error) {
      if (error.status() != FF_UNAVAILABLE) spdlog::warn("closing a line: {}", error.what());
      return courier_.on_closed(line.link, clock_now());
    }
    deliver(line);
  }
}

void CourierThread::deliver(Line& line) {
  const Nanos now = clock_now();
  while (const auto arrival = line.take(now)) {
    if (line.has_ended) return;
    const auto& [message, lag] = *arrival;
    if (const auto* fragment = std::get_if<Fragment>(&message)) {
      if (courier_.urgency() == Urgency::kSingle) trial::stamp(3, 0, fragment->id);
      courier_.on_landed(line.link, *fragment, now, lag.path_ns);
      note_work(now);
    } else if (const auto answer = answer_to_echo(message, now - lag.socket_ns)) {
      send(line.link, *answer);
    } else {
      courier_.on_message(line.link, message, now);
    }
  }
}

void CourierThread::release_held(Nanos now) {
  while (delay_line_.next_due() <= now) {
    const auto [connection, frames] = delay_line_.release(now);
    if (frames == 0 || connection->has_ended) continue;
    Line& line = *lines_.at(connection->link);
    line.release(frames);
    deliver(line);
  }
}

bool CourierThread::should_poll(Nanos now) {
  const bool pays = polling_->should_poll(now, delay_line_.next_due(), courier_.has_flights());
  return (pays && !has_dated_delay_) || !unflushed_.empty();
}

Nanos CourierThread::before_sleep(Nanos now) { return is_guest() ? rest(now) : kNever; }

void CourierThread::after_sleep() {
  if (is_guest()) end_rest();
}

Nanos CourierThread::rest(Nanos now) {
  is_asleep_ = true;
  last_look_.before_sleep();
  Nanos until = courier_.rest(now);
  if (const Nanos due = delay_line_.next_due(); due != kNever) {
    until = std::min(until, due - Polling::of_this_thread().timer_margin_ns(now));
  }
  return is_woken_.exchange(false) || has_unread_ || !unflushed_.empty() ? now : until;
}

void CourierThread::end_rest() {
  is_asleep_ = false;
  last_look_.after_sleep();
}

void CourierThread::sleep(Nanos now) {
  const Nanos until = std::min(
      {rest(now), polling_->before_sleep(now), host_ == nullptr ? kNever : now + kLeastStayNs});
  const auto events = poller_.wait(until == kNever ? kNever : until - now);
  end_rest();
  const Nanos woken_at = clock_now();
  polling_->after_sleep(woken_at);
  handle(events);
  last_look_.set(woken_at);
}

}  // namespace ff
