#include "table/restored_table.h"

#include <numeric>

#include "client/inline_states.h"
#include "client/state_names.h"
#include "client/step_terms_of.h"
#include "protocol/restore_plan.h"
#include "protocol/state_layout.h"
#include "table/table_reading.h"

namespace ff {
namespace {

// Whole extents, so that no block of a state has rows of two such parts.
constexpr std::uint64_t kBlocksAtOnce = std::uint64_t{64} * kExtentBlocks;

// An append makes room before it changes the header.
bool holds_rows_of(ff_region& table, const NpyHeader& header) {
  const auto holds = [&] {
    return header.rows <= (table.handle->size_bytes - header.text.size()) / header.row_bytes;
  };
  if (!holds()) require_ok(ff_refresh_to(&table, UINT64_MAX));
  return holds();
}

bool is_inline(const ff_region* state) {
  return state != nullptr && static_cast<bool>(state->handle->info().inline_states);
}

std::uint32_t add_handle(std::vector<std::uint64_t>& handles, const ff_region& region) {
  handles.push_back(region.handle->number);
  return static_cast<std::uint32_t>(handles.size() - 1);
}

}  // namespace

RestoredTable::RestoredTable(const ff_restore_part& part, RestoreTime time)
    : table_(*part.region), saved_(*part.saved) {
  if (time == RestoreTime::kNow) table_.handle->check_writable();
  if (info().kind == RegionKind::kSealed) refuse("it is to be sealed");
  if (info().state_of != 0) refuse("an optimizer's state is restored only with its table");
  if (time == RestoreTime::kNow) rebuilding_ = keyed::Rebuilding::of(table_, saved_);
  if (!rebuilding_) by_key_ = keyed::Restoring::of(table_, saved_);
  if (by_key_ || rebuilding_) {
    const std::size_t row_bytes = by_key_ ? by_key_->row_bytes() : rebuilding_->row_bytes();
    describe_rows({&table_, &saved_, keyed::kHeaderBytes, row_bytes, sizeof(float)});
    return;
  }
  read_headers(part);
  describe_rows(part);
}

bool RestoredTable::needs_replacing(const ff_restore_part& part) {
  ff_region& table = *part.region;
  const RegionInfo& info = table.handle->info();
  if (!info.writable || are_related(info, part.saved->handle->info())) return false;
  const ff_status status = probe(table, 1, Probing::kEachBlock);
  if (!is_loss(status)) require_ok(status);
  return is_loss(status) || keyed::is_beyond_restoring(table, *part.saved);
}

// A region's own snapshot is right whatever its first bytes have become. If it takes appends, a
// header that has been overwritten counts as a lost one.
void RestoredTable::read_headers(const ff_restore_part& part) {
  require_ok(read_npy_header(saved_, saved_header_));
  const bool is_related = are_related(info(), saved_info());
  const ff_status status = read_npy_header(table_, header_);
  if (!is_loss(status)) require_ok(status);
  if (header_ && !holds_rows_of(table_, *header_)) header_.reset();
  if (status == FF_OK && !is_related && info().size_bytes != 0 &&
      header_.has_value() != saved_header_.has_value()) {
    refuse("only one of them is a .npy table");
  }
  const bool is_bare = part.row_bytes != 0 && part.first_byte == 0;
  const bool is_as_if_lost =
      status != FF_OK || (is_related && saved_header_ && saved_header_->text.size() == kBlockBytes);
  if (is_bare || (!header_ && !is_as_if_lost)) saved_header_.reset();
  if (!saved_header_) header_.reset();
}

// Only the header says how far appends have got. The region's size doesn't, since its spare room
// may be many times its rows. So without the header there is only what the caller knows.
std::uint64_t RestoredTable::least_length(const ff_restore_part& part) const {
  if (header_) return header_->rows;
  const std::uint64_t room = info().size_bytes - std::min(info().size_bytes, first_byte_);
  return std::min(part.least_rows * row_bytes_, room) / saved_header_.value().row_bytes;
}

void RestoredTable::refuse(std::string_view why) const {
  fail(FF_INVALID, "can't restore '{}' from '{}': {}", name(), saved_.handle->name, why);
}

void RestoredTable::describe_rows(const ff_restore_part& part) {
  first_byte_ = saved_first_byte_ = part.first_byte;
  row_bytes_ = part.row_bytes;
  element_bytes_ = part.element_bytes;
  saved_end_ = saved_info().size_bytes;
  if (!saved_header_) return;
  const NpyHeader& saved = *saved_header_;
  if (header_ && header_->row_type != saved.row_type) refuse("their rows are of different types");
  saved_first_byte_ = saved.text.size();
  if (header_) first_byte_ = header_->text.size();
  if (first_byte_ == 0) first_byte_ = saved_first_byte_;
  if (row_bytes_ == 0) row_bytes_ = saved.row_bytes;
  if (element_bytes_ == 0) element_bytes_ = saved.element_bytes;
  if (saved.rows > (saved_end_ - saved_first_byte_) / saved.row_bytes) {
    refuse("the snapshot is shorter than its header says");
  }
  length_ = std::max(saved.rows, least_length(part));
  // The snapshot's spare room may hold the rows of an append that had not ended.
  saved_end_ = first_byte_ + (length_ > saved.rows ? saved.rows * saved.row_bytes
                                                   : saved_end_ - saved_first_byte_);
  if (header_ && header_->rows >= length_) return;
  if (saved.rewritten(length_, first_byte_).empty())
    refuse("its header has no room for that length");
  if (header_ && header_->has_claims(info().full_id()))
    refuse("it is shorter, and an append to it has not ended");
}

ff_step RestoredTable::step_for(int rule) const {
  if ((element_bytes_ != 2 && element_bytes_ != 4 && element_bytes_ != 8) || row_bytes_ == 0) {
    refuse("it has optimizers' states, but no header that describes rows of floats");
  }
  // Both kinds of 16 bits have the same states.
  const int element = element_bytes_ == 2   ? FF_FLOAT16
                      : element_bytes_ == 4 ? FF_FLOAT32
                                            : FF_FLOAT64;
  return {.rows = {&table_, first_byte_, row_bytes_}, .element = element, .rule = rule};
}

void RestoredTable::add_state(std::string_view rule, ff_region* state, bool is_saved) {
  const auto* known = std::ranges::find(kRuleNames, rule);
  if (known == kRuleNames.end() || state->handle->info().state_of == 0) return;
  const auto number = static_cast<int>(known - kRuleNames.begin());
  State& entry = states_[number];
  (is_saved ? entry.saved : entry.own) = state;
  entry.terms = terms_of(step_for(number));
  entry.terms.sets_state = StepTerms::kRowAndState;

  const RegionInfo& region = state->handle->info();
  const std::uint64_t first_byte = is_saved ? saved_first_byte_ : first_byte_;
  const auto layout =
      entry.terms.is_sound() && entry.terms.state_bytes() != 0
          ? StateLayout::of(is_saved ? saved_info() : info(), first_byte, entry.terms)
          : std::nullopt;
  const InlineStates states = region.inline_states;
  const bool fits = states ? states.row_bytes == row_bytes_ && first_byte == kBlockBytes &&
                                 states.state_bytes == entry.terms.state_bytes()
                           : layout && layout->describes(region);
  if (!fits) refuse(fmt::format("the state for {} was made for other rows", rule));
}

// An appender may not have brought back a writable snapshot's spare room.
void RestoredTable::require_whole_snapshot() const {
  const std::uint64_t end = saved_header_ && saved_info().sealed_epoch == 0
                                ? saved_first_byte_ + saved_header_->rows * saved_header_->row_bytes
                                : UINT64_MAX;
  require_ok(probe(saved_, end, Probing::kEachExtent));
  for (const auto& [rule, state] : states_) {
    if (state.saved != nullptr && end == UINT64_MAX)
      require_ok(probe(*state.saved, end, Probing::kEachExtent));
  }
}

// Spare room that only the snapshot has is not needed.
void RestoredTable::make_room() {
  const std::uint64_t room = info().size_bytes;
  std::uint64_t needed = saved_end_;
  if (saved_header_ && (saved_end_ - first_byte_) % saved_header_->row_bytes == 0 &&
      saved_first_byte_ == kBlockBytes && saved_end_ > room) {
    needed = first_byte_ + length_ * saved_header_->row_bytes;
  }
  if (needed > room) require_ok(ff_grow(&table_, needed));
  saved_end_ = std::min(saved_end_, info().size_bytes);
  // A private table's state would end with this call.
  if (info().kind == RegionKind::kPrivate) {
    std::erase_if(states_, [](const auto& each) { return each.second.own == nullptr; });
  }
  for (auto& [rule, state] : states_) {
    if (state.own == nullptr) {
      const ff_step step = step_for(rule);
      ff_rows made{};
      require_ok(ff_open_state(&step, &made));
      state.own = made_states_.emplace_back(made.region).get();
    }
    if (is_inline(state.own)) continue;
    const auto layout = StateLayout::of(info(), first_byte_, state.terms);
    if (!layout) refuse("its rows would span blocks");
    if (layout->size_bytes() > state.own->handle->size_bytes) {
      require_ok(ff_grow(state.own, layout->size_bytes()));
    }
  }
}

bool RestoredTable::touch() {
  if (info().size_bytes == 0) return true;
  const std::uint64_t start = 0;
  const std::byte zero{};
  const ff_status status = ff_scatter_add(&table_, &start, 1, 1, &zero, FF_INT8);
  if (by_key_ || !is_loss(status)) require_ok(status);
  return status == FF_OK;
}

void RestoredTable::write_head() {
  if (rebuilding_) return rebuilding_->begin();
  if (touch() && (header_ || !saved_header_)) return lengthen();
  const ByteLayout layout = info().layout();
  const std::uint64_t blocks = saved_header_ ? layout.blocks_for(first_byte_) : 1;
  const std::uint64_t end = std::min(layout.start_of(blocks), info().size_bytes);
  Buffer head;
  if (saved_header_) {
    const std::string text = saved_header_->rewritten(length_, first_byte_);
    std::ranges::copy(std::as_bytes(std::span(text)), std::back_inserter(head));
  }
  std::ranges::copy(saved_bytes(head.size(), end), std::back_inserter(head));
  write_at(table_, 0, head);
}

// As an append would, it changes the header only if nobody else has.
void RestoredTable::lengthen() {
  while (saved_header_ && header_ && header_->rows < length_) {
    const std::string wanted = header_->rewritten(length_, first_byte_);
    const std::size_t length = std::min(first_byte_, std::uint64_t{info().first_block_bytes} / 2);
    if (header_->has_claims(info().full_id()) || wanted.empty() ||
        wanted.substr(length) != header_->text.substr(length)) {
      refuse("it is shorter, and its header can't be changed now");
    }
    require_ok(ff_compare_swap(&table_, 0, length, header_->text.data(), wanted.data()));
    require_ok(read_npy_header(table_, header_));
  }
}

bool RestoredTable::can_servers_do_it(std::size_t shard_count) const {
  if (saved_info().sealed_epoch == 0 || info().grant || first_byte_ != saved_first_byte_ ||
      states_.size() > 1 || !lies_like(saved_info(), info(), shard_count)) {
    return false;
  }
  if (states_.empty()) return true;
  const State& state = states_.begin()->second;
  if (is_inline(state.own) || is_inline(state.saved)) {
    return is_inline(state.own) && is_inline(state.saved);
  }
  return info().block_bytes % row_bytes_ == 0 &&
         (info().size_bytes - first_byte_) % row_bytes_ == 0 &&
         (state.saved == nullptr ||
          lies_like(state.saved->handle->info(), state.own->handle->info(), shard_count));
}

// Only the servers can write a block of a state that is lost or damaged.
void RestoredTable::divide(SnapshotCall& call, std::size_t shard_count) {
  const std::size_t before = call.restores.size();
  if (!by_key_) divide_rows(call, shard_count);
  if (call.restores.size() != before && call.restores.back().target_state) return;
  for (const auto& [rule, state] : states_)
    call.restores.push_back({.target = add_handle(call.targets, *state.own)});
}

void RestoredTable::divide_rows(SnapshotCall& call, std::size_t shard_count) {
  const ByteLayout layout = info().layout();
  const std::uint64_t first = std::max<std::uint64_t>(layout.blocks_for(first_byte_), 1);
  if (first >= info().blocks() || !can_servers_do_it(shard_count)) {
    left_ = {{0, info().blocks()}};
    return;
  }
  const bool takes_all = saved_end_ == saved_info().size_bytes && saved_end_ == info().size_bytes;
  const std::uint64_t first_zeros = std::max(layout.blocks_for(saved_end_), first);
  const std::uint64_t end = takes_all ? first_zeros : std::max(layout.block_of(saved_end_), first);
  left_ = {{0, first}, {end, first_zeros}};
  TableRestore& restore = call.restores.emplace_back(
      TableRestore{add_handle(call.sources, saved_),
                   add_handle(call.targets, table_),
                   {static_cast<std::uint32_t>(first),
                    static_cast<std::uint32_t>(std::min(end, saved_info().blocks())),
                    static_cast<std::uint32_t>(first_zeros)}});
  if (states_.empty() || is_inline(states_.begin()->second.own)) return;
  const State& state = states_.begin()->second;
  restore.target_state = add_handle(call.targets, *state.own);
  if (state.saved != nullptr) restore.source_state = add_handle(call.sources, *state.saved);
  restore.terms = state.terms;
}

bool RestoredTable::copy_some() {
  if (by_key_) return by_key_->copy_some(states_);
  if (left_.empty()) return false;
  BlockSpan& span = left_.front();
  const std::uint64_t end = std::min(span.end, (span.begin / kBlocksAtOnce + 1) * kBlocksAtOnce);
  copy_blocks({span.begin, end});
  span.begin = end;
  if (span.begin == span.end) left_.pop_front();
  return true;
}

RestoredTable::Buffer RestoredTable::saved_bytes(std::uint64_t begin, std::uint64_t end) const {
  Buffer bytes(end - begin);
  const std::uint64_t length = std::clamp(saved_end_, begin, end) - begin;
  require_ok(
      read_at(saved_, begin + saved_first_byte_ - first_byte_, std::span(bytes).first(length)));
  return bytes;
}

RestoredTable::Buffer RestoredTable::saved_states(const State& state, Rows rows) const {
  const std::uint64_t stride = state_stride(state.terms);
  Buffer states(rows.count * stride);
  const std::uint64_t saved_rows = (std::max(saved_end_, first_byte_) - first_byte_) / row_bytes_;
  const std::uint64_t end = std::clamp(saved_rows, rows.first, rows.first + rows.count);
  if (state.saved == nullptr || end == rows.first) return states;
  if (is_inline(state.saved)) {
    const Span span{rows.first * stride, end * stride};
    read_inline_states(saved_, {&span, 1}, states.data());
  } else if (const auto layout = StateLayout::of(saved_info(), saved_first_byte_, state.terms)) {
    require_ok(read_at(*state.saved, layout->first_byte() + rows.first * stride,
                       std::span(states).first((end - rows.first) * stride)));
  }
  return states;
}

void RestoredTable::copy_bytes(std::uint64_t begin, std::uint64_t end) const {
  if (begin < end) write_at(table_, begin, saved_bytes(begin, end));
}

void RestoredTable::copy_blocks(BlockSpan blocks) const {
  const ByteLayout layout = info().layout();
  const std::uint64_t begin =
      std::max(layout.start_of(blocks.begin), saved_header_ || rebuilding_ ? first_byte_ : 0);
  const std::uint64_t end = std::min(layout.start_of(blocks.end), info().size_bytes);
  const std::uint64_t rows_begin = std::max(begin, first_byte_);
  if (states_.empty() || end <= rows_begin) return copy_bytes(begin, end);
  const Rows rows{(rows_begin - first_byte_) / row_bytes_, (end - rows_begin) / row_bytes_};
  const std::uint64_t rows_end = rows_begin + rows.count * row_bytes_;
  const Buffer values = saved_bytes(rows_begin, rows_end);
  copy_bytes(begin, rows_begin);
  for (const auto& [rule, state] : states_) {
    if (!is_inline(state.own)) continue;
    write_with_inline_states(state, {layout.block_of(rows_begin), blocks.end}, rows, values);
  }
  if (states_.size() > 1 || !is_inline(states_.begin()->second.own)) write_by_steps(rows, values);
  copy_bytes(rows_end, end);
}

void RestoredTable::write_with_inline_states(const State& state, BlockSpan blocks, Rows rows,
                                             Bytes values) const {
  const Buffer all_states = saved_states(state, rows);
  Bytes states = all_states;
  std::vector<std::uint64_t> numbers(blocks.end - blocks.begin);
  std::iota(numbers.begin(), numbers.end(), blocks.begin);
  Buffer whole(numbers.size() * kBlockBytes);
  const auto move = [](Bytes& from, std::size_t most_bytes, std::byte* to) {
    const std::size_t length = std::min(from.size(), most_bytes);
    std::copy_n(std::exchange(from, from.subspan(length)).data(), length, to);
  };
  const std::uint32_t rows_end = info().block_bytes;
  for (std::size_t at = 0; at < whole.size(); at += kBlockBytes) {
    move(values, rows_end, &whole[at]);
    move(states, info().inline_states.bytes_per_block(rows_end), &whole[at + rows_end]);
  }
  require_ok(ff_write_batch(&table_, numbers.data(), numbers.size(), whole.data()));
}

void RestoredTable::write_by_steps(Rows rows, Bytes values) const {
  std::vector<std::uint64_t> ids(rows.count);
  std::iota(ids.begin(), ids.end(), rows.first);
  const ff_rows part{&table_,
                     first_byte_,
                     row_bytes_,
                     ids.data(),
                     nullptr,
                     ids.size(),
                     const_cast<std::byte*>(values.data())};
  const auto step = [&] {
    set_rows_and_states(part, states_, [&](const State& each) { return saved_states(each, rows); });
  };
  try {
    return step();
  } catch (const Error& error) {
    if (!is_loss(error.status())) throw;
  }
  // No step is taken on a lost row. The servers have brought its states back.
  write_at(table_, first_byte_ + rows.first * row_bytes_, values);
  step();
}

void RestoredTable::finish() const {
  for (const auto& [rule, state] : states_) {
    std::array<std::byte, kBlockBytes> block{};
    if (state.saved != nullptr) require_ok(ff_read(state.saved, 0, block.data()));
    require_ok(ff_write(state.own, 0, block.data()));
  }
  if (rebuilding_) rebuilding_->end();
}

}  // namespace ff
