#include "sim/faults/step_program.h"

namespace ff::sim {
namespace {

constexpr std::uint32_t kRows = StepLedger::kRows;
constexpr std::uint32_t kAllRows = (1U << kRows) - 1;
constexpr std::uint32_t kBlockRows = kShortBlockBytes / sizeof(StepLedger::Row);
constexpr std::uint32_t kExtentRows = kExtentBlocks * kBlockRows;
constexpr std::uint32_t kStateBlocks = kExtentRows * sizeof(float) / kShortBlockBytes;

constexpr InlineStates kInline{sizeof(StepLedger::Row), sizeof(float)};

struct Place {
  BlockKey key;
  std::uint16_t offset = 0;
};

// Half of them are in each of two extents. Two blocks of rows share one of states, or else each
// block has one row and its state.
std::uint32_t id_of(std::uint32_t row, std::uint32_t extent_rows = kExtentRows) {
  return row / (kRows / 2) * extent_rows + row % (kRows / 2);
}
Place place_at(const RegionInfo& region, std::uint32_t offset) {
  return {{region.id, offset / region.block_bytes},
          static_cast<std::uint16_t>(offset % region.block_bytes)};
}
std::uint32_t row_offset(const RegionInfo& table, std::uint32_t row) {
  return id_of(row, kExtentBlocks * table.block_bytes / kInline.row_bytes) * kInline.row_bytes;
}
std::uint32_t state_offset(std::uint32_t row) {
  return kShortBlockBytes + id_of(row) * sizeof(float);
}
Place row_place(const StepLedger& ledger, std::uint32_t row) {
  return place_at(ledger.table, row_offset(ledger.table, row));
}
Place state_place(const StepLedger& ledger, std::uint32_t row) {
  if (!ledger.state.inline_states) return place_at(ledger.state, state_offset(row));
  const auto [key, offset] = row_place(ledger, row);
  return {key, static_cast<std::uint16_t>(kInline.offset_for(offset, ledger.table.block_bytes))};
}

StepLedger create_ledger(Stage& stage) {
  const bool is_inline = stage.habits.keeps_states_inline;
  RegionInfo table = stage.create_region(RegionKind::kShared, 2 * kExtentBlocks);
  table.block_bytes = table.first_block_bytes = is_inline ? kInline.row_bytes : kShortBlockBytes;
  table.size_bytes = row_offset(table, kRows);
  if (is_inline) table.inline_states = kInline;
  RegionInfo state = table;
  state.id = stage.cluster.create_region();
  state.size_bytes = is_inline ? table.first_block_bytes : state_offset(kRows);
  state.hashed_as = state.state_of = table.id;
  if (!is_inline) state.extents = {kStateBlocks, 1 + kStateBlocks};
  return {table, state};
}

}  // namespace

StepProgram::StepProgram(Stage& stage, NodeHost& node, std::uint64_t seed)
    : stage_(stage), node_(node), random_(seed) {
  if (!stage.habits.takes_steps) return;
  if (!stage.steps) stage.steps = create_ledger(stage);
  due_ = 0;
}

void StepProgram::audit() {
  if (!stage_.steps) return;
  lost_rows_ = 0;
  const auto compare = [&] {
    for (std::uint32_t row = 0; row < kRows; ++row) {
      audits_.push_back({Task::Kind::kReadRow, row, true});
      audits_.push_back({Task::Kind::kReadState, row, true});
    }
  };
  compare();
  audits_.push_back({Task::Kind::kStep, kAllRows, true});
  compare();
}

void StepProgram::think() {
  const Nanos most = stage_.habits.think_ns;
  const Nanos gap = audits_.empty() ? kPollNs : kMillisecond;
  due_ = node_.host().now() + (is_winding_down_ ? gap : spread(random_, most / 256, most));
}

void StepProgram::advance(Nanos now) {
  if (now < due_) return;
  think();
  if (doing_) due_ = now + kPollNs;
  if (doing_ && doing_->kind != Task::Kind::kReadSums && !job_->agent_is_alive()) {
    complete(0, FF_WRITE_UNKNOWN, {});
  }
  if (doing_ || !node_.host().is_running()) return;
  if (!job_ || !job_->agent_is_alive()) {
    library_.reset();
    job_ = std::make_unique<Attachment>(node_, 1, 8, FF_PREFETCH_OFF, *this);
    library_ = std::make_unique<Library>(node_, *job_);
    job_->open(stage_.steps->table);
    job_->open(stage_.steps->state);
  }
  if (!audits_.empty()) {
    const Task task = audits_.front();
    audits_.pop_front();
    begin(task);
  } else if (const auto row = std::exchange(row_just_read_, std::nullopt)) {
    if (!is_winding_down_) begin({Task::Kind::kReadState, *row});
  } else if (!is_winding_down_) {
    using enum Task::Kind;
    const Task::Kind kind = one_of(random_, {kStep, kStep, kReadRow, kReadState, kReadSums});
    const bool is_of_many = kind == kStep || kind == kReadSums;
    begin({kind, static_cast<std::uint32_t>(is_of_many ? random_.between(1, kAllRows)
                                                       : random_.below(kRows))});
  }
}

void StepProgram::begin(const Task& task) {
  doing_ = task;
  const Nanos most = stage_.habits.timeout_ns;
  const Nanos timeout_ns = task.is_audit ? kPatientNs : spread(random_, most / 8, most);
  if (task.kind == Task::Kind::kStep) return step(task.rows, timeout_ns);
  if (task.kind == Task::Kind::kReadSums) return read_sums(task.rows, timeout_ns);
  const StepLedger& ledger = *stage_.steps;
  least_steps_ = std::max(ledger.acknowledged[task.rows], ledger.seen[task.rows]);
  const bool is_row = task.kind == Task::Kind::kReadRow;
  job_->read(0, (is_row ? row_place : state_place)(ledger, task.rows).key, timeout_ns);
}

std::vector<std::byte> StepProgram::draw_vectors(std::vector<std::vector<VectorNumber>>& lists) {
  constexpr std::array kValues{1.0F, 0.5F, 3.0F, -2.0F};
  const std::size_t turn = random_.below(kValues.size());
  const auto number = [&](std::size_t at) -> VectorNumber { return (at + turn) % kValues.size(); };
  lists = {{number(0)}, {number(1), number(1)}, {number(2), number(3)}};
  std::array<StepLedger::Row, kValues.size()> vectors{};
  for (std::size_t at = 0; at < kValues.size(); ++at) vectors[number(at)].fill(kValues[at]);
  std::vector<std::byte> bytes;
  append_head(bytes, vectors);
  append_head(bytes, vectors_checksum(bytes));
  return bytes;
}

void StepProgram::step(std::uint32_t rows, Nanos timeout_ns) {
  StepLedger& ledger = *stage_.steps;
  std::vector<std::vector<VectorNumber>> lists;
  const auto vectors = one_in(random_, 2) ? draw_vectors(lists) : std::vector<std::byte>();
  // Sections that share vectors also share their sending.
  std::vector<std::vector<std::byte>> piles(vectors.empty() ? 1 : 2);
  const std::uint32_t block_rows = ledger.table.block_bytes / sizeof(StepLedger::Row);
  for (std::uint32_t first = 0; first < kRows; first += block_rows) {
    const BlockKey key = row_place(ledger, first).key;
    std::vector<std::byte> own;
    for (std::uint32_t row = first; row < first + block_rows; ++row) {
      if ((rows >> row & 1) == 0) continue;
      ++ledger.begun[row];
      const std::uint16_t offset = row_place(ledger, row).offset;
      const Bytes gradient = lists.empty()
                                 ? Bytes(std::as_bytes(std::span(StepLedger::kGradient)))
                                 : std::as_bytes(std::span(lists[random_.below(lists.size())]));
      append_head(own, PatchHead{offset, static_cast<std::uint16_t>(gradient.size()),
                                 patch_checksum(key, PatchOp::kStep, offset, gradient)});
      own.insert(own.end(), gradient.begin(), gradient.end());
    }
    const BlockHead head{.block = key.block, .bytes = static_cast<std::uint16_t>(own.size())};
    if (!own.empty()) BlockPatches{head, own}.append_to(piles[key.block % piles.size()]);
  }
  const SectionHead head{.region = ledger.table.id,
                         .op = PatchOp::kStep,
                         .role = vectors.empty() ? SectionRole::kPlain : SectionRole::kUsesVectors,
                         .state = ledger.state.full_id(),
                         .terms = StepLedger::kTerms};
  std::vector<Section> sections;
  for (const Bytes pile : piles) {
    if (!pile.empty()) sections.push_back({head, pile, vectors});
  }
  const Nanos clock = node_.host().clock();
  batches_.write(*job_, {.deadline = clock + timeout_ns}, sections, clock);
}

// The first bag has all the rows, and the second some of them.
void StepProgram::read_sums(std::uint32_t rows, Nanos timeout_ns) {
  const StepLedger& ledger = *stage_.steps;
  sums_ = {};
  for (std::uint32_t row = 0; row < kRows; ++row) {
    if ((rows >> row & 1) == 0) continue;
    sums_.places.push_back(sums_.rows.size());
    sums_.rows.push_back(row);
    sums_.ids.push_back(row_offset(ledger.table, row));
    sums_.least_steps.push_back(std::max(ledger.acknowledged[row], ledger.seen[row]));
  }
  sums_.starts[1] = sums_.places.size();
  for (std::uint32_t place = 0; place < sums_.rows.size(); ++place) {
    if (one_in(random_, 4)) sums_.places.push_back(place);
  }
  sums_.starts[2] = sums_.places.size();
  sums_.places.resize(sums_.places.size() + kRowsAhead);
  const BagPart bags{
      {.region = &ledger.table,
       .row_bytes = sizeof(StepLedger::Row),
       .ids = sums_.ids,
       .is_uncached = one_in(random_, 2)},
      {.places = sums_.places.data(),
       .starts = sums_.starts.data(),
       .bags = sums_.found.size(),
       .width = StepLedger::kTerms.columns},
      FF_FLOAT32,
      {std::as_writable_bytes(std::span(sums_.found)).data(), sizeof(StepLedger::Row)}};
  const auto on_sums = [this](ff_status status, const BagReading& reading) {
    stage_.marks["rows added up at servers"] += reading.summed_rows();
    if (status == FF_OK && !reading.has_declined()) check_sums();
    complete(0, status, {});
  };
  library_->read({.timeout_ns = timeout_ns,
                  .preemption = [this] { return stage_.preemption(random_); },
                  .bags = {bags},
                  .on_sums = on_sums});
}

// One step of a row moves a sum by far more than its rounding.
void StepProgram::check_sums() {
  constexpr double kRounding = 1e-3;
  for (std::size_t bag = 0; bag < sums_.found.size(); ++bag) {
    double highest = kRounding;
    double lowest = -kRounding;
    for (std::uint32_t at = sums_.starts[bag]; at < sums_.starts[bag + 1]; ++at) {
      highest += StepLedger::weight_after(sums_.least_steps[sums_.places[at]]);
      lowest += StepLedger::weight_after(stage_.steps->begun[sums_.rows[sums_.places[at]]]);
    }
    for (const float sum : sums_.found[bag]) {
      if (sum >= lowest && sum <= highest) continue;
      fail(FF_INTERNAL, "a sum of rows is {}, and not from {} to {}", sum, lowest, highest);
    }
  }
}

void StepProgram::check(const Task& task, Bytes block) {
  const std::uint32_t row = task.rows;
  std::uint32_t most = stage_.steps->begun[row];
  std::optional<std::uint32_t> steps;
  if (task.kind == Task::Kind::kReadRow) {
    const auto weight =
        read_head<StepLedger::Row>(block.subspan(row_place(*stage_.steps, row).offset));
    steps = StepLedger::steps_to(weight, most);
    if (task.is_audit) audited_steps_ = steps;
  } else {
    steps = read_head<float>(block.subspan(state_place(*stage_.steps, row).offset));
    if (audited_steps_) least_steps_ = most = *audited_steps_;
  }
  if (!steps) fail(FF_INTERNAL, "no serial order of steps gives the weight of row {}", row);
  if (*steps < least_steps_ || *steps > most) {
    fail(FF_INTERNAL, "the {} of row {} has had {} steps, and not from {} to {}",
         task.kind == Task::Kind::kReadRow ? "weight" : "state", row, *steps, least_steps_, most);
  }
  stage_.steps->seen[row] = std::max(stage_.steps->seen[row], *steps);
}

void StepProgram::complete(std::uint64_t /*token*/, ff_status status, Bytes data) {
  if (!doing_) fail(FF_INTERNAL, "an operation was answered twice");
  const Task task = *std::exchange(doing_, std::nullopt);
  const bool is_step = task.kind == Task::Kind::kStep;
  if (task.is_audit && !is_step && status == FF_DATA_LOST) lost_rows_ |= 1U << task.rows;
  // A retry that finds its row lost is reported as unknown, and a move of shards makes one.
  const bool is_refused_retry = status == FF_WRITE_UNKNOWN && task.is_audit && is_step &&
                                (task.rows & lost_rows_) != 0 && job_->agent_is_alive();
  if (is_refused_retry) ++stage_.marks["steps on lost rows in doubt"];
  if (status != FF_OK && !is_refused_retry && !stage_.excuses(status, task.is_audit)) {
    fail(status, "status {}, for steps on rows {}", static_cast<int>(status), task.rows);
  }
  if (task.kind == Task::Kind::kReadRow) audited_steps_.reset();
  if (is_step) {
    stage_.note(node_.host().now(), "node {} steps rows {:08b}: status {}", node_.options().id,
                task.rows, static_cast<int>(status));
    ++stage_.marks[status == FF_OK ? "steps" : "failed steps"];
    if (status != FF_OK) audits_.clear();
    for (std::uint32_t row = 0; row < kRows && status == FF_OK; ++row) {
      stage_.steps->acknowledged[row] += task.rows >> row & 1;
    }
  } else if (status == FF_OK && task.kind != Task::Kind::kReadSums) {
    check(task, data);
  }
  think();
  // The worst time to read a state is just after its row has shown a step.
  if (task.kind == Task::Kind::kReadRow && !task.is_audit && one_in(random_, 2)) {
    row_just_read_ = task.rows;
    due_ = node_.host().now() + 1;
  }
}

}  // namespace ff::sim
