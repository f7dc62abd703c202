#include "client/agent_link.h"

#include <random>
#include <thread>

#include "base/clock.h"
#include "client/absences.h"
#include "client/failures.h"

namespace ff {
namespace {

constexpr Nanos kRetryPeriod = 5 * kMillisecond;
constexpr Nanos kSlowTurn = 250 * kMillisecond;

thread_local bool is_closing_many = false;
thread_local bool has_closed_one_of_many = false;

// Whether it may be sent again, when the last agent may or may not have done it. A hidden region
// that is made twice leaves one behind, which the next agent deletes, at once if it needs the room.
bool is_repeatable(const JobCall& call) {
  if (!call.parts.empty()) return is_repeatable(call.parts.front());
  return call.verb != JobVerb::kDelete && call.verb != JobVerb::kRename &&
         call.verb != JobVerb::kRenameFolder &&
         (call.verb != JobVerb::kCreate || call.makes_hidden());
}

// Whether its caller must not be told that it failed, unless the agent has said so. A hidden region
// is no such change, since it goes when its handle is closed.
bool is_lasting_change(const JobCall& call) {
  if (!call.parts.empty()) return is_lasting_change(call.parts.front());
  return !is_repeatable(call) || call.verb == JobVerb::kPublish || call.verb == JobVerb::kProlong ||
         call.verb == JobVerb::kGrow || call.verb == JobVerb::kPublishAll;
}

// The agent's clock is read first, so that a pause in between can only shorten the call.
JobCall with_deadline(JobCall call, Nanos deadline, const Attachment& agent) {
  call.deadline = agent.agents_time();
  call.deadline += deadline - clock_now();
  return call;
}

void check_not_refused(const RegionHandle& handle) {
  if (handle.refusal == FF_OK) return;
  fail(handle.refusal, "region '{}' was deleted, or is granted no more", handle.name);
}

// An agent knows nothing of a handle that could not be restored.
void check_not_refused(const JobCall& call, const Reattachment::Handles& handles) {
  const ForkGuard guard;
  for (const auto& handle : handles) {
    if (handle->number == call.handle || handle->number == call.target ||
        std::ranges::count(call.snapshot.sources, handle->number) != 0 ||
        std::ranges::count(call.snapshot.targets, handle->number) != 0) {
      check_not_refused(*handle);
    }
  }
}

// Empty if the time is up, or the agent has gone. Throws its refusal.
std::optional<JobReply> await_reply(AgentSocket& socket, CallDeadline& deadline) {
  deadline.persist([&](Nanos until) { return socket.await_reply(until) || socket.is_lost(); });
  return socket.await_reply(0) ? socket.take_reply() : std::nullopt;
}

JobIdentity with_new_link(JobIdentity identity) {
  std::random_device random;
  identity.attach.link = std::uniform_int_distribution<std::uint64_t>(1)(random);
  return identity;
}

// Such a declaration waits in line with the closes.
bool is_ending(const JobCall& declared) {
  return declared.verb == JobVerb::kUnpin || declared.verb == JobVerb::kReserve;
}

}  // namespace

// The sole use of the socket, which threads get in the order in which they asked.
class AgentLink::Turn {
 public:
  Turn(AgentLink& link, Nanos deadline) : Turn(link) { await(deadline); }
  Turn(AgentLink& link, CallDeadline& deadline) : Turn(link) {
    deadline.persist([&](Nanos until) { return await(until); });
  }
  ~Turn() {
    std::unique_lock lock(link_.mutex_);
    while (is_first() && std::exchange(link_.has_left_closes_, false)) {
      lock.unlock();
      if (link_.attachment_ && !link_.attachment_->is_lost()) link_.send_closes();
      lock.lock();
    }
    const bool was_first = is_first();
    place_of(this) = next_;
    if (!was_first || next_ == nullptr) return;
    link_.turn_began_at_ = clock_now();
    next_->has_come_.notify_one();
  }
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;

  explicit operator bool() const { return is_held_; }

  // For a turn that has not come: what it would have sent goes out at the end of another.
  void leave_closes() const {
    const std::lock_guard lock(link_.mutex_);
    link_.has_left_closes_ = true;
  }
  // The agent does a close in its turn, whether or not anybody waits. A program that cleans up
  // after a timeout must not meet another for each of its regions.
  void finish_closes(Nanos deadline) const {
    AgentSocket& socket = link_.attachment_->socket();
    const bool is_behind = socket.is_owed_a_reply();
    if (!link_.send_closes() || !socket.await_reply(is_behind ? 0 : deadline)) return;
    try {
      socket.take_reply();
    } catch (const Error& error) {
      // The last may be another thread's, of a handle that this agent never had open.
      if (error.status() != FF_INVALID) throw;
    }
  }

