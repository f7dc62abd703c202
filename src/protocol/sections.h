// What a program hands its agent for one batch of writes: sections, each a SectionHead and then one
// region's patches, as in patches.h. The sections of a batch take effect in no order.
#pragma once

#include "protocol/bag_gradients.h"
#include "protocol/region.h"

namespace ff {

// Each costs the agent and the servers a record.
inline constexpr std::size_t kMostSections = 128;
inline constexpr std::size_t kMostBagSections = 1024;  // In a batch that begins with vectors.
// A longer batch takes the bulk lane, so that it holds up nobody's reads.
inline constexpr std::size_t kDemandLaneBytes = 4 * kBlockBytes;

// See bag_gradients.h.
enum class SectionRole : std::uint8_t {
  kPlain,
  kHasVectors,   // In place of patches. Only a batch's first section may, and then all others
  kUsesVectors,  // are steps that use them.
};

struct SectionHead {
  FullRegionId region = 0;  // In full, since a batch may be handed to a restored cluster's agent.
  std::uint32_t bytes = 0;
  PatchOp op = PatchOp::kSet;
  std::uint8_t wants_cache = 0;  // Nonzero: it sets whole blocks, which the job should keep.
  SectionRole role = SectionRole::kPlain;
  FullRegionId state = 0;  // These two are for kStep.
  StepTerms terms;
};

struct Section {
  SectionHead head;
  Bytes patches;
  Bytes vectors;  // Those that it uses, as a BagGradients has them.

  [[nodiscard]] RegionId region() const { return static_cast<RegionId>(head.region); }
};

// Reads each head once, so the bytes may be a program's. Empty if the batch is malformed.
inline std::vector<Section> read_sections(Bytes batch) {
  std::vector<Section> sections;
  Bytes vectors;
  for (const std::size_t all = batch.size(); !batch.empty();) {
    const bool is_first = batch.size() == all;
    const std::size_t most = vectors.empty() ? kMostSections : kMostBagSections;
    if (batch.size() < sizeof(SectionHead) || sections.size() == most) return {};
    const auto head = read_head<SectionHead>(batch);
    batch = batch.subspan(sizeof head);
    if (head.bytes > batch.size() || head.op > PatchOp::kStep) return {};
    const Bytes body = std::exchange(batch, batch.subspan(head.bytes)).first(head.bytes);
    if (is_first && head.role == SectionRole::kHasVectors) {
      vectors = body;
      continue;
    }
    const bool is_step = head.op == PatchOp::kStep;
    if (is_step && (head.wants_cache != 0 || !head.terms.is_sound())) return {};
    const bool fits = vectors.empty() ? head.role == SectionRole::kPlain && all <= kMaxWriteBytes
                                      : head.role == SectionRole::kUsesVectors && is_step &&
                                            body.size() <= kMaxWriteBytes;
    if (!fits) return {};
    sections.push_back({head, body, vectors});
  }
  return sections;
}

inline void append_section(std::vector<std::byte>& batch, SectionHead head, Bytes patches) {
  head.bytes = static_cast<std::uint32_t>(patches.size());
  append_head(batch, head);
  batch.insert(batch.end(), patches.begin(), patches.end());
}

}  // namespace ff
