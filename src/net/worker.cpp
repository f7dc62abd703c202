#include "base/knob.h"
#include "net/worker.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include "base/error.h"
#include "link/echo.h"
#include "net/memory_reserve.h"
#include "net/socket.h"

namespace ff::net {
namespace {

constexpr std::size_t kMessagesPerHold = 32;
// A delay this long is dated. Real transit is too small a part of it to be missed.
constexpr Nanos kLongDelayNs = 200 * kMicrosecond;
// A thread with no connections has only doorbells to look for, which jobs ring after a rest.
constexpr Nanos kBellGapNs = 5 * kMicrosecond;
// A bulk thread takes in what is at hand for up to this long before it sends again.
constexpr Nanos kTakingNs = 15 * kMicrosecond;
constexpr Nanos kLongestIdleFlushNs = 100 * kMicrosecond;
// A thread goes on with tasks for this long before it looks at its sockets again.
constexpr Nanos kTasksNs = 200 * kMicrosecond;
// A thread whose backlog has its next turn this soon leaves new prefetches in their sockets.
constexpr Nanos kLongestPacedDozeNs = 200 * kMicrosecond;
// And it reads a socket so many times in a row, or the other threads would run out of tasks.
constexpr int kReadsForTasks = 4;
// Outlasts a long write's hold of the lock.
constexpr Nanos kTaskSpinNs = 60 * kMicrosecond;
constexpr Nanos kLockedOutNs = 100 * kMicrosecond;

thread_local Worker* this_worker = nullptr;

// An echo is stamped here, since neither its wait for this thread nor for the lock is the path's.
Message take_message(Connection& connection) {
  Message message = decode(connection.inbox.take());
  if (auto* echo = std::get_if<Echo>(&message)) {
    const Nanos now = clock_now();
    const Nanos socket_ns = connection.lag.divide(connection.echoes.front(), now).socket_ns;
    connection.echoes.pop_front();
    if (!echo->is_answer) echo->answered_us = echo_stamp_us(now - socket_ns);
  }
  return message;
}

// Whether what it has waiting should not wait for more.
bool is_worth_a_send(const Connection& connection) {
  constexpr std::size_t kLongBytes = std::size_t{16} << 10;
  return connection.lane == Lane::kDemand || connection.outbox.waiting_bytes() >= (std::size_t)knob(4,kLongBytes>>10)<<10;
}

}  // namespace

Worker::Worker(Options options, Switchboard& board, Wire& wire,
               std::function<void(Errands&)> wake_others)
    : options_(std::move(options)),
      board_(board),
      wire_(wire),
      wake_others_(std::move(wake_others)),
      may_doze_(!options_.spin && options_.delay_ns >= kLongDelayNs),
      poller_(may_doze_ || options_.duty == Duty::kPrefetches),
      delay_line_(wire, options_.delay_ns, may_doze_) {}

Worker* Worker::current(const Switchboard& board) {
  return this_worker != nullptr && &this_worker->board_ == &board ? this_worker : nullptr;
}

void Worker::add_source(WorkSource& source) { sources_.push_back(&source); }

void Worker::start() {
  thread_ = std::thread([this] { run(); });
}

void Worker::stop() {
  stopping_ = true;
  wake();
  if (thread_.joinable()) thread_.join();
}

void Worker::adopt(ConnectionPtr connection, FileDescriptor socket) {
  const bool remote = is_remote(socket.get());
  // A peer on this host can't vanish. The lanes fail together, so probing one is enough.
  if (remote)
    limit_silence(socket.get(), options_.lease_ns,
                  connection->lane == Lane::kDemand || connection->is_line);
  if (remote && connection->lane == Lane::kBulk) {
    mark_as_bulk(socket.get());
    wire_.note_segment_bytes(segment_bytes(socket.get()));
  }
  connection->socket = std::move(socket);
  connection->poller = &poller_;
  connection->is_remote = remote;
  connection->reader = this;
  {
    const std::lock_guard lock(adopted_mutex_);
    adopted_.push_back(std::move(connection));
    has_adopted_ = true;
  }
  wake();
}

void Worker::flush_soon(ConnectionPtr connection) {
  {
    const std::lock_guard lock(flushes_mutex_);
    if (std::ranges::find(flushes_, connection) != flushes_.end()) return;
    flushes_.push_back(std::move(connection));
    has_flushes_.store(true, std::memory_order_relaxed);
  }
  wake();
}

void Worker::take_flushes() {
  if (!has_flushes_.load(std::memory_order_relaxed)) return;
  {
    const std::lock_guard lock(flushes_mutex_);
    has_flushes_.store(false, std::memory_order_relaxed);
    std::ranges::move(flushes_, std::back_inserter(errands_.flushes));
    flushes_.clear();
  }
  polling_->note_work();  // Else the demand thread would pay to wake it for each.
  do_errands();
}

// A waker publishes its work and then reads asleep_until_. A sleeper does the opposite, so one of
// them sees the other.
void Worker::wake() {
  woken_ = true;
  if (asleep_until_ != kAwake && asleep_until_.exchange(kAwake) != kAwake) poller_.interrupt();
}

void Worker::wake_if_work_is_due_sooner() {
  const Nanos until = asleep_until_;
  if (until != kAwake && !options_.only_helps && machine_due() < until) wake();
}

void Worker::leave() {
  board_.unlock(errands_);
  do_errands();
}

void Worker::run() {
  this_worker = this;
  pthread_setname_np(pthread_self(), options_.name.c_str());
  prctl(PR_SET_TIMERSLACK, kMicrosecond);
  polling_.emplace(
      Polling::Options{.duty = options_.duty,
                       .may_claim = options_.spin,
                       .stands_ground = std::ranges::any_of(sources_, &WorkSource::serves_programs),
                       .delay_ns = options_.delay_ns});
  while (!stopping_) {
    if (has_adopted_) take_adopted();
    Nanos now = clock_now();
    polling_->begin_turn(now);
    take_flushes();
    spin_limit_ns = polling_->has_core_to_itself(now) ? kOwnCoreSpinNs : kSharedCoreSpinNs;
    if (options_.takes_tasks && !polling_->is_crowded(now)) {
      spin_limit_ns = std::max(spin_limit_ns, kTaskSpinNs);
    }
    poll_sources(now);
    release_held(now);
    send_due(now);
    if (should_poll(now)) {
      poll(now);
    } else {
      flush_idly(true, now);
      const auto events = sleep(now);
      polling_->after_sleep(now = clock_now());
      handle(events);
      last_look_.set(now);
    }
    if (!ended_.empty()) forget_ended();
  }
  polling_.reset();
}

void Worker::poll_sources(Nanos& now) {
  for (WorkSource* source : sources_) {
    if (!source->poll(now)) continue;
    polling_->note_work();
    now = clock_now();
  }
}

void Worker::send_due(Nanos now) {
  if (machine_due() <= now && try_enter()) {
    advance_and_leave();
  } else if (!errands_.flushes.empty() || taking_since_ != kNever) {
    do_errands();
  }
}

void Worker::poll(Nanos now) {
  const bool looks = !connections_.empty() || now - looked_at_ >= kBellGapNs;
  if (looks) looked_at_ = now;
  const auto events = looks ? poller_.wait(0) : std::span<const epoll_event>();
  flush_idly(events.empty(), now);
  handle(events);
  last_look_.set(now);
  polling_->end_poll(now);
}

void Worker::flush_idly(bool is_idle, Nanos now) {
  if (errands_.idle_flushes.empty()) idle_flushed_at_ = now;
  if (errands_.idle_flushes.empty() || (!is_idle && now - idle_flushed_at_ < kLongestIdleFlushNs)) {
    return;
  }
  std::ranges::move(errands_.idle_flushes, std::back_inserter(errands_.flushes));
  errands_.idle_flushes.clear();
  idle_flushed_at_ = now;
  do_errands();
}

void Worker::take_adopted() {
  std::unique_lock lock(adopted_mutex_);
  has_adopted_ = false;
  const std::vector<ConnectionPtr> adopted = std::exchange(adopted_, {});
  lock.unlock();
  for (const ConnectionPtr& connection : adopted) {
    connections_.emplace(connection.get(), connection);
    may_doze_ &= !connection->is_remote;
    connection->outbox.open(connection->socket.get());
    errands_.flushes.push_back(connection);
    try {
      poller_.add(connection->socket.get(), EPOLLIN, connection.get());
    } catch (const Error& error) {  // The kernel is short of memory.
      end(*connection, error);
    }
  }
}

void Worker::handle(std::span<const epoll_event> events) {
  for (const epoll_event& event : events) {
    if (const auto bell = Poller::bell_of(event)) {
      for (WorkSource* source : sources_) source->on_bell(*bell);
      continue;
    }
    auto* connection = static_cast<Connection*>(event.data.ptr);
    if (connection == nullptr || connection->has_ended) continue;
    if ((event.events & EPOLLOUT) != 0) {
      poller_.change(connection->socket.get(), EPOLLIN, connection);
      connection->outbox.unblock();
      errands_.flushes.push_back(connection->shared_from_this());
    }
    if (event.events != EPOLLOUT) receive(*connection, &event != &events.back());
    for (int reads = 1; options_.takes_tasks && reads < kReadsForTasks; ++reads) {
      if (!std::exchange(has_filled_inbox_, false) || connection->has_ended) break;
      if (board_.tasks_due() <= clock_now()) options_.call_for_help();
      receive(*connection, /*more_follow=*/true);
    }
    take_flushes();
  }
  if (taking_since_ != kNever) send_due(clock_now());
}

void Worker::receive(Connection& connection, bool more_follow) {
  connection.lag.note_readable(last_look_.at());
  // The kernel would put this thread to sleep until that write ends. The next poll comes back.
  if (options_.spin && connection.outbox.is_writing() && !polling_->is_crowded(clock_now())) return;
  Inbox& inbox = connection.inbox;
  std::size_t ready = 0;
  try {
    const std::span<std::byte> room = [&] {
      const Refusable refusable;
      return inbox.room();
    }();
    const ssize_t bytes = recv(connection.socket.get(), room.data(), room.size(), 0);
    if (std::cmp_less(bytes, room.size())) connection.lag.note_drained();
    if (bytes < 0 && errno == EAGAIN) return inbox.trim();
    if (bytes <= 0) return end(connection);
    inbox.received(bytes);
    has_filled_inbox_ = static_cast<std::size_t>(bytes) == room.size();
    if (has_filled_inbox_) drained_at_ = 0;
    const Nanos now = clock_now();
    while (const auto header = inbox.scan()) {
      if (header->type == Message(Echo{}).index()) {
        connection.echoes.push_back(connection.lag.receipt(header->sent_us, now));
      }
      if (!delay_line_.hold(connection, *header, now)) ++ready;
    }
  } catch (const std::exception& error) {
    return end(connection, error);
  }
  deliver(connection, ready, more_follow || (options_.takes_tasks && has_filled_inbox_));
}

void Worker::release_held(Nanos now) {
  while (delay_line_.next_due() <= now) {
    const DelayLine::Release run = delay_line_.release(now);
    if (run.frames > 0) deliver(*run.connection, run.frames, /*more_follow=*/true);
    take_flushes();
  }
}

void Worker::take_messages(Connection& connection, std::size_t& frames) {
  messages_.clear();
  try {
    for (; frames > 0 && messages_.size() < kMessagesPerHold; --frames) {
      messages_.push_back(take_message(connection));
    }
  } catch (const Error& error) {
    messages_.clear();
    end(connection, error);
  }
}

// A send takes as long as ten requests do. With one after each, a batch's request would wait for as
// many sends as there are prefetch requests in front of it, though the scheduler would put it
// first.
void Worker::deliver(Connection& connection, std::size_t frames, bool more_follow) {
  while (frames > 0 && !connection.has_ended) {
    take_messages(connection, frames);
    if (messages_.empty()) continue;
    const std::optional<Nanos> entered_at = try_enter();
    if (!entered_at) bypass_lock(connection);
    if (messages_.empty()) continue;
    const Nanos now = entered_at ? *entered_at : enter();
    taking_since_ = std::min(taking_since_, now);
    for (const Message& message : messages_) {
      board_.deliver(connection, message);
      if (should_give_way()) {
        board_.unlock(errands_);
        enter();
      }
    }
    const bool may_take_more = options_.takes_tasks || now - taking_since_ < kTakingNs;
    if (options_.takes_in_first && (more_follow || frames > 0) && may_take_more) {
      board_.unlock(errands_);
    } else {
      advance_and_leave();
    }
  }
  connection.inbox.trim();
}

std::optional<Nanos> Worker::try_enter() {
  if (!options_.bypass) return enter();
  const std::optional<Nanos> now = board_.try_lock();
  const Nanos until = now ? 0 : clock_now() + kLockedOutNs;
  if (locked_out_until_ != until) locked_out_until_ = until;
  return now;
}

// Leaves the messages that need the machine.
void Worker::bypass_lock(Connection& connection) {
  std::erase_if(messages_, [&](const Message& message) {
    auto chore = options_.bypass(connection.link, message, clock_now());
    if (!chore) return false;
    errands_.chores.push_back({connection.shared_from_this(), std::move(chore)});
    return true;
  });
  do_errands();
}

// One with a bypass might not get the lock back.
bool Worker::should_give_way() const { return !options_.bypass && board_.is_wanted(); }

void Worker::advance_and_leave() {
  if (options_.takes_tasks) return do_tasks_and_leave(board_.now());
  const auto advance = [&] {
    for (const Lane lane : options_.lanes) {
      board_.advance_if_due(lane);
    }
  };
  advance();
  if (should_give_way()) {  // Work that stopped for the demand thread still shares one send.
    board_.unlock(errands_);
    enter();
    advance();
  }
  leave();
}

// What a task has for others' bulk lanes shares its sends with the tasks that follow it directly.
void Worker::do_tasks_and_leave(Nanos now) {
  for (const Nanos until = now + knob(3,200)*1000; now < until;) {
    Task* const task = board_.take_task();
    if (task == nullptr) break;
    board_.unlock(errands_);
    if (board_.tasks_due() <= now) options_.call_for_help();
    std::erase_if(errands_.flushes, [](const ConnectionPtr& connection) {
      return is_worth_a_send(*connection) && !connection->flush();
    });
    wake_others_(errands_);
    task->prepare();
    now = enter();
    board_.finish_task(*task);
  }
  leave();
}

// A connection that other threads keep filling gets one write a turn, so it can't trap this one.
void Worker::do_errands() {
  taking_since_ = kNever;
  auto& flushes = errands_.flushes;
  if (options_.hands_over_bulk && errands_.moved_data) {
    std::erase_if(flushes, [](const ConnectionPtr& connection) {
      Worker* reader = connection->lane == Lane::kBulk ? connection->reader.load() : nullptr;
      if (reader != nullptr) reader->flush_soon(connection);
      return reader != nullptr;
    });
  }
  std::partition(flushes.begin(), flushes.end(),
                 [](const auto& each) { return each->lane == Lane::kDemand; });
  if (std::exchange(errands_.moved_data, false)) polling_->note_work();
  std::erase_if(flushes, [&](const ConnectionPtr& connection) { return !connection->flush(); });
  wake_others_(errands_);
  if (errands_.chores.empty()) return;
  board_.do_chores(errands_);
  polling_->note_work();
  if (errands_.refusals.empty()) return;
  enter();
  board_.unlock(errands_);
  wake_others_(errands_);
}

void Worker::end(Connection& connection) {
  connection.has_ended = true;
  poller_.remove(connection.socket.get());
  ended_.push_back(std::move(connections_.extract(&connection).mapped()));
  enter();
  board_.lose(connection.link);
  leave();
}

void Worker::end(Connection& connection, const std::exception& error) {
  spdlog::warn("closing link {}: {}", connection.link, error.what());
  end(connection);
}

void Worker::forget_ended() {
  std::erase_if(ended_, [](const ConnectionPtr& each) { return each->held_frames == 0; });
}

Nanos Worker::machine_due() const {
  Nanos due = options_.takes_tasks ? board_.tasks_due() : kNever;
  for (const Lane lane : options_.lanes) due = std::min(due, board_.due(lane));
  return std::max<Nanos>(due, locked_out_until_);
}

bool Worker::should_poll(Nanos now) {
  const bool expects_answer = std::ranges::any_of(sources_, &WorkSource::expects_answer);
  return (polling_->should_poll(now, delay_line_.next_due(), expects_answer) && !may_doze_ &&
          !waits_for_link()) ||
         !errands_.flushes.empty();
}

bool Worker::waits_for_link() const {
  return board_.is_paced() && options_.lanes.size() == 1 && options_.lanes[0] == Lane::kBulk;
}

std::span<const epoll_event> Worker::sleep(Nanos now) {
  // Until the time is settled, any sooner work must count as a reason to wake.
  asleep_until_ = kNever;
  Nanos until = std::min(polling_->before_sleep(now), options_.only_helps ? kNever : machine_due());
  if (const Nanos due = delay_line_.next_due(); due != kNever) {
    until = std::min(until, due - polling_->timer_margin_ns(now));
  }
  for (WorkSource* source : sources_) until = std::min(until, source->before_sleep(now));
  if (woken_.exchange(false) || !errands_.flushes.empty()) until = now;
  // It will soon wake anyway, and whatever comes by then is still on its way.
  const Nanos look_at = drained_at_ + options_.delay_ns;
  const bool dozes = may_doze_ && until < look_at + options_.delay_ns / 2;
  until = std::max(dozes ? std::min(until, look_at) : until, now);
  asleep_until_ = until;
  const Nanos timeout_ns = until == kNever ? kNever : until - now;
  last_look_.before_sleep();
  // They would only join the backlog, and each would cost a wake-up.
  const bool has_enough =
      options_.duty == Duty::kPrefetches && waits_for_link() && timeout_ns <= kLongestPacedDozeNs;
  const auto events = dozes || has_enough ? poller_.doze(timeout_ns) : poller_.wait(timeout_ns);
  last_look_.after_sleep();
  if (may_doze_ && events.size() < Poller::kMostEvents) drained_at_ = clock_now();
  asleep_until_ = kAwake;
  for (WorkSource* source : sources_) source->after_sleep();
  return events;
}

}  // namespace ff::net
