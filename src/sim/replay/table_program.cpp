#include "sim/replay/table_program.h"

#include "sim/replay/costs.h"

namespace ff::sim {
namespace {

// A whole block is asked for with the number of the piece that it stands in for.
constexpr std::uint64_t kBatchToken = std::numeric_limits<std::uint64_t>::max();

Nanos cost_of(std::size_t rows, Nanos each_ns) { return static_cast<Nanos>(rows) * each_ns; }

}  // namespace

TableProgram::TableProgram(Setting& setting, NodeHost& node, const JobSpec& spec,
                           const PrefetchPolicy& policy)
    : JobProgram(setting, node, spec, policy.prefetch),
      plan_(*spec.rows),
      table_(setting.regions[plan_.region]),
      hints_(plan_.hints_under(policy)),
      cache_(attachment_, table_, result_.row_bytes) {
  attachment_.open(table_);
}

void TableProgram::advance(Nanos now) {
  due_ = kNever;
  switch (next_) {
    case Next::kLookUp:
      return look_up(now);
    case Next::kAsk:
      return ask(now);
    case Next::kHint:
      return hint(now);
    case Next::kUpdate:
      return update(now);
    case Next::kWrite:
      return write(now);
  }
}

void TableProgram::complete(std::uint64_t token, ff_status status, Bytes data) {
  if (status_ == FF_OK) status_ = status;
  if (token != kBatchToken && status == FF_OK) {
    std::ranges::copy(data.subspan(asked_[token].offset, asked_[token].length),
                      &answers_[starts_[token]]);
  }
  if (--unanswered_ == 0) due_ = host_.now() + kRingsNs;
}

void TableProgram::look_up(Nanos now) {
  const Rows& rows = batch().read;
  began_ = now;
  status_ = FF_OK;
  rows_.resize(rows.size() * result_.row_bytes);
  versions_.clear();
  misses_.clear();
  asked_.clear();
  starts_.assign(1, 0);
  absl::flat_hash_map<std::uint64_t, std::size_t> numbers;
  std::size_t at = 0;
  for (const std::uint32_t row : rows) {
    versions_.push_back(setting_.checker.begin_read(plan_.key(row)));
    cache_.for_each_piece(row, [&](Piece piece) {
      const std::size_t place = std::exchange(at, at + piece.length);
      if (cache_.read(piece, &rows_[place], host_.clock())) return;
      const auto [number, is_new] = numbers.try_emplace(piece.bits(), asked_.size());
      misses_.push_back({place, number->second});
      if (!is_new) return;
      asked_.push_back(piece);
      starts_.push_back(starts_.back() + piece.length);
    });
  }
  answers_.resize(starts_.back());
  skipped_.assign(asked_.size(), 0);
  pieces_sent_ = pieces_looked_over_ = 0;
  next_ = Next::kAsk;
  due_ = now + cost_of(rows.size(), kRowLookupNs);
}

// As much at a time as a thread of the library has in flight.
void TableProgram::ask(Nanos now) {
  if (status_ == FF_OK && pieces_sent_ < asked_.size()) return ask_for_pieces();
  while (pieces_looked_over_ < asked_.size() && skipped_[pieces_looked_over_] == 0) {
    ++pieces_looked_over_;
  }
  if (status_ == FF_OK && pieces_looked_over_ < asked_.size()) return ask_for_skipped_blocks();
  end_read(now);
}

void TableProgram::ask_for_pieces() {
  ++unanswered_;
  for (std::size_t slot = 0; slot < kSlots && pieces_sent_ < asked_.size(); ++slot) {
    const std::size_t first = pieces_sent_;
    while (pieces_sent_ < std::min(asked_.size(), first + kSlotPieces) &&
           starts_[pieces_sent_ + 1] - starts_[first] <= kSlotBytes) {
      ++pieces_sent_;
    }
    const auto pieces = std::span(asked_).subspan(first, pieces_sent_ - first);
    ++unanswered_;
    attachment_.agent().read(attachment_.job(),
                             PieceRead{.token = kBatchToken,
                                       .region = table_.id,
                                       .deadline = host_.clock() + setting_.timeout_ns,
                                       .pieces = {pieces.begin(), pieces.end()},
                                       .out = std::span(answers_).subspan(starts_[first]),
                                       .skipped = std::span(skipped_).subspan(first)},
                             host_.clock());
  }
  complete(kBatchToken, FF_OK, {});
}

void TableProgram::ask_for_skipped_blocks() {
  ++unanswered_;
  for (; unanswered_ <= FF_MAX_PENDING && pieces_looked_over_ < asked_.size();
       ++pieces_looked_over_) {
    if (skipped_[pieces_looked_over_] == 0) continue;
    ++unanswered_;
    attachment_.read(pieces_looked_over_, {table_.id, asked_[pieces_looked_over_].block},
                     setting_.timeout_ns);
  }
  complete(kBatchToken, FF_OK, {});
}

// Hits are copied while the misses travel.
void TableProgram::end_read(Nanos now) {
  const Rows& rows = batch().read;
  for (const Miss& miss : misses_) {
    std::memcpy(&rows_[miss.at], &answers_[starts_[miss.piece]], asked_[miss.piece].length);
  }
  for (std::size_t i = 0; i < rows.size(); ++i) {
    check(plan_.key(rows[i]), versions_[i], status_, row_at(i));
  }
  const Nanos end = std::max(began_ + cost_of(rows.size(), kRowLookupNs + kRowCopyNs),
                             now + cost_of(asked_.size(), kRowMissNs));
  result_.reads += rows.size();
  result_.missed_rows += misses_.size();
  result_.stall_ns += end - began_;
  if (!misses_.empty()) result_.note_waiting_batch(rows.size(), end - began_);
  next_ = Next::kHint;
  due_ = end;
}

void TableProgram::hint(Nanos now) {
  Nanos took_ns = 0;
  if (hints_ && position_ + 1 < plan_.batches.size()) {
    const Rows& next = plan_.batches[position_ + 1].read;
    cache_.hint(next, host_.clock());
    took_ns = cost_of(next.size(), kRowLookupNs);
  }
  result_.stall_ns += took_ns;
  result_.think_ns += plan_.think_ns_for(batch());
  next_ = Next::kUpdate;
  due_ = now + took_ns + plan_.think_ns_for(batch());
}

void TableProgram::update(Nanos now) {
  began_ = now;
  status_ = FF_OK;
  updated_ = batch().updated;
  std::ranges::sort(updated_);
  for (std::size_t i = 0; i < updated_.size(); ++i) {
    versions_[i] = setting_.checker.begin_write(plan_.key(updated_[i]), row_at(i));
  }
  rows_sent_ = 0;
  next_ = Next::kWrite;
  due_ = now + cost_of(updated_.size(), kRowMissNs);
}

void TableProgram::write(Nanos now) {
  if (status_ != FF_OK || rows_sent_ == updated_.size()) {
    for (std::size_t i = 0; status_ == FF_OK && i < updated_.size(); ++i) {
      setting_.checker.acknowledge_write(plan_.key(updated_[i]), versions_[i]);
    }
    if (status_ != FF_OK) errors_ += updated_.size();
    result_.writes += updated_.size();
    result_.write_ns += now - began_;
    next_ = Next::kLookUp;
    return move_on(1, now);
  }
  const std::size_t row_bytes = result_.row_bytes;
  const std::size_t block_rows = kBlockBytes / row_bytes;
  const auto block_of = [&](std::size_t place) {
    return BlockKey{table_.id, static_cast<std::uint32_t>(updated_[place] / block_rows)};
  };
  const std::size_t most_block_bytes =
      sizeof(BlockHead) + block_rows * sizeof(PatchHead) + kBlockBytes;
  ++unanswered_;
  for (std::size_t slot = 0; slot < kSlots && rows_sent_ < updated_.size(); ++slot) {
    const BlockKey first = block_of(rows_sent_);
    std::vector<std::byte> patches;
    while (rows_sent_ < updated_.size() && patches.size() + most_block_bytes <= kMaxWriteBytes) {
      const BlockKey key = block_of(rows_sent_);
      std::vector<std::byte> rows;
      for (; rows_sent_ < updated_.size() && block_of(rows_sent_) == key; ++rows_sent_) {
        const auto offset =
            static_cast<std::uint16_t>(updated_[rows_sent_] % block_rows * row_bytes);
        const Bytes row = row_at(rows_sent_);
        append_head(rows, PatchHead{offset, static_cast<std::uint16_t>(row_bytes),
                                    patch_checksum(key, PatchOp::kSet, offset, row)});
        rows.insert(rows.end(), row.begin(), row.end());
      }
      BlockPatches{{.block = key.block, .bytes = static_cast<std::uint16_t>(rows.size())}, rows}
          .append_to(patches);
    }
    ++unanswered_;
    attachment_.agent().patch(attachment_.job(),
                              {kBatchToken, first, host_.clock() + setting_.timeout_ns},
                              PatchOp::kSet, patches, host_.clock());
  }
  complete(kBatchToken, FF_OK, {});
}

}  // namespace ff::sim
