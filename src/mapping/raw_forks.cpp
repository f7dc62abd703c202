#include "mapping/raw_forks.h"

namespace ff::paging {

OwedPages& RawForks::add(Userfault child) {
  return raw_forks_.emplace_back(paging_, std::move(child)).owed;
}

// One that was first taken for the library's child is running already.
void RawForks::follow(Heir& heir) {
  std::vector<Fault> faults;  // Each ends when its page comes, or else with the userfaultfd.
  std::vector<Change> changes;
  heir.userfault.read(faults, changes);
  for (Change& change : changes) {
    if (change.kind == Change::Kind::kForked) {
      add(Userfault(std::move(change.child), heir.userfault.address(0))).add_all(heir.owed);
    } else {
      heir.owed.forget(change.first, change.end);
    }
  }
}

bool RawForks::advance() {
  if (idle()) return false;
  for (Heir& heir : raw_forks_) follow(heir);
  raw_forks_.remove_if([](Heir& heir) { return heir.owed.fill_some(); });
  if (raw_forks_.empty() && std::exchange(is_braked_, false)) {
    std::vector<Fault> none;
    std::vector<Change> forks;
    brake_.read(none, forks);
  }
  return true;
}

void RawForks::abandon() {
  for (Heir& heir : raw_forks_) heir.owed.forget_all();
  raw_forks_.clear();
  is_braked_ = false;
}

}  // namespace ff::paging
