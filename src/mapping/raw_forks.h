// The children that a program makes by a fork instruction of its own, past every library. Linux
// reports such a fork to each userfaultfd in turn, and the child runs only after the last. So the
// pager reads the first report, gives the child all its pages, and then reads the second. The child
// has ordinary memory from then on.
#pragma once

#include <list>

#include "mapping/owed_pages.h"

namespace ff::paging {

class RawForks {
 public:
  // `brake` gets the second report.
  RawForks(Paging& paging, const Userfault& brake) : paging_(paging), brake_(brake) {}

  // Gives the list of the pages that the child is owed, for the caller to fill in.
  OwedPages& add(Userfault child);
  // -1 unless it is worth waiting for.
  [[nodiscard]] int brake_descriptor() const { return idle() ? brake_.descriptor() : -1; }
  void note_brake() { is_braked_ = true; }
  // Only while every first report that has been read has been acted on.
  bool advance();
  [[nodiscard]] bool empty() const { return raw_forks_.empty(); }
  [[nodiscard]] bool idle() const { return raw_forks_.empty() && !is_braked_; }
  void abandon();

 private:
  struct Heir {
    Heir(Paging& paging, Userfault child) : userfault(std::move(child)), owed(paging, userfault) {}

    Userfault userfault;
    OwedPages owed;
  };

  void follow(Heir& heir);

  Paging& paging_;
  const Userfault& brake_;
  std::list<Heir> raw_forks_;
  bool is_braked_ = false;
};

}  // namespace ff::paging
