// Something that a node has a fixed amount of, and that no tenant may take all of.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/types.h"

namespace ff {

// A tenant may hold `share` of what the others leave. So one that is alone has most of it, and
// there is always some left for the next. Thread-safe.
class Allowance {
 public:
  // An amount that is given back with the last copy of this, which the allowance must outlive.
  using Part = std::shared_ptr<void>;

  Allowance(std::uint64_t total, double share) : total_(total), share_(share) {}

  // How much more the tenant may take. Jobs that return after a restart come in any order, so each
  // is judged as if its tenant had come first.
  [[nodiscard]] std::uint64_t room(TenantId tenant, bool is_returning) const {
    const std::lock_guard lock(mutex_);
    const std::uint64_t own = held(tenant);
    const std::uint64_t free = total_ - taken_;
    const auto most = static_cast<std::uint64_t>(
        share_ * static_cast<double>(is_returning ? total_ : free + own));
    return std::min(free, most - std::min(most, own));
  }
  [[nodiscard]] std::uint64_t held(TenantId tenant) const {
    const std::lock_guard lock(mutex_);
    const auto found = held_.find(tenant);
    return found == held_.end() ? 0 : found->second;
  }
  [[nodiscard]] std::uint64_t total() const { return total_; }

  // Takes nothing unless there is room for all of it.
  bool take(TenantId tenant, std::uint64_t amount, bool is_returning = false) {
    const std::lock_guard lock(mutex_);
    if (amount > room(tenant, is_returning)) return false;
    held_[tenant] += amount;
    taken_ += amount;
    return true;
  }
  // Null if there is no room.
  [[nodiscard]] Part take_part(TenantId tenant, std::uint64_t amount, bool is_returning) {
    if (!take(tenant, amount, is_returning)) return nullptr;
    return {this, [=](Allowance* self) { self->give_back(tenant, amount); }};
  }
  void give_back(TenantId tenant, std::uint64_t amount) {
    const std::lock_guard lock(mutex_);
    if ((held_[tenant] -= amount) == 0) held_.erase(tenant);
    taken_ -= amount;
  }

 private:
  mutable std::recursive_mutex mutex_;
  std::uint64_t total_;
  double share_;
  std::uint64_t taken_ = 0;
  std::map<TenantId, std::uint64_t> held_;
};

}  // namespace ff
