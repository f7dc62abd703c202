#include "mapping/space.h"

namespace ff::paging {
namespace {

constexpr PageIndex kZerosInATask = 32;  // A thread that waits for one waits for them all.
constexpr std::size_t kEpochsInLocal = 2;
constexpr std::size_t kSparePart = 4;  // Of local memory.
constexpr std::size_t kMostSpareBytes = 256 << 20;

}  // namespace

Space::Space(Paging& paging, PageTable table, const Note& hello,
             std::vector<FileDescriptor> descriptors)
    : paging_(paging),
      pages_(hello.count),
      userfault_(std::move(descriptors.at(0)), hello.base),
      brake_(descriptors.size() > 2 ? std::move(descriptors[2]) : FileDescriptor(), hello.base),
      exchange_(map_exchange(size_exchange(descriptors.at(1)))),
      lifeline_(descriptors.size() > 3 ? std::move(descriptors[3]) : FileDescriptor()),
      folder_(descriptors.size() > 4 ? ProcessFolder(descriptors[4]) : ProcessFolder()),
      table_(std::move(table)),
      write_back_(paging, table_, exchange()),
      arrivals_(paging, table_, blank_fill()),
      view_(hello, exchange(), folder_, table_),
      fresh_runs_(paging.budget.mapped_pages) {
  exchange().spare_bytes =
      std::min(paging.budget.mapped_pages / kSparePart * kBlockBytes, kMostSpareBytes);
  if (!paging.writable) userfault_.protect_copies();
  // The kernel may have put them in a hole of the memory, where they must not be filled.
  const Place staging = userfault_.place(hello.staging);
  if (staging >= 0) lent_.give_back(staging, kBatchPages);
}

Exchange& Space::exchange() const { return *reinterpret_cast<Exchange*>(exchange_.data()); }

FillTask Space::blank_fill() {
  return {.owner = this,
          .userfault = &userfault_,
          .gate = &exchange().gate,
          .cancellations = &fill_cancellations_};
}

bool Space::contains(BlockKey key) const { return table_.get(key.block).state != PageState::kFar; }

std::size_t Space::room() const {
  const std::size_t floor =
      frozen() ? 1 : kFloorPages - std::min(kFloorPages, table_.mapped_pages() + reads_.size());
  return std::max(paging_.room_pages, floor);
}

// Also takes the room that the new state needs.
void Space::set_state(PageIndex index, PageState state) {
  const std::size_t before = table_.local_pages();
  table_.set_state(index, state);
  if (table_.local_pages() > before && paging_.room_pages > 0) --paging_.room_pages;
}

bool Space::advance(Nanos now) {
  bool progress = has_news_ && read_news();
  progress |=
      std::erase_if(waiting_, [&](const Fault& fault) { return serve(fault, true, now); }) > 0;
  for (const Fault& fault : faults_) {
    if (!serve(fault, false, now)) waiting_.push_back(fault);
    if (paging_.has_spare_cores) waker_.note_fault(fault.thread, now);
    progress = true;
  }
  faults_.clear();
  push_late_zeros();
  progress |= finish_reads();
  progress |= waker_.advance(now);
  progress |= arrivals_.advance(now);
  progress |= write_back_.advance();
  progress |= raw_forks_.advance();
  const auto epoch = paging_.stats.evicted_pages * kEpochsInLocal / paging_.budget.mapped_pages;
  exchange().epoch.store(epoch, std::memory_order_relaxed);
  return progress;
}

bool Space::idle() const {
  return !has_news_ && waiting_.empty() && reads_.empty() && arrivals_.awaited() == 0 &&
         table_.pages_in(PageState::kFilling) == 0 && write_back_.idle() && raw_forks_.idle();
}

void Space::abandon() {
  has_news_ = false;
  exchange().gate.open();
  raw_forks_.abandon();
  forget_late_changes();
  waiting_.clear();
  late_zeros_ = {};
  arrivals_.abandon();
  write_back_.abandon();
}

bool Space::serve(const Fault& fault, bool has_waited, Nanos now) {
  if (fault.place == pages_) return answer_doorbell();
  if (fault.place != fault.page || fault.place > pages_) fail(FF_INVALID, "{}", kMovedUnseen);
  if (fault.is_protected && table_.get(fault.page).state != PageState::kEvicting) {
    table_.keep(fault.page);  // The program has made a sealed page writable.
    if (!userfault_.protect(fault.page, 1, false)) userfault_.wake(fault.page);
    return true;
  }
  switch (table_.get(fault.page).state) {
    case PageState::kZero:
      return fill_zeros(fault);
    case PageState::kFar:
    case PageState::kHinted:
    case PageState::kParked:
      return fetch(fault, now);
    case PageState::kReading:
      return true;  // Mapping the page wakes every thread that waits for it.
    case PageState::kMapped:
    case PageState::kPinned:
      has_waited ? userfault_.wake(fault.page) : refill(fault.page);
      return true;
    case PageState::kEvicting:
      if (fault.thread != exchange().evictor_thread) return false;
      // The program dropped the page while it was mapped, and the evictor is trying to read it.
      if (userfault_.copy(fault.page, kZeroPage).pages == 0) userfault_.wake(fault.page);
      return true;
    case PageState::kFilling:
      if (!has_waited && table_.get(fault.page).plane != kNoPlane) ++paging_.stats.faults;
      return false;
    case PageState::kWriting:
      return false;
  }
  return false;
}

// Either the fault is stale, or the page was dropped just after it was mapped, or is sealed.
void Space::refill(PageIndex index) {
  if (!paging_.writable) table_.set_state(index, PageState::kFar);
  if (!paging_.writable || userfault_.zero(index, 1).pages == 0) userfault_.wake(index);
}

// ---- Fresh pages ----

// A page that is present but unknown is about to be discarded, and must not be taken for data.
bool Space::fill_zeros(const Fault& fault) {
  if (room() == 0) return false;
  const FreshRuns::Fill plan = fresh_runs_.on_fault(fault.page, table_.evictions());
  set_state(fault.page, PageState::kReading);
  for (FillTask& fill : plan_zeros(plan.at_once)) {
    fill.gate = nullptr;
    fill.start();
    on_filled(fill);
  }
  const bool is_filled = waker_.copy(fault.page, kZeroPage, fault.thread).pages != 0;
  table_.at(fault.page).lives = 1;  // Unlike those filled ahead, it is certainly in use.
  set_state(fault.page, is_filled ? PageState::kMapped : PageState::kZero);
  if (plan.later.pages != 0) late_zeros_ = plan.later;
  return true;
}

// They are pages of their own: a write to the shared page of zeros would take a fault, and
// interrupt the evictor's core.
std::vector<FillTask> Space::plan_zeros(const FreshRuns::Run& run) {
  std::vector<FillTask> fills;
  const std::int64_t lowest = run.direction > 0 ? run.first : run.first + 1 - run.pages;
  const std::int64_t end = std::min<std::int64_t>(lowest + run.pages, pages_);
  for (auto page = std::max<std::int64_t>(lowest, 0); page < end && paging_.room_pages > 0;
       ++page) {
    if (table_.get(page).state != PageState::kZero || lent_.covers(page, 1)) continue;
    if (fills.empty() || fills.back().first + fills.back().pages != page) {
      fills.emplace_back(blank_fill().as_of_now()).first = page;
    }
    ++fills.back().pages;
    set_state(page, PageState::kFilling);
  }
  return fills;
}

// As far as there is room. Eviction makes more for the rest.
void Space::push_late_zeros() {
  while (late_zeros_.pages != 0 &&
         paging_.room_pages >= std::min<std::size_t>(late_zeros_.pages, kZerosInATask) &&
         paging_.fills.size() + kZerosInATask < Paging::kMaxFills) {
    for (const FillTask& fill : plan_zeros(late_zeros_.take(kZerosInATask)))
      paging_.fills.push(fill);
  }
}

void Space::on_filled(const FillTask& fill) {
  const bool is_zeros = fill.from.region == nullptr;
  for (PageIndex i = 0; i < fill.pages; ++i) {
    const bool mapped = fill.mapped.filled[i] || (fill.mapped.present[i] && !is_zeros);
    const PageState missing = is_zeros ? PageState::kZero : PageState::kFar;
    table_.settle(fill.first + i, mapped ? PageState::kMapped : missing, paging_.swap);
  }
  if (!is_zeros) paging_.stats.mapped_ahead += fill.mapped.filled.count();
}

// ---- Stored pages ----

bool Space::fetch(const Fault& fault, Nanos now) {
  const PageState state = table_.get(fault.page).state;
  if (state != PageState::kParked && (room() == 0 || paging_.free_reads == 0)) return false;
  ++paging_.stats.faults;
  if (state == PageState::kFar) table_.note_demand(fault.page);
  bring_back(fault);

  if (paging_.prefetch == FF_PREFETCH_OFF) return true;
  if (!prefetcher_) prefetcher_.emplace(paging_.prefetch, view_, paging_.budget.mapped_pages);
  const std::size_t promised = arrivals_.awaited() + paging_.budget.headroom_pages();
  const std::size_t spare = paging_.room_pages - std::min(paging_.room_pages, promised);
  arrivals_.request(prefetcher_->on_fault(fault, state != PageState::kFar, now, *this, spare), now);
  return true;
}

void Space::bring_back(const Fault& fault) {
  const bool is_far = table_.get(fault.page).state == PageState::kFar;
  if (const auto content = is_far ? nullptr : arrivals_.claim(fault.page)) {
    map(fault, *content);
  } else {
    start_read(fault);
  }
}

void Space::start_read(const Fault& fault) {
  set_state(fault.page, PageState::kReading);
  Read& read = reads_.emplace_back();
  read.fault = fault;
  const Location from = paging_.swap.locate(fault.page, table_.get(fault.page).plane);
  if (from.is_padded()) from.read(read.content.data());  // A ticket stands for just one block.
  if (from.is_padded() ||
      finished(ff_read_start(from.region, from.block, read.content.data(), &read.ticket))) {
    map(read.fault, read.content);
    reads_.pop_back();
  } else {
    --paging_.free_reads;
  }
}

bool Space::finish_reads() {
  const std::size_t done = reads_.remove_if([&](const Read& read) {
    if (!finished(ff_poll(paging_.swap.job().get(), read.ticket))) return false;
    map(read.fault, read.content);
    return true;
  });
  paging_.free_reads += done;
  return done > 0;
}

void Space::map(const Fault& fault, const PageContent& content) {
  if (table_.get(fault.page).is_stale != 0) {
    table_.settle(fault.page, PageState::kFar, paging_.swap);
    return userfault_.wake(fault.page);
  }
  const Filled filled = waker_.copy(fault.page, content, fault.thread);
  set_state(fault.page, filled.pages > 0 || filled.present ? PageState::kMapped : PageState::kFar);
  if (filled.is_unwatched && !userfault_.is_changing()) {  // It was replaced unseen.
    table_.forget(fault.page, fault.page + 1, paging_.swap);
  }
}

}  // namespace ff::paging
