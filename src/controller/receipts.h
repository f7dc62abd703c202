// The results of the latest changes, each committed with its change. A caller whose reply is lost
// asks again, and the catalog alone can't show what its first try did: others may have changed the
// same names since.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"

namespace ff {

// What every try of one change carries.
struct ChangeId {
  std::uint64_t id = 0;     // Random.
  std::uint64_t since = 0;  // Receipts::count, from before the first try.
};

class Receipts {
 public:
  static constexpr std::string_view kKeyPrefix = "receipts/";
  static constexpr std::uint64_t kInAPage = 32;
  static constexpr std::uint64_t kPages = 1024;  // A new one takes the key of the oldest.
  static constexpr std::uint64_t kAlwaysKept = (kPages - 1) * kInAPage;

  void apply(std::uint64_t slot, const std::optional<std::string>& value);

  // Of all that there have ever been.
  [[nodiscard]] std::uint64_t count() const;
  [[nodiscard]] std::optional<bool> result_of(const ChangeId& change) const;
  // If so, a change that has no result has not been made.
  [[nodiscard]] bool reach_back_to(const ChangeId& change) const;
  // The key and the value to commit with the change.
  [[nodiscard]] std::pair<std::string, std::string> add(const ChangeId& change, bool result) const;

 private:
  struct Page {
    std::uint64_t number = 0;
    std::vector<std::pair<std::uint64_t, bool>> results;

    FF_FIELDS(number, results)
  };

  std::map<std::uint64_t, Page> pages_;             // By number.
  std::map<std::uint64_t, std::uint64_t> numbers_;  // By slot.
  std::map<std::uint64_t, bool> results_;
};

}  // namespace ff
