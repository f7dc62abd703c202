// A write and the reads that saw it must stand together in any valid order. Call them a group.
// Group A must precede group B if one of A's operations ended before one of B's started, and a
// history is linearizable exactly when no read precedes its own write and no two groups must each
// precede the other.
#include "checkers/linearizability.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "base/error.h"

namespace ff {
namespace {

using Operations = std::span<const HistoryEntry>;

constexpr Nanos kBeforeAll = std::numeric_limits<Nanos>::min();
constexpr HistoryEntry kInitialWrite{
    .start = kBeforeAll, .end = kBeforeAll, .kind = OperationKind::kWrite};

bool is_write(const HistoryEntry& operation) { return operation.kind >= OperationKind::kWrite; }

Nanos end_of(const HistoryEntry& operation) {
  return operation.kind == OperationKind::kUnknownWrite ? kNever : operation.end;
}

struct Group {
  const HistoryEntry* first_ended;
  const HistoryEntry* last_started;

  [[nodiscard]] Nanos first_end() const { return end_of(*first_ended); }
  [[nodiscard]] Nanos last_start() const { return last_started->start; }
};

// Calls `visit` on each longest run of operations that agree in `field`.
template <typename Field, typename Visit>
void for_each_run(Operations operations, Field HistoryEntry::*field, Visit visit) {
  for (auto begin = operations.begin(); begin != operations.end();) {
    const auto end = std::find_if(begin, operations.end(), [&](const HistoryEntry& other) {
      return other.*field != (*begin).*field;
    });
    visit(Operations(begin, end));
    begin = end;
  }
}

class Checker {
 public:
  void check_block(Operations operations) {
    groups_.clear();
    if (operations.front().value != 0) groups_.push_back({&kInitialWrite, &kInitialWrite});
    for_each_run(operations, &HistoryEntry::value, [&](Operations run) { add_group(run); });
    check_order();
  }

  Verdict take_verdict() { return std::move(verdict_); }

 private:
  // The run has one value, and its write, if there is one, comes first.
  void add_group(Operations run) {
    const HistoryEntry* write = run.front().value == 0 ? &kInitialWrite : nullptr;
    if (write == nullptr && is_write(run.front())) {
      write = &run.front();
      run = run.subspan(1);
    }
    if (!run.empty() && is_write(run.front())) {
      fail(FF_INVALID, "the value of this write is not unique: {}", describe(run.front()));
    }
    if (write == nullptr || write->kind == OperationKind::kRefusedWrite) {
      for (const HistoryEntry& read : run) report(read, "but no accepted write had that value");
      return;
    }
    Group group{write, write};
    for (const HistoryEntry& read : run) {
      if (read.end < write->start) {
        report(read, "before its write began: " + describe(*write));
        continue;
      }
      if (read.end < group.first_end()) group.first_ended = &read;
      if (read.start > group.last_start()) group.last_started = &read;
    }
    groups_.push_back(group);
  }

  void check_order() {
    std::ranges::sort(groups_, {}, &Group::first_end);
    latest_.clear();
    const Group* blamed = nullptr;
    for (const Group& newer : groups_) {
      // Of the earlier groups that must precede this one, the one that was still read last.
      const auto earlier = std::span(groups_).first(latest_.size());
      const auto after =
          std::ranges::lower_bound(earlier, newer.last_start(), {}, &Group::first_end);
      const Group* older =
          after == earlier.begin() ? nullptr : latest_[after - earlier.begin() - 1];
      if (older != nullptr && older != blamed && older->last_start() > newer.first_end()) {
        blamed = older;
        report(*older->last_started,
               "after another value replaced it: " + describe(*newer.first_ended));
      }
      const bool is_latest = latest_.empty() || newer.last_start() > latest_.back()->last_start();
      latest_.push_back(is_latest ? &newer : latest_.back());
    }
  }

  void report(const HistoryEntry& read, const std::string& why) {
    ++(read.kind == OperationKind::kAudit ? verdict_.lost_writes : verdict_.wrong_reads);
    if (verdict_.explanations.size() < Verdict::kMaxExplanations) {
      verdict_.explanations.push_back(describe(read) + ", " + why);
    }
  }

  Verdict verdict_;
  std::vector<Group> groups_;
  std::vector<const Group*> latest_;  // For each prefix of groups_, the one with the last start.
};

}  // namespace

Verdict check_linearizable(std::vector<HistoryEntry> history) {
  std::ranges::sort(history, {}, [](const HistoryEntry& operation) {
    return std::tuple(operation.key.bits(), operation.value, !is_write(operation));
  });
  Checker checker;
  for_each_run(history, &HistoryEntry::key, [&](Operations block) { checker.check_block(block); });
  return checker.take_verdict();
}

std::string describe(const HistoryEntry& operation) {
  static constexpr std::array kVerbs{"read", "audited", "wrote", "may have written",
                                     "was refused writing"};
  return fmt::format("client {} {} {} in block {}:{} from {} to {} ns", operation.client,
                     kVerbs[static_cast<std::size_t>(operation.kind)], operation.value,
                     operation.key.region, operation.key.block, operation.start, operation.end);
}

}  // namespace ff
