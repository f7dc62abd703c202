// Recent success rates, one for each context. All that `auto` learns about confidence is here.
#pragma once

#include <bit>

#include "predict/hashed_table.h"

#include "base/knobs.h"
namespace ff {

using Context = std::uint32_t;  // A hash of whatever makes some guesses better than others.

// Never zero.
template <typename... Parts>
constexpr Context context_of(Parts... parts) {
  return static_cast<Context>(hash_of(parts...) >> 32) | 1;
}

// Groups counts for use in a context: exact below 2^(kBits + 1), then 2^kBits to each doubling.
template <int kBits>
constexpr std::uint32_t bucket(std::uint32_t count) {
  const int dropped = std::max(static_cast<int>(std::bit_width(count)) - kBits - 1, 0);
  return (static_cast<std::uint32_t>(dropped) << kBits) + (count >> dropped);
}

// A trial counts as a failure until it is said to have succeeded, so nothing has to time out.
class Rates {
 public:
  explicit Rates(std::size_t max_bytes) : table_(max_bytes) {}

  // The prior counts for `weight` trials.
  float estimate(Context context, float prior, float weight) {
    const Entry* entry = find(context);
    if (entry == nullptr) return prior;
    return std::min((entry->successes + prior * weight) / (entry->trials + weight), 1.0F);
  }

  void attempt(Context context) {
    Entry* entry = find(context);
    if (entry == nullptr) entry = &replace(context);
    // Failures age the counts, so a rate near 1 is precise and yet falls fast when a phase ends.
    const bool failing = entry->trials - entry->successes >= KF("MF",32);
    if (entry->trials >= (failing ? KF("MT",128) : kMaxTrials)) {
      entry->trials /= 2;
      entry->successes /= 2;
    }
    entry->trials += 1;
  }

  void succeed(Context context) {
    if (Entry* entry = find(context)) entry->successes += 1;
  }

  void add_successes(Context context, std::uint32_t trials) {
    attempt(context);
    Entry& entry = *find(context);
    entry.trials += static_cast<float>(trials - 1);
    entry.successes += static_cast<float>(trials);
  }

  [[nodiscard]] std::size_t memory_bytes() const { return table_.memory_bytes(); }

 private:
  static constexpr float kMinTrials = 128;
  static constexpr float kMaxTrials = 4096;
  static constexpr float kMaxFailures = 32;

  struct Entry {
    Context context = 0;
    float trials = 0;
    float successes = 0;
  };
  struct Set {
    Entry newer;
    Entry older;
  };

  Entry* find(Context context) {
    Set& set = table_[std::uint64_t{context} << 32];
    if (set.newer.context == context) return &set.newer;
    return set.older.context == context ? &set.older : nullptr;
  }

  // The busier entry stays, but loses weight, so that a dead context leaves in the end.
  Entry& replace(Context context) {
    Set& set = table_[std::uint64_t{context} << 32];
    if (set.newer.trials > set.older.trials) set.older = set.newer;
    set.older.trials *= 0.9F;
    set.older.successes *= 0.9F;
    set.newer = {context};
    return set.newer;
  }

  HashedTable<Set> table_;
};

}  // namespace ff