  // From when the turn that is held now counts as slow, as one that waits for a controller is.
  static Nanos slow_from(const AgentLink& link) {
    const std::lock_guard lock(link.mutex_);
    return (link.turns_ != nullptr ? link.turn_began_at_ : clock_now()) + kSlowTurn;
  }

 private:
  explicit Turn(AgentLink& link) : link_(link) {
    const std::lock_guard lock(link_.mutex_);
    place_of(nullptr) = this;
    if (is_first()) link_.turn_began_at_ = clock_now();
  }

  bool await(Nanos deadline) {
    std::unique_lock lock(link_.mutex_);
    const std::chrono::nanoseconds patience(deadline - clock_now());
    if (patience.count() > 0) has_come_.wait_for(lock, patience, [&] { return is_first(); });
    return is_held_ = is_first();
  }
  // These two need the link's mutex.
  [[nodiscard]] bool is_first() const { return link_.turns_ == this; }
  [[nodiscard]] Turn*& place_of(const Turn* turn) const {
    Turn** place = &link_.turns_;
    while (*place != turn) place = &(*place)->next_;
    return *place;
  }

  AgentLink& link_;
  Turn* next_ = nullptr;
  std::condition_variable has_come_;
  bool is_held_ = false;
};

AgentLink::AgentLink(JobIdentity identity) : identity_(with_new_link(std::move(identity))) {
  CallDeadline deadline(call_deadline(), identity_.call_timeout_ns());
  // A job that has a name had an agent, which may be restarting.
  const bool is_new = identity_.attach.job.incarnation == 0;
  const auto attach = [&](Nanos until) {
    if (!attempt_ && !connect() && is_new) identity_.fail_no_agent();
    try {
      if (attempt_ && advance(until)) return true;
    } catch (const Error& error) {
      if (is_new || error.status() != FF_UNAVAILABLE) throw;
    }
    std::this_thread::sleep_for(std::chrono::nanoseconds(kRetryPeriod));
    return false;
  };
  if (!deadline.persist(attach)) attempt_ ? fail_silent() : fail_lost();
  const ForkGuard guard;
  identity_.attach.job = attachment_->job_name();
}

AgentLink::AgentLink(JobIdentity identity, Reattachment::Handles handles,
                     std::vector<JobCall> declarations)
    : identity_(with_new_link(std::move(identity))),
      handles_(std::move(handles)),
      declarations_(std::move(declarations)) {}

std::unique_ptr<AgentLink> AgentLink::inherit(const AgentLink& parents) {
  std::unique_ptr<AgentLink> link(
      new AgentLink(parents.identity_, parents.handles_, parents.declarations_));
  link->last_handle_ = parents.last_handle_;
  link->heirs_ = parents.heirs_;
  const ForkGuard guard;
  link->hold_inherited();
  for (const auto& handle : link->handles_) handle->is_owner = false;
  return link;
}

MemoryMap AgentLink::lock_for_heir() const {
  std::vector<RegionId> regions;
  for (const auto& handle : handles_) {
    if (handle->kind != RegionKind::kShared && !handle->is_closed && handle->id != 0)
      regions.push_back(handle->id);
  }
  return heirs_ ? heirs_->lock(identity_, std::move(regions)) : MemoryMap();
}

// The new locks are taken before the old ones end.
void AgentLink::hold_inherited() {
  inherited_locks_ = lock_for_heir();
  inherited_locks_->advise(MADV_DONTFORK);
}

Nanos AgentLink::call_deadline() const { return clock_now() + identity_.call_timeout_ns(); }

// ---- Calls ----

JobReply AgentLink::call(const JobCall& request, Nanos deadline,
                         const std::function<void()>& check) {
  CallDeadline limit(deadline, identity_.call_timeout_ns());
  const Turn turn(*this, limit);
  if (!turn) fail_silent();
  return exchange(request, limit, check);
}

// A change that has been sent, and that no agent answers, ends here whatever has thrown.
JobReply AgentLink::exchange(const JobCall& request, CallDeadline& deadline,
                             const std::function<void()>& check) {
  check_length(request.name, "region's name");
  for (const JobCall& part : request.parts) check_length(part.name, "region's name");
  Nanos doubted_until = 0;
  try {
    return repeat_until_answered(request, deadline, check, doubted_until);
  } catch (const std::exception& cause) {
    if (doubted_until == 0 && status_of(cause) == FF_INVALID) check_not_refused(request, handles_);
    if (doubted_until == 0) throw;
    if (attachment_->is_lost()) outwait_last_agent(doubted_until);
    fail_surely(FF_UNAVAILABLE, [&] {
      return fmt::format("the call may have taken effect: {}",
                         status_of(cause) == FF_LIMIT ? "no memory for its reply" : cause.what());
    });
  }
}

JobReply AgentLink::repeat_until_answered(const JobCall& request, CallDeadline& deadline,
                                          const std::function<void()>& check,
                                          Nanos& doubted_until) {
  while (true) {
    AgentSocket& socket = await_agent(deadline);
    send_closes();
    const Nanos expiry = deadline.at();
    // A refusal of this try doesn't show that an earlier one had no effect.
    const Nanos doubted_before = doubted_until;
    bool is_sent = false;
    try {
      if (check) check();
      is_sent = socket.send(with_deadline(request, expiry, *attachment_), expiry);
      if (is_sent && is_lasting_change(request)) doubted_until = expiry;
      if (auto reply = is_sent ? await_reply(socket, deadline) : std::nullopt)
        return std::move(*reply);
      if (!socket.is_lost()) fail_silent();
    } catch (const Error& error) {
      // It may have expired only because this thread was stopped.
      const bool has_more_time = deadline.at() > std::max(expiry, clock_now());
      if (error.status() != FF_UNAVAILABLE || !has_more_time || !is_repeatable(request)) {
        doubted_until = doubted_before;
        throw;
      }
    }
    if (socket.was_dismissed()) {
      doubted_until = doubted_before;
    } else if (is_sent && !is_repeatable(request)) {
      fail(FF_UNAVAILABLE, "the agent at {} stopped during it", identity_.socket().string());
    }
  }
}

AgentSocket& AgentLink::await_agent(CallDeadline& deadline) {
  const bool is_attached = attachment_ && !attachment_->is_lost();
  if (!is_attached && !deadline.persist([&](Nanos until) { return restore(until); })) {
    attempt_ ? fail_silent() : fail_lost();
  }
  return attachment_->socket();
}

// A controller may still take up its call, until that expires or the next agent has started.
void AgentLink::outwait_last_agent(Nanos deadline) noexcept {
  while (clock_now() < deadline && !attachment_->socket().has_successor()) {
    std::this_thread::sleep_for(std::chrono::nanoseconds(kRetryPeriod));
  }
}

std::shared_ptr<RegionHandle> AgentLink::open(JobCall request) {
  Opening only = std::move(open_each({std::move(request)}).front());
  if (only.handle) return only.handle;
  fail_surely(static_cast<Status>(only.reply.status), [&] { return only.reply.message; });
}

std::vector<AgentLink::Opening> AgentLink::open_each(std::vector<JobCall> requests) {
  CallDeadline deadline(call_deadline(), identity_.call_timeout_ns());
  const Turn turn(*this, deadline);
  if (!turn) fail_silent();
  std::vector<Opening> all;
  for (JobCall& request : requests) {
    RegionHandle& handle = *all.emplace_back(Opening{std::make_shared<RegionHandle>()}).handle;
    handle.number = request.handle = ++last_handle_;
    handle.name = request.name;
  }
  const JobCall call{.verb = JobVerb::kEach, .parts = std::move(requests)};
  {
    const ForkGuard guard;  // Nothing may fail once the agent has them open.
    handles_.reserve(std::bit_ceil(handles_.size() + all.size()));
  }
  const auto list = [&] {
    const ForkGuard guard;
    for (const Opening& each : all) {
      if (each.handle) handles_.push_back(each.handle);
    }
  };
  JobReply reply;
  try {
    reply = exchange(call, deadline, {});
  } catch (const std::exception& error) {
    // Unless the agent has refused, it may have opened the regions, or may yet.
    const bool is_refusal =
        dynamic_cast<const Error*>(&error) != nullptr && status_of(error) != FF_UNAVAILABLE;
    if (!is_refusal && attachment_ && !attachment_->is_lost()) {
      for (const Opening& each : all) each.handle->is_closed = true;
      list();
      send_closes();
    }
    throw;
  }
  for (std::size_t at = 0; at < all.size(); ++at) {
    auto& [handle, own_reply] = all[at];
    own_reply = std::move(reply.parts.at(at));
    if (own_reply.status != FF_OK) {
      handle.reset();
      continue;
    }
    handle->describe(std::move(own_reply.region));
    const RegionInfo& region = handle->info();
    handle->full_id = region.full_id();
    handle->id = region.id;
    handle->layout = region.layout();
    handle->kind = region.kind;
    handle->writable = region.writable;
    handle->is_owner = call.parts[at].makes_hidden();
  }
  list();
  return all;
}

void AgentLink::resize(RegionHandle& handle, const JobCall& request) {
  CallDeadline deadline(call_deadline(), identity_.call_timeout_ns());
  const Turn turn(*this, deadline);
  if (!turn) fail_silent();
  JobReply reply = exchange(request, deadline, [&] { check_not_refused(handle); });
  const ForkGuard guard;
  handle.describe(std::move(reply.region));
}

// An unpin may be part of a close, and so waits no more than that does. It stays among the
// declarations until it has been sent with the closes.
void AgentLink::declare(const JobCall& request) {
  const auto check = [&] {
    const ForkGuard guard;
    for (const auto& handle : handles_) {
      if (handle->number == request.handle) check_not_refused(*handle);
    }
  };
  const Nanos deadline = call_deadline();
  const bool is_queued = is_ending(request);
  if (!is_queued) call(request, deadline, check);
  {
    const ForkGuard guard;
    JobCall declared = request;
    std::erase_if(declarations_, [&](const JobCall& earlier) {
      if (earlier.handle != request.handle || earlier.target != request.target) return false;
      if (!is_queued) declared.size_bytes = std::max(declared.size_bytes, earlier.size_bytes);
      return true;
    });
    declarations_.push_back(declared);
  }
  if (!is_queued) return;
  const Turn turn(*this, std::min(deadline, Turn::slow_from(*this)));
  if (!turn) return turn.leave_closes();
  if (attachment_ && !attachment_->is_lost()) turn.finish_closes(deadline);
}

void AgentLink::close(RegionHandle& handle, Nanos deadline) noexcept try {
  {
    const ForkGuard guard;
    handle.is_closed = true;
    std::erase_if(declarations_, [&](const JobCall& declared) {
      return declared.handle == handle.number || declared.target == handle.number;
    });
  }
  const bool is_away = !latest() || latest()->is_lost();
  if (is_away) let_go(handle);
  const Turn turn(*this,
                  is_away && !handle.is_owner ? 0 : std::min(deadline, Turn::slow_from(*this)));
  if (!turn) return turn.leave_closes();
  if (!attachment_ || attachment_->is_lost()) {
    if (!handle.is_owner || !(attempt_ || connect()) || !advance(deadline)) return;
  }
  turn.finish_closes(deadline);
} catch (const std::exception&) {
  return;  // The agent never had it open, or turns the job away, or a later call tells it.
}

void AgentLink::begin_many_closes() { is_closing_many = true; }

bool AgentLink::end_many_closes() {
  is_closing_many = false;
  return std::exchange(has_closed_one_of_many, false);
}

void AgentLink::await_room(Nanos deadline) noexcept try {
  const auto none = std::make_shared<RegionHandle>();
  {
    const ForkGuard guard;
    none->is_closed = true;
    handles_.reserve(handles_.capacity() +
                     1);  // An opening may count on the room that it has made.
    handles_.push_back(none);
  }
  close(*none, deadline);
} catch (const std::bad_alloc&) {
  return;  // The agent frees the room by itself a moment later.
}

// The process may never come back to the next agent, and say so there.
void AgentLink::let_go(const RegionHandle& closed) {
  const auto last = latest();
  if (closed.kind == RegionKind::kShared) return;
  const ForkGuard guard;
  if (inherited_locks_) hold_inherited();  // If that fails, it keeps the region until it joins.
  if (!last || !last->is_lost()) return;
  const auto has_it = [&](const auto& other) {
    return other->full_id == closed.full_id && !other->is_closed;
  };
  if (std::ranges::none_of(handles_, has_it)) last->let_go(static_cast<RegionId>(closed.full_id));
}

bool AgentLink::send_closes() noexcept {
  const ForkGuard guard;
  const auto send = [&](JobVerb verb, HandleId handle, Nanos deadline = kNever) {
    try {
      return attachment_->socket().send({.verb = verb, .handle = handle, .deadline = deadline});
    } catch (const std::bad_alloc&) {
      return false;
    }
  };
  const std::size_t endings = std::erase_if(declarations_, [&](const JobCall& declared) {
    return is_ending(declared) && send(declared.verb, declared.handle);
  });
  const std::size_t closes = std::erase_if(handles_, [&](const auto& handle) {
    if (!handle->is_closed) return false;
    const bool is_one_of_many = is_closing_many && handle->kind == RegionKind::kSealed;
    has_closed_one_of_many |= is_one_of_many;
    return send(JobVerb::kClose, handle->number, is_one_of_many ? 0 : kNever);
  });
  return endings + closes != 0;
}

// ---- Attachments ----

std::shared_ptr<Attachment> AgentLink::latest() const {
  const std::lock_guard lock(mutex_);
  return attachment_;
}

std::shared_ptr<Attachment> AgentLink::attachment() {
  if (auto found = replace(nullptr, clock_now() + identity_.timeout_ns())) return found;
  fail_lost();
}

std::shared_ptr<Attachment> AgentLink::replace(const Attachment* lost, Nanos until) {
  if (auto found = latest(); found.get() != lost) return found;
  const Turn turn(*this, until);
  if (turn && attachment_.get() == lost) restore(until);
  auto found = latest();
  return found.get() != lost ? found : nullptr;
}

bool AgentLink::restore(Nanos until) {
  while (true) {
    try {
      if ((attempt_ || connect()) && advance(until)) return true;
    } catch (const Error& error) {
      // A system call that fails, such as `socket`, gives FF_INTERNAL.
      const bool is_shortage =
          error.status() == FF_LIMIT || error.status() == FF_FULL || error.status() == FF_INTERNAL;
      if (is_shortage && report_shortage_ != nullptr) {
        report_shortage_(error.what());
      } else if (error.status() != FF_UNAVAILABLE) {
        fail(FF_UNAVAILABLE, "the agent at {} won't take the job back: {}",
             identity_.socket().string(), error.what());
      }
    }
    const Nanos now = clock_now();
    if (!attempt_ && !identity_.has_own_timeout &&
        has_given_up_on_agent(identity_.socket(), now, identity_.timeout_ns())) {
      fail(FF_UNAVAILABLE, "the agent at {} has stopped, and an earlier call waited for it in vain",
           identity_.socket().string());
    }
    if (now >= until) return false;
    std::this_thread::sleep_for(std::chrono::nanoseconds(std::min(kRetryPeriod, until - now)));
  }
}

bool AgentLink::connect() {
  auto socket = AgentSocket::connect(identity_.socket());
  if (!socket) {
    absent_since_ = std::min(absent_since_.load(), clock_now());
    return false;
  }
  absent_since_ = kNever;
  const ForkGuard guard;
  std::erase_if(handles_,
                [](const auto& handle) { return handle->is_closed && !handle->is_owner; });
  attempt_.emplace(std::move(socket), identity_.attach, handles_, declarations_, attachment_.get());
  return true;
}

bool AgentLink::advance(Nanos until) {
  std::shared_ptr<Attachment> next;
  try {
    next = attempt_->advance(until);
  } catch (...) {
    attempt_.reset();
    throw;
  }
  if (next || attempt_->is_lost()) attempt_.reset();
  if (!next) return false;
  if (attachment_) attachment_->retire();
  {
    const ForkGuard guard;
    heirs_ = next->heirs();
    inherited_locks_.reset();
  }
  {
    const std::lock_guard lock(mutex_);
    attachment_.swap(next);
  }
  send_closes();
  return true;
}

// Most of its time may have gone on something else.
void AgentLink::note_vain_wait() const {
  const Nanos now = clock_now();
  if (!identity_.has_own_timeout && now - identity_.timeout_ns() / 2 > absent_since_) {
    give_up_on_agent(identity_.socket(), now);
  }
}

void AgentLink::fail_if_long_absent() const {
  const Nanos since = absent_since_;
  if (since == kNever) return;
  const Nanos unseen_ns = time_without_pulse(identity_.directory, identity_.node);
  if (std::max(clock_now() - since, unseen_ns) > identity_.timeout_ns()) fail_lost();
}

void AgentLink::fail_silent() const {
  fail_surely(FF_UNAVAILABLE, [&] {
    return fmt::format("the agent at {}, or the controllers, did not answer in {} ms",
                       identity_.socket().string(), identity_.call_timeout_ns() / kMillisecond);
  });
}

void AgentLink::fail_lost() const {
  note_vain_wait();
  fail(FF_UNAVAILABLE, "the agent at {} has stopped, and is not back yet",
       identity_.socket().string());
}

}  // namespace ff
