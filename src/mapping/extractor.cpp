#include "mapping/extractor.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>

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

// Whether the kernel keeps hold of any page for long, as for io_uring or RDMA. It doesn't say
// which.
bool has_held_pages() {
  const FileDescriptor file(::open("/proc/thread-self/status", O_RDONLY | O_CLOEXEC));
  std::array<char, 4096> text{};
  std::ignore = ::read(file.get(), text.data(), text.size() - 1);
  const char* field = std::strstr(text.data(), "VmPin:");
  return field != nullptr && std::strtoull(std::strchr(field, ':') + 1, nullptr, 10) != 0;
}

}  // namespace

bool advise(std::span<std::byte> pages, int advice) {
  return ::syscall(SYS_madvise, pages.data(), pages.size(), advice) == 0;
}

Extractor::Extractor(const Parts& parts) : parts_(parts) {
  advise(staging_.bytes(), MADV_DONTFORK);
}

void Extractor::evict(Note& order) const {
  if (parts_.writable) move_out(order);
  copy_and_drop(order);
  const Exchange::Batch& out = parts_.exchange.batches[order.batch];
  for (std::size_t i = 0; i < order.count && parts_.writable; ++i) {
    parts_.exchange.fingerprints[order.batch][i] = fingerprint(out[i], order.fingerprint_seed);
    order.has_pointers[i] = has_pointers(out[i]);
  }
  order.kind = Note::Kind::kEvicted;
}

// The staging pages are known to the userfaultfd only meanwhile, so that dropping them is no news.
void Extractor::move_out(Note& order) const {
  const Userfault& userfault = parts_.userfault;
  const Place staging = userfault.place(this->staging());
  // The first fails if all memory is locked.
  if (!advise(staging_.bytes(), MADV_DONTNEED) || !userfault.accept_moves(staging, kBatchPages)) {
    return;
  }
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
      i += moved;
    } else if (errno == EAGAIN) {
      pass.reset();
      give_way();
    } else if (errno == EBUSY && i >= unshared_end) {
      pass.reset();
      parts_.lifeline.arm();
      advise(pages_at(order.pages[i], run), MADV_POPULATE_WRITE);  // Ends any sharing since a fork.
      parts_.lifeline.disarm();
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

// Those that the program has locked, or made unreadable, stay.
void Extractor::copy_and_drop(Note& order) const {
  std::bitset<kBatchPages> left;
  for (std::size_t i = 0; i < order.count; ++i) left[i] = run_at(order, i, 1) == 1;
  if (left.none()) return;
  parts_.lifeline.arm();
  for (std::size_t i = 0; i < order.count && parts_.writable;) {
    const std::size_t end = i + std::max<std::size_t>(run_at(order, i, kBatchPages), 1);
    const bool is_copied = !left[i] || copy(order, i, end - i);
    for (; i < end; ++i) order.kept[i] = order.kept[i] || !(is_copied || copy(order, i, 1));
  }
  if (parts_.writable && has_held_pages()) order.kept |= left;
  if (parts_.writable || !drop_sealed(order)) {
    for (std::size_t i = 0; i < order.count;) i += std::max<std::size_t>(drop_run(order, i), 1);
  }
  for (std::size_t i = 0; i < order.count; ++i) {
    if (left[i] && order.kept[i]) std::ignore = protect(order, i, 1, false);
  }
  parts_.lifeline.disarm();
}

// Writers wait from now until the pages are mapped again. Unlike memcpy, this can't crash.
bool Extractor::copy(const Note& order, std::size_t first, std::size_t count) const {
  const std::span<std::byte> pages = pages_at(order.pages[first], count);
  const iovec from{pages.data(), pages.size()};
  const iovec to{&parts_.exchange.batches[order.batch][first], pages.size()};
  return protect(order, first, count, true) &&
         std::cmp_equal(::process_vm_readv(::gettid(), &to, 1, &from, 1, 0), pages.size());
}

// Nobody hears of these drops, so they may be repeated, and made inside the gate.
bool Extractor::drop_sealed(const Note& order) const {
  std::array<iovec, kBatchPages> runs;
  std::size_t count = 0;
  const Gate::Pass pass = enter_gate();
  for (std::size_t i = 0; i < order.count;) {
    const std::size_t run = run_at(order, i, kBatchPages);
    if (run != 0) runs[count++] = {pages_at(order.pages[i], 1).data(), run * kBlockBytes};
    i += std::max<std::size_t>(run, 1);
  }
  return drop_at_once({runs.data(), count});
}

// Returns the run's length.
std::size_t Extractor::drop_run(Note& order, std::size_t first) const {
  auto& slots = parts_.exchange.slots[order.batch];
  Gate::Pass pass = enter_gate();
  const std::size_t run = run_at(order, first, kBatchPages);
  std::fill_n(&slots[first], run, Slot::kDropping);
  if (parts_.writable) pass.reset();  // The drop waits until the pager has read of it.
  if (run == 0 || advise(pages_at(order.pages[first], run), MADV_DONTNEED)) return run;
  for (std::size_t i = first; i < first + run; ++i) {
    if (parts_.writable)
      std::ignore = enter_gate();  // The pager has then marked those that did go.
    order.kept[i] =
        slots[i] == Slot::kDropping && !advise(pages_at(order.pages[i], 1), MADV_DONTNEED);
  }
  return run;
}

bool Extractor::protect(const Note& order, std::size_t first, std::size_t count, bool on) const {
  for (;; give_way()) {
    const Gate::Pass pass = enter_gate();
    const auto slots = std::span(parts_.exchange.slots[order.batch]).subspan(first, count);
    if (std::ranges::any_of(slots, [](Slot slot) { return slot == Slot::kCancelled; }))
      return false;
    if (parts_.userfault.protect(order.pages[first], count, on)) return true;
    if (errno != EAGAIN) return false;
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
  if (has_hung_up(parts_.link)) fail(FF_UNAVAILABLE, "the pager has gone");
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
