#include "workload/trace.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "workload/text_file.h"

namespace ff {
namespace {

constexpr std::uint64_t kMaxThinkNs = 3600 * kSecond;
// A few rows are replayed as their blocks: at most one access in so many.
constexpr std::size_t kAccessesPerRow = 10;
constexpr std::size_t kAbsent = std::numeric_limits<std::size_t>::max();

enum Column : std::uint8_t { kOp, kRegion, kBlock, kThinkNs, kStream };
constexpr std::array<std::string_view, 5> kColumnNames = {"op", "region", "block", "think_ns",
                                                          "stream"};

class TraceReader {
 public:
  TraceReader(const std::filesystem::path& file, std::vector<RegionSpec>& regions)
      : path_(file.string()),
        file_(file, ",;\t"),
        regions_(regions),
        finds_regions_(regions.empty()) {
    for (std::size_t i = 0; i < regions.size(); ++i) region_indexes_[regions[i].name] = i;
    columns_.fill(kAbsent);
  }

  Trace read() {
    read_header();
    Trace trace;
    while (file_.next_row()) read_row(trace);
    if (row_accesses_ * kAccessesPerRow > trace.size()) {
      fail(FF_INVALID,
           "{}: {} of its {} accesses are of rows (op g or s). A replay moves whole blocks, one at "
           "a time, so its figures would say nothing of this job: time the job itself, with "
           "prefetching on and off",
           path_, row_accesses_, trace.size());
    }
    return trace;
  }

 private:
  void read_header() {
    constexpr std::string_view kExpected = "the header is op,region,block,think_ns[,stream]";
    if (!file_.next_row()) file_.reject("the trace is empty: {}", kExpected);
    for (std::size_t i = 0; i < file_.fields().size(); ++i) {
      const std::string name = absl::AsciiStrToLower(std::string(file_.fields()[i]));
      const std::size_t column = std::ranges::find(kColumnNames, name) - kColumnNames.begin();
      if (column == kColumnNames.size()) continue;
      if (columns_[column] != kAbsent) file_.reject("column '{}' appears twice", name);
      columns_[column] = i;
    }
    for (const Column column : {kOp, kRegion, kBlock, kThinkNs}) {
      if (columns_[column] == kAbsent) {
        file_.reject("column '{}' is missing: {}", kColumnNames[column], kExpected);
      }
    }
    width_ = file_.fields().size();
  }

  void read_row(Trace& trace) {
    for (std::size_t i = width_; i < file_.fields().size(); ++i) {
      if (!file_.fields()[i].empty()) file_.reject("the row has more fields than the header");
    }
    Step step;
    step.op = read_op();
    step.region = read_region();
    RegionSpec& region = regions_[step.region];
    const std::uint64_t block = file_.number(columns_[kBlock], "block");
    if (finds_regions_) {
      if (block >= kMaxScenarioBlocks) file_.reject("block {} is beyond any region", block);
      region.blocks = std::max(region.blocks, block + 1);
      region.sealed = region.sealed && step.op != Op::kWrite;
    }
    if (block >= region.blocks) {
      file_.reject("block {} is out of range: region '{}' has {} blocks", block, region.name,
                   region.blocks);
    }
    if (step.op == Op::kWrite && region.sealed) {
      file_.reject("cannot write to region '{}': it is sealed", region.name);
    }
    step.block = static_cast<std::uint32_t>(block);
    // A table's header is in its first block, and every job reads it as rows.
    if (block != 0 && is_of_rows()) ++row_accesses_;
    step.stream = read_stream();
    const std::uint64_t think_ns = file_.number(columns_[kThinkNs], "think_ns");
    if (think_ns > kMaxThinkNs) file_.reject("think_ns {} is more than an hour", think_ns);
    append_step(trace, step, static_cast<Nanos>(think_ns));
  }

  [[nodiscard]] std::string_view text(Column column) const {
    return columns_[column] < file_.fields().size() ? file_.fields()[columns_[column]] : "";
  }

  [[nodiscard]] char op_letter() const {
    const std::string_view op = text(kOp);
    return op.size() == 1 ? absl::ascii_tolower(op.front()) : '\0';
  }

  [[nodiscard]] bool is_of_rows() const { return op_letter() == 'g' || op_letter() == 's'; }

  Op read_op() {
    const char letter = op_letter();
    if (letter == 'r' || letter == 'g') return Op::kRead;
    if (letter == 'w' || letter == 's') return Op::kWrite;
    file_.reject("op must be r or w, not {}", excerpt(text(kOp)));
  }

  std::size_t read_region() {
    const std::string_view name = text(kRegion);
    if (name.empty()) file_.reject("region is missing");
    const auto found = region_indexes_.find(absl::string_view(name.data(), name.size()));
    if (found != region_indexes_.end()) return found->second;
    if (!finds_regions_) file_.reject("unknown region {}", excerpt(name));
    if (regions_.size() == kMaxScenarioRegions) {
      file_.reject("a scenario has {} regions at most", kMaxScenarioRegions);
    }
    regions_.push_back({.name = std::string(name), .sealed = true});
    return region_indexes_[regions_.back().name] = regions_.size() - 1;
  }

  // A stream is only a label, so large ones, such as thread ids, are hashed to fit.
  [[nodiscard]] std::uint32_t read_stream() const {
    if (text(kStream).empty()) return 0;
    const std::uint64_t stream = file_.number(columns_[kStream], "stream");
    return stream >> kStreamBits == 0 ? stream : mix(stream) >> (64 - kStreamBits);
  }

  std::string path_;
  TextFile file_;
  std::vector<RegionSpec>& regions_;
  bool finds_regions_;
  absl::flat_hash_map<std::string, std::size_t> region_indexes_;
  std::array<std::size_t, kColumnNames.size()> columns_{};
  std::size_t width_ = 0;
  std::size_t row_accesses_ = 0;
};

}  // namespace

void append_step(Trace& trace, Step step, Nanos think_ns) {
  constexpr std::uint32_t kMaxStepNs = std::numeric_limits<std::uint32_t>::max();
  for (; think_ns > kMaxStepNs; think_ns -= kMaxStepNs) {
    trace.push_back(Step{.think_ns = kMaxStepNs, .op = Op::kThink});
  }
  step.think_ns = static_cast<std::uint32_t>(think_ns);
  trace.push_back(step);
}

Trace read_trace(const std::filesystem::path& file, std::vector<RegionSpec>& regions) {
  return TraceReader(file, regions).read();
}

std::uint64_t count_footprint(const Trace& trace) {
  absl::flat_hash_set<BlockKey> blocks;
  for (const Step& step : trace) {
    if (step.is_access()) blocks.insert(step.key());
  }
  return blocks.size();
}

}  // namespace ff
