// What a program hands its agent for one batch of writes: sections, each a SectionHead and then one
// region's patches, as in patches.h. The sections of a batch take effect in no order.
#pragma once

#include "protocol/region.h"
#include "protocol/step_terms.h"

namespace ff {

// Each costs the agent and the servers a record.
inline constexpr std::size_t kMostSections = 128;
// A longer batch takes the bulk lane, so that it holds up nobody's reads.
inline constexpr std::size_t kDemandLaneBytes = 4 * kBlockBytes;

struct SectionHead {
  FullRegionId region = 0;  // In full, since a batch may be handed to a restored cluster's agent.
  std::uint32_t bytes = 0;
  PatchOp op = PatchOp::kSet;
  std::uint8_t wants_cache = 0;  // Nonzero: it sets whole blocks, which the job should keep.
  FullRegionId state = 0;        // These two are for kStep.
  StepTerms terms;
};

struct Section {
  SectionHead head;
  Bytes patches;

  [[nodiscard]] RegionId region() const { return static_cast<RegionId>(head.region); }
};

// Reads each head once, so the bytes may be a program's. Empty if the batch is malformed.
inline std::vector<Section> read_sections(Bytes batch) {
  std::vector<Section> sections;
  while (!batch.empty()) {
    if (batch.size() < sizeof(SectionHead) || sections.size() == kMostSections) return {};
    const auto head = read_head<SectionHead>(batch);
    batch = batch.subspan(sizeof head);
    if (head.bytes > batch.size() || head.op > PatchOp::kStep) return {};
    if (head.op == PatchOp::kStep && (head.wants_cache != 0 || !head.terms.is_sound())) return {};
    sections.push_back({head, batch.first(head.bytes)});
    batch = batch.subspan(head.bytes);
  }
  return sections;
}

inline void append_section(std::vector<std::byte>& batch, SectionHead head, Bytes patches) {
  head.bytes = static_cast<std::uint32_t>(patches.size());
  append_head(batch, head);
  batch.insert(batch.end(), patches.begin(), patches.end());
}

}  // namespace ff
