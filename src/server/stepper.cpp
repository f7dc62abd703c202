#include "server/stepper.h"

#include "protocol/state_layout.h"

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

void Stepper::expect(const Write& write, std::span<const PreparedWrite::Item> items) const {
  const Stepping& stepping = write.stepping.front();
  if (replica_.map().is_deleted(stepping.state)) return;
  const ByteLayout layout = stepping.state_shape.layout();
  for (const PreparedWrite::Item& item : items) {
    const BlockPatches& each = item.given;
    replica_.store.debts().expect(BlockKey{write.region, each.head.block});
    const auto offset = BlockStates(write.shape, stepping, each.head.block)
                            .find(read_head<PatchHead>(each.patches).offset);
    if (!offset) continue;
    const auto number = static_cast<std::uint32_t>(layout.block_of(*offset));
    const Block* block = replica_.store.find(each.head.shard, {stepping.state, number});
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
  const auto objection = repairer_.objection_to(shard, key, block);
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
        // No checksum guards the frame that stands for unwritten blocks.
        out = block.written()
                  ? std::copy_n(&replica_.store.frames().at(block.frame)[start], length, out)
                  : std::fill_n(out, length, std::byte{});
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
  std::optional<Reason> objection;
  gradients.for_each([&](const PatchHead& patch, Bytes /*gradient*/) {
    if (objection) return;
    const auto offset = states.find(patch.offset);
    objection = offset ? read_stored(stepping, gradients.head, *offset) : Reason::kInvalid;
    if (!objection) places_.push_back(state_at(*offset));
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

Stepper::Outcome Stepper::step(const Write& write, Block& block, PreparedWrite& prepared,
                               PreparedWrite::Item& item) {
  const Stepping& stepping = write.stepping.front();
  const BlockHead& head = item.given.head;
  const BlockKey key{write.region, head.block};
  owed_.clear();
  places_.clear();
  debts_.clear();
  std::optional<Reason> objection;
  if (write.makes_debts()) {
    const bool is_full = block.commit == kNoCommit && owes_much(key) && !trim_debts(key, block);
    objection = is_full ? Reason::kFull : read_states(write, item.given);
  }
  if (!objection) objection = objection_to(head.shard, key, block, item.built_on);
  if (objection) return {objection};
  prepared.revise_again(item, block, places_);
  for (const std::byte* place : places_) {
    owe({.block = key.block,
         .sequence = block.sequence + 1,
         .state = stepping.state,
         .length = static_cast<std::uint16_t>(stepping.terms.state_bytes()),
         .state_block_bytes = static_cast<std::uint16_t>(stepping.state_shape.block_bytes),
         .offset = states_begin_ + (place - states_.data())});
  }
  return {std::nullopt, debts_, owed_};
}

}  // namespace ff
