// The pages that were far when mremap gave them a new address, or a fork a new process. Each comes
// back when it is touched there, and then stays.
#pragma once

#include <map>
#include <memory>

#include "mapping/paging.h"

namespace ff::paging {

class MovedPages {
 public:
  MovedPages(Paging& paging, const Userfault& userfault) : paging_(paging), userfault_(userfault) {}

  [[nodiscard]] bool contains(Place place) const { return sources_.contains(place); }

  // Calls visit(place) for each that is owed.
  template <typename Visit>
  void for_each(Place first, Place end, const Visit& visit) const {
    for (auto next = sources_.lower_bound(first); next != sources_.end() && next->first < end;
         ++next) {
      visit(next->first);
    }
  }

  void add(Place place, PageIndex page, Plane plane);
  void add(Place place, const PageContent& content);
  void add_all(const MovedPages& others);
  // A page that the evictor took from where it had just arrived, perhaps before that was reported.
  void add_stray(Place place, const PageContent& content);
  // Pages have been moved here. Those among them that went astray are owed from now on.
  void claim_strays(Place first, Place end);
  // They have been moved again. The two ranges don't overlap.
  void shift(Place first, Place end, Place distance);
  void forget(Place first, Place end);
  void forget_all();

  // Answers a fault, with zeros if nothing is owed there. It waits for the cluster.
  void fill(Place place);
  // Maps a few, and returns whether none is left.
  bool fill_some();

 private:
  struct Source {
    PageIndex page = 0;
    Plane plane = kNoPlane;
    std::unique_ptr<PageContent> content;  // If it has no plane.
  };

  Paging& paging_;
  const Userfault& userfault_;
  std::map<Place, Source> sources_;
  std::map<Place, std::unique_ptr<PageContent>> strays_;
};

}  // namespace ff::paging
