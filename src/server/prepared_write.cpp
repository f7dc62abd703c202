#include "server/prepared_write.h"

#include "base/sector_checksums.h"
#include "protocol/bag_sums.h"
#include "protocol/step_rules.h"
#include "server/part_reader.h"
#include "server/patching.h"

namespace ff {
namespace {

// Blocks whose pages are looked up together, and by how many the lines are loaded ahead.
constexpr std::size_t kPagesTogether = 32;
constexpr std::size_t kLinesAhead = 6;
constexpr std::size_t kChangesAhead = 2;
constexpr std::size_t kHeadsAhead = 8;
// Of one block. From there on the processor's own prefetcher has caught on.
constexpr int kExpectedSectors = 24;

template <typename Visit>
void for_each_sector(SectorSums::Sectors sectors, Visit visit) {
  for (; sectors != 0; sectors &= sectors - 1) visit(std::countr_zero(sectors) * kSectorBytes);
}

}  // namespace

PreparedWrite::Terms PreparedWrite::Terms::of(const Write& write, BagVectors::Shared vectors) {
  return {.region = write.region,
          .op = write.op,
          .keeps_sums = true,
          .shape = write.shape,
          .stepping = write.stepping.empty() ? Stepping{} : write.stepping.front(),
          .vectors = std::move(vectors)};
}

void PreparedWrite::assign(Input input) {
  terms_ = std::move(input.terms);
  row_bytes_ = terms_.stepping.terms.row_bytes();
  input_bytes_ = terms_.stepping.terms.input_bytes();
  block_bytes_ = access_.options.block_bytes_of(terms_.region);
  rest_ = input.patches;
  most_blocks_ = input.most_blocks;
  forms_ = input.forms;
  if (input.buffer.capacity() != 0) made_ = std::move(input.buffer);
}

// A block's slot in the index, its record and its bytes are each a wait for memory. All the blocks
// take each of those steps together, with other work between, and the waits overlap.
[[gnu::flatten]] void PreparedWrite::prepare() {
  list_items();
  find_blocks();
  ranges_.clear();
  for (Item& item : items_) {
    item.revision.block_bytes = static_cast<std::uint16_t>(block_bytes_);
    item.refusal = item.is_step ? lay_out_steps(item) : lay_out_patches(item);
  }
  make_room();
  // States that lie apart can be read only under the lock.
  const bool revises = terms_.stepping.state == 0 || terms_.stepping.inline_states;
  for (std::size_t at = 0; at < items_.size() + kLinesAhead; ++at) {
    if (at % kPagesTogether == 0) expect_pages(at);
    if (at < items_.size()) {
      expect_vectors(items_[at]);
      expect_lines(items_[at]);
    }
    if (at < kLinesAhead) continue;
    if (Item& item = items_[at - kLinesAhead]; revises && !item.refusal) revise(item, false, {});
  }
}

void PreparedWrite::list_items() {
  const std::span<const ReadView::Shard> shards = *access_.view().shards;
  items_.clear();
  PatchReader reader(rest_);
  while (items_.size() < most_blocks_) {
    const std::byte* const start = reader.rest().data();
    if (!reader.next()) break;
    const Bytes own(start, reader.rest().data());
    // The heads may be in another core's cache, and are as a rule evenly spaced.
    expect_read(reader.rest().data() + kHeadsAhead * own.size());
    const bool is_forwarded = !forms_.empty() && forms_[items_.size()] != std::byte{};
    Item& item = items_.emplace_back(own);
    item.is_step = is_forwarded || terms_.op == PatchOp::kStep;
    const ShardId shard = item.given.head.shard;
    if (shard < shards.size() && shards[shard].extents) {
      shards[shard].extents->expect(extent_of(key_of(item)));
    }
  }
  given_bytes_ = rest_.size() - reader.rest().size();
  rest_ = items_.size() == most_blocks_ ? reader.rest() : Bytes{};
}

void PreparedWrite::find_blocks() {
  const std::span<const ReadView::Shard> shards = *access_.view().shards;
  for (Item& item : items_) {
    const BlockHead& head = item.given.head;
    if (head.shard >= shards.size() || !shards[head.shard].extents) continue;
    if (const Extent* extent = shards[head.shard].extents->find(extent_of(key_of(item)))) {
      item.block = &(*extent)[head.block % kExtentBlocks];
      item.block->expect();
    }
  }
}

// Of steps at a backup only the form can be checked, and then the outcome.
bool PreparedWrite::is_intact(const Item& item, PatchOp op) const {
  if (forms_.empty()) return item.given.is_intact(terms_.region, op, block_bytes_);
  bool fits = count_patches(item.given.patches).has_value();
  if (!fits || item.is_step) return fits;
  item.given.for_each([&](const PatchHead& patch, Bytes /*bytes*/) {
    fits = fits && patch.offset + patch.length <= block_bytes_;
  });
  return fits;
}

std::optional<Reason> PreparedWrite::lay_out_patches(Item& item) const {
  const PatchOp op = terms_.op;
  if (!is_intact(item, op)) return Reason::kCorrupt;
  Revision& revision = item.revision;
  revision.patches = item.given;
  revision.is_whole = forms_.empty() && item.given.replaces_block(op, block_bytes_) &&
                      item.given.patches.size() == sizeof(PatchHead) + block_bytes_;
  if (revision.is_whole) return std::nullopt;
  item.given.for_each([&](const PatchHead& patch, Bytes /*bytes*/) {
    const SectorSums::Sectors sectors = SectorSums::covering(patch.offset, patch.length);
    const bool sets_sectors =
        op == PatchOp::kSet && (patch.offset | patch.length) % kSectorBytes == 0;
    revision.sectors |= sectors;
    if (!sets_sectors || !forms_.empty()) item.built_on |= sectors;
  });
  return std::nullopt;
}

std::optional<Reason> PreparedWrite::lay_out_steps(Item& item) {
  if (!is_intact(item, PatchOp::kStep)) return Reason::kCorrupt;
  const StepTerms& terms = terms_.stepping.terms;
  // A state is set by a new version of its row's block too, which needs some patch.
  const auto length =
      static_cast<std::uint16_t>(terms.sets_state == StepTerms::kStateAlone ? 1 : row_bytes_);
  item.first_range = ranges_.size();
  std::size_t end = 0;
  item.given.for_each([&](const PatchHead& patch, Bytes given) {
    const bool is_whole = terms_.vectors
                              ? VectorList{given}.lies_in(terms_.vectors->size, input_bytes_)
                              : given.size() == input_bytes_;
    end = is_whole && patch.offset >= end ? patch.offset + row_bytes_ : SIZE_MAX;
    ranges_.push_back({patch.offset, length});
  });
  if (end > block_bytes_ || (terms_.stepping.inline_states && !lay_out_inline_states(item))) {
    return Reason::kInvalid;
  }
  std::size_t bytes = 0;
  for (const Range range : std::span(ranges_).subspan(item.first_range)) {
    item.built_on |= SectorSums::covering(range.offset, range.length);
    bytes += sizeof(PatchHead) + range.length;
  }
  item.revision.sectors = item.built_on;
  item.revision.patches.head = item.given.head;
  item.revision.patches.head.bytes = static_cast<std::uint16_t>(bytes);
  return std::nullopt;
}

std::uint32_t PreparedWrite::state_offset(const Item& item, std::size_t row_offset) const {
  const RegionShape& shape = terms_.shape;
  return terms_.stepping.inline_states.offset_for(
      row_offset, item.given.head.block == 0 ? shape.first_block_bytes : shape.block_bytes);
}

// Short states share a patch with their neighbours, since each patch has a price of its own.
bool PreparedWrite::lay_out_inline_states(Item& item) {
  const InlineStates& states = terms_.stepping.inline_states;
  const std::size_t rows = ranges_.size();
  if (ranges_.back().offset + states.row_bytes > state_offset(item, 0)) return false;
  for (std::size_t row = item.first_range; row < rows; ++row) {
    const std::size_t offset = state_offset(item, ranges_[row].offset);
    const std::size_t end = offset + states.state_bytes;
    if (end > block_bytes_) return false;
    if (row == item.first_range ||
        offset > ranges_.back().offset + ranges_.back().length + kCacheLine) {
      ranges_.push_back({static_cast<std::uint16_t>(offset), 0});
    }
    ranges_.back().length = static_cast<std::uint16_t>(end - ranges_.back().offset);
  }
  return true;
}

// Each item has a place of its own, so it can be revised again.
void PreparedWrite::make_room() {
  const auto is_made = [&](const Item& item) {
    return (item.is_step || terms_.op != PatchOp::kSet) && !item.refusal;
  };
  std::uint32_t bytes = 0;
  std::uint32_t sums = 0;
  for (Item& item : items_) {
    if (is_made(item)) {
      item.made_at = bytes + sizeof(BlockHead);
      bytes = item.made_at + item.revision.patches.head.bytes;
    }
    item.sums_at = sums;
    for_each_sector(item.revision.sectors, [&](std::size_t /*start*/) { ++sums; });
  }
  made_.resize(bytes);
  sums_.resize(std::max<std::size_t>(sums_.size(), sums + 1));
  for (Item& item : items_) {
    if (!is_made(item)) continue;
    BlockPatches& patches = item.revision.patches;
    std::memcpy(&made_[item.made_at - sizeof(BlockHead)], &patches.head, sizeof(BlockHead));
    patches.patches = Bytes(made_).subspan(item.made_at, patches.head.bytes);
  }
}

// A prefetch holds the processor up until its page has been looked up, and only those that are a
// few instructions apart share that wait.
void PreparedWrite::expect_pages(std::size_t first) const {
  const FramePool& frames = access_.store.frames();
  std::array<const std::byte*, kPagesTogether> firsts;
  std::array<FramePool::Id, kPagesTogether> ids;
  std::size_t count = 0;
  for (std::size_t at = first; at < std::min(first + kPagesTogether, items_.size()); ++at) {
    const Item& item = items_[at];
    if (item.block == nullptr || item.revision.sectors == 0) continue;
    const FramePool::Id frame = ids[count] = item.block->frame;
    firsts[count] =
        frames.at(frame).data() + std::countr_zero(item.revision.sectors) * kSectorBytes;
    if (frame != FramePool::kZeros) ++count;
  }
#pragma GCC unroll 4
  for (std::size_t at = 0; at < count; ++at) expect_write(firsts[at]);
  if (!terms_.keeps_sums) return;
  const SectorSums& sums = access_.store.sums();
  for (std::size_t at = 0; at < count; ++at) sums.expect_change(ids[at], 0);
}

void PreparedWrite::expect_vectors(const Item& item) const {
  if (!terms_.vectors || !item.is_step || item.refusal) return;
  const VectorList list{item.given.patches.subspan(sizeof(PatchHead))};
  expect_bytes(terms_.vectors->at(list[0], input_bytes_));
}

void PreparedWrite::expect_after(const Item& item) const {
  const std::size_t later = &item - items_.data() + kChangesAhead;
  if (later >= items_.size() || items_[later].block == nullptr) return;
  items_[later].block->expect();
  expect_lines(items_[later]);
}

void PreparedWrite::expect_lines(const Item& item) const {
  const FramePool::Id frame = item.block != nullptr ? item.block->frame.load() : FramePool::kZeros;
  SectorSums::Sectors sectors = item.revision.sectors;
  if (frame == FramePool::kZeros || sectors == 0) return;
  const std::byte* const bytes = access_.store.frames().at(frame).data();
  if (terms_.keeps_sums) {
    access_.store.sums().expect_change(frame, block_bytes_ - 1);
  }
  for (int left = kExpectedSectors; left > 0 && sectors != 0; --left, sectors &= sectors - 1) {
    const std::byte* const sector = bytes + std::countr_zero(sectors) * kSectorBytes;
    expect_write(sector);
    expect_write(sector + kCacheLine);
  }
}

void PreparedWrite::revise_again(Item& item, const Block& block,
                                 std::span<std::byte* const> states) {
  item.block = &block;
  revise(item, true, states);
}

void PreparedWrite::revise(Item& item, bool is_checked, std::span<std::byte* const> states) {
  Revision& revision = item.revision;
  if (revision.is_whole) {
    revision.crc = read_head<PatchHead>(item.given.patches).crc;
    item.is_revised = true;
    return;
  }
  const BlockState state = item.block != nullptr ? item.block->state.load() : BlockState{};
  if (state.is_changing != 0) return;
  const FramePool::Id frame = item.block != nullptr ? item.block->frame.load() : FramePool::kZeros;
  if (frame == FramePool::kZeros) item.block = nullptr;
  item.changes = state.changes;
  const BlockKey key = key_of(item);
  const Bytes image = Bytes(image_).first(block_bytes_);
  const RacyReads racy;
  const std::uint32_t crc = load(item, frame);
  const bool has_sums = terms_.keeps_sums && state.has_sums != 0;
  const bool is_outcome = item.is_step || !forms_.empty();
  SectorSums::Checksums before;
  SectorSums::Checksums after;
  if (has_sums || is_outcome) checksum_sectors(image, item.built_on, before.data());
  // What is made from damaged bytes would pass for sound, by its sums or as a step's outcome.
  const bool keeps_sums = has_sums && access_.store.sums().match(frame, key, item.built_on, before);
  if (terms_.op == PatchOp::kStep && !keeps_sums && !is_checked && item.block != nullptr) return;
  if (is_outcome) {
    apply_steps(item, states);
    checksum_sectors(image, revision.sectors, after.data());
    revision.crc =
        crc ^ checksum_change(block_bytes_, revision.sectors, before.data(), after.data());
    item.check = outcome_check(key, crc, revision.crc);
    if (item.is_step) {
      std::memcpy(&made_[item.made_at + offsetof(PatchHead, crc)], &item.check, sizeof item.check);
    }
  } else {
    revision.crc = apply_others(item, crc);
    if (keeps_sums) checksum_sectors(image, revision.sectors, after.data());
  }
  revision.sums = keeps_sums ? &sums_[item.sums_at] : nullptr;
  if (keeps_sums) SectorSums::from_checksums(key, revision.sectors, after, &sums_[item.sums_at]);
  item.is_revised = true;
}

std::uint32_t PreparedWrite::load(const Item& item, FramePool::Id frame) {
  static constexpr std::array<std::byte, kBlockBytes> kBlank{};
  const std::byte* const old =
      item.block != nullptr ? access_.store.frames().at(frame).data() : kBlank.data();
  if (block_bytes_ == kBlockBytes) {
    for_each_sector(item.revision.sectors, [&](std::size_t start) {
      std::memcpy(&image_[start], old + start, kSectorBytes);
    });
  } else {
    std::memcpy(image_.data(), old, block_bytes_);
  }
  return item.block != nullptr ? item.block->crc.load()
                               : shift_checksum(checksum_seed(key_of(item)), block_bytes_);
}

const std::byte* PreparedWrite::gradient_from(Bytes given) {
  if (!terms_.vectors) return given.data();
  const StepTerms& terms = terms_.stepping.terms;
  const std::size_t bytes = input_bytes_;
  const VectorList list{given};
  const auto vector = [&](std::size_t at) { return terms_.vectors->at(list[at], bytes).data(); };
  if (list.size() == 1) return vector(0);
  const ff_element element = terms.real_bytes() == sizeof(double) ? FF_FLOAT64 : FF_FLOAT32;
  std::memcpy(gradient_.data(), vector(0), bytes);
  for (std::size_t at = 1; at < list.size(); ++at) {
    add_row(element, terms.columns, vector(at), gradient_.data());
  }
  return gradient_.data();
}

void PreparedWrite::apply_steps(const Item& item, std::span<std::byte* const> states) {
  if (!item.is_step) {
    return item.given.for_each(
        [&](const PatchHead& patch, Bytes bytes) { copy_patch(&image_[patch.offset], bytes); });
  }
  auto next_state = states.begin();
  item.given.for_each([&](const PatchHead& patch, Bytes given) {
    std::byte* state = next_state != states.end() ? *next_state++ : nullptr;
    if (terms_.stepping.inline_states) state = &image_[state_offset(item, patch.offset)];
    step_row(terms_.stepping.terms, gradient_from(given), &image_[patch.offset], state);
  });
  std::byte* made = &made_[item.made_at];
  const std::byte* const end = made + item.revision.patches.head.bytes;
  for (const Range* range = &ranges_[item.first_range]; made != end; ++range) {
    const PatchHead head{range->offset, range->length};
    std::memcpy(made, &head, sizeof head);
    copy_patch(made + sizeof head, {&image_[range->offset], range->length});
    made += sizeof head + range->length;
  }
}

std::uint32_t PreparedWrite::apply_others(const Item& item, std::uint32_t crc) {
  crc = apply_patches(key_of(item), item.given, terms_.op, std::span(image_).first(block_bytes_),
                      crc);
  if (terms_.op == PatchOp::kSet) return crc;
  std::byte* made = &made_[item.made_at];
  item.given.for_each([&](const PatchHead& patch, Bytes /*bytes*/) {
    std::memcpy(made, &patch, sizeof patch);
    made = std::copy_n(&image_[patch.offset], patch.length, made + sizeof patch);
  });
  return crc;
}

}  // namespace ff
