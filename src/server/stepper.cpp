#include "server/stepper.h"

#include "protocol/state_layout.h"
#include "protocol/step_rules.h"

namespace ff {
namespace {

// Each step reads all of its block's debts, and a whole copy carries them.
constexpr std::size_t kMuchDebtBytes = std::size_t{32} << 10;
// Far above one debt for each row and rule.
constexpr std::size_t kMostDebtBytes = std::size_t{1} << 20;

bool fits(const RegionShape& shape, std::size_t block_bytes) {
  return shape.block_bytes != 0 && shape.block_bytes <= block_bytes &&
         shape.first_block_bytes <= block_bytes;
}

// A program could claim rows of another width. Debts that overlapped could never be paid, and would
// take memory that no quota counts.
bool are_laid_out_alike(Bytes debts, const Stepping& stepping, const BlockStates& states) {
  const auto length = static_cast<std::int64_t>(stepping.terms.state_bytes());
  const auto stride = static_cast<std::int64_t>(state_stride(stepping.terms));
  while (const auto debt = take_debt(debts)) {
    const DebtHead& head = debt->head;
    const bool is_alike = head.length == length && head.offset >= states.begin() &&
                          head.offset < states.end() && (states.end() - head.offset) % stride == 0;
    if (head.state == stepping.state && !is_alike) return false;
  }
  return true;
}

// Writes a patch that sets these bytes, once `change` has had them. Returns its end.
std::byte* put_patch(std::byte* out, BlockKey key, std::size_t offset, Bytes old,
                     const auto& change) {
  std::byte* const bytes = out + sizeof(PatchHead);
  std::memcpy(bytes, old.data(), old.size());
  change(bytes);
  const PatchHead head{static_cast<std::uint16_t>(offset), static_cast<std::uint16_t>(old.size()),
                       patch_checksum(key, PatchOp::kSet, offset, {bytes, old.size()})};
  std::memcpy(out, &head, sizeof head);
  return bytes + old.size();
}

}  // namespace

bool has_sound_stepping(const Write& write, const ServerOptions& options) {
  if (write.op != PatchOp::kStep) return write.stepping.empty();
  if (write.stepping.size() != 1 || write.wants_cache || write.wants_receipts) return false;
  const auto& [terms, state, shape, extents, inline_states, bags] = write.stepping.front();
  if (!terms.is_sound() || terms.input_bytes() == 0 ||
      !fits(write.shape, options.block_bytes_of(write.region))) {
    return false;
  }
  if (terms.state_bytes() == 0) return state == 0 && !inline_states;
  if (state == 0 || state == write.region) return false;
  if (inline_states) {
    return inline_states.row_bytes == terms.row_bytes() &&
           inline_states.state_bytes == terms.state_bytes();
  }
  return extents.is_sound() && fits(shape, options.block_bytes_of(state)) &&
         shape.first_block_bytes == options.block_bytes_of(state);
}

std::size_t state_bytes_for(const Write& write, std::size_t patch_bytes) {
  if (write.stepping.empty() || write.stepping.front().state == 0) return 0;
  const StepTerms& terms = write.stepping.front().terms;
  const std::size_t rows = patch_bytes / (sizeof(PatchHead) + terms.input_bytes());
  const std::size_t debt_bytes = write.makes_debts() ? sizeof(DebtHead) + terms.state_bytes() : 0;
  return rows * (sizeof(PatchHead) + terms.state_bytes() + debt_bytes);
}

void Stepper::expect(const Write& write, Bytes gradients) {
  const Stepping& stepping = write.stepping.front();
  patches_.reserve(gradients.size() +
                   (stepping.inline_states ? state_bytes_for(write, gradients.size()) : 0));
  if (!write.makes_debts() || replica_.map().is_deleted(stepping.state)) return;
  const ByteLayout layout = stepping.state_shape.layout();
  for (PatchReader reader(gradients); const auto each = reader.next();) {
    replica_.store.debts().expect(BlockKey{write.region, each->head.block});
    const auto offset = BlockStates(write.shape, stepping, each->head.block)
                            .find(read_head<PatchHead>(each->patches).offset);
    if (!offset) continue;
    const auto number = static_cast<std::uint32_t>(layout.block_of(*offset));
    const Block* block = replica_.store.find(each->head.shard, {stepping.state, number});
    if (block == nullptr) continue;
    const std::uint16_t start = (*offset - layout.start_of(number)) / kSectorBytes * kSectorBytes;
    const Bytes rest = replica_.store.frames().at(block->frame).subspan(start);
    expect_bytes(
        rest.first(std::min(rest.size(), std::max(stepping.terms.state_bytes(), kSectorBytes))));
    replica_.sums.expect(block->frame, {.offset = start});
  }
}

bool Stepper::owes_much(BlockKey key) const {
  return replica_.store.debts().of(key).size() > kMuchDebtBytes;
}

bool Stepper::trim_debts(BlockKey key, const Block& block) {
  BlockDebts& debts = replica_.store.debts();
  if (!block.doubtful) debts.make_due(key, block.sequence);
  debts.drop_outdated(key, replica_.map());
  return debts.of(key).size() <= kMostDebtBytes;
}

std::optional<Reason> Stepper::objection_to(ShardId shard, BlockKey key, Block& block,
                                            SectorSums::Sectors sectors) {
  if (!block.written()) {
    if (replica_.map().is_lost(shard, key)) return Reason::kLost;
    return replica_.refusal_of_new_block(shard);
  }
  if (!block.is_damaged && replica_.store.match_sums(key, block, sectors)) return std::nullopt;
  const Bytes bytes = replica_.store.frames().at(block.frame);
  const auto objection = mender_.objection_to(shard, key, block);
  if (!objection) replica_.store.offer_sums(key, block, block.state, bytes);
  return objection;
}

std::optional<Reason> Stepper::read_stored(const Stepping& stepping, const BlockHead& rows,
                                           std::int64_t offset) {
  const ShardId shard = rows.shard;
  std::optional<Reason> objection;
  std::byte* out = state_at(offset);
  stepping.state_shape.layout().for_each_part(
      offset, stepping.terms.state_bytes(),
      [&](std::uint32_t number, std::size_t start, std::size_t length) {
        const BlockKey key{stepping.state, number};
        Block& block = replica_.store.at(shard, key);
        owed_.push_back({&block, number, rows.epoch, shard});
        if (!objection && block.is_draining) {
          draining_ = owed_.back();
          objection = Reason::kRetry;
        }
        if (!objection)
          objection = objection_to(shard, key, block, SectorSums::covering(start, length));
        out = std::copy_n(&replica_.store.frames().at(block.frame)[start], length, out);
      });
  return objection;
}

std::optional<Reason> Stepper::read_owed(RegionId state, BlockKey key) {
  for (Bytes rest = replica_.store.debts().of(key); const auto debt = take_debt(rest);) {
    if (!debt->is_intact()) return Reason::kCorrupt;
    if (debt->head.state == state)
      std::copy_n(debt->bytes().data(), debt->head.length, state_at(debt->head.offset));
  }
  return std::nullopt;
}

// A state's block may be doubtful. It is right even so for each row that is not owed to it.
std::optional<Reason> Stepper::read_states(const Write& write, const BlockPatches& gradients) {
  const Stepping& stepping = write.stepping.front();
  const BlockStates states(write.shape, stepping, gradients.head.block);
  states_begin_ = states.begin();
  states_.resize(states.end() - states_begin_);
  offsets_.clear();
  std::optional<Reason> objection;
  gradients.for_each([&](const PatchHead& patch, Bytes /*gradient*/) {
    if (objection) return;
    const auto offset = states.find(patch.offset);
    objection = offset ? read_stored(stepping, gradients.head, offsets_.emplace_back(*offset))
                       : Reason::kInvalid;
  });
  const BlockKey key{write.region, gradients.head.block};
  const Bytes owed = replica_.store.debts().of(key);
  if (objection || owed.empty()) return objection;
  return are_laid_out_alike(owed, stepping, states) ? read_owed(stepping.state, key)
                                                    : Reason::kInvalid;
}

void Stepper::owe(DebtHead head) {
  const std::size_t start = debts_.size();
  append_head(debts_, head);
  debts_.insert(debts_.end(), state_at(head.offset), state_at(head.offset) + head.length);
  head.crc = Debt{head, Bytes(debts_).subspan(start)}.checksum();
  std::memcpy(&debts_[start], &head.crc, sizeof head.crc);
}

// Short states share a patch with their neighbours, since each patch has a price of its own.
std::optional<Reason> Stepper::find_inline_states(const Write& write, const BlockPatches& gradients,
                                                  SectorSums::Sectors& sectors) {
  const InlineStates& states = write.stepping.front().inline_states;
  const std::uint32_t rows_end =
      gradients.head.block == 0 ? write.shape.first_block_bytes : write.shape.block_bytes;
  const std::size_t block_bytes = replica_.options.block_bytes_of(write.region);
  bool fits = true;
  offsets_.clear();
  gradients.for_each([&](const PatchHead& patch, Bytes /*gradient*/) {
    const std::uint32_t offset = states.offset_for(patch.offset, rows_end);
    const std::size_t end = offset + states.state_bytes;
    fits = fits && patch.offset + states.row_bytes <= rows_end && end <= block_bytes;
    if (!fits) return;
    offsets_.push_back(offset);
    if (inline_runs_.empty() ||
        offset > inline_runs_.back().offset + inline_runs_.back().length + kCacheLine) {
      inline_runs_.push_back({.offset = static_cast<std::uint16_t>(offset)});
    }
    Piece& run = inline_runs_.back();
    run.length = static_cast<std::uint16_t>(end - run.offset);
    sectors |= SectorSums::covering(run.offset, run.length);
  });
  states_begin_ = 0;
  states_.resize(block_bytes);
  return fits ? std::nullopt : std::optional(Reason::kInvalid);
}

Stepper::Outcome Stepper::step(const Write& write, Block& block, const BlockPatches& gradients) {
  const Stepping& stepping = write.stepping.front();
  const StepTerms& terms = stepping.terms;
  const BlockKey key{write.region, gradients.head.block};
  // A state is set by a new version of its row's block too, which needs some patch.
  const std::size_t length = terms.sets_state != 0 ? 1 : terms.row_bytes();
  const std::size_t block_bytes = replica_.options.block_bytes_of(key.region);
  SectorSums::Sectors sectors = 0;
  std::size_t end = 0;
  gradients.for_each([&](const PatchHead& patch, Bytes gradient) {
    const bool is_next = patch.offset >= end && gradient.size() == terms.input_bytes();
    end = is_next ? patch.offset + terms.row_bytes() : SIZE_MAX;
    if (end <= block_bytes) sectors |= SectorSums::covering(patch.offset, length);
  });
  if (end > block_bytes) return {Reason::kInvalid};
  if (stepping.state != 0 && replica_.map().is_deleted(stepping.state)) return {Reason::kDeleted};
  owed_.clear();
  inline_runs_.clear();
  std::optional<Reason> objection;
  if (stepping.inline_states) {
    objection = find_inline_states(write, gradients, sectors);
  } else if (stepping.state != 0) {
    const bool is_full = block.commit == kNoCommit && owes_much(key) && !trim_debts(key, block);
    objection = is_full ? Reason::kFull : read_states(write, gradients);
  }
  if (!objection) objection = objection_to(gradients.head.shard, key, block, sectors);
  if (objection) return {objection};

  const Bytes rows = replica_.store.frames().at(block.frame);
  for (const Piece run : inline_runs_)
    std::memcpy(state_at(run.offset), &rows[run.offset], run.length);
  std::byte* next = made_.data() + sizeof(BlockHead);
  debts_.clear();
  auto offset = offsets_.begin();
  gradients.for_each([&](const PatchHead& patch, Bytes gradient) {
    const std::int64_t state = stepping.state != 0 ? *offset++ : states_begin_;
    next =
        put_patch(next, key, patch.offset, rows.subspan(patch.offset, length),
                  [&](std::byte* row) { step_row(terms, gradient.data(), row, state_at(state)); });
    if (!write.makes_debts()) return;
    owe({.block = key.block,
         .sequence = block.sequence + 1,
         .state = stepping.state,
         .length = static_cast<std::uint16_t>(terms.state_bytes()),
         .state_block_bytes = static_cast<std::uint16_t>(stepping.state_shape.block_bytes),
         .offset = state});
  });
  for (const Piece run : inline_runs_)
    next = put_patch(next, key, run.offset, {state_at(run.offset), run.length},
                     [](std::byte* /*bytes*/) {});
  const Bytes made(made_.data(), next);
  BlockHead head = gradients.head;
  head.bytes = static_cast<std::uint16_t>(made.size() - sizeof head);
  std::memcpy(made_.data(), &head, sizeof head);
  patches_.insert(patches_.end(), made.begin(), made.end());
  return {std::nullopt, {head, made.subspan(sizeof head)}, debts_, owed_};
}

}  // namespace ff
