#include "server/bag_expander.h"

#include "protocol/bag_sums.h"

namespace ff {
namespace {

// For all of a tenant's nodes together.
constexpr std::size_t kMostKeptBytes = std::size_t{64} << 20;

// A patch's numbers of vectors.
struct VectorList {
  Bytes bytes;

  [[nodiscard]] std::size_t size() const { return bytes.size() / sizeof(VectorNumber); }
  std::size_t operator[](std::size_t at) const {
    return read_head<VectorNumber>(bytes.subspan(at * sizeof(VectorNumber)));
  }
  [[nodiscard]] bool is_within(std::size_t vectors) const {
    bool fits =
        !bytes.empty() && bytes.size() % sizeof(VectorNumber) == 0 && size() <= kMostRowVectors;
    for (std::size_t at = 0; fits && at < size(); ++at) fits = (*this)[at] < vectors;
    return fits;
  }
};

}  // namespace

void BagExpander::take(LinkId link, const BagGradients& gradients, Nanos now) {
  kept_.erase({gradients.tenant, link});
  const Bytes all = gradients.vectors;
  Kept kept{.id = gradients.id, .used_at = now};
  if (all.size() >= sizeof(std::uint32_t) && all.size() <= kMostBagBatchBytes) {
    const Bytes vectors = all.first(all.size() - sizeof(std::uint32_t));
    make_room(gradients.tenant, vectors.size());
    kept.vectors.assign(vectors.begin(), vectors.end());
    kept.is_intact =
        vectors_checksum(kept.vectors) == read_head<std::uint32_t>(all.subspan(vectors.size()));
  }
  kept_[{gradients.tenant, link}] = std::move(kept);
}

void BagExpander::make_room(TenantId tenant, std::size_t bytes) {
  for (;;) {
    std::size_t kept_bytes = bytes;
    auto oldest = kept_.lower_bound({tenant, 0});
    for (auto each = oldest; each != kept_.end() && each->first.first == tenant; ++each) {
      kept_bytes += each->second.vectors.size();
      if (each->second.used_at < oldest->second.used_at) oldest = each;
    }
    if (kept_bytes <= kMostKeptBytes) return;
    kept_.erase(oldest);
  }
}

void BagExpander::forget_unused_since(Nanos time) {
  absl::erase_if(kept_, [&](const auto& each) { return each.second.used_at < time; });
}

std::optional<Reason> BagExpander::expand(LinkId link, const Write& write, std::size_t block_bytes,
                                          std::vector<std::byte>& patches, Nanos now) {
  const StepTerms& terms = write.stepping.front().terms;
  if (terms.sets_state != 0) return Reason::kInvalid;
  const auto found = kept_.find({write.tenant, link});
  if (found == kept_.end() || found->second.id != write.stepping.front().bags)
    return Reason::kRetry;
  Kept& kept = found->second;
  if (!kept.is_intact) return Reason::kCorrupt;
  kept.used_at = now;
  const std::size_t bytes = terms.input_bytes();
  const Matrix vectors{kept.vectors.data(), static_cast<std::ptrdiff_t>(bytes)};
  const std::size_t count = kept.vectors.size() / bytes;

  // It must come to no more than a program could have sent as rows.
  std::size_t total = 0;
  for (PatchReader reader(patches); const auto block = reader.next();) {
    if (!block->is_intact(write.region, PatchOp::kStep, block_bytes)) return Reason::kCorrupt;
    std::size_t own = 0;
    bool fits = true;
    block->for_each([&](const PatchHead& /*patch*/, Bytes list) {
      fits = fits && VectorList{list}.is_within(count);
      own += sizeof(PatchHead) + bytes;
    });
    total += sizeof(BlockHead) + own;
    if (!fits || own > kMaxBlockPatchBytes || total > kMaxWriteBytes) return Reason::kInvalid;
  }

  const ff_element element = terms.real_bytes() == sizeof(double) ? FF_FLOAT64 : FF_FLOAT32;
  std::vector<std::byte> expanded;
  expanded.reserve(total);
  for (PatchReader reader(patches); const auto block = reader.next();) {
    BlockHead head = block->head;
    const std::size_t start = expanded.size();
    append_head(expanded, head);
    block->for_each([&](PatchHead patch, Bytes numbers) {
      const VectorList list{numbers};
      append_head(expanded, patch);
      std::byte* const sum =
          &*expanded.insert(expanded.end(), vectors[list[0]], vectors[list[0] + 1]);
      for (std::size_t at = 1; at < list.size(); ++at) {
        add_row(element, terms.columns, vectors[list[at]], sum);
      }
      patch.length = static_cast<std::uint16_t>(bytes);
      patch.crc =
          patch_checksum({write.region, head.block}, PatchOp::kStep, patch.offset, {sum, bytes});
      std::memcpy(sum - sizeof patch, &patch, sizeof patch);
    });
    head.bytes = static_cast<std::uint16_t>(expanded.size() - start - sizeof head);
    std::memcpy(&expanded[start], &head, sizeof head);
  }
  patches = std::move(expanded);
  return std::nullopt;
}

}  // namespace ff
