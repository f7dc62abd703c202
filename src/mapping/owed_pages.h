// The pages that were far when a fork gave them a new process.
#pragma once

#include <map>
#include <memory>

#include "mapping/paging.h"

namespace ff::paging {

class OwedPages {
 public:
  OwedPages(Paging& paging, const Userfault& userfault) : paging_(paging), userfault_(userfault) {}

  void add(PageIndex page, Plane plane);
  void add(PageIndex page, const PageContent& content);
  void add_all(const OwedPages& others);
  void forget(Place first, Place end);
  void forget_all();
  [[nodiscard]] bool empty() const { return sources_.empty(); }

  // Maps a few, and returns whether none is left. It waits for the cluster.
  bool fill_some();

 private:
  struct Source {
    Plane plane = kNoPlane;
    std::unique_ptr<PageContent> content;  // If it has no plane.
  };

  void fill(Place page, const Source& source);

  Paging& paging_;
  const Userfault& userfault_;
  std::map<Place, Source> sources_;
};

}  // namespace ff::paging
