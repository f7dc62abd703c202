// Takes pages out of the calling process and puts their bytes in the Exchange, losing no write.
//
// It moves a page away by UFFDIO_MOVE, which takes the page and its bytes in one step. Linux
// refuses that while a device or the kernel may still write to the page, or a change is unread.
// Whatever it refuses stays. Sealed pages are only dropped.
#pragma once

#include <sys/uio.h>

#include "mapping/exchange.h"
#include "mapping/lifeline.h"

namespace ff::paging {

class Extractor {
 public:
  struct Parts {
    std::span<std::byte> memory;
    bool writable = true;  // If not, pages are only dropped.
    const Userfault& userfault;
    Exchange& exchange;
    const Lifeline& lifeline;
  };

  explicit Extractor(const Parts& parts);

  [[nodiscard]] std::uintptr_t staging() const {
    return reinterpret_cast<std::uintptr_t>(staging_.data());
  }
  // Turns a kEvict into its kEvicted. Throws if the pager goes meanwhile.
  void evict(Note& order) const;

 private:
  [[nodiscard]] bool open_staging() const;
  void end_sharing(std::span<std::byte> pages) const;
  void move_out(Note& order) const;
  void put_back_mutexes(Note& order, std::size_t first, std::size_t count) const;
  void drop_sealed(Note& order) const;
  [[nodiscard]] std::size_t run_at(const Note& order, std::size_t first, std::size_t most) const;
  [[nodiscard]] Gate::Pass enter_gate() const;
  void give_way() const;
  [[nodiscard]] std::span<std::byte> pages_at(PageIndex first, std::size_t count) const;
  [[nodiscard]] bool has_pointers(Bytes page) const;

  Parts parts_;
  MemoryMap staging_{kBatchPages * kBlockBytes};  // Where pages are moved to.
};

}  // namespace ff::paging
