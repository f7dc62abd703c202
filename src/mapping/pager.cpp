#include "mapping/pager.h"

#include <poll.h>
#include <sched.h>
#include <sys/resource.h>

#include <climits>

#include "base/clock.h"
#include "client/c_api.h"
#include "mapping/readable.h"
#include "mapping/signal_block.h"
#include "protocol/job_control.h"

namespace ff::paging {
namespace {

// Waking from sleep triples the cost of a fault, so the pager polls for this long after any work.
constexpr Nanos kSpin = kMillisecond;
constexpr Nanos kNap = 50 * kMicrosecond;  // Between polls, after that, while replies are due.
constexpr std::size_t kPagingThreads =
    5;  // A program's, the pager, the evictor, filler and writer.

// Linux counts shared memory as a file, and would send SIGXFSZ.
void check_size_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  if (limit.rlim_cur < sizeof(Exchange)) {
    fail(FF_LIMIT, "paging needs files of {} KiB in shared memory: raise ulimit -f",
         sizeof(Exchange) >> 10);
  }
}

void report_shortage(const char* cause) {
  static std::atomic<bool> has_said = false;
  if (has_said.exchange(true)) return;
  ::dprintf(STDERR_FILENO, "fairfetch: paging waits until it can follow its agent: %s\n", cause);
}

}  // namespace

Budget::Budget(std::uint64_t local_pages)
    : cache_blocks(std::min<std::size_t>({local_pages / 8, 512 + local_pages / 64, 4096})),
      batch_pages(std::min(local_pages / 64, kBatchPages)),
      mapped_pages(local_pages - cache_blocks - kBatches * batch_pages) {
  if (local_pages < FF_MIN_LOCAL_BYTES / kBlockBytes) {
    fail(FF_INVALID, "local memory must be {} MiB or more", FF_MIN_LOCAL_BYTES >> 20);
  }
}

fairfetch::Job attach_for_paging(ff_job_options options, const Budget& budget) {
  if (options.prefetch > FF_PREFETCH_LEAP64) fail(FF_INVALID, "no such prefetch policy");
  check_size_limit();
  options.cache_blocks = budget.cache_blocks;
  options.prefetch = FF_PREFETCH_OFF;
  // A failed read ends the program, so it waits out the whole timeout for a stopped agent too.
  if (options.timeout_ms == 0) options.timeout_ms = kDefaultTimeoutMs;
  fairfetch::Job job(options);
  job.get()->client.link().outwait_shortages(report_shortage);
  return job;
}

// The threads start now, while a lack of them is only an error.
Pager::Pager(Swap swap, const PagerOptions& options) : paging_{options, std::move(swap)} {
  const SignalBlock block;
  paging_.fills.start();
  if (options.writable) paging_.writes.start();
}

void Pager::add(FileDescriptor socket) {
  if (has_given_up_) {
    send_note(socket, {.kind = Note::Kind::kFatal});
  } else {
    links_[++last_id_].socket = std::move(socket);
  }
}

bool Pager::has_process() const {
  return std::ranges::any_of(links_,
                             [](const auto& each) { return each.second.socket.get() >= 0; });
}

int Pager::serve_until(std::span<const int> descriptors) {
  bool progress = true;
  while (true) {
    const bool had_any = has_process();
    const int ready = wait(descriptors, progress ? 0 : pause());
    const Nanos now = clock_now();
    progress = advance(now);
    if (progress) last_work_ = now;
    if (ready >= 0 || (had_any && !has_process())) return ready;
  }
}

// With nothing to do, polls if there is a core to spare, and else says how long to sleep.
Nanos Pager::pause() {
  const Nanos now = clock_now();
  if (now - last_work_ < kSpin && !crowding_.is_crowded(now)) {
    ::sched_yield();
    crowding_.note_step(now, clock_now());
    return 0;
  }
  const bool idle = std::ranges::all_of(links_, [](const auto& entry) {
    const Link& link = entry.second;
    return !link.wants_answer && !link.wants_welcome && (!link.space || link.space->idle());
  });
  if (!idle) return kNap;
  for (const auto& [id, link] : links_) {
    if (link.space) link.space->rest();
  }
  return kNever;
}

