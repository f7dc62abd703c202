// How steps reach a backup: each block as its outcome, or as its gradients if that is shorter.
//
// Gradients are for a rule with long states, and above all for bags: a vector crosses each link
// once, and serves all the rows that list it. In either form the backup keeps what it has worked
// out only if that moves the block's checksum as the primary's moved. Otherwise it has missed the
// block, and is sent it whole. So nothing counts on the two computing alike, or on the vectors.
//
// Such a ReplicatePatches has the op kStep. After its patches come a byte for each block, which is
// 1 if they are gradients, the numbers of new vectors, those vectors, a ForwardedTail and any
// debts. A block's first patch has the outcome_check in place of its checksum.
#pragma once

#include "server/prepared_write.h"

namespace ff {

struct ForwardedTail {
  StepTerms terms;
  RegionShape shape;
  InlineStates inline_states;
  std::uint32_t all_vector_bytes = 0;  // Of the batch. 0 if the patches list no vectors.
  std::uint32_t new_vectors = 0;
  std::uint16_t slot = 0;      // In which the backup keeps the batch's vectors.
  std::uint16_t is_first = 0;  // The slot's earlier ones are of another batch.
};

// Batches whose writes may take turns on one link, and still share their vectors.
inline constexpr std::size_t kVectorSlots = 8;

// At a primary, for one lane to one backup.
class StepForwarder {
 public:
  // Appends a block of the next message, in the shorter of its forms. It may have no gradients.
  void add(LinkId link, const PreparedWrite::Terms& terms, const BlockPatches& outcome,
           Bytes gradients, std::vector<std::byte>& message);
  // Ends that message, but for its debts.
  void finish(const PreparedWrite::Terms& terms, std::vector<std::byte>& message, Nanos now);
  void forget_unused_since(Nanos time);

 private:
  struct Slot {
    std::uint64_t batch = 0;  // As in VectorBuffer::serial.
    std::size_t vector_bytes = 0;
    Nanos used_at = 0;
    bool is_first = true;
    ForwardedVectors vectors;
  };

  Slot& slot_for(LinkId link, const PreparedWrite::Terms& terms);

  LinkId link_ = kNoLink;
  std::array<Slot, kVectorSlots> slots_;
  // Of the next message.
  std::optional<std::size_t> slot_;  // Once a block has been offered with lists.
  std::vector<std::byte> forms_;
  std::vector<VectorNumber> new_vectors_;
};

// At a backup, for one primary's link.
class StepReceiver {
 public:
  struct Steps {
    PreparedWrite::Terms terms;
    std::size_t patch_bytes = 0;  // The blocks' forms follow them.
  };

  // In the order of the lane. `all` is its payload but for the debts. Empty if that is malformed.
  std::optional<Steps> take(const ReplicatePatches& message, Bytes all,
                            const ServerOptions& options, Nanos now);
  [[nodiscard]] Nanos used_at() const { return used_at_; }

 private:
  // Each vector is written once, before any task that reads it has begun.
  std::array<std::shared_ptr<VectorBuffer>, kVectorSlots> slots_;
  Nanos used_at_ = 0;
};

}  // namespace ff
