#include "sim/replay/table_program.h"

#include "sim/replay/costs.h"

namespace ff::sim {
namespace {

Nanos cost_of(std::size_t rows, Nanos each_ns) { return static_cast<Nanos>(rows) * each_ns; }

}  // namespace

TableProgram::TableProgram(Setting& setting, NodeHost& node, const JobSpec& spec,
                           const PrefetchPolicy& policy)
    : JobProgram(setting, node, spec, policy.prefetch),
      plan_(*spec.rows),
      table_(setting.regions[plan_.region]),
      hints_(plan_.hints_under(policy)),
      library_(node, attachment_) {
  attachment_.open(table_);
}

void TableProgram::advance(Nanos now) {
  due_ = kNever;
  switch (next_) {
    case Next::kLookUp:
      return look_up(now);
    case Next::kAsk:
      return ask();
    case Next::kHint:
      return hint(now);
    case Next::kUpdate:
      return update(now);
    case Next::kWrite:
      return write(now);
  }
}

void TableProgram::complete(std::uint64_t /*token*/, ff_status status, Bytes /*data*/) {
  if (status_ == FF_OK) status_ = status;
  if (--unanswered_ == 0) due_ = host_.now() + kRingsNs;
}

RowPart TableProgram::part_of(const Rows& rows) {
  ids_.assign(rows.begin(), rows.end());
  return {&table_,
          0,
          result_.row_bytes,
          result_.row_bytes,
          ids_,
          nullptr,
          CopyRows::place_of(rows_.data())};
}

void TableProgram::look_up(Nanos now) {
  const Rows& rows = batch().read;
  began_ = now;
  rows_.resize(rows.size() * result_.row_bytes);
  versions_.clear();
  for (const std::uint32_t row : rows) {
    versions_.push_back(setting_.checker.begin_read(plan_.key(row)));
  }
  next_ = Next::kAsk;
  due_ = now + cost_of(rows.size(), kRowLookupNs);
}

void TableProgram::ask() {
  library_.read({{part_of(batch().read)},
                 setting_.timeout_ns,
                 [this](ff_status status, const RowReading& reading) {
                   end_read(status, reading.missed_pieces());
                 }});
}

// Hits are copied while the misses travel.
void TableProgram::end_read(ff_status status, std::size_t misses) {
  const Rows& rows = batch().read;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    check(plan_.key(rows[i]), versions_[i], status, row_at(i));
  }
  const Nanos end =
      std::max(began_ + cost_of(rows.size(), kRowLookupNs + kRowCopyNs),
               host_.now() + (misses == 0 ? 0 : kRingsNs) + cost_of(misses, kRowMissNs));
  result_.reads += rows.size();
  result_.missed_rows += misses;
  result_.stall_ns += end - began_;
  if (misses != 0) {
    result_.note_waiting_batch(rows.size(), end - began_);
    host_.trips().end_read(attachment_.job().tenant, rows.size(), end - began_, host_.now());
  }
  next_ = Next::kHint;
  due_ = end;
}

void TableProgram::hint(Nanos now) {
  Nanos took_ns = 0;
  if (hints_ && position_ + 1 < plan_.batches.size()) {
    const Rows& next = plan_.batches[position_ + 1].read;
    library_.hint(part_of(next));
    took_ns = cost_of(next.size(), kRowHintNs);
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
  due_ = now + cost_of(updated_.size(), kRowWriteNs);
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
    batches_.write(attachment_, {0, first, host_.clock() + setting_.timeout_ns}, PatchOp::kSet,
                   patches, host_.clock());
  }
  complete(0, FF_OK, {});
}

}  // namespace ff::sim