int Pager::wait(std::span<const int> descriptors, Nanos timeout_ns) {
  watched_.clear();
  for (const auto& [id, link] : links_) {
    const bool faults = link.space && link.socket.get() >= 0;
    watched_.push_back({link.socket.get(), POLLIN});
    watched_.push_back({faults ? link.space->fault_descriptor() : -1, POLLIN});
    watched_.push_back({faults ? link.space->heirs().brake_descriptor() : -1, POLLIN});
  }
  for (const int descriptor : descriptors) watched_.push_back({descriptor, POLLIN});
  const timespec timeout{timeout_ns / kSecond, timeout_ns % kSecond};
  if (!await_readable(watched_, timeout_ns == kNever ? nullptr : &timeout)) return -1;

  auto event = watched_.begin();
  for (auto& [id, link] : links_) {
    if (event[1].revents != 0) link.space->note_news();
    if (event[2].revents != 0) link.space->heirs().note_brake();
    if (event[0].revents != 0) receive(id, link);
    event += 3;
  }
  event = std::find_if(event, watched_.end(), [](const pollfd& one) { return one.revents != 0; });
  return event == watched_.end() ? -1 : event->fd;
}

Space* Pager::find_space(Id id) {
  Space* space = find_remains(id);
  return space != nullptr && links_.at(id).socket.get() >= 0 ? space : nullptr;
}

Space* Pager::find_remains(Id id) {
  const auto found = links_.find(id);
  return found == links_.end() ? nullptr : found->second.space.get();
}

void Pager::receive(Id id, Link& link) {
  std::vector<FileDescriptor> descriptors;
  const std::optional<Note> note = receive_note(link.socket, &descriptors);
  if (!note) {
    hang_up(link);
  } else if (note->kind == Note::Kind::kEvicted && link.space) {
    link.space->write_back().on_evicted(*note);
  } else if (note->kind == Note::Kind::kFork) {
    link.wants_answer = true;
    link.parent = link.frozen_parent = note->space;
    if (Space* parent = find_space(note->space)) parent->freeze();
  } else if (note->kind == Note::Kind::kCopyTable) {
    link.wants_answer = true;
    link.wants_table = true;
  } else if (note->kind == Note::Kind::kForked) {
    thaw_parent(link);
  } else if (note->kind == Note::Kind::kHello && !link.space) {
    if (descriptors.size() != note->descriptors)
      fail(FF_LIMIT, "the pager has run out of file descriptors");
    thaw_parent(link);
    PageTable table = std::exchange(link.table, {}).value_or(PageTable(!paging_.writable));
    limit_pages_ += table.local_pages();
    link.space = std::make_unique<Space>(paging_, std::move(table), *note, std::move(descriptors));
    link.wants_welcome = true;
    welcome(id, link);
  }
}

// A child can't watch its pages while it is being given them as an heir.
void Pager::welcome(Id id, Link& link) {
  if (Space* parent = find_remains(link.parent); parent != nullptr && !parent->heirs().empty())
    return;
  link.wants_welcome = false;
  send_note(link.socket, {.kind = Note::Kind::kWelcome, .space = id});
}

void Pager::hang_up(Link& link) {
  link.socket = {};
  if (link.space) link.space->abandon();
  thaw_parent(link);
}

void Pager::thaw_parent(Link& child) {
  child.wants_answer = false;
  if (Space* parent = find_remains(std::exchange(child.frozen_parent, 0))) {
    parent->thaw(child.table ? &*child.table : nullptr);
  }
}

void Pager::prepare_fork(Link& child) {
  Space* parent = find_space(child.frozen_parent);
  if (parent == nullptr) {
    child = {};
  } else if (parent->write_back().idle()) {
    if (child.wants_table) {
      child.table = parent->table().fork(paging_.swap);
      parent->await_fork(*child.table);
    }
    child.wants_answer = false;
    send_note(child.socket, {.kind = Note::Kind::kForkReady});
  }
}

