#include "mount/copies_ahead.h"

#include "base/clock.h"

namespace ff::mount {
namespace {

// Two of the longest requests. The other slots are for the one that is being answered.
constexpr std::size_t kExtentsAhead = 16;
// A reader that comes later has stopped, or is too slow to need a copy.
constexpr Nanos kWantedNs = 10 * kMillisecond;

// A table's blocks may have padding, which is no part of its file.
bool is_plain_and_sealed(const fairfetch::Region& version) {
  return version.info().kind == FF_REGION_SEALED && ff_block_bytes(version.get()) == kBlockBytes &&
         ff_first_block_bytes(version.get()) == kBlockBytes;
}

bool copy_extent(const fairfetch::Region& version, std::uint64_t extent, std::byte* out) {
  for (std::size_t block = 0; block < kExtentBlocks; ++block, out += kBlockBytes) {
    if (ff_peek(version.get(), extent * kExtentBlocks + block, out) != FF_OK) return false;
  }
  return true;
}

}  // namespace

CopiesAhead::CopiesAhead(bool has_room) : slots_(has_room ? kBytes / kSlotBytes : 0) {
  memory_.advise(MADV_HUGEPAGE);  // The kernel looks up each page of a reply.
}

CopiesAhead::Slot* CopiesAhead::find(std::uint64_t version, std::uint64_t extent) {
  const auto found = std::ranges::find_if(
      slots_, [&](const Slot& each) { return each.version == version && each.extent == extent; });
  return found == slots_.end() ? nullptr : &*found;
}

std::byte* CopiesAhead::bytes_of(const Slot& slot) const {
  return memory_.data() + (&slot - slots_.data()) * kSlotBytes;
}

void CopiesAhead::prepare(const fairfetch::Region& version, std::uint64_t offset) noexcept {
  if (!is_plain_and_sealed(version)) return;
  const std::uint64_t end =
      std::min(offset / kSlotBytes + kExtentsAhead, version.info().size_bytes / kSlotBytes);
  std::unique_lock lock(mutex_);
  for (std::uint64_t extent = offset / kSlotBytes; extent < end; ++extent) {
    if (find(version.id(), extent) != nullptr) continue;
    const Nanos now = clock_now();
    const auto slot = std::ranges::find_if(
        slots_, [&](const Slot& each) { return each.wanted_until < now && each.loans == 0; });
    if (slot == slots_.end()) return;
    slot->version = version.id();
    slot->extent = extent;
    slot->wanted_until = kNever;
    lock.unlock();
    const bool is_whole = copy_extent(version, extent, bytes_of(*slot));
    lock.lock();
    slot->wanted_until = is_whole ? now + kWantedNs : 0;
    if (is_whole) continue;
    slot->version = 0;
    return;
  }
}

// A peek hits only while the job may read the file, so a copy never outlasts the right to it.
CopiesAhead::Loan::Loan(CopiesAhead& copies, const fairfetch::Region& version, std::uint64_t offset,
                        std::size_t size) {
  if (ff_peek(version.get(), offset / kBlockBytes, nullptr) != FF_OK) return;
  for (const std::scoped_lock lock(copies.mutex_); bytes < size;) {
    Slot* slot = copies.find(version.id(), (offset + bytes) / kSlotBytes);
    if (slot == nullptr || slot->wanted_until == kNever) break;
    const std::size_t within = (offset + bytes) % kSlotBytes;
    const std::size_t length = std::min(kSlotBytes - within, size - bytes);
    parts.push_back({copies.bytes_of(*slot) + within, length});
    ++slots_.emplace_back(slot)->loans;
    if (within + length == kSlotBytes) slot->wanted_until = 0;
    bytes += length;
  }
  for (std::uint64_t at = offset; at < offset + bytes; at += kBlockBytes - at % kBlockBytes) {
    ff_touch(version.get(), at / kBlockBytes);
  }
}

CopiesAhead::Loan::~Loan() {
  for (Slot* slot : slots_) --slot->loans;
}

}  // namespace ff::mount
