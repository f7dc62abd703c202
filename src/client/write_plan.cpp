#include "base/knob.h"
#include "client/write_plan.h"

#include <algorithm>
#include <numeric>

#include "base/expect.h"

namespace ff {
namespace {

using Cut = WritePlan::Cut;
using Cuts = std::span<Cut>;

// A server applies a section and puts it on its link in one go. Half of the link's burst leaves
// room for reads.
constexpr std::size_t kSectionBytes = 8 * kBlockBytes;
// Bags' sections are bound by what each costs the servers, and not by their bytes.
constexpr std::size_t kBagSectionBytes = 2 * kSectionBytes;

// Keeps the order within a block. A comparison sort would take longer than all the rest.
void sort_by_block(Cuts cuts, std::vector<Cut>& scratch) {
  constexpr std::size_t kFew = 24;
  if (cuts.size() <= kFew) {
    std::ranges::sort(cuts, {}, [](const Cut& cut) { return std::pair(cut.block, cut.data); });
    return;
  }
  if (std::ranges::is_sorted(cuts, {}, &Cut::block)) return;
  constexpr int kMostBits = 11;
  const int key_bits = std::bit_width(std::ranges::max(cuts, {}, &Cut::block).block);
  const int most_bits = std::min<int>(kMostBits, std::bit_width(cuts.size()));
  const int passes = (key_bits + most_bits - 1) / most_bits;
  const int bits = (key_bits + passes - 1) / passes;
  scratch.resize(std::max(scratch.size(), cuts.size()));
  Cuts from = cuts;
  Cuts to = Cuts(scratch).first(cuts.size());
  std::array<std::uint32_t, 1 << kMostBits> all_starts;
  const auto starts = std::span(all_starts).first(std::size_t{1} << bits);
  for (int shift = 0; shift < key_bits; shift += bits) {
    const auto digit = [&](const Cut& cut) { return cut.block >> shift & (starts.size() - 1); };
    std::ranges::fill(starts, 0);
    for (const Cut& cut : from) ++starts[digit(cut)];
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
    for (const Cut& cut : from) to[starts[digit(cut)]++] = cut;
    std::swap(from, to);
  }
  if (from.data() != cuts.data()) std::ranges::copy(from, cuts.begin());
}

// They are sorted.
Cuts first_block(Cuts cuts) {
  if (cuts.back().block == cuts[0].block) return cuts;
  std::size_t count = 1;
  while (count < cuts.size() && cuts[count].block == cuts[0].block) ++count;
  return cuts.first(count);
}

void sort_within_blocks(Cuts cuts) {
  while (!cuts.empty()) {
    const Cuts block = first_block(cuts);
    if (block.size() > 1) std::ranges::sort(block, {}, &Cut::offset);
    cuts = cuts.subspan(block.size());
  }
}

// Returns how many are left.
std::size_t drop_overwritten(Cuts cuts) {
  std::array<const Cut*, kBlockBytes> last_at;
  std::size_t kept = 0;
  for (Cuts rest = cuts; !rest.empty();) {
    const Cuts block = first_block(rest);
    rest = rest.subspan(block.size());
    for (const Cut& cut : block) last_at[cut.offset] = &cut;
    for (const Cut& cut : block) {
      const Cut* const last = last_at[cut.offset];
      if (last == &cut || last->length < cut.length) cuts[kept++] = cut;
    }
  }
  return kept;
}

// Cuts that follow each other become one patch. Checksums are of the copy, so that they fit even if
// another thread is changing the data.
std::size_t pack_block(BlockKey key, PatchOp op, Cuts cuts, std::byte* out) {
  const bool may_join = op != PatchOp::kStep && op != PatchOp::kSwap;
  std::byte* next = out + sizeof(BlockHead);
  for (auto cut = cuts.begin(); cut != cuts.end();) {
    const std::uint16_t offset = cut->offset;
    std::byte* const bytes = next + sizeof(PatchHead);
    std::size_t length = 0;
    do {
      std::memcpy(bytes + length, cut->data, cut->length);
      length += cut->length;
    } while (++cut != cuts.end() && may_join && cut->offset == offset + length);
    const PatchHead head{offset, static_cast<std::uint16_t>(length),
                         patch_checksum(key, op, offset, {bytes, length})};
    std::memcpy(std::exchange(next, bytes + length), &head, sizeof head);
  }
  const auto bytes = static_cast<std::uint16_t>(next - out - sizeof(BlockHead));
  const BlockHead head{.block = key.block, .bytes = bytes};
  std::memcpy(out, &head, sizeof head);
  return next - out;
}

}  // namespace

WritePlan::Piles::iterator WritePlan::next_pile() {
  const auto next = piles_.upper_bound(last_route_);
  return next != piles_.end() ? next : piles_.begin();
}

// Short piles share a batch, which is then long enough for the bulk lane.
std::size_t WritePlan::pack(std::span<std::byte> room, OnBlock on_block) {
  auto pile = next_pile();
  std::size_t used = 0;
  for (std::size_t sections = 1; sections <= kMostSections; ++sections) {
    last_route_ = pile->first;
    const std::size_t bytes = pack_section(pile->second, room.subspan(used), on_block);
    if (bytes == 0) break;
    used += bytes;
    if (!pile->second.runs_.empty()) continue;
    end_round(pile);
    if (piles_.empty() || used > kDemandLaneBytes + sections * sizeof(SectionHead)) break;
    pile = next_pile();
  }
  return used;
}

// What is left stays in its place, since one block's cuts may take thousands of rounds.
void WritePlan::end_round(Piles::iterator pile) {
  auto ended = piles_.extract(pile);
  Pile& left = ended.mapped();
  if (left.rests_.empty()) return;
  std::ranges::reverse(left.rests_);
  left.runs_.swap(left.rests_);
  later_.insert(std::move(ended));
}

// Only when its turn comes, so that the servers have work meanwhile.
void WritePlan::sort(Pile& pile, Pile::Run& run) {
  const Cuts cuts = Cuts(pile.cuts_).subspan(run.begin, run.end - run.begin);
  sort_by_block(cuts, scratch_);
  if (sources_[run.source].op == PatchOp::kSet) run.end = run.begin + drop_overwritten(cuts);
  if (sources_[run.source].op == PatchOp::kStep) sort_within_blocks(cuts);
  run.is_sorted = true;
}

std::size_t WritePlan::pack_section(Pile& pile, std::span<std::byte> room, OnBlock on_block) {
  constexpr std::size_t kCutsAhead = 8;
  constexpr std::size_t kClaimedAheadBytes = 2048;
  const std::uint32_t source = pile.runs_.back().source;
  SectionHead head = sources_[source];
  std::size_t used = sizeof head;
  // What a server will make of it, which has a gradient in place of each list of vectors.
  std::size_t expanded = used;
  const bool uses_vectors = head.role == SectionRole::kUsesVectors;
  const std::size_t usual_bytes = uses_vectors ? (std::size_t)knob(5,kBagSectionBytes>>10)<<10 : kSectionBytes;
  for (std::size_t claimed = 0; !pile.runs_.empty() && expanded < usual_bytes;) {
    Pile::Run& run = pile.runs_.back();
    if (run.source != source) break;
    if (!run.is_sorted) sort(pile, run);
    const Cuts rest = Cuts(pile.cuts_).subspan(run.begin, run.end - run.begin);
    const Cuts block = first_block(rest);
    std::size_t count = 0;
    std::size_t bytes = 0;
    for (; count < block.size() &&
           bytes + sizeof(PatchHead) + block[count].length <= kMaxBlockPatchBytes;
         ++count) {
      bytes += sizeof(PatchHead) + block[count].length;
      if (count + kCutsAhead >= rest.size()) continue;
      // Sorted, the rows lie all over the caller's data.
      expect_bytes({rest[count + kCutsAhead].data, rest[count + kCutsAhead].length});
    }
    const std::size_t end = used + sizeof(BlockHead) + bytes;
    expanded += sizeof(BlockHead) +
                (uses_vectors ? count * (sizeof(PatchHead) + head.terms.input_bytes()) : bytes);
    if (end > room.size() || expanded > kMaxWriteBytes) break;
    // Another core has read the room last, and the checksum would wait for each of its lines.
    for (; claimed < std::min(end + kClaimedAheadBytes, room.size()); claimed += kCacheLine) {
      expect_write(&room[claimed]);
    }
    const BlockKey key{static_cast<RegionId>(head.region), block[0].block};
    used += pack_block(key, head.op, block.first(count), &room[used]);
    on_block(source, key.block, bytes);
    if (count != block.size()) {
      pile.rests_.push_back({source, run.begin + count, run.begin + block.size(), true});
    }
    run.begin += block.size();
    if (run.begin == run.end) pile.runs_.pop_back();
  }
  if (used == sizeof head) return 0;
  head.bytes = static_cast<std::uint32_t>(used - sizeof head);
  std::memcpy(room.data(), &head, sizeof head);
  return used;
}

}  // namespace ff