bool Pager::advance(Nanos now) {
  paging_.has_spare_cores = cores_ > kPagingThreads && !crowding_.is_crowded(now);
  keep_to_budget(now);
  bool progress = false;
  for (auto entry = links_.begin(); entry != links_.end();) {
    Link& link = entry->second;
    if (link.wants_answer) prepare_fork(link);
    if (link.wants_welcome) welcome(entry->first, link);
    if (link.space) progress |= link.space->advance(now);
    if (link.space && link.space->has_left()) hang_up(link);
    if (link.socket.get() >= 0 || (link.space && !link.space->idle())) {
      ++entry;
      continue;
    }
    if (link.table) link.table->release_all(paging_.swap);
    if (link.space) link.space->table().release_all(paging_.swap);
    entry = links_.erase(entry);
  }
  paging_.fills.flush();
  paging_.writes.flush();
  progress |= paging_.fills.collect([](const FillTask& fill) { fill.owner->on_filled(fill); });
  progress |=
      paging_.writes.collect([](const WriteTask& write) { write.owner->on_written(write); });
  return progress;
}

// Evicts from the largest process, early enough that faults rarely wait for room.
void Pager::keep_to_budget(Nanos now) {
  std::size_t local = 0;
  std::size_t staying = 0;
  Link* largest = nullptr;
  for (auto& [id, link] : links_) {
    if (!link.space || link.socket.get() < 0) continue;
    Space& space = *link.space;
    local += space.table().local_pages();
    staying +=
        space.table().local_pages() - space.write_back().leaving_pages(now) + space.awaited_pages();
    const std::size_t to_beat =
        largest != nullptr ? largest->space->table().mapped_pages() : Space::kFloorPages / 2;
    if (!space.frozen() && space.write_back().can_start() &&
        space.table().mapped_pages() > to_beat) {
      largest = &link;
    }
  }

  const Budget& budget = paging_.budget;
  const std::size_t headroom = budget.headroom_pages();
  limit_pages_ = std::max(budget.mapped_pages, std::min(limit_pages_, local + headroom));
  paging_.room_pages = limit_pages_ - std::min(limit_pages_, local);
  paging_.stats.local_pages = local;
  if (largest != nullptr && staying + headroom > budget.mapped_pages) {
    const std::size_t spare = largest->space->table().mapped_pages() - Space::kFloorPages / 2;
    send_note(largest->socket,
              largest->space->write_back().start(std::min(budget.batch_pages, spare), now));
  }
}

// Ancestors end first, so that no parent outlives its children and ends as if all were well. One
// that doesn't end in time, as when it is stopped, is killed before the next is told.
void Pager::give_up() {
  constexpr Nanos kPatienceNs = 2 * kSecond;
  has_given_up_ = true;
  const Nanos deadline = clock_now() + kPatienceNs;
  std::multimap<int, const Link*> in_order;
  for (const auto& [id, link] : links_) {
    if (link.socket.get() < 0) continue;
    in_order.emplace(link.space ? link.space->folder().count_ancestors() : INT_MAX, &link);
  }
  for (const auto& [ancestors, each] : in_order) {
    const Link& link = *each;
    send_note(link.socket, {.kind = Note::Kind::kFatal});
    pollfd hang_up{.fd = link.socket.get()};
    const Nanos left_ns = std::max<Nanos>(deadline - clock_now(), 0);
    const bool has_ended = ::poll(&hang_up, 1, static_cast<int>(left_ns / kMillisecond)) > 0;
    const bool may_be_parent = ancestors < in_order.rbegin()->first;
    if (!has_ended && may_be_parent && link.space) link.space->folder().kill();
  }
  halt_workers();
  links_.clear();
}

// Their tasks point into the links.
void Pager::halt_workers() {
  paging_.fills.halt();
  paging_.writes.halt();
}

}  // namespace ff::paging
