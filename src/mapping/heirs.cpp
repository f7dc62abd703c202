#include "mapping/heirs.h"

namespace ff::paging {

MovedPages& Heirs::add(Userfault child) {
  return heirs_.emplace_back(paging_, std::move(child)).owed;
}

bool Heirs::advance() {
  if (idle()) return false;
  heirs_.remove_if([](Heir& heir) { return heir.owed.fill_some(/*is_still=*/true); });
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
