// When mremap grows a locked mapping, Linux faults the new pages in before it reports the move, and
// until then lets none be filled. So they are left unwatched for that moment.
#pragma once

#include <map>
#include <vector>

#include "base/types.h"
#include "mapping/userfault.h"

namespace ff::paging {

class Growth {
 public:
  explicit Growth(const Userfault& userfault) : userfault_(userfault) {}

  // Takes such faults out of the list, and lets their threads go on. Throws if it can't tell them,
  // and no report comes for long.
  void let_through(std::vector<Fault>& faults);
  // Before any report is read, so that the caller finds one mapping. One that hasn't finished
  // faults again.
  void watch_again();
  void note(const Change& change);

 private:
  struct Part {
    Place first = 0;
    Place end = 0;
    bool is_watched = true;
  };

  void note_doubt();

  const Userfault& userfault_;
  int doubts_ = 0;  // Since the last report.
  Nanos next_look_ = 0;
  std::map<std::uint32_t, Part> added_;  // By thread, until its move is reported.
};

}  // namespace ff::paging
