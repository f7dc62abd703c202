// A simulated job's batches of writes. It keeps their bytes for the agent, as a program's slots do.
#pragma once

#include <deque>

#include "protocol/sections.h"
#include "sim/daemons.h"

namespace ff::sim {

class Batches {
 public:
  // The sections name their regions by id alone. Returns the bytes, which a program could change.
  std::span<std::byte> write(Attachment& attachment, const Operation& operation,
                             std::span<const Section> sections, Nanos clock) {
    Job& job = attachment.job();
    const auto is_idle = [](const auto& open) { return open.second.writes_pending == 0; };
    if (std::ranges::all_of(job.regions, is_idle) && !attachment.agent().may_hold_calls()) {
      kept_.clear();
    }
    std::vector<std::byte>& batch = kept_.emplace_back();
    if (!sections.empty() && !sections.front().vectors.empty()) {
      append_section(batch, {.role = SectionRole::kHasVectors}, sections.front().vectors);
    }
    for (Section section : sections) {
      const OpenRegion* open = job.region_of({section.region(), 0});
      if (open != nullptr) section.head.region = open->info.full_id();
      append_section(batch, section.head, section.patches);
    }
    const std::span bytes(batch);
    attachment.agent().write_sections(job, operation, bytes, clock);
    return bytes;
  }
  // To the operation's region.
  void write(Attachment& attachment, const Operation& operation, PatchOp op, Bytes patches,
             Nanos clock) {
    const Section section{{.region = operation.key.region, .op = op}, patches};
    write(attachment, operation, {&section, 1}, clock);
  }

 private:
  std::deque<std::vector<std::byte>> kept_;
};

}  // namespace ff::sim
