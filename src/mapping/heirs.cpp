#include "mapping/heirs.h"

namespace ff::paging {

OwedPages& Heirs::add(Userfault child) {
  return heirs_.emplace_back(paging_, std::move(child)).owed;
}

// One that was first taken for the library's child is running already.
void Heirs::follow(Heir& heir) {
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

bool Heirs::advance() {
  if (idle()) return false;
  for (Heir& heir : heirs_) follow(heir);
  heirs_.remove_if([](Heir& heir) { return heir.owed.fill_some(); });
  if (heirs_.empty() && std::exchange(is_braked_, false)) {
    std::vector<Fault> none;
    std::vector<Change> forks;
    brake_.read(none, forks);
  }
  return true;
}

void Heirs::abandon() {
  for (Heir& heir : heirs_) heir.owed.forget_all();
  heirs_.clear();
  is_braked_ = false;
}

}  // namespace ff::paging
