#include "mapping/extractor.h"

#include <sys/syscall.h>

#include <algorithm>
#include <cstring>

#include "mapping/held_mutex.h"

namespace ff::paging {
namespace {

constexpr std::size_t kMostMovedPages = 32;  // At once. A new fault waits for them.

bool is_wanted(Slot slot) { return slot == Slot::kWanted || slot == Slot::kMarked; }

// Each call interrupts the program's cores. Since Linux 6.16 one call and one interrupt can do.
bool drop_at_once(std::span<const iovec> runs) {
  constexpr int kOwnThread = -10000;  // PIDFD_SELF
  std::size_t bytes = 0;
  for (const iovec& run : runs) bytes += run.iov_len;
  return std::cmp_equal(
      ::syscall(SYS_process_madvise, kOwnThread, runs.data(), runs.size(), MADV_DONTNEED, 0),
      bytes);
}

}  // namespace

bool advise(std::span<std::byte> pages, int advice) {
  return ::syscall(SYS_madvise, pages.data(), pages.size(), advice) == 0;
}

Extractor::Extractor(const Parts& parts) : parts_(parts) {
  advise(staging_.bytes(), MADV_DONTFORK);
}

// A kernel that has no moves takes the request for nonsense, and one that has misses the page.
void Extractor::open() {
  annex_.open();
  if (!parts_.writable) return;
  holds_.open(parts_.has_own_descriptors);
  const Userfault& userfault = parts_.userfault;
  const Place staging = userfault.place(this->staging());
  if (!open_staging()) return;
  has_moves_ = userfault.move(staging, 1, staging + 1) != 0 || errno != EINVAL;
  userfault.unwatch(staging, kBatchPages);
}

// They are known to the userfaultfd only for a while, so that dropping them is no news.
bool Extractor::open_staging() const {
  if (!advise(staging_.bytes(), MADV_DONTNEED)) {  // The program has locked all its memory.
    ::syscall(SYS_munlock, staging_.data(), staging_.size());
    if (!advise(staging_.bytes(), MADV_DONTNEED)) return false;
  }
  return parts_.userfault.accept_moves(parts_.userfault.place(staging()), kBatchPages);
}

// False if they are not writable. It also ends any sharing since a fork.
bool Extractor::ready_for_writing(std::span<std::byte> pages) const {
  parts_.lifeline.arm();
  const bool is_writable = advise(pages, MADV_POPULATE_WRITE);
  parts_.lifeline.disarm();
  return is_writable;
}

void Extractor::evict(Note& order) {
  order.kind = Note::Kind::kEvicted;
  if (!parts_.writable) return drop_sealed(order);
  move_out(order);
  remap_out(order);
  const Exchange::Batch& out = parts_.exchange.batches[order.batch];
  for (std::size_t i = 0; i < order.count; ++i) {
    parts_.exchange.fingerprints[order.batch][i] = fingerprint(out[i], order.fingerprint_seed);
    order.has_pointers[i] = has_pointers(out[i]);
  }
}

void Extractor::move_out(Note& order) const {
  const Userfault& userfault = parts_.userfault;
  const Place staging = userfault.place(this->staging());
  if (!open_staging()) return;
  std::size_t most = kMostMovedPages;
  std::size_t unshared_end = 0;
  for (std::size_t i = 0; i < order.count;) {
    Gate::Pass pass = enter_gate();
    const std::size_t run = run_at(order, i, std::exchange(most, kMostMovedPages));
    if (run == 0) {
      ++i;
    } else if (const auto moved = userfault.move(order.pages[i], run, staging + Place(i))) {
      std::memcpy(&parts_.exchange.batches[order.batch][i], staging_.data() + i * kBlockBytes,
                  moved * kBlockBytes);
      std::fill_n(&parts_.exchange.slots[order.batch][i], moved, Slot::kTaken);
      put_back_mutexes(order, i, moved);
      i += moved;
    } else if (errno == EAGAIN) {
      pass.reset();
      give_way();
    } else if (errno == EBUSY && i >= unshared_end) {
      pass.reset();
      std::ignore = ready_for_writing(pages_at(order.pages[i], run));
      unshared_end = i + run;
    } else if (errno != EBUSY && run > 1) {
      most = 1;  // The run may lie in several mappings.
    } else {
      order.kept[i++] = errno == EBUSY;
    }
  }
  userfault.unwatch(staging, kBatchPages);
  advise(staging_.bytes(), MADV_DONTNEED);
}

// Until it has been taken, a page can't be read safely.
void Extractor::put_back_mutexes(Note& order, std::size_t first, std::size_t count) const {
  const Userfault& userfault = parts_.userfault;
  for (std::size_t i = first; i < first + count; ++i) {
    if (!has_held_mutex(parts_.exchange.batches[order.batch][i])) continue;
    order.has_mutex[i] = true;
    if (userfault.move(userfault.place(staging()) + Place(i), 1, order.pages[i]) == 0) continue;
    order.kept[i] = true;
    parts_.exchange.slots[order.batch][i] = Slot::kWanted;
  }
}

// The Annex doesn't see a device's short hold of a page, so it gets none that a device could write
// to unless there is no other way.
void Extractor::remap_out(Note& order) {
  bool has_any = false;
  for (std::size_t i = 0; i < order.count; ++i) {
    if (run_at(order, i, 1) == 0) continue;
    order.kept[i] = has_moves_ && ready_for_writing(pages_at(order.pages[i], 1));
    has_any |= !order.kept[i];
  }
  if (!has_any) return;
  parts_.lifeline.arm();
  if (annex_.is_usable() && !holds_.has_pinned_pages() && !(was_fillable_ && may_be_filled())) {
    for_each_run(order, &Extractor::mark);
    if (!may_be_filled()) for_each_run(order, &Extractor::remap);
  }
  for (std::size_t i = 0; i < order.count; ++i) {
    if (run_at(order, i, 1) != 0) keep(order, i);
  }
  parts_.lifeline.disarm();
}

// Whether the kernel may fill a page that a move would have refused. Kernels without moves count
// io_uring's holds. On the others only read-only pages come here, which no direct read fills.
bool Extractor::may_be_filled() {
  was_fillable_ = has_moves_ ? holds_.has_ring() : holds_.has_direct_file();
  return was_fillable_;
}

void Extractor::for_each_run(Note& order, Step step) const {
  for (std::size_t i = 0; i < order.count;) {
    const std::size_t run = run_at(order, i, kBatchPages);
    if (run != 0) step_or_keep(order, i, run, step);
    i += std::max<std::size_t>(run, 1);
  }
}

// They may lie in several mappings. Those that are locked or unreadable stay.
void Extractor::step_or_keep(Note& order, std::size_t first, std::size_t count, Step step) const {
  if ((this->*step)(order, first, count)) return;
  if (count == 1) return keep(order, first);
  step_or_keep(order, first, count / 2, step);
  step_or_keep(order, first + count / 2, count - count / 2, step);
}

void Extractor::keep(Note& order, std::size_t slot) const {
  if (parts_.exchange.slots[order.batch][slot] == Slot::kMarked) {
    std::ignore = protect(order, slot, 1, false);
  }
  order.kept[slot] = true;
}

// The protection marks the pages that are meant. It also holds back a thread that locks them, or
// hands them to a device, after the look for that.
bool Extractor::mark(Note& order, std::size_t first, std::size_t count) const {
  const std::span<std::byte> pages = pages_at(order.pages[first], count);
  if (is_locked(pages) || !advise(pages, MADV_POPULATE_READ)) return false;
  Gate::Pass pass = protect(order, first, count, true);
  if (!pass) {  // It may have protected some.
    for (std::size_t i = first; i < first + count; ++i) std::ignore = protect(order, i, 1, false);
    return false;
  }
  std::fill_n(&parts_.exchange.slots[order.batch][first], count, Slot::kMarked);
  pass.reset();
  keep_mutexes(order, first, count);
  return true;
}

// The kernel reads them, since the program may unmap them meanwhile.
void Extractor::keep_mutexes(Note& order, std::size_t first, std::size_t count) const {
  Exchange::Batch& copies = parts_.exchange.batches[order.batch];
  const std::size_t copied =
      read_own(pages_at(order.pages[first], count), std::span(copies).subspan(first, count));
  for (std::size_t i = first; i < first + copied; ++i) {
    order.has_mutex[i] = has_held_mutex(copies[i]);
    if (order.has_mutex[i]) keep(order, i);
  }
}

// Protecting them again fails if any change is unread.
bool Extractor::remap(Note& order, std::size_t first, std::size_t count) const {
  const std::span<std::byte> pages = pages_at(order.pages[first], count);
  Gate::Pass pass = protect(order, first, count, true);
  if (!pass) return false;
  parts_.exchange.take = Take::kMoving;
  const bool is_taken = !is_locked(pages) && !holds_.has_pinned_pages() && annex_.take(pages);
  Take moving = Take::kMoving;
  if (!parts_.exchange.take.compare_exchange_strong(moving, Take::kNone)) {
    std::ignore = pass.release();
    collect_from_annex(order, first, count);
    return true;
  }
  // The program has just put ordinary memory there.
  if (is_taken) annex_.give_back(pages, parts_.witness);
  return false;
}

void Extractor::collect_from_annex(Note& order, std::size_t first, std::size_t count) const {
  std::array<Annex::Page, kBatchPages> found{};
  annex_.read(std::span(found).first(count),
              std::span(parts_.exchange.batches[order.batch]).subspan(first, count));
  for (std::size_t i = 0; i < count; ++i) {
    const bool is_stray = found[i] == Annex::Page::kUnprotected;
    order.kept[first + i] = is_stray;
    parts_.exchange.slots[order.batch][first + i] = is_stray ? Slot::kStray : Slot::kTaken;
  }
  parts_.exchange.take = Take::kNone;
  annex_.clear(parts_.userfault);
}

// Nobody hears of these drops, so they may be repeated, and made inside the gate.
void Extractor::drop_sealed(Note& order) const {
  std::array<iovec, kBatchPages> runs;
  std::size_t count = 0;
  const Gate::Pass pass = enter_gate();
  for (std::size_t i = 0; i < order.count;) {
    const std::size_t run = run_at(order, i, kBatchPages);
    if (run != 0) runs[count++] = {pages_at(order.pages[i], 1).data(), run * kBlockBytes};
    i += std::max<std::size_t>(run, 1);
  }
  if (drop_at_once({runs.data(), count})) return;
  for (std::size_t i = 0; i < order.count;) {
    const std::size_t run = run_at(order, i, kBatchPages);
    const std::size_t end = i + std::max<std::size_t>(run, 1);
    const bool is_done = run == 0 || advise(pages_at(order.pages[i], run), MADV_DONTNEED);
    for (; i < end; ++i) {
      order.kept[i] = !is_done && !advise(pages_at(order.pages[i], 1), MADV_DONTNEED);
    }
  }
}

Gate::Pass Extractor::protect(const Note& order, std::size_t first, std::size_t count,
                              bool on) const {
  for (;; give_way()) {
    Gate::Pass pass = enter_gate();
    if (run_at(order, first, count) != count) return nullptr;
    if (parts_.userfault.protect(order.pages[first], count, on)) return pass;
    if (errno != EAGAIN) return nullptr;
  }
}

// How many slots from this one on are neighbouring pages that are still to be taken.
std::size_t Extractor::run_at(const Note& order, std::size_t first, std::size_t most) const {
  std::size_t end = first;
  while (end < std::min<std::size_t>(order.count, first + most) && !order.kept[end] &&
         is_wanted(parts_.exchange.slots[order.batch][end]) &&
         order.pages[end] - order.pages[first] == end - first) {
    ++end;
  }
  return end - first;
}

Gate::Pass Extractor::enter_gate() const {
  for (;; give_way()) {
    if (Gate::Pass pass = parts_.exchange.gate.enter()) return pass;
  }
}

void Extractor::give_way() const {
  if (parts_.lifeline.is_cut()) fail(FF_UNAVAILABLE, "the pager has gone");
  ::sched_yield();
}

std::span<std::byte> Extractor::pages_at(PageIndex first, std::size_t count) const {
  return parts_.memory.subspan(first * kBlockBytes, count * kBlockBytes);
}

// Whether a sample of its words could be part of an array of pointers into the memory.
bool Extractor::has_pointers(Bytes page) const {
  constexpr std::size_t kWordsForEach = 8;
  std::array<std::uintptr_t, 64> words;
  std::memcpy(words.data(), &page[kBlockBytes / 2], sizeof words);
  const auto base = reinterpret_cast<std::uintptr_t>(parts_.memory.data());
  std::size_t pointers = 0;
  for (const std::uintptr_t word : words) pointers += word - base < parts_.memory.size() ? 1 : 0;
  return pointers * kWordsForEach >= words.size();
}

}  // namespace ff::paging
