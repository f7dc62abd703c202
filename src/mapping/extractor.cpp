#include "mapping/extractor.h"

#include <sys/syscall.h>

#include <algorithm>
#include <cstring>

#include "mapping/fence.h"
#include "mapping/held_mutex.h"

namespace ff::paging {
namespace {

constexpr std::size_t kMostMovedPages = 32;  // At once. A new fault waits for them.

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

Extractor::Extractor(const Parts& parts) : parts_(parts) {
  advise(staging_.bytes(), MADV_DONTFORK);
}

// They are known to the userfaultfd only for a while, so that dropping them is no news.
bool Extractor::open_staging() const {
  if (!advise(staging_.bytes(), MADV_DONTNEED)) {  // The program has locked all its memory.
    ::syscall(SYS_munlock, staging_.data(), staging_.size());
    if (!advise(staging_.bytes(), MADV_DONTNEED)) return false;
  }
  return parts_.userfault.accept_moves(parts_.userfault.place(staging()), kBatchPages);
}

// A page that is shared since a fork can't be moved.
void Extractor::end_sharing(std::span<std::byte> pages) const {
  parts_.lifeline.arm();
  advise(pages, MADV_POPULATE_WRITE);
  parts_.lifeline.disarm();
}

void Extractor::evict(Note& order) const {
  order.kind = Note::Kind::kEvicted;
  if (!parts_.writable) return drop_sealed(order);
  move_out(order);
  const Exchange::Batch& out = parts_.exchange.batches[order.batch];
  for (std::size_t i = 0; i < order.count; ++i) {
    order.kept[i] = parts_.exchange.slots[order.batch][i] != Slot::kTaken;
    if (order.kept[i]) continue;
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
      continue;
    }
    if (const auto moved = userfault.move(order.pages[i], run, staging + Place(i))) {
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
      end_sharing(pages_at(order.pages[i], run));
      unshared_end = i + run;
    } else if (errno != EBUSY && run > 1) {
      most = 1;  // The run may lie in several mappings.
    } else {
      ++i;  // It stays.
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
    parts_.exchange.slots[order.batch][i] = Slot::kWanted;
  }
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

// How many slots from this one on are neighbouring pages that are still to be taken.
std::size_t Extractor::run_at(const Note& order, std::size_t first, std::size_t most) const {
  std::size_t end = first;
  while (end < std::min<std::size_t>(order.count, first + most) && !order.kept[end] &&
         parts_.exchange.slots[order.batch][end] == Slot::kWanted &&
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
