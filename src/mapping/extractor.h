// Takes pages out of the calling process and puts their bytes in the Exchange, losing no write.
//
// It moves a page away if it can, which Linux refuses while a device or the kernel may still write
// to it. A page that is read-only, or any before Linux 6.8, goes through the Annex instead.
// Sealed pages are only dropped.
#pragma once

#include <sys/uio.h>

#include "mapping/annex.h"
#include "mapping/holds.h"
#include "mapping/lifeline.h"

namespace ff::paging {

// madvise, which in the preloaded library goes straight to the kernel.
bool advise(std::span<std::byte> pages, int advice);

class Extractor {
 public:
  struct Parts {
    std::span<std::byte> memory;
    bool writable = true;  // If not, pages are only dropped.
    const Userfault& userfault;
    const Userfault& witness;
    Exchange& exchange;
    const Lifeline& lifeline;
    bool has_own_descriptors = false;  // The evictor's table is not the program's.
  };

  explicit Extractor(const Parts& parts);

  [[nodiscard]] std::uintptr_t staging() const {
    return reinterpret_cast<std::uintptr_t>(staging_.data());
  }
  [[nodiscard]] const Annex& annex() const { return annex_; }
  // In the thread that will evict.
  void open();
  // Turns a kEvict into its kEvicted. Throws if the pager goes meanwhile.
  void evict(Note& order);

 private:
  // For so many slots from the first on. False if it can't be done for them all at once.
  using Step = bool (Extractor::*)(Note& order, std::size_t first, std::size_t count) const;

  [[nodiscard]] bool open_staging() const;
  [[nodiscard]] bool ready_for_writing(std::span<std::byte> pages) const;
  void move_out(Note& order) const;
  void put_back_mutexes(Note& order, std::size_t first, std::size_t count) const;
  void remap_out(Note& order);
  [[nodiscard]] bool may_be_filled();
  void for_each_run(Note& order, Step step) const;
  void step_or_keep(Note& order, std::size_t first, std::size_t count, Step step) const;
  void keep(Note& order, std::size_t slot) const;
  [[nodiscard]] bool mark(Note& order, std::size_t first, std::size_t count) const;
  void keep_mutexes(Note& order, std::size_t first, std::size_t count) const;
  [[nodiscard]] bool remap(Note& order, std::size_t first, std::size_t count) const;
  void collect_from_annex(Note& order, std::size_t first, std::size_t count) const;
  void drop_sealed(Note& order) const;
  // Null unless it has, and they are all still wanted.
  [[nodiscard]] Gate::Pass protect(const Note& order, std::size_t first, std::size_t count,
                                   bool on) const;
  [[nodiscard]] std::size_t run_at(const Note& order, std::size_t first, std::size_t most) const;
  [[nodiscard]] Gate::Pass enter_gate() const;
  void give_way() const;
  [[nodiscard]] std::span<std::byte> pages_at(PageIndex first, std::size_t count) const;
  [[nodiscard]] bool has_pointers(Bytes page) const;

  Parts parts_;
  MemoryMap staging_{kBatchPages * kBlockBytes};  // Where pages are moved to.
  Annex annex_{staging()};
  Holds holds_;
  bool has_moves_ = false;
  bool was_fillable_ = false;
};

}  // namespace ff::paging
